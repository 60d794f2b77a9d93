// How much work of one kind an engine may have under way at each shard. Without a bound, an overload would
// queue in sockets, relays and logs, where it times out, is sent again and looks like a failure.
//
// A shard's credit shrinks while nearly all of its answers say that a loop on their way is congested, and
// grows otherwise: a queue that empties now and then is no overload. Delay alone counts only when it is
// gross: sending less cures no network that is merely slow. What has no credit waits here, where tenants take
// turns, and each one's clients do, and other shards' work passes it.
//
// Quick answers to a few requests say nothing about thousands. So, as in TCP's slow start, the number under
// way at most doubles in each round.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "common/actor/env.h"
#include "server/engine/slots.h"

namespace metalog::engine {

// A request's part of its shard's credit.
struct Loan {
  enum class State : uint8_t { kNone, kWaiting, kHeld };

  Time since;
  uint32_t cost = 0;
  State state = State::kNone;
};

class Credits {
 public:
  // Costs are in bytes. A request, a further record and a link each cost as much as so many.
  static constexpr size_t kRequestCost = 768;

  explicit Credits(const Env& env) : env_(env) {}

  // If it says no, the request waits, and `grant` names it later.
  [[nodiscard]] bool borrow(ShardId shard, Loan& loan, size_t cost, Address client, Token token) {
    if (loan.state != Loan::State::kNone) return loan.state == Loan::State::kHeld;
    if (shard >= accounts_.size()) accounts_.resize(shard + 1, {.credit = env_.tuning.most_credit_bytes});
    Account& account = accounts_[shard];
    loan.cost = static_cast<uint32_t>(cost);
    account.has_room() && account.lines.empty() ? lend(account, loan)
                                                : join_line(account, loan, client, token);
    return loan.state == Loan::State::kHeld;
  }
  // The request was answered.
  void repay(ShardId shard, Loan& loan, bool congested) {
    if (loan.state == Loan::State::kHeld) {
      Account& account = accounts_[shard];
      account.slow_less_quick += congested || has_queued(account, loan) ? 1 : -kWeightOfQuick;
      if (loan.since >= account.round_began) end_round(account);
    }
    cancel(shard, loan);
  }
  // It has ended, or waits for something that is no queue. The loan may be in any state.
  void cancel(ShardId shard, Loan& loan) {
    const Loan::State state = std::exchange(loan.state, Loan::State::kNone);
    if (state == Loan::State::kWaiting) --waiting_;
    if (state != Loan::State::kHeld) return;
    Account& account = accounts_[shard];
    CHECK(account.lent >= loan.cost && account.loans > 0);
    account.lent -= loan.cost;
    --account.loans;
    if (!account.lines.empty() && (freed_.empty() || freed_.back() != shard)) freed_.push_back(shard);
  }

  // Calls `start` for each request that has its loan now. T has a member `Loan loan`.
  template <class T, class Start>
  void grant(Slots<T>& slots, Start start) {
    const auto loan_of = [&](Token token) -> Loan* {
      T* request = slots.find(token);
      return request != nullptr && request->loan.state == Loan::State::kWaiting ? &request->loan : nullptr;
    };
    while (!freed_.empty()) {
      const ShardId shard = freed_.back();
      const Token token = next_in_line(accounts_[shard]);
      if (token == 0) freed_.pop_back();
      if (Loan* loan = loan_of(token)) {
        --waiting_;
        lend(accounts_[shard], *loan);
        start(*slots.find(token));
      }
    }
    // Behind a shard that is down, requests time out and leave their tokens behind.
    if (tokens_ > 2 * waiting_ + 1024) keep_only(loan_of);
  }

  size_t waiting() const { return waiting_; }

 private:
  static constexpr uint32_t kInitialWindow = 64;
  static constexpr size_t kLeastCredit = 4 * kRequestCost;
  static constexpr int kWeightOfQuick = 4;

  // A line for each key. They take turns, and none is empty.
  template <class Key, class Line>
  struct Lines {
    bool empty() const { return by_key.empty(); }
    Token take_next() {
      auto line = by_key.upper_bound(served);
      if (line == by_key.end()) line = by_key.begin();
      served = line->first;
      const Token token = take_next_of(line->second);
      if (line->second.empty()) by_key.erase(line);
      return token;
    }

    std::map<Key, Line> by_key;
    Key served{};
  };
  static Token take_next_of(auto& lines) { return lines.take_next(); }
  static Token take_next_of(std::deque<Token>& line);

  struct Account {
    bool has_room() const { return lent < credit && loans < window; }

    size_t credit = 0;
    size_t lent = 0;
    uint32_t window = kInitialWindow;
    uint32_t loans = 0;
    // A round ends when a request that began in it is answered.
    Time round_began;
    size_t most_lent = 0;
    uint32_t most_loans = 0;
    int slow_less_quick = 0;
    Duration distance = Duration::max();  // The time that a request takes without any queue.
    Lines<TenantId, Lines<Address, std::deque<Token>>> lines;
  };

  void lend(Account& account, Loan& loan) const {
    loan.since = env_.now;
    loan.state = Loan::State::kHeld;
    account.lent += loan.cost;
    account.most_lent = std::max(account.most_lent, account.lent);
    account.most_loans = std::max(account.most_loans, ++account.loans);
  }
  void join_line(Account& account, Loan& loan, Address client, Token token);
  void end_round(Account& account) const;
  // A link that is short of bandwidth has its queue where no loop sees it. If sending the least hasn't
  // shortened the way, it has simply become longer.
  bool has_queued(Account& account, const Loan& loan) const {
    const Duration took = env_.now - loan.since;
    const bool sent_least = account.credit == kLeastCredit && loan.since >= account.round_began;
    account.distance = sent_least ? took : std::min(account.distance, took);
    return took > 2 * account.distance + env_.tuning.tolerable_delay;
  }
  // Zero if there is none, or no credit for it.
  Token next_in_line(Account& account);
  void keep_only(const std::function<bool(Token)>& waits);

  const Env& env_;
  std::vector<Account> accounts_;
  std::vector<ShardId> freed_;  // They may have credit for a request that waits.
  size_t waiting_ = 0;
  size_t tokens_ = 0;
};

}  // namespace metalog::engine
