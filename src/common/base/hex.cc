#include "common/base/hex.h"

#include <boost/algorithm/hex.hpp>

namespace metalog {

std::string to_hex(Bytes bytes) { return boost::algorithm::hex_lower(std::string(bytes)); }

std::optional<std::string> from_hex(Bytes hex) {
  try {
    return boost::algorithm::unhex(std::string(hex));
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  }
}

}  // namespace metalog
