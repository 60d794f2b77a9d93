// Admits the workflows whose next step has a limit. Each name under a limit has a *gate*, at which they wait.
// A gate gets places from a pool that all dispatchers share, and its starts from a pace.
// limits_loans.cc has the places that calls get before they ask.
#pragma once

#include <set>

#include "server/workflows/base/fair_queue.h"
#include "server/workflows/base/recent_peak.h"
#include "server/workflows/limits/loan_book.h"
#include "server/workflows/limits/orphans.h"
#include "server/workflows/limits/pace.h"
#include "server/workflows/roster/pool.h"
#include "server/workflows/tables/partition.h"

namespace metalog::dispatcher {

class Limits {
  struct Gate;

 public:
  static constexpr Duration kLeastTimeToBegin = 1s;

  struct Waiter {
    auto operator<=>(const Waiter&) const = default;

    ShardId shard = 0;
    Table::Handle handle = 0;
  };

  // Its places are taken until it is destroyed, which must be before the limits are.
  class Permit {
   public:
    Permit(Gate& gate, uint32_t places, Time granted);
    Permit(const Permit&) = delete;
    ~Permit();

    uint32_t places() const { return places_; }
    // Of the gate that counts it by the limits of now.
    uint64_t gate_key() const { return gate_key_; }
    // How soon its steps must begin, if their limit has a rate.
    std::optional<Duration> time_to_begin() const;

   private:
    friend class Limits;
    void set_in_use(bool is_in_use);

    Gate& gate_;
    const uint32_t places_;
    const Time granted_;
    bool is_in_use_ = true;
    // At the gates that its workflow has come under since. A dispatcher may still go by any of those.
    std::map<uint64_t, std::unique_ptr<Permit>> followers_;
    uint64_t gate_key_;
  };

  // One place, and under a rate some starts. The same holds for it, but give it to `repay` or `write_off`.
  class Loan {
   public:
    Loan(Gate& gate, Bytes id, uint32_t starts, Expiry until);
    Loan(const Loan&) = delete;
    ~Loan();

    uint32_t steps() const;

   private:
    friend class Limits;

    Permit permit_;
    const std::string id_;  // Its workflow's.
    const uint32_t starts_;
    const Expiry until_;  // No step under it counts after this.
  };

  struct ShutGate {
    uint64_t key = 0;
    uint32_t concurrency = 0;
  };

  struct Hooks {
    std::function<bool(Waiter)> has_function;
    std::function<void(Waiter)> on_admitted;
    std::function<void(const std::string& name, Pool&)> on_new_pool;
    LoanBook::IsAlive is_alive;
  };

  Limits(Context& context, const Partitions& partitions, Pools& pools, Hooks hooks)
      : context_(context), partitions_(partitions), pools_(pools), hooks_(std::move(hooks)) {}

  // Afterwards, `admit` all waiting workflows again, and `follow` all open calls.
  void set(const std::vector<Limit>& limits);
  // Counts a call of that workflow under the limit that it has now, too.
  void follow(Permit& permit, Bytes id);
  void follow(Loan& loan) { follow(loan.permit_, loan.id_); }
  // Whether its last suspension names one that is in force.
  bool is_limited(Waiter waiter) const { return rule_for(waiter) != nullptr; }
  // For one that `is_limited`: whether it may be called now. If not, it waits for `on_admitted`.
  bool admit(Waiter waiter);
  // Null unless it has been admitted under a limit.
  std::unique_ptr<Permit> take_permit(Waiter waiter);
  void drop_permit(Waiter waiter) { permits_.erase(waiter); }
  // After a call that did nothing.
  void return_permit(Waiter waiter, std::unique_ptr<Permit> permit);
  // A run of that workflow has named the limit. False if no call can get a loan of it.
  bool want_loans(Bytes id, const LimitName& name, const TagHasher& hasher);
  // Null unless its gate has places to spare. Under a rate, it is for up to so many steps.
  std::unique_ptr<Loan> lend(const Call& call, const LimitName& name, uint32_t steps);
  // At most so many steps were called under it.
  void repay(std::unique_ptr<Loan> loan, uint32_t steps);
  void write_off(std::unique_ptr<Loan> loan);
  bool has_unpaid_loans() const { return !written_off_.empty(); }
  // The others will then leave only the places alone that are still lent.
  void stop_lending(std::function<void()> done);
  void set_seats(size_t seats) { seats_ = seats; }
  // Returns when to poll again.
  Time poll();
  // When a gate will next have something to do, by itself.
  Time rests_until() const;
  // The log's clock has skipped so much.
  void note_skip(Duration skip);
  size_t waiting() const { return waiting_; }
  Orphans& orphans() { return orphans_; }
  LoanBook& loan_book() { return book_; }
  // Call it whenever a dispatcher may have left. No gate gives a place meanwhile.
  void read_lost_places();
  // From then on this dispatcher may have lost its pools' places, and has no permits for them but those in
  // use.
  void set_sure_of_places(Time until);
  bool is_sure_of_places() const { return context_.now() < sure_until_; }
  // That pool's gate gives no permit until `open_all`. False if the pool is no limit's.
  bool shut(const std::string& pool);
  void shut_all() { are_all_shut_ = true; }
  void open_all() {
    shut_.clear();
    are_all_shut_ = false;
  }
  // The gate that this name has for that workflow, if it is shut.
  std::optional<ShutGate> shut_gate(Bytes id, const LimitName& name, const TagHasher& hasher) const;
  bool may_be_shut_for(Bytes id) const;

 private:
  struct Rule {
    Limit limit;
    mutable std::optional<uint64_t> name_hash;
    std::deque<Gate*> line;
    size_t opening = 0;  // Its gates that have had a turn, and whose calls have yet to begin.
    // It has taken workflows over from the limits of these prefixes, and their calls may be open until then.
    std::map<std::string, Time> predecessors;
    Time opens_at{};  // By then every dispatcher has counted its own among those.
  };

  // What a gate has for loans.
  struct Fund {
    Time wanted_until{};
    Time rest_until{};
    uint32_t size = 0;   // The places that the book is to allow,
    uint32_t lent = 0;   // those that are lent,
    uint32_t spare = 0;  // and those that it asks of the pool for further loans.
    RecentPeak most_lent;
    bool is_ample = false;  // At most half of the limit is wanted.
    uint32_t starts = 0;    // They are due, and not lent.
    uint32_t lent_starts = 0;
  };

  struct Gate {
    enum class State { kEmpty, kInLine, kAtTurn, kResting };

    uint64_t key = 0;
    LimitName name;
    std::shared_ptr<Rule> rule;
    State state = State::kEmpty;
    FairQueue<Waiter> queue;
    std::map<Waiter, uint32_t> members;  // Of the queue, with the places that they want.
    size_t wanted = 0;
    uint32_t taken = 0;   // The places of its permits,
    uint32_t unused = 0;  // and of those among them whose calls haven't begun.
    Pool* pool = nullptr;
    std::optional<Pace> pace;
    Fund fund;
  };

  static uint64_t key_of(Bytes prefix, const LimitName& name);
  Gate& gate_for(const std::shared_ptr<Rule>& rule, const LimitName& name, const TagHasher& hasher);
  void note_predecessors(const std::vector<std::shared_ptr<Rule>>& earlier);
  // Those of dispatchers that are gone.
  uint64_t lost_places_at(const Gate& gate) const;
  const Rule* rule_for(Waiter waiter) const;
  std::shared_ptr<Rule> rule_for(Bytes id, const LimitName& name, const TagHasher& hasher) const;
  bool is_shut(const Limit& limit, uint64_t gate) const;
  // Zero unless it could use a permit of that gate.
  uint32_t places_wanted(Waiter waiter, const Gate& gate) const;
  Waiter take_first(Gate& gate);
  void put_in_line(Gate& gate);
  // Returns when to serve it again.
  Time serve(Gate& gate);
  Time serve_gates();
  bool may_give_places(const Gate& gate) const;
  void begin_pace(Gate& gate);
  void grant(Gate& gate);
  void update_pool(Gate& gate);
  bool is_lending(const Gate& gate) const;
  void set_places_aside(Gate& gate, size_t demand);
  void set_starts_aside(Gate& gate);
  uint32_t missing_starts(Gate& gate);
  void reserve_starts(Gate& gate);

  Context& context_;
  const Partitions& partitions_;
  Pools& pools_;
  const Hooks hooks_;
  Orphans orphans_{context_};
  LoanBook book_{context_, hooks_.is_alive};
  TagHasher hasher_;
  std::vector<std::shared_ptr<Rule>> rules_;
  std::multimap<Time, Limit> removed_;  // By when their last calls are over.
  std::map<uint64_t, Gate> gates_;
  std::set<uint64_t> active_;   // The gates that have a turn, a permit or a pool.
  std::set<std::string> shut_;  // By their pools' names.
  std::multimap<Time, Gate*> resting_;
  std::map<Waiter, std::unique_ptr<Permit>> permits_;
  std::multimap<Time, std::unique_ptr<Loan>> written_off_;
  size_t waiting_ = 0;
  size_t seats_ = 1;
  Time sweep_at_{};
  Time sure_until_{};
  bool are_all_shut_ = false;
  bool is_leaving_ = false;
};

}  // namespace metalog::dispatcher
