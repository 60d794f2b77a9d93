#include "server/http/api.h"

#include <algorithm>
#include <iomanip>
#include <sstream>

#include "client/json/answers.h"
#include "common/base/text.h"
#include "common/wire/client.h"
#include "server/http/web_pages.h"
#include "server/runtime/system.h"
#include "server/workflows/requests.h"

namespace metalog::http {
namespace {

using client::ErrorCode;

constexpr size_t kMaxKnownTokens = 1024;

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

Response failure(const client::Error& error) { return {status_of(error.code), json::of(error)}; }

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

std::string render_latest(const client::Page& page) {
  std::string body = R"({"record":)";
  if (const std::optional<client::Record> record = page.first()) {
    json::append_record(body, *record);
  } else {
    body += "null";
  }
  return body + R"(,"upto":)" + std::to_string(page.upto) + "}";
}

Response answer_with_tail(const client::Date& date) {
  return {.body = text(R"({"seq":)", date.tail, '}'), .since = std::to_string(date.trimmed_before)};
}

// Nothing but `upto` tells a request that was held up on its way from a new one.
Response refuse_undated(const client::Date& date) {
  Response refused = failure(
      ErrorCode::kInvalid,
      text("nothing was done: the parameter upto is missing, which keeps a delayed request from touching "
           "anything later. Send upto=",
           date.tail, ", the log's tail, in this and every further attempt"));
  refused.body.insert(refused.body.size() - 1, text(R"(,"tail":)", date.tail));
  return refused;
}

Response answer_when_erased(const client::Erased& erased) {
  std::string body = text(R"({"upto":)", erased.upto, R"(,"purged":)", erased.purged ? "true" : "false",
                          R"(,"waiting_for":)");
  erased.purged ? void(body += "null") : json::append_string(body, erased.waiting_for);
  return {200, body + "}"};
}

Response answer_with_held(const client::HeldPage& page) {
  const uint64_t now_ms = unix_time_ms();
  std::string body = R"({"tags":[)";
  for (const client::HeldTag& held : page.tags)
    (body += body.ends_with('[') ? "" : ",") += json::of(held, now_ms);
  body += R"(],"cursor":)";
  page.cursor.empty() ? void(body += "null") : json::append_string(body, page.cursor);
  return {200, body + "}"};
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

// Empty if there is none.
std::string take_key(const Request& request, QueryString& query) {
  if (request.idempotency_keys.empty()) return {};
  std::string id = unquoted(request.idempotency_keys.front()).value_or(request.idempotency_keys.front());
  if (id.empty() || request.idempotency_keys.size() > 1)
    query.fail("Idempotency-Key must be given once, and not be empty");
  return id;
}

std::string take_needed(QueryString& query, std::string_view name) {
  const std::optional<std::string> value = query.take(name);
  query.require(value.has_value(), name);
  return value.value_or("");
}

Response answer_to_append(const client::Appended& appended) {
  return {appended.duplicate ? 200U : 201U, json::of(appended)};
}

Response answer_when_done(const std::string& /*result*/) { return {200, "{}"}; }

auto answer_when_decided(const char* field, unsigned status) {
  return [field, status](bool decided) {
    return Response{decided ? status : 200, text("{\"", field, "\":", std::boolalpha, decided, '}')};
  };
}

// A request about a workflow may take several calls of the log, which share its timeout.
std::shared_ptr<dispatcher::Log> log_for(client::Session& session,
                                         std::optional<client::Milliseconds> timeout) {
  return std::make_shared<dispatcher::SessionLog>(session, timeout.value_or(client::Options().timeout));
}

// The request's callback keeps that log.
auto keeping(std::shared_ptr<dispatcher::Log> log, auto done) {
  return [log = std::move(log), done = std::move(done)](const auto& reply) { done(reply); };
}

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

client::Error may_be_late() {
  return {.retry = true,
          .message =
              "nothing was done, since it would have trimmed records that may be younger than the call. "
              "Send it again, best with the log's tail as the parameter upto"};
}

}  // namespace

// One request, from when its handler takes its parameters until it is on its way.
struct Api::Exchange {
  // The session for the request. Null if anything in its parameters is wrong, which has then been answered.
  client::Session* begin() {
    if (!has_sound_parameters()) return nullptr;
    const Sessions::Held held = mark ? sessions.connect(token, *mark) : sessions.for_call(token);
    call.carrier = held;
    return session = held.get();
  }
  // If not, it has answered.
  bool has_sound_parameters() {
    std::optional<std::string> mistake = query.finish();
    if (mistake) respond(failure(ErrorCode::kInvalid, std::move(*mistake)));
    return !mistake;
  }

  // A callback that responds with the error, or with what `render` makes of the result. The session
  // outlives it.
  template <class Render>
  auto answer(Render render) const {
    return answer_through(session, respond, render);
  }
  template <class Render>
  static auto answer_through(const client::Session* session, const Respond& respond, Render render) {
    return [session, respond, render](const auto& reply) {
      Response response = reply ? render(*reply) : failure(reply.error());
      if (session->mark().life != 0) response.mark = text_of(session->mark());
      respond(std::move(response));
    };
  }

  // As `begin`, for a call that must not be made without the caller's own date.
  client::Session* begin_dated(bool has_date) {
    if (begin() == nullptr || has_date) return session;
    session->date({{request.arrived_after}, timeout}, answer(refuse_undated));
    return nullptr;
  }

  client::Passed take_since() {
    const std::optional<uint64_t> since = query.take_number("since");
    if (since == 0U)
      query.fail("the parameter since must be at least 1: take it from the header Metalog-Since");
    return {.arrived_after = request.arrived_after, .since = since};
  }

  dispatcher::Addressee take_addressee() { return {take_needed(query, "id"), take_since()}; }

  const Request& request;
  const Respond& respond;
  Sessions& sessions;
  BlockingReads& blocking_reads;
  const std::string& token;
  QueryString query{request.query};
  const std::optional<client::Mark> mark = query.take_mark("mark");
  const std::optional<client::Milliseconds> timeout = query.take_seconds("timeout");
  client::Session* session = nullptr;
  Call call;
};

Service::Admission Api::admit(const Request& request) {
  auto routed = route(request);
  if (auto* refused = std::get_if<Response>(&routed)) return std::move(*refused);
  return authenticate(request);
}

Call Api::serve(const Request& request, const Respond& respond) {
  const Handler handler = std::get<Handler>(route(request));
  const bool takes_body = handler == append || handler == start_workflow || handler == signal_workflow;
  if (std::optional<Response> refused = refuse_unheeded(request, takes_body)) {
    respond(std::move(*refused));
    return {};
  }
  static const std::string kNoToken;
  // Answering may end the request's life, so a handler doesn't touch it after that.
  Exchange exchange{request, respond, sessions_, blocking_reads_,
                    security_ == nullptr ? kNoToken : request.token.value()};
  handler(exchange);
  return std::move(exchange.call);
}

std::variant<Response, Api::Handler> Api::route(const Request& request) {
  struct Route {
    std::string_view path;
    Handler get;
    Handler post;
    const char* allow;
  };
  static constexpr Route kRoutes[] = {{"/v1/records", read, append, "GET, HEAD, POST"},
                                      {"/v1/records/latest", latest, nullptr, "GET, HEAD"},
                                      {"/v1/tail", tail, nullptr, "GET, HEAD"},
                                      {"/v1/trim", nullptr, trim, "POST"},
                                      {"/v1/release", nullptr, release, "POST"},
                                      {"/v1/erase", nullptr, erase, "POST"},
                                      {"/v1/held", held, nullptr, "GET, HEAD"},
                                      {"/v1/workflows/start", nullptr, start_workflow, "POST"},
                                      {"/v1/workflows/signal", nullptr, signal_workflow, "POST"},
                                      {"/v1/workflows/cancel", nullptr, cancel_workflow, "POST"}};
  const Route* route = std::ranges::find(kRoutes, request.path, &Route::path);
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

Service::Admission Api::authenticate(const Request& request) {
  if (security_ == nullptr) {
    std::optional<Response> refused = refuse_web_page(request, loopback_);
    return refused ? Admission(std::move(*refused)) : TenantId();
  }
  if (!request.token) {
    return failure(ErrorCode::kUnauthenticated, "send a token, as \"Authorization: Bearer TOKEN\"");
  }
  const std::string& token = *request.token;
  const uint64_t now_ms = unix_time_ms();
  const uint64_t changes = security_->changes();
  if (std::exchange(security_changes_, changes) != changes || known_tokens_.size() == kMaxKnownTokens)
    known_tokens_.clear();
  if (const auto known = known_tokens_.find(token);
      known == known_tokens_.end() || known->second.expired(now_ms)) {
    Result<Rights> rights = check_token(security_->secrets(), token, now_ms);
    if (!rights) return failure(ErrorCode::kUnauthenticated, rights.failure().message);
    known_tokens_[token] = {.expires_ms = rights->expires_ms};
  }
  return TenantId{std::hash<std::string>()(token)};
}

void Api::append(Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::string tag = take_needed(query, "tag");
  const std::vector<std::string> also = query.take_all("also");
  const std::vector<std::string_view> also_views(also.begin(), also.end());
  const std::string key = take_key(exchange.request, query);
  client::Append append{.tag = tag,
                        .data = exchange.request.body,
                        .id = key,
                        .also = also_views,
                        .if_last = query.take_number("if_last"),
                        .timeout = exchange.timeout,
                        .hold = take_hold(query)};
  append.passed = exchange.take_since();
  const bool releases = append.hold == client::Hold::kRelease;
  if (releases) append.passed->upto = query.take_number("upto");
  if (client::Session* session = exchange.begin_dated(!releases || append.if_last || append.passed->upto))
    session->append(append, exchange.answer(answer_to_append));
}

void Api::read(Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::string tag = query.take("tag").value_or("");
  const std::string id = query.take("id").value_or("");
  client::Read read{.tag = tag,
                    .after = query.take_number("after").value_or(0),
                    .upto = query.take_number("upto"),
                    .backward = query.take_flag("backward"),
                    .wait = query.take_seconds("wait").value_or(0ms),
                    .id = id};
  read.limit = std::min<uint64_t>(query.take_number("limit").value_or(read.limit), wire::kMaxPageRecords);
  const std::string prefix = query.take("prefix").value_or("");
  const std::optional<client::Share> share = client::Share::parse(query.take("share").value_or("0/1"));
  if (!share) query.fail("the parameter share must be INDEX/COUNT, such as 0/4");
  read.prefix = prefix;
  read.share = share.value_or(read.share);
  read.batches = query.take_flag("batches");
  start_read(exchange, read, json::of);
}

void Api::latest(Exchange& exchange) {
  const std::string tag = exchange.query.take("tag").value_or("");
  client::Read read = client::Read::latest(tag);
  read.upto = exchange.query.take_number("upto");
  start_read(exchange, read, render_latest);
}

void Api::tail(Exchange& exchange) {
  if (client::Session* session = exchange.begin())
    session->date({{exchange.request.arrived_after}, exchange.timeout}, exchange.answer(answer_with_tail));
}

void Api::start_read(Exchange& exchange, client::Read read, std::string (*render)(const client::Page&)) {
  read.timeout = exchange.timeout;
  auto send = [respond = exchange.respond, render](client::Session& session, const client::Read& sent) {
    const auto done = Exchange::answer_through(&session, respond, [render](const client::Page& page) {
      return Response{200, render(page)};
    });
    session.read(sent, done);
  };
  exchange.call.blocking = read.wait > 0ms;
  if (exchange.call.blocking && !exchange.mark) {
    if (exchange.has_sound_parameters())
      exchange.call.carrier = exchange.blocking_reads.start(exchange.token, read, std::move(send));
  } else if (client::Session* session = exchange.begin()) {
    send(*session, read);
  }
}

void Api::trim(Exchange& exchange) {
  const std::optional<uint64_t> before = exchange.query.take_number("before");
  exchange.query.require(before.has_value(), "before");
  const client::Trim trim{before.value_or(0), exchange.query.take_flag("forget"), exchange.timeout,
                          exchange.query.take_number("upto")};
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto done = exchange.answer(answer_when_done);
  if (trim.upto) return session->trim(trim, done);
  // A trim names its own end. Only if that was ordered just now can it lie past the tail of the call's
  // start.
  const Time deadline = monotonic_now() + trim.timeout.value_or(client::Options().timeout);
  session->date({{exchange.request.arrived_after}, trim.timeout},
                [=](const client::Reply<client::Date>& date) {
                  using Result = client::Reply<std::string>;
                  if (!date) return done(Result(date.error()));
                  if (trim.before > date->tail_before + 1 && trim.before <= date->tail + 1)
                    return done(Result(may_be_late()));
                  const auto left = std::chrono::ceil<client::Milliseconds>(deadline - monotonic_now());
                  session->trim({trim.before, trim.forget, left, date->tail}, done);
                });
}

void Api::release(Exchange& exchange) {
  const std::string tag = take_needed(exchange.query, "tag");
  const client::Release release{tag, exchange.query.take_number("before"), exchange.query.take_number("upto"),
                                exchange.timeout};
  if (client::Session* session = exchange.begin_dated(release.upto.has_value()))
    session->release(release, exchange.answer(answer_when_done));
}

void Api::erase(Exchange& exchange) {
  const std::string tag = take_needed(exchange.query, "tag");
  const client::Erase erase{tag, exchange.query.take_number("upto"), exchange.timeout};
  if (client::Session* session = exchange.begin_dated(erase.upto.has_value()))
    session->erase(erase, exchange.answer(answer_when_erased));
}

void Api::held(Exchange& exchange) {
  const std::string prefix = exchange.query.take("prefix").value_or("");
  const std::string cursor = exchange.query.take("cursor").value_or("");
  if (client::Session* session = exchange.begin())
    session->held({prefix, cursor, exchange.timeout}, exchange.answer(answer_with_held));
}

void Api::start_workflow(Exchange& exchange) {
  const dispatcher::Addressee to = exchange.take_addressee();
  const std::string name = exchange.query.take("name").value_or("");
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  dispatcher::start_workflow(*log, to, exchange.request.body, name,
                             keeping(log, exchange.answer(answer_when_decided("started", 201))));
}

void Api::signal_workflow(Exchange& exchange) {
  const dispatcher::Addressee to = exchange.take_addressee();
  const std::string event = exchange.query.take("event").value_or("");
  const std::string key = take_key(exchange.request, exchange.query);
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  dispatcher::signal_workflow(*log, to, event, exchange.request.body, key,
                              keeping(log, exchange.answer(answer_to_append)));
}

void Api::cancel_workflow(Exchange& exchange) {
  dispatcher::Addressee to = exchange.take_addressee();
  const std::string reason = exchange.query.take("reason").value_or("");
  const bool force = exchange.query.take_flag("force");
  to.upto = to.passed->upto = exchange.query.take_number("upto");
  client::Session* session = exchange.begin_dated(to.upto.has_value());
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  dispatcher::cancel_workflow(*log, to, reason, force,
                              keeping(log, exchange.answer(answer_when_decided("cancelled", 200))));
}

}  // namespace metalog::http
