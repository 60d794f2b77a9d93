// Reads from a workflow's history which calls of its steps may be using places under a limit.
#pragma once

#include <set>

#include "server/workflows/base/context.h"
#include "server/workflows/history/run_trace.h"

namespace metalog::dispatcher {

struct LimitedCalls {
  // The open claims that follow one suspension at a limit.
  struct Admission {
    std::string limit;
    uint32_t places = 0;  // It has asked for so many.
    std::vector<RunTrace::Claim> claims;
    uint64_t until_ms = 0;  // By then they have timed out.
  };

  std::map<uint64_t, Admission> admissions;  // By the suspensions' numbers.
  std::set<uint64_t> ended_runs;             // The numbers of the calls whose runs have suspended.
  bool awaits_place = false;                 // Its last suspension names a limit.
  bool has_result = false;
  uint64_t last = 0;  // Its newest record,
  uint64_t last_claim = 0;
  uint64_t lost_before = 0;         // A trim or an erasure may have taken records below this number.
  uint64_t oldest_ms = UINT64_MAX;  // The time of the oldest record that was read.
};

void read_limited_calls(Context& context, const std::string& id, Duration timeout,
                        Callback<LimitedCalls> done);

}  // namespace metalog::dispatcher
