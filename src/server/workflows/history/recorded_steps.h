// What one round of a workflow's history says of each step: when it was called, how it ended, and whether it
// may have had its effect. Each record is parsed once, since any may take a megabyte.
#pragma once

#include <map>
#include <span>

#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {

inline constexpr Bytes kUndoPrefix = "$undo ";

struct RecordedStep {
  uint64_t ended() const { return outcome == nullptr ? UINT64_MAX : outcome->seq; }
  bool is_undo() const { return name.starts_with(kUndoPrefix); }
  // The undo that it is, or lies inside, or null.
  const RecordedStep* enclosing_undo() const;
  // As the SDKs decide whether to undo it.
  bool may_have_had_effect() const;
  // The nearest of the steps around it that fits, or null.
  const RecordedStep* find_outer(const std::function<bool(const RecordedStep&)>& fits) const;
  // An undo also takes back the effects of the steps inside its own.
  const RecordedStep* covering_undo() const;
  bool was_undone() const { return covering_undo() != nullptr && covering_undo()->succeeded; }
  bool is_abandoned() const { return outcome == nullptr && last_call <= abandoned_upto; }
  bool is_in_doubt() const { return !succeeded && may_have_had_effect() && !was_undone(); }

  Bytes name;
  uint64_t began = 0;  // Its first record.
  const client::Record* first_call = nullptr;
  uint64_t last_call = 0;
  uint64_t abandoned_upto = 0;  // Its claims up to here no longer bind the code.
  size_t calls = 0;
  bool may_hide_calls = false;  // An SDK of 0.4.0 has called it, and those didn't claim inner steps.
  std::optional<bool> was_stopped_in_doubt;
  const client::Record* outcome = nullptr;
  bool succeeded = false;
  bool failed_in_doubt = false;
  // It may have had its effect in the workflow that this one is a copy of, or is an undo whose inner step
  // may.
  bool has_other_effect = false;
  std::string within;                   // The record's ID of the step whose function began it.
  const RecordedStep* outer = nullptr;  // That step, if it has a record.
  const RecordedStep* undo = nullptr;   // Its own, if that may have had its effect.
};

// By name. They refer to each other, and to the records.
using RecordedSteps = std::map<std::string, RecordedStep, std::less<>>;

// One of a workflow's own records.
struct NamedRecord {
  Bytes name;  // Its request ID without the round.
  const client::Record* record = nullptr;
  const RecordedStep* step = nullptr;  // If it is a step's claim or outcome.
};

// The keys that a restart's copy has from its original, by the IDs of their steps' records. Such a step
// either has a copied outcome, or was left in doubt.
using InheritedKeys = std::map<std::string, std::string>;

// It sets the records' `step`.
void collect_steps(std::span<NamedRecord> records, const InheritedKeys& keys, RecordedSteps& steps);

}  // namespace metalog::dispatcher
