// The leader's one judgement of a replica. Failover, moves, refills, the status and the retention all go by
// it.
#pragma once

#include <cstdint>

namespace metalog {

// Each level of these two includes the ones before it.
enum class Contact : uint8_t {
  kSilent,
  kHeard,  // It may trail the metalog, as an overloaded loop does under any leader.
  kLive,
};

enum class Copy : uint8_t {
  kUnreported,  // In the loop's present boot.
  kBehind,      // A newcomer is no more than this, since its boots don't guard its copy.
  kRecent,      // It holds what was ordered a moment ago,
  kComplete,    // or all that is.
};

struct Grade {
  bool is_live() const { return contact == Contact::kLive; }
  // It counts toward its shard's number of replicas.
  bool is_healthy() const { return is_live() && copy >= Copy::kRecent && !damaged; }
  // And its disk would take the next append.
  bool is_writable() const { return is_healthy() && !disk_full && !disk_hangs; }
  // It can't catch up before it gets room.
  bool is_full_laggard() const { return is_live() && disk_full && !is_healthy(); }
  // Or before its disk answers.
  bool waits_for_its_disk() const { return is_live() && (disk_full || disk_hangs) && !is_healthy(); }
  bool is_stuck() const { return !is_live() || waits_for_its_disk(); }
  // The shard's other copies may be given up for enough of these.
  bool is_sound_copy() const { return copy == Copy::kComplete && !damaged; }
  // Making it the primary loses nothing.
  bool may_lead() const { return is_live() && copy == Copy::kComplete; }
  // It keeps its shard going, however overloaded. A full disk counts, so that records still age.
  bool is_working() const {
    return contact >= Contact::kHeard && copy >= Copy::kBehind &&
           (disk_full || (copy >= Copy::kRecent && !disk_hangs));
  }

  Contact contact{};
  Copy copy{};
  bool damaged = false;
  bool disk_full = false;
  bool disk_hangs = false;
};

}  // namespace metalog
