// How the leader has storage nodes remember a cut. See server/sequencer/raft/witnesses.h.
#pragma once

#include "common/wire/consent.h"
#include "common/wire/member.h"

namespace metalog::wire {

// No leader can replace this entry any more. Sent from the second cluster version on.
struct Witness {
  static constexpr uint8_t kType = 91;
  SeenEntry entry;
  Address witness{};  // These two are for a relay that passes it on.
  Address leader{};
};

// The witness's disk says so. It goes back the same way.
struct Witnessed {
  static constexpr uint8_t kType = 92;
  SeenEntry entry;
  Address witness{};
  Address leader{};
  bool is_congested = false;
};

}  // namespace metalog::wire
