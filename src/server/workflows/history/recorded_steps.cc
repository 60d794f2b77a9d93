#include "server/workflows/history/recorded_steps.h"

#include "common/base/json_view.h"
#include "common/base/text.h"

namespace metalog::dispatcher {
namespace {

// Forged records may form a circle.
constexpr size_t kMostNesting = 100;

void take_outcome(RecordedStep& step, const client::Record& record, const json::View& fields) {
  step.outcome = &record;
  step.succeeded = !fields["error"].exists();
  step.failed_in_doubt = !step.succeeded && (fields["in_doubt"].exists() || fields["cancelled"].exists());
}

void take_claim(RecordedStep& step, const client::Record& record, const json::View& fields) {
  if (!fields["run"].exists()) {
    step.was_stopped_in_doubt = fields["in_doubt"].spelling() == "true";
    return;
  }
  if (++step.calls == 1) step.first_call = &record;
  step.last_call = record.seq;
  step.may_hide_calls |= !fields["patches"].exists();
}

// Gives the record up to which it covers all steps, which is zero if it names some.
uint64_t take_abandoning(RecordedSteps& steps, const json::View& fields) {
  const uint64_t upto = fields["upto"].count();
  const bool names_steps = fields["steps"].for_each_element([&](const json::View& name) {
    if (const auto step = steps.find(name.text()); step != steps.end())
      step->second.abandoned_upto = std::max(step->second.abandoned_upto, upto);
  });
  return names_steps ? 0 : upto;
}

const RecordedStep* find(const RecordedSteps& steps, Bytes name) {
  const auto found = steps.find(name);
  return found == steps.end() ? nullptr : &found->second;
}

}  // namespace

bool RecordedStep::may_have_had_effect() const {
  return succeeded || has_other_effect ||
         was_stopped_in_doubt.value_or(outcome == nullptr || calls != 1 || failed_in_doubt);
}

const RecordedStep* RecordedStep::enclosing_undo() const {
  return is_undo() ? this : find_outer(&RecordedStep::is_undo);
}

const RecordedStep* RecordedStep::find_outer(const std::function<bool(const RecordedStep&)>& fits) const {
  const RecordedStep* step = outer;
  for (size_t depth = 0; step != nullptr && depth < kMostNesting; ++depth, step = step->outer) {
    if (fits(*step)) return step;
  }
  return nullptr;
}

const RecordedStep* RecordedStep::covering_undo() const {
  const RecordedStep* undone = find_outer([](const RecordedStep& it) { return it.undo != nullptr; });
  return undone == nullptr ? undo : undone->undo;
}

void collect_steps(std::span<NamedRecord> records, const InheritedKeys& keys, RecordedSteps& steps) {
  uint64_t abandoned_upto = 0;
  uint64_t copied_upto = 0;
  for (NamedRecord& own : records) {
    const auto fields = json::View::of(own.record->data);
    if (own.name.starts_with(kAbandonPrefix))
      abandoned_upto = std::max(abandoned_upto, take_abandoning(steps, fields));
    if (own.name == kCopyId) copied_upto = own.record->seq;
    const bool is_claim = own.name.starts_with(kClaimPrefix);
    const std::string id(is_claim ? fields["step"].text() : own.name);
    if (!id.starts_with(kStepPrefix)) continue;
    const auto [entry, is_new] = steps.try_emplace(id.substr(kStepPrefix.size()));
    RecordedStep& step = entry->second;
    if (is_new) step = {.name = entry->first, .began = own.record->seq};
    if (step.within.empty()) step.within = fields["within"].text();
    is_claim ? take_claim(step, *own.record, fields) : take_outcome(step, *own.record, fields);
    own.step = &step;
  }
  for (auto& [name, step] : steps) {
    step.abandoned_upto = std::max(step.abandoned_upto, abandoned_upto);
    if (step.within.starts_with(kStepPrefix))
      step.outer = find(steps, Bytes(step.within).substr(kStepPrefix.size()));
    step.has_other_effect = step.ended() > copied_upto && keys.contains(text(kStepPrefix, name));
  }
  for (const auto& [name, step] : steps) {
    if (const RecordedStep* undo = step.enclosing_undo(); undo != nullptr && step.may_have_had_effect())
      steps.find(undo->name)->second.has_other_effect = true;
  }
  for (auto& [name, step] : steps) {
    const RecordedStep* undo = find(steps, text(kUndoPrefix, name));
    if (undo != nullptr && undo->may_have_had_effect()) step.undo = undo;
  }
}

}  // namespace metalog::dispatcher
