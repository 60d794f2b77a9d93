// Files one thread's measurements into its Results.
#pragma once

#include "bench/load/plan.h"
#include "bench/load/results.h"

namespace metalog::bench {

enum class Work : uint8_t { kAppend, kSpanningAppend, kRead };

struct Timing {
  Time began;
  Time ended;
  bool in_focus = false;
};

class Meter {
 public:
  explicit Meter(const Plan& plan) : plan_(plan), window_(from_seconds(plan.settings.window_seconds)) {}

  void note_operation(Work work, const Timing& span);
  void note_arrival(Time due);
  void note_step(const Timing& span);
  void note_cold_resume(const Timing& span);
  void note_records(size_t count, Time now);
  void note_error(const client::Error& error, Time now);

  Results& results() { return results_; }

 private:
  bool is_measured(Time time) const { return time >= plan_.begin && time < plan_.end; }
  Latencies& latencies_of(const Timing& span);
  TickCounts& tick_at(Time time);

  const Plan& plan_;
  Duration window_;
  Results results_;
};

}  // namespace metalog::bench
