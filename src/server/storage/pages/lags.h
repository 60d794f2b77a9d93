// The tags of one replica that have records which no page on the disk has, oldest first. While those records
// are in the log's memory, copying them is cheap and nobody needs the copy, so each tag waits here until they
// are about to leave.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "server/storage/pages/page.h"

namespace metalog::storage {

class Lags {
 public:
  // The tag has such a record at this position of the log. One that is listed already keeps its place.
  void add(const TagKey& tag, uint64_t position) { list(tag, position); }
  // The same, and the head at this address lacks none of the tag's records up to `whole_through`. That is a
  // fact about bytes and an order that never change, so it holds for good, whatever becomes of the slot.
  void add(const TagKey& tag, uint64_t position, PageAddress head, SeqNum whole_through);
  void remove(uint64_t key) { lags_.erase(key); }

  size_t size() const { return lags_.size(); }
  // Whether the tag is listed, and has been ever since its head was whole.
  bool covers(const TagKey& tag) const;
  // A head's own cut is mostly so old that the index would read the disk to find nothing after it.
  void raise_cut(PageAddress head, PageFacts& facts) const;

  // Takes the oldest from the queue, if its position is below `end`. It stays listed until it is removed.
  std::optional<TagKey> take_below(uint64_t end);

 private:
  struct Lag {
    uint64_t low = 0;  // The rest of the tag's key.
    SeqNum whole_through;
    uint32_t head_check = 0;
    uint32_t place = 0;  // Tells its entry in the queue from those of the tag's earlier lags.
  };
  struct Entry {
    uint64_t key = 0;
    uint64_t position = 0;
  };

  Lag& list(const TagKey& tag, uint64_t position);
  // Null unless it has a `whole_through`.
  const Lag* find_covering(const TagKey& tag) const;

  boost::unordered_flat_map<uint64_t, Lag> lags_;
  std::deque<Entry> queue_;
  uint32_t first_place_ = 0;
};

}  // namespace metalog::storage
