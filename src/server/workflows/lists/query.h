// Which workflows a listing is after.
#pragma once

#include <set>

#include "server/workflows/base/log.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/traits.h"

namespace metalog::dispatcher {

inline constexpr std::array<Bytes, 8> kListedStates{"running",   "waiting", "retrying",  "halted",
                                                    "completed", "failed",  "cancelled", "ended"};

// What a bulk call does with the workflows that match.
enum class BulkAction : uint8_t { kNone, kRetry, kCancel, kMove };

class Routing;

// Lists of functions print a prefix with a final star, and a filter that had it would match nothing.
inline std::optional<std::string> broken_prefix(Bytes prefix) {
  return prefix.ends_with('*') ? std::optional<std::string>("a prefix is plain text, so leave the * out")
                               : std::nullopt;
}

struct Query {
  bool wants_ended() const {
    return std::ranges::any_of(kOutcomes, [&](Outcome it) { return wants(it); });
  }
  bool wants(Outcome outcome) const { return state == "ended" || state == name_of(outcome); }
  // A halted workflow is retrying, or running after a note.
  bool wants(Phase phase) const {
    if (phase == Phase::kSelfRun) return wants_self_run && !wants_halted() && wants(Phase::kRunning);
    if (phase >= Phase::kLost) return false;
    return state.empty() || state == name_of(phase) || (wants_halted() && phase != Phase::kWaiting);
  }
  bool wants_halted() const { return state == "halted"; }
  bool wants_version(Bytes given) const { return version.empty() || version == unqualified(or_none(given)); }
  bool wants_id(Bytes id) const {
    return id.starts_with(prefix) && (!ids || ids->contains(id)) && is_schedule(id) == wants_schedules &&
           std::ranges::any_of(readable, [&](Bytes it) { return id.starts_with(it); });
  }

  // Whether a workflow may begin or cease to match before it ends.
  bool depends_on_time() const { return !state.empty() || idle_since_ms != UINT64_MAX; }

  std::string prefix;
  std::shared_ptr<const std::set<std::string, std::less<>>> ids;  // If it is given, no other matches.
  std::string state;  // One of kListedStates, or empty for all that haven't ended.
  Labels labels;
  std::string version;
  std::string move_to;
  bool wants_counts = false;               // In place of candidates.
  std::shared_ptr<const Routing> routing;  // Those two need it.
  uint64_t idle_since_ms = UINT64_MAX;     // The catalog works it out by the log's time,
  std::optional<uint64_t> idle_for_ms;     // if this is given.
  // A bulk call's date. A workflow must have matched then too.
  uint64_t upto = UINT64_MAX;
  BulkAction action = BulkAction::kNone;
  std::vector<std::string> readable{""};  // The prefixes that the caller may read.
  bool wants_schedules = false;           // Their tags, in place of workflows.
  bool wants_self_run = true;
  size_t limit = 100;
  // From the page before. It is an ID, or among those that have ended a sequence number.
  std::string cursor;
};

// What the tables or the index say. The workflows' own records have the last word.
struct Candidates {
  // By their function's prefix and version. If no function has their version, the prefix is the query's.
  using Counts = std::map<std::pair<std::string, std::string>, uint64_t>;

  struct Candidate {
    std::string id;
    uint64_t result_seq = 0;
    // It has been retried, cancelled or moved since the bulk call's date, perhaps by an attempt whose answer
    // was lost.
    bool was_reached = false;
    // It may have begun after that date. Once its start is trimmed, a checkpoint stands in for that.
    bool may_be_later = false;
    std::string version;
  };

  std::vector<Candidate> found;
  Counts counts;
  std::shared_ptr<const Routing> routing;  // The query's.
  std::string cursor;                      // Empty after the last page.
  uint64_t idle_since_ms = UINT64_MAX;     // The query's.
  bool are_by_label = true;                // If not, they may have any labels.
};

// Reads the index of outcomes or the notes, newest first. The work is bounded, so a page may be short.
void search_ended(Log& log, const wire::Partitions& layout, const Query& query, Callback<Candidates> done);

}  // namespace metalog::dispatcher
