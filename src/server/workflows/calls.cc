#include "server/workflows/calls.h"

#include <bit>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "common/base/json_view.h"
#include "server/workflows/failure_note.h"
#include "server/workflows/notes.h"
#include "server/workflows/revocation.h"
#include "server/workflows/run_trace.h"
#include "server/workflows/standing.h"

namespace metalog::dispatcher {
namespace {

// A function that is down refuses calls at once. Without this, its backlog would take all of the dispatcher's
// time, and fill the log with failures.
constexpr Duration kLeastFailureTime = 100ms;
constexpr Duration kReportPeriod = 10s;
// A run goes by its own wall clock, and suspends again if that is behind. This bounds how often it is called.
constexpr Duration kWallTimerPeriod = 1s;
constexpr Duration kLongestPause = 1h;
constexpr uint8_t kMostNewErrors = 3;
// A gateway may say 503 whenever one workflow's run breaks, and that mustn't slow the others for good.
constexpr uint8_t kMostExcusedRefusals = 15;
// A run answers right after its last append. If that answer hasn't come by now, it is lost.
constexpr Duration kAnswerGrace = 1s;
// A gate that has room gives a permit sooner than this.
constexpr Duration kLongestAsking = 250ms;
constexpr Duration kTimeBeforeLingering = 5s;
// Beside a suspect that blocks the process, a long step only times out. So each so many calls of it stay
// alone.
constexpr uint32_t kCallsForOneAlone = 4;
constexpr Duration kOrphanPeriod = 100ms;
// A million timers may be due together, and notes and answers must be served meanwhile.
constexpr size_t kTimersInATurn = 256;

bool is_slow(Queue queue) { return queue == Queue::kRetries || has_suspects(queue); }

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

Calls::Calls(Context& context, const Partitions& partitions, Pools& pools, FunctionReach& reach,
             Errands& errands, std::function<void(const std::string& name, Pool&)> on_new_pool)
    : context_(context),
      partitions_(partitions),
      pools_(pools),
      reach_(reach),
      errands_(errands),
      limits_(context, partitions, pools,
              {.has_function = [this](Bytes id) { return function_for(id).has_value(); },
               .on_admitted =
                   [this](Limits::Waiter it) {
                     stop_asking(it);
                     enqueue(*partitions_[it.shard], it.handle, Queue::kAdmitted);
                   },
               .on_new_pool = std::move(on_new_pool)}) {}

void Calls::set_functions(const std::vector<Function>& functions) {
  bool has_other_prefixes = false;
  for (const Function& function : functions) {
    const auto route =
        std::ranges::find(routes_, function.prefix, [](const Route& it) { return it.function->prefix; });
    if (route == routes_.end()) {
      routes_.push_back(
          {std::make_shared<Function>(function), Lane(function, context_.options.name, pools_)});
    } else if (*route->function != function) {
      has_other_prefixes |= route->function->is_paused != function.is_paused;
      route->function = std::make_shared<Function>(function);
      route->lane.set_concurrency(function.concurrency);
    }
  }
  set_seats(seats_);
  for (Route& route : routes_) {
    const bool is_in_force = std::ranges::count(functions, route.function->prefix, &Function::prefix) > 0;
    has_other_prefixes |= std::exchange(route.is_in_force, is_in_force) != is_in_force;
  }
  if (has_other_prefixes) route_again();
}

void Calls::set_limits(const std::vector<Limit>& limits) {
  limits_.set(limits);
  route_again();
}

// Queued workflows may have another function now, and those that had none may have one.
void Calls::route_again() {
  for (size_t function = 0; function < routes_.size(); ++function) {
    routes_[function].lane.erase_if([&](const Lane::Queued& queued) {
      Table& table = partitions_[queued.shard]->table();
      const Workflow& workflow = table.at(queued.handle);
      if (workflow.activity != Activity::kQueued) return true;
      if (function_for(workflow.id()) == function) return false;
      table.set_activity(queued.handle, Activity::kIdle);
      return true;
    });
  }
  for (const auto& partition : partitions_) {
    if (!partition || !partition->is_ready()) continue;
    Table& table = partition->table();
    table.for_each([&](Table::Handle handle) {
      if (table.at(handle).activity != Activity::kIdle) return;
      table.restore_timer(handle);
      on_change(*partition, handle);
    });
  }
}

void Calls::set_seats(size_t seats) {
  seats_ = seats;
  for (Route& route : routes_) route.lane.set_seats(seats);
}

std::optional<size_t> Calls::function_for(Bytes id) const {
  std::optional<size_t> longest;
  for (size_t i = 0; i < routes_.size(); ++i) {
    const std::string& prefix = routes_[i].function->prefix;
    if (routes_[i].is_in_force && id.starts_with(prefix) &&
        (!longest || prefix.size() > routes_[*longest].function->prefix.size()))
      longest = i;
  }
  return longest && routes_[*longest].function->is_paused ? std::nullopt : longest;
}

std::shared_ptr<const Function> Calls::function_of(Bytes id) const {
  const std::optional<size_t> function = function_for(id);
  return function ? routes_[*function].function : nullptr;
}

Duration Calls::timeout_of(std::optional<Bytes> id) const {
  if (const auto function = id ? function_for(*id) : std::nullopt)
    return routes_[*function].function->timeout;
  Duration longest{};
  for (const Route& route : routes_) longest = std::max(longest, route.function->timeout);
  return longest;
}

void Calls::on_change(Partition& partition, Table::Handle handle, const client::Record& note) {
  Table& table = partition.table();
  const Workflow& workflow = table.at(handle);
  // A run suspends only on top of its history's last record, so it has seen every note before that one. But
  // it may be the run of a call that was given up. A further call now would keep two runs going for good.
  if (workflow.phase == Phase::kWaiting) {
    const bool is_open = workflow.activity == Activity::kCalled || workflow.activity == Activity::kSuspended;
    table.set_activity(handle, is_open ? Activity::kSuspended : Activity::kIdle);
  }
  if (workflow.activity == Activity::kSuspended) note_end_of_run(table, handle, note);
  if (workflow.phase == Phase::kWaiting && table.limit_wait(handle) != nullptr)
    enqueue_if_admitted(partition, handle);
  if (workflow.phase == Phase::kRunning) {
    // An import may signal each workflow that it starts.
    const bool waits_to_start = workflow.is_new && note.id != kCancelId;
    enqueue(partition, handle,
            note.id.starts_with(kRetryPrefix) ? Queue::kAsked
            : waits_to_start                  ? Queue::kStarts
                                              : Queue::kWoken);
  }
  first_due_ms_ = std::min<uint64_t>(first_due_ms_, workflow.due_ms);
}

void Calls::enqueue_if_admitted(Partition& partition, Table::Handle handle) {
  if (limits_.admit({partition.shard(), handle})) enqueue(partition, handle, Queue::kAdmitted);
}

// A suspension names its call. Those of earlier releases' SDKs don't, but then an operator's word will do.
void Calls::note_end_of_run(Table& table, Table::Handle handle, const client::Record& note) {
  const Workflow& workflow = table.at(handle);
  const std::optional<size_t> function = function_for(workflow.id());
  if (!function) return;
  auto& calls = routes_[*function].open;
  const auto is_current = [&](const auto& it) {
    return it.second.target.call == workflow.call && it.second.target.id == workflow.id();
  };
  auto open = calls.end();
  if (note.id.starts_with(kSuspendPrefix)) open = calls.find(json::View::of(note.data)["call"].count());
  if (note.id.starts_with(kRetryPrefix)) open = std::ranges::find_if(calls, is_current);
  if (open == calls.end() || !is_current(*open)) return;
  open->second.over_since = std::min(open->second.over_since, context_.now());
  if (!open->second.permit) return;
  // Its answer may wait for a dropped step, and the workflow must not.
  table.set_activity(handle, Activity::kIdle);
  table.restore_timer(handle);
}

void Calls::close_finished_calls() {
  const Time now = context_.now();
  close_at_ = now + kAnswerGrace / 4;
  for (size_t function = 0; function < routes_.size(); ++function) {
    std::map<uint64_t, Answer> lost;
    const bool has_runner = errands_.runner_for(routes_[function].function->prefix, 0).has_value();
    for (auto& [number, open] : routes_[function].open) {
      const Partition* partition = partitions_[open.target.shard].get();
      const bool has_ended =
          partition != nullptr && partition->is_whole() && !partition->table().find(open.target.id);
      if (has_ended) open.over_since = std::min(open.over_since, now);
      if (!open.is_lingering && now >= open.lingers_from)
        open.is_lingering = routes_[function].lane.begin_lingering(now);
      // Its run may go on all the same, so one with places is closed only when that is over.
      const bool is_lost = !open.gateways_error.empty() || (open.runner && !errands_.await(*open.runner));
      const bool is_astray = is_lost || (!open.runner && has_runner);
      if (open.over_since == kNever && open.permit && is_lost) trace_lost_call(function, number, open);
      if (open.over_since <= now - kAnswerGrace && (!open.permit || is_astray))
        lost[number] = {Answer::Kind::kDone};
      if (open.over_since == kNever && !open.permit && is_astray)
        lost[number] = {.error = "the engine that made the call is gone, or cut off from the function"};
    }
    for (const auto& [number, instead] : lost) close(function, number, instead);
  }
}

// As for a lost dispatcher's own calls, only an open claim shows that the places are in use.
void Calls::trace_lost_call(size_t function, uint64_t number, Open& open) {
  if (open.trace_at && context_.now() < *open.trace_at) return;
  if (!std::exchange(open.trace_at, context_.now() + kAnswerGrace)) return;
  const auto is_open = [=, this] { return routes_[function].open.contains(number); };
  const std::string error =
      open.gateways_error.empty() ? "the engine that was to make the call is gone" : open.gateways_error;
  // Behind a gateway, every call may begin this late.
  const bool may_revoke = open.gateways_error.empty();
  const auto give_up = [=, this](bool was_overtaken) {
    if (!was_overtaken && is_open()) close(function, number, {.error = error});
  };
  const auto on_last = [=, this, id = open.target.id,
                        after = open.position](const Reply<client::Page>& last) {
    if (!last) return;
    const uint64_t upto = last->empty() ? 0 : last->first()->seq;
    context_.log.read({.tag = id, .after = after}, [=, this](const Reply<client::Page>& page) {
      if (!page || page->more || !is_open()) return;
      RunTrace trace;
      for (const client::Record& record : *page) {
        if (record.tag == id) trace.take(record);
      }
      if (trace.claims.empty() && !trace.has_ended)
        upto == 0 || !may_revoke ? give_up(false) : revoke_places(context_, id, upto, give_up);
    });
  };
  context_.log.read(client::Read::latest(open.target.id), on_last);
}

void Calls::close(size_t function, uint64_t number, const Answer& instead) {
  const Open& open = routes_[function].open.at(number);
  if (open.gateways_error.empty())
    open.runner ? errands_.cancel(*open.runner, number) : context_.caller.cancel(number);
  on_answer(function, number, instead);
}

// A note ends a failing workflow's backoff, but only an operator takes it out of the queue of retries.
void Calls::enqueue(Partition& partition, Table::Handle handle, Queue cause) {
  Table& table = partition.table();
  Workflow& workflow = table.at(handle);
  if (is_schedule(workflow.id())) return scheduler_.wake(workflow.id());
  const bool is_suspect = cause == Queue::kAdmitted && has_suspects(workflow.queue);
  const Queue queue = is_suspect                                        ? workflow.queue
                      : workflow.failures > 0 && cause != Queue::kAsked ? Queue::kRetries
                                                                        : cause;
  const bool moves_up = workflow.activity == Activity::kQueued && workflow.queue != queue &&
                        workflow.queue != Queue::kAsked && (queue == Queue::kAsked || queue == Queue::kWoken);
  const std::optional<size_t> function = function_for(workflow.id());
  if (!function) return void(++unrouted_);
  Lane& lane = routes_[*function].lane;
  if (queue == Queue::kAsked) lane.throttle.end_pause();
  if (workflow.activity != Activity::kIdle && !moves_up) return;
  table.set_activity(handle, Activity::kQueued);
  workflow.queue = queue;
  if (cause == Queue::kAdmitted && queue != cause) return lane.push_ahead({partition.shard(), queue, handle});
  lane.push(table.fair_key(handle), {partition.shard(), queue, handle});
}

void Calls::forget(ShardId shard) {
  for (Route& route : routes_)
    route.lane.erase_if([&](const Lane::Queued& queued) { return queued.shard == shard; });
}

void Calls::bequeath(const std::function<void()>& done) {
  std::vector<Orphan> calls;
  for (const auto& [at, function, number] : deadlines_) {
    const Open& open = routes_[function].open.at(number);
    if (!open.permit) continue;
    calls.push_back({open.target.id, open.position, open.permit->gate_key(), open.permit->places(),
                     context_.log_time_ms() + (at - context_.now()) / 1ms});
  }
  limits_.orphans().bequeath(calls, done);
}

Time Calls::poll(bool may_call) {
  const Time now = context_.now();
  while (!deadlines_.empty() && deadlines_.begin()->at <= now) {
    const auto [at, function, number] = *deadlines_.begin();
    const Open& open = routes_[function].open.at(number);
    close(function, number,
          open.over_since == kNever ? Answer{.error = text("no answer within ", open.timeout / 1.0s, " s")}
                                    : Answer{Answer::Kind::kDone});
  }
  if (now >= close_at_) close_finished_calls();
  if (first_due_ms_ < context_.log_time_ms()) fire_timers();
  if (now >= wall_timers_at_) fire_wall_timers();
  Time next = std::min(wall_timers_at_, limits_.poll());
  for (size_t function = 0; function < routes_.size(); ++function) {
    Route& route = routes_[function];
    route.lane.report_demand(now);
    while (const auto queued = may_call ? route.lane.take(now) : std::nullopt) start(function, *queued);
    route.lane.report_demand(now);
    next = std::min(next, route.lane.throttle.next_change(now));
  }
  if (!deadlines_.empty()) next = std::min({next, close_at_, deadlines_.begin()->at});
  const uint64_t left_ms = first_due_ms_ + 1 - std::min(first_due_ms_ + 1, context_.log_time_ms());
  return std::min(next, now + std::chrono::milliseconds(std::min<uint64_t>(left_ms, kWallTimerPeriod / 1ms)));
}

void Calls::fire_timers() {
  const uint64_t now_ms = context_.log_time_ms();
  first_due_ms_ = Workflow::kNoTime;
  for (const auto& partition : partitions_) {
    if (!partition || !partition->is_ready()) continue;
    Table& table = partition->table();
    for (size_t left = kTimersInATurn; left > 0 && table.first_due_ms() < now_ms; --left)
      enqueue(*partition, table.take_first_timer(), Queue::kTimers);
    first_due_ms_ = std::min(first_due_ms_, table.first_due_ms());
  }
}

void Calls::fire_wall_timers() {
  wall_timers_at_ = context_.now() + kWallTimerPeriod;
  const uint64_t now_ms = context_.wall_clock_ms();
  if (!context_.is_log_ahead()) return;
  for (const auto& partition : partitions_) {
    if (!partition || !partition->is_ready()) continue;
    for (const auto& [handle, due_ms] : partition->table().wall_timers()) {
      if (due_ms < now_ms) enqueue(*partition, handle, Queue::kTimers);
    }
  }
}

// Retries and suspects may queue for hours. Permits that waited with them would keep all other keys of their
// limit from a turn.
void Calls::ask_for_permit(Lane& lane, const Lane::Queued& queued) {
  const Limits::Waiter waiter{queued.shard, queued.handle};
  partitions_[queued.shard]->table().set_activity(queued.handle, Activity::kIdle);
  CHECK(!limits_.admit(waiter));
  if (!asking_.try_emplace(waiter, &lane, queued.queue).second) return;
  lane.occupy(queued.queue);
  context_.after(0s, [] {});  // The gate is served in the next turn.
  context_.after(kLongestAsking, [this, waiter] { stop_asking(waiter); });
}

void Calls::stop_asking(Limits::Waiter waiter) {
  if (const auto node = asking_.extract(waiter)) node.mapped().first->release(node.mapped().second);
}

// A second run's suspension or result would be taken for the orphan's, and free its places too early.
void Calls::await_orphan(ShardId shard, const std::string& id) {
  Partition* partition = partitions_[shard].get();
  const auto handle =
      partition != nullptr && partition->is_ready() ? partition->table().find(id) : std::nullopt;
  if (!handle) return void(behind_orphans_.erase(id));
  const bool has_orphan = limits_.orphans().has_run_of(id);
  if (has_orphan) limits_.drop_permit({shard, *handle});
  if (has_orphan || limits_.orphans().is_reading())
    return context_.after(kOrphanPeriod, [this, shard, id] { await_orphan(shard, id); });
  behind_orphans_.erase(id);
  if (partition->table().at(*handle).activity != Activity::kIdle) return;
  partition->table().restore_timer(*handle);
  on_change(*partition, *handle);
}

void Calls::start(size_t function, const Lane::Queued& queued) {
  Table& table = partitions_[queued.shard]->table();
  Workflow& workflow = table.at(queued.handle);
  if (workflow.activity != Activity::kQueued || workflow.queue != queued.queue ||
      function_for(workflow.id()) != function)
    return;
  CHECK(workflow.phase < Phase::kLost);
  Route& route = routes_[function];
  const Limits::Waiter waiter{queued.shard, queued.handle};
  const Orphans& orphans = limits_.orphans();
  if (orphans.has_run_of(workflow.id()) || (orphans.is_reading() && limits_.is_limited(waiter))) {
    table.set_activity(queued.handle, Activity::kIdle);
    const std::string id(workflow.id());
    if (behind_orphans_.insert(id).second) await_orphan(queued.shard, id);
    return;
  }
  std::unique_ptr<Limits::Permit> permit = limits_.take_permit(waiter);
  // Without a note to see, a run that has no place would only suspend again, which would reset its backoff.
  if (is_slow(queued.queue) && !permit && workflow.phase != Phase::kRunning && limits_.is_limited(waiter))
    return ask_for_permit(route.lane, queued);
  const uint64_t number = first_number_ + ++calls_;
  table.set_activity(queued.handle, Activity::kCalled);
  workflow.call = static_cast<uint16_t>(number);
  workflow.queue = Queue::kWoken;
  route.lane.occupy(queued.queue);
  route.lane.note_call(queued.queue);
  const LimitWait* wait = table.limit_wait(queued.handle);
  const uint32_t places = permit                                           ? permit->places()
                          : wait != nullptr && !limits_.is_limited(waiter) ? wait->places
                                                                           : 0;
  const uint64_t admitted = places > 0 ? wait->suspension : 0;
  const Time now = context_.now();
  const std::optional<Correspondent> runner = errands_.runner_for(route.function->prefix, number);
  deadlines_.insert(deadlines_.end(), {now + route.function->timeout, function, number});
  route.open.emplace_hint(route.open.end(), number,
                          Open{{queued.shard, workflow.call, std::string(workflow.id())},
                               now,
                               route.function->timeout,
                               queued.queue,
                               std::move(permit),
                               partitions_[queued.shard]->position(),
                               runner});
  if (queued.queue == Queue::kSpareSuspects && (workflow.failures + 1U) % kCallsForOneAlone != 0)
    route.open.at(number).lingers_from = now + kTimeBeforeLingering;
  const Call call{number,
                  route.function,
                  workflow.id(),
                  workflow.failures + 1U,
                  context_.log_time_ms(),
                  has_suspects(queued.queue),
                  queued.queue == Queue::kSpareSuspects,
                  places,
                  admitted};
  const auto done = [this, function, number](const Answer& answer) { on_reply(function, number, answer); };
  runner ? errands_.call(*runner, call, done) : context_.caller.call(call, done);
}

std::optional<Table::Handle> Calls::find(const Target& target, Activity activity) const {
  const Partition* partition = partitions_[target.shard].get();
  if (partition == nullptr || !partition->is_ready()) return std::nullopt;
  const auto handle = partition->table().find(target.id);
  if (!handle) return std::nullopt;
  const Workflow& workflow = partition->table().at(*handle);
  return workflow.activity == activity && workflow.call == target.call ? handle : std::nullopt;
}

// After a gateway's timeout, only the history shows when the places are free.
void Calls::on_reply(size_t function, uint64_t number, const Answer& answer) {
  Open& open = routes_[function].open.at(number);
  if (!open.permit || !answer.is_gateways_timeout()) return on_answer(function, number, answer);
  open.gateways_error = answer.error;
}

void Calls::on_answer(size_t function, uint64_t number, const Answer& answer) {
  Route& route = routes_[function];
  Lane& lane = route.lane;
  auto node = route.open.extract(number);
  CHECK(!node.empty());
  Open& open = node.mapped();
  CHECK(deadlines_.erase({open.began + open.timeout, function, number}) == 1);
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
  lane.note_answer(open.queue, answer);
  if (open.is_lingering) {
    const bool has_timed_out = context_.now() >= open.began + open.timeout;
    lane.end_lingering(context_.now(), answer.may_be_a_crash() && !has_timed_out);
  }
  if (!open.runner) reach_.note_call(route.function->prefix, answer.is_from_function());
  const bool is_excused = excuses(route, open, answer, called ? &partition->table().at(*called) : nullptr);
  if (answer.kind >= Answer::Kind::kRefused && context_.now() >= route.quiet_until) {
    route.quiet_until = context_.now() + kReportPeriod;
    context_.report(
        Severity::kWarning,
        text("the call for the workflow ", open.target.id, " failed: ", answer.error_without_body(),
             answer.is_from_function() ? ". `metalog workflows show` has the answer" : ""));
  }
  if (answer.kind >= Answer::Kind::kSuspect && !is_excused) {
    const auto done = [this, &lane, began = open.began, queue = open.queue] {
      context_.after(began + kLeastFailureTime - context_.now(), [&lane, queue] { lane.release(queue); });
    };
    const std::optional<uint16_t> attempt = count_failure(open.target, answer);
    // A runner has long forgotten a gateway's answer.
    if (attempt && (!open.runner || !open.gateways_error.empty()))
      return record_failure(context_, open.target.id, answer, *attempt, done);
    if (attempt) errands_.record_failure(*open.runner, number, *attempt);
    return done();
  }
  lane.release(open.queue);
  if (!called) return;
  if (is_excused) return requeue(lane, open, *called, answer);
  if (answer.kind == Answer::Kind::kGone) return check_history(open.target, answer.kind);
  partition->after_notes(
      [this, target = std::move(open.target)] { check_history(target, Answer::Kind::kDone); });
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
  Throttle& throttle = route.lane.throttle;
  if (answer.kind != Answer::Kind::kRefused) {
    throttle.on_other_answer();
    if (workflow != nullptr) workflow->refusals = 0;
    return answer.kind == Answer::Kind::kSuspect && open.queue != Queue::kSuspects &&
           open.queue != queue_of_suspect(answer);
  }
  ++refusals_;
  throttle.pause_until(context_.now() + std::min(answer.retry_after, kLongestPause));
  if (workflow == nullptr || workflow->refusals == kMostExcusedRefusals) return false;
  throttle.on_refusal(context_.now(), route.open.size());
  if (workflow->refusals == 0) throttle.shrink(open.began, context_.now());
  // `show` must give the reason for an outage or a long pause.
  if (throttle.is_down() || answer.retry_after >= kReportPeriod) return false;
  ++workflow->refusals;
  return true;
}

void Calls::requeue(Lane& lane, Open& open, Table::Handle handle, const Answer& answer) {
  Table& table = partitions_[open.target.shard]->table();
  Workflow& workflow = table.at(handle);
  table.set_activity(handle, Activity::kQueued);
  workflow.queue = answer.kind == Answer::Kind::kSuspect ? queue_of_suspect(answer) : open.queue;
  if (open.permit && !is_slow(workflow.queue))
    limits_.return_permit({open.target.shard, handle}, std::move(open.permit));
  // A suspect that hangs keeps the one place for a whole timeout. Those that have done so often get keys of
  // their own, so a new suspect doesn't wait for them all.
  const uint32_t key = table.fair_key(handle) + std::bit_width(uint16_t{workflow.failures});
  lane.push(key, {open.target.shard, workflow.queue, handle});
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
    const Answer failure{
        .error = answer == Answer::Kind::kGone
                     ? "the function can't find the workflow's history: does its client use this cluster?"
                     : "the function answered with success, but neither suspended nor ended the workflow"};
    if (const auto attempt = count_failure(target, failure))
      record_failure(context_, target.id, failure, *attempt, [] {});
  });
}

// A run replays its whole history, so a long row of failures is recorded ever more seldom.
std::optional<uint16_t> Calls::count_failure(const Target& target, const Answer& answer) {
  ++failures_;
  const auto handle = find(target, Activity::kAnswered);
  if (!handle) return std::nullopt;
  Table& table = partitions_[target.shard]->table();
  Workflow& workflow = table.at(*handle);
  table.set_activity(*handle, Activity::kIdle);
  limits_.drop_permit({target.shard, *handle});  // It would lie idle during the backoff.
  workflow.failures += workflow.failures < UINT16_MAX ? 1 : 0;
  table.set_timer(*handle, retry_at_ms(context_.log_time_ms(), workflow.failures, context_.random.next()));
  first_due_ms_ = std::min<uint64_t>(first_due_ms_, workflow.due_ms);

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

void Calls::describe(Health& health) const {
  size_t queued = 0;
  size_t open = 0;
  for (const Route& route : routes_) {
    queued += route.lane.backlog();
    open += route.open.size();
  }
  health.counter("dispatcher_calls_total", "Calls of functions.", calls_);
  health.counter("dispatcher_failed_calls_total", "Calls that failed or timed out.", failures_);
  health.counter("dispatcher_refused_calls_total", "Calls that were answered with 429 or 503.", refusals_);
  health.counter("dispatcher_unrouted_total", "Wake-ups of workflows whose ID has no function's prefix.",
                 unrouted_);
  health.gauge("dispatcher_calls_in_flight", "Calls that await their answer.", open);
  health.counter("dispatcher_scheduled_starts_total", "Workflows that schedules have started.",
                 scheduler_.starts());
  health.gauge("dispatcher_limited_workflows", "Workflows that wait for a step's limit.", limits_.waiting());
  health.gauge("dispatcher_backlog", "Workflows that wait for their function to have room.", queued);
}

}  // namespace metalog::dispatcher
