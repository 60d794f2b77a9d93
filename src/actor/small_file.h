// Small files that are replaced whole: a magic word, a format version, the cluster's ID, the content and
// a checksum. Both calls block.
#pragma once

#include <string>

#include "actor/disk.h"
#include "base/types.h"

namespace metalog {

struct FileFormat {
  uint32_t magic = 0;
  uint32_t version = 0;
  ClusterId cluster{};
};

// Durable on success. A crash leaves the old content or the new.
Status replace_small_file(Disk& disk, const std::string& name, const FileFormat& format, Bytes content);

// Fails with ENOENT if it is missing, EBADMSG if it is damaged, and EPROTO if it is sound but of another
// cluster or version. A node must halt on EPROTO, and leave such files alone.
Result<std::string> read_small_file(Disk& disk, const std::string& name, const FileFormat& format);

}  // namespace metalog
