#include "server/node/storage_memory.h"

#include <algorithm>
#include <cstdlib>

#include "server/node/spelling.h"

namespace metalog {
namespace {

// What a loop takes with the sizes in StorageOptions, its buffers included.
constexpr uint64_t kFullShareBytes = 1024 * kMiB;
// Smaller caches would save little beside the buffers.
constexpr uint64_t kLeastShareBytes = kFullShareBytes / 8;
// The index keeps no more in memory than suits this much, and a restart loads it all again.
constexpr uint64_t kMostRecentBytes = 2048 * kMiB;

int64_t storage_loops_beside(const Config& config, const NodeConfig& node) {
  int64_t loops = 0;
  for (const NodeConfig& other : config.nodes) {
    if (other.role == Role::kStorage && machine_key(other.address.host) == machine_key(node.address.host))
      loops += other.loops;
  }
  return std::max<int64_t>(loops, node.loops);
}

}  // namespace

StorageMemory::StorageMemory(const Config& config, const NodeConfig& node, const MachineMemory& machine,
                             std::optional<uint64_t> chosen_share_bytes)
    : options_(config.storage), loops_on_host_(storage_loops_beside(config, node)) {
  const uint64_t share_bytes = chosen_share_bytes.value_or(machine.total_bytes / 2 / loops_on_host_);
  const uint64_t own_bytes = std::clamp(share_bytes, kLeastShareBytes, kFullShareBytes);
  const StorageOptions full;
  // The index takes up to a fifth as much again as the log borrows, and the rest is for held tags and
  // filters.
  if (options_.log.recent_bytes == kAutomatic && share_bytes > own_bytes) {
    most_lent_bytes_ = static_cast<int64_t>(
        std::min((share_bytes - own_bytes) / 2, kMostRecentBytes - full.log.recent_bytes));
  }
  const auto choose = [&](size_t& setting, size_t full_size) {
    if (setting == kAutomatic)
      setting = full_size * (own_bytes / kLeastShareBytes) / (kFullShareBytes / kLeastShareBytes);
  };
  choose(options_.log.recent_bytes, full.log.recent_bytes);
  choose(options_.log.cache_bytes, full.log.cache_bytes);
  choose(options_.pages.memory_bytes, full.pages.memory_bytes);
  choose(options_.index.table_postings, full.index.table_postings);
  choose(options_.index.cache_bytes, full.index.cache_bytes);
  follow(machine);
}

Result<std::shared_ptr<StorageMemory>> StorageMemory::here(const Config& config, const NodeConfig& node) {
  std::optional<uint64_t> chosen_bytes;
  const char* chosen = std::getenv("METALOG_LOOP_MEMORY");  // NOLINT(concurrency-mt-unsafe)
  if (chosen != nullptr && *chosen != '\0') {
    const Result<uint64_t> parsed = parse_quantity(chosen, Unit::kBytes);
    if (!parsed) return Failure{"METALOG_LOOP_MEMORY: " + parsed.failure().message};
    chosen_bytes = *parsed;
  }
  return std::make_shared<StorageMemory>(config, node, read_machine_memory(), chosen_bytes);
}

// A loop may have taken less than it was lent. A shortage then lasts, and each call takes back more.
void StorageMemory::follow(const MachineMemory& machine) {
  const int64_t step_bytes = std::min(machine.spare_bytes / loops_on_host_, most_lent_bytes_);
  lent_bytes_ = std::clamp<int64_t>(lent_bytes_ + step_bytes, 0, most_lent_bytes_);
}

}  // namespace metalog
