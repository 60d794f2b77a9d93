// What each note means. A workflow is in the state that its last note says, so notes may be applied again to
// a table that already reflects some of them.
#pragma once

#include "common/wire/restart.h"
#include "common/wire/workflow.h"
#include "metalog/types.h"
#include "server/workflows/history/table.h"

namespace metalog::dispatcher {

using wire::kStartId;
// In place of a start, if the workflow's own process runs it.
inline constexpr Bytes kSelfRunId = "workflow/run";
inline constexpr Bytes kCancelId = "workflow/cancel";
// From here on, the cancel also stops the operations that have no option.
inline constexpr Bytes kStopStepsId = "workflow/cancel/steps";
using wire::kClosedId;
using wire::kSuspendPrefix;
inline constexpr Bytes kFailurePrefix = "workflow/failure/";
// The number of the record before it follows, so that the note can be found after an erasure.
inline constexpr Bytes kFailureAfterPrefix = "workflow/failure/after/";
inline constexpr Bytes kRetryPrefix = "workflow/retry/";
// From here on, the function with its `version` serves the workflow.
inline constexpr Bytes kVersionPrefix = "workflow/version/";
// To a parent: its child's outcome.
inline constexpr Bytes kChildPrefix = "workflow/child/";
// To a parent: its child's history is gone.
inline constexpr Bytes kLostPrefix = "workflow/lost/";
inline constexpr Bytes kLostResult = R"({"error":"the workflow's history was erased or trimmed"})";
// A workflow whose history is gone can't end itself. This record does, and its home is the tag of notes.
inline constexpr Bytes kGonePrefix = "gone/";

// Of each record of a schedule.
inline constexpr Bytes kScheduleNotePrefix = "workflow/schedule/";

// The rest are no notes.
using wire::kCopyId;
using wire::kRestartedPrefix;
inline constexpr Bytes kStepPrefix = "step/";
// A run claims each call of a step, and closes the claim if that call fails.
inline constexpr Bytes kClaimPrefix = "call/";
inline constexpr Bytes kClaimEndPrefix = "called/";
// In place of a claim of its own, a call under a step's shared claim names its place with this.
inline constexpr Bytes kPlacedPrefix = "placed/";
// An operator has checked the calls of its `steps` whose claims lie up to its `upto`.
inline constexpr Bytes kAbandonPrefix = "abandon/";
// The calls from `before` a time have lost their places under a limit.
inline constexpr Bytes kRevokedPrefix = "revoked/";
// No function is running any more under the places of the call whose number follows.
inline constexpr Bytes kFreedPrefix = "freed/";

// The state of a tag that has signals but no input.
inline constexpr Bytes kUnstarted = "unstarted";

enum class Outcome : uint8_t { kCompleted, kFailed, kCancelled };
inline constexpr std::array kOutcomes{Outcome::kCompleted, Outcome::kFailed, Outcome::kCancelled};
Bytes name_of(Outcome outcome);
Outcome outcome_of(Bytes result);

// From round 1 on, most request IDs begin with its number.
Bytes without_round(Bytes id);

struct Suspension {
  static Suspension parse(Bytes data);

  uint64_t until_ms = Workflow::kNoTime;
  uint64_t until_wall_ms = Workflow::kNoTime;
  std::string limit;    // If any steps wait for one,
  uint16_t places = 0;  // and how many they are.
  std::string version;  // If the history has another than the call had, or a new workflow may get another.
  bool has_failure = false;  // A step pauses after one.
};

struct FailedCall {
  static constexpr size_t kMostClaims = 32;

  static FailedCall parse(Bytes data);
  std::string data() const;
  // It ignores what is no end of a claim, since an operator with wider rights may append it.
  static void add_claim(std::vector<std::string>& claims, Bytes end);

  std::string error;
  uint16_t attempt = 1;
  std::string step;
  // The run has halted at claims, whose ends have or would have these request IDs.
  std::vector<std::string> claims;
};

inline bool is_tombstone(const client::Record& record) {
  return record.id == kErasedId && record.data.empty();
}
Phase phase_after(Bytes note_id);
// A workflow that only fails and is retried counts as idle.
inline bool shows_activity(Bytes note_id) {
  return !note_id.starts_with(kFailurePrefix) && !note_id.starts_with(kRetryPrefix) &&
         !note_id.starts_with(kRevokedPrefix) && !note_id.starts_with(kVersionPrefix);
}
// Empty unless it is a sound note of a version.
std::string version_of(const client::Record& note);
std::string version_data(Bytes version);
std::string gone_data(Bytes id, uint64_t started);

// When to call again. `salt` spreads the retries of workflows that failed together.
uint64_t retry_at_ms(uint64_t failed_at_ms, unsigned failures, uint64_t salt);

// Takes a record that was read under `note_tag`. Gives the workflow that it changed, unless that has ended.
std::optional<Table::Handle> apply_note(Table& table, Bytes note_tag, const client::Record& note);
// It takes the place of a lost or self-run workflow with that ID. The parent may be empty.
Table::Handle add_started(Table& table, Bytes id, uint64_t started, Bytes parent);
// The same, but it leaves a workflow that the cluster runs as it is.
void add_self_run(Table& table, Bytes id, uint64_t began);
// Of a start's further tags, packed. A child's start has just that one.
Bytes parent_among(Bytes packed_also);
// A lost or self-run one stays so.
void make_running(Table& table, Table::Handle handle);
void make_lost(Table& table, Table::Handle handle);

}  // namespace metalog::dispatcher
