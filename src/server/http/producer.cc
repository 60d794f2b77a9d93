#include "server/http/producer.h"

#include <set>

#include "client/json/answers.h"

namespace metalog::http {
namespace {

using namespace objects;
using client::Appended;
using client::Callback;

Answer answer_to_many(const std::vector<bool>& duplicates) {
  std::string body = R"({"duplicates":[)";
  for (const bool is_duplicate : duplicates)
    append_all(body, {body.ends_with('[') ? "" : ",", is_duplicate ? "true" : "false"});
  return {200, body + "]}"};
}

bool repeats_an_id(const std::vector<NewJob>& jobs) {
  std::set<Bytes> ids;
  return !std::ranges::all_of(jobs, [&](const NewJob& job) { return ids.insert(job.id).second; });
}

// The answers to jobs that were put one by one.
struct Verdicts {
  Reply<Answer> whole() const {
    const Error* worst = nullptr;
    std::vector<bool> duplicates;
    std::string refused;
    bool has_effect = batch_may_have_landed;
    for (size_t index = 0; index < replies.size(); ++index) {
      const Reply<Answer>& reply = replies[index].value();
      duplicates.push_back(reply && reply->status == 200);
      has_effect |= may_have_had_effect(reply);
      if (reply) continue;
      append_all(refused, {refused.empty() ? "" : ", ", json::quoted(ids[index])});
      if (worst == nullptr || (reply.error().retry && !worst->retry)) worst = &reply.error();
    }
    if (worst == nullptr) return answer_to_many(duplicates);
    Error error = *worst;
    error.outcome = has_effect ? client::Outcome::kUnknown : client::Outcome::kNotApplied;
    error.message = joined("every job is put, except for the IDs ", refused, ": ", error.message);
    return error;
  }

  std::vector<std::string> ids{};
  std::vector<std::optional<Reply<Answer>>> replies;
  size_t awaited = 0;
  bool batch_may_have_landed = false;
};

}  // namespace

Producer::Producer(ObjectHost& host, const Exchange& exchange, std::string queue)
    : host_(host),
      session_(*exchange.session),
      carrier_(exchange.call.carrier),
      token_(exchange.token),
      queue_(std::move(queue)),
      date_(exchange.date),
      is_undated_(exchange.is_undated),
      deadline_(monotonic_now() + exchange.timeout.value_or(client::Options().timeout)) {}

Milliseconds Producer::time_left() const {
  return std::max(std::chrono::ceil<Milliseconds>(deadline_ - monotonic_now()), Milliseconds(1));
}

void Producer::append(std::span<const NewJob> jobs, Callback<Appended> done) const {
  std::vector<std::string> items;
  std::vector<client::Batch::Entry> entries;
  items.reserve(jobs.size());
  entries.reserve(jobs.size());
  for (const NewJob& job : jobs)
    entries.push_back({items.emplace_back(item_for(job.body, job.delay)), job.id});
  session_.append(client::Batch{.tag = items_of(queue_),
                                .entries = entries,
                                .timeout = time_left(),
                                .hold = client::Hold::kHold,
                                .passed = client::Passed{date_.arrived_after, date_.since}},
                  std::move(done));
}

void Producer::put(NewJob job, Callback<Answer> done) const {
  if (is_undated_) {
    done = [done = std::move(done)](const Reply<Answer>& reply) {
      done(reply ? reply : as_undated(reply.error()));
    };
  }
  const auto kept = std::make_shared<NewJob>(std::move(job));
  append({kept.get(), 1}, [*this, kept, done = std::move(done)](const Reply<Appended>& verdict) {
    if (verdict) host_.objects().note_use_of_queue(token_, queue_);
    const std::shared_ptr<void> alive = is_repeat(verdict) ? carrier_.lock() : nullptr;
    if (!alive) return done(verdict ? Reply(answer_to_put(*verdict)) : verdict.error());
    const auto answer = [alive, done](const Reply<Answer>& reply) { done(reply); };
    host_.objects().put_back({token_, time_left(), answer, {}, date_},
                             {queue_, kept->id, kept->body, kept->delay, verdict});
  });
}

void Producer::put_many(std::vector<NewJob> jobs, Callback<Answer> done) const {
  if (repeats_an_id(jobs)) return put_each(jobs, false, done);
  const auto kept = std::make_shared<const std::vector<NewJob>>(std::move(jobs));
  append(*kept, [*this, kept, done = std::move(done)](const Reply<Appended>& verdict) {
    if (is_repeat(verdict)) {
      if (const std::shared_ptr<void> alive = carrier_.lock())
        return put_each(*kept, may_have_had_effect(verdict), done);
      return done(Error{.outcome = client::Outcome::kUnknown, .retry = true, .message = "it was given up"});
    }
    if (!verdict) return done(is_undated_ ? as_undated(verdict.error()) : verdict.error());
    host_.objects().note_use_of_queue(token_, queue_);
    done(answer_to_many(std::vector<bool>(kept->size())));
  });
}

void Producer::put_each(const std::vector<NewJob>& jobs, bool batch_may_have_landed,
                        const Callback<Answer>& done) const {
  const auto verdicts = std::make_shared<Verdicts>();
  verdicts->batch_may_have_landed = batch_may_have_landed;
  verdicts->replies.resize(verdicts->awaited = jobs.size());
  for (size_t index = 0; index < jobs.size(); ++index) {
    verdicts->ids.push_back(jobs[index].id);
    put(jobs[index], [verdicts, index, done](const Reply<Answer>& reply) {
      verdicts->replies[index] = reply;
      if (--verdicts->awaited == 0) done(verdicts->whole());
    });
  }
}

}  // namespace metalog::http
