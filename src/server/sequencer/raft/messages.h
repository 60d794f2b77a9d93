// What sequencers say to each other. A `lineage` is that of the sender's committed entries.
#pragma once

#include "common/wire/address.h"
#include "common/wire/message.h"
#include "server/ordering/incarnations.h"

namespace metalog::raft {

struct VoteRequest {
  static constexpr uint8_t kType = 112;
  Term term;  // For a pre-vote, the term that the asker would begin.
  bool pre = false;
  BootId boot{};
  uint64_t round = 0;
  Term last_term;
  MetaIndex last;
  Lineage lineage;
  uint64_t last_hash = 0;
};

struct VoteReply {
  static constexpr uint8_t kType = 113;
  Term term;
  BootId asker{};      // The request's boot
  uint64_t round = 0;  // and round.
  bool granted = false;
  bool voter = false;
  BootId boot{};
  Lineage lineage;
  // Of a pre-vote. If it is refused, salvaged entries for the asker's log. If it is granted, the newest
  // entries of the sender's log and salvage, which may fit together with those of others.
  std::vector<Bytes> entries;
};

// With no entries it is a heartbeat.
struct AppendEntries {
  static constexpr uint8_t kType = 114;
  Term term;
  MetaIndex commit;
  MetaIndex previous;
  uint64_t previous_hash = 0;
  std::vector<Bytes> entries;
  Lineage lineage;
  uint64_t agreed_ms = 0;  // The leader's AgreedClock, or zero.
};

// For a follower that needs entries that the leader has dropped. A snapshot's pieces are sent in a row.
struct Snapshot {
  static constexpr uint8_t kType = 115;
  Term term;
  uint64_t total_bytes = 0;
  uint64_t offset_bytes = 0;
  Bytes piece;
  Lineage lineage;
};

// Answers both. It is absolute, so it may be lost, repeated or late.
struct AppendEntriesReply {
  static constexpr uint8_t kType = 116;
  Term term;
  BootId boot{};
  BootId replaces{};  // The boot that its committed entries name.
  bool voter = false;
  MetaIndex matched;  // Its log equals the leader's this far,
  MetaIndex durable;  // and this much of that is synced.
  MetaIndex commit;
  uint64_t commit_hash = 0;
  std::optional<MetaIndex> resend_after;  // An AppendEntries didn't fit.
  uint64_t wall_clock_ms = 0;
  Lineage lineage;
  bool disk_hangs = false;
};

// The leader gives up. The successor, if there is one, campaigns with no pre-vote.
struct Resign {
  static constexpr uint8_t kType = 117;
  Term term;
  Address successor{};
};

// The leader gives up, and has no successor. It found no witnesses for the entries after its commit index,
// and they would hold up every later leader's commands. Sent from the third cluster version on.
struct Retract {
  static constexpr uint8_t kType = 128;
  Term term;
  MetaIndex commit;
};

inline constexpr Duration kHeartbeatInterval = 20ms;

inline size_t majority_of(size_t count) { return count / 2 + 1; }

}  // namespace metalog::raft
