// The routes for queues.
#include "server/http/object_host.h"
#include "server/objects/limits.h"

namespace metalog::http {
namespace {

using namespace objects;

constexpr Milliseconds kDefaultLease = 30s;
constexpr uint64_t kDefaultAttempts = 5;

void put(ObjectHost& host, Exchange& exchange) {
  const std::string name = exchange.query.take_needed("name");
  const Milliseconds delay = exchange.query.take_seconds("delay", kMaxDelaySeconds).value_or(0ms);
  const std::string id = exchange.take_id();
  const Respond respond = exchange.date_as_oldest(exchange.respond);
  const client::Passed passed = exchange.take_since();
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  if (const auto fault =
          first_of({fault_in_queue_name(name), fault_in_value("the job", exchange.request.body)}))
    return exchange.respond(failure(*fault));
  const auto on_verdict = [&host, name, id, delay, body = exchange.request.body,
                           carrier = std::weak_ptr(exchange.call.carrier),
                           caller = Caller{exchange.token,
                                           exchange.timeout.value_or(client::Options().timeout),
                                           Exchange::answer_through(session, respond, answer_as_given),
                                           {},
                                           exchange.date}](const Reply<client::Appended>& verdict) {
    if (verdict) host.objects().note_use_of_queue(caller.token, name);
    const std::shared_ptr<void> alive = carrier.lock();
    if (!alive || !is_repeat(verdict))
      return caller.done(verdict ? Reply(answer_to_put(*verdict)) : verdict.error());
    Caller kept = caller;
    kept.done = [alive, done = caller.done](const Reply<Answer>& answer) { done(answer); };
    host.objects().put_back(std::move(kept), {name, id, body, delay, verdict});
  };
  session->append({.tag = items_of(name),
                   .data = item_for(exchange.request.body, delay),
                   .id = id,
                   .timeout = exchange.timeout,
                   .passed = passed,
                   .hold = client::Hold::kHold},
                  on_verdict);
}

void use(ObjectHost& host, Exchange& exchange, const std::variant<Take, Settle>& request,
         Duration wait = {}) {
  const std::string name = exchange.query.take_needed("name");
  const auto start = [&host, name, request](Caller caller) {
    return host.objects().use_queue(std::move(caller), name, request);
  };
  host.serve_or_forward(exchange, fault_in_queue_name(name), start, {.key = name, .wait = wait});
}

void take_jobs(ObjectHost& host, Exchange& exchange) {
  QueryString& query = exchange.query;
  const Take take{query.take_number("max").value_or(1), take_lease(query, kDefaultLease),
                  query.take_number("attempts").value_or(kDefaultAttempts)};
  if (take.most == 0 || take.most > kMaxJobsTaken)
    query.fail(text("the parameter max must be from 1 to ", kMaxJobsTaken));
  if (take.attempts == 0) query.fail("the parameter attempts must be at least 1");
  use(host, exchange, take, query.take_seconds("wait").value_or(0ms));
}

void settle_job(ObjectHost& host, Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::optional<Receipt> receipt = Receipt::parse(query.take_needed("receipt"));
  if (!receipt) query.fail("the parameter receipt must be one that came with a job");
  Settle settle{receipt.value_or(Receipt())};
  const std::string action = query.take_needed("action");
  if (action == "retry") {
    settle.action = Settle::Action::kRetry;
    settle.time = query.take_seconds("delay", kMaxDelaySeconds).value_or(0ms);
  } else if (action == "extend") {
    settle.action = Settle::Action::kExtend;
    settle.time = take_lease(query, kDefaultLease);
  } else if (action != "ack") {
    query.fail("the parameter action must be ack, retry or extend");
  }
  use(host, exchange, settle);
}

void measure(ObjectHost& host, Exchange& exchange) {
  const std::string name = exchange.query.take_needed("name");
  host.serve(exchange, fault_in_queue_name(name),
             [&host, name](Caller caller) { return host.objects().measure_queue(std::move(caller), name); });
}

}  // namespace

Routes queue_routes(const std::shared_ptr<ObjectHost>& host) {
  return {{"GET", "/v1/queues", on(host, measure), Body::kRefused, "name"},
          {{"POST", Late::kAdds}, "/v1/queues/put", on(host, put), Body::kTaken, "name"},
          {{"POST", Late::kLeases}, "/v1/queues/take", on(host, take_jobs), Body::kRefused, "name"},
          {{"POST", Late::kHasToken}, "/v1/queues/settle", on(host, settle_job), Body::kRefused, "name"}};
}

}  // namespace metalog::http
