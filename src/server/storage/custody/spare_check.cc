#include "server/storage/custody/spare_check.h"

#include <algorithm>

namespace metalog::storage {
namespace {

constexpr Duration kAskInterval = 200ms;

}  // namespace

const wire::ReplicaStatus* SpareCheck::Answer::own_replica(ShardId shard) const {
  for (const wire::ReplicaStatus& replica : status_.shards.at(shard).replicas) {
    if (replica.node == node_ && replica.loop == loop_) return &replica;
  }
  return nullptr;
}

bool SpareCheck::Answer::is_spare(ShardId shard, CopyState copy) const {
  if (shard >= shard_count()) return false;
  const auto is_full = [](const wire::ReplicaStatus& replica) { return replica.healthy && replica.lag == 0; };
  return metalog::is_spare(copy, std::ranges::count_if(status_.shards[shard].replicas, is_full), status_.f);
}

bool SpareCheck::Answer::has_all_replicas(ShardId shard) const {
  return shard < shard_count() && !status_.shards[shard].under_replicated;
}

std::optional<SpareCheck::Answer> SpareCheck::answer_in(const Message& message) const {
  const auto reply = message.as<wire::AdminReply>();
  if (!reply) return std::nullopt;
  const Member* member = feed_.state().member_at(env_.self);
  if (member == nullptr || reply->token != static_cast<uint64_t>(env_.boot) || reply->error)
    return std::nullopt;
  auto status = decode<wire::ClusterStatus>(reply->result);
  if (!status || status->index < since_ || status->shards.empty()) return std::nullopt;
  return Answer(std::move(*status), member->name, loop_of(env_.self));
}

void SpareCheck::ask_to_register() const {
  const State& state = feed_.state();
  // A metalog that is not in use may have been founded by mistake, and then should stay as it is.
  if (!feed_.connected() || !state.in_use()) return;
  env_.send(feed_.upstream().toward_leader(), wire::Report{.replica = env_.self,
                                                           .boot = boot_,
                                                           .replaces = state.boot_of(env_.self),
                                                           .applied = state.index(),
                                                           .incarnation = state.incarnations().current()});
}

void SpareCheck::ask_for_status() const {
  const std::string command = encoded(wire::Command{wire::StatusCommand{}});
  for (const Address sequencer : feed_.upstream().sequencers()) {
    env_.send(sequencer, wire::AdminRequest{static_cast<uint64_t>(env_.boot), command});
  }
}

Time SpareCheck::poll() {
  if (since_ == MetaIndex::max() && feed_.state().boot_of(env_.self) == boot_) {
    since_ = feed_.state().index();
    ask_at_ = {};
  }
  if (env_.now < ask_at_) return ask_at_;
  since_ == MetaIndex::max() ? ask_to_register() : ask_for_status();
  return ask_at_ = env_.now + kAskInterval + env_.frames.timeout(feed_.upstream().leader());
}

}  // namespace metalog::storage
