#include "server/sequencer/placement/shard_weights.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace metalog {
namespace {

constexpr Duration kPeriod = 1s;
// A shard costs about this much just by being there, and smaller rates differ by chance.
constexpr double kLeastEntriesPerSecond = 500;

// The mean's part keeps the quiet shards, and so their stored records, from counting for nothing.
double ordinary_rate(std::vector<double> rates) {
  const double mean = std::accumulate(rates.begin(), rates.end(), 0.0) / static_cast<double>(rates.size());
  const auto median = rates.begin() + (std::ssize(rates) - 1) / 2;
  std::ranges::nth_element(rates, median);
  return std::max({*median, mean / 2, kLeastEntriesPerSecond});
}

bool fits(int weight, double exact) { return std::abs(exact - weight) <= 0.5 + weight / 8.0; }

}  // namespace

ShardWeights::ShardWeights(const State& tip, Duration patience, Time now)
    : tip_(tip), patience_(patience), period_began_(now), measured_at_(now) {
  for (ShardId id = 0; id < tip.shard_count(); ++id) shards_.push_back({tip.shard(id).ordered.length});
}

std::vector<double> ShardWeights::measure(Time now) const {
  const std::chrono::duration<double> passed = now - period_began_;
  std::vector<double> rates(shards_.size());
  for (ShardId id = 0; id < tip_.shard_count(); ++id)
    rates[id] = static_cast<double>(tip_.shard(id).ordered.length - shards_[id].length) / passed.count();
  const double ordinary = ordinary_rate(rates);
  for (double& rate : rates) rate = std::max(rate / ordinary, 1.0);
  return rates;
}

void ShardWeights::observe(Time now) {
  if (now - measured_at_ < kPeriod) return;
  measured_at_ = now;
  const std::vector<double> exact = measure(now);
  if (!are_measured_ && now - period_began_ < patience_ / 10 && !fits(1, std::ranges::max(exact))) return;
  for (ShardId id = 0; id < tip_.shard_count(); ++id) {
    Shard& shard = shards_[id];
    shard.length = tip_.shard(id).ordered.length;
    if (!fits(shard.weight, exact[id])) {
      if (are_measured_ && now - shard.fitted_at < patience_) continue;
      shard.weight = static_cast<int>(std::lround(exact[id]));
    }
    shard.fitted_at = now;
  }
  period_began_ = now;
  are_measured_ = true;
}

}  // namespace metalog
