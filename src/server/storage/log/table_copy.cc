#include "server/storage/log/table_copy.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cerrno>

#include "common/actor/file_format.h"
#include "common/wire/codec.h"
#include "server/storage/index/files/filter.h"
#include "server/storage/log/inventory.h"

namespace metalog::wal {
namespace {

// About one false match in a thousand, unless the entries are so small that this would take too much room.
constexpr size_t kFilterBitsPerKey = 16;
constexpr size_t kSegmentBytesPerFilterBit = 8;
// So one false match in a million passes the list, which takes three bytes for each different key.
constexpr uint64_t kMeanGap = 1 << 20;

struct TableCopy {
  uint64_t salt = 0;
  uint64_t end = 0;
  std::string table;
  SweepHints hints;
};

// Release 0.4.0 takes it for what an earlier use of the file has left.
struct KeyList {
  uint64_t salt = 0;
  uint64_t end = 0;
  std::string packed;  // Varints: a divisor, and then the gaps between the keys' rising quotients.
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

// The content of the envelope that follows so many others.
std::optional<std::string> read_part(Disk& disk, ClusterId cluster, const Segment& segment, size_t earlier) {
  const auto file = disk.open(file_name(segment.file, kTablePrefix), {});
  const auto size = file ? (*file)->size() : file.failure();
  if (!size) return std::nullopt;
  std::string bytes(encoded_size(Envelope()), '\0');
  uint64_t begin = 0;
  uint64_t end = 0;
  for (size_t part = 0; part <= earlier; ++part) {
    begin = end;
    if (begin + bytes.size() > *size || !(*file)->read(begin, bytes)) return std::nullopt;
    end += bytes.size() + load<uint32_t>(&bytes[bytes.size() - sizeof(uint32_t)]) + sizeof(uint64_t);
  }
  if (end > *size) return std::nullopt;
  bytes.resize(end - begin);
  if (!(*file)->read(begin, bytes)) return std::nullopt;
  const Result<Bytes> content = unwrap(Magic::kTable, cluster, bytes);
  return content ? std::optional(std::string(*content)) : std::nullopt;
}

template <class Part = TableCopy>
std::optional<Part> load_part(Disk& disk, ClusterId cluster, const Segment& segment, size_t earlier = 0) {
  const std::optional<std::string> content = read_part(disk, cluster, segment, earlier);
  auto part = content ? decode<Part>(*content) : std::nullopt;
  if (!part || part->salt != segment.salt || part->end != segment.end) return std::nullopt;
  return part;
}

bool may_list_any(Bytes key_list, std::vector<uint64_t> keys) {
  uint64_t divisor = 0;
  if (!take_varint(key_list, divisor) || divisor == 0) return true;
  for (uint64_t& key : keys) key /= divisor;
  std::ranges::sort(keys);
  for (uint64_t listed = 0, gap = 0; take_varint(key_list, gap);) {
    if (std::ranges::binary_search(keys, listed += gap)) return true;
  }
  return false;
}

}  // namespace

std::string key_filter_of(const Segment& segment, std::span<const uint64_t> keys) {
  const size_t bits =
      std::min((keys.size() + 1) * kFilterBitsPerKey, segment.size_bytes() / kSegmentBytesPerFilterBit);
  return std::string(tag_index::Filter(keys, bits).bytes());
}

std::string key_list_of(std::span<const uint64_t> keys) {
  std::vector<uint64_t> sorted(keys.begin(), keys.end());
  boost::sort::pdqsort_branchless(sorted.begin(), sorted.end());
  sorted.erase(std::unique(sorted.begin(), sorted.end()), sorted.end());
  const uint64_t divisor = UINT64_MAX / (sorted.size() + 1) / kMeanGap;
  Buffer packed;
  append_varint(packed, divisor);
  for (uint64_t last = 0; const uint64_t key : sorted)
    append_varint(packed, key / divisor - std::exchange(last, key / divisor));
  return std::string(packed.view());
}

bool may_have_any(Disk& disk, ClusterId cluster, const Segment& segment,
                  std::span<const Log::Target> targets) {
  const SweepHints hints = load_sweep_hints(disk, cluster, segment);
  const tag_index::Filter filter(hints.key_filter);
  std::vector<uint64_t> matches;
  for (auto target = targets.rbegin(); target != targets.rend() && target->id != hints.swept_for; ++target) {
    if (filter.may_hold(target->key)) matches.push_back(target->key);
  }
  return !matches.empty() && may_list_any(load_key_list(disk, cluster, segment), std::move(matches));
}

std::string load_key_list(Disk& disk, ClusterId cluster, const Segment& segment) {
  return load_part<KeyList>(disk, cluster, segment, 1).value_or(KeyList()).packed;
}

SweepHints load_sweep_hints(Disk& disk, ClusterId cluster, const Segment& segment) {
  return load_part(disk, cluster, segment).value_or(TableCopy()).hints;
}

std::optional<BatchTable> load_table_copy(Disk& disk, ClusterId cluster, const Segment& segment) {
  const std::optional<TableCopy> copy = load_part(disk, cluster, segment);
  return copy ? BatchTable::decode(copy->table, segment) : std::nullopt;
}

Status save_table_copy(Disk& disk, ClusterId cluster, const Segment& segment, const BatchTable& table,
                       const SweepHints& hints, const std::string& key_list) {
  const std::string name = file_name(segment.file, kTablePrefix);
  const std::string content =
      encoded(TableCopy{segment.salt, segment.end, std::string(table.encode(segment).view()), hints});
  const std::string list = encoded(KeyList{segment.salt, segment.end, key_list});
  Status status =
      overwrite(disk, name, wrap(Magic::kTable, cluster, content) + wrap(Magic::kTable, cluster, list));
  if (status) return status;
  Status removed = remove_if_present(disk, name);  // A bad sector in it would fail the next write too.
  return status.failure().error_number == ENOSPC ? removed : status;
}

}  // namespace metalog::wal
