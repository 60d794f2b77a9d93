#include "common/actor/small_file.h"

#include <cerrno>

#include "common/actor/env.h"
#include "common/base/text.h"

namespace metalog {
namespace {

Status write_unfinished(Disk& disk, const std::string& name, const std::string& bytes) {
  auto file = disk.open(unfinished_name(name), {.create = true});
  if (!file) return file.failure();
  Status status = (*file)->write(0, bytes);
  if (status) status = (*file)->resize(bytes.size());
  if (status) status = (*file)->sync();
  // The kernel reads a block before it changes a part, so with a bad sector this file would fail for ever.
  if (!status && status.failure().error_number != ENOSPC) std::ignore = disk.remove(unfinished_name(name));
  return status;
}

}  // namespace

std::string unfinished_name(const std::string& name) { return name + ".new"; }

Result<std::string> read_whole_file(Disk& disk, const std::string& name) {
  auto file = disk.open(name, {});
  if (!file) return file.failure();
  const auto size = (*file)->size();
  if (!size) return size.failure();
  std::string bytes(*size, '\0');
  if (Status status = (*file)->read(0, bytes); !status) return status.failure();
  return bytes;
}

Status replace_small_file(Disk& disk, const std::string& name, const FileFormat& format, Bytes content) {
  if (Status status = write_unfinished(disk, name, with_checksum({format, content})); !status) return status;
  if (Status status = disk.rename(unfinished_name(name), name); !status) return status;
  return disk.sync_folder();
}

Status rewrite_small_file(Disk& disk, const std::string& name, const FileFormat& format, Bytes content) {
  return rewrite_file(disk, name, with_checksum({format, content}));
}

Status rewrite_file(Disk& disk, const std::string& name, const std::string& bytes) {
  // If the last exchange isn't durable, a power loss would give the name back to the file that is written
  // now.
  if (Status status = disk.sync_folder(); !status) return status;
  if (Status status = write_unfinished(disk, name, bytes); !status) return status;
  if (Status status = disk.exchange(unfinished_name(name), name); !status) return status;
  return disk.sync_folder();
}

Result<std::string> read_small_file(Disk& disk, const std::string& name, const FileFormat& format) {
  const Result<std::string> bytes = read_whole_file(disk, name);
  if (!bytes) return bytes.failure();
  Bytes rest = *bytes;
  Envelope envelope;
  if (!take_envelope(rest, envelope) || !rest.empty()) return Failure{text(name, " is damaged"), EBADMSG};
  if (Status status = check_format(envelope.format, format, name); !status) return status.failure();
  return std::string(envelope.content);
}

bool is_missing_or_damaged(Env& env, const Failure& failure) {
  if (failure.error_number == EBADMSG) env.note_damage();
  return failure.error_number == ENOENT || failure.error_number == EBADMSG;
}

}  // namespace metalog
