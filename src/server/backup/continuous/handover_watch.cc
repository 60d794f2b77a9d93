#include "server/backup/continuous/handover_watch.h"

namespace metalog::backup {

std::string HandoverWatch::problem() const {
  if (is_promoted()) return "its standby has been promoted, and has taken the backup's place over";
  return task_.problem();
}

void HandoverWatch::poll() {
  const State& state = feed_.state();
  if (!state.may_serve()) return;
  if (task_.is_ready() && env_.now >= look_at_ && !is_promoted()) {
    look_at_ = env_.now + options_.interval;
    task_.start([bucket = options_.bucket, restore = last_restore_of(state),
                 known = step_.value_or(HandoverStep())] { return newest_step(*bucket, restore, known); },
                [this](const HandoverStep& newest) {
                  step_ = newest.origin == feed_.state().origin() ? newest : HandoverStep();
                });
  }
  if (!step_) return;
  const uint64_t number = step_->is_decided() ? kLastStep : step_->number;
  const Address leader = feed_.upstream().leader();
  if (number <= state.handover().step || leader == Address() || env_.now < tell_at_) return;
  tell_at_ = env_.now + Periods(options_).tick;
  env_.send(leader, wire::HandoverNews{state.incarnations().current(), number, step_->stops_log()});
}

}  // namespace metalog::backup
