#include "server/workflows/base/late_starts.h"

#include <algorithm>

#include "common/base/json_view.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kFirstPatience = 1s;
constexpr int64_t kGrowth = 4;
constexpr int64_t kLargestFactor = 1024;
constexpr Duration kMemory = 10min;

}  // namespace

Duration LateStarts::patience(Duration gateways_wait, Time now) const {
  return std::min(gateways_wait, kFirstPatience) * factor(now);
}

void LateStarts::on_revoked(uint64_t call, Time deadline, Time now) {
  while (!revoked_.empty() && revoked_.begin()->second < now) revoked_.erase(revoked_.begin());
  revoked_[call] = deadline;
}

// The other calls were given up with the same patience, so they tell nothing new.
void LateStarts::on_suspension(Bytes data, Time now) {
  if (revoked_.empty() || !revoked_.contains(json::View::of(data)["call"].count())) return;
  revoked_.clear();
  factor_ = std::min(factor(now) * kGrowth, kLargestFactor);
  forget_at_ = now + kMemory;
}

}  // namespace metalog::dispatcher
