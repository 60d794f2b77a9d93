// How a file says what it is, and the envelope that gives small contents a format and a checksum.
#pragma once

#include <string>

#include "common/base/buffer.h"
#include "common/base/result.h"
#include "common/base/types.h"

namespace metalog {

struct FileFormat {
  uint32_t magic = 0;
  uint32_t version = 0;
  ClusterId cluster{};
};

// Fails with EPROTO if they differ, with a message that begins with `name`. A node must then halt, and leave
// the file alone.
Status check_format(const FileFormat& found, const FileFormat& wanted, Bytes name);

// On disk a u64 checksum of it follows.
struct Envelope {
  FileFormat format;
  Bytes content;
};

std::string with_checksum(const Envelope& envelope);
// False if it is damaged.
[[nodiscard]] bool take_envelope(Bytes& in, Envelope& envelope);

}  // namespace metalog
