#pragma once

#include <algorithm>

#include "common/actor/actor.h"
#include "common/base/check.h"

namespace metalog {

// The value of a metric that `part` must have.
double metric_of(const auto& part, Bytes name) {
  Health health;
  part.describe(health);
  const auto found = std::ranges::find(health.metrics, name, &Metric::name);
  CHECK(found != health.metrics.end());
  return found->value;
}

}  // namespace metalog
