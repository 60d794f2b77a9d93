#include "server/storage/log/table_copy.h"

#include <cerrno>

#include "common/actor/small_file.h"
#include "common/wire/codec.h"
#include "server/storage/index/files/filter.h"
#include "server/storage/log/inventory.h"

namespace metalog::wal {
namespace {

// About one false match in a thousand, unless the entries are so small that this would take too much room.
constexpr size_t kFilterBitsPerKey = 16;
constexpr size_t kSegmentBytesPerFilterBit = 8;

struct TableCopy {
  uint64_t salt = 0;
  uint64_t end = 0;
  std::string table;
  SweepHints hints;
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

std::optional<TableCopy> load(Disk& disk, ClusterId cluster, const Segment& segment) {
  const Result<std::string> bytes = read_whole_file(disk, file_name(segment.file, kTablePrefix));
  if (!bytes) return std::nullopt;
  const Result<Bytes> content = unwrap(Magic::kTable, cluster, *bytes);
  auto copy = content ? decode<TableCopy>(*content) : std::nullopt;
  if (!copy || copy->salt != segment.salt || copy->end != segment.end) return std::nullopt;
  return copy;
}

}  // namespace

std::string key_filter_of(const Segment& segment, std::span<const uint64_t> keys) {
  const size_t bits =
      std::min((keys.size() + 1) * kFilterBitsPerKey, segment.size_bytes() / kSegmentBytesPerFilterBit);
  return std::string(tag_index::Filter(keys, bits).bytes());
}

bool may_have_any(const SweepHints& hints, std::span<const Log::Target> targets) {
  const tag_index::Filter filter(hints.key_filter);
  for (auto target = targets.rbegin(); target != targets.rend() && target->id != hints.swept_for; ++target) {
    if (filter.may_hold(target->key)) return true;
  }
  return false;
}

SweepHints load_sweep_hints(Disk& disk, ClusterId cluster, const Segment& segment) {
  return load(disk, cluster, segment).value_or(TableCopy()).hints;
}

std::optional<BatchTable> load_table_copy(Disk& disk, ClusterId cluster, const Segment& segment) {
  const std::optional<TableCopy> copy = load(disk, cluster, segment);
  return copy ? BatchTable::decode(copy->table, segment) : std::nullopt;
}

Status save_table_copy(Disk& disk, ClusterId cluster, const Segment& segment, const BatchTable& table,
                       const SweepHints& hints) {
  const std::string name = file_name(segment.file, kTablePrefix);
  const std::string content =
      encoded(TableCopy{segment.salt, segment.end, std::string(table.encode(segment).view()), hints});
  const Status status = overwrite(disk, name, wrap(Magic::kTable, cluster, content));
  return status || status.failure().error_number != ENOSPC ? status : remove_if_present(disk, name);
}

}  // namespace metalog::wal
