#include "engine/throttle.h"

#include <algorithm>
#include <utility>

namespace metalog::engine {
namespace {

constexpr Duration kTolerableQueue = 15ms;
constexpr Duration kAdjustInterval = 20ms;
constexpr Duration kPeriod = 10s;
// The limit's floor is this for each millisecond of distance. A long way's queues are mostly the network's
// own, and holding requests back doesn't shorten them.
constexpr size_t kLeast = 256;
constexpr Duration kLongestDistance = 16ms;

}  // namespace

void Throttle::observe(Time sent, Time now) {
  const Duration round_trip = now - sent;
  shortest_ = std::min(shortest_, round_trip);
  // The request waited for the end of one turn here, and its answer for the end of another. If those are
  // long it is the engine that is busy, and holding requests back would only leave storage idle.
  const Duration own_delay = 2 * (now - last_turn_);
  // A long way has more hops, each with its own pace and its own ordinary queue.
  ++(round_trip - own_delay - 3 * distance() > kTolerableQueue ? slow_ : quick_);
}

// Only most answers being slow counts. One slow or silent node holds its requests, but the limit then grows
// around them, so other shards' work goes on.
void Throttle::adjust(Time now, size_t active) {
  last_turn_ = now;
  if (now < adjust_at_) return;
  adjust_at_ = now + kAdjustInterval;
  if (slow_ > quick_) {
    const size_t floor = kLeast * std::clamp<Duration>(distance(), 1ms, kLongestDistance) / 1ms;
    limit_ = std::max(std::min(limit_, active) * 7 / 8, floor);
  } else if (active < limit_ / 4) {
    limit_ = std::min(2 * limit_, kOpen);
  } else {
    limit_ = std::min(limit_ + limit_ / 8, kOpen);
  }
  slow_ = quick_ = 0;
  if (now < period_ends_) return;
  period_ends_ = now + kPeriod;
  shortest_before_ = std::exchange(shortest_, Duration::max());
}

}  // namespace metalog::engine
