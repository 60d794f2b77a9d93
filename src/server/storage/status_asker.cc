#include "server/storage/status_asker.h"

#include <algorithm>

namespace metalog::storage {
namespace {

constexpr Duration kAskInterval = 200ms;

}  // namespace

size_t full_copies(const wire::ShardStatus& shard) {
  return std::ranges::count_if(
      shard.replicas, [](const wire::ReplicaStatus& replica) { return replica.healthy && replica.lag == 0; });
}

std::optional<wire::ClusterStatus> StatusAsker::status_in(const wire::AdminReply& reply) const {
  if (reply.token != static_cast<uint64_t>(env_.boot) || reply.error) return std::nullopt;
  auto status = decode<wire::ClusterStatus>(reply.result);
  return status && status->index >= since_ ? status : std::nullopt;
}

Time StatusAsker::poll() {
  if (env_.now < ask_at_) return ask_at_;
  const std::string command = encoded(wire::Command{wire::StatusCommand{}});
  for (const Address sequencer : feed_.upstream().sequencers()) {
    env_.send(sequencer, wire::AdminRequest{static_cast<uint64_t>(env_.boot), command});
  }
  return ask_at_ = env_.now + kAskInterval + env_.frames.timeout(feed_.upstream().leader());
}

}  // namespace metalog::storage
