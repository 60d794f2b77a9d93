#pragma once

#include <cstdint>

namespace metalog::wire {

// What an append does to its home tag's hold, unless it is a duplicate. Shards' logs store these values.
enum class HoldChange : uint8_t {
  kNone,
  kHold,
  kRelease,
  kHoldIfNew,  // Only if this is the tag's first record.
  // The *commands*, which have no record. An engine makes them of a client's Release.
  kEnd,
  kGiveUp,
  // A release by the workflow itself, which alone may append its result. An engine makes a kRelease of it.
  kEndWorkflow,
  // An engine's question, from the third cluster version on: whether this tag keeps a trimmed record that has
  // it as a further tag. Its one record has that record's ID, and the home tag as its data. It is never
  // logged.
  kAsk,
};

// Whose hold it is. The hold remembers that, since a checkpoint gives up the records that showed it. It only
// rises while the tag keeps its records. Logs and held files store these values.
enum class Holder : uint8_t {
  kProgram,  // Or unknown, in a hold from before the format 4.
  kWorkflow,
  kStartedWorkflow,  // The cluster runs it.
};

constexpr bool releases(HoldChange change) {
  return change == HoldChange::kRelease || change == HoldChange::kEndWorkflow;
}

constexpr bool is_command(HoldChange change) {
  return change == HoldChange::kEnd || change == HoldChange::kGiveUp;
}

}  // namespace metalog::wire
