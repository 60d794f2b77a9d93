#include "server/workflows/calls.h"

#include <bit>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "server/workflows/notes.h"
#include "server/workflows/roster.h"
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
// A proxy may give a slow run up, repeat the call, and pass on only the second answer. All that shows of the
// first run is the time that it took.
constexpr Duration kLeastProxyPatience = 1s;

// An answer's body may quote the workflow's data, and no erasure reaches a node's log.
std::string without_body(const std::string& error) {
  if (!error.starts_with("HTTP ")) return error;
  return error.substr(0, Bytes("HTTP 500").size()) + ". `metalog workflows show` has the answer";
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

void Calls::on_change(Partition& partition, Table::Handle handle, bool urgent) {
  Table& table = partition.table();
  const Workflow& workflow = table.at(handle);
  // A run suspends only on top of its history's last record, so it has seen every note before that one. But
  // it may be the run of a call that was given up. A further call now would keep two runs going for good.
  if (workflow.phase == Phase::kWaiting) {
    const bool is_open = workflow.activity == Activity::kCalled || workflow.activity == Activity::kSuspended;
    table.set_activity(handle, is_open ? Activity::kSuspended : Activity::kIdle);
  }
  if (workflow.phase == Phase::kRunning) enqueue(partition, handle, urgent);
  first_due_ms_ = std::min<uint64_t>(first_due_ms_, workflow.due_ms);
}

// A note ends a failing workflow's backoff, but only an operator puts it ahead of those that are well.
void Calls::enqueue(Partition& partition, Table::Handle handle, bool urgent) {
  const Workflow& workflow = partition.table().at(handle);
  const Activity queue = workflow.failures > 0 && !urgent ? Activity::kQueuedToRetry : Activity::kQueued;
  const bool moves_up = (workflow.activity == Activity::kQueuedToRetry && queue == Activity::kQueued) ||
                        (workflow.activity == Activity::kQueued && urgent);
  if (workflow.activity != Activity::kIdle && !moves_up) return;
  const std::optional<size_t> function = function_for(workflow.id());
  // Functions change only with a restart, after which it is met again.
  if (!function) return void(++unrouted_);
  partition.table().set_activity(handle, queue);
  Lane& lane = lanes_[*function];
  if (urgent) {
    lane.paused_until = {};
    return lane.woken.push_front({partition.shard(), handle});
  }
  (queue == Activity::kQueued ? lane.woken : lane.retries).push_back({partition.shard(), handle});
}

void Calls::forget(ShardId shard) {
  for (Lane& lane : lanes_) {
    for (std::deque<Queued>* queue : {&lane.woken, &lane.retries})
      std::erase_if(*queue, [&](const Queued& queued) { return queued.shard == shard; });
  }
}

Time Calls::poll(bool may_call) {
  const Time now = context_.now();
  for (size_t function = 0; function < lanes_.size(); ++function) {
    const Duration timeout = context_.options.functions[function].timeout;
    for (auto& open = lanes_[function].open; !open.empty() && open.begin()->second.began + timeout <= now;) {
      context_.caller.cancel(open.begin()->first);
      on_answer(function, open.begin()->first,
                {.error = text("no answer within ", timeout / 1.0s, " s"), .may_still_run = true});
    }
    lanes_[function].unanswered.expire(now);
  }
  if (first_due_ms_ < context_.log_time_ms()) fire_timers();
  if (now >= wall_timers_at_) fire_wall_timers();
  Time next = wall_timers_at_;
  for (size_t function = 0; function < lanes_.size(); ++function) {
    Lane& lane = lanes_[function];
    if (now < lane.paused_until) {
      next = std::min(next, lane.paused_until);
    } else if (may_call) {
      start_calls(function);
    }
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
  if (!context_.is_log_ahead()) return;
  for (const auto& partition : partitions_) {
    if (!partition || !partition->is_ready()) continue;
    for (const auto& [handle, due_ms] : partition->table().wall_timers()) {
      if (due_ms < now_ms) enqueue(*partition, handle);
    }
  }
}

// Retries may hang until their timeout, so they leave a quarter of the places to workflows that are well.
bool Calls::Lane::has_room_for_retry() const { return busy_retrying < std::max<size_t>(limit * 3 / 4, 1); }

void Calls::Lane::release(bool is_retry) {
  CHECK(busy > 0 && busy >= busy_retrying);
  --busy;
  busy_retrying -= is_retry ? 1 : 0;
}

// The two queues take turns, so neither waits for the other to empty.
void Calls::start_calls(size_t function) {
  for (Lane& lane = lanes_[function]; lane.busy < lane.limit;) {
    const bool is_retry =
        !lane.retries.empty() && lane.has_room_for_retry() && (lane.retries_turn || lane.woken.empty());
    std::deque<Queued>& queue = is_retry ? lane.retries : lane.woken;
    if (queue.empty()) return;
    lane.retries_turn = !is_retry;
    start(function, queue.front(), is_retry);
    queue.pop_front();
  }
}

void Calls::start(size_t function, const Queued& queued, bool is_retry) {
  Table& table = partitions_[queued.shard]->table();
  Workflow& workflow = table.at(queued.handle);
  if (workflow.activity != (is_retry ? Activity::kQueuedToRetry : Activity::kQueued) ||
      function_for(workflow.id()) != function)
    return;
  CHECK(workflow.phase < Phase::kLost);
  const uint64_t number = ++calls_;
  table.set_activity(queued.handle, Activity::kCalled);
  workflow.call = static_cast<uint16_t>(number);
  Lane& lane = lanes_[function];
  ++lane.busy;
  lane.busy_retrying += is_retry ? 1 : 0;
  lane.open.emplace_hint(
      lane.open.end(), number,
      Open{{queued.shard, workflow.call, std::string(workflow.id())}, context_.now(), is_retry});
  // Whoever had the partition before may have left calls running.
  const Partition& partition = *partitions_[queued.shard];
  const Time alone_since = std::max(partition.ready_since(), settled_since_);
  const Time earlier_end = std::max(lane.unanswered.end_of(workflow.id()),
                                    alone_since + context_.options.functions[function].timeout);
  context_.caller.call(
      {number, function, workflow.id(), workflow.failures + 1U, context_.log_time_ms(),
       std::max<Duration>(earlier_end - context_.now(), 0s), partition.position()},
      [this, function, number](const Answer& answer) { on_answer(function, number, answer); });
}

std::optional<Table::Handle> Calls::find(const Target& target, Activity activity) const {
  const Partition* partition = partitions_[target.shard].get();
  if (partition == nullptr || !partition->is_ready()) return std::nullopt;
  const auto handle = partition->table().find(target.id);
  if (!handle) return std::nullopt;
  const Workflow& workflow = partition->table().at(*handle);
  return workflow.activity == activity && workflow.call == target.call ? handle : std::nullopt;
}

void Calls::note_unanswered(size_t function, const std::string& id) {
  lanes_[function].unanswered.add(id, context_.now() + context_.options.functions[function].timeout);
}

void Calls::on_answer(size_t function, uint64_t number, const Answer& answer) {
  Lane& lane = lanes_[function];
  auto node = lane.open.extract(number);
  CHECK(!node.empty());
  Open& open = node.mapped();
  const bool may_be_repeat = answer.kind == Answer::Kind::kFailed && answer.ran_for &&
                             context_.now() - open.began - *answer.ran_for >= kLeastProxyPatience;
  if (answer.may_still_run || may_be_repeat) note_unanswered(function, open.target.id);
  Partition* partition = partitions_[open.target.shard].get();
  const std::optional<Table::Handle> called = find(open.target, Activity::kCalled);
  if (called) {
    partition->table().set_activity(*called, Activity::kAnswered);
  } else if (const auto suspended = find(open.target, Activity::kSuspended)) {
    // A note or a timer may have woken it since.
    partition->table().set_activity(*suspended, Activity::kIdle);
    partition->table().restore_timer(*suspended);
    on_change(*partition, *suspended);
  }
  if (answer.kind == Answer::Kind::kFailed) {
    const Time now = context_.now();
    lane.paused_until = std::max(lane.paused_until, now + std::min(answer.retry_after, kLongestPause));
    if (now >= lane.quiet_until) {
      lane.quiet_until = now + kReportPeriod;
      context_.report(Severity::kWarning, text("the call for the workflow ", open.target.id,
                                               " failed: ", without_body(answer.error)));
    }
    return on_failure(open.target, answer.error, [this, &lane, began = open.began, is_retry = open.is_retry] {
      context_.after(began + kLeastFailureTime - context_.now(),
                     [&lane, is_retry] { lane.release(is_retry); });
    });
  }
  lane.release(open.is_retry);
  if (!called) return;
  if (answer.kind == Answer::Kind::kGone) return check_history(open.target, answer.kind);
  partition->after_notes(
      [this, target = std::move(open.target)] { check_history(target, Answer::Kind::kDone); });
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
    // A gateway may answer at once, and leave the run to go on.
    if (const auto function = function_for(target.id)) note_unanswered(*function, target.id);
    on_failure(target,
               answer == Answer::Kind::kGone
                   ? "the function can't find the workflow's history: does its client use this cluster?"
                   : "the function answered with success, but neither suspended nor ended the workflow",
               [] {});
  });
}

// A run replays its whole history, so a long row of failures is recorded ever more seldom.
void Calls::on_failure(const Target& target, const std::string& error, const std::function<void()>& done) {
  ++failures_;
  const auto handle = find(target, Activity::kAnswered);
  if (!handle) return done();
  Table& table = partitions_[target.shard]->table();
  Workflow& workflow = table.at(*handle);
  table.set_activity(*handle, Activity::kIdle);
  workflow.failures += workflow.failures < UINT16_MAX ? 1 : 0;
  table.set_timer(*handle, retry_at_ms(context_.log_time_ms(), workflow.failures, context_.random.next()));
  first_due_ms_ = std::min<uint64_t>(first_due_ms_, workflow.due_ms);

  const uint16_t error_hash = hash_of_error(error);
  if (workflow.phase != Phase::kRetrying || std::has_single_bit(workflow.failures)) {
    workflow.new_errors = 0;
  } else if (workflow.error_hash != error_hash && workflow.new_errors < kMostNewErrors) {
    ++workflow.new_errors;
  } else {
    return done();
  }
  workflow.error_hash = error_hash;
  const std::string data = FailedCall{error, workflow.failures}.data();
  context_.log.read(client::Read::latest(target.id), [=, this](const Reply<client::Page>& page) {
    record_failure(target.id, data, page && !page->empty() ? page->first()->seq : 0, done);
  });
}

void Calls::record_failure(const std::string& id, const std::string& data, uint64_t last,
                           const std::function<void()>& done) {
  const std::string note = last != 0 ? text(kFailureAfterPrefix, last) : context_.fresh_id(kFailurePrefix);
  context_.log.append_one({.tag = id, .data = data, .id = note, .hold = client::Hold::kHoldIfNew},
                          [=, this](const Reply<client::Appended>& reply) {
                            // Another failure's note may have come since the read.
                            const bool is_taken = !reply && reply.error().code == ErrorCode::kIdReused;
                            is_taken&& last != 0 ? record_failure(id, data, 0, done) : done();
                          });
}

void Calls::describe(Health& health) const {
  size_t queued = 0;
  size_t open = 0;
  for (const Lane& lane : lanes_) {
    queued += lane.woken.size() + lane.retries.size();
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
