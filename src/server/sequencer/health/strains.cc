#include "server/sequencer/health/strains.h"

#include <algorithm>

namespace metalog {
namespace {

constexpr Duration kFreshFor = 5 * wire::kStrainInterval;
constexpr uint8_t kLeastDelayedPercent = 33;

}  // namespace

bool Strains::note(const wire::Strain& strain) {
  newest_[strain.loop] = {strain, clock_.now()};
  if (strain.delayed_percent < kLeastDelayedPercent) return false;
  erase_if(newest_, [&](const auto& item) { return clock_.now() - item.second.at > kFreshFor; });
  const size_t stronger = std::ranges::count_if(newest_, [&](const auto& item) {
    const wire::Strain& other = item.second.strain;
    return other.cost_per_second > strain.cost_per_second &&
           2 * other.delayed_percent < strain.delayed_percent;
  });
  return 2 * stronger > newest_.size();
}

bool Strains::is_strained(Address loop) const {
  const auto found = newest_.find(loop);
  return found != newest_.end() && clock_.now() - found->second.at <= kFreshFor &&
         found->second.strain.delayed_percent >= kLeastDelayedPercent;
}

}  // namespace metalog
