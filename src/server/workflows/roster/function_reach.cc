#include "server/workflows/roster/function_reach.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kPeriod = 1s;
constexpr Duration kDoubtTime = 20s;
// A function that restarts is unreachable for a moment.
constexpr size_t kMostMisses = 2;

}  // namespace

void FunctionReach::set_functions(const std::vector<Function>& functions) {
  auto known = std::exchange(targets_, {});
  for (const Function& function : functions) {
    if (function.is_paused) continue;
    const std::shared_ptr<Target>& old = known[function.name()];
    targets_[function.name()] =
        old && old->function.url == function.url ? old : std::make_shared<Target>(Target{function});
  }
}

void FunctionReach::note_call(const std::string& name, bool was_answered) {
  const auto found = targets_.find(name);
  if (found == targets_.end()) return;
  Target& target = *found->second;
  if (!was_answered) target.doubted_until = context_.now() + kDoubtTime;
  if (was_answered && target.doubted_until != Time()) on_probe(target, context_.now(), true);
}

void FunctionReach::on_beat(const Beat& beat) {
  for (const std::string& name : beat.unreached) {
    if (targets_.contains(name)) targets_.at(name)->asked_until = context_.now() + 2 * kPeriod;
  }
  for (const std::string& name : beat.reached) {
    if (!targets_.contains(name)) continue;
    Target& target = *targets_.at(name);
    if (target.misses > kMostMisses) target.witnessed_at = std::min(target.witnessed_at, context_.now());
  }
}

void FunctionReach::describe(Beat& beat) const {
  for (const auto& [name, target] : targets_) {
    if (target->misses > kMostMisses) beat.unreached.push_back(name);
    if (context_.now() < std::min(target->asked_until, target->reached_until)) beat.reached.push_back(name);
  }
}

bool FunctionReach::is_cut_off(const std::string& name) const {
  const auto found = targets_.find(name);
  return found != targets_.end() && found->second->is_cut_off;
}

void FunctionReach::probe_all() {
  context_.after(kPeriod, [this] { probe_all(); });
  const Time now = context_.now();
  for (const auto& each : targets_) {
    const std::shared_ptr<Target> target = each.second;
    if (target->is_probing) continue;
    // Two that can't reach it would otherwise keep asking each other.
    const bool is_doubted = target->is_cut_off || now < target->doubted_until;
    if (!is_doubted) std::tie(target->misses, target->witnessed_at) = std::pair(0, kNever);
    if (!is_doubted && now >= target->asked_until) continue;
    target->is_probing = true;
    context_.caller.probe(target->function, [this, target, now](bool has_reached) {
      target->is_probing = false;
      on_probe(*target, now, has_reached);
    });
  }
}

void FunctionReach::on_probe(Target& target, Time began, bool has_reached) {
  target.reached_until = has_reached ? context_.now() + 2 * kPeriod : Time();
  target.misses = has_reached ? 0 : target.misses + 1;
  if (has_reached) std::tie(target.doubted_until, target.witnessed_at) = std::pair(Time(), kNever);
  // If the function has just come back, the witness may merely have noticed that first.
  const bool is_cut_off = target.witnessed_at <= began;
  if (std::exchange(target.is_cut_off, is_cut_off) || !is_cut_off) return;
  context_.report(Severity::kWarning,
                  text("this engine can't reach the function for '", target.function.name(),
                       "', though another can, so others make its calls"));
}

}  // namespace metalog::dispatcher
