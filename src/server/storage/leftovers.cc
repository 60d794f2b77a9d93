#include "server/storage/leftovers.h"

#include <algorithm>

namespace metalog::storage {
namespace {

constexpr Duration kAskInterval = 200ms;

size_t full_copies(const wire::ShardStatus& shard) {
  return std::ranges::count_if(
      shard.replicas, [](const wire::ReplicaStatus& replica) { return replica.healthy && replica.lag == 0; });
}

}  // namespace

Leftovers::Leftovers(Env& env, const Feed& feed, std::vector<ShardId> unplaced, std::vector<ShardId> outdated)
    : env_(env), feed_(feed), unplaced_(std::move(unplaced)), outdated_(std::move(outdated)) {
  CHECK(!unplaced_.empty() || !outdated_.empty());
  env_.log(Severity::kWarning, problem());
}

bool Leftovers::are_spare(const wire::AdminReply& reply) const {
  // An answer to an earlier boot may be from before the folders were mixed up.
  if (reply.token != static_cast<uint64_t>(env_.boot) || reply.error) return false;
  const auto status = decode<wire::ClusterStatus>(reply.result);
  if (!status) return false;
  const std::vector<wire::ShardStatus>& shards = status->shards;
  const auto is_whole = [&](ShardId id) {
    return id < shards.size() && !shards[id].under_replicated && full_copies(shards[id]) > status->f;
  };
  // This loop is silent, so it isn't among the full copies.
  const auto is_safe_elsewhere = [&](ShardId id) {
    return id < shards.size() &&
           full_copies(shards[id]) >= std::clamp<size_t>(shards[id].replicas.size() - 1, 1, status->f + 1);
  };
  return std::ranges::all_of(unplaced_, is_whole) && std::ranges::all_of(outdated_, is_safe_elsewhere);
}

Time Leftovers::poll() {
  if (env_.now < ask_at_) return ask_at_;
  const std::string command = encoded(wire::Command{wire::StatusCommand{}});
  for (const Address sequencer : feed_.upstream().sequencers()) {
    env_.send(sequencer, wire::AdminRequest{static_cast<uint64_t>(env_.boot), command});
  }
  return ask_at_ = env_.now + kAskInterval + env_.frames.timeout(feed_.upstream().leader());
}

std::string Leftovers::problem() const {
  if (unplaced_.empty()) {
    return text(
        "its copy of shard ", outdated_.front(),
        " has missed erasures: it waits until the other replicas are healthy, and then copies theirs");
  }
  return text(
      "its folder has shard ", unplaced_.front(),
      ", which isn't placed here, and may be another node's folder: it waits until that shard has all "
      "its replicas elsewhere");
}

}  // namespace metalog::storage
