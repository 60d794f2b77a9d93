// Tests a history against the promises of docs/promises.md. It reports only what no correct log could have
// answered. It is sharpest when every record was acknowledged or read, so end a run by reading the whole log.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/result.h"

namespace metalog::history {

enum class Promise : uint8_t {
  kDurable,
  kOneOrder,
  kFreshReads,
  kExactlyOnce,
  kCutOff,
  kDense,
  kConditions,
  kOutcomes,
  kBatches,
  kExactReads,
  kTrim,
  kErasing,
};

std::string_view describe(Promise promise);

struct Breach {
  Promise promise{};
  std::string message;
  std::vector<std::string> evidence;  // The lines that show it, each as "file:line: text".
};

struct CheckResult {
  bool ok() const { return breach_count == 0; }

  uint64_t operations = 0;
  uint64_t unknown_appends = 0;
  uint64_t records = 0;  // Those that were acknowledged or read.
  uint64_t tail = 0;     // The highest sequence number that any answer showed to be taken.
  uint64_t breach_count = 0;
  std::vector<Breach> breaches;  // The first few of each promise.
};

// For a person.
std::string describe(const CheckResult& verdict);

struct Source {
  std::string name;
  std::string_view text;
};

struct CheckOptions {
  bool partial = false;       // As if a source had a `partial` line.
  bool no_past = false;       // Even so, none of its tags was held, trimmed or erased before it began.
  uint64_t clock_error = 0;   // On top of what the sources state.
  uint64_t id_window = 0;     // The cluster's `retention.ids`, in the unit of the sources' times.
  uint64_t finalized_at = 0;  // When an upgrade from 0.4.0 was finalized. Earlier holds follow its rule.
};

// Fails if a source is malformed.
Result<CheckResult> check(std::span<const Source> sources, const CheckOptions& options = {});
Result<CheckResult> check(std::string_view text);

}  // namespace metalog::history
