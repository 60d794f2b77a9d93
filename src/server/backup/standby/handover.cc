#include "server/backup/standby/handover.h"

#include <boost/range/adaptor/reversed.hpp>
#include <cerrno>

namespace metalog::backup {
namespace {

using Kind = HandoverStep::Kind;

constexpr const char* kRefill = "move this host's folders aside and start its nodes, which then refill";

Result<Goal> decided_goal(Bucket& bucket, const HandoverStep& step) {
  const Result<Life> life = read_life(bucket, step.life);
  if (!life) return life.failure();
  auto point =
      life->is_damaged() ? std::optional<WholePoint>() : LifeReader(bucket, *life).if_whole(step.point);
  if (!point) return point.failure();
  if (*point) return Goal{std::move(**point), {}, step};
  return Failure{
      text("this site has been promoted, at a point that the backup no longer has. If it serves without this "
           "host, ",
           kRefill)};
}

Result<std::vector<HandoverStep>> decisions_from(Bucket& bucket, const Place& place, IncarnationId row) {
  if (row == place.newest_life()->restore) return place.steps.decisions;
  Result<Steps> steps = read_steps(bucket, {.row = row});
  if (!steps) return steps.failure();
  return std::move(steps->decisions);
}

// The one that made the owner, if that has no whole point of its own yet.
Result<std::optional<HandoverStep>> fresh_decision(Bucket& bucket, const Goal& goal) {
  const auto decisions = decisions_from(bucket, goal.place, goal.point.life.restore);
  if (!decisions) return decisions.failure();
  const bool is_fresh = !decisions->empty() && decisions->back().restore == goal.place.steps.row;
  return is_fresh ? std::optional(decisions->back()) : std::nullopt;
}

// A promotion that was given up isn't part of the goal's history.
Status check_is_not_promoted(Bucket& bucket, const Goal& goal, const Site& site) {
  IncarnationId row = goal.place.steps.row;
  for (const Life& life : boost::adaptors::reverse(goal.place.lives)) {
    if (life.is_damaged() || std::exchange(row, life.restore) == life.restore) continue;
    const auto decisions = decisions_from(bucket, goal.place, row);
    if (!decisions) return decisions.failure();
    if (decisions->empty()) continue;
    const HandoverStep& last = decisions->back();
    if (!site.sequencer_of(last) || !goal.point.state.incarnations().knows(last.restore)) break;
    return Failure{
        text("this site has been promoted without this host, and the backup is now its own. So ", kRefill,
             ". If this is another site with the same names and addresses, add --same-names"),
        EALREADY};
  }
  return {};
}

}  // namespace

bool Goal::is_final() const {
  if (decision) return is_lossless(decision->restore);
  const entry::Handover& handover = point.state.handover();
  return handover.stops_log && point.life.restore == place.steps.row && handover.step == place.steps.end() &&
         !place.steps.is_disputed;
}

Result<Goal> newest_point(Bucket& bucket, Place known) {
  for (;;) {
    Result<Place> place = read_place(bucket, std::move(known));
    if (!place) return place.failure();
    if (place->lives.empty() && !place->steps.claim) return Failure{"it holds no continuous backup"};
    auto point = place->history ? newest_whole_point(bucket, place->lives, *place->history)
                                : std::optional<WholePoint>();
    if (!point) return point.failure();
    if (!*point) return Failure{"it has no whole point yet: its first copy is unfinished", EAGAIN};
    const Result<Steps> after = read_steps(bucket, place->steps);
    if (!after) return after.failure();
    place->history.reset();
    if (after->row == place->steps.row && after->end() == place->steps.end())
      return Goal{std::move(**point), std::move(*place)};
    known = std::move(*place);
  }
}

Result<Goal> find_goal(Bucket& bucket, const Site& site, const std::optional<Position>& own, Place known) {
  Result<Goal> goal = newest_point(bucket, std::move(known));
  if (!goal) return goal;
  const Life& life = goal->point.life;
  if (Status fits = site.check_fit(life.cluster, goal->point.state); !fits) return fits.failure();
  if (own && own->origin != life.origin)
    return Failure{
        "it is now the backup of another cluster. To follow that, move the standby's folders aside"};
  // The rest of this site may have been promoted while this host was down, and has backed itself up since.
  const auto missed = own ? decisions_from(bucket, goal->place, own->restore) : std::vector<HandoverStep>();
  if (!missed) return missed.failure();
  for (const HandoverStep& decision : *missed) {
    if (site.sequencer_of(decision) && decision.restore == goal->place.steps.row)
      return decided_goal(bucket, decision);
  }
  const auto fresh = fresh_decision(bucket, *goal);
  if (!fresh) return fresh.failure();
  if (*fresh) {
    if (site.sequencer_of(**fresh) && (own || !site.has_namesake())) return decided_goal(bucket, **fresh);
    return Failure{
        "a standby with another configuration has been promoted, and its first copy is unfinished. If this "
        "host belongs to that site, give it the same file as the others",
        EBUSY};
  }
  if (site.has_namesake() || (own && own->restore == life.restore)) return goal;
  const Status is_another = check_is_not_promoted(bucket, *goal, site);
  return is_another ? goal : is_another.failure();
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
  const Result<Goal> goal = newest_point(bucket);
  if (!goal) return goal.failure();
  const auto decision = fresh_decision(bucket, *goal);
  if (!decision) return decision.failure();
  if (*decision) return Failure{"a standby has been promoted already, which can't be cancelled", EALREADY};
  if (!goal->is_asked()) return {};
  if (!goal->place.steps.is_legible_to(goal->point.state)) return Failure{kIllegible};
  return add_step(bucket, goal->place.steps, goal->point.state, {.kind = Kind::kCancelled});
}

Result<Goal> Handover::find_promotable() {
  Result<Goal> goal = find_goal(bucket_, site_, own_, known_);
  if (!goal || goal->decision) return goal;
  known_ = goal->place;
  if (mode_ != Mode::kTakingOver) {
    const char* way_out =
        ". If the real cluster is lost, --force --take-over promotes the history that this standby has";
    if (goal->place.steps.is_disputed) return Failure{text(kDisputed, way_out), ECANCELED};
    if (!goal->place.steps.is_legible_to(goal->point.state)) return Failure{text(kIllegible, way_out)};
  }
  if (goal->point.life.restore != own_.restore)
    return Failure{"the cluster has been restored, and the standby has yet to copy it anew"};
  if (mode_ == Mode::kPlanned && goal->point.state.version() < kThirdClusterVersion)
    return Failure{"the cluster can't hand over before `metalog upgrade finalize`"};
  return goal;
}

Status Handover::ask() {
  const Result<Goal> goal = find_promotable();
  if (!goal) return goal.failure();
  const Steps& steps = goal->place.steps;
  if (goal->decision || (steps.newest.stops_log && steps.damaged == 0)) return {};
  const Life& life = goal->point.life;
  if (mode_ == Mode::kPlanned &&
      (life.number != goal->place.lives.back().number || life.restore != steps.row))
    return Failure{"the backup is making a new full copy, and the log would be stopped until that is whole"};
  if (const auto history = with_later_history(bucket_, goal->point, false); !history)
    return history.failure();
  may_have_asked_ = true;
  return add_step(bucket_, steps, goal->point.state, {.kind = Kind::kAsked});
}

// A host takes no point that it finds after the asking. So the newest from then on is no older than any
// host's.
Result<std::optional<Goal>> Handover::decide(const Ticket& ticket) {
  Result<Goal> goal = find_promotable();
  if (!goal) return goal.failure();
  if (goal->decision) return std::optional(std::move(*goal));
  if (!goal->is_asked()) return Failure{"the handover has been cancelled", ECANCELED};
  if (mode_ == Mode::kPlanned && !goal->is_final()) return std::optional<Goal>();
  const HandoverStep decision{
      .kind = Kind::kDecided,
      .site = site_.id_at(ticket.sequencer),
      .restore =
          site_.promoted(goal->point.state, ticket.drawn_bits, goal->is_final()).incarnations().current(),
      .life = goal->point.life.number,
      .point = goal->point.name};
  if (Status added = add_step(bucket_, goal->place.steps, goal->point.state, decision); !added)
    return added.failure();
  goal = find_promotable();
  return goal ? Result<std::optional<Goal>>(std::move(*goal)) : goal.failure();
}

}  // namespace metalog::backup
