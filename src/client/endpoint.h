#pragma once

#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace metalog::client {

struct Endpoint {
  enum class Kind { kTcp, kTls, kUnix };

  // `host:port`, `[IPv6]:port`, either after `tls://`, or `unix:PATH`.
  static Result<Endpoint> parse(Bytes spelling);

  std::string spelling;
  Kind kind = Kind::kTcp;
  std::string host;  // Or the socket's path.
  uint16_t port = 0;
};

}  // namespace metalog::client
