#include "server/backup/continuous/handover_watch.h"

#include "server/backup/continuous/place.h"

namespace metalog::backup {

std::string HandoverWatch::problem() const {
  if (is_promoted()) return "its standby has been promoted, and has taken the backup's place over";
  return steps_.is_disputed ? kDisputed : task_->problem();
}

void HandoverWatch::resume_from(Steps steps) {
  if (is_promoted()) return;
  steps_ = std::move(steps);
  steps_.decisions.clear();  // They have led to this site.
  task_.emplace(env_);
}

void HandoverWatch::poll() {
  if (!feed_.state().may_serve()) return;
  if (task_->is_ready() && env_.now >= look_at_ && !is_promoted()) look();
  if (has_looked_ || is_promoted() || env_.now >= gives_up_at_) tell();
}

void HandoverWatch::look() {
  const State& state = feed_.state();
  // A cluster that has just started waits for this look, so it skips the steps that the metalog has had.
  if (!has_looked_) steps_ = {.row = last_restore_of(state), .newest = state.handover()};
  look_at_ = env_.now + options_.interval;
  task_->start([bucket = options_.bucket, known = steps_] { return read_steps(*bucket, known); },
               [this](Steps steps) {
                 has_looked_ = true;
                 if (steps.origin == feed_.state().origin()) steps_ = std::move(steps);
               });
}

// A new leader may wait for the news that there is none.
void HandoverWatch::tell() {
  const State& state = feed_.state();
  const std::pair told(feed_.upstream().leader(), state.incarnations().current());
  if (told.first == Address() || must_halt()) return;
  const entry::Handover newest = is_promoted()                          ? entry::Handover{kLastStep, true}
                                 : steps_.row == last_restore_of(state) ? steps_.newest
                                                                        : entry::Handover();
  const bool is_news = newest.step > state.handover().step && state.version() >= kThirdClusterVersion;
  if (told == told_ && env_.now < told_at_ + (is_news ? Periods(options_).tick : options_.interval)) return;
  told_ = told;
  told_at_ = env_.now;
  env_.send(told.first, wire::HandoverNews{told.second, newest.step, newest.stops_log});
}

}  // namespace metalog::backup
