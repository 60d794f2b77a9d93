// A request and its answer, apart from how they travel.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/actor/env.h"
#include "common/wire/record.h"
#include "metalog/types.h"

namespace metalog::http {

inline bool may_have_effect(std::string_view method) { return method != "GET" && method != "HEAD"; }

// A transaction's commit has the states of all its keys.
inline size_t max_body_bytes(std::string_view path) {
  return path == "/v1/state/commit" ? client::ApiCall::kMaxCommitBytes : kMaxDataBytes;
}

struct Request {
  // Some libraries send an empty object with every POST.
  bool has_body() const { return !body.empty() && body != "{}"; }

  std::string method;
  std::string path;   // Decoded.
  std::string query;  // As it came. Its parameters could take far more memory, so they wait for the body.
  std::string host;
  std::optional<std::string>
      token;  // In its normal form. From the first Authorization header, if it has a bearer's.
  std::vector<std::string> idempotency_keys;
  std::string traceparent;
  std::string precondition;  // The name of a header such as If-Match, if it has one.
  bool from_web_page = false;
  // Over plain HTTP to another machine, a browser leaves out the headers that say so. But it always names a
  // language. Node and Deno do too, and add Sec-Fetch-Mode or accept Brotli, which no page can do there.
  bool names_language = false;
  bool is_unlike_a_page = false;
  bool from_console = false;                 // It has the header Metalog-Console.
  bool is_call = false;                      // It came over the binary protocol, which has no redirects.
  std::pair<uint64_t, uint64_t> connection;  // Of such a call. No other in the cluster has these numbers.
  std::string body;
  Time arrived_after{};
  Duration waited{};  // For its admission. That is part of its timeout.
};

struct Response {
  unsigned status = 200;
  std::string body;
  const char* content_type = "application/json";
  std::string allow{};                   // For 405.
  client::Mark mark{};                   // For the header Metalog-Mark, unless its life is zero.
  std::string since;                     // For the header Metalog-Since.
  std::optional<client::Error> error{};  // For a caller of the binary protocol. Every failure has one.
  std::string_view headers{};            // Further ones, each after a line break.
  std::string location{};                // For 307.
};

using Respond = std::function<void(Response)>;

// A request that is on its way.
struct Call {
  std::shared_ptr<void> carrier;  // Keep it until the answer comes. Letting go of it gives the request up.
  bool blocking = false;          // It may wait for long, and is given up if its caller hangs up.
};

// What answers one thread's requests.
class Service {
 public:
  struct Anyone {};
  // A refusal, whom the request counts against, or that it needs no token.
  using Admission = std::variant<Response, TenantId, Anyone>;

  virtual ~Service() = default;
  // Judges a request by its headers, so that nobody without a token gets to send a body.
  virtual Admission admit(const Request& request) = 0;
  // For one that was admitted. Calls `respond` once, on this thread, perhaps before it returns.
  virtual Call serve(const Request& request, const Respond& respond) = 0;
};

inline client::Error overloaded(std::string message) {
  return {.code = client::ErrorCode::kOverloaded, .retry = true, .message = std::move(message)};
}

Response failure(const client::Error& error);
Response failure(client::ErrorCode code, std::string message);
// A short answer for one that can't be sent, and which never denies that the request has taken effect.
Response in_place_of(const Response& unsent, client::Error why, bool may_have_effect);
// For a request that never reached the log.
Response refusal(unsigned status, std::string_view error, std::string_view message);

}  // namespace metalog::http
