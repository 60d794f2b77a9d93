// What storage loops tell the leading sequencer. A report is absolute, so it may be lost, repeated or late.
#pragma once

#include "common/wire/address.h"
#include "common/wire/message.h"

namespace metalog {

// A point in a shard's log, between two batches.
struct Extent {
  bool operator==(const Extent&) const = default;

  Offset length;
  Ordinal records;   // How many of those entries are records.
  Ordinal numbered;  // How many of the records have their sequence numbers stored in those entries.
};

}  // namespace metalog

namespace metalog::wire {

struct ShardReport {
  bool operator==(const ShardReport&) const = default;

  ShardId shard = 0;
  Epoch epoch;     // The newest that the replica has applied. Its log holds no entry that was dead by then.
  Extent durable;  // Below the ordered length while it catches up.
  Offset written;  // The log's length, synced or not. Beyond the ordered length, something waits.
  bool damaged = false;  // Its log awaits repair, or its disk hangs: a poor primary, and no full copy.
  // The records that have links, from the ordered length that it knows up to `durable`. So any one report is
  // enough for a cut. See server/ordering/completions.h for the bytes.
  std::string linked;
};

// How far a shard's own log has the outcomes of its links, in entries that are ordered.
struct ClosedLinks {
  ShardId shard = 0;
  SeqNum through;         // Those of the records up to this one that cuts have listed,
  bool unlisted = false;  // and all that no cut has listed. Never set in a log that has no such records.
};

// Were the log trimmed before this record, the loop would still need this many bytes of segments.
struct KeptBytes {
  SeqNum before;
  uint64_t bytes = 0;
};

// What trims leave on a disk.
struct Untrimmable {
  uint64_t held_bytes = 0;
  uint64_t marker_bytes = 0;
};

// Sent on progress, with the shards that changed, and with all of them every kReportInterval.
struct Report {
  static constexpr uint8_t kType = 96;
  Address replica{};
  BootId boot{};
  BootId replaces{};     // The one that the metalog names now, or zero.
  MetaIndex applied;     // Its State's index. A loop that trails the metalog is a poor primary.
  bool leaving = false;  // It is about to stop, so its shards should get other primaries now.
  bool disk_full = false;
  bool has_replaced_data = false;  // Its node keeps data from before a restore, which no erasure reaches.
  bool busy = false;  // It has lately made progress, so its next report follows within kBusyReportInterval.
  uint64_t stored_bytes = 0;
  // Only with all the shards, and empty unless the retention has a size. `before` rises and `bytes` falls.
  std::optional<std::vector<KeptBytes>> kept;
  MetaIndex kept_as_of;  // That counts the replicas that it had at this entry.
  std::vector<ShardReport> shards;
  std::optional<Untrimmable> untrimmable;  // Only with all the shards.
  std::optional<uint64_t> purged;          // Likewise. The disk has no data of so many erasures.
  std::vector<ClosedLinks> closed;         // Likewise, and only what the metalog should hear of.
  bool disk_hangs = false;                 // Or its log is still read-only, long after its boot.
  MetaIndex anchored;                      // The newest entry that its disk says it has seen.
  IncarnationId incarnation{};             // Of `applied`. A restore gives epochs out again.
  bool would_fit = false;                  // Its disk is full, and a refill would leave room.
};

// From the leader to such a loop: it is its turn. The loop still checks for itself that its copies are spare.
struct Refill {
  static constexpr uint8_t kType = 106;
  BootId boot{};
};

struct ShardBytes {
  ShardId shard = 0;
  uint64_t bytes = 0;
};

// Sent every kRoomInterval, from the second cluster version on.
struct Room {
  static constexpr uint8_t kType = 107;
  Address loop{};
  BootId boot{};
  uint64_t room_bytes = 0;  // Its log is full when it stores this much.
  uint64_t stored_bytes = 0;
  bool shares_disk = false;  // The disk sets that limit, so its node's other loops use up the same room.
  std::vector<ShardBytes> shards;  // Estimates for its replicas, by rising shard.
};

struct ShardPages {
  ShardId shard = 0;
  uint64_t count = 0;       // Of its tag pages that are up to date.
  bool is_copying = false;  // It is getting on with its first copy of the primary's.
};

// Sent every kWarmthInterval, from the third cluster version on, unless the loop has had no pages for long.
struct Warmth {
  static constexpr uint8_t kType = 160;
  Address loop{};
  BootId boot{};
  std::vector<ShardPages> shards;  // Those that have any, or are copying.
  uint64_t size_bytes = 0;         // Of their files.
};

// The loop's primaries know of the coming forgetting, and have no pending condition that it would make false.
// It is sent with each report of all shards, for as long as the forgetting is coming.
struct ReadyToForget {
  static constexpr uint8_t kType = 124;
  Address loop{};
  BootId boot{};
  Term term;  // These two name the announcement.
  SeqNum before;
  std::vector<ShardId> except;
};

inline constexpr Duration kWarmthInterval = 500ms;
inline constexpr Duration kRoomInterval = 200ms;
inline constexpr Duration kReportInterval = 40ms;
inline constexpr Duration kBusyReportInterval = 10ms;

}  // namespace metalog::wire
