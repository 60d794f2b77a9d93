// How long requests of one kind took in an engine, as a histogram for Prometheus.
#pragma once

#include <array>
#include <bit>

#include "common/actor/actor.h"

namespace metalog::engine {

class Latencies {
 public:
  void add(Duration took) {
    const auto steps = static_cast<uint64_t>(std::max(took - 1ns, 0ns) / kFirstBound);
    ++counts_[std::min<size_t>(std::bit_width(steps), counts_.size() - 1)];
    sum_ += took;
  }

  void describe(Health& health, const char* name, const char* help) const {
    using enum Metric::Kind;
    const auto seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
    double count = 0;
    for (size_t i = 0; i < counts_.size(); ++i) {
      const double bound =
          i + 1 < counts_.size() ? seconds(kFirstBound * (1 << i)) : std::numeric_limits<double>::infinity();
      health.metrics.push_back({name, help, kBucket, count += static_cast<double>(counts_[i]), bound});
    }
    health.metrics.push_back({name, help, kSum, seconds(sum_)});
    health.metrics.push_back({name, help, kCount, count});
  }

 private:
  static constexpr Duration kFirstBound = 125us;  // Each further bucket's is twice the last.

  std::array<uint64_t, 18> counts_{};
  Duration sum_{};
};

}  // namespace metalog::engine
