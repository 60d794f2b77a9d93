#pragma once

#include <string>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog::client {

// Without what editors and web pages put round a value: blanks, line ends, no-break and zero-width spaces,
// and a BOM.
Bytes unpadded(Bytes pasted);

struct Endpoint {
  enum class Kind { kTcp, kTls, kUnix };

  // `host:port`, `[IPv6]:port`, either after `tls://`, or `unix:PATH`.
  static Result<Endpoint> parse(Bytes spelling);
  // One from each line that isn't blank, and at least one in all.
  static Result<std::vector<Endpoint>> parse_all(const std::vector<std::string>& pasted);

  std::string spelling;
  Kind kind = Kind::kTcp;
  std::string host;  // Or the socket's path.
  uint16_t port = 0;
};

}  // namespace metalog::client
