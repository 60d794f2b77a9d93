// Sorts by tags' keys. Those are hashes, so dealing the items out by their top bits leaves little to compare.
#pragma once

#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <span>
#include <vector>

#include "common/wire/tag.h"

namespace metalog::tag_index {

// Puts the items into `to`, which is as long, by rising `bucket_of(item)`. Returns where each bucket ends.
template <class Item, class BucketOf>
std::vector<uint32_t> deal_out(std::span<Item> items, size_t buckets, BucketOf bucket_of,
                               std::span<Item> to) {
  std::vector<uint32_t> places(buckets);
  for (const Item& item : items) ++places[bucket_of(item)];
  uint32_t total = 0;
  for (uint32_t& place : places) total += std::exchange(place, total);
  for (const Item& item : items) to[places[bucket_of(item)]++] = item;
  return places;
}

// The same by their member `key`.
template <class Item>
void sort_by_key(std::span<Item> items, std::span<Item> to) {
  constexpr uint32_t kFewItems = 16;
  if (items.empty()) return;
  uint64_t least = UINT64_MAX;
  uint64_t most = 0;
  for (const Item& item : items) {
    least = std::min(least, item.key.high);
    most = std::max(most, item.key.high);
  }
  const auto shift = std::bit_width((most - least) / items.size() / 2);
  const auto bucket_of = [&](const Item& item) { return (item.key.high - least) >> shift; };
  const auto precedes = [](const Item& a, const Item& b) { return a.key < b.key; };
  uint32_t begin = 0;
  for (const uint32_t end : deal_out(items, ((most - least) >> shift) + 1, bucket_of, to)) {
    if (end - begin > kFewItems) boost::sort::pdqsort(to.begin() + begin, to.begin() + end, precedes);
    begin = end;
  }
  for (size_t next = 1; next < to.size(); ++next) {
    for (size_t at = next; at > 0 && precedes(to[at], to[at - 1]); --at) std::swap(to[at], to[at - 1]);
  }
}

}  // namespace metalog::tag_index
