// What a workflow's own records say of it, where a table's word or a function's isn't enough.
#pragma once

#include <map>

#include "common/base/json_view.h"
#include "common/wire/workflow.h"
#include "server/workflows/base/log.h"
#include "server/workflows/history/traits.h"

namespace metalog::dispatcher {

using wire::kInputId;
inline constexpr std::string_view kUntakenId = "untaken";

// Whether it is an input or a checkpoint.
bool begins_round(const client::Record& record);
// Whether the content of such a record is an SDK's.
bool is_workflows(const json::View& round);
// As a further tag.
bool carries(const client::Record& record, Bytes tag);

struct Standing {
  enum class State {
    kUnstarted,
    kLive,  // A run could replay it.
    kEnded,
    kGone,  // Records that a run would need are trimmed or erased.
  };

  struct Child {
    std::optional<uint64_t>
        start;         // Without it the record is a tombstone, which may also have been a signal.
    std::string note;  // The request ID for its outcome.
  };

  bool is_self_run() const { return state == State::kLive && !dispatched && evidence != 0; }

  State state = State::kUnstarted;
  uint64_t last = 0;            // The tag's last record, if that can be read.
  uint64_t result = 0;          // Of one that has ended.
  uint64_t trimmed_before = 0;  // Of one that is gone, as the failed read had it.
  // The oldest record read that only a workflow would have. Any tag may use the ID `input`, or lose records.
  uint64_t evidence = 0;

  // The rest is of a live one.
  uint64_t round = 0;  // The record that begins its round.
  Traits traits;
  bool checkpointed = false;
  bool is_handed_over = false;  // Only its own process has run it.
  bool has_run = false;         // Some code has left a record in this round.
  bool is_fresh_copy = false;   // A restart has copied all of those.
  bool hides_doubt = false;     // Such a copy has a step in doubt that no replay of it would get to.
  bool has_version_note = false;
  bool dispatched = false;     // The cluster runs it.
  bool was_cancelled = false;  // In an earlier round.
  std::optional<uint64_t> start;
  std::optional<Phase> phase;  // By its round's last note,
  uint64_t until_ms = Workflow::kNoTime;
  std::string parent;       // If that awaits it,
  std::string parent_note;  // under this request ID.
  // Its start carries the parent's tag, so whoever named that parent could append to it.
  bool parent_is_proven = false;
  // So many signals were untaken at this record, which is its last suspension or checkpoint.
  uint64_t untaken = 0;
  uint64_t untaken_at = 0;
  std::map<std::string, Child> children;  // Those that it has started and not heard from.
};

// Reads backward to the newest checkpoint, or else the whole history.
void read_standing(Log& log, std::string id, Callback<Standing> done);
// A tag that has no input isn't read, since it may be long.
void read_standing_of_any_tag(Log& log, const std::string& tag, const Callback<Standing>& done);

}  // namespace metalog::dispatcher
