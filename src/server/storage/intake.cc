#include "server/storage/intake.h"

namespace metalog::storage {
namespace {

// Long turns are cheaper, and a lone tenant's delay nobody else.
constexpr double kTurnsOfALoneTenant = 4;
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

Intake::Line& Intake::turn_to(TenantId tenant) {
  Line& line = *(latest_ = &lines_[tenant]);
  if (line.turn == turn_) return line;
  const TenantShares& shares = *env_.shares;
  const double turns = shares.has_several_tenants() ? shares.weight(tenant) : kTurnsOfALoneTenant;
  line.tenant = tenant;
  line.part = 1 + static_cast<int64_t>(turns * static_cast<double>(turn_cost_));
  const auto passed =
      static_cast<int64_t>(std::min(turn_ - std::exchange(line.turn, turn_), kIdleTurnsToForget));
  const bool may_save = shares.has_several_tenants() && !shares.is_riser(tenant);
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
  Line& line = line_of(tenant);
  const int64_t most_debt = kMostTurnsOfDebt * static_cast<int64_t>(turn_cost_);
  line.allowance =
      std::max(line.allowance - static_cast<int64_t>(cost), std::min(line.allowance, -most_debt));
}

void Intake::serve_next(Line& line, const std::function<void(Address, const Request&)>& take) {
  line.waiting.serve([&](Address /*engine*/, std::deque<Waiting>& queue) {
    Waiting& next = queue.front();
    line.waiting_cost -= next.cost;
    if (line.allowance > 0) line.allowance -= static_cast<int64_t>(next.cost);
    if (env_.shares->is_too_long(line.tenant, env_.now - next.since, env_.worked - next.worked)) {
      if (!std::exchange(route_of(next.request).congested, true))
        env_.shares->note_marked(line.tenant, next.cost);
    }
    take(next.from, next.request);
    return true;
  });
}

bool Intake::serve(const std::function<void(Address, const Request&)>& take) {
  double parts = 0;
  for (const Line* line : queued_) parts += static_cast<double>(turn_to(line->tenant).part);
  const double lacking = std::max(kLeastPartOfTheLines * static_cast<double>(turn_cost_) - parts, 0.0);
  std::erase_if(queued_, [&](Line* line) {
    line->allowance += static_cast<int64_t>(lacking * static_cast<double>(line->part) / parts);
    while (line->waiting_cost > (line->allowance > 0 ? 0 : kMostWaitingCost)) serve_next(*line, take);
    return line->waiting_cost == 0;
  });
  latest_ = nullptr;
  if (++turn_ % kIdleTurnsToForget == 0)
    std::erase_if(lines_, [&](const auto& item) { return item.second.turn + kIdleTurnsToForget < turn_; });
  return !queued_.empty();
}

}  // namespace metalog::storage
