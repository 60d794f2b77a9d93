#include "server/storage/tail_check.h"

#include "common/base/backoff.h"
#include "server/ordering/copies.h"

namespace metalog::storage {
namespace {

// Peers that have restarted too answer only once the metalog names their boots.
constexpr Duration kFirstAskGap = 10ms;
constexpr uint32_t kAskGapDoublings = 4;
constexpr Duration kOverdueAfter = 1s;
constexpr uint64_t kReadBytesPerTurn = 256 * kKiB;

}  // namespace

void TailCheck::begin(const std::vector<ShardId>& shards, uint64_t doubtful_bytes) {
  doubtful_bytes_ = doubtful_bytes;
  CHECK(context_.state().boot_of(context_.env.self) == context_.env.boot);
  for (const ShardId shard : shards) unconfirmed_[shard] = context_.state().shard(shard).ordered.length;
  overdue_at_ = context_.env.now + kOverdueAfter;
}

void TailCheck::on_ask(Address from, const AskStored& ask, bool replica_is_damaged) {
  const bool needs_all = ask.lacks_from < context_.log.span(ask.shard).begin;
  if (needs_all ? replica_is_damaged : context_.log.may_be_damaged(ask.shard, ask.lacks_from)) return;
  Reading& reading = readings_[{from, ask.shard}];
  if (reading.ask.asker != ask.asker || reading.ask.lacks_from != ask.lacks_from)
    reading = {ask, ask.lacks_from};
  owes_answers_ = reading.is_awaited = true;
}

bool TailCheck::advance(Reading& reading) {
  const ShardId shard = reading.ask.shard;
  const std::optional<Offset> end = stored(shard);
  if (!end) return false;
  reading.next = std::max({reading.next, reading.ask.lacks_from, context_.log.span(shard).begin});
  const uint64_t pause_at = reading.read_bytes + kReadBytesPerTurn;
  while (reading.next < *end && reading.read_bytes < reading.ask.doubtful_bytes) {
    if (reading.read_bytes >= pause_at) {
      context_.wake_at(context_.env.now);
      return false;
    }
    Batch batch;
    uint64_t position = 0;
    const Lookup lookup = context_.log.read_batch(shard, reading.next, batch, position);
    if (lookup != Lookup::kReady) return lookup == Lookup::kDamaged;
    reading.next = batch.end();
    reading.read_bytes += batch.entries.size();
  }
  reading.next = *end;
  return true;
}

void TailCheck::answer_peers() {
  owes_answers_ = false;
  for (auto& [key, reading] : readings_) {
    if (!reading.is_awaited) continue;
    reading.is_awaited = !advance(reading);
    owes_answers_ |= reading.is_awaited;
    if (!reading.is_awaited)
      context_.send(key.first, TellStored{key.second, reading.ask.asker, reading.next});
  }
}

void TailCheck::on_told(const TellStored& told) {
  const auto found = unconfirmed_.find(told.shard);
  if (found == unconfirmed_.end() || told.asker != context_.env.boot) return;
  const size_t full_copies = told.stored >= found->second ? 1 : 0;
  if (is_spare(CopyState::kFailed, full_copies, context_.state().f())) unconfirmed_.erase(found);
}

bool TailCheck::poll() {
  if (owes_answers_) answer_peers();
  if (!context_.log.is_read_only()) return false;
  std::erase_if(unconfirmed_, [&](const auto& item) {
    const auto [shard, ordered] = item;
    return !context_.state().shard(shard).has_replica(context_.env.self) || stored(shard) >= ordered;
  });
  if (unconfirmed_.empty()) {
    problem_.clear();
    context_.log.allow_writes();
    return true;
  }
  if (context_.due(ask_at_)) ask_peers();
  if (context_.due(overdue_at_)) {
    const std::string problem =
        text("its log lacks ordered entries of shard ", unconfirmed_.begin()->first,
             ", and no peer has read them back. They may be in a damaged or missing file, so it writes "
             "nothing: start that shard's other replicas, or put the file back and restart this node");
    if (std::exchange(problem_, problem) != problem) context_.env.log(Severity::kWarning, problem_);
    overdue_at_ = context_.env.now + kOverdueAfter;
  }
  return false;
}

// How many ordered entries the log has. Its length may count dead batches, whose successors are what was
// lost. But a log takes a batch only on top of live ones, so it is right up to where its last batch's epoch
// ended.
std::optional<Offset> TailCheck::stored(ShardId shard) {
  const ShardState& ordering = context_.state().shard(shard);
  const Span span = context_.log.span(shard);
  const std::optional<Epoch> epoch = span.begin == span.end ? ordering.epoch : context_.log.last_epoch(shard);
  if (!epoch) return std::nullopt;
  return std::min({context_.log.durable(shard), ordering.end_of(*epoch), ordering.ordered.length});
}

void TailCheck::ask_peers() {
  for (const auto& [shard, ordered] : unconfirmed_) {
    const std::optional<Offset> lacks_from = stored(shard);
    if (!lacks_from) continue;
    for (const Address peer : context_.state().shard(shard).replicas) {
      if (peer != context_.env.self)
        context_.send(peer, AskStored{shard, context_.env.boot, *lacks_from, doubtful_bytes_});
    }
  }
  context_.wake_at(ask_at_ = context_.env.now + doubled(kFirstAskGap, rounds_++, kAskGapDoublings));
}

}  // namespace metalog::storage
