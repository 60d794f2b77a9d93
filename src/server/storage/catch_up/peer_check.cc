#include "server/storage/catch_up/peer_check.h"

#include "server/storage/catch_up/puller.h"

namespace metalog::storage {
namespace {

constexpr Duration kAskInterval = 50ms;

}  // namespace

bool PeerCheck::may_cut(CopyState copy) {
  const ShardId shard = replica_log_.shard();
  const Offset loaded = replica_log_.end().length;
  const Offset needed = std::min(context_.log.span(shard).end, replica_log_.ordering().ordered.length);
  const size_t copies =
      std::ranges::count_if(settled_, [&](const auto& peer) { return peer.second >= needed; });
  if (needed <= loaded || is_spare(copy, copies, context_.state().f())) return true;
  if (replica_log_.ordering().replicas.size() > 1 && context_.due(ask_at_)) {
    peer_ = next_peer(context_, shard, peer_);
    context_.send(peer_, Pull{shard, loaded, 0});
    context_.wake_at(ask_at_ = context_.env.now + kAskInterval + context_.env.frames.timeout(peer_));
  }
  return false;
}

void PeerCheck::on_pulled(Address from, const Pulled& pulled) {
  if (peer_ != Address() && pulled.from == replica_log_.end().length &&
      (pulled.base || !pulled.batches.empty()))
    settled_[from] = pulled.settled;
}

}  // namespace metalog::storage
