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
  if (is_replaced()) {
    return "the backup's place belongs to another copy of this cluster, which has replaced this one. If "
           "this is the real one, run `metalog backup PLACE --take-over` for it";
  }
  return steps_.is_disputed ? kDisputed : task_->problem();
}

// A restore that has claimed unasked may be a clone's, and must not stop the original.
bool HandoverWatch::is_replaced() const {
  const State& state = feed_.state();
  const IncarnationId row = last_restore_of(state);
  if (steps_.row == row || !steps_.left_at.contains(row) || !steps_.given_to) return false;
  const Incarnations& own = state.incarnations();
  const IncarnationId given = steps_.given_to->incarnation;
  return !own.knows(given) || own.restored_after(own.find(given)->first);
}

entry::Handover HandoverWatch::newest() const {
  const IncarnationId row = last_restore_of(feed_.state());
  if (is_promoted()) return {kLastStep, true};
  // The metalog's number may be from another backup's place. The step that brings the place back is later.
  if (is_replaced())
    return {std::max(steps_.left_at.at(row), before_look_.step + (before_look_.stops_log ? 0 : 1)), true};
  return steps_.row == row ? steps_.newest : entry::Handover();
}

void HandoverWatch::resume_from(Steps steps) {
  if (is_promoted()) return;
  steps_ = std::move(steps);
  // These have led to this site.
  steps_.decisions.clear();
  steps_.given_to.reset();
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
               [this, before = state.handover()](Steps steps) {
                 has_looked_ = true;
                 before_look_ = before;
                 if (steps.origin == feed_.state().origin()) steps_ = std::move(steps);
               });
}

// A new leader may wait for the news that there is none.
void HandoverWatch::tell() {
  const State& state = feed_.state();
  const std::pair told(feed_.upstream().leader(), state.incarnations().current());
  if (told.first == Address() || must_halt()) return;
  const entry::Handover newest = this->newest();
  const bool is_news = newest.step > state.handover().step && state.version() >= kThirdClusterVersion;
  // `metalog backup --follow` may look at another place than the one whose first look the leader awaits.
  if (options_.node.empty() && !is_news) return;
  if (told == told_ && env_.now < told_at_ + (is_news ? Periods(options_).tick : options_.interval)) return;
  told_ = told;
  told_at_ = env_.now;
  env_.send(told.first, wire::HandoverNews{told.second, newest.step, newest.stops_log});
}

}  // namespace metalog::backup
