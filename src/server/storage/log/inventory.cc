#include "server/storage/log/inventory.h"

#include <algorithm>
#include <cerrno>
#include <set>

#include "server/storage/log/segment_file.h"

namespace metalog::wal {

Inventory take_inventory(const std::vector<std::string>& names, const std::vector<Segment>& segments) {
  const auto has = [&](FileId file, Bytes prefix) {
    return std::ranges::binary_search(names, file_name(file, prefix));
  };
  Inventory inventory{.has_drafts = std::ranges::count(names, kDraftsFile) > 0};
  std::set<FileId> listed;
  std::set<FileId> missing;
  for (const Segment& segment : segments) {
    listed.insert(segment.file);
    if (segment.sealed() && !has(segment.file, kTablePrefix)) inventory.uncopied.push_back(segment.id);
    if (has(segment.file, kSegmentPrefix)) continue;
    inventory.missing.push_back(segment);
    missing.insert(segment.file);
  }
  for (const std::string& name : names) {
    const auto table = parse_file_name(name, kTablePrefix);
    const auto file = table && !has(*table, kSegmentPrefix) ? table : parse_file_name(name, kMendingPrefix);
    if (file && !missing.contains(*file)) inventory.strays.push_back(name);
    if (const auto own = parse_file_name(name); own && !listed.contains(*own))
      inventory.unlisted.push_back(*own);
  }
  return inventory;
}

Status remove_strays(Disk& disk, const Inventory& inventory) {
  for (const std::string& name : inventory.strays) {
    if (Status status = remove_if_present(disk, name); !status) return status;
  }
  return {};
}

Status remove_unlisted_below(Disk& disk, ClusterId cluster, const Inventory& inventory, SegmentId end) {
  for (const FileId id : inventory.unlisted) {
    auto file = SegmentFile::open(disk, id);
    if (!file) return file.failure();
    const Result<SegmentHeader> header = file->header(cluster);
    if (!header || header->id >= end) continue;
    if (Status status = remove_if_present(disk, file_name(id)); !status) return status;
  }
  return {};
}

Status remove_if_present(Disk& disk, const std::string& name) {
  const Status status = disk.remove(name);
  return status || status.failure().error_number == ENOENT ? Status() : status;
}

}  // namespace metalog::wal
