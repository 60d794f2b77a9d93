#include "server/node/machine_memory.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <optional>

#include "common/base/types.h"

namespace metalog {
namespace {

// The first version gives a huge number for it.
constexpr int64_t kNoLimit = INT64_MAX / 2;

// The files of the two versions of control groups.
struct GroupFiles {
  const char* controller;  // As in /proc/self/cgroup.
  const char* mount;
  const char* limit;
  const char* usage;
  const char* totals;  // What the names in memory.stat begin with, if they count the groups below too.
};

constexpr std::array<GroupFiles, 3> kGroupFiles{
    {{"::", "/sys/fs/cgroup", "memory.max", "memory.current", ""},
     {"::", "/sys/fs/cgroup", "memory.high", "memory.current", ""},
     {":memory:", "/sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"}}};

// The number after a word of the file, or else the one at its start.
std::optional<int64_t> number_in(const std::string& path, const std::string& key = "") {
  std::ifstream file(path);
  std::string word;
  while (word != key && file >> word) continue;
  int64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

void add_limit(MachineMemory& memory, int64_t total_bytes, int64_t left_bytes) {
  memory.total_bytes = std::min<uint64_t>(memory.total_bytes, total_bytes);
  memory.spare_bytes = std::min(memory.spare_bytes, left_bytes - total_bytes / 4);
}

void add_group(MachineMemory& memory, const std::filesystem::path& group, const GroupFiles& files) {
  const std::optional<int64_t> limit = number_in(group / files.limit);
  if (!limit || *limit >= kNoLimit) return;
  int64_t used_bytes = number_in(group / files.usage).value_or(*limit);
  for (const char* cache : {"active_file", "inactive_file"})
    used_bytes -= number_in(group / "memory.stat", files.totals + std::string(cache)).value_or(0);
  add_limit(memory, *limit, *limit - used_bytes);
}

}  // namespace

MachineMemory read_machine_memory(const std::string& root) {
  constexpr auto kUnit = static_cast<int64_t>(kKiB);
  const std::optional<int64_t> total = number_in(root + "/proc/meminfo", "MemTotal:");
  const std::optional<int64_t> left = number_in(root + "/proc/meminfo", "MemAvailable:");
  MachineMemory memory;
  if (total && left) {
    add_limit(memory, *total * kUnit, *left * kUnit);
  } else {
    memory.spare_bytes = 0;
  }
  std::ifstream groups(root + "/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    for (const GroupFiles& files : kGroupFiles) {
      const size_t at = line.find(files.controller + std::string("/"));
      if (at == std::string::npos) continue;
      // Every group above it limits it too. In a container, its own group may be the topmost that shows.
      std::filesystem::path group = root + files.mount;
      add_group(memory, group, files);
      for (const auto& name : std::filesystem::path(line.substr(line.find('/', at) + 1)))
        add_group(memory, group /= name, files);
    }
  }
  return memory;
}

}  // namespace metalog
