#include "server/workflows/calls/calls.h"

#include "common/base/json_view.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/limits/revocation.h"

namespace metalog::dispatcher {
namespace {

// A run goes by its own wall clock, and suspends again if that is behind. This bounds how often it is called.
constexpr Duration kWallTimerPeriod = 1s;
// A run answers right after its last append. If that answer hasn't come by now, it is lost.
constexpr Duration kAnswerGrace = 1s;
// A gate that has room gives a permit sooner than this.
constexpr Duration kLongestAsking = 250ms;
constexpr Duration kTimeBeforeLingering = 5s;
// Beside a suspect that blocks the process, a long step only times out. So each so many calls of it stay
// alone.
constexpr uint32_t kCallsForOneAlone = 4;
// A limit that was set just before the workflow began may take a moment to be read.
constexpr Duration kTimeToSetALimit = 10s;
constexpr Duration kOrphanPeriod = 100ms;
// A million timers may be due together, and notes and answers must be served meanwhile.
constexpr size_t kTimersInATurn = 256;
// Those that end or move before their next turn are never taken out.
constexpr size_t kMostLate = 100'000;

}  // namespace

Calls::Calls(Context& context, const Partitions& partitions, Pools& pools, FunctionReach& reach,
             Errands& errands, std::function<void(const std::string& name, Pool&)> on_new_pool,
             LoanBook::IsAlive is_alive)
    : context_(context),
      partitions_(partitions),
      pools_(pools),
      reach_(reach),
      errands_(errands),
      limits_(context, partitions, pools,
              {.has_function =
                   [this](Limits::Waiter it) {
                     return route_for(partitions_[it.shard]->table(), it.handle) != nullptr;
                   },
               .on_admitted =
                   [this](Limits::Waiter it) {
                     stop_asking(it);
                     enqueue(*partitions_[it.shard], it.handle, Queue::kAdmitted);
                   },
               .on_new_pool = std::move(on_new_pool),
               .is_alive = std::move(is_alive)}) {}

void Calls::set_functions(const std::vector<Function>& functions) {
  routing_ = Routing(functions);
  routed_.clear();
  bool has_other_routes = false;
  std::set<std::string> names;
  for (const Function& function : functions) {
    const std::string& name = *names.insert(function.name()).first;
    auto found = routes_.find(name);
    if (found == routes_.end()) {
      found = routes_
                  .emplace(name, Route{name, std::make_shared<Function>(function),
                                       CallLine(function, context_.options.name, pools_)})
                  .first;
    } else if (Route& route = found->second; *route.function != function) {
      has_other_routes |=
          route.function->is_paused != function.is_paused || route.function->share != function.share;
      route.function = std::make_shared<Function>(function);
      route.line.set_concurrency(function.concurrency);
    }
    if (!function.is_paused)
      routed_[routing_.function_for(function.prefix, function.version)] = &found->second;
  }
  set_seats(seats_);
  for (auto& [name, route] : routes_)
    has_other_routes |= std::exchange(route.is_in_force, names.contains(name)) != names.contains(name);
  needs_routing_ |= has_other_routes;
  drop_unused_routes();
}

void Calls::drop_unused_routes() {
  context_.longest_timeout = {};
  for (auto each = routes_.begin(); each != routes_.end();) {
    Route& route = each->second;
    if (route.is_in_force || route.line.busy() > 0 || route.line.backlog() > 0) {
      context_.longest_timeout = std::max(context_.longest_timeout, route.function->timeout);
      ++each;
    } else {
      CallLine::remove_pools(each->first, pools_);
      context_.caller.forget(each->first);
      each = routes_.erase(each);
    }
  }
}

void Calls::set_limits(const std::vector<Limit>& limits) {
  limits_.set(limits);
  for (auto& [name, route] : routes_) {
    for (auto& [number, open] : route.open) {
      if (open.permit) limits_.follow(*open.permit, open.target.id);
      for (const auto& loan : open.loans) limits_.follow(*loan);
    }
  }
  needs_routing_ = true;
}

// Queued workflows may have another function now, and those that had none may have one.
void Calls::route_again() {
  needs_routing_ = false;
  checks_routes_ = true;
  for (auto& [name, route] : routes_) route.line.request_sweep();
  for (const auto& partition : partitions_) {
    if (partition && partition->is_ready()) review(partition->shard());
  }
}

// The sweeps come first, since they leave workflows idle.
bool Calls::go_through_backlog() {
  // Changes that keep coming would else allow no call, and no review would get to its end.
  if (needs_routing_ && !checks_routes_ && reviews_.empty()) route_again();
  size_t budget = context_.options.workflows_in_a_turn;
  for (auto& each : routes_) {
    Route& route = each.second;
    if (!route.line.is_sweeping()) continue;
    route.line.sweep(budget, [&](const CallLine::Queued& queued) {
      if (!checks_routes_) return false;
      Table& table = partitions_[queued.shard]->table();
      if (table.at(queued.handle).activity != Activity::kQueued) return true;
      if (route_for(table, queued.handle) == &route) return false;
      table.set_activity(queued.handle, Activity::kIdle);
      return true;
    });
    if (route.line.is_sweeping()) return true;
  }
  if (std::exchange(checks_routes_, false)) drop_unused_routes();
  for (; budget > 0 && !reviews_.empty(); --budget) {
    auto& [shard, from] = *reviews_.begin();
    Partition& partition = *partitions_[shard];
    const std::optional<Table::Handle> handle = partition.table().first_from(from);
    if (!handle) {
      reviews_.erase(reviews_.begin());
      continue;
    }
    from = *handle + 1;
    if (partition.table().at(*handle).activity != Activity::kIdle) continue;
    partition.table().restore_timer(*handle);
    partition.on_change(*handle);
  }
  return is_reviewing();
}

void Calls::set_seats(size_t seats) {
  seats_ = seats;
  limits_.set_seats(seats);
  for (auto& [name, route] : routes_) route.line.set_seats(seats);
}

Calls::Route* Calls::route_for(const Table& table, Table::Handle handle) const {
  if (needs_version(table, handle)) return nullptr;
  const auto found = routed_.find(routing_.function_for(table.at(handle).id(), table.version(handle)));
  return found == routed_.end() ? nullptr : found->second;
}

bool Calls::needs_version(const Table& table, Table::Handle handle) const {
  return table.version(handle).empty() && !routing_.draw(table.at(handle).id()).empty();
}

bool Calls::address(Call& call, const std::string& name) const {
  const auto route = routes_.find(name);
  if (route == routes_.end()) return false;
  const auto routed = routed_.find(routing_.function_for(call.id, route->second.function->version));
  if (routed == routed_.end() || routed->second != &route->second) return false;
  call.function = route->second.function;
  const Bytes drawn = routing_.draw(call.id);
  const bool is_outdated = or_none(drawn) != or_none(call.function->version);
  call.next_version = is_outdated && routing_.function_for(call.id, drawn) != nullptr ? or_none(drawn) : "";
  return true;
}

Duration Calls::timeout_of(Bytes id) const {
  return routing_.longest_timeout(id).value_or(context_.longest_timeout);
}

void Calls::on_change(Partition& partition, Table::Handle handle, const client::Record& note) {
  Table& table = partition.table();
  const Workflow& workflow = table.at(handle);
  if (note.id.starts_with(kSuspendPrefix) && table.limit_wait(handle) != nullptr) {
    if (Route* route = route_for(table, handle)) route->late_starts.on_suspension(note.data, context_.now());
  }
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
    const bool has_moved = note.id.starts_with(kVersionPrefix);
    if (has_moved && (workflow.activity == Activity::kQueued || workflow.activity == Activity::kPinning))
      table.set_activity(handle, Activity::kIdle);
    const bool is_asked =
        note.id.starts_with(kRetryPrefix) || (has_moved && (!waits_to_start || workflow.failures > 0));
    // A start without a nonce hands over a workflow that has begun.
    const bool has_just_begun =
        note.id == kStartId && needs_version(table, handle) && json::View::of(note.data)["nonce"].exists();
    enqueue(partition, handle,
            is_asked         ? Queue::kAsked
            : waits_to_start ? Queue::kStarts
                             : Queue::kWoken,
            has_just_begun ? note.seq : 0);
  }
  first_due_ms_ = std::min<uint64_t>(first_due_ms_, workflow.due_ms);
}

void Calls::enqueue_if_admitted(Partition& partition, Table::Handle handle) {
  if (needs_version(partition.table(), handle)) return enqueue(partition, handle, Queue::kWoken);
  const Limits::Waiter waiter{partition.shard(), handle};
  if (!limits_.is_limited(waiter)) return warn_if_limit_stays_unset(waiter);
  if (limits_.admit(waiter)) enqueue(partition, handle, Queue::kAdmitted);
}

// Its name may be misspelt, so its step waits until a limit has that name.
void Calls::warn_if_limit_stays_unset(Limits::Waiter waiter) {
  if (context_.now() < warn_of_limits_at_) return;
  warn_of_limits_at_ = context_.now() + kTimeToSetALimit;
  context_.after(kTimeToSetALimit, [this, waiter] {
    const Partition* partition = partitions_[waiter.shard].get();
    if (partition == nullptr || partition->table().limit_wait(waiter.handle) == nullptr) return;
    if (limits_.is_limited(waiter)) return;
    context_.report(Severity::kWarning,
                    text("the workflow ", partition->table().at(waiter.handle).id(),
                         " waits for a limit that isn't set. `metalog workflows show` has its name"));
  });
}

// A suspension names its call. Those of earlier releases' SDKs don't, but then an operator's word will do.
void Calls::note_end_of_run(Table& table, Table::Handle handle, const client::Record& note) {
  const Workflow& workflow = table.at(handle);
  Route* route = route_for(table, handle);
  if (route == nullptr) return;
  auto& calls = route->open;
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
  drop_unused_routes();
  for (auto& [name, route] : routes_) {
    std::vector<uint64_t> finished;
    std::vector<uint64_t> astray;
    const bool has_runner = errands_.runner_for(name, 0).has_value();
    for (auto& [number, open] : route.open) {
      const Partition* partition = partitions_[open.target.shard].get();
      const bool has_ended =
          partition != nullptr && partition->is_whole() && !partition->table().find(open.target.id);
      if (has_ended) open.over_since = std::min(open.over_since, now);
      if (!open.is_lingering && now >= open.lingers_from) open.is_lingering = route.line.begin_lingering(now);
      revoke_if_late(route, open);
      if (open.doubtful) continue;
      if (open.runner ? !errands_.await(*open.runner) : has_runner) {
        astray.push_back(number);
      } else if (!open.permit && open.over_since <= now - kAnswerGrace) {
        finished.push_back(number);
      }
    }
    for (const uint64_t number : finished) time_out(route, number);
    for (const uint64_t number : astray) {
      hang_up(route.open.at(number), number);
      on_reply(route, number,
               {.error = "the engine that made the call is gone, or cut off from the function",
                .source = Answer::Source::kBreak});
    }
  }
}

// Calls that a cold start has held up would all begin their steps together. Once one is late, and the
// function has answered nothing since, the others lose the second that would let them begin in a bunch.
void Calls::revoke_if_late(Route& route, Open& open) {
  const bool is_stalled = route.late_call_began > route.answered_at;
  if (context_.now() + (is_stalled ? Limits::kLeastTimeToBegin : 0s) < open.late_from) return;
  open.late_from = kNever;
  const auto done = [this, name = route.name, number = open.call.number, began = open.began,
                     id = open.target.id](Beginning found) {
    if (found == Beginning::kRevoked && late_.size() == kMostLate) late_.clear();
    if (found == Beginning::kRevoked) late_.insert(id);
    const auto known = routes_.find(name);
    if (known == routes_.end()) return;
    Route& current = known->second;
    if (found == Beginning::kRevoked) current.late_call_began = std::max(current.late_call_began, began);
    if (found == Beginning::kUnknown && current.open.contains(number))
      current.open.at(number).late_from = context_.now();
  };
  revoke_unless_begun(context_, open.target.id, open.call.admitted, open.call.time_ms + 1, done);
}

void Calls::enqueue(Partition& partition, Table::Handle handle, Queue cause, uint64_t start) {
  Table& table = partition.table();
  const Workflow& workflow = table.at(handle);
  if (is_schedule(workflow.id())) return scheduler_.wake(workflow.id());
  if (workflow.activity == Activity::kIdle &&
      (needs_version(table, handle) || pins_.may_change(table, handle)) &&
      routed_.contains(routing_.function_for(workflow.id(), routing_.draw(workflow.id()))))
    return pins_.add(partition, handle, cause, start);
  if (workflow.activity != Activity::kPinning) enqueue_pinned(partition, handle, cause);
}

// A note ends a failing workflow's backoff, but only an operator takes it out of the queue of retries.
void Calls::enqueue_pinned(Partition& partition, Table::Handle handle, Queue cause) {
  Table& table = partition.table();
  Workflow& workflow = table.at(handle);
  const bool is_suspect = cause == Queue::kAdmitted && has_suspects(workflow.queue);
  const Queue queue = is_suspect                                        ? workflow.queue
                      : workflow.failures > 0 && cause != Queue::kAsked ? Queue::kRetries
                                                                        : cause;
  const bool moves_up = workflow.activity == Activity::kQueued && workflow.queue != queue &&
                        workflow.queue != Queue::kAsked && (queue == Queue::kAsked || queue == Queue::kWoken);
  Route* route = route_for(table, handle);
  if (route == nullptr) return void(++unrouted_);
  CallLine& line = route->line;
  if (queue == Queue::kAsked) line.throttle.end_pause();
  if (workflow.activity != Activity::kIdle && !moves_up) return;
  table.set_activity(handle, Activity::kQueued);
  workflow.queue = queue;
  if (cause == Queue::kAdmitted && queue != cause) return line.push_ahead({partition.shard(), queue, handle});
  line.push(table.fair_key(handle), {partition.shard(), queue, handle});
}

void Calls::forget(ShardId shard) {
  reviews_.erase(shard);
  for (auto& [name, route] : routes_) route.line.forget(shard);
}

void Calls::bequeath(const std::function<void(bool is_listed)>& done) {
  may_call_ = false;
  std::vector<Orphan> calls;
  for (const auto& [deadline, route] : deadlines_) {
    const auto& [at, number] = deadline;
    const Open& open = route->open.at(number);
    if (!open.permit) continue;
    calls.push_back({open.target.id, open.position, open.permit->gate_key(), open.permit->places(),
                     context_.log_time_ms() + (at - context_.now()) / 1ms});
  }
  limits_.stop_lending([this, calls, done] { limits_.orphans().bequeath(calls, done); });
}

Time Calls::poll(bool may_call) {
  may_call_ = may_call;
  const Time now = context_.now();
  const bool has_more = go_through_backlog();
  while (!deadlines_.empty() && deadlines_.begin()->first.first <= now)
    time_out(*deadlines_.begin()->second, deadlines_.begin()->first.second);
  if (now >= close_at_) close_finished_calls();
  if (first_due_ms_ < context_.log_time_ms()) fire_timers();
  if (now >= wall_timers_at_) fire_wall_timers();
  if (may_call) pins_.begin_more();
  Time next = std::min(has_more ? now : wall_timers_at_, limits_.poll());
  for (auto& [name, route] : routes_) {
    route.line.report_demand(now);
    // One that isn't called after all takes no place, so the places don't bound this.
    size_t left = context_.options.workflows_in_a_turn;
    for (std::optional<CallLine::Queued> it; may_call && left > 0 && (it = route.line.take(now)); --left)
      start(route, *it);
    if (left == 0) next = now;
    route.line.report_demand(now);
    next = std::min(next, route.line.throttle.next_change(now));
  }
  if (!deadlines_.empty()) next = std::min({next, close_at_, deadlines_.begin()->first.first});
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
void Calls::ask_for_permit(CallLine& line, const CallLine::Queued& queued) {
  const Limits::Waiter waiter{queued.shard, queued.handle};
  partitions_[queued.shard]->table().set_activity(queued.handle, Activity::kIdle);
  CHECK(!limits_.admit(waiter));
  if (!asking_.try_emplace(waiter, &line, queued.queue).second) return;
  line.occupy(queued.queue);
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

void Calls::start(Route& route, const CallLine::Queued& queued) {
  Table& table = partitions_[queued.shard]->table();
  Workflow& workflow = table.at(queued.handle);
  if (workflow.activity != Activity::kQueued || workflow.queue != queued.queue) return;
  if (route_for(table, queued.handle) != &route) {
    // The coming sweep won't meet it.
    if (needs_routing_) table.set_activity(queued.handle, Activity::kIdle);
    return;
  }
  CHECK(workflow.phase < Phase::kLost);
  const Limits::Waiter waiter{queued.shard, queued.handle};
  const Orphans& orphans = limits_.orphans();
  if (orphans.has_run_of(workflow.id()) || (orphans.is_reading() && limits_.is_limited(waiter))) {
    table.set_activity(queued.handle, Activity::kIdle);
    const std::string id(workflow.id());
    if (behind_orphans_.insert(id).second) await_orphan(queued.shard, id);
    return;
  }
  // A revocation goes by this time. So it comes first, in case the process freezes once it has the permit.
  const uint64_t time_ms = context_.log_time_ms();
  std::unique_ptr<Limits::Permit> permit = limits_.take_permit(waiter);
  // Without a note to see, a run that has no place would only suspend again, which would reset its backoff.
  if (is_slow(queued.queue) && !permit && workflow.phase != Phase::kRunning && limits_.is_limited(waiter))
    return ask_for_permit(route.line, queued);
  const uint64_t number = first_number_ + ++calls_;
  ++route.calls;
  table.set_activity(queued.handle, Activity::kCalled);
  workflow.call = static_cast<uint16_t>(number);
  workflow.queue = Queue::kWoken;
  route.line.occupy(queued.queue);
  route.line.note_call(queued.queue);
  const uint32_t places = permit ? permit->places() : 0;
  const uint64_t admitted = permit ? table.limit_wait(queued.handle)->suspension : 0;
  // A gateway may rewrite the bodies of successes. Then only a status can say why a run doesn't get on.
  const bool asks_for_report = !route.has_old_handler || workflow.failures % 2 == 0;
  Open open{.target = {queued.shard, workflow.call, std::string(workflow.id())},
            .queue = queued.queue,
            .permit = std::move(permit),
            .position = partitions_[queued.shard]->position(),
            .runner = errands_.runner_for(route.name, number),
            .call = {.number = number,
                     .id = workflow.id(),
                     .attempt = workflow.failures + 1U,
                     .time_ms = time_ms,
                     .is_alone = has_suspects(queued.queue),
                     .is_in_group = queued.queue == Queue::kSpareSuspects,
                     .places = places,
                     .admitted = admitted,
                     .asks_for_report = asks_for_report,
                     .traceparent = std::string(table.traceparent(queued.handle))}};
  CHECK(address(open.call, route.name));
  // Only a report repays a loan, and an errand's answer has no room for that.
  if (!open.runner && workflow.failures == 0 && !is_slow(queued.queue)) {
    open.loans = route.borrowing.lend(limits_, open.call, context_.now());
    open.call.lent_at = open.position;
    loans_ += open.loans.size();
  }
  open.call.id = {};
  // A workflow whose runs are always that slow must still get on, so it loses no two turns in a row.
  if (const auto time = open.permit ? open.permit->time_to_begin() : std::nullopt;
      time && late_.erase(open.target.id) == 0)
    open.late_from = context_.now() + *time;
  if (queued.queue == Queue::kSpareSuspects && (workflow.failures + 1U) % kCallsForOneAlone != 0)
    open.lingers_from = context_.now() + kTimeBeforeLingering;
  send(route, route.open.emplace_hint(route.open.end(), number, std::move(open))->second);
}

void Calls::send(Route& route, Open& open) {
  Call call = open.call;
  call.id = open.target.id;
  open.began = context_.now();
  open.timeout = call.function->timeout;
  deadlines_.emplace_hint(deadlines_.end(), Deadline{open.began + open.timeout, call.number}, &route);
  revoke_if_late(route, open);
  const auto done = [this, &route, number = call.number](const Answer& answer) {
    on_reply(route, number, answer);
  };
  open.runner ? errands_.call(*open.runner, call, done) : context_.caller.call(call, done);
}

std::optional<Table::Handle> Calls::find(const Target& target, Activity activity) const {
  const Partition* partition = partitions_[target.shard].get();
  if (partition == nullptr || !partition->is_ready()) return std::nullopt;
  const auto handle = partition->table().find(target.id);
  if (!handle) return std::nullopt;
  const Workflow& workflow = partition->table().at(*handle);
  return workflow.activity == activity && workflow.call == target.call ? handle : std::nullopt;
}

void Calls::describe(Health& health) const {
  size_t queued = 0;
  size_t open = 0;
  for (const auto& [name, route] : routes_) {
    queued += route.line.backlog();
    open += route.open.size();
  }
  health.counter("dispatcher_calls_total", "Calls of functions.", calls_);
  health.counter("dispatcher_failed_calls_total", "Calls that failed or timed out.", failures_);
  health.counter("dispatcher_refused_calls_total", "Calls that a platform or a gateway refused.", refusals_);
  health.counter("dispatcher_unrouted_total", "Wake-ups of workflows whose ID has no function's prefix.",
                 unrouted_);
  health.gauge("dispatcher_calls_in_flight", "Calls that await their answer.", open);
  health.counter("dispatcher_scheduled_starts_total", "Workflows that schedules have started.",
                 scheduler_.starts());
  health.gauge("dispatcher_limited_workflows", "Workflows that wait for a step's limit.", limits_.waiting());
  health.counter("dispatcher_loans_total", "Places under limits that calls got before they asked.", loans_);
  health.gauge("dispatcher_backlog", "Workflows that wait for their function to have room.", queued);
}

std::vector<FunctionMetrics> Calls::describe_functions() const {
  std::vector<FunctionMetrics> functions;
  for (const auto& [name, route] : routes_) {
    Health health;
    health.counter("metalog_function_calls_total", "Calls of a function.", route.calls);
    health.counter("metalog_function_failed_calls_total", "Those that failed or timed out.", route.failures);
    health.counter("metalog_function_refused_calls_total", "Those that a platform or a gateway refused.",
                   route.refusals);
    health.gauge("metalog_function_calls_in_flight", "Those that await their answer.", route.open.size());
    health.gauge("metalog_function_backlog", "Workflows that wait for it to have room.",
                 route.line.backlog());
    functions.push_back({route.function->prefix, std::string(unqualified(route.function->version)),
                         std::move(health.metrics)});
  }
  return functions;
}

}  // namespace metalog::dispatcher
