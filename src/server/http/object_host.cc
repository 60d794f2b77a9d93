#include "server/http/object_host.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "server/http/token_notary.h"
#include "server/runtime/sandbox_clock.h"

namespace metalog::http {
namespace {

struct HeldLog {
  Sessions::Held session;
  dispatcher::SessionLog log{*session};
};

std::shared_ptr<objects::Log> log_for(Sessions& sessions, const std::string& token) {
  const auto held = std::make_shared<HeldLog>(HeldLog{sessions.for_call(token)});
  return {held, &held->log};
}

// A call's own deadline comes while the session is still repeating what a quota refuses.
client::Error explained(client::Error error, const client::Session& session, bool only_reads) {
  const std::optional<client::Error> refusal = session.recent_refusal();
  if (error.code != client::ErrorCode::kUnavailable || !refusal) return error;
  // All of a token's calls share the session.
  if (only_reads && refusal->code == client::ErrorCode::kDiskFull) return error;
  error.code = refusal->code;
  error.message = refusal->message;
  return error;
}

// The session is the one that the token's objects use, so its mark covers their answers.
objects::Caller caller_for(Exchange& exchange, Duration wait) {
  const Sessions::Held session = exchange.sessions.for_call(exchange.token);
  auto done = [session, only_reads = exchange.request.method == "GET",
               answer = Exchange::answer_through(session.get(), exchange.respond, answer_as_given)](
                  const client::Reply<objects::Answer>& reply) {
    reply ? answer(reply)
          : answer(client::Reply<objects::Answer>(explained(reply.error(), *session, only_reads)));
  };
  return {exchange.token,  exchange.timeout.value_or(client::Options().timeout),
          std::move(done), wait,
          exchange.date,   exchange.take_id()};
}

// A few engines are enough for the metrics, and every further one would poll the same queues.
bool searches_for_queues(const ServerOptions& options) {
  constexpr size_t kMostSearchers = 3;
  const std::span listed(options.listed_engines);
  return std::ranges::count(listed.first(std::min(listed.size(), kMostSearchers)), options.own_address) > 0;
}

struct Carrier {
  ~Carrier() {
    if (const objects::CallPtr call = pending.lock()) call->withdraw();
  }

  objects::Objects::Pending pending;
  Sessions::Held session;
};

}  // namespace

ObjectHost::ObjectHost(const RouteContext& context)
    : sessions_(context.sessions),
      timer_(sessions_.context()),
      forwarder_(context),
      objects_({.clock = {monotonic_now, unix_time_ms, [this](Time time) { wake_at(time); },
                          has_sandbox_clock() ? skipped_ms : nullptr},
                .seed = random_id(),
                .connect = std::bind_front(log_for, std::ref(sessions_)),
                .on_race = [this](const std::string& key) { forwarder_.note_race(key); },
                .notary_for = std::bind_front(make_notary, std::cref(context.options)),
                .cluster_version = context.options.cluster_version,
                .object_terms = context.options.object_terms,
                .queue_sizes = context.options.queue_sizes,
                .own_token = context.options.dispatchers_password,
                .tenant_of =
                    [has_tokens = context.options.security != nullptr](const std::string& token) {
                      return has_tokens ? tenant_of(token) : TenantId();
                    }}) {
  if (searches_for_queues(context.options) && context.options.queue_sizes->claim_search())
    boost::asio::post(sessions_.context(), [this] { objects_.search_for_queues(); });
}

void ObjectHost::serve(Exchange& exchange, const std::optional<client::Error>& fault, const Start& start,
                       Duration wait) {
  if (!exchange.has_sound_parameters()) return;
  if (fault) return exchange.respond(failure(*fault));
  const auto carrier = std::make_shared<Carrier>();
  exchange.call = {carrier, wait > 0s};
  if (!exchange.mark) {
    carrier->pending = start(caller_for(exchange, wait));
    return;
  }
  // Callers share the objects' session, so another one shows this caller's mark first.
  carrier->session = sessions_.connect(exchange.token, *exchange.mark);
  client::Read read = client::Read::tail();
  read.timeout = exchange.timeout;
  carrier->session->read(read, [&pending = carrier->pending, start, caller = caller_for(exchange, wait)](
                                   const client::Reply<client::Page>& tail) {
    tail ? void(pending = start(caller)) : caller.done(tail.error());
  });
}

void ObjectHost::serve_or_forward(Exchange& exchange, const std::optional<client::Error>& fault,
                                  const Start& start, const Forwarding& how) {
  if (exchange.query.take_flag("forwarded") || how.stays || fault || exchange.mark ||
      !forwarder_.has_raced(how.key) || exchange.query.finish())
    return serve(exchange, fault, start, how.wait);
  const auto carrier = std::make_shared<Carrier>();
  exchange.call = {carrier, how.wait > 0s};
  const auto serve_here = [&pending = carrier->pending, start, first = caller_for(exchange, how.wait),
                           began = monotonic_now()] {
    objects::Caller late = first;
    late.timeout -= monotonic_now() - began;
    pending = start(std::move(late));
  };
  const std::weak_ptr caller = carrier;
  const auto otherwise = [serve_here, caller] {
    if (!caller.expired()) serve_here();
  };
  const auto on_jobs = [this, caller, token = exchange.token,
                        queue = how.key](const objects::Answer& answer) {
    if (caller.expired()) objects_.give_back(token, queue, answer);
  };
  if (!forwarder_.forward(exchange, how, otherwise, on_jobs)) serve_here();
}

void ObjectHost::wake_at(Time time) {
  if (time == Time()) return boost::asio::post(sessions_.context(), [this] { poll(); });
  if (time >= armed_for_) return;
  timer_.expires_after((armed_for_ = time) - monotonic_now());
  timer_.async_wait([this](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    armed_for_ = kNever;
    poll();
  });
}

void ObjectHost::poll() { wake_at(objects_.poll()); }

client::Milliseconds take_lease(QueryString& query, client::Milliseconds by_default) {
  const client::Milliseconds lease = query.take_seconds("lease").value_or(by_default);
  if (lease == 0ms) query.fail("the parameter lease must be more than 0");
  return lease;
}

std::string take_needed_id(Exchange& exchange) {
  std::string id = exchange.take_id();
  if (id.empty())
    exchange.query.fail("this request needs the header Idempotency-Key, which makes it safe to repeat");
  return id;
}

Routes object_routes(const RouteContext& context) {
  const auto host = std::make_shared<ObjectHost>(context);
  Routes routes;
  for (const auto routes_of : {state_routes, queue_routes, lock_and_position_routes})
    std::ranges::move(routes_of(host), std::back_inserter(routes));
  return routes;
}

}  // namespace metalog::http
