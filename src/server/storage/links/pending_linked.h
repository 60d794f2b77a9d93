// A replica's pending records that have links on other shards. Its reports list them, so that the cut which
// orders them can.
#pragma once

#include <boost/container/flat_map.hpp>
#include <span>

#include "server/ordering/completions.h"
#include "server/storage/links/sliding_vector.h"

namespace metalog::storage {

class PendingLinked {
 public:
  // The log's next linked record. It `continues` if the one after it is of the same atomic append.
  void add_record(Ordinal record, const Attempt& attempt, bool continues);
  // That record has a link in this shard.
  void add_link(ShardId shard);
  // The records from `end` on are dead.
  void truncate(Ordinal end);
  // The records below `end` are no longer pending.
  void drop_below(Ordinal end);

  // Those that begin in the range, oldest first.
  std::span<const LinkedRecords> between(Ordinal begin, Ordinal end) const;
  std::span<const LinkedRecords> all() const { return list_.items(); }

 private:
  SlidingVector<LinkedRecords> list_;
  // Of the atomic append that the last record is part of: its items' places in the list.
  boost::container::flat_map<ShardId, size_t> places_;
  Ordinal record_;
  uint64_t attempt_ = 0;
  bool continues_ = false;
};

}  // namespace metalog::storage
