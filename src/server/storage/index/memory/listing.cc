#include "server/storage/index/memory/listing.h"

#include <boost/container/small_vector.hpp>
#include <boost/range/adaptor/reversed.hpp>

namespace metalog::tag_index {
namespace {

constexpr ptrdiff_t kPrefetchDistance = 16;

}  // namespace

void Listing::catch_up(const Ring& ring, Number newest) {
  CHECK(newest >= newest_);
  const size_t first_new = ordered_.size();
  const auto take = [&](Number number) {
    if (ring[number].is_ordered()) ordered_.push_back({ring[number].seq, number});
  };
  for (; !pending_.empty() && !ring[pending_.front()].is_pending(); pending_.pop_front()) {
    take(pending_.front());
  }
  boost::container::small_vector<Number, 16> added;
  for (Number at = newest; at > newest_; at = ring.previous(at)) added.push_back(at);
  newest_ = newest;
  for (const Number number : boost::adaptors::reverse(added)) {
    ring[number].is_pending() ? pending_.push_back(number) : take(number);
  }
  if (first_new < ordered_.size()) sort_in(ring, first_new);
}

void Listing::sort_in(const Ring& ring, size_t first_new) {
  const auto middle = ordered_.begin() + static_cast<ptrdiff_t>(first_new);
  if (!std::ranges::is_sorted(middle, ordered_.end(), {}, &Item::seq))
    std::ranges::stable_sort(middle, ordered_.end(), {}, &Item::seq);
  auto kept = middle;
  if (first_new > 0 && middle[-1].seq >= middle->seq) {
    kept = std::ranges::lower_bound(ordered_.begin(), middle, middle->seq, {}, &Item::seq);
    std::ranges::inplace_merge(kept, middle, ordered_.end(), {}, &Item::seq);
  }
  for (auto item = kept + 1; item != ordered_.end(); ++item) {
    if (item->seq != kept->seq) {
      *++kept = *item;
    } else if (supersedes(ring.posting(item->number), ring.posting(kept->number))) {
      *kept = *item;
    }
  }
  ordered_.erase(kept + 1, ordered_.end());
}

// The nodes in `pending_` may have been ordered long ago, and those that leave are in a run.
bool Listing::drop_before(Number begin) {
  std::erase_if(ordered_, [&](const Item& item) { return item.number < begin; });
  while (!pending_.empty() && pending_.front() < begin) pending_.pop_front();
  return newest_ >= begin;
}

void Listing::collect(const Ring& ring, const PostingRange& range, std::vector<Posting>& found) const {
  // Most lookups are for the newest, which spares them the misses of a search.
  const bool to_the_end = ordered_.empty() || ordered_.back().seq <= range.upto;
  const auto high =
      to_the_end ? ordered_.end() : std::ranges::upper_bound(ordered_, range.upto, {}, &Item::seq);
  const auto limit = static_cast<ptrdiff_t>(std::min<size_t>(range.limit, high - ordered_.begin()));
  const auto low = std::ranges::upper_bound(range.backward ? high - limit : ordered_.begin(), high,
                                            range.after, {}, &Item::seq);
  const ptrdiff_t count = std::min(limit, high - low);
  const auto number = [&](ptrdiff_t i) { return (range.backward ? high[-1 - i] : low[i]).number; };
  for (ptrdiff_t i = 0; i < count; ++i) {
    prefetch_memory(&ring[number(std::min(i + kPrefetchDistance, count - 1))]);
    ring.copy(number(i), found.emplace_back());
  }
}

}  // namespace metalog::tag_index
