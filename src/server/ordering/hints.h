// Hints tell those who wait for a tag the fingerprints of each new entry's tags. A primary sends them once.
// They are neither durable nor agreed, but they are keyed by (epoch, offset), so those that arrive are true,
// and a missing hint batch is known to be missing.
#pragma once

#include <deque>
#include <vector>

#include "server/ordering/hint_batch.h"
#include "server/ordering/state.h"

namespace metalog {

// For each shard. Hints go by size and never by age, so those of a paused shard stay.
struct HintLimits {
  size_t fingerprints = 1 << 15;  // A power of two. Further back, a false match is as likely as not.
  size_t extras = 2048;
  size_t spans = 64;
  // With more shards, each has a part of what so many have. Fewer hints only cost fetches.
  size_t shards = 64;
};

// The recent hints of every shard, in bounded memory, read against the State of the Feed that owns them.
class Hints {
 public:
  explicit Hints(const State& state, HintLimits limits = {}) : state_(state), limits_(limits) {}

  // Takes encoded hint batches. One that is malformed or comes after a later one stays missing.
  void add(Bytes hint_batches);

  // False only if no entry in [from, to), which is ordered, has a tag with this fingerprint.
  bool may_have_tag(ShardId shard, Offset from, Offset to, Fingerprint fingerprint) const;
  // Lists the fingerprints in [from, to), which is ordered. False if some are missing.
  [[nodiscard]] bool list_tags(ShardId shard, Offset from, Offset to, std::vector<Fingerprint>& out) const;

 private:
  // Entries of one epoch whose hints all arrived.
  struct Span {
    Epoch epoch;
    Offset begin;
    Offset end;
  };
  struct Extra {
    Offset offset;
    Fingerprint fingerprint = 0;
  };
  // Each sequence rises by offset.
  struct Ring {
    std::vector<Span> spans;                // Those before the newest.
    std::vector<Fingerprint> fingerprints;  // By offset, modulo its size.
    std::deque<Extra> extras;
    Span newest;       // Empty at first.
    Offset tags_from;  // Below this, some were dropped.
  };

  void make_rings();
  void add(const HintBatchView& hint_batch);
  void begin_span(const HintBatchView& hint_batch);
  void add_tags(const HintBatchView& hint_batch);
  bool has_tags(ShardId shard, Offset from, Offset to) const;
  bool covers(ShardId shard, Offset from, Offset to) const;

  const State& state_;
  HintLimits limits_;
  std::vector<Ring> rings_;
};

}  // namespace metalog
