#include "server/storage/links/tag_links.h"

namespace metalog::storage {

void TagLinks::add(const OpenLink& link) {
  if (link.has_number()) {
    const auto later = std::ranges::upper_bound(postings(), link.outcome->seq, {}, &Posting::seq);
    postings_.insert(later - postings().begin(), link.posting());
  }
  if (link.outcome) return;
  undecided_.insert(undecided_.end(), link.offset);
  if (link.header.conditional) conditions_.insert(link.header.age);
  maybe_unlisted_ += link.maybe_unlisted ? 1 : 0;
}

void TagLinks::remove(const OpenLink& link) {
  if (link.has_number()) {
    size_t place =
        std::ranges::lower_bound(postings(), link.outcome->seq, {}, &Posting::seq) - postings().begin();
    // A late copy of a link may have its number too.
    while (place < postings_.size() && postings()[place].location.position != link.location.position) ++place;
    postings_.erase(place, place + 1);
  }
  if (link.outcome) return;
  CHECK(undecided_.erase(link.offset) == 1);
  if (link.header.conditional) conditions_.erase(conditions_.find(link.header.age));
  maybe_unlisted_ -= link.maybe_unlisted ? 1 : 0;
}

Offset TagLinks::first_undecided(Offset from) const {
  const auto found = undecided_.lower_bound(from);
  return found == undecided_.end() ? Offset::max() : *found;
}

std::optional<Age> TagLinks::oldest_condition() const {
  return conditions_.empty() ? std::nullopt : std::optional(*conditions_.begin());
}

}  // namespace metalog::storage
