// What an operator is told of one workflow, by its own records.
#pragma once

#include <deque>
#include <set>

#include "server/workflows/base/log.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/traits.h"

namespace metalog::dispatcher {

struct Summary {
  // Each list of signals, children or pending steps has at most so many.
  static constexpr size_t kMostListed = 100;

  struct Signal {
    std::string id;
    std::string event;
  };

  // Its phase, its outcome, or "unstarted".
  Bytes state() const;
  bool needs_function() const { return is_dispatched && phase != Phase::kEnded; }
  bool is_halted() const { return !blocking_claims.empty(); }

  std::string id;
  uint64_t last = 0;  // Its newest record.
  bool has_begun = false;
  bool is_dispatched = false;
  bool was_cancelled = false;
  bool stops_steps = false;
  bool has_closed_signals = false;
  Phase phase = Phase::kRunning;
  uint64_t active_ms = 0;  // When it last did more than fail.
  Traits traits;
  uint64_t version_seq = 0;  // If a note gives its version.
  std::string input;         // As it is spelled. After a checkpoint, its state.
  // The names of this round's recorded steps, oldest first. Of very many, the newest.
  std::deque<std::string> steps;

  std::vector<std::string> events;    // That it waits for.
  std::vector<std::string> children;  // The first of those that it waits for.
  uint64_t until_ms = Workflow::kNoTime;
  std::string limit;

  // Its last failed call, unless a run has got past that.
  std::optional<FailedCall> failure;
  uint64_t failed_at_ms = 0;
  uint64_t failure_seq = 0;
  // Claims that its code doesn't reach: the request IDs of their ends, and their steps.
  std::map<std::string, std::string> blocking_claims;
  // They have been called and have no outcome, so a cancel waits for them.
  std::set<std::string> pending_steps;
  std::set<std::string> plain_steps_after_cancel;

  // The rest is of one that has ended.
  uint64_t result_seq = 0;
  bool lacks_beginning = false;
  Outcome outcome{};
  std::string result;  // As it is spelled.
  std::string error;
  std::string failed_step;
  std::string restarted_as;
  uint64_t untaken_count = 0;
  std::deque<Signal> untaken;
};

// Takes a tag's records, newest first.
class Summarizer {
 public:
  explicit Summarizer(std::string id) { summary_.id = std::move(id); }

  void take(const client::Record& record);
  // Whether older records would change nothing.
  bool is_complete() const { return oldest_ <= needs_after_; }
  bool knows_activity() const { return knows_activity_; }
  const Summary& summary() const { return summary_; }

 private:
  void take_activity(const client::Record& record);
  void take_result(const client::Record& record);
  void take_note(const client::Record& note);
  void take_round(const client::Record& record);
  void take_untaken(const client::Record& record);
  void take_step(Bytes name);
  void take_claim(const client::Record& claim, Bytes name);

  Summary summary_;
  uint64_t oldest_ = UINT64_MAX;
  uint64_t newest_ms_ = 0;
  uint64_t needs_after_ = 0;
  size_t step_bytes_ = 0;
  std::string successor_;
  std::optional<std::string> limited_step_;  // If the suspension that seems its last activity names a limit.
  bool knows_activity_ = false;
  bool has_note_ = false;
  bool has_suspension_ = false;
  bool is_freed_ = false;  // Its claims were abandoned after its last failure.
  std::set<std::string, std::less<>> outcomes_;
  std::set<std::string, std::less<>> settled_;  // Steps with a later claim, and closed claims.
  std::set<std::string> plain_steps_;
  // The last run lists the signals that it has seen up to here, and any later one is untaken too.
  std::optional<uint64_t> seen_;
  size_t listed_signals_ = 0;
  uint64_t late_count_ = 0;
  std::deque<Summary::Signal> late_signals_;
};

enum class Detail {
  kRow,  // It skips the middle of a long history, and lacks what `row_fields` lacks.
  kFull,
};

// Fails with `trimmed` if records that a run would need are gone, unless the workflow has ended.
void read_summary(Log& log, std::string id, Detail detail, Callback<Summary> done,
                  std::optional<uint64_t> upto = {});

// Members of a JSON object, without the ID and the state. docs/http.md describes them.
std::string row_fields(const Summary& summary);
std::string full_fields(const Summary& summary);
std::string outcome_fields(const Summary& summary);

}  // namespace metalog::dispatcher
