// How a file says what it is, and the envelope that gives small contents a format and a checksum.
#pragma once

#include <optional>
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
// Of the envelope that begins with these bytes, with its checksum. If they are too few to tell, the least.
uint64_t envelope_bytes(Bytes start);

// The number in a file's name that is the prefix and that number. Leading zeros may make it up to `digits`.
std::optional<uint64_t> number_of_file(Bytes name, Bytes prefix, size_t digits = 1);

}  // namespace metalog
