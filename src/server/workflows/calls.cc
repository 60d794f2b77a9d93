#include "server/workflows/calls.h"

#include <bit>

#include "server/workflows/notes.h"
#include "server/workflows/roster.h"

namespace metalog::dispatcher {
namespace {

// A function that is down refuses calls at once. Without this, its backlog would take all of the dispatcher's
// time, and fill the log with failures.
constexpr Duration kLeastFailureTime = 100ms;
constexpr Duration kReportPeriod = 10s;
// A run goes by its own wall clock, and suspends again if that is behind. This bounds how often it is called.
constexpr Duration kWallTimerPeriod = 1s;
constexpr uint64_t kLogIsAheadMs = 2000;

}  // namespace

void Calls::set_seat(size_t seat, size_t seats) {
  for (size_t i = 0; i < lanes_.size(); ++i)
    lanes_[i].limit = share_of(context_.options.functions[i].concurrency, seat, seats);
}

std::optional<size_t> Calls::function_for(Bytes id) const {
  const std::vector<Function>& functions = context_.options.functions;
  std::optional<size_t> longest;
  for (size_t i = 0; i < functions.size(); ++i) {
    const std::string& prefix = functions[i].prefix;
    if (id.starts_with(prefix) && (!longest || prefix.size() > functions[*longest].prefix.size()))
      longest = i;
  }
  return longest;
}

void Calls::on_change(Partition& partition, Table::Handle handle) {
  Workflow& workflow = partition.table().at(handle);
  // A run suspends only on top of its history's last record, so it has seen every note before that one.
  if (workflow.phase == Phase::kWaiting) workflow.activity = Activity::kIdle;
  if (workflow.phase == Phase::kRunning) enqueue(partition, handle);
  first_due_ms_ = std::min<uint64_t>(first_due_ms_, workflow.due_ms);
}

void Calls::enqueue(Partition& partition, Table::Handle handle) {
  Workflow& workflow = partition.table().at(handle);
  if (workflow.activity != Activity::kIdle) return;
  const std::optional<size_t> function = function_for(workflow.id());
  // Functions change only with a restart, after which it is met again.
  if (!function) return void(++unrouted_);
  workflow.activity = Activity::kQueued;
  lanes_[*function].queue.push_back({partition.shard(), handle});
}

void Calls::forget(ShardId shard) {
  for (Lane& lane : lanes_)
    std::erase_if(lane.queue, [&](const Queued& queued) { return queued.shard == shard; });
}

Time Calls::poll(bool may_call) {
  const Time now = context_.now();
  for (size_t function = 0; function < lanes_.size(); ++function) {
    const Duration timeout = context_.options.functions[function].timeout;
    for (auto& open = lanes_[function].open; !open.empty() && open.begin()->second.began + timeout <= now;) {
      context_.caller.cancel(open.begin()->first);
      on_answer(function, open.begin()->first, {.error = text("no answer within ", timeout / 1.0s, " s")});
    }
  }
  if (first_due_ms_ < context_.log_time_ms()) fire_timers();
  if (now >= wall_timers_at_) fire_wall_timers();
  Time next = wall_timers_at_;
  for (size_t function = 0; function < lanes_.size(); ++function) {
    Lane& lane = lanes_[function];
    for (; may_call && !lane.queue.empty() && lane.busy < lane.limit; lane.queue.pop_front())
      start(function, lane.queue.front());
    if (!lane.open.empty())
      next = std::min(next, lane.open.begin()->second.began + context_.options.functions[function].timeout);
  }
  const uint64_t left_ms = first_due_ms_ + 1 - std::min(first_due_ms_ + 1, context_.log_time_ms());
  return std::min(next, now + std::chrono::milliseconds(std::min<uint64_t>(left_ms, kWallTimerPeriod / 1ms)));
}

void Calls::fire_timers() {
  const uint64_t now_ms = context_.log_time_ms();
  first_due_ms_ = Workflow::kNoTime;
  for (const auto& partition : partitions_) {
    if (!partition || !partition->is_ready()) continue;
    Table& table = partition->table();
    while (table.first_due_ms() < now_ms) enqueue(*partition, table.take_first_timer());
    first_due_ms_ = std::min(first_due_ms_, table.first_due_ms());
  }
}

void Calls::fire_wall_timers() {
  wall_timers_at_ = context_.now() + kWallTimerPeriod;
  const uint64_t now_ms = context_.wall_clock_ms();
  if (context_.log_time_ms() <= now_ms + kLogIsAheadMs) return;
  for (const auto& partition : partitions_) {
    if (!partition || !partition->is_ready()) continue;
    for (const auto& [handle, due_ms] : partition->table().wall_timers()) {
      if (due_ms < now_ms) enqueue(*partition, handle);
    }
  }
}

void Calls::start(size_t function, const Queued& queued) {
  Workflow& workflow = partitions_[queued.shard]->table().at(queued.handle);
  if (workflow.activity != Activity::kQueued || function_for(workflow.id()) != function) return;
  CHECK(workflow.phase != Phase::kEnded);
  const uint64_t number = ++calls_;
  workflow.activity = Activity::kCalled;
  workflow.call = static_cast<uint16_t>(number);
  Lane& lane = lanes_[function];
  ++lane.busy;
  lane.open.emplace_hint(
      lane.open.end(), number,
      Open{{queued.shard, workflow.call, workflow.started, std::string(workflow.id())}, context_.now()});
  context_.caller.call(
      {number, function, workflow.id(), workflow.failures + 1U, context_.log_time_ms()},
      [this, function, number](const Answer& answer) { on_answer(function, number, answer); });
}

std::optional<Table::Handle> Calls::find(const Target& target) const {
  const Partition* partition = partitions_[target.shard].get();
  if (partition == nullptr || !partition->is_ready()) return std::nullopt;
  const auto handle = partition->table().find(target.id);
  if (!handle) return std::nullopt;
  const Workflow& workflow = partition->table().at(*handle);
  return workflow.activity == Activity::kCalled && workflow.call == target.call ? handle : std::nullopt;
}

void Calls::on_answer(size_t function, uint64_t number, const Answer& answer) {
  Lane& lane = lanes_[function];
  auto node = lane.open.extract(number);
  CHECK(!node.empty());
  Target& target = node.mapped().target;
  if (answer.kind == Answer::Kind::kFailed) {
    if (context_.now() >= lane.quiet_until) {
      lane.quiet_until = context_.now() + kReportPeriod;
      context_.report(Severity::kWarning,
                      text("the call for the workflow ", target.id, " failed: ", answer.error));
    }
    return on_failure(target, answer.error, [this, &lane, until = node.mapped().began + kLeastFailureTime] {
      context_.after(until - context_.now(), [&lane] { --lane.busy; });
    });
  }
  --lane.busy;
  if (answer.kind == Answer::Kind::kGone) return on_gone(target);
  if (!find(target)) return;
  Partition& partition = *partitions_[target.shard];
  partition.after_notes([this, target = std::move(target)] { on_no_note(target); });
}

// Either the URL isn't a handler's, or the workflow ended in notes that were lost.
void Calls::on_no_note(const Target& target) {
  if (!find(target)) return;
  context_.log.read(
      client::Read::by_id(target.id, wire::kResultId), [this, target](const Reply<client::Page>& result) {
        if (result && !result->empty()) return on_gone(target);
        on_failure(target, "the function answered with success, but neither suspended nor ended the workflow",
                   [] {});
      });
}

void Calls::retry_later(Table& table, Table::Handle handle) {
  Workflow& workflow = table.at(handle);
  workflow.activity = Activity::kIdle;
  workflow.failures += workflow.failures < UINT16_MAX ? 1 : 0;
  table.set_timer(handle, retry_at_ms(context_.log_time_ms(), workflow.failures, context_.random.next()));
  first_due_ms_ = std::min<uint64_t>(first_due_ms_, workflow.due_ms);
}

// If the record gets lost, the retry brings the same answer.
void Calls::on_gone(const Target& target) {
  const auto handle = find(target);
  if (!handle) return;
  Partition& partition = *partitions_[target.shard];
  retry_later(partition.table(), *handle);
  context_.log.append_one({.tag = partition.note_tag(),
                           .data = gone_data(target.id, target.started),
                           .id = context_.fresh_id(kGonePrefix)},
                          [](const Reply<client::Appended>& /*reply*/) {});
}

// A run replays its whole history, so a long row of like failures is recorded ever more seldom.
void Calls::on_failure(const Target& target, const std::string& error, std::function<void()> done) {
  ++failures_;
  const auto handle = find(target);
  if (!handle) return done();
  Table& table = partitions_[target.shard]->table();
  retry_later(table, *handle);
  Workflow& workflow = table.at(*handle);
  const auto error_hash = static_cast<uint16_t>(hash64(error));
  if (workflow.phase == Phase::kRetrying && workflow.error_hash == error_hash &&
      !std::has_single_bit(workflow.failures))
    return done();
  workflow.error_hash = error_hash;
  context_.log.append_one({.tag = target.id,
                           .data = FailedCall{error, workflow.failures}.data(),
                           .id = context_.fresh_id(kFailurePrefix)},
                          [done = std::move(done)](const Reply<client::Appended>& /*reply*/) { done(); });
}

void Calls::describe(Health& health) const {
  size_t queued = 0;
  size_t open = 0;
  for (const Lane& lane : lanes_) {
    queued += lane.queue.size();
    open += lane.open.size();
  }
  health.counter("dispatcher_calls_total", "Calls of functions.", calls_);
  health.counter("dispatcher_failed_calls_total", "Calls that failed or timed out.", failures_);
  health.counter("dispatcher_unrouted_total", "Wake-ups of workflows whose ID has no function's prefix.",
                 unrouted_);
  health.gauge("dispatcher_calls_in_flight", "Calls that await their answer.", open);
  health.gauge("dispatcher_backlog", "Workflows that wait for their function to have room.", queued);
}

}  // namespace metalog::dispatcher
