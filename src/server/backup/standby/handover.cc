#include "server/backup/standby/handover.h"

#include <cerrno>

namespace metalog::backup {
namespace {

using Kind = HandoverStep::Kind;

Result<Goal> decided_goal(Bucket& bucket, const HandoverStep& step) {
  const Result<Life> life = read_life(bucket, step.life);
  if (!life) return life.failure();
  auto point =
      life->is_damaged() ? std::optional<WholePoint>() : LifeReader(bucket, *life).if_whole(step.point);
  if (!point) return point.failure();
  if (*point) return Goal{std::move(**point), step};
  return Failure{
      "this site has been promoted, at a point that the backup no longer has. If it serves without this "
      "host, "
      "move this host's folders aside and start its nodes, which then refill"};
}

// The cluster ignores numbers that it has seen, and its bucket may have been emptied or changed since.
Status add_step(Bucket& bucket, const Goal& goal, const HandoverStep& step) {
  const Life& life = goal.point.life;
  if (goal.point.state.handover().step == kLastStep)
    return Failure{"the cluster has handed over to a standby already", EALREADY};
  const uint64_t last = std::max(goal.step.number, goal.point.state.handover().step) + 1;
  for (uint64_t number = goal.step.number + 1; number <= last; ++number) {
    HandoverStep next = number == last ? step : HandoverStep();
    next.number = number;
    next.origin = life.origin;
    if (Status created = create_step(bucket, life.restore, next); !created) {
      if (created.failure().error_number != EEXIST) return created;
      return Failure{"another `metalog promote` has got in between: run this again", EEXIST};
    }
  }
  return {};
}

}  // namespace

Result<WholePoint> newest_point(Bucket& bucket) {
  const auto lives = read_lives(bucket);
  if (!lives) return lives.failure();
  if (lives->empty()) return Failure{"it holds no continuous backup"};
  auto newest = newest_whole_point(bucket, *lives);
  if (!newest) return newest.failure();
  if (!*newest) return Failure{"it has no whole point yet: its first copy is unfinished", EAGAIN};
  return std::move(**newest);
}

bool Goal::is_final() const {
  const entry::Handover& handover = point.state.handover();
  return handover.stops_log && handover.step + (step.is_decided() ? 1 : 0) == step.number;
}

Result<Goal> find_goal(Bucket& bucket, const Site& site, const std::optional<Position>& own) {
  Result<WholePoint> newest = newest_point(bucket);
  if (!newest) return newest.failure();
  const Life& life = newest->life;
  if (Status fits = site.check_fit(life.cluster, newest->state); !fits) return fits.failure();
  if (own && own->origin != life.origin)
    return Failure{
        "it is now the backup of another cluster. To follow that, move the standby's folders aside"};
  // The rest of this site may have been promoted while this host was down, and has backed itself up since.
  if (own && own->restore != life.restore) {
    const Result<HandoverStep> step = newest_step(bucket, own->restore);
    if (!step) return step.failure();
    if (step->is_decided() && step->site == site.id()) return decided_goal(bucket, *step);
  }
  const Result<HandoverStep> step = newest_step(bucket, life.restore);
  if (!step) return step.failure();
  if (!step->is_decided()) return Goal{std::move(*newest), *step};
  if (step->site == site.id()) return decided_goal(bucket, *step);
  return Failure{
      "a standby with another configuration has been promoted, and its first copy is unfinished. If this "
      "host "
      "belongs to that site, give it the same file as the others",
      EBUSY};
}

Result<Restorable> with_later_history(Bucket& bucket, const WholePoint& point, bool downloads) {
  Result<Restorable> found = Restorable::of(bucket, point, downloads);
  if (!found || (!found->has_lost_erasures() && !found->strands_erasures())) return found;
  return Failure{
      "the backup has lost erasures, or has some that can't be applied to its newest point, so erased data "
      "could "
      "come back. Wait for its next full copy, or use `metalog restore`"};
}

Status cancel_handover(Bucket& bucket) {
  Result<WholePoint> point = newest_point(bucket);
  if (!point) return point.failure();
  const Result<HandoverStep> step = newest_step(bucket, point->life.restore);
  if (!step) return step.failure();
  if (step->is_decided())
    return Failure{"a standby has been promoted already, which can't be cancelled", EALREADY};
  const entry::Handover seen = point->state.handover();
  const bool is_stopped = seen.step > step->number ? seen.stops_log : step->stops_log();
  return is_stopped ? add_step(bucket, {std::move(*point), *step}, {.kind = Kind::kCancelled}) : Status();
}

Result<Goal> Handover::find_promotable() {
  Result<Goal> goal = find_goal(bucket_, site_, own_);
  if (!goal || goal->step.is_decided()) return goal;
  if (goal->point.life.restore != own_.restore)
    return Failure{"the cluster has been restored, and the standby has yet to copy it anew"};
  if (!is_forced_ && goal->point.state.version() < kThirdClusterVersion)
    return Failure{"the cluster can't hand over before `metalog upgrade finalize`"};
  return goal;
}

Status Handover::ask() {
  const Result<Goal> goal = find_promotable();
  if (!goal) return goal.failure();
  if (goal->step.stops_log()) return {};
  const Result<uint64_t> newest_life = newest_in(bucket_, kLivesFolder);
  if (!newest_life) return newest_life.failure();
  if (!is_forced_ && *newest_life != goal->point.life.number)
    return Failure{"the backup is making a new full copy, and the log would be stopped until that is whole"};
  if (const auto history = with_later_history(bucket_, goal->point, false); !history)
    return history.failure();
  return add_step(bucket_, *goal, {.kind = Kind::kAsked});
}

// A host takes no point that it finds after the asking. So the newest from then on is no older than any
// host's.
Result<std::optional<Goal>> Handover::decide(uint32_t drawn_bits) {
  const Result<HandoverStep> asked = newest_step(bucket_, own_.restore);
  if (!asked) return asked.failure();
  Result<Goal> goal = find_promotable();
  if (!goal) return goal.failure();
  if (goal->step.is_decided()) return std::optional(std::move(*goal));
  if (!goal->step.stops_log()) return Failure{"the handover has been cancelled", ECANCELED};
  if (goal->step.number != asked->number || (!is_forced_ && !goal->is_final())) return std::optional<Goal>();
  const HandoverStep decision{
      .kind = Kind::kDecided,
      .site = site_.id(),
      .restore = site_.promoted(goal->point.state, drawn_bits, goal->is_final()).incarnations().current(),
      .life = goal->point.life.number,
      .point = goal->point.name};
  if (Status added = add_step(bucket_, *goal, decision); !added) return added.failure();
  goal = find_promotable();
  return goal ? Result<std::optional<Goal>>(std::move(*goal)) : goal.failure();
}

}  // namespace metalog::backup
