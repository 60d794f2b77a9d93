#include "server/storage/links/link_router.h"

namespace metalog::storage {
namespace {

// Beyond this, two more copies of the bytes cost more than a write, and hold up the relay's other requests.
constexpr size_t kLargestRidingBytes = 16 * kKiB;
// Racks' engines that ask less often than this leave packets to spare.
constexpr Duration kLongestWaitForEngine = 2ms;
// A slow answer counts in full for this long, and then for half as much each time that this passes.
constexpr Duration kSlownessHalfLife = 1s;
// A longer one has met a pause, which says nothing of the next.
constexpr Duration kLongestRoundTrip = 500ms;

}  // namespace

void LinkRouter::note_asker(Address relay) {
  asker_ = relay;
  asked_at_ = env_.now;
}

bool LinkRouter::may_ride(ShardId shard, size_t size_bytes) const {
  const Upstream& upstream = feed_.upstream();
  const State& state = feed_.state();
  const bool has_relay = upstream.in_large_cluster() && upstream.through_relay() && upstream.connected();
  return (has_relay || (role_of(asker_) == Role::kEngine && env_.now < asked_at_ + kLongestWaitForEngine)) &&
         size_bytes <= kLargestRidingBytes && shard < state.shard_count() &&
         !state.shard(shard).has_replica(env_.self);
}

Time LinkRouter::poll() {
  if (waiting_.empty()) return kNever;
  const bool is_asked = asked_at_ == env_.now;
  const bool by_asker = is_asked || role_of(asker_) == Role::kEngine;
  const Address carrier = by_asker ? asker_ : feed_.upstream().current();
  const Time ready = by_asker ? asked_at_ + kLongestWaitForEngine : env_.frames.ready_at(carrier);
  if (!is_asked && env_.now < ready) return ready;
  if (by_asker || role_of(carrier) == Role::kRelay) env_.outbox.stream_to(carrier).append(waiting_.view());
  waiting_.clear();
  return kNever;
}

Duration LinkRouter::slowest_round_trip() const {
  return slowest_ / (int64_t{1} << std::min<int64_t>((env_.now - slowest_at_) / kSlownessHalfLife, 32));
}

void LinkRouter::note_answer(wire::Timestamp sent) {
  const Duration round_trip = std::min(sent.age(env_.now), kLongestRoundTrip);
  if (round_trip < slowest_round_trip()) return;
  slowest_ = round_trip;
  slowest_at_ = env_.now;
}

// Frames show only the first of the four hops, and nothing of the queue at a busy shard. If that were taken
// for a loss, every loop would open a connection to it, and make it busier still.
Duration LinkRouter::timeout(Address to, Way way) const {
  if (way == Way::kDirect) return env_.frames.timeout(to);
  return std::max(env_.frames.timeout(to) + 2 * env_.frames.timeout(feed_.upstream().current()),
                  2 * slowest_round_trip());
}

}  // namespace metalog::storage
