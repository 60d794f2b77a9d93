#include "server/storage/intake.h"

namespace metalog::storage {
namespace {

// Long turns are cheaper, and a lone tenant's delay nobody else.
constexpr double kTurnsOfALoneTenant = 4;
constexpr Duration kUsualTurn = 2ms;
// Once the loop has waited so long for its core, its host counts as full for a while.
constexpr Duration kWaitForACore = 1ms;
constexpr Duration kFullFor = 20ms;
// A turn has a cost of its own, so the lines together get this part of one, however light their tenants are.
constexpr double kLeastPartOfTheLines = 0.125;
// A steady tenant may save its parts for so many turns.
constexpr int64_t kTurnsOfABurst = 4;
constexpr int64_t kMostTurnsOfDebt = 4;
// What a line has beyond this is served at once, and then meets the replicas' own bounds.
constexpr size_t kMostWaitingCost = 32 * kMiB;
constexpr uint64_t kIdleTurnsToForget = 4096;

Bytes& text_of(wire::Fetch& fetch) { return fetch.id; }
Bytes& text_of(wire::ShardAppend& append) { return append.records; }

wire::Route& route_of(Intake::Request& request) {
  return std::visit([](auto& kept) -> wire::Route& { return kept.route; }, request);
}

}  // namespace

// Other work and waits for a core make turns long, and must not lower a steady tenant's rate. And a riser
// must not keep the loop running on a full host, where the steady tenants' calls need the core elsewhere.
double Intake::turns_for(const Line& line) const {
  const double by_time = (env_.now - served_at_) / (1.0 * kUsualTurn);
  if (is_held_back(line)) return std::min(by_time, 1.0);
  return line.is_riser ? 1 : std::clamp(by_time, 1.0, kTurnsOfALoneTenant);
}

Intake::Line& Intake::turn_to(TenantId tenant) {
  Line& line = *(latest_ = &lines_[tenant]);
  if (line.turn == turn_) return line;
  const TenantShares& shares = *env_.shares;
  line.is_riser = shares.is_riser(tenant);
  const double turns =
      shares.has_several_tenants() ? shares.weight(tenant) * turns_for(line) : kTurnsOfALoneTenant;
  line.tenant = tenant;
  line.part = 1 + static_cast<int64_t>(turns * static_cast<double>(turn_cost_));
  const auto passed =
      static_cast<int64_t>(std::min(turn_ - std::exchange(line.turn, turn_), kIdleTurnsToForget));
  const bool may_save = shares.has_several_tenants() && !line.is_riser;
  line.allowance = std::min(line.allowance + passed * line.part, line.part * (may_save ? kTurnsOfABurst : 1));
  return line;
}

void Intake::keep(Line& line, Address from, const Request& request, size_t cost) {
  if (line.waiting_cost == 0) queued_.push_back(&line);
  line.waiting_cost += cost;
  const Address engine = std::visit([](const auto& any) { return any.route.engine; }, request);
  Waiting& waiting = line.waiting[engine].emplace_back(Waiting{from, env_.now, env_.worked, cost, request});
  std::visit([&](auto& kept) { text_of(kept) = waiting.text = text_of(kept); }, waiting.request);
  ++deferred_;
}

void Intake::charge(TenantId tenant, size_t cost) {
  if (tenant == kDispatcherTenant) return;
  env_.shares->count(tenant, cost);
  totals_.cost += cost;
  Line& line = line_of(tenant);
  const int64_t most_debt = kMostTurnsOfDebt * static_cast<int64_t>(turn_cost_);
  line.allowance =
      std::max(line.allowance - static_cast<int64_t>(cost), std::min(line.allowance, -most_debt));
}

void Intake::serve_next(Line& line, const std::function<void(Address, const Request&)>& take) {
  // A lone tenant waits only once the loop is full.
  const Duration tolerable =
      env_.tuning.tolerable_queue * (env_.shares->has_several_tenants() ? kTimesInItsOwnLine : 1);
  line.waiting.serve([&](Address /*engine*/, std::deque<Waiting>& queue) {
    Waiting& next = queue.front();
    line.waiting_cost -= next.cost;
    if (line.allowance > 0) line.allowance -= static_cast<int64_t>(next.cost);
    if (env_.shares->is_too_long(line.tenant, env_.now - next.since, env_.worked - next.worked, tolerable)) {
      if (!std::exchange(route_of(next.request).congested, true))
        env_.shares->note_marked(line.tenant, next.cost);
    }
    take(next.from, next.request);
    return true;
  });
}

Time Intake::serve(const std::function<void(Address, const Request&)>& take) {
  double parts = 0;
  for (const Line* line : queued_) parts += static_cast<double>(turn_to(line->tenant).part);
  const auto may_hurry = [&](const Line* line) { return !is_held_back(*line); };
  const double least = std::ranges::any_of(queued_, may_hurry) ? kLeastPartOfTheLines : 0;
  const double lacking = std::max(least * static_cast<double>(turn_cost_) - parts, 0.0);
  std::erase_if(queued_, [&](Line* line) {
    line->allowance += static_cast<int64_t>(lacking * static_cast<double>(line->part) / parts);
    while (line->waiting_cost > (line->allowance > 0 ? 0 : kMostWaitingCost)) serve_next(*line, take);
    return line->waiting_cost == 0;
  });
  latest_ = nullptr;
  if (++turn_ % kIdleTurnsToForget == 0)
    std::erase_if(lines_, [&](const auto& item) { return item.second.turn + kIdleTurnsToForget < turn_; });
  served_at_ = env_.now;
  if (env_.queue_delay.get() > env_.own_delay.get() + kWaitForACore) full_until_ = env_.now + kFullFor;
  if (queued_.empty()) return kNever;
  return std::ranges::any_of(queued_, may_hurry) ? env_.now : env_.now + kUsualTurn;
}

}  // namespace metalog::storage
