// How a sequencer asks storage loops whether its metalog is the newest. See server/sequencer/raft/consent.h.
#pragma once

#include "common/wire/message.h"

namespace metalog::wire {

struct AskSeen {
  static constexpr uint8_t kType = 86;
  BootId asker{};
};

// A committed entry of the metalog. Zero for none.
struct SeenEntry {
  IncarnationId incarnation{};
  MetaIndex index;
};

struct Seen {
  static constexpr uint8_t kType = 87;
  BootId asker{};
  SeenEntry applied;   // By this boot.
  SeenEntry anchored;  // As its disk says.
};

}  // namespace metalog::wire
