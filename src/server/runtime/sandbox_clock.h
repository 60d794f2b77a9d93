// The wall clock of a sandbox, which can skip time. Its nodes share it because one process has forked them,
// so no flag or file can give it to another cluster.
#pragma once

#include <cstdint>

namespace metalog {

// For this process, which must have one thread, and for those that it forks.
void begin_sandbox_clock();
bool has_sandbox_clock();
// How far `unix_time_ms` is ahead of the machine's clock.
uint64_t skipped_ms();
// Only one thread may call it.
void skip_to(uint64_t time_ms);

}  // namespace metalog
