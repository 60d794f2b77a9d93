// The record by which a dispatcher tells the others that it is alive, and what it has.
#pragma once

#include <set>

#include "common/base/buffer.h"
#include "server/workflows/base/log.h"
#include "server/workflows/roster/pool.h"

namespace metalog::dispatcher {

inline constexpr Bytes kRosterTag = "$workflows/dispatchers";
inline constexpr Bytes kBeatPrefix = "beat/";  // Of their request IDs.

// Of workflows.
struct Counts {
  bool operator==(const Counts&) const = default;

  uint64_t running = 0;
  uint64_t waiting = 0;
  uint64_t retrying = 0;
};

// What a dispatcher has done, and when it has more to do. By default, it has everything yet to do.
struct Progress {
  uint64_t notes = 0;     // It has applied those up to this number,
  uint64_t erasures = 0;  // and so many of the metalog's erasures.
  uint64_t due_ms = 0;    // If no more of either come, it is idle until the log's time is past this.
};

// The schedule that has waited longest for its start.
struct LateSchedule {
  // Any schedule may be this late after a failover, or when thousands share a time.
  static constexpr uint64_t kOverdueMs = 15'000;

  std::string prefix;
  uint64_t late_ms = 0;
  std::string cause;  // If it is known.
};

// By pool. Empty ones are left out.
using Bids = std::map<std::string, Bid>;

struct Beat {
  static std::optional<Beat> parse(const client::Record& record);
  std::string data() const;
  // Whether its writer would call a function for this workflow.
  bool serves(Bytes id) const;
  // Replaces its claims by how they differ from those of an earlier beat.
  void shorten(uint64_t earlier, const Bids& earlier_claims);
  void apply_changes(Bids& bids) const;

  std::string name;
  std::vector<std::string> members;  // As its writer sees them. It is leaving unless it is among them.
  Counts counts;                     // Its writer's, for `metalog status`.
  Progress progress;
  Bids claims;
  std::vector<std::string> functions;  // Their prefixes,
  std::vector<std::string> paused;     // and those of the paused ones.
  bool is_early = false;               // It came before its period had passed, so it is no measure of time.

  // The rest needs cluster version 2.
  uint64_t base = 0;  // If it isn't zero, the bids are those of its writer's beat with this number,
  std::map<std::string, std::vector<uint64_t>> changes;  // but for these, whose last zeros are left out.
  std::vector<std::string> unreached;  // Its writer can't connect to the functions with these prefixes,
  std::vector<std::string> reached;    // and can to these, which another has named.
  bool is_searching = false;           // For the calls of a dispatcher that was lost.
  std::vector<std::string> lacks;      // Its writer has missed a base of these members.
  uint64_t boot = 0;                   // As in Context.
  bool runs_errands = false;
  LateSchedule overdue;  // For `metalog status`, if one is.

  // From cluster version 3 on: for so long, a dispatcher that was lost may still have calls open.
  uint64_t doubt_ms = 0;
};

// What the dispatchers at work last said.
struct Overview {
  // From the roster's newest records, newest first. Nothing if there is no beat among them.
  static std::optional<Overview> of(const client::Page& newest);

  std::vector<std::string> dispatchers;
  uint64_t time_ms = 0;
  Counts counts;
  uint64_t due_ms = UINT64_MAX;  // Until then they have no reason to say more.
  LateSchedule overdue;
  std::set<std::string> paused;  // The prefixes of the functions that a restore has paused.
};

}  // namespace metalog::dispatcher
