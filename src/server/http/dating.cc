#include "server/http/dating.h"

namespace metalog::http {
namespace {

using client::Callback;
using client::Reply;
using dispatcher::CallDate;

// An arrival's time may be this early.
constexpr Duration kLeeway = 1s;

// Nothing tells such a request from a late attempt. So it gets a date, which only a caller that still waits
// can send back.
void tell_date(Exchange& exchange) {
  const auto held = std::make_shared<Sessions::Held>(exchange.sessions.for_call(exchange.token));
  exchange.call.carrier = held;
  const auto answer = [weak = std::weak_ptr(held), respond = exchange.respond, asked = exchange.request.query,
                       redirects = !exchange.date.since &&
                                   !exchange.request.is_call](const Reply<client::Date>& date) {
    const auto alive = weak.lock();
    if (!alive) return;
    if (!date) return respond(failure(date.error()));
    client::Error refusal = dispatcher::needs_new_date(date->tail);
    const uint64_t since = std::max<uint64_t>(date->trimmed_before, 1);
    if (redirects)
      refusal.message += text(" and since=", since, ", or follow the redirect, as `curl -L` does");
    Response response = failure(refusal);
    if (redirects) {
      response.status = 307;
      response.location = text('?', asked, asked.empty() ? "" : "&", "since=", since, "&upto=", date->tail);
    }
    respond(std::move(response));
  };
  (*held)->date({{exchange.date.arrived_after}, exchange.timeout}, answer);
}

// A proxy may keep the connection of a caller that has gone.
bool has_timed_out(const Exchange& exchange) {
  return monotonic_now() >
         exchange.date.arrived_after + kLeeway + exchange.timeout.value_or(client::Options().timeout);
}

class DatedLog final : public dispatcher::SessionLog {
 public:
  DatedLog(client::Session& session, const Exchange& exchange)
      : SessionLog(session, exchange.timeout.value_or(client::Options().timeout)), date_(exchange.date) {}

  std::optional<client::Error> refuse_if_late(uint64_t record) const override {
    return date_.precedes(record) ? std::optional(dispatcher::needs_new_date(record)) : std::nullopt;
  }
  void append(const client::Batch& batch, Callback<client::Appended> done) override {
    client::Batch dated = batch;
    if (batch.if_last && date_.since) dated.passed = client::Passed{date_.arrived_after, date_.since};
    SessionLog::append(dated, std::move(done));
  }

 private:
  const CallDate date_;
};

}  // namespace

void date_and_handle(const Route& route, Exchange& exchange) {
  const Late late = route.method.late;
  CallDate& date = exchange.date;
  date.arrived_after = exchange.request.arrived_after;
  if (late != Late::kReads) date.since = exchange.query.take_number("since");
  if (date.since == 0U)
    exchange.query.fail("the parameter since must be at least 1: take it from the header Metalog-Since");
  if (late == Late::kReplaces || late == Late::kLeases) date.upto = exchange.query.take_number("upto");
  if (late == Late::kReplaces && !date.upto && !exchange.query.has_mistake()) return tell_date(exchange);
  if (late == Late::kLeases && has_timed_out(exchange))
    return exchange.respond(
        failure({.retry = true, .message = "timed out: the request was held up in the engine"}));
  route.handle(exchange);
  exchange.call.blocking |= late == Late::kLeases;
}

std::shared_ptr<dispatcher::Log> dated_log(client::Session& session, const Exchange& exchange) {
  return std::make_shared<DatedLog>(session, exchange);
}

}  // namespace metalog::http
