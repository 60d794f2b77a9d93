#include "storage/leftovers.h"

#include <algorithm>

namespace metalog::storage {
namespace {

constexpr Duration kAskInterval = 200ms;

bool is_whole(const wire::ShardStatus& shard, size_t f) {
  const size_t full_copies = std::ranges::count_if(
      shard.replicas, [](const wire::ReplicaStatus& replica) { return replica.healthy && replica.lag == 0; });
  return !shard.under_replicated && full_copies > f;
}

}  // namespace

Leftovers::Leftovers(Env& env, const Feed& feed, std::vector<ShardId> shards)
    : env_(env), feed_(feed), shards_(std::move(shards)) {
  CHECK(!shards_.empty());
  env_.log(Severity::kWarning, problem());
}

bool Leftovers::are_spare(const wire::AdminReply& reply) const {
  // An answer to an earlier boot may be from before the folders were mixed up.
  if (reply.token != static_cast<uint64_t>(env_.boot) || reply.error) return false;
  const auto status = decode<wire::ClusterStatus>(reply.result);
  return status && std::ranges::all_of(shards_, [&](ShardId id) {
           return id < status->shards.size() && is_whole(status->shards[id], status->f);
         });
}

Time Leftovers::poll() {
  if (env_.now < ask_at_) return ask_at_;
  const std::string command = encoded(wire::Command{wire::StatusCommand{}});
  for (const Address sequencer : feed_.upstream().sequencers()) {
    env_.send(sequencer, wire::AdminRequest{static_cast<uint64_t>(env_.boot), command});
  }
  return ask_at_ = env_.now + kAskInterval;
}

std::string Leftovers::problem() const {
  return text(
      "its folder has shard ", shards_.front(),
      ", which isn't placed here, and may be another node's folder: it waits until that shard has all "
      "its replicas elsewhere");
}

}  // namespace metalog::storage
