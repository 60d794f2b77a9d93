#include "server/storage/catch_up/fresh_start.h"

#include "common/base/backoff.h"

namespace metalog::storage {
namespace {

// The loop's other shards may free enough by themselves.
constexpr Duration kPatience = 5s;
constexpr uint32_t kMostDoublings = 9;
constexpr Duration kAskInterval = 2s;

}  // namespace

bool FreshStart::is_stuck() const {
  const Offset end = replica_log_.end().length;
  return context_.log.full() && end == seen_end_ && end < replica_log_.ordering().ordered.length &&
         replica_log_.holds().copied_forward() < context_.state().trims().before;
}

void FreshStart::poll(uint32_t earlier) {
  if (!is_stuck()) {
    seen_end_ = replica_log_.end().length;
    ask_at_ = kNever;
    return offers_.reset();
  }
  if (ask_at_ == kNever) ask_at_ = context_.env.now + doubled(kPatience, earlier, kMostDoublings);
  if (!context_.due(ask_at_)) return;
  offers_.emplace();
  for (const Address peer : replica_log_.ordering().replicas) {
    if (peer != context_.env.self)
      context_.send(peer, Pull{replica_log_.shard(), reclaimer_.base().extent.length, 0});
  }
  context_.wake_at(ask_at_ = context_.env.now + kAskInterval);
}

// A peer names its base only while its held file is sound. Entries past this log's end were ordered without
// it, so f+1 others have synced all that it has.
bool FreshStart::is_offer(const Pulled& pulled) const {
  return offers_ && is_stuck() && pulled.base && pulled.from == reclaimer_.base().extent.length &&
         pulled.base->extent.length <= seen_end_ && pulled.settled > seen_end_ &&
         pulled.base->max_seq >= replica_log_.holds().copied_forward();
}

bool FreshStart::take_offer(Address from) {
  if (replica_log_.ordering().has_replica(from)) offers_->insert(from);
  return offers_->size() > context_.state().f();
}

}  // namespace metalog::storage
