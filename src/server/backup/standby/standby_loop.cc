#include "server/backup/standby/standby_loop.h"

#include "common/wire/feed.h"

namespace metalog::backup {
namespace {

constexpr Duration kBeat = 40ms;
constexpr Duration kLookAgain = 5ms;
// Only peers could mend it. It counts beats, so that a pause of the process doesn't pass for that.
constexpr int kMostUnsoundBeats = 30s / kBeat;
constexpr size_t kMaxWaypoints = 64;

class StandbyLoop final : public Actor {
 public:
  StandbyLoop(Env& env, const StorageOptions& options, const Site& site, Supply& supply)
      : env_(env),
        site_(site),
        supply_(supply),
        leader_(std::ranges::find(options.seeds, Role::kSequencer, &Member::role)->address()),
        storage_(make_storage(env, options)) {
    supply.join(env.self);
  }

  void receive(Address /*from*/, const Message& /*message*/) override {}
  void describe(Health& health) const override { storage_->describe(health); }

  Time poll() override {
    if (env_.now >= beat_at_) beat();
    if (std::exchange(wants_snapshot_, false)) {
      const std::string snapshot = state_.snapshot();
      deliver(leader_, wire::SnapshotPiece{state_.index(), snapshot.size(), 0, snapshot});
    }
    std::erase_if(pulls_, [this](const auto& item) { return answer(item.second); });
    const Time next = storage_->poll();
    has_new_pull_ = false;
    env_.outbox.drain([this](Address to, Buffer& sent, uint32_t /*count*/) {
      Message message;
      for (Bytes rest = sent.view(); take_message(rest, message) == Framing::kWhole;) on_sent(to, message);
    });
    if (wants_snapshot_ || has_new_pull_) return env_.now;
    return std::min({next, beat_at_, pulls_.empty() ? kNever : env_.now + kLookAgain});
  }

 private:
  struct Waypoint {
    MetaIndex index;
    std::vector<Offset> lengths;  // Of its shards.
  };

  struct Asked {
    Address peer{};
    storage::Pull pull;
  };

  template <class T>
  void deliver(Address from, const T& message) {
    storage_->receive(from, {T::kType, encoded(message)});
  }

  void beat() {
    beat_at_ = env_.now + kBeat;
    if (const std::shared_ptr<const WholePoint> point = supply_.point(); point && may_take(point->state))
      take(point->state);
    if (state_.index() == MetaIndex()) return;
    deliver(leader_, wire::Update{.term = state_.term(),
                                  .newest = state_.index(),
                                  .incarnation = state_.incarnations().current(),
                                  .leader = leader_});
    if (++unsound_beats_ > kMostUnsoundBeats) {
      Health health;
      storage_->describe(health);
      progress_.flaw =
          "a storage loop's data is damaged" + (health.problem.empty() ? "" : ": " + health.problem);
    }
    supply_.note(env_.self, progress_);
  }

  // A leader drops only the erasures that all running loops have purged. A boot checks that for itself.
  bool may_take(const State& next) const {
    if (state_.index() == MetaIndex()) return true;
    return next.index() > state_.index() && purged_ && !next.erasures().outdates(*purged_);
  }

  void take(const State& next) {
    state_ = site_.standing_by(next, {env_.self, env_.boot});
    if (waypoints_.size() == kMaxWaypoints) waypoints_.pop_back();
    Waypoint& waypoint = waypoints_.emplace_back(Waypoint{state_.index()});
    for (const ShardId shard : shards_) waypoint.lengths.push_back(state_.shard(shard).ordered.length);
  }

  void on_sent(Address to, const Message& message) {
    wants_snapshot_ |= message.type == wire::CatchUp::kType;
    if (const auto report = message.as<wire::Report>(); report && report->purged) on_heartbeat(*report);
    if (const auto pull = message.as<storage::Pull>();
        pull && supply_.ask(env_.self, pull->shard, pull->from)) {
      pulls_[pull->shard] = {to, *pull};
      has_new_pull_ = true;
    }
  }

  void on_heartbeat(const wire::Report& report) {
    purged_ = report.purged;
    progress_.problem = report.disk_full ? "a disk is full" : report.disk_hangs ? "a disk hangs" : "";
    if (report.shards.size() != shards_.size() || state_.erasures().outdates(*purged_)) return;
    if (report.disk_hangs || std::ranges::none_of(report.shards, &wire::ShardReport::damaged))
      unsound_beats_ = 0;
    const auto is_reached = [&](const Waypoint& waypoint) {
      return waypoint.index <= report.applied &&
             std::ranges::all_of(report.shards, [&](const wire::ShardReport& shard) {
               return shard.durable.length >=
                      waypoint.lengths[std::ranges::find(shards_, shard.shard) - shards_.begin()];
             });
    };
    for (; !waypoints_.empty() && is_reached(waypoints_.front()); waypoints_.pop_front())
      progress_.has = waypoints_.front().index;
  }

  // False if the log for it has yet to come.
  bool answer(const Asked& asked) {
    const storage::Pull& pull = asked.pull;
    const std::shared_ptr<const Supply::Stretch> stretch = supply_.next(env_.self, pull.shard);
    if (!stretch) return false;
    const Erasures& erasures = state_.erasures();
    if (erasures.outdates(stretch->chunk.erasures)) {
      progress_.flaw =
          "the log that the standby needs next may have data of erasures that are no longer listed";
      return true;
    }
    const Offset ordered = state_.shard(pull.shard).ordered.length;
    storage::Pulled pulled{.shard = pull.shard,
                           .from = pull.from,
                           .settled = ordered,
                           .erasures = erasures.count(),
                           .stamp = storage::stamp_of(state_)};
    size_t size_bytes = 0;
    const auto batches = decode<std::vector<Batch>>(stretch->chunk.body);
    for (const Batch& batch : *batches) {
      if (batch.first < pull.from || batch.end() > ordered || size_bytes > pull.limit_bytes) continue;
      pulled.batches.push_back(batch);
      pulled.more = batch.end() < ordered;
      size_bytes += batch.entries.size();
    }
    deliver(asked.peer, pulled);
    return true;
  }

  Env& env_;
  const Site& site_;
  Supply& supply_;
  const Address leader_;
  const std::vector<ShardId> shards_ = site_.shards_of(env_.self);
  const std::unique_ptr<Actor> storage_;

  State state_;
  Time beat_at_{};
  bool wants_snapshot_ = false;
  std::map<ShardId, Asked> pulls_;
  bool has_new_pull_ = false;

  std::optional<uint64_t> purged_;  // As last reported.
  int unsound_beats_ = 0;
  std::deque<Waypoint> waypoints_;
  Supply::Progress progress_;
};

}  // namespace

std::unique_ptr<Actor> make_standby_loop(Env& env, const StorageOptions& options, const Site& site,
                                         Supply& supply) {
  return std::make_unique<StandbyLoop>(env, options, site, supply);
}

}  // namespace metalog::backup
