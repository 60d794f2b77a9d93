#include "server/storage/catch_up/mender.h"

#include "server/storage/catch_up/puller.h"

namespace metalog::storage {
namespace {

constexpr size_t kPageBytes = 256 * kKiB;

}  // namespace

std::optional<Damage> Mender::damage_from(Offset from, size_t enough_bytes) const {
  if (replica_log_.end().length == Offset() && lacks_markers())
    return Damage{context_.log.span(replica_log_.shard()).begin, 1};
  if (!context_.log.has_damage()) return std::nullopt;
  return context_.log.next_damage(replica_log_.shard(), std::max(from, reclaimer_.base().extent.length),
                                  enough_bytes);
}

Offset Mender::ordered_here() const {
  return std::min(context_.log.span(replica_log_.shard()).end, replica_log_.ordering().ordered.length);
}

bool Mender::is_trimmed_elsewhere(CopyState copy) const {
  const Offset loaded = replica_log_.end().length;
  const size_t copies = std::ranges::count_if(bases_, [&](const auto& peer) { return peer.second > loaded; });
  return is_spare(copy, copies, context_.state().f());
}

void Mender::on_pulled(Address from, const Pulled& pulled) {
  if (!context_.log.has_damage()) return;
  if (pulled.base && pulled.settled >= ordered_here()) bases_[from] = pulled.base->extent.length;
  bool useful = false;
  for (const Batch& batch : usable_batches(context_, pulled)) {
    // The log takes it only in place of a batch with the same epoch and offset, so nobody need vouch for it.
    const std::optional<Damage> damage = damage_from(batch.first, 0);
    if (!damage || damage->first != batch.first || !context_.may_write_redacted(batch)) continue;
    std::string redacted;
    useful |= context_.log.repair(context_.redactor().clean(batch, redacted));
    context_.counters.pulled_bytes += batch.entries.size();
  }
  if (from != peer_ || asked_ != pulled.from) return;
  if (useful) {
    asked_.reset();
    failures_ = 0;
  } else {
    try_next_peer();
  }
  ask_at_ = context_.env.now + pause_after(failures_);
}

void Mender::try_next_peer() {
  if (++failures_ % replica_log_.ordering().replicas.size() == 0) next_ = *asked_ + 1;
  peer_ = next_peer(context_, replica_log_.shard(), peer_);
  asked_.reset();
}

void Mender::poll() {
  const ShardId shard = replica_log_.shard();
  if (!damage_from(Offset(), 0) || replica_log_.ordering().replicas.size() < 2) {
    asked_.reset();
    ask_at_ = {};
    failures_ = 0;
    return;
  }
  if (!context_.due(ask_at_)) return;
  if (asked_) try_next_peer();
  if (const ShardState& ordering = replica_log_.ordering(); !ordering.has_replica(peer_))
    peer_ =
        next_peer(context_, shard, ordering.replicas[context_.env.random.below(ordering.replicas.size())]);
  if (!damage_from(next_, 0)) next_ = {};
  const Damage damage = *damage_from(next_, kPageBytes);
  context_.send(peer_, Pull{shard, damage.first, static_cast<uint32_t>(damage.size_bytes - 1)});
  asked_ = damage.first;
  context_.wake_at(ask_at_ = answer_due(context_, peer_, failures_));
}

}  // namespace metalog::storage
