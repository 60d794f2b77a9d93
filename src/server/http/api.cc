#include "server/http/api.h"

#include <algorithm>

#include "server/http/dating.h"
#include "server/http/web_pages.h"
#include "server/runtime/system.h"

namespace metalog::http {
namespace {

using client::ErrorCode;

constexpr size_t kMaxKnownTokens = 1024;

// Going on without a condition, or without a release's `before`, would do what the caller meant to prevent.
std::optional<Response> refuse_unheeded(const Request& request, bool takes_body) {
  if (!request.precondition.empty()) {
    return failure(ErrorCode::kInvalid,
                   text("the header ", request.precondition,
                        " isn't supported. An append's condition is the parameter if_last"));
  }
  if (takes_body || !request.has_body()) return std::nullopt;
  return failure(ErrorCode::kInvalid, "this request takes no body: its parameters go in the URL");
}

}  // namespace

Api::Api(boost::asio::io_context& context, const ServerOptions& options, Budgets& budgets)
    : sessions_(context, {.endpoints = {options.engine}}),
      security_(options.security),
      intake_(sessions_, budgets, security_ != nullptr, std::bind_front(&Api::handle, this)) {
  for (const auto routes_of : kRouteFamilies)
    std::ranges::move(routes_of({sessions_, options}), std::back_inserter(routes_));
}

Service::Admission Api::admit(const Request& request, bool loopback) {
  if (route_of(request) == nullptr) return refuse_unrouted(request);
  return authenticate(request, loopback);
}

Call Api::serve(const Request& request, const Respond& respond) { return intake_.serve(request, respond); }

Call Api::handle(const Request& request, QueryString query, const Respond& respond) {
  const Route& route = *route_of(request);
  if (std::optional<Response> refused = refuse_unheeded(request, route.body == Body::kTaken)) {
    respond(std::move(*refused));
    return {};
  }
  static const std::string kNoToken;
  Exchange exchange{request,
                    respond,
                    sessions_,
                    blocking_reads_,
                    security_ == nullptr ? kNoToken : request.token.value(),
                    std::move(query)};
  date_and_handle(route, exchange);
  return std::move(exchange.call);
}

std::optional<size_t> Api::affinity_of(Bytes method, Bytes path, Bytes query) const {
  const Route* route = route_of(method, path);
  if (route == nullptr || route->affinity.empty()) return std::nullopt;
  const std::vector<std::string> values = QueryString(query).take_all(route->affinity);
  return values.empty() ? 0 : std::hash<std::string>()(std::ranges::min(values));
}

bool Api::may_block(const Request& request) const {
  return route_of(request)->method.late == Late::kLeases || QueryString(request.query).count("wait") > 0;
}

const Route* Api::route_of(Bytes method, Bytes path) const {
  if (method == "HEAD") method = "GET";
  const auto found = std::ranges::find_if(
      routes_, [&](const Route& route) { return route.path == path && route.method.name == method; });
  return found == routes_.end() ? nullptr : &*found;
}

Response Api::refuse_unrouted(const Request& request) const {
  std::string allow;
  for (const Route& route : routes_) {
    if (route.path == request.path)
      allow += text(allow.empty() ? "" : ", ", route.method.name, route.method.name == "GET" ? ", HEAD" : "");
  }
  if (allow.empty()) return refusal(404, "not_found", "there is no such path");
  Response refused = refusal(405, "method_not_allowed", "this path takes " + allow);
  refused.allow = std::move(allow);
  return refused;
}

Service::Admission Api::authenticate(const Request& request, bool loopback) {
  if (security_ == nullptr) {
    std::optional<Response> refused = refuse_web_page(request, loopback);
    return refused ? Service::Admission(std::move(*refused)) : TenantId();
  }
  if (!request.token) {
    return failure(ErrorCode::kUnauthenticated, "send a token, as \"Authorization: Bearer TOKEN\"");
  }
  const std::string& token = *request.token;
  const uint64_t now_ms = unix_time_ms();
  const uint64_t changes = security_->changes();
  if (std::exchange(security_changes_, changes) != changes || known_tokens_.size() == kMaxKnownTokens)
    known_tokens_.clear();
  auto known = known_tokens_.find(token);
  if (known == known_tokens_.end() || known->second.rights.expired(now_ms)) {
    Result<Rights> rights = check_token(security_->secrets(), token, now_ms);
    if (!rights) return failure(ErrorCode::kUnauthenticated, rights.failure().message);
    known = known_tokens_
                .insert_or_assign(token, KnownToken{{.expires_ms = rights->expires_ms}, tenant_of(token)})
                .first;
  }
  return known->second.tenant;
}

}  // namespace metalog::http
