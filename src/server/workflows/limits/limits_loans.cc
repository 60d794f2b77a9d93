// Loans. A run that has to suspend for each limited step costs several times as much. So while a gate is far
// from full, calls get a place there before they ask for one. Nothing takes a loan back: unless its handler
// repays it, it stays taken until no step can be using it. That is why loans get at most half of a limit.
// journal/loans.md has the reasons.
#include <bit>

#include "server/workflows/limits/limits.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kLendingTime = 10s;  // After a run has named the limit.
constexpr Duration kRestAfterCrowding = 10s;
constexpr uint32_t kAnySteps = 1'000'000;

uint32_t less(uint32_t value, uint64_t part) { return value - std::min<uint64_t>(value, part); }

}  // namespace

Limits::Loan::Loan(Gate& gate, Bytes id, uint32_t starts, Expiry until)
    : permit_(gate, 1, {}), id_(id), starts_(starts), until_(until) {
  ++gate.fund.lent;
  gate.fund.starts -= starts;
  gate.fund.lent_starts += starts;
}

Limits::Loan::~Loan() {
  --permit_.gate_.fund.lent;
  permit_.gate_.fund.lent_starts -= starts_;
}

uint32_t Limits::Loan::steps() const { return starts_ > 0 ? starts_ : kAnySteps; }

// Nothing says beforehand which key a run will need.
bool Limits::want_loans(Bytes id, const LimitName& name, const TagHasher& hasher) {
  if (context_.version < kThirdClusterVersion) return false;
  const std::shared_ptr<Rule> rule = rule_for(id, name, hasher);
  if (!rule || rule->name_hash != name.whole) return false;
  Gate& gate = gate_for(rule, name, hasher);
  gate.fund.wanted_until = context_.now() + kLendingTime;
  active_.insert(gate.key);
  return true;
}

std::unique_ptr<Limits::Loan> Limits::lend(const Call& call, const LimitName& name, uint32_t steps) {
  const std::shared_ptr<Rule> rule = rule_for(call.id, name, hasher_);
  const auto found = rule ? gates_.find(key_of(rule->limit.prefix, name)) : gates_.end();
  if (found == gates_.end()) return nullptr;
  Gate& gate = found->second;
  // A call that was admitted would take two places, and such calls could use up all that can be spared.
  // So it borrows only if its function's runs have had further steps.
  if (call.places > 0 && (steps <= call.places || !gate.fund.is_ample)) return nullptr;
  const Duration timeout = call.function->timeout;
  const Expiry until{context_.now() + kTimeToBorrow + timeout, call.lent_until_ms() + timeout / 1ms};
  if (gate.fund.spare == 0 || !may_give_places(gate)) return nullptr;
  if (gate.fund.lent >= book_.allowance(gate.key, until.log_time_ms)) return nullptr;
  if (rule->limit.concurrency > 0 && (gate.pool == nullptr || gate.taken >= gate.pool->room()))
    return nullptr;
  const uint32_t starts = std::min(steps, gate.fund.starts);
  if (rule->limit.per_second > 0 && starts == 0) return nullptr;
  auto loan = std::make_unique<Loan>(gate, call.id, starts, until);
  update_pool(gate);
  return loan;
}

void Limits::repay(std::unique_ptr<Loan> loan, uint32_t steps) {
  loan->permit_.gate_.fund.starts += less(loan->starts_, steps);
}

void Limits::write_off(std::unique_ptr<Loan> loan) {
  const Time until = loan->until_.at;
  written_off_.emplace(until, std::move(loan));
}

bool Limits::is_lending(const Gate& gate) const {
  return !is_leaving_ && context_.now() < gate.fund.wanted_until && context_.now() >= gate.fund.rest_until;
}

// Loans leave a quarter of the places unwanted, so that demand can grow while they come back.
void Limits::set_places_aside(Gate& gate, size_t demand) {
  Fund& fund = gate.fund;
  const Time now = context_.now();
  if (now >= fund.wanted_until && fund.size == 0) return;
  const uint32_t concurrency = gate.rule->limit.concurrency;
  uint32_t most = UINT32_MAX;
  uint32_t unwanted = UINT32_MAX;
  if (concurrency > 0) {
    const uint32_t left = gate.pool != nullptr ? gate.pool->unwanted_by_others() : concurrency;
    if (left < demand) fund.rest_until = now + kRestAfterCrowding;
    most = less(concurrency / 2, book_.lost_places_at(gate.key)) / seats_;
    unwanted = less(left, demand + (concurrency + 3) / 4);
  }
  fund.most_lent.note(fund.lent, now);
  const uint32_t wish = is_lending(gate) ? std::min(std::bit_ceil(2 * fund.most_lent.value() + 2), most) : 0;
  fund.size = std::max(wish, fund.lent);
  fund.spare = std::min(fund.size - fund.lent, unwanted);
  fund.is_ample = unwanted > concurrency / 4;
  book_.set_wish(gate.key, fund.size);
}

// These starts may all be used at once, so they are a part of the burst that a rate allows.
uint32_t Limits::missing_starts(Gate& gate) {
  Fund& fund = gate.fund;
  const uint32_t most = gate.pace && is_lending(gate) ? less(gate.pace->batch() / 2, fund.lent_starts) : 0;
  fund.starts = std::min(fund.starts, most);
  return most - fund.starts;
}

void Limits::reserve_starts(Gate& gate) {
  const size_t wanted = gate.wanted + missing_starts(gate);
  const uint32_t most = std::max(less(gate.pace->batch(), gate.fund.starts + gate.fund.lent_starts), 1U);
  gate.pace->reserve(std::min<size_t>(wanted, most));
}

// The workflows that wait come first. Each reservation takes an append, so it lets the fund run down.
void Limits::set_starts_aside(Gate& gate) {
  if (is_lending(gate)) begin_pace(gate);
  const uint32_t missing = missing_starts(gate);
  if (missing == 0 || gate.wanted > 0) return;
  gate.fund.starts += gate.pace->take(missing);
  if (missing_starts(gate) >= std::max(gate.fund.starts, 1U)) reserve_starts(gate);
}

void Limits::stop_lending(std::function<void()> done) {
  is_leaving_ = true;
  for (const uint64_t key : active_) update_pool(gates_.at(key));
  book_.close(std::move(done));
}

}  // namespace metalog::dispatcher
