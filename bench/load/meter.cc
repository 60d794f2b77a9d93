#include "bench/load/meter.h"

namespace metalog::bench {
namespace {

template <class T>
T& grown_to(std::vector<T>& items, size_t index) {
  if (index >= items.size()) items.resize(index + 1);
  return items[index];
}

void raise(uint64_t& worst, uint64_t value) { worst = std::max(worst, value); }

}  // namespace

Latencies& Meter::latencies_of(const Timing& span) {
  Window& window = grown_to(results_.windows, (span.began - plan_.begin) / window_);
  return span.in_focus ? window.focus : window.rest;
}

TickCounts& Meter::tick_at(Time time) { return grown_to(results_.timeline, (time - plan_.begin) / kTick); }

// Latency goes by when work began, so that what is still stuck at the end of the run counts too.
[[gnu::flatten]] void Meter::note_operation(Work work, const Timing& span) {
  if (span.ended < plan_.begin) return;
  const Duration wait = span.ended - span.began;
  TickCounts& tick = tick_at(span.ended);
  raise(work == Work::kRead ? tick.worst_read_us : tick.worst_append_us, wait / 1us);
  raise(span.in_focus ? tick.worst_focus_us : tick.worst_rest_us, wait / 1us);
  if (!is_measured(span.began)) return;
  Latencies& latencies = latencies_of(span);
  Histogram& append = work == Work::kSpanningAppend ? latencies.spanning_append : latencies.append;
  (work == Work::kRead ? latencies.read : append).add(wait);
}

void Meter::note_arrival(Time due) {
  if (is_measured(due)) ++tick_at(due).arrivals;
}

void Meter::note_step(const Timing& span) {
  if (is_measured(span.began)) {
    latencies_of(span).step.add(span.ended - span.began);
    if (span.ended - span.began <= kLateAfter) ++tick_at(span.began).timely;
  }
  if (span.ended >= plan_.begin) ++tick_at(span.ended).steps;
  if (!is_measured(span.ended)) return;
  ++results_.totals.steps;
  results_.duration_ns = (span.ended - plan_.begin).count();
}

void Meter::note_cold_resume(const Timing& span) {
  if (!is_measured(span.began)) return;
  latencies_of(span).cold_resume.add(span.ended - span.began);
  if (span.ended - span.began > kSlowResumeAfter) ++results_.totals.slow_cold_resumes;
}

void Meter::note_records(size_t count, Time now) {
  if (is_measured(now)) results_.totals.records += count;
}

void Meter::note_error(const client::Error& error, Time now) {
  add_to(results_.errors, name_of(error.code), 1);
  if (results_.first_error.empty()) results_.first_error = describe(error);
  if (now >= plan_.begin) ++tick_at(now).errors;
}

}  // namespace metalog::bench
