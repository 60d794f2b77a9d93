#include "http/api.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/authority_view.hpp>

#include "base/text.h"
#include "json/answers.h"
#include "wire/client.h"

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
      return 409;
    case ErrorCode::kTrimmed:
      return 410;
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

Response failure(const client::Error& error) { return {status_of(error.code), json::of(error)}; }

Response failure(ErrorCode code, std::string message) {
  return failure({.code = code, .message = std::move(message)});
}

std::optional<Response> mistake_in(QueryString& query) {
  std::optional<std::string> mistake = query.finish();
  if (!mistake) return std::nullopt;
  return failure(ErrorCode::kInvalid, std::move(*mistake));
}

// A web page can point a name of its own at 127.0.0.1, and is then of the same origin as this server.
bool names_loopback(std::string_view host) {
  if (host.empty()) return true;
  const auto authority = boost::urls::parse_authority(host);
  if (!authority) return false;
  return authority->host_type() != boost::urls::host_type::name ||
         boost::iequals(authority->host(), "localhost");
}

std::string render_latest(const client::Page& page) {
  std::string body = R"({"record":)";
  if (const std::optional<client::Record> record = page.first()) {
    json::append_record(body, *record);
  } else {
    body += "null";
  }
  return body + R"(,"upto":)" + std::to_string(page.upto) + "}";
}

std::string render_tail(const client::Page& page) { return R"({"seq":)" + std::to_string(page.upto) + "}"; }

}  // namespace

void Api::serve(const Request& request, QueryString& query, const Respond& respond) {
  if (std::optional<Response> refused = route(request, query, respond)) respond(std::move(*refused));
}

std::optional<Response> Api::route(const Request& request, QueryString& query, const Respond& respond) {
  struct Route {
    std::string_view path;
    Handler get;
    Handler post;
    const char* allow;
  };
  static constexpr Route kRoutes[] = {{"/v1/records", &Api::read, &Api::append, "GET, POST"},
                                      {"/v1/records/latest", &Api::latest, nullptr, "GET"},
                                      {"/v1/tail", &Api::tail, nullptr, "GET"},
                                      {"/v1/trim", nullptr, &Api::trim, "POST"}};
  const Route* route = std::ranges::find(kRoutes, query.path(), &Route::path);
  if (route == std::end(kRoutes)) return refusal(404, "not_found", "there is no such path");
  const Handler handler = request.method == "GET"    ? route->get
                          : request.method == "POST" ? route->post
                                                     : nullptr;
  if (handler == nullptr) {
    Response refused = refusal(405, "method_not_allowed", text("this path takes ", route->allow));
    refused.allow = route->allow;
    return refused;
  }
  if (std::optional<Response> refused = authenticate(request)) return refused;
  return (this->*handler)(request, query, respond);
}

std::optional<Response> Api::authenticate(const Request& request) {
  if (!secret_) {
    if (!request.from_web_page && (!loopback_ || names_loopback(request.host))) return std::nullopt;
    return failure(ErrorCode::kForbidden,
                   "a cluster without tokens refuses web pages, and host names other than localhost");
  }
  constexpr std::string_view kScheme = "Bearer ";
  if (!boost::istarts_with(request.authorization, kScheme)) {
    return failure(ErrorCode::kUnauthenticated, "send a token, as \"Authorization: Bearer TOKEN\"");
  }
  const auto now =
      std::chrono::duration_cast<client::Milliseconds>(std::chrono::system_clock::now().time_since_epoch());
  Result<Rights> rights = check_token(*secret_, request.authorization.substr(kScheme.size()), now.count());
  if (!rights) return failure(ErrorCode::kUnauthenticated, rights.failure().message);
  rights_ = std::move(*rights);
  return std::nullopt;
}

std::optional<Response> Api::append(const Request& request, QueryString& query, const Respond& respond) {
  const std::optional<std::string> tag = query.take("tag");
  const std::vector<std::string> also = query.take_all("also");
  const std::vector<std::string_view> also_views(also.begin(), also.end());
  client::Append append{.data = request.body,
                        .also = also_views,
                        .if_last = query.take_number("if_last"),
                        .timeout = query.take_seconds("timeout")};
  if (std::optional<Response> refused = mistake_in(query)) return refused;
  if (!tag) return failure(ErrorCode::kInvalid, "the parameter tag is missing");
  append.tag = *tag;
  if (!request.idempotency_keys.empty()) {
    append.id = request.idempotency_keys.front();
    if (append.id.empty() || request.idempotency_keys.size() > 1) {
      return failure(ErrorCode::kInvalid, "Idempotency-Key must be given once, and not be empty");
    }
  }
  if (!rights_.may_append(*tag) ||
      !std::ranges::all_of(also, [&](Bytes other) { return rights_.may_append(other); })) {
    return failure(ErrorCode::kForbidden, "the token doesn't allow appending to each of these tags");
  }
  session_.append(append, [respond](const client::Reply<client::Appended>& reply) {
    respond(reply ? Response{reply->duplicate ? 200U : 201U, json::of(*reply)} : failure(reply.error()));
  });
  return std::nullopt;
}

std::optional<Response> Api::read(const Request& /*request*/, QueryString& query, const Respond& respond) {
  const std::string id = query.take("id").value_or("");
  client::Read read{.after = query.take_number("after").value_or(0),
                    .upto = query.take_number("upto"),
                    .backward = query.take_flag("backward"),
                    .wait = query.take_seconds("wait").value_or(0ms),
                    .id = id};
  read.limit = std::min<uint64_t>(query.take_number("limit").value_or(read.limit), wire::kMaxPageRecords);
  return start_read(query, read, respond, json::of);
}

std::optional<Response> Api::latest(const Request& /*request*/, QueryString& query, const Respond& respond) {
  client::Read read = client::Read::latest();
  read.upto = query.take_number("upto");
  return start_read(query, read, respond, render_latest);
}

std::optional<Response> Api::start_read(QueryString& query, client::Read read, const Respond& respond,
                                        std::string (*render)(const client::Page&)) {
  const bool only_tail = render == render_tail;
  const std::string tag = only_tail ? "" : query.take("tag").value_or("");
  read.tag = tag;
  read.timeout = query.take_seconds("timeout");
  if (std::optional<Response> refused = mistake_in(query)) return refused;
  if (!only_tail && !rights_.may_read(tag)) {
    return failure(ErrorCode::kForbidden,
                   text("the token doesn't allow reading ", tag.empty() ? "the whole log" : "this tag"));
  }
  session_.read(read, [respond, render](const client::Reply<client::Page>& reply) {
    respond(reply ? Response{200, render(*reply)} : failure(reply.error()));
  });
  return std::nullopt;
}

std::optional<Response> Api::tail(const Request& /*request*/, QueryString& query, const Respond& respond) {
  return start_read(query, client::Read::tail(), respond, render_tail);
}

std::optional<Response> Api::trim(const Request& /*request*/, QueryString& query, const Respond& respond) {
  const std::optional<uint64_t> before = query.take_number("before");
  const client::Trim trim{before.value_or(0), query.take_flag("forget"), query.take_seconds("timeout")};
  if (std::optional<Response> refused = mistake_in(query)) return refused;
  if (!before) return failure(ErrorCode::kInvalid, "the parameter before is missing");
  if (!rights_.admin) return failure(ErrorCode::kForbidden, "trimming needs an admin token");
  session_.trim(trim, [respond](const client::Reply<std::string>& reply) {
    respond(reply ? Response{200, "{}"} : failure(reply.error()));
  });
  return std::nullopt;
}

}  // namespace metalog::http
