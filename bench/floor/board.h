// What a run's processes share: its start, its cores and its statistics.
#pragma once

#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <vector>

#include "basics.h"

namespace yardstick {

// Durations, rounded up by at most 1/64.
struct Histogram {
  void add(Nanos duration) {
    const u64 us = std::max<Nanos>(duration, 0) / 1000;
    const int shift = std::max(0, static_cast<int>(std::bit_width(us)) - 7);
    ++counts[shift * 64 + (us >> shift)];
    ++total;
  }
  void merge(const Histogram& other) {
    for (size_t i = 0; i < counts.size(); ++i) counts[i] += other.counts[i];
    total += other.total;
  }
  double ms(double quantile) const {
    u64 seen = 0, i = 0;
    while (i + 1 < counts.size() && (seen += counts[i]) < quantile * total) ++i;
    const int shift = std::max(0, static_cast<int>(i / 64) - 1);
    return ((i - shift * 64 + 1) << shift) / 1000.0;
  }
  std::array<u64, 2048> counts{};
  u64 total = 0;
};

// The only memory that processes share. It starts the run and collects statistics, and carries no request.
struct Board {
  struct Disk {
    Histogram syncs;
    u64 bytes;
  };
  bool measures(Nanos time) const { return time >= begin && time < end; }
  std::atomic<int> ready, next_core, next_disk;
  std::atomic<Nanos> begin, end;
  Disk record_logs[kReplicas * kMaxStreams], cut_logs[kReplicas];
};
inline Board* board;

inline std::vector<int> cores;

// Every thread begins here. It gets a core of its own, if there are enough for all.
inline void settle_thread(const char* name) {
  prctl(PR_SET_NAME, name);
  prctl(PR_SET_TIMERSLACK, 1000);
  if (!opt.pin) return;
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(cores[board->next_core++], &set);
  sched_setaffinity(0, sizeof set, &set);
}

}  // namespace yardstick
