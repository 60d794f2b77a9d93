#include "common/actor/small_file.h"

#include <cerrno>

#include "common/base/text.h"

namespace metalog {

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
  const std::string bytes = with_checksum({format, content});
  const std::string unfinished = name + ".new";
  auto file = disk.open(unfinished, {.create = true});
  if (!file) return file.failure();
  if (Status status = (*file)->resize(0); !status) return status;
  if (Status status = (*file)->write(0, bytes); !status) return status;
  if (Status status = (*file)->sync(); !status) return status;
  if (Status status = disk.rename(unfinished, name); !status) return status;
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

}  // namespace metalog
