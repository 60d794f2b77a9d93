// Shares something that is scarce, such as connections or memory, among one thread's callers.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cmath>
#include <functional>
#include <map>

#include "common/actor/env.h"

namespace metalog::http {

// A tenant must leave some of the budget free, and past that can take from its own callers that have held
// theirs for long. Enough tenants would still fill it, so one that has next to nothing may take from the
// largest.
class Budget {
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  struct Options {
    size_t limit = 0;
    double held_for_each_free = INFINITY;  // As in `leaves_enough`.
    Duration patience{};                   // How long a reservation is safe from eviction.
    size_t assured = 0;  // Up to this much, a tenant may take from one that has over twice as much.
  };

  // One caller's part of a budget, which must outlive it.
  class Reservation : public Hook {
   public:
    // `evict` is called once the reservation has been taken away.
    explicit Reservation(std::function<void()> evict) : evict_(std::move(evict)) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { release(); }

    // Sets its size. Only growing can fail, and leaves it as it was, unless the budget or tenant is another.
    [[nodiscard]] bool take(Budget& budget, TenantId tenant, size_t size, Time now);
    void release();
    // It can't be evicted until it is renewed.
    void pin() { unlink(); }
    // Until it is renewed, only another tenant can evict it, and at any age.
    void offer();
    // Its age counts from now.
    void renew(Time now);

   private:
    friend class Budget;

    const std::function<void()> evict_;
    Budget* budget_ = nullptr;
    TenantId tenant_{};
    size_t size_ = 0;
    Time since_;
  };

  explicit Budget(const Options& options) : options_(options) {}

  // False if the tenant has no reservation but `spared` that may be evicted.
  bool evict_oldest(TenantId tenant, Time now, const Reservation* spared = nullptr);
  // Any thread may call it.
  size_t held() const { return held_; }

 private:
  struct Account {
    size_t held = 0;
    // Oldest first.
    boost::intrusive::list<Reservation, boost::intrusive::constant_time_size<false>> evictable, offered;
  };

  size_t held_by(TenantId tenant) const;
  bool has_room(TenantId tenant, size_t size) const;
  // Frees `size` at others' cost, if the tenant is assured of that much more.
  bool take_back(TenantId tenant, size_t size, Time now);

  const Options options_;
  std::map<TenantId, Account> accounts_;  // Each holds something.
  std::atomic<size_t> held_ = 0;
};

}  // namespace metalog::http
