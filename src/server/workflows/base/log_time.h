// The log's time. Whatever is compared with records' times, or sets a timer, takes "now" from here, since an
// engine's own clock may be wrong.
#pragma once

#include "server/workflows/base/log.h"

namespace metalog::dispatcher {

// Only a record has the log's time, so this appends an empty one. The log must be able to use the
// dispatchers' tags. The value is in Unix milliseconds.
void read_log_time(Log& log, const Callback<uint64_t>& done);

// The time of the first record that follows `date`, so repeats of a call agree on it. If none comes, it
// appends one. Without a date, that is the log's tail.
void read_time_after(Log& log, std::optional<uint64_t> date, const Callback<uint64_t>& done);

}  // namespace metalog::dispatcher
