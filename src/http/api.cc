#include "http/api.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/url/authority_view.hpp>
#include <iomanip>
#include <sstream>

#include "base/text.h"
#include "dispatcher/requests.h"
#include "json/answers.h"
#include "runtime/system.h"
#include "wire/client.h"

namespace metalog::http {
namespace {

using client::Callback;
using client::ErrorCode;

constexpr std::string_view kScheme = "Bearer ";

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

// An append that was only too old may succeed when it is sent again, and HTTP clients do that after a 503.
Response failure(const client::Error& error) {
  return {error.code == ErrorCode::kTrimmed && error.retry ? 503 : status_of(error.code), json::of(error)};
}

// The content of a key that is a quoted string, as in RFC 8941. Any other key is an ID as it stands.
std::optional<std::string> unquoted(const std::string& key) {
  if (!key.starts_with('"')) return std::nullopt;
  std::string content;
  std::istringstream(key) >> std::quoted(content);
  return text(std::quoted(content)) == key ? std::optional(content) : std::nullopt;
}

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

// The session outlives its callbacks.
Respond with_mark(const client::Session& session, Respond respond) {
  return [&session, respond = std::move(respond)](Response response) {
    if (const client::Mark mark = session.mark(); mark.life != 0) response.mark = text_of(mark);
    respond(std::move(response));
  };
}

std::string render_tail(const client::Page& page) { return R"({"seq":)" + std::to_string(page.upto) + "}"; }

std::string render_held(const client::HeldPage& page) {
  const uint64_t now_ms = unix_time_ms();
  std::string body = R"({"tags":[)";
  for (const client::HeldTag& held : page.tags)
    (body += body.ends_with('[') ? "" : ",") += json::of(held, now_ms);
  body += R"(],"cursor":)";
  page.cursor.empty() ? void(body += "null") : json::append_string(body, page.cursor);
  return body + "}";
}

client::Hold take_hold(QueryString& query) {
  const bool hold = query.take_flag("hold");
  const bool release = query.take_flag("release");
  const bool if_new = query.take_flag("hold_if_new");
  if (int{hold} + int{release} + int{if_new} > 1)
    query.fail("give only one of hold, hold_if_new and release");
  return hold      ? client::Hold::kHold
         : release ? client::Hold::kRelease
         : if_new  ? client::Hold::kHoldIfNew
                   : client::Hold::kUnchanged;
}

struct IdempotencyKey {
  std::string id;  // Empty if there is none.
  bool was_quoted = false;
};

IdempotencyKey take_key(const Request& request, QueryString& query) {
  if (request.idempotency_keys.empty()) return {};
  const std::optional<std::string> content = unquoted(request.idempotency_keys.front());
  IdempotencyKey key{content.value_or(request.idempotency_keys.front()), content.has_value()};
  if (key.id.empty() || request.idempotency_keys.size() > 1)
    query.fail("Idempotency-Key must be given once, and not be empty");
  return key;
}

dispatcher::Addressee take_addressee(QueryString& query) {
  dispatcher::Addressee to{query.take("id").value_or(""), query.take_seconds("timeout")};
  if (to.id.empty()) query.fail("the parameter id is missing");
  return to;
}

// The request may take several calls of the log, so its callback keeps that.
Callback<bool> when_decided(std::shared_ptr<dispatcher::Log> log, Respond respond, const char* field,
                            unsigned status) {
  return
      [log = std::move(log), respond = std::move(respond), field, status](const client::Reply<bool>& reply) {
        if (!reply) return respond(failure(reply.error()));
        respond({*reply ? status : 200, text("{\"", field, "\":", std::boolalpha, *reply, '}')});
      };
}

Callback<client::Appended> when_appended(Respond respond) {
  return [respond = std::move(respond)](const client::Reply<client::Appended>& reply) {
    respond(reply ? Response{reply->duplicate ? 200U : 201U, json::of(*reply)} : failure(reply.error()));
  };
}

Callback<std::string> when_done(Respond respond) {
  return [respond = std::move(respond)](const client::Reply<std::string>& reply) {
    respond(reply ? Response{200, "{}"} : failure(reply.error()));
  };
}

// Going on without a condition, or without a release's `before`, would do what the caller meant to prevent.
std::optional<Response> refuse_unheeded(const Request& request, bool takes_body) {
  if (!request.precondition.empty()) {
    return failure(ErrorCode::kInvalid,
                   text("the header ", request.precondition,
                        " isn't supported. An append's condition is the parameter if_last"));
  }
  // Some libraries send an empty object with every POST.
  if (takes_body || request.body.empty() || request.body == "{}") return std::nullopt;
  return failure(ErrorCode::kInvalid, "this request takes no body: its parameters go in the URL");
}

}  // namespace

Service::Admission Api::admit(const Request& request) {
  auto routed = route(request, QueryString(request.target));
  if (auto* refused = std::get_if<Response>(&routed)) return std::move(*refused);
  return authenticate(request);
}

Call Api::serve(const Request& request, const Respond& respond) {
  QueryString query(request.target);
  const Handler handler = std::get<Handler>(route(request, query));
  const bool takes_body =
      handler == &Api::append || handler == &Api::start_workflow || handler == &Api::signal_workflow;
  const std::optional<Response> refused = refuse_unheeded(request, takes_body);
  Started started = refused ? *refused : (this->*handler)(request, query, respond);
  if (auto* call = std::get_if<Call>(&started)) return std::move(*call);
  respond(std::get<Response>(std::move(started)));
  return {};
}

std::variant<Response, Api::Handler> Api::route(const Request& request, const QueryString& query) {
  struct Route {
    std::string_view path;
    Handler get;
    Handler post;
    const char* allow;
  };
  static constexpr Route kRoutes[] = {{"/v1/records", &Api::read, &Api::append, "GET, HEAD, POST"},
                                      {"/v1/records/latest", &Api::latest, nullptr, "GET, HEAD"},
                                      {"/v1/tail", &Api::tail, nullptr, "GET, HEAD"},
                                      {"/v1/trim", nullptr, &Api::trim, "POST"},
                                      {"/v1/release", nullptr, &Api::release, "POST"},
                                      {"/v1/held", &Api::held, nullptr, "GET, HEAD"},
                                      {"/v1/workflows/start", nullptr, &Api::start_workflow, "POST"},
                                      {"/v1/workflows/signal", nullptr, &Api::signal_workflow, "POST"},
                                      {"/v1/workflows/cancel", nullptr, &Api::cancel_workflow, "POST"}};
  const Route* route = std::ranges::find(kRoutes, query.path(), &Route::path);
  if (route == std::end(kRoutes)) return refusal(404, "not_found", "there is no such path");
  const Handler handler = request.method == "GET" || request.method == "HEAD" ? route->get
                          : request.method == "POST"                          ? route->post
                                                                              : nullptr;
  if (handler == nullptr) {
    Response refused = refusal(405, "method_not_allowed", text("this path takes ", route->allow));
    refused.allow = route->allow;
    return refused;
  }
  return handler;
}

Service::Admission Api::authenticate(const Request& request) const {
  if (security_ == nullptr) {
    if (!request.from_web_page && (!loopback_ || names_loopback(request.host))) return TenantId();
    return failure(ErrorCode::kForbidden,
                   "a cluster without tokens refuses web pages, and host names other than localhost");
  }
  if (!boost::istarts_with(request.authorization, kScheme)) {
    return failure(ErrorCode::kUnauthenticated, "send a token, as \"Authorization: Bearer TOKEN\"");
  }
  const std::string token = token_of(request);
  const Result<Rights> rights = check_token(security_->secrets(), token, unix_time_ms());
  if (!rights) return failure(ErrorCode::kUnauthenticated, rights.failure().message);
  return TenantId{std::hash<std::string>()(token)};
}

std::string Api::token_of(const Request& request) const {
  if (security_ == nullptr) return {};
  return normal_form(boost::trim_copy(request.authorization.substr(kScheme.size())));
}

Sessions::Held Api::session_for(const Request& request, std::optional<client::Mark> mark, bool blocking) {
  const std::string token = token_of(request);
  if (mark) return sessions_.connect(token, *mark);
  return blocking ? sessions_.for_blocking_read(token) : sessions_.for_call(token);
}

Api::Started Api::append(const Request& request, QueryString& query, const Respond& respond) {
  const std::optional<std::string> tag = query.take("tag");
  const std::vector<std::string> also = query.take_all("also");
  const std::vector<std::string_view> also_views(also.begin(), also.end());
  client::Append append{.data = request.body,
                        .also = also_views,
                        .if_last = query.take_number("if_last"),
                        .timeout = query.take_seconds("timeout"),
                        .hold = take_hold(query)};
  const IdempotencyKey key = take_key(request, query);
  const std::optional<client::Mark> mark = query.take_mark("mark");
  if (std::optional<Response> refused = mistake_in(query)) return *refused;
  if (!tag) return failure(ErrorCode::kInvalid, "the parameter tag is missing");
  append.tag = *tag;
  append.id = key.id;
  append.passed = {request.arrived_after, key.was_quoted};
  const Sessions::Held session = session_for(request, mark, false);
  session->append(append, when_appended(with_mark(*session, respond)));
  return Call{session};
}

Api::Started Api::read(const Request& request, QueryString& query, const Respond& respond) {
  const std::string id = query.take("id").value_or("");
  client::Read read{.after = query.take_number("after").value_or(0),
                    .upto = query.take_number("upto"),
                    .backward = query.take_flag("backward"),
                    .wait = query.take_seconds("wait").value_or(0ms),
                    .id = id};
  read.limit = std::min<uint64_t>(query.take_number("limit").value_or(read.limit), wire::kMaxPageRecords);
  const std::string prefix = query.take("prefix").value_or("");
  const std::optional<client::Share> share = client::Share::parse(query.take("share").value_or("0/1"));
  if (!share) return failure(ErrorCode::kInvalid, "the parameter share must be INDEX/COUNT, such as 0/4");
  read.prefix = prefix;
  read.share = *share;
  read.batches = query.take_flag("batches");
  return start_read(request, query, read, respond, json::of);
}

Api::Started Api::latest(const Request& request, QueryString& query, const Respond& respond) {
  client::Read read = client::Read::latest();
  read.upto = query.take_number("upto");
  return start_read(request, query, read, respond, render_latest);
}

Api::Started Api::start_read(const Request& request, QueryString& query, client::Read read,
                             const Respond& respond, std::string (*render)(const client::Page&)) {
  const bool only_tail = render == render_tail;
  const std::string tag = only_tail ? "" : query.take("tag").value_or("");
  read.tag = tag;
  read.timeout = query.take_seconds("timeout");
  const std::optional<client::Mark> mark = query.take_mark("mark");
  if (std::optional<Response> refused = mistake_in(query)) return *refused;
  const bool blocking = read.wait > 0ms;
  const Sessions::Held session = session_for(request, mark, blocking);
  session->read(read,
                [respond = with_mark(*session, respond), render](const client::Reply<client::Page>& reply) {
                  respond(reply ? Response{200, render(*reply)} : failure(reply.error()));
                });
  return Call{session, blocking};
}

Api::Started Api::tail(const Request& request, QueryString& query, const Respond& respond) {
  return start_read(request, query, client::Read::tail(), respond, render_tail);
}

Api::Started Api::trim(const Request& request, QueryString& query, const Respond& respond) {
  const std::optional<uint64_t> before = query.take_number("before");
  const client::Trim trim{before.value_or(0), query.take_flag("forget"), query.take_seconds("timeout")};
  const std::optional<client::Mark> mark = query.take_mark("mark");
  if (std::optional<Response> refused = mistake_in(query)) return *refused;
  if (!before) return failure(ErrorCode::kInvalid, "the parameter before is missing");
  const Sessions::Held session = session_for(request, mark, false);
  session->trim(trim, when_done(with_mark(*session, respond)));
  return Call{session};
}

Api::Started Api::release(const Request& request, QueryString& query, const Respond& respond) {
  const std::string tag = query.take("tag").value_or("");
  const client::Release release{tag, query.take_number("before"), query.take_number("upto"),
                                query.take_seconds("timeout")};
  const std::optional<client::Mark> mark = query.take_mark("mark");
  if (std::optional<Response> refused = mistake_in(query)) return *refused;
  if (tag.empty()) return failure(ErrorCode::kInvalid, "the parameter tag is missing");
  const Sessions::Held session = session_for(request, mark, false);
  session->release(release, when_done(with_mark(*session, respond)));
  return Call{session};
}

Api::Started Api::held(const Request& request, QueryString& query, const Respond& respond) {
  const std::string prefix = query.take("prefix").value_or("");
  const std::string cursor = query.take("cursor").value_or("");
  const client::ListHeld list{prefix, cursor, query.take_seconds("timeout")};
  const std::optional<client::Mark> mark = query.take_mark("mark");
  if (std::optional<Response> refused = mistake_in(query)) return *refused;
  const Sessions::Held session = session_for(request, mark, false);
  session->held(list, [respond = with_mark(*session, respond)](const client::Reply<client::HeldPage>& reply) {
    respond(reply ? Response{200, render_held(*reply)} : failure(reply.error()));
  });
  return Call{session};
}

Api::Started Api::start_workflow(const Request& request, QueryString& query, const Respond& respond) {
  const dispatcher::Addressee to = take_addressee(query);
  const std::string name = query.take("name").value_or("");
  if (std::optional<Response> refused = mistake_in(query)) return *refused;
  const Sessions::Held session = session_for(request, {}, false);
  const auto log = std::make_shared<dispatcher::SessionLog>(*session);
  dispatcher::start_workflow(*log, to, request.body, name, when_decided(log, respond, "started", 201));
  return Call{session};
}

Api::Started Api::signal_workflow(const Request& request, QueryString& query, const Respond& respond) {
  const dispatcher::Addressee to = take_addressee(query);
  const std::string event = query.take("event").value_or("");
  const IdempotencyKey key = take_key(request, query);
  if (std::optional<Response> refused = mistake_in(query)) return *refused;
  const Sessions::Held session = session_for(request, {}, false);
  dispatcher::SessionLog log(*session);
  dispatcher::signal_workflow(log, to, event, request.body, key.id, when_appended(respond));
  return Call{session};
}

Api::Started Api::cancel_workflow(const Request& request, QueryString& query, const Respond& respond) {
  const dispatcher::Addressee to = take_addressee(query);
  const std::string reason = query.take("reason").value_or("");
  const bool force = query.take_flag("force");
  if (std::optional<Response> refused = mistake_in(query)) return *refused;
  const Sessions::Held session = session_for(request, {}, false);
  const auto log = std::make_shared<dispatcher::SessionLog>(*session);
  dispatcher::cancel_workflow(*log, to, reason, force, when_decided(log, respond, "cancelled", 200));
  return Call{session};
}

}  // namespace metalog::http
