// Lets users' requests into a storage loop's turns. An append takes several turns of several loops, so a
// quiet tenant would otherwise wait many times for all that a flood has sent. Cuts, reports and replication
// never wait here.
//
// Each tenant may bring its weight of a turn's work. The rest waits in its line, where its engines take
// turns, and a request is marked as congested if it has itself waited for long.
#pragma once

#include <deque>
#include <map>
#include <variant>

#include "common/actor/tenant_shares.h"
#include "common/base/round_robin.h"
#include "common/wire/shard.h"

namespace metalog::storage {

class Intake {
 public:
  using Request = std::variant<wire::Fetch, wire::ShardAppend>;
  struct Totals {
    uint64_t requests = 0;
    uint64_t delayed = 0;  // Deferred, or marked as they came.
    uint64_t cost = 0;
  };

  // `turn_requests`: the work that several tenants divide in each turn, in fetches from memory.
  Intake(Env& env, size_t turn_requests) : env_(env), turn_cost_(turn_requests * kRequestCost) {}

  // If so, it has kept a copy for `serve`. It marks the request if the loop is behind by its tenant's fault.
  bool defers(Address from, auto& request) {
    if (request.tenant == kDispatcherTenant) return false;
    const size_t cost = cost_of(request);
    if (env_.shares->marks(request.tenant, request.route.engine, cost, env_.tuning.tolerable_queue))
      request.route.congested = true;
    Line& line = line_of(request.tenant);
    const bool waits = line.allowance <= 0 || line.waiting_cost > 0;
    totals_ = {totals_.requests + 1, totals_.delayed + (waits || request.route.congested ? 1 : 0),
               totals_.cost + cost};
    if (waits) return keep(line, from, request, cost), true;
    line.allowance -= static_cast<int64_t>(cost);
    return false;
  }
  // For work that a request has turned out to cause, such as links, reads of the disk or a large answer. The
  // tenant's next requests pay for it.
  void charge(TenantId tenant, size_t cost);
  // Call it once in each turn, after the arrivals. Returns when it needs the next.
  Time serve(const std::function<void(Address, const Request&)>& take);
  uint64_t deferred() const { return deferred_; }
  const Totals& totals() const { return totals_; }
  // The loop has just had to wait for its core.
  bool is_host_full() const { return env_.now < full_until_; }

 private:
  struct Waiting {
    Address from{};
    Time since;
    Time worked;  // The same, by the loop's own clock.
    size_t cost = 0;
    Request request;
    std::string text;  // What the request's one view points to.
  };
  struct Line {
    TenantId tenant{};
    bool is_riser = false;
    int64_t allowance = 0;
    int64_t part = 0;   // What each turn adds to that,
    uint64_t turn = 0;  // and the last turn that has.
    RoundRobin<Address, std::deque<Waiting>> waiting;
    size_t waiting_cost = 0;
  };

  static size_t cost_of(const wire::Fetch& /*fetch*/) { return kRequestCost; }
  static size_t cost_of(const wire::ShardAppend& append) { return 2 * kRequestCost + append.records.size(); }

  Line& line_of(TenantId tenant) { return latest_ && latest_->tenant == tenant ? *latest_ : turn_to(tenant); }
  bool is_held_back(const Line& line) const { return line.is_riser && is_host_full(); }
  double turns_for(const Line& line) const;
  [[gnu::noinline]] Line& turn_to(TenantId tenant);
  [[gnu::noinline]] void keep(Line& line, Address from, const Request& request, size_t cost);
  void serve_next(Line& line, const std::function<void(Address, const Request&)>& take);

  Env& env_;
  const size_t turn_cost_;
  std::map<TenantId, Line> lines_;
  std::vector<Line*> queued_;  // Those in which requests wait.
  Line* latest_ = nullptr;     // In this turn.
  uint64_t turn_ = 1;
  Time served_at_;  // In the last turn.
  Time full_until_;
  uint64_t deferred_ = 0;
  Totals totals_;
};

}  // namespace metalog::storage
