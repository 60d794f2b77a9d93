// How a quantity varies around its mean.
#pragma once

#include "common/base/random.h"

namespace metalog::bench {

enum class Spread : uint8_t {
  kFixed,
  kLogNormal,  // With a sigma of 1: the median is 0.6 of the mean, and one in a hundred is over 6 times it.
  kPareto,     // With a shape of 1.5, so no variance: one in 1,000 is over 33 times the mean.
};

// No draw is larger.
inline constexpr double kMostFactor = 256;

// A factor whose mean is about 1.
double draw(Spread spread, Random& random);

}  // namespace metalog::bench
