#include "server/backup/continuous/place.h"

#include <boost/range/adaptor/reversed.hpp>
#include <cerrno>

namespace metalog::backup {
namespace {

using MaybeState = std::optional<State>;

Result<MaybeState> state_if_sound(Bucket& bucket, const Life& life, const PointName& point) {
  Result<State> state = read_point(bucket, life, point);
  if (state) return MaybeState(std::move(*state));
  return is_missing_or_damaged(state.failure()) ? Result<MaybeState>(MaybeState()) : state.failure();
}

// A site that has lost the place may write a few more points before it notices.
Result<MaybeState> newest_state_since(Bucket& bucket, const Life& life, const std::optional<Claim>& claim) {
  const auto points = list_newest_points(bucket, life);
  if (!points) return points.failure();
  for (const PointName& point : *points) {
    Result<MaybeState> state = state_if_sound(bucket, life, point);
    if (!state || (*state && (!claim || continues(**state, claim->owner)))) return state;
    if (claim && life.number == claim->life && point.index <= claim->point.index) break;
  }
  return MaybeState();
}

// Release 0.6.0 wrote no claims. Its owner is whoever has written the newest point.
Result<MaybeState> read_history(Bucket& bucket, const std::vector<Life>& lives, const Steps& steps) {
  const std::optional<Claim>& claim = steps.claim;
  for (const Life& life : boost::adaptors::reverse(lives)) {
    if (life.is_damaged()) continue;
    if (!claim || life.restore == steps.row) {
      if (Result<MaybeState> state = newest_state_since(bucket, life, claim); !state || *state) return state;
    }
    if (claim && life.number == claim->life) return state_if_sound(bucket, life, claim->point);
  }
  return MaybeState();
}

// Where the steps go on if the place comes to this State's restore.
Result<uint64_t> end_of_own_row(Bucket& bucket, const State& state) {
  const IncarnationId row = last_restore_of(state);
  Result<Steps> own = read_steps(bucket, {.row = row});
  if (!own) return own.failure();
  if (!own->decisions.empty()) return Failure{"its standby has been promoted, so it can't go on", EALREADY};
  return own->row == row ? own->end() : own->left_at[row];
}

}  // namespace

const Life* Place::newest_life() const {
  const auto found = std::find_if_not(lives.rbegin(), lives.rend(), std::mem_fn(&Life::is_damaged));
  return found == lives.rend() ? nullptr : &*found;
}

bool Place::is_of(ClusterId cluster, uint64_t origin) const {
  return (steps.origin == 0 || steps.origin == origin) && std::ranges::all_of(lives, [&](const Life& life) {
           return life.is_damaged() || (life.cluster == cluster && life.origin == origin);
         });
}

bool Place::is_continued_by(const Incarnations& incarnations, MetaIndex index) const {
  const auto has = [&](const wire::SeenEntry& entry) {
    return entry.index <= index && incarnations.reaches(entry.incarnation, entry.index);
  };
  if (incarnations.last_restore().value_or(IncarnationId{}) != steps.row) return false;
  if (history && last_restore_of(*history) == steps.row && !has(history->newest())) return false;
  if (steps.claim) return has(steps.claim->owner);
  return newest_life() == nullptr || has(newest_life()->begun);
}

bool Place::may_pass_to_restore(const std::vector<std::pair<MetaIndex, Incarnations>>& ends) const {
  return !steps.is_disputed && steps.damaged == 0 && std::ranges::any_of(ends, [this](const auto& end) {
    return is_continued_by(end.second, end.first);
  });
}

Result<Place> read_place(Bucket& bucket, Place known) {
  auto lives = read_lives(bucket);
  if (!lives) return lives.failure();
  Place place{std::move(*lives)};
  const Life* life = place.newest_life();
  const bool is_known =
      life != nullptr && known.newest_life() != nullptr && known.newest_life()->id == life->id;
  Result<Steps> steps =
      read_steps(bucket, is_known ? std::move(known.steps)
                                  : Steps{.row = life == nullptr ? known.steps.row : life->restore});
  if (!steps) return steps.failure();
  place.steps = std::move(*steps);
  Result<MaybeState> history = read_history(bucket, place.lives, place.steps);
  if (!history) return history.failure();
  place.history = std::move(*history);
  return place;
}

Result<MaybeState> newest_state_of(Bucket& bucket, const Life& life) {
  return newest_state_since(bucket, life, std::nullopt);
}

Result<std::optional<WholePoint>> newest_whole_point(Bucket& bucket, const std::vector<Life>& lives,
                                                     const State& history, SeqNum upto) {
  const auto is_of_history = [&](const State& state) { return continues(history, state.newest()); };
  for (const Life& life : boost::adaptors::reverse(lives)) {
    if (life.is_damaged() || !continues(history, life.begun)) continue;
    LifeReader reader(bucket, life);
    for (const bool lists_all : {false, true}) {
      auto points = lists_all ? list_points(bucket, life) : list_newest_points(bucket, life);
      if (!points) return points.failure();
      std::erase_if(*points, [&](const PointName& point) {
        return point.tail > upto || point.index > history.index();
      });
      if (auto whole = reader.newest_whole(*points, is_of_history); !whole || *whole) return whole;
    }
  }
  return std::optional<WholePoint>();
}

Status claim(Bucket& bucket, const Place& place, const State& state, Claim::Kind kind) {
  Claim own{kind, state.newest()};
  if (last_restore_of(state) != place.steps.row) {
    const Result<uint64_t> after = end_of_own_row(bucket, state);
    if (!after) return after.failure();
    own.link = {last_restore_of(state), *after};
  }
  const auto point = newest_whole_point(bucket, place.lives, state);
  if (!point) return point.failure();
  if (*point) std::tie(own.life, own.point) = std::pair((*point)->life.number, (*point)->name);
  // A restart doesn't cancel a handover.
  const bool stops_log = !own.link && place.steps.newest_known_to(state).stops_log;
  return add_step(bucket, place.steps, state, step_of(own, stops_log));
}

Status object_if_displaced(Bucket& bucket, const Steps& steps, const State& state) {
  if (steps.is_disputed || steps.damaged > 0 || !steps.claim || continues(state, steps.claim->owner))
    return {};
  const Result<Steps> since = read_steps(bucket, {.row = last_restore_of(state)});
  if (!since) return since.failure();
  // A drill's row leads nowhere.
  if (since->row != steps.row || (since->given_to && !continues(state, *since->given_to))) return {};
  return add_step(bucket, steps, state, step_of({Claim::Kind::kObjection, state.newest()}, false));
}

Status take_over(Bucket& bucket, ClusterId cluster, const State& state) {
  if (state.handover().step == kLastStep)
    return Failure{"its standby has been promoted, so it can't go on", EALREADY};
  for (;;) {
    const Result<Place> place = read_place(bucket, {.steps = {.row = last_restore_of(state)}});
    if (!place) return place.failure();
    if (!place->is_of(cluster, state.origin())) return Failure{"it holds the backup of another cluster"};
    Status claimed = claim(bucket, *place, state, Claim::Kind::kGiven);
    if (!claimed && claimed.failure().error_number != EEXIST) return claimed;
    // Only a claim in its own row says how far it has got, which keeps an earlier clone from claiming.
    if (claimed && place->steps.row == last_restore_of(state)) return {};
  }
}

}  // namespace metalog::backup
