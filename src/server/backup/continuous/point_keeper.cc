#include "server/backup/continuous/point_keeper.h"

#include "server/backup/continuous/life_reader.h"

namespace metalog::backup {
namespace {

// Of all that a restore would give back differently. The clocks' ticks aren't worth a point.
uint64_t digest_of(const State& state) {
  uint64_t entries = 0;
  for (ShardId id = 0; id < state.shard_count(); ++id) entries += state.shard(id).ordered.length.value;
  return hash64(encoded(std::vector<uint64_t>{
                    entries, state.trims().index.value, state.trims().forgotten_before().value,
                    state.id_window().forget_wanted.value, state.erasures().count(),
                    state.members_index().value, state.quotas().version.value, state.last_fence(),
                    state.handover().step, static_cast<uint64_t>(state.incarnations().current())}) +
                encoded(state.version()));
}

// Served times. What a whole point from no later makes needless has expired.
struct Ages {
  std::optional<uint64_t> points_ms;
  std::optional<uint64_t> older_lives_ms;
};

struct Left {
  bool has_more = false;
  bool are_older_lives_empty = false;
};

// A point must never outlast the erasures that follow it. So those go last, and the oldest life first.
Result<bool> remove_older_lives(Bucket& bucket, const Life& life) {
  const auto lives = read_lives(bucket);
  if (!lives) return lives.failure();
  for (const Life& older : *lives) {
    if (older.number >= life.number) break;
    std::vector<std::string> folders{older.points_folder()};
    for (uint32_t stream = 0; stream < (older.is_damaged() ? wire::kMaxBackupStreams : older.streams);
         ++stream)
      folders.push_back(older.stream_folder(stream));
    folders.push_back(older.erasures_folder());
    for (const std::string& folder : folders) {
      if (Result<bool> has_more = remove_some(bucket, folder); !has_more || *has_more) return has_more;
    }
  }
  return false;
}

// A restore needs an erasure while an object may have its data, and while some point's bases don't list its
// tag.
Result<bool> remove_old_pages(Bucket& bucket, LifeReader& reader, const WholePoint& oldest) {
  const Life& life = oldest.life;
  uint64_t useless = oldest.state.erasures().count();
  for (uint32_t stream = 0; stream < life.streams; ++stream) {
    const Result<const Head*> newest = reader.newest_head(stream);
    if (!newest) return newest.failure();
    useless = std::min(useless, (*newest)->sweep.swept);
    for (const ShardHead& shard : oldest.parts[stream].based.shards)
      useless = std::min(useless, shard.erased_through);
  }
  if (useless <= life.erasures_before) return false;
  const auto names = bucket.list(life.erasures_folder(), name_of(useless + 2), 1);
  if (!names) return names.failure();
  if (names->empty() || !number_in(names->front())) return false;
  const Result<ErasurePage> kept = read_page(bucket, life, *number_in(names->front()));
  if (!kept && !is_missing_or_damaged(kept.failure())) return kept.failure();
  if (!kept || kept->last() <= useless) return false;
  return remove_some(bucket, life.erasures_folder(), names->front());
}

// The newest whole one up to that served time. Empty also while older points must stay.
Result<std::optional<WholePoint>> last_to_keep(Bucket& bucket, LifeReader& reader, const Life& life,
                                               const Steps& known, std::optional<uint64_t> served_ms) {
  const std::optional<WholePoint> none;
  if (!served_ms) return none;
  const auto old = list_points(bucket, life, *served_ms);
  if (!old) return old.failure();
  auto oldest = reader.newest_whole(*old);
  if (!oldest || !*oldest) return oldest;
  // A promotion that is asked for after this takes no older point, nor does another site's claim.
  const Result<Steps> steps = read_steps(bucket, known);
  if (!steps) return steps.failure();
  if (steps->newest.stops_log || !steps->is_owned_by(known.claim->owner.incarnation)) return none;
  return oldest;
}

// The newest whole point that is older than `keep` stays, and stands for the time until the next.
Result<Left> expire_some(Bucket& bucket, const Life& life, const Steps& known, const Ages& ages) {
  if (Status removed = bucket.remove_abandoned(); !removed) return removed.failure();
  LifeReader reader(bucket, life);
  const auto successor = last_to_keep(bucket, reader, life, known, ages.older_lives_ms);
  if (!successor) return successor.failure();
  Result<bool> has_more = *successor ? remove_older_lives(bucket, life) : false;
  if (!has_more) return has_more.failure();
  if (*has_more) return Left{.has_more = true};
  const auto oldest = last_to_keep(bucket, reader, life, known, ages.points_ms);
  if (!oldest) return oldest.failure();
  if (*oldest) has_more = remove_some(bucket, life.points_folder(), (*oldest)->name.name());
  if (*oldest && has_more && !*has_more) has_more = remove_old_pages(bucket, reader, **oldest);
  if (!has_more) return has_more.failure();
  return Left{*has_more, successor->has_value()};
}

}  // namespace

void PointKeeper::poll(bool is_first_streams) {
  const Time now = context_.env.now;
  if (!draft_ && now >= look_at_ && context_.feed.connected()) look_at_log(is_first_streams);
  // Its State may no longer list an erasure whose data is still in the objects.
  if (draft_ && writing_.is_ready() && context_.listed_erasures >= draft_->erasures) write();
  if (is_first_streams && expiry_.is_ready() && now >= expire_at_) expire();
}

void PointKeeper::look_at_log(bool is_first_streams) {
  const State& state = context_.state();
  const Time now = context_.env.now;
  look_at_ = now + context_.options.interval;
  const uint64_t digest = digest_of(state);
  if (digest == written_digest_) complete_at_ = now;
  if (!std::exchange(context_.wants_point, false) && (!is_first_streams || digest == written_digest_)) return;
  const PointName name{context_.served_ms(), state.index(), state.tail(), context_.env.wall_clock_ms()};
  draft_ =
      std::make_shared<const Draft>(Draft{name, state.snapshot(), state.erasures().count(), digest, now});
}

void PointKeeper::write() {
  writing_.start([&bucket = context_.bucket, life = context_.life,
                  draft = draft_] { return put_point(bucket, life, draft->name, draft->snapshot); },
                 [this](std::monostate) {
                   written_digest_ = draft_->digest;
                   complete_at_ = draft_->at;
                   draft_.reset();
                 });
}

void PointKeeper::expire() {
  const ContinuousOptions& options = context_.options;
  const uint64_t listed = context_.listed_erasures;
  Ages ages{context_.served_before(options.keep)};
  // A copier that wakes late may add an object to an older life, so each erasure brings another look.
  if (context_.life.number > 1 && emptied_at_ != listed) {
    ages.older_lives_ms =
        context_.served_before(listed > 0 ? std::min(options.keep, options.sweep_interval) : options.keep);
  }
  expiry_.start([&bucket = context_.bucket, life = context_.life, steps = context_.steps,
                 ages] { return expire_some(bucket, life, steps, ages); },
                [this, listed](Left left) {
                  if (left.are_older_lives_empty) emptied_at_ = listed;
                  if (!left.has_more) expire_at_ = context_.env.now + context_.periods.upkeep;
                });
}

uint64_t PointKeeper::erasures_in_older_lives() const {
  const uint64_t listed = context_.listed_erasures;
  if (context_.life.number == 1 || emptied_at_ || listed == 0) return 0;
  return std::max<uint64_t>(listed - context_.life.erasures_before, 1);
}

}  // namespace metalog::backup
