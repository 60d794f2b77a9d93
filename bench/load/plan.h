// What is settled before a run starts, and shared by its threads.
#pragma once

#include <algorithm>
#include <stop_token>

#include "bench/load/settings.h"
#include "common/base/result.h"
#include "common/wire/tag.h"

namespace metalog::bench {

struct Plan {
  // Checks the settings, and asks the cluster for its ID, its tail and its shards.
  static Result<Plan> make(const Settings& settings);
  // Sets the times below. It comes last, so that no preparation counts as part of the run.
  Status start_clock();

  // For a session that prefers this one of the settings' endpoints. Past the last come the fallbacks.
  client::Options options_from(size_t engine) const;

  uint64_t unix_ns(Time time) const { return start_unix_ns + (time - start).count(); }
  uint64_t unix_ms(Time time) const { return unix_ns(time) / 1'000'000; }
  size_t processes() const { return std::max<size_t>(settings.generators.size(), 1); }

  // Whether this share of the time that trimming keeps has passed since `since_unix_ms`.
  bool has_aged(uint64_t since_unix_ms, double share, Time now) const {
    const auto age_ms = static_cast<int64_t>(unix_ms(now) - since_unix_ms);
    return settings.trim_keep_seconds > 0 &&
           static_cast<double>(age_ms) > share * settings.trim_keep_seconds * 1000;
  }
  // The margin allows for the clocks of several machines.
  bool may_be_trimmed(uint64_t since_unix_ms, Time now) const { return has_aged(since_unix_ms, 0.9, now); }

  // A new cluster deals the slots to its shards in turn.
  size_t shard_of(Bytes tag) const { return slot_of(cluster, tag) % shard_count; }
  bool in_focus(Bytes tag) const {
    const auto& shards = settings.focus_shards;
    return !shards.empty() && std::find(shards.begin(), shards.end(), shard_of(tag)) != shards.end();
  }

  Settings settings;
  std::string run_name;  // The same in every process. It keeps the tags of different runs apart.
  ClusterId cluster{};
  size_t shard_count = kSlots;  // If it is unknown, nearly any two tags are taken to be on different shards.
  uint64_t tail_at_start = 0;
  size_t threads = 1;
  uint64_t start_unix_ns = 0;
  Time start;             // Of the warm-up.
  Time begin;             // Of the measured time.
  Time end;               // kNever for a job that ends when its work is done, or at a signal.
  std::stop_source stop;  // That signal.
};

}  // namespace metalog::bench
