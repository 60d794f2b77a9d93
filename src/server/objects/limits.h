// The limits of keys, queues and locks. docs/limits.md repeats them.
#pragma once

#include "common/base/buffer.h"
#include "common/wire/object_ids.h"
#include "server/objects/call.h"

namespace metalog::objects {

// A queue's name leaves room for the endings of its other tags.
inline constexpr size_t kMaxNameBytes = 230;
inline constexpr size_t kMaxOperationIdBytes = 120;
inline constexpr size_t kMaxReducerBytes = 120;
// For a state, an operation, an answer and a job.
inline constexpr size_t kMaxValueBytes = 64 * kKiB;
inline constexpr size_t kMaxValueLevels = 100;
inline constexpr size_t kMaxKeys = 32;
inline constexpr size_t kMaxTurnOperations = 500;
inline constexpr size_t kMaxJobsInACall = 100;
// Those that are leased or due again, or await a retry and aren't parked. Later jobs wait behind them.
inline constexpr size_t kMaxOpenJobs = 4096;
// The same, in each lane of jobs that were put with a delay.
inline constexpr size_t kMaxOpenDelayedJobs = 1024;
inline constexpr uint32_t kMaxDelaySeconds = 30 * 24 * 3600;

std::optional<Error> fault_in_name(Bytes name);
std::optional<Error> fault_in_queue_name(Bytes name);
std::optional<Error> fault_in_id(Bytes id);
// It must be JSON, within the limits. `what` names it for a person.
std::optional<Error> fault_in_value(const char* what, Bytes value);
std::optional<Error> first_of(std::initializer_list<std::optional<Error>> faults);
// For two that have no fault. Spacing and the order of members don't count.
bool is_same_value(Bytes first, Bytes second);

}  // namespace metalog::objects
