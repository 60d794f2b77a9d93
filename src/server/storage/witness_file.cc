#include "server/storage/witness_file.h"

#include <cerrno>

#include "common/actor/block_memory.h"
#include "common/actor/small_file.h"
#include "common/wire/codec.h"

namespace metalog::storage {
namespace {

constexpr size_t kCopies = 2;
// So a full disk stops no witness. Only large uncommitted cuts need more, and those need room for records
// too.
constexpr size_t kReservedBytes = kCopies * 4 * kBlockBytes;

// Empty unless the first envelope can be read, and is whole.
std::optional<std::string> read_front(Disk& disk, const std::string& name) {
  const auto file = disk.open(name, {});
  if (!file) return std::nullopt;
  const Result<uint64_t> size_bytes = (*file)->size();
  std::string bytes(envelope_bytes({}), '\0');
  if (!size_bytes || !(*file)->read(0, bytes) || envelope_bytes(bytes) > *size_bytes) return std::nullopt;
  bytes.resize(envelope_bytes(bytes));
  Bytes rest = bytes;
  Envelope envelope;
  if (!(*file)->read(0, bytes) || !take_envelope(rest, envelope)) return std::nullopt;
  return bytes;
}

}  // namespace

std::string witness_file_bytes(const FileFormat& format, Bytes content) {
  std::string bytes = with_checksum({format, content});
  bytes.resize(padded_to_blocks(bytes.size()));
  return bytes + bytes;
}

Result<WitnessFileContent> read_witness_file(Disk& disk, const std::string& name, const FileFormat& format) {
  Result<std::string> whole = read_whole_file(disk, name);
  if (!whole && whole.failure().error_number == ENOENT) return WitnessFileContent{.is_lost = true};
  WitnessFileContent content{.has_bad_sector = !whole};
  const std::optional<std::string> bytes = whole ? std::move(*whole) : read_front(disk, name);
  if (!bytes) return whole.failure();
  for (size_t offset = 0; offset < bytes->size(); offset += kBlockBytes) {
    Bytes rest = Bytes(*bytes).substr(offset);
    Envelope envelope;
    if (!take_envelope(rest, envelope)) continue;
    if (Status is_ours = check_format(envelope.format, format, name); !is_ours) return is_ours.failure();
    content.copies.emplace_back(envelope.content);
    if (offset == 0) return content;
  }
  content.is_lost = !bytes->starts_with(encoded(format)) || bytes->size() < kCopies * kBlockBytes;
  return content;
}

// Some full disks refuse to allocate even what a file has. And where the C library must do it by writing,
// that fails past the page cache.
void try_to_reserve(Disk& disk, const std::string& name) {
  if (const auto file = disk.open(name, {.create = true})) std::ignore = (*file)->allocate(kReservedBytes);
}

Result<std::shared_ptr<File>> open_witness_file(Disk& disk, const std::string& name) {
  auto file = disk.open(name, {.direct = true});
  if (!file) return file;
  try_to_reserve(disk, name);
  if (Status status = (*file)->sync(); !status) return status.failure();
  return file;
}

Result<std::shared_ptr<File>> renew_witness_file(Disk& disk, const std::string& name,
                                                 const std::string& bytes) {
  const Status status = rewrite_file(disk, name, bytes);
  std::ignore = disk.remove(unfinished_name(name));  // That is the old file, or the new one that failed.
  if (!status) return status.failure();
  return open_witness_file(disk, name);
}

}  // namespace metalog::storage
