// The segments that hold durable batches, in the order of their positions.
#pragma once

#include <vector>

#include "server/storage/log/format.h"

namespace metalog::wal {

class Catalog {
 public:
  const std::vector<Segment>& all() const { return segments_; }
  // The segment with the block, or with that ID. Null if there is none.
  const Segment* find(uint64_t block) const;
  // The same, for a block that it is known to have.
  const Segment& at(uint64_t block) const;
  // The first one that ends after the block. Null if there is none.
  const Segment* at_or_after(uint64_t block) const;
  uint64_t size_bytes() const { return size_bytes_; }

  // Adds it, or replaces the one with its ID.
  void put(const Segment& segment);
  // `gone` is in order.
  void remove(const std::vector<Segment>& gone);

 private:
  std::vector<Segment> segments_;
  uint64_t size_bytes_ = 0;
};

}  // namespace metalog::wal
