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

// A slow clock dates a point too early. But none is earlier than its log's own time, or than a point before
// it.
Result<MaybePoint> newest_at(Bucket& bucket, const std::vector<Life>& lives, uint64_t time_ms) {
  const auto drop_later = [=](const Life& /*life*/, Points& points) {
    const auto first_later = std::find_if(points.rbegin(), points.rend(),
                                          [=](const PointName& point) { return point.time_ms > time_ms; });
    points.erase(points.begin(), first_later.base());
  };
  return newest_among(bucket, lives, drop_later,
                      [=](const State& state) { return state.time_ms() <= time_ms; });
}

Result<MaybePoint> named(Bucket& bucket, const std::vector<Life>& lives, const PointId& id) {
  return newest_among(bucket, lives, [&](const Life& life, Points& points) {
    std::erase_if(points, [&](const PointName& point) { return PointId{life.number, point.index} != id; });
  });
}

std::string describe(const WholePoint& point) {
  return text("--point ", PointId::of(point).name(), ", through record ", point.name.tail);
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
