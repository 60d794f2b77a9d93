// How an engine's own HTTP server dates a call that names no point in the log. The two share a clock.
#pragma once

#include "common/wire/client.h"

namespace metalog::wire {

// It is answered with Done, whose result is a Date.
struct AskDate {
  static constexpr uint8_t kType = 21;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  int64_t arrived_after_ns = 0;  // As in PassedAppend.
  ShortBytes tag;                // Empty for the whole log.
};

// The call began somewhere between the two, so a record that lies between them may be older or younger.
struct Date {
  SeqNum tail;  // At a moment before the request arrived.
  SeqNum last;  // The tag's last record, by a strong read.
};

}  // namespace metalog::wire
