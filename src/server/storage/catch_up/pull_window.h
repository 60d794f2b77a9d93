// Paces all of a loop's replicas that catch up. A page counts from when it is asked for until it is synced
// here, so the slowest of the peer's disk, both loops, the link and this disk sets the rate. Other work waits
// behind the pages, so the window has only a few milliseconds' worth more than that way takes at its best.
//
// The replicas take turns, which keeps them in step, so that a peer reads each block once for all.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "common/base/types.h"
#include "common/wire/address.h"

namespace metalog::storage {

class PullWindow {
 public:
  enum class Claim { kLater, kInTurn, kUrgent };  // The last passes the line.

  // Joins the line, unless the shard is in it. Returns the size of the page, once the shard may ask for one.
  std::optional<uint32_t> take_page(ShardId shard, Time now, Claim claim);
  bool has_page(ShardId shard) const { return asked_.contains(shard); }
  // So much of the shard's page has come from `peer`, and is in the log below `position`.
  void on_written(ShardId shard, Address peer, size_t size_bytes, uint64_t position);
  // Gives up the shard's place in the line, or its page.
  void leave(ShardId shard);
  // A primary has written so much that a replica here has yet to pull.
  void on_growth(size_t size_bytes) { grown_bytes_ += size_bytes; }
  // Whether a shard in the line could ask now.
  bool has_room() const { return !waiting_.empty() && used_bytes_ < size_bytes(); }
  // Call it in every turn, before the replicas.
  void poll(uint64_t durable_position, Time now);

 private:
  struct Page {
    size_t size_bytes = 0;
    Time asked_at;
    uint64_t grown_bytes = 0;  // These two are as of then.
    uint64_t synced_bytes = 0;
    Address peer{};
    uint64_t position = 0;
  };

  size_t size_bytes() const;
  void on_synced(const Page& page, Duration round);

  std::deque<ShardId> waiting_;
  std::map<ShardId, Page> asked_;
  std::deque<Page> unsynced_;
  size_t used_bytes_ = 0;
  std::array<size_t, 2> spare_bytes_{};  // The size that the best page allows, in this period and the last.
  Time period_began_{};
  size_t needed_bytes_ = 0;  // The size at which the replicas gain on their logs.
  uint64_t grown_bytes_ = 0;
  uint64_t synced_bytes_ = 0;
  std::map<Address, Duration> shortest_rounds_;
  Time synced_at_{};
};

}  // namespace metalog::storage
