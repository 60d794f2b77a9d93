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
};

constexpr bool is_command(HoldChange change) {
  return change == HoldChange::kEnd || change == HoldChange::kGiveUp;
}

}  // namespace metalog::wire
