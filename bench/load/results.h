// What a thread, a process or a whole run measured. Results merge without loss.
#pragma once

#include <string>
#include <vector>

#include "bench/load/histogram.h"
#include "common/base/result.h"

namespace metalog::bench {

inline constexpr Duration kTick = 100ms;
inline constexpr Duration kLateAfter = 250ms;
// The deep rate keeps 99 of 100 cold resumes within this.
inline constexpr Duration kSlowResumeAfter = 50ms;

struct Latencies {
  void merge(const Latencies& other);

  Histogram append;
  Histogram spanning_append;  // Its tags live on more than one shard.
  Histogram read;
  Histogram step;
  Histogram cold_resume;
};

// The work that began in one stretch of the run.
struct Window {
  void merge(const Window& other);
  Latencies all() const;

  Latencies focus;  // It touched one of the shards in focus.
  Latencies rest;
};

// The work that ended in one tick.
struct TickCounts {
  void merge(const TickCounts& other);

  uint64_t steps = 0;
  uint64_t errors = 0;
  uint64_t worst_append_us = 0;
  uint64_t worst_read_us = 0;
  uint64_t worst_focus_us = 0;
  uint64_t worst_rest_us = 0;
  uint64_t arrivals = 0;  // The steps of an open loop that were due in this tick,
  uint64_t timely = 0;    // and how many of them succeeded without being late.
};

struct NamedCount {
  std::string name;
  uint64_t value = 0;
};

void add_to(std::vector<NamedCount>& counts, std::string_view name, uint64_t value);

// Each merges by addition.
struct Totals {
  uint64_t steps = 0;    // That ended in the measured time.
  uint64_t records = 0;  // Read in the measured time.
  uint64_t slow_cold_resumes = 0;
  uint64_t wrong_answers = 0;
  uint64_t shed = 0;  // Arrivals that found no function.
  uint64_t retries = 0;
  uint64_t resends = 0;
  uint64_t stale_conditions = 0;
  uint64_t duplicates_on_first_send = 0;
  uint64_t shipments_retired = 0;  // Early, because trimming was about to reach them.
  uint64_t unchecked_steps = 0;    // Stuck for so long that trimming may have overtaken them.
  uint64_t handoffs = 0;           // Shipments that came from another process.
  uint64_t functions = 0;
  uint64_t threads = 0;
  uint64_t processes = 0;
  uint64_t offered_per_s = 0;
  uint64_t generator_cpu_us = 0;
  uint64_t nodes_measured = 0;
  uint64_t nodes_unmeasured = 0;
  uint64_t counted_disk_reads = 0;  // By the storage nodes' own metrics.
};

struct DiskUse {
  DiskUse since(const DiskUse& earlier) const {
    return {reads - earlier.reads, read_bytes - earlier.read_bytes, writes - earlier.writes,
            written_bytes - earlier.written_bytes};
  }

  uint64_t reads = 0;
  uint64_t read_bytes = 0;
  uint64_t writes = 0;
  uint64_t written_bytes = 0;
};

// Results merge only if these are equal.
struct RunIdentity {
  bool operator==(const RunIdentity&) const = default;

  std::string job;
  uint64_t start_unix_ms = 0;  // Of the measured time.
  uint64_t window_ns = 0;
  uint64_t round_trip_us = 0;
  uint64_t processes = 1;
  bool has_focus = false;
};

struct Results {
  Status merge(const Results& other);
  void note_wrong_answer(std::string description);
  uint64_t error_count() const;

  Status save(const std::string& path) const;
  static Result<Results> load(const std::string& path);

  RunIdentity identity;
  std::vector<uint64_t> process_indexes;
  uint64_t duration_ns = 0;
  Totals totals;
  std::vector<Window> windows;
  std::vector<TickCounts> timeline;
  std::vector<NamedCount> errors;         // By error name.
  std::vector<NamedCount> server_cpu_us;  // By role.
  std::vector<NamedCount> loop_busy_us;   // By node and loop.
  std::optional<DiskUse> disk;            // Only one process of a run measures it.
  std::vector<std::string> wrong_examples;
  std::string first_error;
};

}  // namespace metalog::bench
