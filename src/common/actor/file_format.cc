#include "common/actor/file_format.h"

#include <cerrno>
#include <charconv>

#include "common/base/hash.h"
#include "common/base/text.h"
#include "common/wire/codec.h"

namespace metalog {

Status check_format(const FileFormat& found, const FileFormat& wanted, Bytes name) {
  if (found.cluster != wanted.cluster) return Failure{text(name, " belongs to another cluster"), EPROTO};
  if (found.magic != wanted.magic || found.version != wanted.version) {
    return Failure{text(name, " has format version ", found.version, ", not ", wanted.version), EPROTO};
  }
  return {};
}

std::string with_checksum(const Envelope& envelope) {
  std::string bytes = encoded(envelope);
  bytes += encoded(hash64(bytes));
  return bytes;
}

bool take_envelope(Bytes& in, Envelope& envelope) {
  const Bytes start = in;
  uint64_t checksum = 0;
  return take(in, envelope) && take(in, checksum) &&
         checksum == hash64(start.substr(0, encoded_size(envelope)));
}

uint64_t envelope_bytes(Bytes start) {
  FileFormat format;
  uint32_t content_bytes = 0;
  const bool is_known = take(start, format) && take(start, content_bytes);
  return encoded_size(Envelope()) + (is_known ? content_bytes : 0) + sizeof(uint64_t);
}

std::optional<uint64_t> number_of_file(Bytes name, Bytes prefix, size_t digits) {
  if (!name.starts_with(prefix)) return std::nullopt;
  name.remove_prefix(prefix.size());
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(name.begin(), name.end(), number);
  if (error != std::errc() || end != name.end()) return std::nullopt;
  return name.size() == std::max(digits, std::to_string(number).size()) ? std::optional(number)
                                                                        : std::nullopt;
}

}  // namespace metalog
