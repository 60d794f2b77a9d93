#include "server/storage/links/link_router.h"

namespace metalog::storage {
namespace {

// Beyond this, two more copies of the bytes cost more than a write, and hold up the relay's other requests.
constexpr size_t kLargestRidingBytes = 16 * kKiB;

}  // namespace

void LinkRouter::note_asker(Address relay) {
  asker_ = relay;
  asked_at_ = env_.now;
}

Address LinkRouter::relay_for(ShardId shard, size_t size_bytes) const {
  const Upstream& upstream = feed_.upstream();
  const State& state = feed_.state();
  if (!upstream.in_large_cluster() || !upstream.through_relay() || !upstream.connected() ||
      size_bytes > kLargestRidingBytes || shard >= state.shard_count() ||
      state.shard(shard).has_replica(env_.self))
    return {};
  return asked_at_ == env_.now ? asker_ : upstream.current();
}

// The relay's hop to its gateway takes about as long as this loop's hop to a relay.
Duration LinkRouter::timeout(Address to, Way way) const {
  const Duration to_relay = way == Way::kRiding ? env_.frames.timeout(feed_.upstream().current()) : 0s;
  return env_.frames.timeout(to) + 2 * to_relay;
}

}  // namespace metalog::storage
