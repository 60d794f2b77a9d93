// The routes for queues.
#include "common/base/json_view.h"
#include "common/wire/record.h"
#include "server/http/producer.h"
#include "server/objects/limits.h"

namespace metalog::http {
namespace {

using namespace objects;

constexpr Milliseconds kDefaultLease = 30s;
constexpr uint64_t kDefaultAttempts = 5;

void put(ObjectHost& host, Exchange& exchange) {
  const std::string name = exchange.query.take_needed("name");
  const Milliseconds delay = exchange.query.take_seconds("delay", kMaxDelaySeconds).value_or(0ms);
  std::string id = exchange.take_id();
  const Respond respond = exchange.date_as_oldest(exchange.respond);
  if (exchange.begin() == nullptr) return;
  if (const auto fault =
          first_of({fault_in_queue_name(name), fault_in_value("the job", exchange.request.body)}))
    return exchange.respond(failure(*fault));
  Producer(host, exchange, name)
      .put({std::move(id), exchange.request.body, delay},
           Exchange::answer_through(exchange.session, respond, answer_as_given));
}

// The elements of the body's only member.
Reply<std::vector<json::View>> list_in(Bytes body, Bytes name) {
  std::vector<json::View> elements;
  size_t count = 0;
  size_t members = 0;
  bool is_list = false;
  const bool is_object =
      json::View::of(body).for_each_member([&](const json::View& its_name, const json::View& list) {
        ++members;
        is_list = its_name.text() == name && list.for_each_element([&](const json::View& element) {
          if (++count <= kMaxJobsInACall) elements.push_back(element);
        });
      });
  if (!is_object || members != 1 || !is_list)
    return invalid(text("the body must be JSON with only the list \"", name, '"'));
  if (count > kMaxJobsInACall)
    return too_large(text("the call has ", count, ' ', name, "; the limit is ", kMaxJobsInACall));
  return elements;
}

Reply<NewJob> job_in(const json::View& object) {
  NewJob job;
  std::optional<Error> fault;
  const bool is_object = object.for_each_member([&](const json::View& name, const json::View& value) {
    const std::string member = name.text();
    if (member == "body") {
      job.body = value.spelling();
    } else if (member == "id") {
      job.id = value.text();
      if (job.id.empty() || fault_in_value("", value.spelling()))
        fault = invalid("its ID must be text, and not empty");
    } else if (member == "delay") {
      const double seconds = value.number().value_or(-1);
      if (seconds < 0 || seconds > kMaxDelaySeconds)
        fault = invalid(text("its delay must be a number of seconds from 0 to ", kMaxDelaySeconds));
      if (!fault) job.delay = std::chrono::ceil<Milliseconds>(std::chrono::duration<double>(seconds));
    } else {
      fault = invalid("it may have only the members body, id and delay");
    }
  });
  if (!is_object || job.body.empty()) return invalid("it must be an object with the member body");
  if (!fault) fault = fault_in_value("its body", job.body);
  return fault ? Reply<NewJob>(*fault) : std::move(job);
}

// A job without an ID gets one from the call's, so that a repeat of the call repeats the job.
Reply<std::vector<NewJob>> jobs_in(Bytes body, const std::string& call_id) {
  const Reply<std::vector<json::View>> given = list_in(body, "jobs");
  if (!given) return given.error();
  std::vector<NewJob> jobs;
  for (const json::View& object : *given) {
    Reply<NewJob> job = job_in(object);
    std::optional<Error> fault = job ? std::nullopt : std::optional(job.error());
    if (job) {
      std::string& id = jobs.emplace_back(take_value(job)).id;
      if (id.empty() && !call_id.empty()) id = joined(call_id, "/", jobs.size());
      const auto broken = id.empty() ? std::nullopt : broken_id_limit(id);
      if (id.empty()) fault = invalid("it needs an ID, or the request the header Idempotency-Key");
      if (broken) fault = broken->too_large ? too_large(broken->message) : invalid(broken->message);
    }
    if (!fault) continue;
    fault->message = text("job ", &object - given->data() + 1, ": ", fault->message);
    return *fault;
  }
  return jobs;
}

void put_many(ObjectHost& host, Exchange& exchange) {
  const std::string name = exchange.query.take_needed("name");
  const std::string id = exchange.take_id();
  const Respond respond = exchange.date_as_oldest(exchange.respond, /*has_ids_in_body=*/true);
  if (exchange.begin() == nullptr) return;
  if (const auto fault = fault_in_queue_name(name)) return exchange.respond(failure(*fault));
  Reply<std::vector<NewJob>> jobs = jobs_in(exchange.request.body, id);
  if (!jobs) return exchange.respond(failure(jobs.error()));
  if (jobs->empty()) return exchange.respond({200, R"({"duplicates":[]})"});
  Producer(host, exchange, name)
      .put_many(take_value(jobs), Exchange::answer_through(exchange.session, respond, answer_as_given));
}

void use(ObjectHost& host, Exchange& exchange, QueueRequest request, Duration wait = {},
         const std::optional<Error>& fault = {}) {
  const std::string name = exchange.query.take_needed("name");
  // Nobody would look for a dead letter's own dead letter, so it stays until it is acknowledged.
  if (auto* take = std::get_if<Take>(&request); take != nullptr && name.ends_with(kDeadLettersEnding))
    take->attempts = UINT64_MAX;
  auto start = [&host, name, request = std::move(request)](Caller caller) {
    return host.objects().use_queue(std::move(caller), name, request);
  };
  host.serve_or_forward(exchange, first_of({fault_in_queue_name(name), fault}), std::move(start),
                        {.key = name, .wait = wait});
}

void take_jobs(ObjectHost& host, Exchange& exchange) {
  QueryString& query = exchange.query;
  const Take take{query.take_number("max").value_or(1), take_lease(query, kDefaultLease),
                  query.take_number("attempts").value_or(kDefaultAttempts)};
  if (take.most == 0 || take.most > kMaxJobsInACall)
    query.fail(text("the parameter max must be from 1 to ", kMaxJobsInACall));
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

void ack_many(ObjectHost& host, Exchange& exchange) {
  const Reply<std::vector<json::View>> given = list_in(exchange.request.body, "receipts");
  if (!given) return use(host, exchange, AckMany(), {}, given.error());
  AckMany acks;
  for (const json::View& spelt : *given) {
    const std::optional<Receipt> receipt = Receipt::parse(spelt.text());
    if (!receipt)
      return use(host, exchange, AckMany(), {}, invalid("each receipt must be one that came with a job"));
    acks.receipts.push_back(*receipt);
  }
  use(host, exchange, std::move(acks));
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
          {{"POST", Late::kAdds}, "/v1/queues/put-many", on(host, put_many), Body::kTaken, "name"},
          {{"POST", Late::kHasToken}, "/v1/queues/ack-many", on(host, ack_many), Body::kTaken, "name"},
          {{"POST", Late::kLeases}, "/v1/queues/take", on(host, take_jobs), Body::kRefused, "name"},
          {{"POST", Late::kHasToken}, "/v1/queues/settle", on(host, settle_job), Body::kRefused, "name"}};
}

}  // namespace metalog::http
