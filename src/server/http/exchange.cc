#include "server/http/exchange.h"

#include "client/json/answers.h"

namespace metalog::http {
namespace {

using client::ErrorCode;

unsigned status_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalid:
    case ErrorCode::kBeyondTail:
      return 400;
    case ErrorCode::kUnauthenticated:
      return 401;
    case ErrorCode::kForbidden:
      return 403;
    case ErrorCode::kConflict:
    case ErrorCode::kEnded:
      return 409;
    case ErrorCode::kTrimmed:
      return 410;
    case ErrorCode::kRestored:
      return 412;
    case ErrorCode::kTooLarge:
      return 413;
    case ErrorCode::kIdReused:
      return 422;
    case ErrorCode::kOverloaded:
      return 429;
    case ErrorCode::kDiskFull:
      return 507;
    case ErrorCode::kUnavailable:
      break;
  }
  return 503;
}

}  // namespace

Response failure(const client::Error& error) {
  return {.status = status_of(error.code), .body = json::of(error), .error = error};
}

Response failure(ErrorCode code, std::string message) {
  return failure({.code = code, .message = std::move(message)});
}

Response in_place_of(const Response& unsent, client::Error why, bool may_have_effect) {
  if (unsent.error) return failure(*unsent.error);
  why.outcome = may_have_effect ? client::Outcome::kUnknown : client::Outcome::kNotApplied;
  return failure(why);
}

Response refusal(unsigned status, std::string_view error, std::string_view message) {
  std::string body = R"({"error":)";
  json::append_string(body, error);
  body += R"(,"message":)";
  json::append_string(body, message);
  body += R"(,"outcome":"not_applied","retry":)";
  body += status == 429 ? "true}" : "false}";
  const client::Error cause{.code = status == 429 ? ErrorCode::kOverloaded : ErrorCode::kInvalid,
                            .retry = status == 429,
                            .message = std::string(message)};
  return {.status = status, .body = std::move(body), .error = cause};
}

}  // namespace metalog::http
