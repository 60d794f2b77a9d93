#include "server/storage/links/tag_links.h"

namespace metalog::storage {

void TagLinks::add(const OpenLink& link) {
  if (link.has_number()) {
    const auto later = std::ranges::upper_bound(postings(), link.outcome->seq, {}, &Posting::seq);
    postings_.insert(later - postings().begin(), link.posting());
  }
  if (link.outcome) return;
  undecided_.insert(undecided_below(link.offset), link.offset);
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
  CHECK(first_undecided(link.offset) == link.offset);
  const size_t place = undecided_below(link.offset);
  undecided_.erase(place, place + 1);
  if (link.header.conditional) conditions_.erase(conditions_.find(link.header.age));
  maybe_unlisted_ -= link.maybe_unlisted ? 1 : 0;
}

Offset TagLinks::first_undecided(Offset from) const {
  const size_t place = undecided_below(from);
  return place == undecided_.size() ? Offset::max() : undecided_.items()[place];
}

size_t TagLinks::undecided_below(Offset end) const {
  return std::ranges::lower_bound(undecided_.items(), end) - undecided_.items().begin();
}

std::optional<Age> TagLinks::oldest_condition() const {
  return conditions_.empty() ? std::nullopt : std::optional(*conditions_.begin());
}

}  // namespace metalog::storage
