#include "server/workflows/calls/call_line.h"

#include <numeric>

namespace metalog::dispatcher {
namespace {

// Later suspects have another cause.
constexpr Duration kGroupMemory = 1s;
constexpr Duration kCrashMemory = 1h;
// A function's name follows these in the names of its pools.
constexpr Bytes kPlaces = "calls/";
constexpr Bytes kSuspectsPlace = "alone/";
constexpr Bytes kLingerersMark = "lingering/";
constexpr Bytes kFullMark = "full/";

}  // namespace

CallLine::CallLine(const Function& function, const std::string& own_name, Pools& pools)
    : throttle(function.concurrency),
      concurrency_(function.concurrency),
      places_(pools.try_emplace(text(kPlaces, function.name()), own_name, concurrency_).first->second),
      suspects_place_(pools.try_emplace(text(kSuspectsPlace, function.name()), own_name, 1).first->second),
      lingerers_mark_(
          pools.try_emplace(text(kLingerersMark, function.name()), own_name, 1, Pool::Idle::kFreed)
              .first->second),
      full_mark_(pools.try_emplace(text(kFullMark, function.name()), own_name, 1, Pool::Idle::kFreed)
                     .first->second) {}

void CallLine::remove_pools(const std::string& name, Pools& pools) {
  for (const Bytes kind : {kPlaces, kSuspectsPlace, kLingerersMark, kFullMark}) pools.erase(text(kind, name));
}

void CallLine::set_concurrency(size_t concurrency) {
  concurrency_ = concurrency;
  places_.set_limit(concurrency);
  throttle = Throttle(concurrency);
}

uint8_t& CallLine::generation_of(ShardId shard) {
  if (shard >= generations_.size()) generations_.resize(shard + 1);
  return generations_[shard];
}

void CallLine::forget(ShardId shard) {
  ++generation_of(shard);
  request_sweep();
}

bool CallLine::is_sweeping() const {
  return needs_sweep_ || std::ranges::any_of(queues_, &FairQueue<Item>::is_sweeping);
}

void CallLine::sweep(size_t& budget, const std::function<bool(const Queued&)>& test) {
  if (std::ranges::none_of(queues_, &FairQueue<Item>::is_sweeping) && std::exchange(needs_sweep_, false))
    std::ranges::for_each(queues_, &FairQueue<Item>::begin_sweep);
  for (FairQueue<Item>& queue : queues_) {
    queue.sweep(budget, [&](const Item& it) {
      return it.generation != generation_of(it.shard) || test({it.shard, it.queue, it.handle});
    });
  }
}

size_t CallLine::backlog() const {
  size_t sum = 0;
  for (const FairQueue<Item>& queue : queues_) sum += queue.size();
  return sum;
}

uint32_t CallLine::busy() const { return std::reduce(busy_.begin(), busy_.end()); }

size_t CallLine::ready(Queue queue) const {
  const auto up_to = [&](size_t most) {
    return std::min(queued(queue), most - std::min<size_t>(most, busy(queue)));
  };
  // Retries may hang until their timeout, so they leave a quarter of the places to workflows that are well.
  if (queue == Queue::kRetries) return up_to(std::max<size_t>(concurrency_ * 3 / 4 / seats_, 1));
  if (!has_suspects(queue)) return queued(queue);
  // A whole group takes the one place.
  if (suspects_place_.room() == 0 || busy(Queue::kSuspects) > 0) return 0;
  if (queue == Queue::kSpareSuspects)
    return std::min(up_to(group_size_ + lingering_), queued(Queue::kSuspects) > 0 ? group_turns_ : SIZE_MAX);
  const bool is_groups_turn =
      busy(Queue::kSpareSuspects) > 0 || (queued(Queue::kSpareSuspects) > 0 && group_turns_ > 0);
  return is_groups_turn || lingerers_mark_.may_be_used_elsewhere() ? 0 : up_to(1);
}

void CallLine::note_call(Queue queue) {
  if (queue == Queue::kSuspects) group_turns_ = group_size_;
  if (queue == Queue::kSpareSuspects && group_turns_ > 0) --group_turns_;
}

void CallLine::note_answer(Queue queue, const Answer& answer) {
  if (queue != Queue::kSpareSuspects) return;
  if (answer.may_be_a_crash()) {
    group_size_ = 1;
  } else if (answer.kind == Answer::Kind::kDone || !answer.step.empty()) {
    group_size_ = std::min(group_size_ + 1, concurrency_);
  }
}

// They may hang until their timeout, so they get only an eighth of the places.
bool CallLine::begin_lingering(Time now) {
  if (now < linger_from_ ||
      lingering_ >= std::max<size_t>(concurrency_ / 8 / seats_, concurrency_ >= 8 ? 1 : 0))
    return false;
  ++lingering_;
  return true;
}

void CallLine::end_lingering(Time now, bool has_crashed) {
  CHECK(lingering_-- > 0);
  if (has_crashed) linger_from_ = now + kCrashMemory;
}

std::optional<CallLine::Queued> CallLine::take(Time now) {
  if (is_sweeping() || busy() >= std::min<size_t>(places_.room(), throttle.window(now))) return std::nullopt;
  for (size_t left = kQueues; left > 0; --left) {
    const auto queue = static_cast<Queue>(turn_++ % kQueues);
    if (ready(queue) == 0) continue;
    const Item item = line(queue).take();
    return Queued{item.shard, item.queue, item.handle};
  }
  return std::nullopt;
}

void CallLine::report_demand(Time now) {
  const uint32_t taken = std::min(busy(Queue::kSuspects) + busy(Queue::kSpareSuspects) - lingering_, 1U);
  lingerers_mark_.set_demand(std::min(lingering_, 1U), lingering_, now);
  const uint32_t is_full = throttle.has_proved_full(now) ? 1 : 0;
  full_mark_.set_demand(is_full, is_full, now);
  suspects_place_.set_demand(taken, taken + queued(Queue::kSuspects) + queued(Queue::kSpareSuspects), now);
  if (busy(Queue::kSpareSuspects) + queued(Queue::kSpareSuspects) > 0) group_at_ = now;
  if (now > group_at_ + kGroupMemory) group_size_ = 1;
  size_t demand = busy();
  for (size_t queue = 0; queue < kQueues; ++queue) demand += ready(static_cast<Queue>(queue));
  places_.set_demand(busy(), std::max<size_t>(busy(), std::min(demand, throttle.window(now))), now);
}

}  // namespace metalog::dispatcher
