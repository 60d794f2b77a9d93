#include "server/backup/continuous/stream.h"

#include "server/backup/continuous/life_reader.h"

namespace metalog::backup {
namespace {

constexpr int kRivalsSilence = 3;  // In intervals.
constexpr uint64_t kTrimmedDivisor = 16;
// A request takes a restore about as long as so many bytes.
constexpr uint64_t kSmallObjectBytes = 128 * kKiB;
// In upkeeps. A trim may have ended the last merge.
constexpr int kMergePause = 12;
constexpr size_t kMaxGoals = 32;
constexpr Duration kReminderGap = 500ms;

struct Newest {
  Head head;
  std::string damage;
};

Result<Newest> read_newest(Bucket& bucket, const Life& life, uint32_t stream) {
  const Result<uint64_t> number = newest_in(bucket, life.stream_folder(stream));
  if (!number) return number.failure();
  if (*number == 0) return Newest();
  Result<Object> object = read_object(bucket, life, stream, *number, Upto::kHead);
  if (object) return Newest{std::move(object->head)};
  if (object.failure().error_number == EBADMSG) return Newest{{}, object.failure().message};
  return object.failure();
}

// The objects before the first that has a part of a base, or log above one, are of no use to later points.
Status find_needed(Bucket& bucket, const Life& life, uint32_t stream, Head& head) {
  LifeReader reader(bucket, life);
  const auto last_useless = reader.last_head_where(stream, [&](const Head& older) {
    return std::ranges::equal(older.shards, head.shards, [&](const ShardHead& then, const ShardHead& now) {
      if (older.number >= now.base_from) return false;
      return now.merged_to > now.base ? then.end <= now.merged_to && older.number < now.merged_from
                                      : then.end <= now.base;
    });
  });
  if (!last_useless) return last_useless.failure();
  if (*last_useless == nullptr || (*last_useless)->number < head.needed.first_object) return {};
  head.needed.first_object = (*last_useless)->number + 1;
  std::ranges::transform((*last_useless)->shards, head.needed.log_bytes_before.begin(),
                         &ShardHead::log_bytes);
  return {};
}

}  // namespace

// An attempt whose outcome is unknown is repeated with the same bytes.
struct Stream::Draft {
  // False if another copier was first.
  Result<bool> put(Bucket& bucket, const Life& life, uint32_t stream, bool is_stale) {
    // The key may be free because its object has expired long ago.
    if (is_stale) {
      const Result<uint64_t> newest = newest_in(bucket, life.stream_folder(stream));
      if (!newest) return newest.failure();
      if (*newest > object.head.number) return false;
    }
    if (bytes.empty()) {
      if (Status found = frees_objects ? find_needed(bucket, life, stream, object.head) : Status(); !found)
        return found.failure();
      object.tags = tags_in(object.chunks, life.cluster);
      encode_object(bytes, life, object);
      object.chunks = {};
    }
    const Status created = create(bucket, life.object_key(stream, object.head.number), bytes.view());
    if (!created && created.failure().error_number != EEXIST) return created.failure();
    return created.ok();
  }

  Object object;
  bool frees_objects = false;
  Buffer bytes;
};

uint64_t Stream::unswept_erasures() const {
  const uint64_t ordered = context_.shared.erasures.count();
  return written_.number == 0 ? 0 : ordered - std::min(ordered, written_.sweep.swept);
}

std::string Stream::problem() const {
  if (!task_.problem().empty()) return task_.problem();
  return yields_ ? "another backup writes to the same place" : upkeep_.problem();
}

void Stream::receive(ShardId shard, Address from, const Message& message) {
  if (stage_ != Stage::kCopying || place_of(shard) >= shards_.size()) return;
  Shard& own = shards_[place_of(shard)];
  const bool is_of_log = message.type == storage::Pulled::kType;
  if (own.next_base && (!is_of_log || own.next_base->copy.is_probing()))
    own.next_base->copy.receive(from, message);
  if (!is_of_log) return;
  // Only the merge's own answers count toward its rate.
  if (own.merge && message.body.substr(sizeof shard).starts_with(encoded(own.merge->copy.manifest().end()))) {
    own.merge->copy.receive(from, message);
    if (!own.merge->copy.has_markers()) own.merge.reset();
  }
  if (!own.log) return;
  own.log->receive(from, message);
  if (!own.log->has_markers()) own.log.reset();
}

void Stream::tick() {
  if (stage_ != Stage::kCopying) return;
  for (size_t place = 0; place < shards_.size(); ++place) {
    Shard& shard = shards_[place];
    shard.target = std::exchange(shard.next_target, context_.state().shard(shard.id).ordered.length);
    if (!shard.log || next_.shards[place].base_object == 0) begin_base(place);
  }
  review_bases();
  note_lengths();
}

Time Stream::poll() {
  const Time now = context_.env.now;
  if (stage_ == Stage::kReading && task_.is_ready() && now >= read_at_) read_head();
  if (stage_ == Stage::kAwaitsBarrier && context_.feed.passed_barrier() >= barrier_) start_copying();
  if (stage_ != Stage::kCopying) return kNever;

  const bool is_full = gathered_bytes_ >= context_.options.object_bytes;
  has_news_ |= upkeep_.poll(written_, next_.sweep);
  if (!draft_ && (is_full || (now >= seal_at_ && (has_news_ || upkeep_.is_sweep_due(next_.sweep))))) seal();
  // The object may lack those erasures' data, so a restore must know of them.
  if (draft_ && task_.is_ready() && context_.listed_erasures >= draft_->object.head.erasures) write();
  if (gathered_bytes_ >= context_.options.object_bytes) {
    if (now >= remind_at_ && task_.problem().empty()) remind_replicas();
    return kNever;
  }
  remind_at_ = now + kReminderGap;

  Time next = kNever;
  for (size_t place = 0; place < shards_.size(); ++place) {
    Shard& shard = shards_[place];
    if (shard.next_base) next = std::min(next, shard.next_base->copy.poll(Offset()));
    if (shard.next_base && shard.next_base->copy.has_markers()) adopt_base(place);
    if (shard.merge) next = std::min(next, poll_merge(place));
    if (shard.log) next = std::min(next, shard.log->poll(shard.target));
  }
  return next;
}

void Stream::read_head() {
  confirmed_at_ = context_.env.now;
  task_.start([&bucket = context_.bucket, life = context_.life,
               stream = number_] { return read_newest(bucket, life, stream); },
              [this](Newest newest) {
                if (!newest.damage.empty()) return void(context_.loss = newest.damage);
                if (yields_ && std::exchange(rivals_object_, newest.head.number) != newest.head.number) {
                  read_at_ = context_.env.now + kRivalsSilence * context_.options.interval;
                  return;
                }
                yields_ = false;
                written_ = std::move(newest.head);
                // The State must know all that the last copier knew.
                barrier_ = context_.feed.request_barrier();
                stage_ = Stage::kAwaitsBarrier;
              });
}

void Stream::start_copying() {
  const State& state = context_.state();
  const size_t count = (state.shard_count() - number_ + context_.life.streams - 1) / context_.life.streams;
  if (written_.number == 0) {
    written_.shards.resize(count);
    written_.needed.log_bytes_before.resize(count);
    written_.based_ms = context_.served_ms();
    written_.sweep.swept = written_.sweep.goal = context_.shared.erasures.count();
  } else if (!continues(state, written_.sealed) || written_.shards.size() != count) {
    context_.loss = "the cluster has gone back behind its backup";
    return;
  }
  next_ = written_;
  ++next_.number;
  for (size_t place = 0; place < count; ++place) {
    Shard& shard = shards_.emplace_back();
    shard.id = context_.life.shard_at(number_, place);
    shard.next_target = state.shard(shard.id).ordered.length;
    follow_log(place);
  }
  // The last copier may have ended between a base and its point.
  context_.wants_point = true;
  stage_ = Stage::kCopying;
  tick();
}

void Stream::add(ShardId shard, ChunkKind kind, const Piece& piece, std::string body) {
  if (kind == ChunkKind::kLog) {
    ShardHead& head = next_.shards[place_of(shard)];
    head.end = piece.end;
    head.log_bytes += body.size();
  }
  gather({shard, kind, piece.id, piece.end, std::move(body)});
}

void Stream::gather(Chunk chunk) {
  chunk.erasures = context_.shared.erasures.count();
  gathered_bytes_ += chunk.body.size();
  chunks_.push_back(std::move(chunk));
  has_news_ = true;
}

void Stream::follow_log(size_t place, Address first_source) {
  shards_[place].log.emplace(context_.shared, shards_[place].id, static_cast<ChunkSink&>(*this),
                             next_.shards[place].end, first_source);
}

void Stream::begin_base(size_t place) {
  Shard& shard = shards_[place];
  if (!shard.next_base)
    shard.next_base.emplace(context_.shared, shard.id, static_cast<ChunkSink&>(*this), next_.number);
}

void Stream::adopt_base(size_t place) {
  Shard& shard = shards_[place];
  NextBase& next = *shard.next_base;
  if (!next.barrier) next.barrier = context_.feed.request_barrier();
  if (context_.feed.passed_barrier() < *next.barrier) return;
  const ShardManifest& manifest = next.copy.manifest();
  const Offset base = manifest.base.extent.length;
  ShardHead& head = next_.shards[place];
  // The replicas keep that part for a while, and the points in it need it.
  if (base > head.end && shard.log) return;
  // The other replicas may have freed the log above this base while it was copied.
  const Address keeper = shard.log ? Address() : next.copy.source();
  if (base > head.end) {
    if (head.base_object != 0) {
      context_.env.log(
          Severity::kWarning,
          text("shard ", shard.id, " was trimmed before it was copied, so the backup's points have a gap"));
    }
    head.log_from = head.end = base;
  }
  if (base >= head.base) {
    head.base = base;
    head.base_from = next.from_object;
    head.base_object = next_.number;
    head.base_bytes = manifest.size_bytes();
    head.erased_through = next.erased_through;
    gather({shard.id, ChunkKind::kBase, 0, Offset(), encoded(Base{manifest, next.copy.erased_tags()})});
    frees_objects_ = true;
  }
  shard.next_base.reset();
  follow_log(place, keeper);
  if (merges_) shard.merge.emplace(*this, shard.id, head);
}

Time Stream::poll_merge(size_t place) {
  std::optional<Merge>& merge = shards_[place].merge;
  if (merge->copy.manifest().end() < merge->upto) return merge->copy.poll(merge->upto);
  ShardHead& head = next_.shards[place];
  head.merged_to = merge->upto;
  head.merged_from = merge->from_object;
  head.merged_bytes = merge->copy.manifest().size_bytes();
  has_news_ = frees_objects_ = true;
  merge.reset();
  return kNever;
}

// A replica keeps trimmed log only for a copier that asks often, and a slow bucket must not end that.
void Stream::remind_replicas() {
  remind_at_ = context_.env.now + kReminderGap;
  for (Shard& shard : shards_) {
    if (shard.log) shard.log->remind();
    if (!shard.log && shard.next_base) shard.next_base->copy.remind();
  }
}

void Stream::review_bases() {
  const Time now = context_.env.now;
  if (std::ranges::any_of(shards_, [](const Shard& shard) { return shard.next_base || shard.merge; })) return;
  merges_ = false;
  if (renewing_for_) {
    next_.based_at_trim = *std::exchange(renewing_for_, std::nullopt);
    next_.based_ms = context_.served_ms();
    has_news_ = true;
  }
  if (!trim_points_.empty() && now < trim_points_.back().first + context_.periods.base_check) return;
  trim_points_.emplace_back(now, context_.state().trims().before);
  SeqNum freed;
  for (; !trim_points_.empty() && trim_points_.front().first + context_.options.trim_delay <= now;
       trim_points_.pop_front())
    freed = trim_points_.front().second;
  merges_ = now >= merge_at_ && has_too_many_objects();
  if (merges_) merge_at_ = now + kMergePause * context_.periods.upkeep;
  if (!merges_ && !are_bases_outdated(freed)) return;
  renewing_for_ = std::max(freed, next_.based_at_trim);
  // Even a base that hasn't moved is copied again, since it would keep all later objects from expiring.
  for (size_t place = 0; place < shards_.size(); ++place) begin_base(place);
}

// A merge writes less than a small object's bytes for each object that it frees.
bool Stream::has_too_many_objects() const {
  uint64_t kept_bytes = 0;
  for (size_t place = 0; place < shards_.size(); ++place) kept_bytes += written_.kept_bytes(place);
  const uint64_t objects = written_.number + 1 - written_.needed.first_object;
  return !frees_objects_ &&
         objects > std::max(context_.options.most_small_objects, kept_bytes / kSmallObjectBytes);
}

// New bases never cost more bytes than they free, apart from one renewal in each `keep`.
bool Stream::are_bases_outdated(SeqNum trimmed_before) const {
  const SeqNum based = std::max(written_.based_at_trim, SeqNum(1));
  if (trimmed_before <= based || next_.based_at_trim != written_.based_at_trim) return false;
  if (context_.served_ms() >= written_.based_ms + context_.options.keep / 1ms) return true;
  uint64_t base_bytes = 0;
  uint64_t log_bytes = 0;
  for (size_t place = 0; place < shards_.size(); ++place) {
    base_bytes += written_.shards[place].base_bytes;
    log_bytes += written_.kept_bytes(place) - written_.shards[place].base_bytes;
  }
  const auto trimmed_bytes = static_cast<uint64_t>(__uint128_t{log_bytes} * (trimmed_before - based) /
                                                   (context_.state().tail() + 1 - based));
  return trimmed_bytes >=
         std::max({log_bytes / kTrimmedDivisor, base_bytes, context_.options.least_trimmed_bytes});
}

void Stream::note_lengths() {
  if (context_.feed.connected()) {
    if (goals_.size() == kMaxGoals) goals_.pop_back();
    Goal& goal = goals_.emplace_back(Goal{context_.env.now});
    for (const Shard& shard : shards_)
      goal.lengths.push_back(context_.state().shard(shard.id).ordered.length);
  }
  const auto is_written = [this](const Goal& goal) {
    return std::ranges::equal(goal.lengths, written_.shards, std::less_equal(), {}, &ShardHead::end);
  };
  for (; !goals_.empty() && written_.has_bases() && is_written(goals_.front()); goals_.pop_front())
    complete_at_ = goals_.front().at;
}

void Stream::seal() {
  const Shared& shared = context_.shared;
  next_.sealed = context_.state().newest();
  next_.erasures = std::max(shared.erasures.count(), shared.erasures_of_sources);
  next_.needed = written_.needed;
  // Whatever is copied from now on is free of those.
  if (upkeep_.is_sweep_due(next_.sweep))
    next_.sweep = {next_.sweep.swept, shared.erasures.count(), next_.number + 1,
                   std::max<uint64_t>(context_.served_ms(), 1)};
  draft_ = std::make_shared<Draft>(Draft{{next_, {}, std::exchange(chunks_, {})},
                                         std::exchange(frees_objects_, false),
                                         std::move(spare_bytes_)});
  ++next_.number;
  gathered_bytes_ = 0;
  has_news_ = false;
  seal_at_ = context_.env.now + context_.options.interval;
}

void Stream::write() {
  const Time now = context_.env.now;
  task_.start(
      [&bucket = context_.bucket, life = context_.life, stream = number_, draft = draft_,
       is_stale = now >= confirmed_at_ + context_.periods.recheck] {
        return draft->put(bucket, life, stream, is_stale);
      },
      [this, now](bool was_first) {
        confirmed_at_ = now;
        was_first ? on_written() : void(stage_ = Stage::kLost);
      });
}

void Stream::on_written() {
  // No point from before a first base, or from within a gap, will ever be whole.
  if (!written_.has_bases() || !std::ranges::equal(written_.shards, draft_->object.head.shards, {},
                                                   &ShardHead::log_from, &ShardHead::log_from))
    goals_.clear();
  written_ = std::move(draft_->object.head);
  context_.wants_point |= draft_->frees_objects;
  if (Buffer& bytes = draft_->bytes; bytes.size() >= bytes.capacity() / 4) {
    bytes.clear();
    spare_bytes_ = std::move(bytes);
  }
  draft_.reset();
  note_lengths();
}

}  // namespace metalog::backup
