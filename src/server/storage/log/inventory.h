// Compares the log's folder with the segments that it should have. These calls block.
#pragma once

#include <vector>

#include "common/actor/disk.h"
#include "server/storage/log/format.h"

namespace metalog::wal {

struct Inventory {
  bool has_drafts = false;
  std::vector<Segment> missing;     // In the log's order.
  std::vector<SegmentId> uncopied;  // They are sealed, and no file has a copy of their table.
  std::vector<std::string> strays;  // Copies of tables, and mended parts, that no segment needs.
  std::vector<FileId> unlisted;     // Spares, and files that were put back too late.
};

// `names` is sorted.
Inventory take_inventory(const std::vector<std::string>& names, const std::vector<Segment>& segments);
Status remove_strays(Disk& disk, const Inventory& inventory);
// Those whose headers name a segment before `end`.
Status remove_unlisted_below(Disk& disk, ClusterId cluster, const Inventory& inventory, SegmentId end);
Status remove_if_present(Disk& disk, const std::string& name);

}  // namespace metalog::wal
