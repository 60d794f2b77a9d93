#include "server/storage/intake.h"

namespace metalog::storage {
namespace {

// A flood that is being held back congests only in bursts, and a quiet tenant comes only now and then.
constexpr Duration kMemory = 1s;
// A turn has a cost of its own, so a long line gets larger parts.
constexpr size_t kTurnsForALine = 32;
// By then an engine would soon take the request for lost.
constexpr int kLongestWaitInTolerableQueues = 10;
// About what a request takes, so a line gets as much time as the background does.
constexpr Duration kBackgroundForARequest = 2us;

Bytes& text_of(wire::Fetch& fetch) { return fetch.id; }
Bytes& text_of(wire::ShardAppend& append) { return append.records; }

}  // namespace

bool Intake::keeps(TenantId tenant, Address from, const Request& request) {
  if (tenant == kDispatcherTenant) return false;
  Line& line = lines_[tenant];
  line.used_at = env_.now;
  if (line.waiting.empty() &&
      (line.served < turn_requests_ || lines_.size() == 1 || env_.tenant_loads.usual().is_steady(tenant))) {
    ++line.served;
    return false;
  }
  Waiting& waiting = line.waiting.emplace_back(Waiting{from, env_.now, request});
  std::visit([&](auto& kept) { text_of(kept) = waiting.text = text_of(kept); }, waiting.request);
  ++deferred_;
  return true;
}

void Intake::make_up_for(Duration background) { extra_requests_ = background / kBackgroundForARequest; }

bool Intake::serve(const std::function<void(Address, const Request&)>& take) {
  if (env_.is_congested()) flooded_until_ = env_.now + kMemory;
  const Duration tolerable = env_.tuning.tolerable_queue;
  bool has_more = false;
  for (auto& [tenant, line] : lines_) {
    const size_t turns = env_.tenant_loads.usual().is_steady(tenant) ? 1 : kTurnsForALine;
    const size_t part = std::max(turn_requests_, line.waiting.size() / turns) + extra_requests_;
    for (size_t served = std::exchange(line.served, 0); !line.waiting.empty(); line.waiting.pop_front()) {
      Waiting& next = line.waiting.front();
      const Duration waited = env_.now - next.since;
      if (served++ >= part && waited < kLongestWaitInTolerableQueues * tolerable) break;
      if (waited > tolerable) {
        flooded_until_ = env_.now + kMemory;
        wire::Route& route = std::visit([](auto& kept) -> wire::Route& { return kept.route; }, next.request);
        route.congested |=
            env_.tenant_loads.charge(tenant, route.engine, kRequestCost + next.text.size(), env_.now);
      }
      take(next.from, next.request);
    }
    has_more |= !line.waiting.empty();
  }
  std::erase_if(lines_, [&](const auto& item) {
    return item.second.waiting.empty() && item.second.used_at + kMemory < env_.now;
  });
  is_flooded_ = has_more || env_.now < flooded_until_;
  return has_more;
}

}  // namespace metalog::storage
