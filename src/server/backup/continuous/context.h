// What the parts of a copier share while it writes to one life. Each part is polled at least once a tick.
#pragma once

#include "server/backup/continuous/continuous.h"
#include "server/backup/continuous/steps.h"
#include "server/ordering/feed.h"

namespace metalog::backup {

struct Periods {
  explicit Periods(const ContinuousOptions& options)
      : tick(options.interval / 10),
        base_check(5 * options.interval),
        recheck(std::min(10 * options.interval, options.keep / 4)),
        upkeep(std::clamp<Duration>(std::min(options.keep / 8, options.sweep_interval), options.interval,
                                    300 * options.interval)) {}

  Duration tick;
  Duration base_check;
  // What it knows of the bucket is good for so long. It is shorter than an object's shortest stay.
  Duration recheck;
  Duration upkeep;
};

struct Context {
  const State& state() const { return feed.state(); }
  uint64_t served_ms() const { return state().served_ms().value_or(0); }
  // Points up to this served time are older than `age`. Empty if none can be.
  std::optional<uint64_t> served_before(Duration age) const;

  Env& env;
  const ContinuousOptions& options;
  const Periods periods;
  Bucket& bucket;
  Feed& feed;
  Shared& shared;
  const Steps& steps;  // As they were a moment ago.
  const Life life;
  uint64_t listed_erasures = 0;  // The life's pages have so many.
  bool wants_point = true;       // Even if the log is unchanged.
  std::string loss;              // If it isn't empty, this life can't go on, and that is why.
};

}  // namespace metalog::backup
