#include "server/storage/log/table_copy.h"

#include <cerrno>

#include "common/actor/small_file.h"
#include "common/wire/codec.h"
#include "server/storage/log/inventory.h"

namespace metalog::wal {
namespace {

struct TableCopy {
  uint64_t salt = 0;
  uint64_t end = 0;
  Bytes table;
};

// The file is recycled with its segment's, since freeing blocks makes some disks stop for a while.
Status overwrite(Disk& disk, const std::string& name, Bytes bytes) {
  const auto file = disk.open(name, {.create = true});
  if (!file) return file.failure();
  const auto size = (*file)->size();
  if (!size) return size.failure();
  if (Status status = (*file)->write(0, bytes); !status) return status;
  if (Status status = (*file)->sync(); !status) return status;
  return *size == 0 ? disk.sync_folder() : Status();
}

}  // namespace

std::optional<BatchTable> load_table_copy(Disk& disk, ClusterId cluster, const Segment& segment) {
  const Result<std::string> bytes = read_whole_file(disk, file_name(segment.file, kTablePrefix));
  if (!bytes) return std::nullopt;
  const Result<Bytes> content = unwrap(Magic::kTable, cluster, *bytes);
  const auto copy = content ? decode<TableCopy>(*content) : std::nullopt;
  if (!copy || copy->salt != segment.salt || copy->end != segment.end) return std::nullopt;
  return BatchTable::decode(copy->table, segment);
}

Status save_table_copy(Disk& disk, ClusterId cluster, const Segment& segment, const BatchTable& table) {
  const std::string name = file_name(segment.file, kTablePrefix);
  const std::string content = encoded(TableCopy{segment.salt, segment.end, table.encode(segment).view()});
  const Status status = overwrite(disk, name, wrap(Magic::kTable, cluster, content));
  return status || status.failure().error_number != ENOSPC ? status : remove_if_present(disk, name);
}

}  // namespace metalog::wal
