// How the leader has a replica read its copy back, before it removes another. Sent from the second cluster
// version on.
#pragma once

#include "common/wire/address.h"
#include "common/wire/message.h"

namespace metalog::wire {

struct AskReading {
  static constexpr uint8_t kType = 93;
  ShardId shard = 0;
  uint32_t incarnation = 0;  // As an append's.
  uint64_t check = 0;        // A repeat has the same, and doesn't begin the reading anew.
  Address reader{};          // For a relay, which passes this on, and the answer back.
};

enum class Reading : uint8_t { kStuck, kGoesOn, kDone };

struct TellReading {
  static constexpr uint8_t kType = 94;
  ShardId shard = 0;
  uint64_t check = 0;
  Address reader{};
  BootId boot{};
  Reading reading{};  // Of all that was ordered when it began.
};

}  // namespace metalog::wire
