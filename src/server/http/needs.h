// What a call takes from its tenant's share before its handler runs.
#pragma once

#include "server/http/exchange.h"
#include "server/http/query.h"

namespace metalog::http {

// Each has its own memory, so lists that wait for a shard, or commits that wait for a quota, hold up no other
// kind.
enum class Work : uint8_t { kReadingKeys, kCommitting, kOnWorkflows, kListing };

struct Needs {
  // Its handler works under the dispatchers' session, which no quota counts.
  bool charge = false;
  // About the most that its handler keeps while it waits for further reads.
  size_t gathered_bytes = 0;
  Work work = Work::kOnWorkflows;
};

// A path that it doesn't know needs as much as any.
Needs needs_of(const Request& request, const QueryString& query);

}  // namespace metalog::http
