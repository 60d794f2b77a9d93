// Each role runs its node until the time `end`.
#pragma once

#include "network.h"

namespace metalog::skeleton {

// The bytes that a message has beside its item.
inline constexpr size_t kFetchBytes = 30;
inline constexpr size_t kRecordBytes = 300;
inline constexpr size_t kClaimBytes = 12;
inline constexpr size_t kCutBytes = 600;

// A sync is only a timer, after which this is sent to the leader.
struct Sync {
  double done_at = 0;
  Item then;
};

void run_sequencer(const Options& options, Network& network, double end);
void run_storage(const Options& options, Network& network, double end);
// Prints its functions' rate and latencies. False if they finished no step.
bool run_relay(const Options& options, Network& network, double end);

}  // namespace metalog::skeleton
