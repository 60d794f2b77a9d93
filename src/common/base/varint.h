// Unsigned integers in as few bytes as they need (LEB128).
#pragma once

#include <cstdint>

#include "common/base/buffer.h"

namespace metalog {

inline constexpr size_t kMaxVarintBytes = 10;

// Returns the byte after the last one written.
inline char* write_varint(char* to, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *to++ = static_cast<char>(value | 0x80);
  *to++ = static_cast<char>(value);
  return to;
}

inline void append_varint(Buffer& out, uint64_t value) {
  const char* end = write_varint(out.extend(kMaxVarintBytes), value);
  out.shrink_to(end - out.data());
}

// Takes a number off the front of `in`. False if it is cut short or too long.
[[nodiscard]] inline bool take_varint(Bytes& in, uint64_t& value) {
  value = 0;
  for (size_t i = 0; i < in.size() && i < kMaxVarintBytes; ++i) {
    const auto byte = static_cast<uint8_t>(in[i]);
    value |= uint64_t{byte & 0x7fU} << (7 * i);
    if (byte < 0x80) {
      in.remove_prefix(i + 1);
      return true;
    }
  }
  return false;
}

}  // namespace metalog
