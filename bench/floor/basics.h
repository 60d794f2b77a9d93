// Short names, clocks, memory and hashes.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <string_view>

#include "options.h"

namespace yardstick {

using u8 = uint8_t;
using u16 = uint16_t;
using u32 = uint32_t;
using u64 = uint64_t;
using Nanos = int64_t;
using Bytes = std::string_view;

inline void require(bool holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "floor: %s (last error: %s)\n", what, strerror(errno));
  _exit(2);
}

inline Nanos read_clock(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}
inline timespec to_timespec(Nanos time) { return {time / 1'000'000'000, time % 1'000'000'000}; }
inline void sleep_until(Nanos time) {
  const timespec until = to_timespec(time);
  if (time > read_clock()) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

inline void prefetch(const void* at, size_t size = 1, bool wanted = opt.prefetch) {
  if (!wanted) return;
  const auto begin = reinterpret_cast<uintptr_t>(at);
  for (uintptr_t line = begin & ~uintptr_t{63}; line < begin + size; line += 64) {
    __builtin_prefetch(reinterpret_cast<void*>(line));  // NOLINT(performance-no-int-to-ptr)
    asm volatile("");                                   // Otherwise GCC deletes a loop that only prefetches.
  }
}

// Zeroed memory that is already touched, and never freed.
template <class T>
T* allocate(size_t count) {
  const size_t size = (count * sizeof(T) + 2 * kMiB - 1) / (2 * kMiB) * (2 * kMiB);
  void* at = aligned_alloc(2 * kMiB, size);
  require(at != nullptr, "out of memory");
  if (opt.huge_pages) madvise(at, size, MADV_HUGEPAGE);
  return static_cast<T*>(memset(at, 0, size));
}

inline u64 mix(u64 x) {
  x = (x ^ x >> 32) * 0xd6e8feb86659fd93;
  x = (x ^ x >> 32) * 0xd6e8feb86659fd93;
  return x ^ x >> 32;
}
inline u64 scale(u64 hash, u64 range) { return static_cast<unsigned __int128>(hash) * range >> 64; }

}  // namespace yardstick
