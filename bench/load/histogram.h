// Durations, counted in buckets that are at most 1/64 wide, so that histograms merge exactly.
#pragma once

#include <vector>

#include "common/base/types.h"

namespace metalog::bench {

struct Histogram {
  void add(Duration duration);
  void merge(const Histogram& other);

  uint64_t count() const;
  // These are zero if it is empty.
  double mean_ms() const;
  double max_ms() const { return static_cast<double>(max_ns) / 1e6; }
  // Rounded up to its bucket's end, so it never flatters.
  double quantile_ms(double fraction) const;

  std::vector<uint64_t> buckets;
  uint64_t sum_us = 0;
  uint64_t max_ns = 0;
};

}  // namespace metalog::bench
