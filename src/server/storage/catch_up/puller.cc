#include "server/storage/catch_up/puller.h"

#include "common/base/backoff.h"

namespace metalog::storage {
namespace {

constexpr uint32_t kFirstPageBytes = 64 * kKiB;
constexpr size_t kRemnantBytesPerTurn = kMiB;
constexpr uint64_t kFarBehindBytes = 2 * kMiB;
constexpr Duration kReadTime = 40ms;  // For the peer's disk.
constexpr Duration kKeeperPatience = 3s;
constexpr uint32_t kMaxDoublings = 5;
constexpr Duration kNoRoomPause = 20ms;
constexpr Duration kLongestUsualCut = 100ms;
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

bool Puller::takes_nothing() const {
  return context_.log.is_read_only() ||
         replica_log_.end().length > replica_log_.ordering().ordered.length + kMaxUnorderedEntries;
}

bool Puller::must_pause() const {
  return context_.log.congested() || context_.index.congested() || takes_nothing();
}

// The window bounds its pages, and dropping one would only have the peer send it again.
// A full disk still takes outcomes and numbers: a trim needs them.
bool Puller::has_room(const Batch& batch, bool is_paced) const {
  if (is_paced ? takes_nothing() : must_pause()) return false;
  return !context_.log.exhausted() || !has_payload(batch.entries);
}

Offset Puller::deferred(Epoch epoch) const {
  const Env& env = context_.env;
  const Address primary = replica_log_.ordering().primary;
  const bool has_unread =
      primary != env.self && (env.is_congested() || env.peers.is_in_transit(primary, env.now));
  return std::max(deferred_.epoch == epoch ? deferred_.length : Offset(),
                  has_unread ? replica_log_.end().length + 1 : Offset());
}

void Puller::rely_on(Address keeper) {
  source_ = keeper_ = keeper;
  keeper_heard_at_ = context_.env.now;
}

void Puller::on_replicate(const Replicate& message) {
  const Batch& batch = message.batch;
  if (std::pair(batch.epoch, batch.end()) > std::pair(announced_.epoch, announced_.length)) {
    if (more_ && batch.epoch == announced_.epoch) {
      const size_t grown_bytes = (batch.end() - announced_.length) * entry_bytes_;
      context_.pull_window.on_growth(grown_bytes);
      context_.background.earn_by_growth(grown_bytes);
    }
    announced_ = {batch.epoch, batch.end()};
  }
  if (context_.log.congested() && batch.first == replica_log_.end().length)
    deferred_ = {batch.epoch, batch.end()};
  // The stream is whole, however late it is. What was pulled now would only come twice.
  if (has_room(batch) && replica_log_.add_batch(batch, Offset(), std::nullopt, message.home_keys)) rest();
}

size_t Puller::take_batches(const Pulled& pulled, bool is_paced) {
  const Offset begin = replica_log_.end().length;
  size_t size_bytes = 0;
  for (const Batch& batch : usable_batches(context_, pulled)) {
    if (batch.end() > replica_log_.end().length && !has_room(batch, is_paced)) break;
    if (batch.end() > replica_log_.end().length || asked_ == pulled.from)
      context_.counters.pulled_bytes += batch.entries.size();
    if (replica_log_.add_batch(batch, pulled.settled)) size_bytes += batch.entries.size();
  }
  if (size_bytes > 0) entry_bytes_ = size_bytes / (replica_log_.end().length - begin);
  return size_bytes;
}

std::optional<TruncationPoint> Puller::on_pulled(Address from, const Pulled& pulled) {
  // A late answer is as good as any, but only the awaited one decides whom to ask next.
  const bool awaited = from == source_ && asked_ == pulled.from;
  PullWindow& window = context_.pull_window;
  const size_t taken_bytes = take_batches(pulled, awaited && window.has_page(pulled.shard));
  if (awaited) {
    asked_.reset();
    window.on_written(pulled.shard, from, taken_bytes, context_.log.end_position());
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

  if (!awaited) return std::nullopt;
  const bool useful = taken_bytes > 0;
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
  failures_ = 0;
  more_ = false;
  entry_bytes_ = 0;
  leave_window();
  pause_stream(false);
}

void Puller::leave_window() {
  in_line_ = false;
  context_.pull_window.leave(replica_log_.shard());
}

void Puller::pause_stream(bool is_paused) {
  const Time now = context_.env.now;
  if (is_paused ? stream_paused_at_ > now - PausedStreams::kPause / 3 : !stream_paused_at_) return;
  stream_paused_at_ = is_paused ? std::optional(now) : std::nullopt;
  if (const Address primary = replica_log_.ordering().primary; primary != Address())
    context_.send(primary, PauseStream{replica_log_.shard(), is_paused});
}

void Puller::take_remnant() {
  for (size_t size_bytes = 0; size_bytes < kRemnantBytesPerTurn;) {
    Batch batch;
    if (context_.log.read_remnant(replica_log_.shard(), replica_log_.end().length, batch) != Lookup::kReady ||
        !has_room(batch) || !replica_log_.add_batch(batch, Offset()))
      return;
    size_bytes += batch.entries.size();
    context_.wake_at(context_.env.now);
  }
}

void Puller::poll() {
  if (may_have_remnant_ && replica_log_.durable().length >= replica_log_.ordering().ordered.length) {
    context_.log.drop_remnant(replica_log_.shard());
    may_have_remnant_ = false;
  }
  if (!behind()) return rest();
  // Its peers have all failed to give the next batch.
  if (may_have_remnant_ && failures_ + 1 >= replica_log_.ordering().replicas.size()) take_remnant();
  const Offset end = replica_log_.end().length;
  pause_stream((std::max(replica_log_.ordering().ordered.length, end) - end) * entry_bytes_ >
               kFarBehindBytes);
  const PeerHealth& peers = context_.env.peers;
  const bool has_broken =
      asked_ && !peers.admits(source_) && peers.admits(next_peer(context_, replica_log_.shard(), source_));
  if (!has_broken && !context_.due(ask_at_)) return;
  if (asked_) {
    ++failures_;
    more_ = false;
    source_ = next_peer(context_, replica_log_.shard(), source_);
    asked_.reset();
    leave_window();
  }
  if (!must_pause()) return pull_page();
  leave_window();
  context_.wake_at(context_.env.now + kNoRoomPause);
}

void Puller::pull_page() {
  const Offset end = replica_log_.end().length;
  if (context_.log.exhausted() || !more_) {
    leave_window();
    return pull(end, context_.log.exhausted() ? 0 : kFirstPageBytes);
  }
  using Claim = PullWindow::Claim;
  const Claim usual = context_.may_work_in_background() ? Claim::kInTurn : Claim::kLater;
  const std::optional<uint32_t> page_bytes = context_.pull_window.take_page(
      replica_log_.shard(), context_.env.now, is_awaited() ? Claim::kUrgent : usual);
  in_line_ = !page_bytes;
  if (page_bytes) pull(end, *page_bytes);
}

bool Puller::is_awaited() {
  const ShardState& shard = replica_log_.ordering();
  const bool has_moved = std::exchange(seen_ordered_, shard.ordered.length) != shard.ordered.length;
  if (has_moved || primarys_end_ <= shard.ordered.length) ordered_at_ = context_.env.now;
  return shard.primary == context_.env.self || context_.env.now > ordered_at_ + kLongestUsualCut;
}

void Puller::pull(Offset from, uint32_t limit_bytes) {
  CHECK(!asked_);  // One request is awaited at a time.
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
