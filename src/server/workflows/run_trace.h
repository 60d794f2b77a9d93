// What a workflow's history shows of a run whose answer no dispatcher will get.
#pragma once

#include <map>

#include "metalog/types.h"

namespace metalog::dispatcher {

struct RunTrace {
  struct Claim {
    std::string name;  // Without its prefix.
    uint64_t seq = 0;
    uint64_t time_ms = 0;
  };

  // The workflow's own records, oldest first.
  void take(const client::Record& record);

  std::map<std::string, Claim> claims;  // The open ones, by step. Those after its end are another run's.
  bool has_failed = false;
  bool has_ended = false;
};

}  // namespace metalog::dispatcher
