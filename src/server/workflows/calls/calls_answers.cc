// What follows from a call's answer. The handler marks its own. Any other leaves the question to the history,
// and its status only says how fast to call.
#include <bit>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "server/workflows/calls/calls.h"
#include "server/workflows/history/failure_note.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/standing.h"

namespace metalog::dispatcher {
namespace {

using Source = Answer::Source;

// A function that is down refuses calls at once. Without this, its backlog would take all of the dispatcher's
// time, and fill the log with failures.
constexpr Duration kLeastFailureTime = 100ms;
constexpr Duration kReportPeriod = 10s;
constexpr Duration kLongestPause = 1h;
constexpr uint8_t kMostNewErrors = 3;
// A gateway may say 503 whenever one workflow's run breaks, and that mustn't slow the others for good.
constexpr uint8_t kMostExcusedRefusals = 15;
// The same for other errors. Many calls may meet those by chance, so their backoff doubles only a few
// times, and they last for about 15 s in all.
constexpr uint16_t kMostQuietFailures = 12;
constexpr uint16_t kMostQuietBackoffs = 5;
// A canary may get one call in a hundred. So about this many calls look for code that fits, between two
// backoffs. Chance ends such a row, since a table has no room for a count.
constexpr uint64_t kCallsForOtherCode = 64;
// After a rollback no code may fit, so a function gets only one such call in this time, after a first burst.
constexpr Duration kRepeatPeriod = 5ms;
constexpr Duration kRepeatBurst = 1000 * kRepeatPeriod;

Queue queue_of_suspect(const Answer& answer) {
  return answer.has_spare_attempts ? Queue::kSpareSuspects : Queue::kSuspects;
}

// Error pages have request IDs and times, so words with digits don't count, apart from the status.
uint16_t hash_of_error(Bytes error) {
  uint64_t hash = hash64(error.substr(0, Bytes("HTTP 500").size()));
  std::vector<std::string> words;
  for (const std::string& word : boost::split(words, error, boost::is_space())) {
    if (word.find_first_of("0123456789") == std::string::npos) hash = hash64(word, hash);
  }
  return static_cast<uint16_t>(hash);
}

}  // namespace

void Calls::time_out(Route& route, uint64_t number) {
  Open& open = route.open.at(number);
  const bool is_over = open.over_since != kNever;
  settle_loans(route, open, {});
  if (!open.doubtful) {
    if (!open.runner) reach_.note_call(route.name, is_over);
    hang_up(open, number);
  }
  if (is_over) return on_answer(route, number, {Answer::Kind::kDone});
  Answer failure = open.doubtful.value_or(Answer());
  failure.kind = Answer::Kind::kFailed;
  if (failure.error.empty()) failure.error = text("no answer within ", open.timeout / 1.0s, " s");
  on_answer(route, number, failure);
}

// The runner then knows no answer that it could record.
void Calls::hang_up(Open& open, uint64_t number) {
  open.runner ? errands_.cancel(*open.runner, number) : context_.caller.cancel(number);
  open.runner.reset();
}

void Calls::on_reply(Route& route, uint64_t number, const Answer& answer) {
  const Time now = context_.now();
  Open& open = route.open.at(number);
  route.answered_at = now;
  if (!open.runner) reach_.note_call(route.name, answer.has_come_over_http());
  settle_loans(route, open, answer);
  route.line.throttle.pause_until(now + std::min(answer.retry_after, kLongestPause));
  const bool seems_done = answer.kind == Answer::Kind::kDone;
  if (seems_done) route.has_old_handler = answer.source == Source::kUnmarked;
  // The notes must bear any success out.
  if (!answer.leaves_doubt() || (seems_done && !open.permit)) return on_answer(route, number, answer);
  // Under the same number, the repeat is one more copy of the call, so its places needn't be revoked first.
  if (answer.is_unfit && open.permit && !open.runner && open.call.function == route.function && may_call_ &&
      limits_.is_sure_of_places() && repeats_for_other_code(route)) {
    CHECK(deadlines_.erase({open.began + open.timeout, number}) == 1);
    return send(route, open);
  }
  open.doubtful = answer;
  // The pace needn't wait for the history. If it did, a dispatcher with a large window would leave the others
  // fewer gaps.
  if (const auto called =
          answer.kind == Answer::Kind::kRefused ? find(open.target, Activity::kCalled) : std::nullopt) {
    const uint8_t refusals = partitions_[open.target.shard]->table().at(*called).refusals;
    const auto is_unanswered = [](const auto& it) { return !it.second.doubtful; };
    if (refusals < kMostExcusedRefusals)
      route.line.throttle.on_refusal(now, std::ranges::count_if(route.open, is_unanswered));
    if (refusals == 0) route.line.throttle.shrink(open.began, now);
  }
  open.inquiry = std::make_unique<Inquiry>(
      context_,
      Inquiry::Subject{open.target.id, number, open.call.time_ms, open.timeout, open.position,
                       open.call.admitted},
      seems_done && !answer.is_busy, now + route.late_starts.patience(now - open.began, now),
      [this, &route, number](Inquiry::Finding finding) { on_finding(route, number, finding); });
}

void Calls::settle_loans(Route& route, Open& open, const Answer& answer) {
  route.borrowing.settle(limits_, open.call, std::exchange(open.loans, {}), answer);
  const Partition* partition = partitions_[open.target.shard].get();
  if (partition == nullptr || answer.kind != Answer::Kind::kDone) return;
  for (const LimitUse& use : answer.limits)
    route.borrowing.note_use(limits_, open.target.id, partition->table().hasher(), use, context_.now());
}

void Calls::on_finding(Route& route, uint64_t number, Inquiry::Finding finding) {
  const Open& open = route.open.at(number);
  Answer answer = open.doubtful.value_or(Answer());
  if (answer.source == Source::kHandler) return on_answer(route, number, answer);
  if (finding == Inquiry::Finding::kFinished) return on_answer(route, number, {Answer::Kind::kDone});
  const bool has_begun = finding == Inquiry::Finding::kCutShort;
  if (!has_begun && open.permit)
    route.late_starts.on_revoked(number, open.began + open.timeout, context_.now());
  if (has_begun && answer.kind == Answer::Kind::kRefused) answer.kind = Answer::Kind::kFailed;
  on_answer(route, number, answer,
            !has_begun && answer.kind == Answer::Kind::kFailed && !route.has_old_handler);
}

void Calls::on_answer(Route& route, uint64_t number, const Answer& answer, bool may_be_overload) {
  CallLine& line = route.line;
  auto node = route.open.extract(number);
  CHECK(!node.empty());
  Open& open = node.mapped();
  CHECK(open.loans.empty());
  CHECK(deadlines_.erase({open.began + open.timeout, number}) == 1);
  Partition* partition = partitions_[open.target.shard].get();
  const std::optional<Table::Handle> called = find(open.target, Activity::kCalled);
  if (called) {
    partition->table().set_activity(*called, Activity::kAnswered);
  } else if (const auto suspended = find(open.target, Activity::kSuspended)) {
    // If that was a twin's suspension, this run's is on its way, and would spoil a permit for the twin's.
    const bool lacks_note = answer.kind == Answer::Kind::kDone && open.over_since == kNever &&
                            partition->table().limit_wait(*suspended) != nullptr;
    lacks_note ? partition->after_notes([this, target = open.target] { end_suspended_call(target); })
               : end_suspended_call(open.target);
  }
  line.note_answer(open.queue, answer);
  if (open.is_lingering) {
    const bool has_timed_out = context_.now() >= open.began + open.timeout;
    line.end_lingering(context_.now(), answer.may_be_a_crash() && !has_timed_out);
  }
  if (answer.kind >= Answer::Kind::kRefused && context_.now() >= route.quiet_until) {
    route.quiet_until = context_.now() + kReportPeriod;
    context_.report(
        Severity::kWarning,
        text("the call for the workflow ", open.target.id, " failed: ", answer.error_without_body(),
             answer.has_come_over_http() ? ". If that lasts, `metalog workflows show` has the answer" : ""));
  }
  Workflow* workflow = called ? &partition->table().at(*called) : nullptr;
  if (may_be_overload)
    return on_failure(route, number, open, answer, !takes_for_overload(route, open, workflow));
  const bool is_excused = excuses(route, open, answer, workflow);
  if (answer.kind >= Answer::Kind::kSuspect && !is_excused)
    return on_failure(route, number, open, answer, true);
  line.release(open.queue);
  if (!called) return;
  if (is_excused) return requeue(line, open, *called, answer);
  if (answer.kind == Answer::Kind::kGone) return check_history(open.target, answer.kind);
  partition->after_notes(
      [this, target = std::move(open.target)] { check_history(target, Answer::Kind::kDone); });
}

void Calls::on_failure(Route& route, uint64_t number, const Open& open, const Answer& answer,
                       bool is_recorded) {
  const auto done = [this, &line = route.line, began = open.began, queue = open.queue] {
    context_.after(began + kLeastFailureTime - context_.now(), [&line, queue] { line.release(queue); });
  };
  ++(is_recorded ? failures_ : refusals_);
  ++(is_recorded ? route.failures : route.refusals);
  const std::optional<uint16_t> attempt = count_failure(open.target, answer, is_recorded);
  if (!attempt) return done();
  if (!open.runner) return record_failure(context_, open.target.id, answer, *attempt, done);
  errands_.record_failure(*open.runner, number, *attempt);
  done();
}

// A note or a timer may have woken the workflow since.
void Calls::end_suspended_call(const Target& target) {
  const auto handle = find(target, Activity::kSuspended);
  if (!handle) return;
  Partition& partition = *partitions_[target.shard];
  partition.table().set_activity(*handle, Activity::kIdle);
  partition.table().restore_timer(*handle);
  on_change(partition, *handle);
}

bool Calls::excuses(Route& route, const Open& open, const Answer& answer, Workflow* workflow) {
  Throttle& throttle = route.line.throttle;
  if (answer.kind != Answer::Kind::kRefused) {
    throttle.on_other_answer();
    if (answer.has_come_over_http()) throttle.on_served_call(context_.now(), route.open.size() + 1);
    if (answer.has_come_over_http() && open.queue == Queue::kRetries)
      throttle.on_served_retry(context_.now());
    if (workflow != nullptr) workflow->refusals = 0;
    // One that has kept its places has been repeated already.
    const bool was_repeated = answer.is_busy && !open.runner && open.call.function == route.function;
    if (answer.is_unfit) return workflow != nullptr && !was_repeated && repeats_for_other_code(route);
    return answer.kind == Answer::Kind::kSuspect && open.queue != Queue::kSuspects &&
           open.queue != queue_of_suspect(answer);
  }
  ++refusals_;
  ++route.refusals;
  if (workflow == nullptr || workflow->refusals == kMostExcusedRefusals) return false;
  // `show` must give the reason for an outage or a long pause.
  if (throttle.is_down() || answer.retry_after >= kReportPeriod) return false;
  ++workflow->refusals;
  return true;
}

bool Calls::repeats_for_other_code(Route& route) {
  route.repeats_at = std::max(route.repeats_at, context_.now() - kRepeatBurst);
  if (route.repeats_at > context_.now() || context_.random.below(kCallsForOtherCode) == 0) return false;
  route.repeats_at += kRepeatPeriod;
  return true;
}

// The workflow backs off all the same, since its replay may be what kills the function's process.
bool Calls::takes_for_overload(Route& route, const Open& open, const Workflow* workflow) {
  if (workflow == nullptr || workflow->phase == Phase::kRetrying || workflow->failures >= kMostQuietFailures)
    return false;
  Throttle& throttle = route.line.throttle;
  if (route.line.is_full_elsewhere()) throttle.on_others_proof();
  throttle.on_error(context_.now());
  if (!throttle.may_be_full(context_.now())) {
    throttle.on_other_answer();
    return false;
  }
  if (throttle.tolerates_error(context_.now(), route.open.size())) return true;
  throttle.on_refusal(context_.now(), route.open.size());
  if (workflow->failures == 0) throttle.shrink(open.began, context_.now());
  return !throttle.is_down();
}

void Calls::requeue(CallLine& line, Open& open, Table::Handle handle, const Answer& answer) {
  Table& table = partitions_[open.target.shard]->table();
  Workflow& workflow = table.at(handle);
  if (const Route* route = route_for(table, handle); route == nullptr || &route->line != &line) {
    table.set_activity(handle, Activity::kIdle);
    return enqueue(*partitions_[open.target.shard], handle, Queue::kWoken);
  }
  table.set_activity(handle, Activity::kQueued);
  workflow.queue = answer.kind == Answer::Kind::kSuspect ? queue_of_suspect(answer) : open.queue;
  if (open.permit && !is_slow(workflow.queue))
    limits_.return_permit({open.target.shard, handle}, std::move(open.permit));
  // A suspect that hangs keeps the one place for a whole timeout. Those that have done so often get keys of
  // their own, so a new suspect doesn't wait for them all.
  const uint32_t key = table.fair_key(handle) + std::bit_width(uint16_t{workflow.failures});
  line.push(key, {open.target.shard, workflow.queue, handle});
}

// The URL may not be a handler's, or the handler may use another cluster, such as a restored copy of this
// one.
void Calls::check_history(const Target& target, Answer::Kind answer) {
  if (!find(target, Activity::kAnswered)) return;
  read_standing(context_.log, target.id, [this, target, answer](const Reply<Standing>& standing) {
    const auto handle = find(target, Activity::kAnswered);
    if (!handle) return;
    Partition& partition = *partitions_[target.shard];
    if (standing && standing->state != Standing::State::kLive) return partition.lose(*handle);
    if (!standing) context_.note_error(standing.error());
    ++failures_;
    if (Route* route = route_for(partition.table(), *handle)) ++route->failures;
    fail(target, answer == Answer::Kind::kGone
                     ? "the function can't find the workflow's history: does its client use this cluster?"
                     : "the function answered with success, but neither suspended nor ended the workflow");
  });
}

// It is retried as after a failed call, so it also goes on once a later version fits.
void Calls::on_stranded(Partition& partition, Table::Handle handle, const std::string& why) {
  const Workflow& workflow = partition.table().at(handle);
  partition.table().set_activity(handle, Activity::kAnswered);
  fail({partition.shard(), workflow.call, std::string(workflow.id())}, why);
}

void Calls::fail(const Target& target, const std::string& error) {
  const Answer failure{.error = error};
  if (const auto attempt = count_failure(target, failure, true))
    record_failure(context_, target.id, failure, *attempt, [] {});
}

// A run replays its whole history, so a long row of failures is recorded ever more seldom.
std::optional<uint16_t> Calls::count_failure(const Target& target, const Answer& answer, bool may_record) {
  const auto handle = find(target, Activity::kAnswered);
  if (!handle) return std::nullopt;
  Table& table = partitions_[target.shard]->table();
  Workflow& workflow = table.at(*handle);
  table.set_activity(*handle, Activity::kIdle);
  limits_.drop_permit({target.shard, *handle});  // It would lie idle during the backoff.
  // Quiet failures stopped doubling the backoff. Counted in full, they would now make it leap to a minute.
  if (may_record && workflow.phase != Phase::kRetrying)
    workflow.failures = std::min<uint16_t>(uint16_t{workflow.failures}, kMostQuietBackoffs);
  workflow.failures += workflow.failures < UINT16_MAX ? 1 : 0;
  const uint16_t backoffs =
      std::min<uint16_t>(uint16_t{workflow.failures}, may_record ? UINT16_MAX : kMostQuietBackoffs);
  table.set_timer(*handle, retry_at_ms(context_.log_time_ms(), backoffs, context_.random.next()));
  first_due_ms_ = std::min<uint64_t>(first_due_ms_, workflow.due_ms);
  if (!may_record) return std::nullopt;

  const uint16_t error_hash = hash_of_error(answer.error) ^ static_cast<uint16_t>(hash64(answer.step));
  if (workflow.phase != Phase::kRetrying || std::has_single_bit(workflow.failures)) {
    workflow.new_errors = 0;
  } else if (workflow.error_hash != error_hash && workflow.new_errors < kMostNewErrors) {
    ++workflow.new_errors;
  } else {
    return std::nullopt;
  }
  workflow.error_hash = error_hash;
  return uint16_t{workflow.failures};
}

}  // namespace metalog::dispatcher
