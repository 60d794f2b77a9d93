// Counts breaches, and writes out the first few of each promise with the lines that show them.
#pragma once

#include <array>
#include <initializer_list>

#include "checker/history/operation.h"
#include "common/base/text.h"

namespace metalog::history {

class Findings {
 public:
  Findings(std::span<const Source> sources, CheckResult& verdict) : sources_(sources), verdict_(verdict) {}

  template <class... Parts>
  void add(Promise promise, std::initializer_list<LinePosition> places, const Parts&... message) {
    ++verdict_.breach_count;
    if (++counts_[static_cast<size_t>(promise)] <= kShownForEachPromise)
      keep(promise, places, text(message...));
  }

 private:
  static constexpr uint64_t kShownForEachPromise = 3;

  void keep(Promise promise, std::initializer_list<LinePosition> places, std::string message);

  std::span<const Source> sources_;
  CheckResult& verdict_;
  std::array<uint64_t, static_cast<size_t>(Promise::kErasing) + 1> counts_{};
};

}  // namespace metalog::history
