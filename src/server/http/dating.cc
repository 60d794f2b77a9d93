#include "server/http/dating.h"

namespace metalog::http {
namespace {

using client::Callback;
using client::Reply;
using dispatcher::CallDate;

// A request that waits for its date, and so outlives the call of `serve`.
struct Undated {
  Request request;
  Respond respond;
  std::string token;
  Sessions::Held session;
  Call call{};
};

// A caller that gives `since` is known to date its calls, so it is told the tail. For others, the arrival
// must do.
void handle_without_upto(const Route& route, Exchange& exchange) {
  const auto undated = std::make_shared<Undated>(Undated{exchange.request, exchange.respond, exchange.token,
                                                         exchange.sessions.for_call(exchange.token)});
  exchange.call.carrier = undated;
  const auto go_on = [&route, &sessions = exchange.sessions, &reads = exchange.blocking_reads,
                      weak = std::weak_ptr(undated), date = exchange.date](const Reply<client::Date>& known) {
    const std::shared_ptr<Undated> alive = weak.lock();
    if (!alive) return;
    if (!known || date.since)
      return alive->respond(failure(known ? date.refusal(known->tail) : known.error()));
    const bool is_new = monotonic_now() < date.arrived_after + CallDate::kGrace;
    Exchange dated{alive->request, alive->respond, sessions, reads, alive->token};
    dated.date = {date.arrived_after, {}, is_new ? known->tail : known->tail_before, true};
    route.handle(dated);
    alive->call = std::move(dated.call);
  };
  undated->session->date({{exchange.date.arrived_after + CallDate::kGrace}, exchange.timeout}, go_on);
}

// A proxy may keep the connection of a caller that has gone. An arrival's time may be a little early.
bool has_timed_out(const Exchange& exchange) {
  return monotonic_now() > exchange.date.arrived_after + 2 * CallDate::kGrace +
                               exchange.timeout.value_or(client::Options().timeout);
}

class DatedLog final : public dispatcher::SessionLog {
 public:
  DatedLog(client::Session& session, const Exchange& exchange)
      : SessionLog(session, exchange.timeout.value_or(client::Options().timeout)), date_(exchange.date) {}

  std::optional<client::Error> refuse_if_late(uint64_t record) const override {
    return date_.precedes(record, monotonic_now()) ? std::optional(date_.refusal(record)) : std::nullopt;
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
  if (late == Late::kReplaces && !date.upto && !exchange.query.has_mistake())
    return handle_without_upto(route, exchange);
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
