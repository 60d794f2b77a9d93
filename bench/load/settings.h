// What a benchmark run is asked to do. docs/benchmark.md explains each setting.
#pragma once

#include <string>
#include <vector>

#include "bench/load/spread.h"
#include "common/base/types.h"
#include "metalog/types.h"

namespace metalog::bench {

enum class JobKind : uint8_t { kSteps, kSimple, kFill, kReplay, kScan, kWaiters, kHotTag, kAge, kResume };

// Counts and rates are for this process alone.
struct Settings {
  // As a program's do, after the client's timeout. Otherwise they are retried until the run has ended.
  bool calls_may_fail() const { return burst_rate > 0 || until_signal || job == JobKind::kResume; }
  // Its shipments outlive the run. They are held to their end, so the cluster may trim as it likes.
  bool is_deep() const { return !shipments_path.empty(); }

  JobKind job = JobKind::kSteps;
  client::Options client;              // Its endpoints are the engines beside this process.
  std::vector<std::string> fallbacks;  // Other engines, for failover and for appends that are sent again.

  uint64_t functions = 1000;
  uint64_t max_functions = 0;  // In an open loop. Zero means a second's arrivals.
  double rate = 0;             // Steps a second. Zero means a closed loop.
  double burst_rate = 0;       // Replaces `rate` for a while.
  double burst_at_seconds = 0;
  double burst_seconds = 0;
  double seconds = 10;
  bool until_signal = false;  // An open loop then lasts until SIGINT or SIGTERM.
  double warmup_seconds = 1;
  uint64_t threads = 0;  // Zero chooses by the load.
  uint64_t seed = 1;
  bool sticky = false;
  uint64_t connections = 1;  // At least so many.
  bool connection_per_function = false;
  bool overlap = false;  // A step sends its reads beside its append, which is then always conditional.

  uint64_t live = 0;  // Shipments. Zero means those of the file, or else ten for each function.
  std::string shipments_path;
  Spread lengths = Spread::kLogNormal;  // Of shipments.
  Spread paces = Spread::kFixed;        // How long a shipment waits between its steps, on average.
  Spread sizes = Spread::kFixed;        // Of records.
  // The share of steps that begin with a cold resume. There are then no other replays.
  std::optional<double> cold_fraction;
  uint64_t cold_after_records = 0;  // A shipment is cold once the log has grown by so many since its use.
  uint64_t wake_steps = 0;          // If set, a function replays its shipment and then takes so many steps.
  bool ages_with_reads = false;     // Each step of an ageing then reads what is new.
  uint64_t least_records = 1;       // Of the shipments that are resumed by themselves.
  uint64_t most_records = UINT64_MAX;

  uint64_t record_bytes = 256;
  double conditional_fraction = 0.2;
  double several_tag_fraction = 0.02;
  double resend_fraction = 0.01;
  double stale_fraction = 0.001;
  double write_fraction = 0.001;  // Of the hot tag's steps.

  bool hold = false;              // Each shipment holds its tag from its first record to its last.
  double waiting_fraction = 0.1;  // Of those, this share stays held.
  double trim_keep_seconds = 0;   // Zero means no trimming.
  bool cluster_trims = false;     // Its retention does that trimming, so the benchmark need not.

  // The data set of fill, replay and the hot tag.
  std::string name = "default";
  uint64_t records = 100'000;  // Also the steps of an ageing.
  uint64_t records_per_tag = 20;
  bool common_tag = false;
  uint64_t replays = 0;  // Zero means each tag once.
  uint64_t after = 0;    // Where a scan starts.
  std::optional<uint64_t> upto;
  std::string prefix;
  client::Share share;

  double window_seconds = 10;
  double round_trip_ms = 0;
  std::vector<ShardId> focus_shards;
  std::string history_path;
  uint64_t history_sample = 1;

  std::vector<std::string> generators;  // The host:port of every process of the run, if there are several.
  uint64_t index = 0;                   // This one's place among them.
  std::string listen;                   // If not its own entry.
  double start_at_unix_seconds = 0;     // Zero means now.
};

// The others end when their work is done.
inline bool is_timed(JobKind job) {
  using enum JobKind;
  return job != kFill && job != kReplay && job != kScan && job != kAge && job != kResume;
}

inline Duration from_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e9)); }
inline double to_seconds(Duration duration) { return static_cast<double>(duration.count()) / 1e9; }

}  // namespace metalog::bench
