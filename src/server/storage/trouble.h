// For work on the disk that is repeated until it succeeds.
#pragma once

#include "common/actor/env.h"
#include "common/base/text.h"

namespace metalog::storage {

// Keeps `problem` set from a failure to the next success, and logs the first failure of a row.
inline void note_outcome(Env& env, const char* work, const Status& status, std::string& problem) {
  if (status) return problem.clear();
  if (!problem.empty()) return;
  problem = text("it can't ", work, ", and keeps trying: ", status.failure().message);
  env.log(Severity::kWarning, problem);
}

}  // namespace metalog::storage
