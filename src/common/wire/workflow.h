// What the cluster knows of workflows: the request IDs that concern their dispatchers, and three requests.
// docs/protocol/dispatcher.md has the whole.
#pragma once

#include "common/wire/client.h"
#include "common/wire/message.h"
#include "common/wire/tag.h"

namespace metalog::wire {

// The tags that begin with this are the dispatchers' own. Nobody else may append to them.
inline constexpr Bytes kDispatchersPrefix = "$workflows/";
constexpr bool is_dispatchers(Bytes tag) { return tag.starts_with(kDispatchersPrefix); }

inline constexpr Bytes kSignalPrefix = "signal/";
inline constexpr Bytes kWorkflowPrefix = "workflow/";
inline constexpr Bytes kSuspendPrefix = "workflow/suspend/";
inline constexpr Bytes kInputId = "input";
// The workflow refuses the signals that follow it.
inline constexpr Bytes kClosedId = "workflow/closed";
inline constexpr Bytes kStartId = "workflow/start";
inline constexpr Bytes kResultId = "result";

// A user's signal, or one of the system's own. With kHoldIfNew, it is refused once its workflow has ended.
constexpr bool is_signal(Bytes id) {
  return id.starts_with(kSignalPrefix) || id.starts_with(kWorkflowPrefix);
}

// A shard also indexes such a record under its tag of notes.
constexpr bool is_note(Bytes id) { return is_signal(id) || id == kResultId; }

// A shard also indexes a record with the ID `input` or `result` under one of these keys, whose marker
// outlasts it. The first shows that the tag was a workflow's, and the second only that it may have been.
constexpr TagKey workflow_key(const TagKey& workflow) { return {~workflow.high, ~workflow.low}; }
constexpr TagKey input_key(const TagKey& workflow) { return {~workflow.high, workflow.low}; }
inline bool may_be_input(const RecordView& record) { return record.id == kInputId || is_tombstone(record); }

// It is answered with Done, whose result is the keys that may have signed a call of this prefix's function.
struct FunctionKeys {
  static constexpr uint8_t kType = 28;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  ShortBytes prefix;
};

// The same, but it gets no key unless the cluster has a function with just this prefix. A call brings the
// voucher for that, since the engine that is asked may know no configuration.
struct VouchedFunctionKeys {
  static constexpr uint8_t kType = FunctionKeys::kType;
  FunctionKeys keys;
  ShortBytes voucher;
};

// Either form. The first has an empty voucher.
inline std::optional<VouchedFunctionKeys> request_for_keys(const Message& message) {
  const auto plain = message.as<FunctionKeys>();
  return plain ? VouchedFunctionKeys{*plain} : message.as<VouchedFunctionKeys>();
}

// It is answered with Done, whose result is a Partitions.
struct ListPartitions {
  static constexpr uint8_t kType = 29;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
};

// A partition is the workflows of one shard. This never changes.
struct Partitions {
  ShardId home_of(const TagKey& tag) const { return slot_pattern[tag.slot() % slot_pattern.size()]; }
  ShardId home_of(Bytes tag) const {
    return slot_pattern[slot_of(hasher.cluster, tag) % slot_pattern.size()];
  }

  TagHasher hasher;
  std::vector<ShardId> slot_pattern;   // A tag's shard is at its slot, modulo the size.
  std::vector<std::string> note_tags;  // By shard.
};

// It is answered with Done, whose result is an ErasedTags.
struct ListErasures {
  static constexpr uint8_t kType = 30;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  uint64_t after = 0;  // Erasures are numbered from 1.
};

struct ErasedTag {
  TagKey tag;
  SeqNum upto;
};

// A page of the erasures that the engine knows.
struct ErasedTags {
  uint64_t last() const { return after + tags.size(); }

  uint64_t after = 0;  // Above the request's if the metalog has compacted those, and below if it has fewer.
  std::vector<ErasedTag> tags;
  SeqNum trimmed_before;         // A trim makes no note either,
  IncarnationId last_restore{};  // nor does a restore. Zero if there was none.
};

}  // namespace metalog::wire
