#include "actor/small_file.h"

#include <cerrno>

#include "base/hash.h"
#include "base/text.h"
#include "wire/codec.h"

namespace metalog {
namespace {

struct Sealed {
  FileFormat format;
  Bytes content;
};

}  // namespace

Status replace_small_file(Disk& disk, const std::string& name, const FileFormat& format, Bytes content) {
  std::string bytes = encoded(Sealed{format, content});
  bytes += encoded(hash64(bytes));
  const std::string draft = name + ".new";
  auto file = disk.open(draft, {.create = true});
  if (!file) return file.failure();
  if (Status status = (*file)->resize(0); !status) return status;
  if (Status status = (*file)->write(0, bytes); !status) return status;
  if (Status status = (*file)->sync(); !status) return status;
  if (Status status = disk.rename(draft, name); !status) return status;
  return disk.sync_folder();
}

Result<std::string> read_small_file(Disk& disk, const std::string& name, const FileFormat& format) {
  auto file = disk.open(name, {});
  if (!file) return file.failure();
  const auto size = (*file)->size();
  if (!size) return size.failure();
  std::string bytes(*size, '\0');
  if (Status status = (*file)->read(0, bytes); !status) return status.failure();

  Bytes rest = bytes;
  Sealed sealed;
  if (!take(rest, sealed) || decode<uint64_t>(rest) != hash64(Bytes(bytes).substr(0, *size - rest.size()))) {
    return Failure{text(name, " is damaged"), EBADMSG};
  }
  if (sealed.format.cluster != format.cluster)
    return Failure{text(name, " belongs to another cluster"), EPROTO};
  if (sealed.format.magic != format.magic || sealed.format.version != format.version) {
    return Failure{text(name, " has format version ", sealed.format.version, ", not ", format.version),
                   EPROTO};
  }
  return std::string(sealed.content);
}

}  // namespace metalog
