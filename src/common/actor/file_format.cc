#include "common/actor/file_format.h"

#include <cerrno>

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

}  // namespace metalog
