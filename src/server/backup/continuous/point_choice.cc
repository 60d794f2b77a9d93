#include "server/backup/continuous/point_choice.h"

#include <boost/range/adaptor/reversed.hpp>

namespace metalog::backup {
namespace {

using MaybePoint = std::optional<WholePoint>;
using Points = std::vector<PointName>;

// In the newest life that has one among the points which `narrow` leaves.
Result<MaybePoint> newest_among(Bucket& bucket, const std::vector<Life>& lives,
                                const std::function<void(const Life&, Points&)>& narrow,
                                const LifeReader::Test& fits = nullptr) {
  for (const Life& life : boost::adaptors::reverse(lives)) {
    if (life.is_damaged()) continue;
    Result<Points> points = list_points(bucket, life);
    if (!points) return points.failure();
    narrow(life, *points);
    if (auto whole = LifeReader(bucket, life).newest_whole(*points, fits); !whole || *whole) return whole;
  }
  return MaybePoint();
}

std::string describe(const WholePoint& point) {
  return text("--point ", PointId::of(point).name(), ", through record ", point.name.tail);
}

// A point has the date of its writer's clock, which may be wrong either way. The log's own time is a second
// witness, but it dates only records: between them it may lag by any amount. This is its word on a moment.
struct Sorted {
  Points open;           // They have the last records from before the moment, and perhaps a later trim.
  Points earlier;        // A record followed them before the moment.
  uint64_t last_ms = 0;  // No open one is older.
};

Result<Sorted> sort_by_the_log(Bucket& bucket, const Life& life, const Points& points, uint64_t time_ms) {
  Status status;
  // A damaged point counts as the one before it.
  const auto time_of = [&](const PointName& point) -> uint64_t {
    for (const PointName& older : std::span(points).subspan(&point - points.data())) {
      const Result<State> state = read_point(bucket, life, older);
      if (state) return state->time_ms();
      if (is_missing_or_damaged(state.failure())) continue;
      status = state.failure();
      break;
    }
    return 0;
  };
  const auto open = std::partition_point(points.begin(), points.end(),
                                         [&](const PointName& point) { return time_of(point) > time_ms; });
  const auto earlier =
      std::find_if(open, points.end(), [&](const PointName& point) { return point.tail < open->tail; });
  const uint64_t last_ms = open == earlier ? 0 : time_of(*std::prev(earlier));
  if (!status) return status.failure();
  return Sorted{{open, earlier}, {earlier, points.end()}, last_ms};
}

// A writer that lags dates its point late, so smaller contradictions show no wrong clock.
bool contradicts(uint64_t earlier_points_ms, uint64_t later_ms) {
  constexpr uint64_t kSlackMs = 60'000;
  return earlier_points_ms > later_ms + kSlackMs;
}

struct Verdict {
  Points sure;      // Both witnesses put them before the moment.
  Points disputed;  // They are newer, and it depends on which clock was wrong.
};

Verdict judge(const Sorted& sorted, uint64_t time_ms) {
  const auto is_early = [=](const PointName& point) { return point.time_ms <= time_ms; };
  const auto first_late = std::find_if_not(sorted.open.rbegin(), sorted.open.rend(), is_early);
  Verdict verdict{{first_late.base(), sorted.open.end()}};
  for (const PointName& point : std::span(sorted.open.begin(), first_late.base())) {
    const bool was_slow = contradicts(sorted.last_ms, point.time_ms);
    if (is_early(point) && !was_slow && contradicts(first_late->time_ms, point.time_ms))
      verdict.disputed.push_back(point);
  }
  // Its writer's clock was ahead, or those of most sequencers were behind.
  if (verdict.sure.empty() && !sorted.earlier.empty() && contradicts(sorted.earlier.front().time_ms, time_ms))
    verdict.disputed.insert(verdict.disputed.end(), sorted.earlier.begin(), sorted.earlier.end());
  std::ranges::copy_if(sorted.earlier, std::back_inserter(verdict.sure), is_early);
  return verdict;
}

Failure ambiguous(const WholePoint& later, const MaybePoint& earlier) {
  return {text("a clock was wrong, so it can't tell which point is the newest at that time. It may be ",
               describe(later), earlier ? ". For an earlier one, give " + describe(*earlier) : "")};
}

Result<MaybePoint> newest_at(Bucket& bucket, const std::vector<Life>& lives, uint64_t time_ms) {
  MaybePoint doubted;
  MaybePoint unproven;  // No record had followed in its life, so the life before may still dispute it.
  for (const Life& life : boost::adaptors::reverse(lives)) {
    const Result<Points> points = life.is_damaged() ? Points() : list_points(bucket, life);
    if (!points) return points.failure();
    if (points->empty()) continue;
    if (unproven) {
      if (!contradicts(points->front().time_ms, unproven->name.time_ms)) return unproven;
      doubted = std::exchange(unproven, std::nullopt);
    }
    const Result<Sorted> sorted = sort_by_the_log(bucket, life, *points, time_ms);
    if (!sorted) return sorted.failure();
    const Verdict verdict = judge(*sorted, time_ms);
    const auto fits = [=](const State& state) { return state.time_ms() <= time_ms; };
    LifeReader reader(bucket, life);
    Result<MaybePoint> sure = reader.newest_whole(verdict.sure, fits);
    if (!sure) return sure;
    Result<MaybePoint> disputed = doubted ? doubted : reader.newest_whole(verdict.disputed, fits);
    if (!disputed) return disputed;
    if (doubted || (*disputed && (!*sure || (*disputed)->name.index > (*sure)->name.index)))
      doubted = std::move(*disputed);
    if (!*sure) continue;
    if (doubted) return ambiguous(*doubted, *sure);
    if (!sorted->earlier.empty()) return sure;
    unproven = std::move(*sure);
  }
  if (doubted) return ambiguous(*doubted, std::nullopt);
  return unproven;
}

Result<MaybePoint> named(Bucket& bucket, const std::vector<Life>& lives, const PointId& id) {
  return newest_among(bucket, lives, [&](const Life& life, Points& points) {
    std::erase_if(points, [&](const PointName& point) { return PointId{life.number, point.index} != id; });
  });
}

// A restore claims the place before its cluster starts, and may have been given up since.
bool awaits_a_restores_start(const Place& place) {
  const Steps& steps = place.steps;
  return steps.claim && steps.claim->link && place.newest_life() != nullptr &&
         place.newest_life()->restore != steps.row &&
         (steps.decisions.empty() || steps.decisions.back().restore != steps.row);
}

Result<MaybePoint> of_the_owner(Bucket& bucket, const Place& place, std::optional<SeqNum> upto) {
  Result<MaybePoint> own =
      place.history ? newest_whole_point(bucket, place.lives, *place.history, upto.value_or(SeqNum::max()))
                    : MaybePoint();
  if (!own) return own;
  if (*own && place.steps.is_disputed) {
    return Failure{text(
        kDisputed, ". If that is lost, choose with --at or --point. The copy that has backed up last has ",
        describe(**own))};
  }
  if (!upto && !(*own && awaits_a_restores_start(place))) return own;
  Result<MaybePoint> closer = newest_among(bucket, place.lives, [&](const Life& /*life*/, Points& points) {
    std::erase_if(points, [&](const PointName& point) {
      return point.tail > upto.value_or(SeqNum::max()) || (*own && point.tail <= (*own)->name.tail);
    });
  });
  if (!closer) return closer;
  if (*closer && !upto) {
    return Failure{
        text("an earlier restore has gone back, and its cluster has backed nothing up. For the log from "
             "before that restore, give ",
             describe(**closer), ". For the same log again, give ", describe(**own))};
  }
  if (!*closer || (*own && continues((*closer)->state, place.history->newest()))) return own;
  return Failure{text("a history that has been abandoned comes closer to record ", *upto, ". For that, give ",
                      describe(**closer), *own ? ". For the real history, give " + describe(**own) : "")};
}

}  // namespace

Result<WholePoint> choose_point(Bucket& bucket, const Place& place, const PointChoice& choice) {
  Result<MaybePoint> found = choice.id        ? named(bucket, place.lives, *choice.id)
                             : choice.time_ms ? newest_at(bucket, place.lives, *choice.time_ms)
                                              : of_the_owner(bucket, place, choice.upto);
  if (!found) return found.failure();
  if (*found) return std::move(**found);
  if (choice.id) return Failure{"it has no such point that is whole. The point may have expired"};
  if (choice.time_ms || choice.upto) return Failure{"it has no whole point that is so early"};
  return Failure{
      text("it has no whole point yet: its first copy is unfinished",
           place.lives.size() > 1 ? ". --at can choose a point of a history that has been abandoned" : "")};
}

}  // namespace metalog::backup
