// Hints tell every node a little about each new entry of each shard: its tags' fingerprints, and which
// attempt it completes. A primary sends them once. They are neither durable nor agreed, but they are keyed
// by (epoch, offset), so those that arrive are true, and a missing stretch is known to be missing.
#pragma once

#include "ordering/state.h"

namespace metalog {

// One try at appending a record that has links. Its home shard's primary counts them within its epoch.
struct Attempt {
  auto operator<=>(const Attempt&) const = default;

  ShardId home = 0;
  Epoch epoch;
  uint64_t counter = 0;
};

// Gathers the hints for one batch of a shard's entries.
class Stretch {
 public:
  // Forgets what it held.
  void begin(ShardId shard, Epoch epoch, Offset first);
  // Starts the next entry. It may have no tags.
  void add_entry();
  void add_tag(Fingerprint fingerprint);
  // The entry is the record of this attempt.
  void add_attempt(uint64_t counter, Ordinal record);
};

struct AttemptHint {
  enum class Kind { kUnknown, kOrdered, kNotOrdered };
  Kind kind = Kind::kUnknown;
  Ordinal record;  // If kOrdered.
};

// The recent hints of every shard, in bounded memory, read against the State of the Feed that owns them.
class Hints {
 public:
  // False only if no entry in [from, to), which is ordered, has a tag with this fingerprint.
  bool may_have_tag(ShardId shard, Offset from, Offset to, Fingerprint fingerprint) const;
  // Whether the attempt's record, which can't lie below `from`, is ordered as of the State.
  AttemptHint find(const Attempt& attempt, Offset from) const;
};

}  // namespace metalog
