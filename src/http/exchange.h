// A request and its answer, apart from how they travel.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace metalog::http {

struct Request {
  std::string_view method;
  std::string_view target;
  std::string_view host;
  std::string_view authorization;
  std::vector<std::string_view> idempotency_keys;
  bool from_web_page = false;
  std::string_view body;
};

struct Response {
  unsigned status = 200;
  std::string body;
  const char* content_type = "application/json";
  const char* allow = nullptr;  // For 405.
};

using Respond = std::function<void(Response)>;

// For a request that never reached the log.
Response refusal(unsigned status, std::string_view error, std::string_view message);

}  // namespace metalog::http
