// The routes for workflows.
#include "server/http/route.h"
#include "server/workflows/requests.h"

namespace metalog::http {
namespace {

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

dispatcher::Addressee take_addressee(Exchange& exchange) {
  return {exchange.query.take_needed("id"), exchange.take_since()};
}

void start_workflow(Exchange& exchange) {
  const dispatcher::Addressee to = take_addressee(exchange);
  QueryString& query = exchange.query;
  dispatcher::StartOptions options{query.take("name").value_or("")};
  if (const auto mistake = options.traits.set_fair_key(query.take("fair_key").value_or("")))
    query.fail(*mistake);
  for (const std::string& label : query.take_all("label")) {
    if (const auto mistake = options.traits.add_label(label)) query.fail(*mistake);
  }
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  dispatcher::start_workflow(*log, to, exchange.request.body, options,
                             keeping(log, exchange.answer(answer_when_decided("started", 201))));
}

void signal_workflow(Exchange& exchange) {
  const dispatcher::Addressee to = take_addressee(exchange);
  const std::string event = exchange.query.take("event").value_or("");
  const std::string key = exchange.take_id();
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  dispatcher::signal_workflow(*log, to, event, exchange.request.body, key,
                              keeping(log, exchange.answer(answer_to_append)));
}

void cancel_workflow(Exchange& exchange) {
  dispatcher::Addressee to = take_addressee(exchange);
  const std::string reason = exchange.query.take("reason").value_or("");
  const bool force = exchange.query.take_flag("force");
  to.upto = to.passed->upto = exchange.query.take_number("upto");
  client::Session* session = exchange.begin_dated(to.upto.has_value());
  if (session == nullptr) return;
  const auto log = log_for(*session, exchange.timeout);
  dispatcher::cancel_workflow(*log, to, reason, force,
                              keeping(log, exchange.answer(answer_when_decided("cancelled", 200))));
}

}  // namespace

Routes workflow_routes(const RouteContext& /*context*/) {
  return {{"POST", "/v1/workflows/start", start_workflow, Body::kTaken},
          {"POST", "/v1/workflows/signal", signal_workflow, Body::kTaken},
          {"POST", "/v1/workflows/cancel", cancel_workflow}};
}

}  // namespace metalog::http
