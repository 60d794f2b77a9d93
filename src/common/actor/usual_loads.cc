#include "common/actor/usual_loads.h"

#include <algorithm>
#include <utility>

namespace metalog {
namespace {

constexpr Duration kPeriod = 50ms;
// A stall and the burst that makes up for it cancel out within this time.
constexpr Duration kRecent = 2s;
constexpr Duration kTimeToBecomeUsual = 500ms;
constexpr Duration kTimeToForget = 10s;
constexpr double kMostTimesTheUsual = 1.5;
// A flood that is being held back is blamed for about a third of its requests.
constexpr double kMostBlamed = 0.125;

}  // namespace

bool UsualLoads::Load::is_steady() const { return recent <= kMostTimesTheUsual * usual; }

void UsualLoads::take_sample(TenantId tenant, size_t cost, Time now) {
  until_sample_ = kRequestsForASample;
  if (now - aged_at_ >= kPeriod) age(now);
  Load& load = loads_[tenant];
  const bool stays_steady = now < rises_until_ && load.is_steady();
  load.recent += static_cast<double>(cost * kRequestsForASample);
  if (stays_steady) load.usual = std::max(load.usual, load.recent);
}

void UsualLoads::expect_rise(Time now) { rises_until_ = now + 2 * kRecent; }

void UsualLoads::count_blame(TenantId tenant, size_t cost) {
  if (const auto found = loads_.find(tenant); found != loads_.end())
    found->second.blamed += static_cast<double>(cost);
}

// A load that is blamed never becomes usual, however long it lasts.
void UsualLoads::age(Time now) {
  const std::chrono::duration<double> passed = now - std::exchange(aged_at_, now);
  const auto left_of = [&](Duration memory) { return std::max(1 - passed / memory, 0.0); };
  for (auto& [tenant, load] : loads_) {
    const bool rises = load.recent > load.usual && load.blamed <= kMostBlamed * load.recent;
    load.usual = rises ? load.recent - (load.recent - load.usual) * left_of(kTimeToBecomeUsual)
                       : load.usual * left_of(kTimeToForget);
    load.recent *= left_of(kRecent);
    load.blamed *= left_of(kRecent);
  }
  erase_if(loads_, [](const auto& entry) { return entry.second.recent + entry.second.usual < 1; });
}

bool UsualLoads::is_steady(TenantId tenant) const {
  const auto found = loads_.find(tenant);
  return found != loads_.end() && found->second.is_steady();
}

}  // namespace metalog
