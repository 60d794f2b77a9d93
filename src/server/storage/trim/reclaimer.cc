#include "server/storage/trim/reclaimer.h"

namespace metalog::storage {
namespace {

// Neighbouring truncation points are at most this share of the log apart, in entries and in bytes, so a trim
// frees all but that much.
constexpr uint64_t kTruncationPointDensity = 64;
constexpr Duration kHoldTime = 2s;
// A backup holds up the freeing of space while the log grows by this share, or by so many bytes.
constexpr uint64_t kBackupShare = 8;
constexpr uint64_t kLeastBackupBytes = 128 * kMiB;
constexpr Duration kLongestGrace = 15s;
// Forgotten tags' markers and commands stay for so long after their trim. It is three times a call's usual
// timeout.
constexpr Duration kMarkerGrace = 30s;

}  // namespace

Reclaimer::Reclaimer(Context& context, ReplicaLog& replica_log,
                     std::vector<TruncationPoint> truncation_points)
    : context_(context),
      replica_log_(replica_log),
      truncation_points_(std::move(truncation_points)),
      forward_copier_(context, replica_log, truncation_points_),
      release_after_checkpoint_(0) {
  CHECK(!truncation_points_.empty());
  replica_log.note_base(base());
}

void Reclaimer::adopt(const TruncationPoint& truncation_point) {
  if (truncation_point.extent.length <= base().extent.length) return;
  if (truncation_point.extent.length > replica_log_.truncation_point().extent.length) return;
  // Its max_seq bounds all that lies before it, too.
  const auto later = std::ranges::upper_bound(truncation_points_, truncation_point.extent.length, {},
                                              [](const TruncationPoint& own) { return own.extent.length; });
  truncation_points_.insert(truncation_points_.erase(truncation_points_.begin() + 1, later),
                            truncation_point);
}

SeqNum Reclaimer::trimmed_from(Offset end) const {
  const auto later = std::ranges::upper_bound(truncation_points_, end, {},
                                              [](const TruncationPoint& own) { return own.extent.length; });
  return later == truncation_points_.begin() ? SeqNum() : later[-1].max_seq + 1;
}

void Reclaimer::on_settled(Location batch) {
  settled_at_ = batch.position + batch.size_bytes;
  add_truncation_point(replica_log_.truncation_point());
}

void Reclaimer::hold() { held_until_ = context_.env.now + kHoldTime; }

void Reclaimer::keep_for_backup(Offset from) {
  backup_from_ = from;
  backup_until_ = context_.env.now + kHoldTime;
}

// A backup that is overtaken starts again from the new base, so it never needs to fill the disk.
bool Reclaimer::waits_for_backup() const {
  const Log& log = context_.log;
  const uint64_t allowed_bytes = std::max(log.stored_bytes() / kBackupShare, kLeastBackupBytes);
  return backup_from_ < base().extent.length && !log.full() &&
         log.end_position() - base_moved_at_ < allowed_bytes && context_.env.now < backup_until_;
}

void Reclaimer::poll() {
  const TruncationPoint closed = replica_log_.truncation_point();
  add_truncation_point(closed);
  next_length_ = replica_log_.settled().length + spacing(closed.extent.length) / 2;
  next_logged_bytes_ =
      context_.counters.logged_bytes + context_.log.stored_bytes() / kTruncationPointDensity / 2;
  if (!replica_log_.outcomes().lacks_some()) reclaim(closed);
  move_base();
}

void Reclaimer::reclaim(const TruncationPoint& closed) {
  forward_copier_.poll();
  if (awaited_ || copied_ != context_.state().trims().index) copy_forward(closed);
  for (; !in_grace_.empty() && grace_is_over(in_grace_.front()); in_grace_.pop_front()) {
    const Trims& trims = in_grace_.front().trims;
    aging_.push_back(
        {.before = trims.before,
         .until = in_grace_.front().met_full_log ? Time() : in_grace_.front().seen_at + kMarkerGrace});
    if (!trims.forgettings.empty()) aging_.back().forgetting = trims.forgettings.back();
    tell_index(trims);
  }
  if (!awaited_ && has_aged_trim()) tell_index(context_.index.reclaimed(replica_log_.shard()));
}

void Reclaimer::copy_forward(const TruncationPoint& closed) {
  const State& state = context_.state();
  // It is kept until it counts, so that frequent trims can't put it off for ever.
  if (!awaited_)
    awaited_ = {state.trims(), replica_log_.ordering().ordered.length, context_.env.now, state.tail()};
  if (grace_is_over(*awaited_)) replica_log_.end_grace(awaited_->trims.before);
  // A damaged held file can't be mended while it keeps tags that the peers have dropped.
  const bool is_due =
      grace_is_over(*awaited_) || context_.log.full() || replica_log_.holds().file().damaged();
  if (closed.extent.length < awaited_->ordered ||
      (is_due && !forward_copier_.copy_forward_to(awaited_->trims.before))) {
    context_.trims_awaiting_writes.insert(replica_log_.shard());
    return;
  }
  context_.trims_awaiting_writes.erase(replica_log_.shard());
  if (!is_due) return;
  copied_ = awaited_->trims.index;
  awaited_->met_full_log = context_.log.full();
  in_grace_.push_back(*std::exchange(awaited_, std::nullopt));
}

bool Reclaimer::has_aged_trim() const {
  return !aging_.empty() && (context_.env.now >= aging_.front().until || context_.log.full());
}

// A forgotten tag looks new once its marker is gone, so from then on every append that is dated before the
// forgetting is refused. Readers go by the metalog's forgettings, so the index can hear of them late.
void Reclaimer::tell_index(Trims trims) {
  const ShardId shard = replica_log_.shard();
  trims.forgettings = context_.index.reclaimed(shard).forgettings;
  std::optional<Aging> aged;
  for (; has_aged_trim(); aging_.pop_front()) aged = aging_.front();
  if (aged) replica_log_.holds().reclaim_commands(aged->before);
  if (aged && aged->forgetting && aged->forgetting->before >= trims.forgotten_before()) {
    const std::vector<Forgetting>& all = context_.state().trims().forgettings;
    trims.forgettings = {all.begin(),
                         std::ranges::lower_bound(all, aged->forgetting->before, {}, &Forgetting::before)};
    trims.forgettings.push_back(*aged->forgetting);
  }
  context_.index.reclaim(shard, trims);
  if (context_.state().erasures().count() > 0) context_.index.reclaim(erased_space_of(shard), trims);
  context_.request_checkpoint();  // Merges go by the durable one.
}

// An append that began before a trim can be told from a repeat only while the index has the trimmed IDs, and
// is refused afterwards. So they stay for a while, but never make the index much larger.
bool Reclaimer::grace_is_over(const Awaited& awaited) const {
  const uint64_t kept = awaited.tail + 1 - awaited.trims.before;
  return context_.state().tail() - awaited.tail >= std::max(context_.id_grace_records, kept / 4) ||
         context_.env.now >= awaited.seen_at + kLongestGrace;
}

uint64_t Reclaimer::spacing(Offset length) const {
  return (std::max(length, base().extent.length) - base().extent.length) / kTruncationPointDensity;
}

void Reclaimer::add_truncation_point(const TruncationPoint& truncation_point) {
  const Offset length = truncation_point.extent.length;
  if (length <= truncation_points_.back().extent.length) return;
  const bool crowded = truncation_points_.size() > 1 &&
                       length - truncation_points_.end()[-2].extent.length <= spacing(length) &&
                       settled_at_ - spaced_at_ <= spacing_bytes_;
  if (crowded) {
    truncation_points_.back() = truncation_point;
    return;
  }
  truncation_points_.push_back(truncation_point);
  spaced_at_ = settled_at_;
  spacing_bytes_ = context_.log.stored_bytes() / kTruncationPointDensity;
}

// A restart checks the log against the checkpoint's base, so the checkpoint moves first.
void Reclaimer::move_base() {
  if (release_after_checkpoint_) {
    if (context_.checkpoints_done < *release_after_checkpoint_ || context_.env.now < held_until_) return;
    if (waits_for_backup()) return;
    CHECK(base().extent.length <= replica_log_.settled().length);
    context_.log.release(replica_log_.shard(), base().extent.length);
    release_after_checkpoint_.reset();
  }
  const HoldPoints& points = replica_log_.holds().points();
  SeqNum before = std::min(context_.state().trims().before, points.copied_forward);
  // An old posting has too short a hash to stand for its request ID, so its record stays while the ID counts.
  if (context_.index.lacks_id_checks(replica_log_.shard()))
    before = std::min(before, context_.index.reclaimed(replica_log_.shard()).before);
  auto base = truncation_points_.begin();
  // Without a trim nothing goes, not even links that were given up.
  while (before > SeqNum(1) && base + 1 != truncation_points_.end() && base[1].max_seq < before &&
         base[1].extent.length <= points.copied_forward_length) {
    ++base;
  }
  if (base == truncation_points_.begin()) return;
  truncation_points_.erase(truncation_points_.begin(), base);
  replica_log_.note_base(truncation_points_.front());
  base_moved_at_ = context_.log.end_position();
  release_after_checkpoint_ = context_.request_checkpoint();
}

}  // namespace metalog::storage
