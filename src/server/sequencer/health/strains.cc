#include "server/sequencer/health/strains.h"

#include <cmath>

namespace metalog {
namespace {

constexpr Duration kFreshFor = 5 * wire::kStrainInterval;
constexpr uint8_t kLeastDelayedPercent = 33;
constexpr double kWeightOfTheNewest = 0.2;

}  // namespace

void Strains::note(const wire::Strain& strain) {
  const Time now = clock_.now();
  const auto cost_per_second = static_cast<double>(strain.cost_per_second);
  if (find(strain.loop) == nullptr) loops_[strain.loop] = {.cost_per_second = cost_per_second};
  Lately& lately = loops_.at(strain.loop);
  lately.newest = strain;
  lately.at = now;
  lately.cost_per_second = std::lerp(lately.cost_per_second, cost_per_second, kWeightOfTheNewest);
  lately.delayed_percent = std::lerp(lately.delayed_percent, strain.delayed_percent, kWeightOfTheNewest);
  if (lately.delayed_percent < kLeastDelayedPercent) lately.at_ease = now;
}

const Strains::Lately* Strains::find(Address loop) const {
  const auto found = loops_.find(loop);
  return found != loops_.end() && clock_.now() - found->second.at <= kFreshFor ? &found->second : nullptr;
}

bool Strains::is_strained(Address loop) const {
  const Lately* lately = find(loop);
  return lately != nullptr && lately->newest.delayed_percent >= kLeastDelayedPercent;
}

Duration Strains::full_for(Address loop) const {
  const Lately* lately = find(loop);
  return lately == nullptr ? 0s : lately->at - lately->at_ease;
}

double Strains::capacity(Address loop) const {
  const Lately* lately = find(loop);
  return lately == nullptr ? 0 : lately->cost_per_second;
}

}  // namespace metalog
