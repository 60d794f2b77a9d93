#include "bench/load/spread.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace metalog::bench {
namespace {

constexpr double kParetoShape = 1.5;
// It makes the mean 1, though the draws are cut off at kMostFactor.
constexpr double kParetoLeast = 0.3416;

double draw_log_normal(Random& random) {
  const double radius = std::sqrt(-2 * std::log(1 - random.fraction()));
  return std::exp(radius * std::cos(2 * std::numbers::pi * random.fraction()) - 0.5);
}

double draw_pareto(Random& random) {
  return kParetoLeast * std::pow(1 - random.fraction(), -1 / kParetoShape);
}

}  // namespace

double draw(Spread spread, Random& random) {
  if (spread == Spread::kFixed) return 1;
  return std::min(spread == Spread::kPareto ? draw_pareto(random) : draw_log_normal(random), kMostFactor);
}

}  // namespace metalog::bench
