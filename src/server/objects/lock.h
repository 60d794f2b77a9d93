// A lock with a lease. Its fencing number is as in ObjectTerms.
#pragma once

#include <variant>

#include "server/objects/ledger.h"

namespace metalog::objects {

inline constexpr Bytes kLockKind = "$lock/";

struct LockValue {
  // A lock is promised to a waiter of another engine, which has a moment to take it up.
  enum class Phase : uint8_t { kFree, kPromised, kHeld };

  uint8_t format = 1;
  Phase phase{};
  std::string holder;  // The ID of its call.
  uint64_t fence = 0;  // Zero in the granting record, which can't know its own number.
  uint32_t lease_ms = 0;
  uint64_t lease_id = 0;          // Each renewal draws another.
  std::vector<std::string> line;  // As in Line.
};

struct Acquire {
  std::string id;
  Milliseconds lease{};
};
struct Renew {
  uint64_t fence = 0;
  Milliseconds lease{};
};
struct Unlock {
  uint64_t fence = 0;
};
struct InspectLock {};
using LockRequest = std::variant<Acquire, Renew, Unlock, InspectLock>;

class Lock final : public Ledger<LockValue, LockRequest> {
 public:
  Lock(World& world, std::string name)
      : Ledger(world, kLockKind, std::move(name)), expiries_(world.lease_times.of(cell_.tag())) {}

 private:
  bool only_looks(const LockRequest& request) const override {
    return std::holds_alternative<InspectLock>(request);
  }
  uint64_t rank_of(const LockRequest& request) const override;
  Time observe(const LockValue& value) override;
  Task<Reply<Done>> reduce(LockValue& value, const Snapshot& snapshot, const Round& round) override;
  void take_back(const Answer& answer) override;

  void give_tickets(LockValue& value, const Round& acquirers);
  void end_expired_lease(LockValue& value);
  void serve_holder(LockValue& value, Waiter& waiter);
  void serve_line(LockValue& value, const Round& acquirers, uint64_t next_fence);
  void renew_lease(LockValue& value, Milliseconds lease);
  void begin_lease(LockValue& value, Milliseconds lease);

  const std::shared_ptr<Expiries> expiries_;
  std::map<std::string, uint64_t> tickets_;  // Of this object's waiters, by their IDs.
  uint64_t last_ticket_ = 0;
  uint64_t seen_lease_ = 0;
  unsigned promises_ = 0;     // In a row, with no holder seen between them.
  uint64_t granted_ = 0;      // The lease that began a holder's time in this round, if any.
  uint64_t undelivered_ = 0;  // Such a lease, whose caller had gone.
};

}  // namespace metalog::objects
