#include "server/backup/continuous/handover_watch.h"

#include "server/backup/continuous/place.h"

namespace metalog::backup {
namespace {

// A cluster that has just started waits for its first look, so that begins at the metalog's step. But the
// number may be from another backup's place, and this one's row may have ended earlier, with a decision.
Result<Steps> read_news(Bucket& bucket, const Steps& known, uint64_t metalogs_step) {
  if (known.origin == 0 && metalogs_step > 1) {
    Result<Steps> recent = read_steps(bucket, {.row = known.row, .newest = {metalogs_step - 1}});
    if (!recent || recent->origin != 0) return recent;
  }
  return read_steps(bucket, known);
}

}  // namespace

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
  if (!has_looked_) steps_ = {.row = last_restore_of(state)};
  look_at_ = env_.now + options_.interval;
  task_->start([bucket = options_.bucket, known = steps_,
                step = state.handover().step] { return read_news(*bucket, known, step); },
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
  // `metalog backup --follow` may look at another place than the one whose first look the leader awaits.
  if (options_.node.empty() && !is_news) return;
  if (told == told_ && env_.now < told_at_ + (is_news ? Periods(options_).tick : options_.interval)) return;
  told_ = told;
  told_at_ = env_.now;
  env_.send(told.first, wire::HandoverNews{told.second, newest.step, newest.stops_log});
}

}  // namespace metalog::backup
