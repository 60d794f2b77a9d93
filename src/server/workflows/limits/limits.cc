#include "server/workflows/limits/limits.h"

#include "common/base/hash.h"
#include "common/wire/workflow.h"

namespace metalog::dispatcher {
namespace {

constexpr Bytes kPoolPrefix = "limits/";
constexpr Duration kShortestRest = 20ms;
// A pool's claim also changes with time.
constexpr Duration kPoolPeriod = 25ms;
constexpr Duration kSweepPeriod = 250ms;
// A dispatcher reads the limits twice a second, and one that is silent for longer than this is dropped.
constexpr Duration kTimeToFollow = 3s;
// So long may a loan, or a lost dispatcher's statement of loans, outlast a call's timeout.
constexpr Duration kAfterTimeout = 3 * kTimeToBorrow;

std::string pool_name(uint64_t key) { return text(kPoolPrefix, std::hex, key); }

bool is_same(const Limit& a, const Limit& b) { return a.prefix == b.prefix && a.name == b.name; }

// Whether one step could have either, and another gate under each.
bool may_replace(const Limit& a, const Limit& b) {
  const auto stem = [](Bytes name) { return name.substr(0, name.find('/')); };
  return a.prefix != b.prefix && are_nested(a.prefix, b.prefix) && stem(a.name) == stem(b.name);
}

}  // namespace

Limits::Permit::Permit(Gate& gate, uint32_t places, Time granted)
    : gate_(gate), places_(places), granted_(granted), gate_key_(gate.key) {
  gate_.taken += places_;
}

Limits::Permit::~Permit() {
  set_in_use(true);
  gate_.taken -= places_;
}

std::optional<Duration> Limits::Permit::time_to_begin() const {
  const double per_second = gate_.rule->limit.per_second;
  if (per_second == 0) return std::nullopt;
  return std::max(kLeastTimeToBegin, std::chrono::duration_cast<Duration>(0.5s / per_second));
}

void Limits::Permit::set_in_use(bool is_in_use) {
  if (std::exchange(is_in_use_, is_in_use) == is_in_use) return;
  gate_.unused = is_in_use ? gate_.unused - places_ : gate_.unused + places_;
}

uint64_t Limits::key_of(Bytes prefix, const LimitName& name) { return hash64(prefix, name.whole); }

Limits::Gate& Limits::gate_for(const std::shared_ptr<Rule>& rule, const LimitName& name,
                               const TagHasher& hasher) {
  hasher_ = hasher;
  const uint64_t key = key_of(rule->limit.prefix, name);
  Gate& gate = gates_[key];
  std::tie(gate.key, gate.name, gate.rule) = std::tie(key, name, rule);
  return gate;
}

void Limits::set(const std::vector<Limit>& limits) {
  const std::vector<std::shared_ptr<Rule>> earlier = std::exchange(rules_, {});
  resting_.clear();
  for (const Limit& limit : limits) rules_.push_back(std::make_shared<Rule>(Rule{limit}));
  note_predecessors(earlier);
  for (auto& [key, gate] : gates_) {
    const std::shared_ptr<Rule> rule = rule_for(gate.rule->limit.prefix, gate.name, hasher_);
    if (rule && key_of(rule->limit.prefix, gate.name) == key) {
      if (rule->limit.per_second != gate.rule->limit.per_second || rule->opens_at != gate.rule->opens_at)
        gate.pace.reset();
      gate.rule = rule;
    } else {
      while (gate.wanted > 0) take_first(gate);
      gate.fund.wanted_until = {};
    }
    put_in_line(gate);
  }
  for (const auto& [until, loan] : written_off_) follow(*loan);
}

// A gate belongs to its limit's prefix. So a limit that takes workflows over from another prefix's has new
// gates, while their open calls have places at the old ones.
void Limits::note_predecessors(const std::vector<std::shared_ptr<Rule>>& earlier) {
  const Time now = context_.now();
  const Time over_at = now + context_.longest_timeout + kAfterTimeout;
  const auto find = [](const auto& rules, const Limit& limit) -> const Rule* {
    const auto found = std::ranges::find_if(rules, [&](const auto& it) { return is_same(it->limit, limit); });
    return found == rules.end() ? nullptr : found->get();
  };
  removed_.erase(removed_.begin(), removed_.upper_bound(now));
  for (const auto& rule : rules_) {
    const auto follow_on = [&](const Limit& other) {
      if (!may_replace(rule->limit, other)) return;
      // So long may the other's last start keep this one's first waiting.
      const auto interval = rule->limit.per_second > 0 ? 1.0s / rule->limit.per_second : 0.0s;
      rule->predecessors[other.prefix] = over_at + std::chrono::duration_cast<Duration>(interval);
      rule->opens_at = now + kTimeToFollow;
    };
    const Rule* before = find(earlier, rule->limit);
    if (before != nullptr)
      std::tie(rule->predecessors, rule->opens_at) = std::tie(before->predecessors, before->opens_at);
    std::erase_if(rule->predecessors, [&](const auto& it) { return it.second <= now; });
    for (const auto& old : earlier) {
      const bool is_overridden = before == nullptr && old->limit.prefix.size() < rule->limit.prefix.size();
      const bool has_gone = find(rules_, old->limit) == nullptr;
      if (is_overridden || (has_gone && old->limit.prefix.size() > rule->limit.prefix.size()))
        follow_on(old->limit);
    }
    if (before != nullptr) continue;
    for (const auto& [until, limit] : removed_) follow_on(limit);
  }
  for (const auto& old : earlier) {
    if (find(rules_, old->limit) == nullptr) removed_.emplace(over_at, old->limit);
  }
}

void Limits::follow(Permit& permit, Bytes id) {
  const LimitName name = permit.gate_.name;
  const std::shared_ptr<Rule> rule = rule_for(id, name, hasher_);
  if (!rule) return;
  Gate& gate = gate_for(rule, name, hasher_);
  permit.gate_key_ = gate.key;
  if (&gate == &permit.gate_ || permit.followers_.contains(gate.key)) return;
  permit.followers_[gate.key] = std::make_unique<Permit>(gate, permit.places_, permit.granted_);
  active_.insert(gate.key);
}

uint64_t Limits::lost_places_at(const Gate& gate) const {
  const auto lost_at = [&](uint64_t key) {
    return uint64_t{orphans_.places_at(key)} + book_.lost_places_at(key);
  };
  uint64_t lost = lost_at(gate.key);
  for (const auto& [prefix, until] : gate.rule->predecessors)
    lost += context_.now() < until ? lost_at(key_of(prefix, gate.name)) : 0;
  return lost;
}

// The longest prefix wins, and then a limit with the whole name.
std::shared_ptr<Limits::Rule> Limits::rule_for(Bytes id, const LimitName& name,
                                               const TagHasher& hasher) const {
  const auto rank = [](const Rule& it) { return std::pair(it.limit.prefix.size(), it.limit.name.size()); };
  std::shared_ptr<Rule> best;
  for (const std::shared_ptr<Rule>& rule : rules_) {
    if (!rule->name_hash) rule->name_hash = LimitName::of(rule->limit.name, hasher).whole;
    const bool has_name = rule->name_hash == name.whole || rule->name_hash == name.stem;
    if (has_name && id.starts_with(rule->limit.prefix) && (!best || rank(*rule) > rank(*best))) best = rule;
  }
  return best;
}

const Limits::Rule* Limits::rule_for(Waiter waiter) const {
  const Partition* partition = partitions_[waiter.shard].get();
  if (partition == nullptr || !partition->is_ready()) return nullptr;
  const Table& table = partition->table();
  const LimitWait* wait = table.limit_wait(waiter.handle);
  return wait == nullptr ? nullptr : rule_for(table.at(waiter.handle).id(), wait->name, table.hasher()).get();
}

void Limits::set_sure_of_places(Time until) {
  if (sure_until_ != Time() && !is_sure_of_places())
    std::erase_if(permits_, [](const auto& it) { return it.second->gate_.pool != nullptr; });
  sure_until_ = context_.now() < until ? until : Time();
}

bool Limits::shut(const std::string& pool) {
  if (pool.starts_with(kPoolPrefix)) shut_.insert(pool);
  return shut_.contains(pool);
}

bool Limits::is_shut(const Limit& limit, uint64_t gate) const {
  return are_all_shut_ ? limit.concurrency > 0 : !shut_.empty() && shut_.contains(pool_name(gate));
}

std::optional<Limits::ShutGate> Limits::shut_gate(Bytes id, const LimitName& name,
                                                  const TagHasher& hasher) const {
  const std::shared_ptr<Rule> rule = rule_for(id, name, hasher);
  if (!rule) return std::nullopt;
  const ShutGate gate{key_of(rule->limit.prefix, name), rule->limit.concurrency};
  return is_shut(rule->limit, gate.key) ? std::optional(gate) : std::nullopt;
}

bool Limits::may_be_shut_for(Bytes id) const {
  return std::ranges::any_of(
      rules_, [&](const auto& it) { return it->limit.concurrency > 0 && id.starts_with(it->limit.prefix); });
}

// Its handle may name another workflow by now. That does no harm if it waits at the same gate.
uint32_t Limits::places_wanted(Waiter waiter, const Gate& gate) const {
  const Rule* rule = rule_for(waiter);
  if (rule == nullptr) return 0;
  const Table& table = partitions_[waiter.shard]->table();
  const LimitWait& wait = *table.limit_wait(waiter.handle);
  const Workflow& workflow = table.at(waiter.handle);
  const bool can_be_called = workflow.phase < Phase::kLost && hooks_.has_function(waiter);
  return can_be_called && key_of(rule->limit.prefix, wait.name) == gate.key ? wait.places : 0;
}

bool Limits::admit(Waiter waiter) {
  if (const auto permit = permits_.find(waiter); permit != permits_.end()) {
    if (places_wanted(waiter, permit->second->gate_) > 0) return true;
    permits_.erase(permit);
  }
  const Table& table = partitions_[waiter.shard]->table();
  const LimitWait& wait = *table.limit_wait(waiter.handle);
  const std::shared_ptr<Rule> rule = rule_for(table.at(waiter.handle).id(), wait.name, table.hasher());
  CHECK(rule != nullptr);
  Gate& gate = gate_for(rule, wait.name, table.hasher());
  // One that a signal has woken meanwhile keeps its place in the queue.
  if (!gate.members.emplace(waiter, wait.places).second) return false;
  gate.queue.push(table.fair_key(waiter.handle), waiter);
  gate.wanted += wait.places;
  ++waiting_;
  if (gate.state == Gate::State::kEmpty) put_in_line(gate);
  return false;
}

Limits::Waiter Limits::take_first(Gate& gate) {
  const Waiter first = gate.queue.take();
  gate.wanted -= gate.members.extract(first).mapped();
  --waiting_;
  return first;
}

void Limits::put_in_line(Gate& gate) {
  gate.state = gate.wanted > 0 ? Gate::State::kInLine : Gate::State::kEmpty;
  gate.wanted > 0 ? gate.rule->line.push_back(&gate) : void(active_.insert(gate.key));
}

std::unique_ptr<Limits::Permit> Limits::take_permit(Waiter waiter) {
  auto node = permits_.extract(waiter);
  if (node.empty() || places_wanted(waiter, node.mapped()->gate_) == 0) return nullptr;
  Permit& permit = *node.mapped();
  if (permit.gate_.pool != nullptr && !is_sure_of_places()) return nullptr;
  permit.set_in_use(true);
  if (permit.gate_.pace) permit.gate_.pace->note_use(context_.now() - permit.granted_);
  return std::move(node.mapped());
}

void Limits::return_permit(Waiter waiter, std::unique_ptr<Permit> permit) {
  permit->set_in_use(false);
  permits_[waiter] = std::move(permit);
}

void Limits::read_lost_places() {
  orphans_.read();
  book_.read();
}

Time Limits::poll() {
  const Time next = serve_gates();
  return std::min(next, book_.poll());
}

Time Limits::serve_gates() {
  if (gates_.empty()) return kNever;
  const Time now = context_.now();
  while (!written_off_.empty() && context_.check_expiry(written_off_.begin()->second->until_))
    written_off_.erase(written_off_.begin());
  if (now >= sweep_at_) {
    sweep_at_ = now + kSweepPeriod;
    std::erase_if(permits_, [&](const auto& it) { return places_wanted(it.first, it.second->gate_) == 0; });
  }
  while (!resting_.empty() && resting_.begin()->first <= now)
    put_in_line(*resting_.extract(resting_.begin()).mapped());
  for (const auto& rule : rules_) rule->opening = 0;
  Time next = kNever;
  std::erase_if(active_, [&](uint64_t key) {
    Gate& gate = gates_.at(key);
    next = std::min(next, serve(gate));
    if (gate.state == Gate::State::kAtTurn || gate.taken > 0 || gate.pool != nullptr) return false;
    if (gate.pace && gate.pace->is_reserving()) return false;
    if (now < gate.fund.wanted_until || gate.fund.size > 0) return false;
    if (gate.state == Gate::State::kEmpty) gates_.erase(key);
    return true;
  });
  for (const auto& rule : rules_) {
    for (size_t left = rule->line.size(); left > 0 && rule->opening < context_.options.most_opening_gates;
         --left) {
      if (rule->limit.concurrency > 0 && pools_.size() >= context_.options.most_bids) break;
      Gate& gate = *rule->line.front();
      rule->line.pop_front();
      gate.state = Gate::State::kAtTurn;
      active_.insert(gate.key);
      next = std::min(next, serve(gate));
    }
  }
  return std::min(next, resting_.empty() ? kNever : resting_.begin()->first);
}

Time Limits::rests_until() const {
  for (const auto& [key, gate] : gates_) {
    if (gate.state == Gate::State::kInLine || gate.state == Gate::State::kAtTurn) return {};
  }
  return resting_.empty() ? kNever : resting_.begin()->first;
}

void Limits::note_skip(Duration skip) {
  for (auto& [key, gate] : gates_) {
    if (gate.pace) gate.pace->note_skip(skip);
  }
  for (const auto& [until, gate] : std::exchange(resting_, {})) resting_.emplace(until - skip, gate);
}

Time Limits::serve(Gate& gate) {
  const Time now = context_.now();
  Time next = now + kPoolPeriod;
  update_pool(gate);
  if (gate.state == Gate::State::kAtTurn) {
    const uint32_t before = gate.taken;
    grant(gate);
    const Time paced = gate.pace ? gate.pace->next_change() : now;
    if (gate.wanted == 0 || (gate.taken > before && !gate.rule->line.empty())) {
      put_in_line(gate);
    } else if (paced > now + kShortestRest) {
      gate.state = Gate::State::kResting;
      resting_.emplace(paced, &gate);
    } else if (paced > now) {
      next = paced;
    }
    update_pool(gate);
  }
  set_starts_aside(gate);
  const bool is_asking =
      (gate.pace && gate.pace->is_reserving()) || (gate.pool != nullptr && gate.pool->is_asking());
  gate.rule->opening += gate.unused > 0 || is_asking ? 1 : 0;
  return next;
}

bool Limits::may_give_places(const Gate& gate) const {
  if (orphans_.is_reading() || book_.is_reading() || is_shut(gate.rule->limit, gate.key)) return false;
  if (context_.now() < gate.rule->opens_at) return false;
  return gate.rule->limit.concurrency == 0 || is_sure_of_places();
}

void Limits::begin_pace(Gate& gate) {
  const Rule& rule = *gate.rule;
  if (rule.limit.per_second == 0 || gate.pace) return;
  const auto tag_of = [](uint64_t key) { return text(wire::kDispatchersPrefix, pool_name(key)); };
  gate.pace.emplace(context_, tag_of(gate.key), rule.limit.per_second);
  for (const auto& [prefix, until] : rule.predecessors) {
    if (context_.now() < until) gate.pace->follow(tag_of(key_of(prefix, gate.name)), rule.opens_at);
  }
}

void Limits::grant(Gate& gate) {
  if (!may_give_places(gate)) return;
  begin_pace(gate);
  const uint32_t room = gate.rule->limit.concurrency > 0 ? gate.pool->room() : UINT32_MAX;
  while (gate.wanted > 0 && gate.taken < room) {
    // While the function is full, permits must not pile up and then be used together.
    if (gate.pace && gate.unused >= gate.pace->batch()) return;
    if (gate.pace && !gate.pace->has_due_start()) return reserve_starts(gate);
    const Waiter waiter = take_first(gate);
    const uint32_t places = std::min(places_wanted(waiter, gate), room - gate.taken);
    if (places == 0) continue;
    return_permit(
        waiter, std::make_unique<Permit>(gate, gate.pace ? gate.pace->take(places) : places, context_.now()));
    hooks_.on_admitted(waiter);
  }
}

void Limits::update_pool(Gate& gate) {
  const uint32_t concurrency = gate.rule->limit.concurrency;
  size_t demand = gate.taken + (gate.state == Gate::State::kAtTurn ? gate.wanted : 0);
  set_places_aside(gate, demand);
  demand += gate.fund.spare;
  if (gate.pool == nullptr) {
    if (concurrency == 0 || demand == 0) return;
    const std::string name = pool_name(gate.key);
    gate.pool =
        &pools_.try_emplace(name, context_.options.name, concurrency, Pool::Idle::kFreed).first->second;
    hooks_.on_new_pool(name, *gate.pool);
  }
  gate.pool->set_limit(concurrency - std::min<uint64_t>(concurrency, lost_places_at(gate)));
  gate.pool->set_demand(gate.taken, demand, context_.now());
  if (demand > 0 || gate.fund.size > 0 || !gate.pool->is_unused()) return;
  pools_.erase(pool_name(gate.key));
  gate.pool = nullptr;
}

}  // namespace metalog::dispatcher
