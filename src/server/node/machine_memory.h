// How much memory this process may count on.
#pragma once

#include <cstdint>
#include <string>

namespace metalog {

struct MachineMemory {
  // The machine's, or the lowest limit of the process's control groups.
  uint64_t total_bytes = UINT64_MAX;
  // What can be taken before the machine or one of those groups has only a quarter left. The kernel's cache
  // of files counts as left. It is negative if one has less already.
  int64_t spare_bytes = INT64_MAX;
};

// From /proc and /sys under `root`. If they say nothing, there is no limit and nothing to spare.
MachineMemory read_machine_memory(const std::string& root = "");

}  // namespace metalog
