#include "server/http/request_parser.h"

#include "common/security/token.h"
#include "common/wire/record.h"
#include "server/http/query.h"

namespace metalog::http {
namespace {

namespace beast = boost::beast;
using Cause = beast::http::error;

constexpr Bytes kBearer = "Bearer ";

// A target may be a whole URL, whose host then counts in place of the header's.
void split_target(Bytes target, Request& request) {
  for (const Bytes scheme : {"http://", "https://"}) {
    if (!beast::iequals(target.substr(0, scheme.size()), scheme)) continue;
    target.remove_prefix(scheme.size());
    request.host = target.substr(0, target.find_first_of("/?"));
    target.remove_prefix(request.host.size());
    break;
  }
  const size_t question_mark = target.find('?');
  request.path = decoded_path(target.substr(0, question_mark));
  if (question_mark != Bytes::npos) request.query = target.substr(question_mark + 1);
}

std::optional<std::string> token_in(Bytes authorization) {
  if (!beast::iequals(authorization.substr(0, kBearer.size()), kBearer)) return std::nullopt;
  authorization.remove_prefix(
      std::min(authorization.find_first_not_of(" \t", kBearer.size()), authorization.size()));
  return normal_form(authorization);
}

}  // namespace

RequestParser::RequestParser() : GuardedParser(kMaxHeaderBytes, kMaxDataBytes) {}

void RequestParser::on_request_impl(beast::http::verb /*verb*/, Text method, Text target, int version,
                                    Error& /*error*/) {
  request_.method = method;
  split_target(target, request_);
  body_limit(max_body_bytes(request_.path));
  from_old_client_ = version == 10;
}

void RequestParser::on_header_field(Field field, Text name, Text value, Error& error) {
  using enum beast::http::field;
  switch (field) {
    case host:
      if (request_.host.empty()) request_.host = value;
      return;
    case authorization:
      if (!std::exchange(has_authorization_, true)) request_.token = token_in(value);
      return;
    case origin:
      request_.from_web_page = true;
      return;
    case accept_encoding:
      request_.is_unlike_a_page |= value.find("br") != Bytes::npos;
      return;
    case accept_language:
      request_.names_language = true;
      return;
    case expect:
      awaits_continue_ |= beast::iequals(value, "100-continue");
      return;
    case transfer_encoding:
      // Beast would take such a body for empty, or leave it encoded.
      if (!beast::iequals(value, "chunked")) error = Cause::bad_transfer_encoding;
      return;
    default:
      break;
  }
  if (beast::iequals(name, "Idempotency-Key")) {
    request_.idempotency_keys.emplace_back(value);
  } else if (beast::iequals(name, "traceparent")) {
    request_.traceparent = value.size() <= 55 ? value : "";
  } else if (beast::iequals(name, "Sec-Fetch-Site")) {
    request_.from_web_page |= !value.empty() && value != "none";
  } else if (beast::iequals(name, "Sec-Fetch-Mode")) {
    request_.is_unlike_a_page = true;
  } else if (beast::iequals(name, "Metalog-Console")) {
    request_.from_console = true;
  } else if (field == if_ || beast::iequals(name.substr(0, 3), "If-")) {
    request_.precondition = name;
  }
}

}  // namespace metalog::http
