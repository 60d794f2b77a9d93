// The switches of a run, and the sizes that are fixed.
#pragma once

#include <string>

namespace yardstick {

struct Options {
  std::string dir = ".";
  // The load. A shipment of `retire_ms` takes no more steps, as under `metalog bench --trim 3`.
  long functions = 24000, rate = 0, warmup = 4, seconds = 5, seed = 1, retire_ms = 2100;
  long threads = 8, engines = 5;  // The generator's threads, and the engines.
  long loops = 2, logs = 2;       // On each storage node. It can have up to 3 logs for each loop.
  long pace_us = 300, sequencer_pace_us = 200,
       write_gap_us = 0;  // From one turn's or write's start to the next.
  long cuts_in_flight = 1, pin = 1, tcp = 0, prefetch = 1, huge_pages = 1;
  long write_kib = 512;      // A write ends after about this much.
  long followers_index = 0;  // Followers decode and index every record too.
  // Bounds only, since less than this breaks a promise. A `disk` of 1 never flushes, and one of 0 never
  // writes.
  long runs = 1, barriers = 1, disk = 2;
};
inline Options opt;

inline constexpr size_t kBlock = 4096, kMiB = 1 << 20;
inline constexpr int kReplicas = 3, kMaxStreams = 12;
inline constexpr size_t kNodeBytes = 3072 * kMiB;  // A storage node's rings in memory, and its file.
inline constexpr size_t kMaxLag = 32 * kMiB;       // How far the slowest replica or disk may trail.
inline int stream_count() { return kReplicas * opt.loops; }

}  // namespace yardstick
