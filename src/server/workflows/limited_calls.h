// Reads from a workflow's history which calls of its steps may be using places under a limit.
#pragma once

#include "server/workflows/context.h"

namespace metalog::dispatcher {

struct LimitedCalls {
  struct Under {
    uint32_t places = 0;
    uint64_t after = UINT64_MAX;  // Their claims follow this number.
    uint64_t until_ms = 0;        // By then they have timed out.
  };

  std::map<std::string, Under> by_limit;
  bool awaits_place = false;  // Its last suspension names a limit.
  uint64_t last = 0;          // Its newest record.
};

// It does what it can: after an error, it goes by the records that it has got.
void read_limited_calls(Context& context, const std::string& id, Duration timeout,
                        std::function<void(const LimitedCalls&)> done);

}  // namespace metalog::dispatcher
