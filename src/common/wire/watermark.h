// How a client finds out that the log was restored from a backup, and has given its numbers to other records.
#pragma once

#include "common/wire/message.h"

namespace metalog::wire {

// Follows the Hello, and says how far the client has seen the log go, in which incarnation: zeros if not at
// all. It has no answer. If the log doesn't reach that far, every request of the connection fails with
// kRestored.
struct Resume {
  static constexpr uint8_t kType = 14;
  static constexpr uint32_t kTellMissing = 4;
  static constexpr uint32_t kTellCrowded = 2;
  static constexpr uint32_t kTellTrimPoint = 1;
  uint64_t request = 0;  // Zero. It gives it the shape of a request.
  uint32_t wishes = 0;
  IncarnationId incarnation{};
  SeqNum seq;
};

// The answers that follow are of this incarnation. It comes unasked, after a Resume and whenever an
// incarnation begins.
struct Incarnation {
  static constexpr uint8_t kType = 15;
  uint64_t request = 0;  // Zero.
  IncarnationId incarnation{};
  SeqNum tail;
};

// It precedes each Incarnation of a log that has been restored, if the Resume has asked for it.
struct LastRestore {
  static constexpr uint8_t kType = 27;
  static constexpr uint32_t kWish = 8;
  uint64_t request = 0;  // Zero.
  SeqNum backups_tail;
};

// It takes the place of LastRestore if the Resume has asked for it, and the log has been restored or has a
// name.
struct LogFacts {
  static constexpr uint8_t kType = LastRestore::kType;
  static constexpr uint32_t kWish = 16;
  LastRestore last_restore;
  uint64_t cluster_name = 0;  // As State::name.
};

}  // namespace metalog::wire
