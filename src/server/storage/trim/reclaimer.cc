#include "server/storage/trim/reclaimer.h"

#include "server/storage/trim/spare_room.h"

namespace metalog::storage {
namespace {

constexpr Duration kHoldTime = 2s;
constexpr Duration kLongestCopyDelay = 15s;
// Copying all of a log this short takes too little time to be worth a longer wait.
constexpr uint64_t kCheapCopyRecords = 50'000;

}  // namespace

Reclaimer::Reclaimer(Context& context, ReplicaLog& replica_log,
                     std::vector<TruncationPoint> truncation_points, const DueIds& due_ids)
    : context_(context),
      replica_log_(replica_log),
      truncation_points_(std::move(truncation_points)),
      forward_copier_(context, replica_log, truncation_points_),
      release_after_checkpoint_(0) {
  CHECK(!truncation_points_.empty());
  replica_log.note_base(base());
  Trims trims = context.index.reclaimed(replica_log.shard());
  if (std::exchange(trims.before, due_ids.before) < due_ids.before)
    passed_.push_back({std::move(trims), due_ids.due_at});
}

DueIds Reclaimer::due_ids() const {
  const auto later = std::ranges::upper_bound(passed_, context_.state().trims().before, {}, &Passed::due_at);
  return later == passed_.begin() ? DueIds() : DueIds{later[-1].trims.before, later[-1].due_at};
}

void Reclaimer::adopt(const TruncationPoint& truncation_point) {
  if (truncation_point.extent.length <= base().extent.length) return;
  if (truncation_point.extent.length > replica_log_.truncation_point().extent.length) return;
  note_peers_base(truncation_point.extent.length, truncation_point.max_seq);
  // Its max_seq bounds all that lies before it, too.
  const auto later = std::ranges::upper_bound(truncation_points_, truncation_point.extent.length, {},
                                              [](const TruncationPoint& own) { return own.extent.length; });
  truncation_points_.insert(truncation_points_.erase(truncation_points_.begin() + 1, later),
                            truncation_point);
}

void Reclaimer::note_peers_base(Offset length, SeqNum max_seq) {
  if (length <= base().extent.length || length > replica_log_.truncation_point().extent.length) return;
  peers_base_ = length;
  peers_max_seq_ = max_seq;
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

void Reclaimer::keep_for_peer(Address peer, Offset from) {
  kept_for_peers_[peer] = {from, context_.env.now + kHoldTime};
}

Offset Reclaimer::needed_by_peers() {
  std::erase_if(kept_for_peers_, [&](const auto& item) { return item.second.until <= context_.env.now; });
  Offset from = Offset::max();
  for (const auto& [peer, kept] : kept_for_peers_) from = std::min(from, kept.from);
  return from;
}

void Reclaimer::keep_for_backup(Offset from) {
  backup_from_ = from;
  backup_until_ = context_.env.now + kHoldTime;
}

// A backup that is overtaken starts again from the new base, so it never needs to fill the disk. It gets half
// of the free room, since a replica that is full for a moment may miss what the next trim takes from its
// peers.
bool Reclaimer::waits_for_backup() const {
  const Log& log = context_.log;
  const uint64_t free_bytes = log.room_bytes() - std::min(log.room_bytes(), log.stored_bytes());
  return backup_from_ < base().extent.length && !log.full() &&
         log.end_position() - base_moved_at_ < free_bytes && context_.env.now < backup_until_;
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
  const State& state = context_.state();
  replica_log_.holds().drop_ids(state.ids_before());
  forward_copier_.poll();
  if (awaited_ || copied_ != state.trims().index) copy_forward(closed);
  // The peer's pass may have come later, and freed entries that no trim point tells apart.
  if (const SeqNum freed = freed_by_a_peer();
      freed != SeqNum() && freed <= replica_log_.holds().copied_forward())
    forward_copier_.reflect(peers_base_);
  tell_index();
}

void Reclaimer::copy_forward(const TruncationPoint& closed) {
  const State& state = context_.state();
  const Holds& holds = replica_log_.holds();
  // It is kept until it counts, so that frequent trims can't put it off for ever.
  if (!awaited_)
    awaited_ = {state.trims(), replica_log_.ordering().ordered.length, context_.env.now, state.tail()};
  // A damaged held file can't be mended while it keeps tags that the peers have dropped.
  const SeqNum goal = std::max(worthwhile_point(*awaited_), freed_by_a_peer());
  const bool is_due = goal >= awaited_->trims.before || context_.log.full() || holds.file().damaged();
  if (closed.extent.length < awaited_->ordered ||
      (is_due && !forward_copier_.copy_forward_to(awaited_->trims.before))) {
    context_.trims_awaiting_writes.insert(replica_log_.shard());
    return;
  }
  context_.trims_awaiting_writes.erase(replica_log_.shard());
  if (!is_due) {
    if (goal > holds.copied_forward() && replica_log_.through() >= state.trims().at)
      forward_copier_.copy_forward_to(goal);
    return;
  }
  copied_ = awaited_->trims.index;
  // The pass may have left behind records that holds had kept until just now.
  const SeqNum due_at = holds.ids_due_at(state.trims().before);
  if (!passed_.empty() && passed_.back().due_at == due_at) passed_.pop_back();
  passed_.push_back({std::move(awaited_->trims), due_at});
  awaited_.reset();
}

// A bad block below a peer's base can't be repaired, and the replica is damaged until its own base is there.
SeqNum Reclaimer::freed_by_a_peer() const {
  return peers_base_ > base().extent.length ? peers_max_seq_ + 1 : SeqNum();
}

void Reclaimer::tell_index() {
  Holds& holds = replica_log_.holds();
  for (; !passed_.empty() && passed_.front().due_at <= holds.points().ids_lost_before; passed_.pop_front()) {
    const Trims& trims = passed_.front().trims;
    // A peer's markers may reflect a forgetting that this replica had yet to hear of.
    if (trims.forgotten_before() < context_.index.reclaimed(replica_log_.shard()).forgotten_before())
      continue;
    holds.reclaim_commands(trims.before);
    context_.index.reclaim(replica_log_.shard(), trims);
    if (context_.state().erasures().count() > 0)
      context_.index.reclaim(erased_space_of(replica_log_.shard()), trims);
    context_.request_checkpoint();  // Merges go by the durable one.
  }
}

// Most tags are released soon, and need no copies once a trim has passed their release. A pass that comes too
// early copies nearly the whole log, so it waits for the log to turn over once, if the disk has room.
bool Reclaimer::has_waited(const Awaited& awaited) const {
  const uint64_t kept = awaited.tail + 1 - awaited.trims.before;
  const uint64_t added = context_.state().tail() - awaited.tail;
  if (context_.env.now >= awaited.seen_at + kLongestCopyDelay) return true;
  if (added < std::max(context_.id_grace_records, kept / 4)) return false;
  return added >= kept || kept < kCheapCopyRecords || !replica_log_.holds().any() ||
         context_.log.stored_bytes() > context_.log.room_bytes() / 2;
}

SeqNum Reclaimer::worthwhile_point(const Awaited& awaited) const {
  const Log& log = context_.log;
  if (!has_waited(awaited)) return {};
  if (log.stored_bytes() > log.room_bytes() / 2 || !replica_log_.holds().any()) return SeqNum::max();
  return context_.pass_plan.limit(context_.state().trims().before, log.stored_bytes(), context_.env.now);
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
    if (context_.checkpoints_done < *release_after_checkpoint_) return;
    if (waits_for_backup()) return;
    CHECK(base().extent.length <= replica_log_.settled().length);
    context_.log.set_note(replica_log_.shard(), encoded(base()));  // In case the index is lost.
    const Offset needed = needed_by_peers();
    context_.log.release(replica_log_.shard(), std::min(base().extent.length, needed));
    if (needed < base().extent.length) return;
    release_after_checkpoint_.reset();
  }
  const HoldPoints& points = replica_log_.holds().points();
  SeqNum before = std::min(context_.state().trims().before, points.copied_forward);
  // An old posting has too short a hash to stand for its request ID, so its record stays while the ID counts.
  // A full disk can't wait for that, since the ID may count until a later trim.
  if (context_.index.lacks_id_checks(replica_log_.shard()) && !context_.log.full())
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
