// The constants of traffic control. Each trades time against CPU or packets, and none bears on safety, so the
// simulator draws them at random. journal/frames.md says how they were chosen.
#pragma once

#include "common/base/backoff.h"

namespace metalog {

// A disk that has work and finishes none for so long counts as hung, and its node as one that doesn't work.
inline constexpr Duration kDiskHangsAfter = 2s;

// Costs are in bytes. A request, a further record and a link each cost as much as so many.
inline constexpr size_t kRequestCost = 768;

struct Tuning {
  // The timeout for an answer that takes at most `usual`. It doubles with each try that went unanswered.
  Duration timeout(Duration usual, unsigned failures) const {
    return std::max(usual, std::min(doubled(std::max(usual, least_timeout), failures, 10), longest_timeout));
  }

  // Frames in flight on one connection, and on all of a loop's connections to one role.
  uint32_t frames_per_peer = 4;
  uint32_t frames_per_role = 36;
  // The same for reports. The leader's frames are the scarcest, and barriers need them more.
  uint32_t frames_of_reports = 24;
  // The time from one turn to the next grows with the messages of the last 2 ms, up to a limit.
  Duration period_for_each_message = 1us;
  Duration longest_period = 400us;
  // An engine that waits for its relay's next frame looks at its other sockets and its timers this often.
  Duration longest_step = 2ms;

  // A peer is suspected when it is so many of another's round trips behind that one, and the least timeout.
  uint32_t round_trips_behind = 4;
  Duration probation = 100ms;  // After a failure, and between a suspect's chances.
  // Timeouts follow the measured round trips. They are at least the first, and double up to the second.
  Duration least_timeout = 3ms;
  Duration longest_timeout = 200ms;
  // Requests that are merely late are repeated from a budget, until they are this old.
  double repeats_per_request = 0.1;
  Duration surely_lost = 2s;

  // An engine's credit with a shard shrinks while requests queue for longer than this at a loop,
  Duration tolerable_queue = 10ms;
  // or than this on their whole way. A network delays by tens of milliseconds for reasons of its own.
  Duration tolerable_delay = 100ms;
  size_t most_credit_bytes = 4 * kMiB;
  // A client is told to send less while its requests queue at the engine for longer than the first, and past
  // the second it is refused.
  Duration tolerable_client_queue = 20ms;
  Duration longest_queue = 500ms;

  // The most relays that follow the sequencers or any one hub, and storage loops that write to the leader.
  uint32_t fan_out = 24;
  // Fewer relay loops would load the members of a group unevenly, so they write to the primaries.
  uint32_t gateways_from_relays = 6;
  uint32_t cuts_in_flight = 6;
  // An append whose answer comes more sequence ranges late than this is sent again, to learn its number.
  uint32_t recent_seq_ranges = 8192;
};

}  // namespace metalog
