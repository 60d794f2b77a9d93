#include "server/runtime/sandbox_clock.h"

#include <sys/mman.h>

#include <atomic>

#include "server/runtime/system.h"

namespace metalog {
namespace {

std::atomic<uint64_t>* skipped = nullptr;

}  // namespace

void begin_sandbox_clock() {
  void* shared = mmap(nullptr, sizeof *skipped, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(shared != MAP_FAILED);
  skipped = new (shared) std::atomic<uint64_t>(0);
}

bool has_sandbox_clock() { return skipped != nullptr; }

uint64_t skipped_ms() { return skipped != nullptr ? skipped->load() : 0; }

void skip_to(uint64_t time_ms) { *skipped += time_ms - std::min(time_ms, unix_time_ms()); }

}  // namespace metalog
