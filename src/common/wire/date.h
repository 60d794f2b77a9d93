// How an engine's own HTTP server learns the dates of its callers' requests. The two share a clock.
#pragma once

#include "common/wire/client.h"

namespace metalog::wire {

// It is answered with Done, whose result is a Date.
struct AskDate {
  static constexpr uint8_t kType = 21;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  int64_t arrived_after_ns = 0;  // As in PassedAppend.
};

struct Date {
  SeqNum tail_before;  // At a moment before the request arrived.
  // The rest is as a strong read would find it.
  SeqNum tail;
  SeqNum trimmed_before;
};

}  // namespace metalog::wire
