#include "server/engine/credits.h"

#include <algorithm>

namespace metalog::engine {
namespace {

constexpr size_t kLeastCredit = 4 * Credits::kRequestCost;
constexpr int kWeightOfQuick = 4;

}  // namespace

bool Credits::borrow(ShardId shard, Loan& loan, size_t cost, Address client, Token token) {
  if (loan.state != Loan::State::kNone) return loan.state == Loan::State::kHeld;
  if (shard >= accounts_.size()) accounts_.resize(shard + 1, {.credit = env_.tuning.most_credit_bytes});
  Account& account = accounts_[shard];
  loan.cost = static_cast<uint32_t>(cost);
  if (account.has_room() && account.lines.empty()) {
    lend(account, loan);
    return true;
  }
  loan.state = Loan::State::kWaiting;
  account.lines[client].push_back(token);
  ++waiting_;
  ++tokens_;
  return false;
}

void Credits::lend(Account& account, Loan& loan) const {
  loan = {env_.now, loan.cost, Loan::State::kHeld};
  account.lent += loan.cost;
  account.most_lent = std::max(account.most_lent, account.lent);
  account.most_loans = std::max(account.most_loans, ++account.loans);
}

void Credits::repay(ShardId shard, Loan& loan, bool congested) {
  if (loan.state == Loan::State::kHeld) {
    Account& account = accounts_[shard];
    account.slow_less_quick += congested || has_queued(account, loan) ? 1 : -kWeightOfQuick;
    if (loan.since >= account.round_began) end_round(account);
  }
  cancel(shard, loan);
}

void Credits::cancel(ShardId shard, Loan& loan) {
  const Loan::State state = std::exchange(loan.state, Loan::State::kNone);
  waiting_ -= state == Loan::State::kWaiting ? 1 : 0;
  if (state != Loan::State::kHeld) return;
  Account& account = accounts_[shard];
  CHECK(account.lent >= loan.cost && account.loans > 0);
  account.lent -= loan.cost;
  --account.loans;
  if (!account.lines.empty() && (freed_.empty() || freed_.back() != shard)) freed_.push_back(shard);
}

void Credits::end_round(Account& account) const {
  if (account.slow_less_quick > 0) {
    account.credit = std::max(std::min(account.credit, account.most_lent) * 3 / 4, kLeastCredit);
  } else {
    account.credit = std::min(account.credit + account.credit / 4, env_.tuning.most_credit_bytes);
  }
  account.window = std::max(2 * std::exchange(account.most_loans, account.loans), kInitialWindow);
  account.round_began = env_.now;
  account.most_lent = account.lent;
  account.slow_less_quick = 0;
}

// A link that is short of bandwidth has its queue where no loop sees it. If sending the least hasn't
// shortened the way, it has simply become longer.
bool Credits::has_queued(Account& account, const Loan& loan) const {
  const Duration took = env_.now - loan.since;
  const bool sent_least = account.credit == kLeastCredit && loan.since >= account.round_began;
  account.distance = sent_least ? took : std::min(account.distance, took);
  return took > 2 * account.distance + env_.tuning.tolerable_delay;
}

Token Credits::next_in_line(Account& account) {
  if (account.lines.empty() || !account.has_room()) return 0;
  auto line = account.lines.upper_bound(account.served);
  if (line == account.lines.end()) line = account.lines.begin();
  account.served = line->first;
  const Token token = line->second.front();
  line->second.pop_front();
  if (line->second.empty()) account.lines.erase(line);
  --tokens_;
  return token;
}

void Credits::keep_only(const std::function<bool(Token)>& waits) {
  for (Account& account : accounts_) {
    for (auto& [client, line] : account.lines) tokens_ -= std::erase_if(line, std::not_fn(waits));
    std::erase_if(account.lines, [](const auto& line) { return line.second.empty(); });
  }
}

}  // namespace metalog::engine
