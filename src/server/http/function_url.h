#pragma once

#include "client/endpoint.h"

namespace metalog::http {

struct FunctionUrl {
  // Fails, saying why, unless it is http:// or https:// with a host.
  static Result<FunctionUrl> parse(Bytes url);

  client::Endpoint endpoint;
  std::string authority;  // For the header Host.
  std::string target;
};

}  // namespace metalog::http
