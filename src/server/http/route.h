// What a handler of the API works with. It serves HTTP callers and the clients' `Call` alike.
#pragma once

#include "common/security/token.h"
#include "server/http/blocking_reads.h"
#include "server/http/exchange.h"
#include "server/http/query.h"
#include "server/http/server.h"
#include "server/http/sessions.h"
#include "server/workflows/base/call_date.h"

namespace metalog::http {

// One request, from when its handler takes its parameters until it is on its way. Answering may end the
// request's life, so a handler doesn't touch it after that.
struct Exchange {
  using Reader = std::function<void(client::Session&, const client::Read&, client::Callback<client::Page>)>;

  // The session for the request. Null if anything in its parameters is wrong, which has then been answered.
  client::Session* begin();
  // As `begin`, for a call that must not be made without the caller's own date.
  client::Session* begin_dated(bool has_date);
  // As `begin`, with the dispatchers' own rights. The handler checks the caller's itself, and the route's
  // `Needs` must have a charge.
  client::Session* begin_as_dispatcher(const ServerOptions& options);
  // Nothing is allowed if the token isn't valid, and everything if the cluster has no secret.
  Rights rights(const ServerOptions& options) const;
  // If not, it has answered.
  bool has_sound_parameters();

  // In place of `begin`, for a request that is one read, which may wait.
  void start_read(client::Read read, Response (*render)(const client::Page&),
                  const Reader& reader = &client::Session::read);

  client::Passed take_since() const { return {date.arrived_after, date.since}; }
  // For an append that may repeat one which has its ID. If the request has no date, that gives it the oldest,
  // and wraps the callback so that a refusal for its age becomes a redirect. A body with IDs makes several
  // appends, so its handler applies `as_undated` to each.
  Respond date_as_oldest(Respond wrapped, bool has_ids_in_body = false);
  // The Idempotency-Key. Empty if there is none.
  std::string take_id();

  std::optional<client::Milliseconds> take_timeout();

  // A callback that responds with the error, or with what `render` makes of the result. The session
  // outlives it.
  template <class Render>
  auto answer(const Render& render) const {
    return answer_through(session, respond, render);
  }
  template <class Render>
  static auto answer_through(const client::Session* session, const Respond& respond, const Render& render) {
    return [session, respond, render = render](const auto& reply) {
      Response response = reply ? render(*reply) : failure(reply.error());
      response.mark = session->mark();
      respond(std::move(response));
    };
  }

  const Request& request;
  const Respond& respond;
  Sessions& sessions;
  BlockingReads& blocking_reads;
  const std::string& token;
  QueryString query{request.query};
  const std::optional<client::Mark> mark = query.take_mark("mark");
  const std::optional<client::Milliseconds> timeout = take_timeout();
  client::Session* session = nullptr;
  Call call;
  dispatcher::CallDate date{};
  bool is_undated = false;  // So `date_as_oldest` has given it one.
};

// The error of an append under the oldest date, as its caller should get it.
client::Error as_undated(const client::Error& error);

Response answer_to_append(const client::Appended& appended);
inline Response answer_as_given(const client::ApiAnswer& answer) { return {answer.status, answer.body}; }

enum class Body { kRefused, kTaken };

// What makes an attempt harmless that arrives after its call has ended. See docs/protocol/late-calls.md.
enum class Late {
  kReads,
  kAdds,      // The handler appends under the call's ID, or one that follows from the request, with `since`.
  kReplaces,  // It does nothing if the exchange's `date` precedes its target's last change.
  kHasToken,  // A parameter names what it may touch, such as a receipt, a fence or an `upto` of its own.
  kLeases,    // It ends when its caller hangs up, and one date gets one lease.
};

struct Method {
  // Only a GET compiles without a `late`.
  consteval Method(const char* method, Late harmless_as = Late::kReads) : name(method), late(harmless_as) {
    if ((name == "GET") != (late == Late::kReads)) std::abort();
  }

  std::string_view name;
  Late late;
};

// Clients repeat a call whose answer is lost, also on other engines, so a repeat must be harmless.
struct Route {
  Method method;
  std::string_view path;
  std::function<void(Exchange&)> handle;
  Body body = Body::kRefused;
  // The name of a parameter, if any. Requests that agree on its value, or lack it, are served by one thread.
  std::string_view affinity{};
};

using Routes = std::vector<Route>;

// Both outlive the routes.
struct RouteContext {
  Sessions& sessions;
  const ServerOptions& options;
};

// Each family has a file of its own. It is called once for each thread, and what its handlers capture is used
// only by that thread.
Routes record_routes(const RouteContext& context);
Routes quota_routes(const RouteContext& context);
Routes object_routes(const RouteContext& context);
Routes status_routes(const RouteContext& context);
Routes workflow_routes(const RouteContext& context);
Routes clock_routes(const RouteContext& context);

inline constexpr std::array kRouteFamilies{
    record_routes, quota_routes, object_routes, status_routes, workflow_routes, clock_routes,
};

}  // namespace metalog::http
