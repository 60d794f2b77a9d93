// What can still be learned of an erased tag. Its reads fail just past the erased record that they meet, and
// a read by request ID still finds its record. Each of these gives a record's number, or else zero.
#pragma once

#include "server/workflows/base/log.h"

namespace metalog::dispatcher {

// The record with this request ID, if it is erased.
void find_erased(Log& log, const std::string& tag, std::string_view id, const Callback<uint64_t>& done);
// A record which shows that the cluster ran the tag as a workflow: its start, for which the shard names
// the oldest record once a trim has taken it. A hold from before 0.4.0 doesn't remember a start, so then it
// is the last suspension or failure. That takes five reads for each later record.
void find_erased_workflow(Log& log, const std::string& tag, const Callback<uint64_t>& done);

}  // namespace metalog::dispatcher
