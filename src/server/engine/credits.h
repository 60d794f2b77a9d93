// How much work of one kind an engine may have under way for each tenant at each shard. Without a bound, an
// overload would queue in sockets, relays and logs, where it times out, is sent again and looks like a
// failure.
//
// A credit shrinks while nearly all of its answers say that its tenant congests a loop on their way, and
// grows otherwise: a queue that empties now and then is no overload. Delay alone counts only when it is
// gross, and only against a heavy tenant: sending less cures no network that is merely slow. Quick answers to
// a few requests say nothing about thousands. So, as in TCP's slow start, the number under way at most
// doubles in each round.
//
// What has no credit waits here, where a tenant's clients take turns. A client whose requests wait for long
// is told to send fewer, and if they wait for much longer, its further ones are refused.
// If memory runs short, those that wait for a shard which answers nothing go back to their clients.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "common/actor/tenant_shares.h"
#include "common/base/round_robin.h"
#include "server/engine/slots.h"

namespace metalog::engine {

class Clients;

// One tenant's, with one shard.
struct Credit {
  struct Line : std::deque<Token> {
    Duration last_wait{};  // Of the request that left it last.
  };

  bool has_room() const { return lent < limit && loans < window; }

  TenantId tenant{};
  size_t limit = 0;
  size_t lent = 0;
  uint32_t window = 0;
  uint32_t loans = 0;
  // A round ends when a request that began in it is answered.
  Time round_began;
  size_t most_lent = 0;
  uint32_t most_loans = 0;
  int slow_less_quick = 0;
  Duration distance = Duration::max();  // The time that a request takes without any queue.
  RoundRobin<Address, Line> lines;
  // The lines have moved from the first time to the second. A wait for a shard that is down is no overload.
  Time moving_since;
  Time moved_at;
  Time silent_since;  // No answer has come since, though requests were under way.
};

// A request's part of a credit.
struct Loan {
  enum class State : uint8_t { kNone, kWaiting, kHeld };

  Credit* credit = nullptr;
  Time since;
  uint32_t cost = 0;
  State state = State::kNone;
};

class Credits {
 public:
  struct Borrower {
    TenantId tenant{};
    Address client{};
    Token token = 0;
    bool may_be_refused = false;
  };

  // Its requests go so many `ways` one after another, and meet a queue on each. With the patience of one way,
  // they would give way to plain requests until they had no credit left.
  Credits(const Env& env, Clients& clients, int ways = 1) : env_(env), clients_(clients), ways_(ways) {}

  // If it says no, the loan is waiting, and `grant` names the request later. Or else the request is refused.
  [[nodiscard]] bool borrow(ShardId shard, Loan& loan, size_t cost, const Borrower& borrower) {
    if (loan.state != Loan::State::kNone) return loan.state == Loan::State::kHeld;
    Credit* credit = shard < latest_.size() ? latest_[shard] : nullptr;
    if (credit == nullptr || credit->tenant != borrower.tenant) credit = &turn_to(borrower.tenant, shard);
    loan.credit = credit;
    loan.cost = static_cast<uint32_t>(cost);
    if (credit->loans == 0 && credit->lines.empty()) credit->silent_since = env_.now;
    credit->has_room() && credit->lines.empty() ? lend(loan) : join_line(loan, borrower);
    return loan.state == Loan::State::kHeld;
  }
  // The request was answered.
  void repay(Loan& loan, bool congested) {
    if (loan.state == Loan::State::kHeld) {
      loan.credit->silent_since = env_.now;
      loan.credit->slow_less_quick += congested || has_queued(loan) ? 1 : -kWeightOfQuick;
      if (loan.since >= loan.credit->round_began) end_round(*loan.credit, env_.now - loan.since);
    }
    cancel(loan);
  }
  // It has ended, or waits for something that is no queue. The loan may be in any state.
  void cancel(Loan& loan) {
    const Loan::State state = std::exchange(loan.state, Loan::State::kNone);
    if (state == Loan::State::kWaiting) --waiting_;
    if (state != Loan::State::kHeld) return;
    Credit& credit = *loan.credit;
    CHECK(credit.lent >= loan.cost && credit.loans > 0);
    credit.lent -= loan.cost;
    --credit.loans;
    if (!credit.lines.empty() && (freed_.empty() || freed_.back() != &credit)) freed_.push_back(&credit);
  }

  // Calls `start` for each request that has its loan now. T has a member `Loan loan`.
  template <class T, class Start>
  void grant(Slots<T>& slots, Start start) {
    const auto loan_of = [&](Token token) -> Loan* {
      T* request = slots.find(token);
      return request != nullptr && request->loan.state == Loan::State::kWaiting ? &request->loan : nullptr;
    };
    if (!freed_.empty()) {
      const LoanOf find_loan = loan_of;
      while (const Token token = lend_to_next(find_loan)) start(*slots.find(token));
    }
    // Behind a shard that is down, requests time out and leave their tokens behind.
    if (tokens_ > 2 * waiting_ + 1024 || credits_.size() >= prune_at_) prune(loan_of);
  }

  // Calls `end` for each request that keeps memory from others while it waits for a silent shard.
  template <class T, class End>
  void shed(Slots<T>& slots, End end) {
    if (waiting_ == 0) return;
    for (const Token token : stalled_tokens()) {
      if (T* request = slots.find(token); request != nullptr && request->loan.state == Loan::State::kWaiting)
        end(*request);
    }
  }

  size_t waiting() const { return waiting_; }

 private:
  using LoanOf = std::function<Loan*(Token)>;  // Null unless the request still waits.

  static constexpr uint32_t kInitialWindow = 64;
  static constexpr size_t kLeastCredit = 4 * kRequestCost;
  static constexpr int kWeightOfQuick = 4;
  static constexpr size_t kKeptCredits = 8192;
  static constexpr Duration kSheddingGap = 20ms;

  [[gnu::noinline]] Credit& turn_to(TenantId tenant, ShardId shard);
  void lend(Loan& loan) const {
    Credit& credit = *loan.credit;
    loan.since = env_.now;
    loan.state = Loan::State::kHeld;
    credit.lent += loan.cost;
    credit.most_lent = std::max(credit.most_lent, credit.lent);
    credit.most_loans = std::max(credit.most_loans, ++credit.loans);
  }
  [[gnu::noinline]] void join_line(Loan& loan, Borrower borrower);
  void end_round(Credit& credit, Duration round_trip) const;
  // A link that is short of bandwidth has its queue where no loop sees it. If sending the least hasn't
  // shortened the way, it has simply become longer.
  bool has_queued(const Loan& loan) const {
    Credit& credit = *loan.credit;
    const Duration took = env_.now - loan.since;
    const bool sent_least = credit.limit == kLeastCredit && loan.since >= credit.round_began;
    credit.distance = sent_least ? took : std::min(credit.distance, took);
    return took > 2 * credit.distance + ways_ * env_.tuning.tolerable_delay &&
           env_.shares->is_heavy(credit.tenant);
  }
  // Zero if no request waits that there is credit for.
  Token lend_to_next(const LoanOf& loan_of);
  Duration end_wait(const Loan& loan) const;
  std::vector<Token> stalled_tokens();
  void prune(const LoanOf& loan_of);

  const Env& env_;
  Clients& clients_;
  const int ways_;
  boost::unordered_flat_map<std::pair<TenantId, ShardId>, std::unique_ptr<Credit>> credits_;
  size_t prune_at_ = kKeptCredits;
  std::vector<Credit*> latest_;  // By shard, the one that was used last.
  std::vector<Credit*> freed_;   // They may have room for a request that waits.
  size_t waiting_ = 0;
  size_t tokens_ = 0;
  Time shed_at_;
};

}  // namespace metalog::engine
