// An erasure, and how the leading sequencer gets one from the tag's primary. See docs/protocol/erasing.md.
#pragma once

#include <tuple>
#include <vector>

#include "common/wire/address.h"
#include "common/wire/message.h"
#include "common/wire/tag.h"

namespace metalog {

// How far a shard's primary had got at some moment: in its log, and in its attempts at linked records.
struct Boundary {
  auto operator<=>(const Boundary&) const = default;

  bool follows_entry(Epoch of, Offset at) const { return std::tie(of, at) < std::tie(epoch, offset); }
  bool follows_attempt(Epoch of, uint64_t counter) const {
    return std::tie(of, counter) < std::tie(epoch, attempt);
  }

  Epoch epoch;
  Offset offset;
  uint64_t attempt = 0;
};

// It covers the records up to `upto` that have this home tag. A log's entries don't show their numbers, and
// failed attempts have none. So there it covers the tag's entries before the boundary, except the spared.
struct Erasure {
  // About how much it adds to a snapshot, where most erasures count as one.
  uint64_t weight() const { return 1 + spared.size() / 3; }

  TagKey tag;
  SeqNum upto;
  Boundary boundary;
  std::vector<uint64_t> spared;  // The records past `upto` and before the boundary: see erase/spared.h.
};

}  // namespace metalog

namespace metalog::wire {

// Whose AdminRequest this is about. It travels along, so the leader keeps nothing while it waits.
struct Commander {
  auto operator<=>(const Commander&) const = default;

  Address engine{};
  uint64_t token = 0;
};

// Only the primary of this epoch answers. Its log has every record up to `upto`.
struct AskBoundary {
  static constexpr uint8_t kType = 108;
  ShardId shard = 0;
  uint32_t incarnation = 0;  // As an append's.
  Epoch epoch;
  Commander commander;
  std::string tag;
  SeqNum upto;
  Address primary{};  // For a relay, which passes this on, and the answer back.
};

struct TellBoundary {
  static constexpr uint8_t kType = 109;
  uint32_t incarnation = 0;
  Commander commander;
  std::optional<Erasure> erasure;  // Empty if the tag's later records are too many, or some are trimmed.
  bool is_foreign = false;         // Or if its key belongs to another tag.
  std::optional<TagKey> erased;    // Or if an earlier erasure of this tag has done all that the call asks.
};

// From an engine that gets no barrier to every storage loop, from the second cluster version on.
struct AskErasureCount {
  static constexpr uint8_t kType = 46;
  BootId boot{};
  uint64_t round = 0;
};

// Only a registered loop answers, since it has applied all that its earlier boots had.
struct TellErasureCount {
  static constexpr uint8_t kType = 47;
  AskErasureCount asked;
  IncarnationId incarnation{};
  MetaIndex members_index;
  uint64_t erasures = 0;
};

}  // namespace metalog::wire
