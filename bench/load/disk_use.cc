#include "bench/load/disk_use.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <fstream>
#include <set>

#include "common/base/text.h"

namespace metalog::bench {
namespace {

constexpr uint64_t kSectorBytes = 512;

}  // namespace

std::optional<DiskUse> sample_disks(const std::vector<ServerNode>& nodes) {
  std::set<dev_t> devices;
  for (const ServerNode& node : nodes) {
    if (node.storage_dir.empty()) continue;
    struct stat folder {};
    if (stat(node.storage_dir.c_str(), &folder) != 0) return std::nullopt;
    devices.insert(folder.st_dev);
  }
  if (devices.empty()) return std::nullopt;
  DiskUse use;
  for (const dev_t device : devices) {
    // For reads and then for writes: requests, merged requests, sectors and milliseconds.
    std::array<uint64_t, 8> fields{};
    std::ifstream file(text("/sys/dev/block/", major(device), ':', minor(device), "/stat"));
    for (uint64_t& field : fields) file >> field;
    if (!file) return std::nullopt;
    use.reads += fields[0];
    use.read_bytes += fields[2] * kSectorBytes;
    use.writes += fields[4];
    use.written_bytes += fields[6] * kSectorBytes;
  }
  return use;
}

}  // namespace metalog::bench
