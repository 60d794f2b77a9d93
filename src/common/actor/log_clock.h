// What an engine's actor also offers its driver, which gives out functions' keys by it.
#pragma once

#include "common/base/release.h"

namespace metalog {

class LogClock {
 public:
  virtual ~LogClock() = default;

  virtual ClusterVersion cluster_version() const = 0;
  // That of the last cut, or zero.
  virtual uint64_t log_time_ms() const = 0;
};

}  // namespace metalog
