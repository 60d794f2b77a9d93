#include "server/backup/standby/follower.h"

#include "server/backup/continuous/context.h"
#include "server/backup/continuous/task.h"

namespace metalog::backup {
namespace {

constexpr int kTicksInAnInterval = 100;
// A search for a point lists each stream, and stores charge much for lists. So many streams are searched less
// often, which loses nothing: a promotion takes the bucket's newest point.
constexpr uint32_t kStreamsInAnInterval = 3;
constexpr uint32_t kLongestSearchPause = 10;  // In intervals.
constexpr int kLongLag = 20;                  // In intervals. The bases trail the trims by as much.
constexpr size_t kMaxWaypoints = 64;

struct Sighting {
  std::shared_ptr<const Goal> goal;
  // The goal's point, or an earlier one if that has dropped erasures which the loops have yet to see.
  std::shared_ptr<const WholePoint> point;
  bool is_outrun = false;
};

// A loop frees nothing of a point's trim until it has all of the point's log. So the way there needs room for
// all that was appended meanwhile. A new copy is better if the trimmed part of that outweighs the point, and
// then gains on the log too.
Result<bool> is_outrun(Bucket& bucket, const WholePoint& point, const Position& own, uint64_t least_bytes) {
  LifeReader reader(bucket, point.life);
  uint64_t lacked_bytes = 0;
  uint64_t kept_bytes = 0;
  for (uint32_t stream = 0; stream < point.life.streams; ++stream) {
    const Head& now = point.parts[stream].based;
    const auto then =
        now.needed.first_object == 1 ? &now : reader.last_head_where(stream, [&](const Head& head) {
          return head.sealed.index <= std::min(own.seen.index, now.sealed.index);
        });
    if (!then) return then.failure();
    for (size_t place = 0; place < now.shards.size(); ++place) {
      const bool has_some = *then != nullptr && place < (*then)->shards.size();
      const uint64_t all_bytes = now.shards[place].log_bytes;
      lacked_bytes += all_bytes - std::min(all_bytes, has_some ? (*then)->shards[place].log_bytes : 0);
      kept_bytes += now.kept_bytes(place);
    }
  }
  return lacked_bytes > kept_bytes + std::max(kept_bytes, least_bytes);
}

// The newest that still lists all erasures after the first `known`.
Result<std::optional<WholePoint>> last_point_listing(Bucket& bucket, const Life& life, uint64_t known) {
  const auto points = list_points(bucket, life);
  if (!points) return points.failure();
  size_t first = 0;
  for (size_t end = points->size(); first < end;) {
    const size_t middle = first + (end - first) / 2;
    const Result<State> state = read_point(bucket, life, (*points)[middle]);
    if (!state && !is_missing_or_damaged(state.failure())) return state.failure();
    !state || state->erasures().outdates(known) ? first = middle + 1 : end = middle;
  }
  return LifeReader(bucket, life).newest_whole(std::span(*points).subspan(first));
}

Result<Sighting> look(Bucket& bucket, const Site& site, const Position& own, const Place& known,
                      std::optional<uint64_t> least_skipped_bytes) {
  Result<Goal> found = find_goal(bucket, site, own, known);
  if (!found) return found.failure();
  const auto goal = std::make_shared<const Goal>(std::move(*found));
  const Result<bool> outrun =
      least_skipped_bytes ? is_outrun(bucket, goal->point, own, *least_skipped_bytes) : false;
  if (!outrun) return outrun.failure();
  if (*outrun) return Sighting{goal, nullptr, true};
  if (!goal->point.state.erasures().outdates(own.erasures)) return Sighting{goal, {goal, &goal->point}};
  auto earlier = last_point_listing(bucket, goal->point.life, own.erasures);
  if (!earlier) return earlier.failure();
  return Sighting{goal, *earlier ? std::make_shared<const WholePoint>(std::move(**earlier)) : nullptr};
}

Result<Object> read_wanted(Bucket& bucket, const WholePoint& point, const Supply::Want& want) {
  const uint32_t stream = want.shard % point.life.streams;
  if (want.object != 0) {
    Result<Object> next = read_object(bucket, point.life, stream, want.object, Upto::kChunks);
    if (next || !is_missing_or_damaged(next.failure())) return next;
  }
  LifeReader reader(bucket, point.life);
  const auto before = reader.last_head_where(stream, [&](const Head& head) {
    const size_t place = want.shard / point.life.streams;
    return place < head.shards.size() && head.shards[place].end <= want.from;
  });
  if (!before) return before.failure();
  const uint64_t number =
      *before != nullptr ? (*before)->number + 1 : point.parts[stream].based.needed.first_object;
  return read_object(bucket, point.life, stream, number, Upto::kChunks);
}

// Empty if the backup no longer has it.
Result<std::optional<Supply::Delivery>> fetch(Bucket& bucket, const WholePoint& point,
                                              const Supply::Want& want) {
  const std::optional<Supply::Delivery> none;
  Result<Object> object = read_wanted(bucket, point, want);
  if (!object && !is_missing_or_damaged(object.failure())) return object.failure();
  if (!object ||
      object->head.shards.size() != point.parts[want.shard % point.life.streams].based.shards.size())
    return none;
  Supply::Delivery delivery{std::move(object->head)};
  Offset end = want.from;
  for (Chunk& chunk : object->chunks) {
    if (chunk.kind != ChunkKind::kLog) continue;
    const auto batches = decode<std::vector<Batch>>(chunk.body);
    if (!batches || batches->empty()) return none;
    const Offset first = batches->front().first;
    if (chunk.shard == want.shard && first <= end) end = std::max(end, chunk.end);
    delivery.stretches.push_back(
        std::make_shared<const Supply::Stretch>(Supply::Stretch{first, std::move(chunk)}));
  }
  return end < delivery.head.shards[want.shard / point.life.streams].end ? none : std::move(delivery);
}

class Follower final : public Actor {
 public:
  Follower(Env& env, FollowerOptions options) : env_(env), options_(std::move(options)) {}

  void receive(Address /*from*/, const Message& /*message*/) override {}
  void describe(Health& /*health*/) const override {}

  Time poll() override {
    if (!report_.flaw.empty() || report_.promotion) return kNever;
    if (looking_.is_ready() && env_.now >= look_at_) start_looking();
    for (uint32_t stream = 0; offered_ && stream < offered_->life.streams; ++stream) start_fetching(stream);
    review();
    return env_.now + options_.interval / kTicksInAnInterval;
  }

 private:
  struct Waypoint {
    Position position;
    std::optional<Time> newest_at;  // Empty for a point on the way.
  };

  void start_looking() {
    look_at_ = env_.now + options_.interval;
    if (env_.now < search_at_) return look_at_handover();
    const bool is_behind = !current_at_ || env_.now >= *current_at_ + kLongLag * options_.interval;
    looking_.start([&bucket = options_.bucket, &site = options_.site, own = report_.position,
                    known = goal_ ? goal_->place : Place(),
                    least = is_behind ? std::optional(options_.least_skipped_bytes)
                                      : std::nullopt] { return look(bucket, site, own, known, least); },
                   [this, began = env_.now, has_had_all = waypoints_.empty()](const Sighting& sighting) {
                     on_sighting(sighting, began, has_had_all);
                   });
  }

  void look_at_handover() {
    looking_.start(
        [&bucket = options_.bucket, known = goal_->place.steps] { return read_steps(bucket, known); },
        [this](const Steps& steps) {
          if (steps.newest.stops_log || !steps.decisions.empty()) look_at_ = search_at_ = env_.now;
        });
  }

  void on_sighting(const Sighting& sighting, Time began, bool has_had_all) {
    goal_ = sighting.goal;
    // The decision may be for an older point than one that is found meanwhile.
    if (goal_->is_asked()) return;
    const Position last = offered_ ? Position::of(offered_->state) : report_.position;
    const State& newest = goal_->point.state;
    if (last_restore_of(newest) != last.restore) return void(flaw_ = "the cluster has been restored");
    if (!continues(newest, last.seen)) {
      // Damage may hide the newest point for a moment.
      if (newest.incarnations().current() != last.seen.incarnation || goal_->decision)
        flaw_ = "the backup has gone back behind the standby";
      return;
    }
    if (sighting.is_outrun) return void(flaw_ = "most of the log that the standby lacks has been trimmed");
    const bool is_goal = sighting.point.get() == &goal_->point;
    if (!is_goal && (!sighting.point || sighting.point->state.index() <= last.seen.index)) {
      if (has_had_all) flaw_ = "the backup has no point that lists the next erasures";
      return;
    }
    offered_ = sighting.point;
    if (is_goal && !goal_->decision)
      search_at_ = began + std::min(offered_->life.streams / kStreamsInAnInterval, kLongestSearchPause) *
                               options_.interval;
    options_.supply.offer(offered_);
    if (waypoints_.size() == kMaxWaypoints) waypoints_.pop_back();
    waypoints_.push_back({Position::of(offered_->state), is_goal ? std::optional(began) : std::nullopt});
  }

  void start_fetching(uint32_t stream) {
    Task& task = fetching_.try_emplace(stream, env_).first->second;
    const std::optional<Supply::Want> want = task.is_ready() ? options_.supply.want(stream) : std::nullopt;
    if (!want) return;
    task.start([&bucket = options_.bucket, point = offered_, want] { return fetch(bucket, *point, *want); },
               [this, stream, life = offered_->life](const std::optional<Supply::Delivery>& delivery) {
                 if (delivery) options_.supply.deliver(life, stream, *delivery);
                 if (!delivery && life.id == offered_->life.id)
                   flaw_ = "the backup no longer has the log that the standby needs next";
               });
  }

  void review() {
    Supply::Progress progress = options_.supply.progress();
    for (; !waypoints_.empty() && waypoints_.front().position.seen.index <= progress.has;
         waypoints_.pop_front()) {
      report_.position = waypoints_.front().position;
      if (waypoints_.front().newest_at) current_at_ = waypoints_.front().newest_at;
    }
    report_.flaw = flaw_.empty() ? std::move(progress.flaw) : flaw_;
    if (goal_ && goal_->decision && offered_.get() == &goal_->point && report_.flaw.empty() &&
        progress.has >= offered_->state.index())
      report_.promotion = goal_;
    if (env_.now < report_at_ && report_.flaw.empty() && !report_.promotion) return;
    report_at_ = env_.now + options_.interval;
    report_.lag = current_at_ ? std::optional(env_.now - *current_at_) : std::nullopt;
    report_.problem = looking_.problem().empty() ? progress.problem : looking_.problem();
    if (goal_ && goal_->place.steps.is_disputed) report_.problem = kDisputed;
    for (const auto& [stream, task] : fetching_) {
      if (report_.problem.empty() && stream < offered_->life.streams) report_.problem = task.problem();
    }
    options_.on_report(report_);
  }

  Env& env_;
  const FollowerOptions options_;
  Task looking_{env_};
  Time look_at_{};
  Time search_at_{};  // For a newer point.
  std::shared_ptr<const Goal> goal_;
  std::shared_ptr<const WholePoint> offered_;
  std::map<uint32_t, Task> fetching_;  // By stream.
  std::deque<Waypoint> waypoints_;     // Of the points that some loop has yet to reach.
  std::optional<Time> current_at_;
  std::string flaw_;
  StandbyReport report_{options_.position};
  Time report_at_{};
};

}  // namespace

std::unique_ptr<Actor> make_follower(Env& env, const FollowerOptions& options) {
  return std::make_unique<Follower>(env, options);
}

}  // namespace metalog::backup
