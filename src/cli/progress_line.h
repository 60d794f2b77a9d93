// Shows how far a long command has got, on standard error: one line each second on a terminal, and fewer in a
// log.
#pragma once

#include <unistd.h>

#include <iomanip>
#include <iostream>

#include "common/base/text.h"
#include "server/runtime/system.h"

namespace metalog::cli {

inline std::string in_mebibytes(uint64_t bytes) {
  return text(std::fixed, std::setprecision(1), static_cast<double>(bytes) / kMiB, " MiB");
}

class ProgressLine {
 public:
  void show(uint64_t done, uint64_t total, const std::string& detail) {
    if (monotonic_now() < next_) return;
    next_ = monotonic_now() + (isatty(STDERR_FILENO) != 0 ? kInterval : 5 * kInterval);
    std::cerr << text(total == 0 ? 0 : 100 * done / total, "%  ", detail, '\n');
  }

 private:
  // Reports that come once a second must not just miss their turn.
  static constexpr Duration kInterval = 950ms;

  Time next_ = monotonic_now() + kInterval;
};

}  // namespace metalog::cli
