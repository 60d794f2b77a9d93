#include "server/storage/catch_up/puller.h"

#include "common/base/backoff.h"

namespace metalog::storage {
namespace {

constexpr uint32_t kFirstPageBytes = 64 * kKiB;
constexpr uint32_t kPageBytes = 512 * kKiB;
constexpr size_t kMostEarnedBytes = 2 * kMiB;
constexpr size_t kTimesTheLogsGrowth = 2;
constexpr Duration kBusyPeerPause = 20ms;
constexpr Duration kReadTime = 40ms;  // For the peer's disk.
constexpr Duration kKeeperPatience = 3s;
constexpr uint32_t kMaxDoublings = 5;
constexpr Duration kNoRoomPause = 20ms;
// Twice what a primary holds. A follower that hears no cuts would otherwise hold entries without end.
constexpr uint64_t kMaxUnorderedEntries = 100'000;
// A long catch-up reads from a follower, to spare the primary.
constexpr uint64_t kLongWayEntries = 10'000;

bool has_payload(Bytes entries) {
  for (Entry entry; take_entry(entries, entry);) {
    if (entry.is_record() || entry.kind == EntryKind::kLink) return true;
  }
  return false;
}

}  // namespace

Address next_peer(const Context& context, ShardId shard, Address previous) {
  const std::vector<Address>& replicas = context.state().shard(shard).replicas;
  CHECK(!replicas.empty());
  const size_t at = std::ranges::find(replicas, previous) - replicas.begin();
  const Address next = replicas[(at + 1) % replicas.size()];
  return next != context.env.self ? next : replicas[(at + 2) % replicas.size()];
}

Time answer_due(const Context& context, Address peer, uint32_t failures) {
  return context.env.now + doubled(kReadTime, failures / 2, kMaxDoublings) + context.env.frames.timeout(peer);
}

Duration pause_after(uint32_t failures) {
  return failures == 0 ? 0ms : doubled(1ms, failures, kMaxDoublings + 2);
}

// A repair restores only the bad block, so it could bring an erased record's zeros without their mark. So
// zeros go only to a replica that knows why, since it may pass them on.
std::span<const Batch> usable_batches(const Context& context, const Pulled& pulled) {
  if (pulled.erasures > context.state().erasures().count()) return {};
  const auto is_its_own = [&](const Batch& batch) { return batch.shard == pulled.shard; };
  return {pulled.batches.begin(), std::ranges::find_if_not(pulled.batches, is_its_own)};
}

bool Puller::must_pause() const {
  return context_.log.is_read_only() || context_.log.congested() || context_.index.congested() ||
         replica_log_.end().length > replica_log_.ordering().ordered.length + kMaxUnorderedEntries;
}

// A full disk still takes outcomes and numbers: a trim needs them.
bool Puller::has_room(const Batch& batch) const {
  if (must_pause()) return false;
  return !context_.log.full() || !has_payload(batch.entries);
}

void Puller::rely_on(Address keeper) {
  source_ = keeper_ = keeper;
  keeper_heard_at_ = context_.env.now;
}

void Puller::on_replicate(const Batch& batch) {
  if (std::pair(batch.epoch, batch.end()) > std::pair(announced_.epoch, announced_.length)) {
    announced_ = {batch.epoch, batch.end()};
  }
  // The stream is whole, however late it is. What was pulled now would only come twice.
  if (has_room(batch) && replica_log_.add_batch(batch, Offset())) return rest();
  earned_bytes_ = std::min(earned_bytes_ + kTimesTheLogsGrowth * batch.entries.size(), kMostEarnedBytes);
}

std::optional<TruncationPoint> Puller::on_pulled(Address from, const Pulled& pulled) {
  // A late answer is as good as any, but only the awaited one decides whom to ask next.
  const bool awaited = from == source_ && asked_ == pulled.from;
  if (awaited) {
    asked_.reset();
    const bool busy = pulled.busy || context_.env.is_congested();
    context_.pull_line.free_place(replica_log_.shard(), context_.env.now + (busy ? kBusyPeerPause : 0ms));
  }
  peers_begins_ = {peers_begins_[1], pulled.begin};
  // A keeper that lags too has nothing more to give, however often it says so.
  if (from == keeper_ && !pulled.batches.empty()) keeper_heard_at_ = context_.env.now;
  if (pulled.base && pulled.base->extent.length > replica_log_.end().length) {
    if (keeper_ == Address() || from == keeper_ || context_.env.now > keeper_heard_at_ + kKeeperPatience)
      return pulled.base;
    if (awaited) source_ = keeper_;
    return std::nullopt;
  }
  if (pulled.base) reclaimer_.adopt(*pulled.base);
  // A replica that lags can't tell what is held, and on a full disk it can't catch up before it frees space.
  if (pulled.unheld_before != SeqNum() && !replica_log_.holds().any() &&
      !replica_log_.outcomes().lacks_some() && pulled.unheld_before <= context_.state().trims().before)
    replica_log_.holds().skip_to(pulled.unheld_before, replica_log_.settled().length);

  bool useful = false;
  for (const Batch& batch : usable_batches(context_, pulled)) {
    if (batch.end() <= replica_log_.end().length && !awaited) continue;
    if (batch.end() > replica_log_.end().length && !has_room(batch)) break;
    context_.counters.pulled_bytes += batch.entries.size();
    earned_bytes_ -= std::min(earned_bytes_, batch.entries.size());
    useful |= replica_log_.add_batch(batch, pulled.settled);
  }
  if (!awaited) return std::nullopt;
  more_ = useful && pulled.more;
  failures_ = useful ? 0 : failures_ + 1;
  ask_at_ = context_.env.now + pause_after(failures_);
  if (!useful) {
    source_ = next_peer(context_, replica_log_.shard(), source_);
  } else if (!pulled.more) {
    // The last stretch must come from the primary, so that its stream goes on where the answer ends.
    source_ = replica_log_.ordering().primary;
  }
  return std::nullopt;
}

bool Puller::behind() {
  const ShardState& shard = replica_log_.ordering();
  const Offset end = replica_log_.end().length;
  if (std::exchange(seen_end_, end) != end) stalled_at_ = kNever;
  if (announced_.epoch == shard.epoch && announced_.length > end) return true;
  if (end >= shard.ordered.length) return false;
  if (source_ != Address{}) return true;
  stalled_at_ = std::min(stalled_at_, context_.env.now);
  // A cut often overtakes the batch that it orders, and a copy would wait in the same queue.
  return context_.due(stalled_at_ + context_.env.frames.timeout(shard.primary, 1));
}

void Puller::rest() {
  source_ = {};
  peers_begins_ = {};
  asked_.reset();
  ask_at_ = {};
  paused_at_ = kNever;
  failures_ = 0;
  more_ = false;
  earned_bytes_ = 0;
  leave_line();
}

void Puller::leave_line() {
  if (std::exchange(in_line_, false)) context_.pull_line.leave(replica_log_.shard());
}

void Puller::poll() {
  if (!behind()) return rest();
  if (!context_.due(ask_at_)) return;
  if (asked_) {
    ++failures_;
    more_ = false;
    source_ = next_peer(context_, replica_log_.shard(), source_);
    asked_.reset();
  }
  if (!must_pause()) {
    paused_at_ = kNever;
    return pull_page();
  }
  // Its own disk sets the pace. Large pages would only cost the peers more, and be dropped here.
  paused_at_ = std::min(paused_at_, context_.env.now);
  if (context_.env.now - paused_at_ >= kNoRoomPause) earned_bytes_ = 0;
  leave_line();
  context_.wake_at(context_.env.now + kNoRoomPause);
}

void Puller::pull_page() {
  const Offset end = replica_log_.end().length;
  if (context_.log.full()) return pull(end, 0);
  if (!more_) return pull(end, kFirstPageBytes);
  if (earned_bytes_ >= kPageBytes) return pull(end, earned_bytes_);
  const std::optional<Time> later = context_.pull_line.take_place(replica_log_.shard(), context_.env.now,
                                                                  answer_due(context_, source_, failures_));
  in_line_ = later.has_value();
  later ? context_.wake_at(*later) : pull(end, kPageBytes);
}

void Puller::pull(Offset from, uint32_t limit_bytes) {
  CHECK(!asked_);  // One request is awaited at a time.
  leave_line();
  const ShardState& shard = replica_log_.ordering();
  if (source_ == Address{}) {
    const bool long_way = from + kLongWayEntries < shard.ordered.length;
    source_ = long_way ? next_peer(context_, replica_log_.shard(), shard.primary) : shard.primary;
  }
  if (source_ == context_.env.self || source_ == Address{})
    source_ = next_peer(context_, replica_log_.shard(), source_);
  context_.send(source_, Pull{replica_log_.shard(), from, limit_bytes});
  asked_ = from;
  context_.wake_at(ask_at_ = answer_due(context_, source_, failures_));
}

}  // namespace metalog::storage
