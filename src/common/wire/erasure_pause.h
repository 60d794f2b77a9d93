// From a backup to the leading sequencer, which then orders no erasure for a moment. The pause lapses by
// itself, and the backup's exactness doesn't rest on it.
#pragma once

#include "common/wire/message.h"

namespace metalog::wire {

struct PauseErasures {
  static constexpr uint8_t kType = 105;
  Duration duration{};
};

// That one message brings, whatever it asks for.
inline constexpr Duration kLongestErasurePause = 200ms;

}  // namespace metalog::wire
