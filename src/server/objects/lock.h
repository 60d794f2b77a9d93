// A lock with a lease. Its fencing number is that of the record which granted it.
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
  std::vector<std::string> line;  // The waiters' IDs.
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
  Lock(World& world, std::string name) : Ledger(world, kLockKind, std::move(name)) {}

 private:
  bool only_looks(const LockRequest& request) const override {
    return std::holds_alternative<InspectLock>(request);
  }
  Time observe(const LockValue& value) override;
  Task<Reply<Done>> reduce(LockValue& value, const Snapshot& snapshot, const Round& round) override;

  void serve_holder(LockValue& value, Waiter& waiter);
  void serve_line(LockValue& value, const Round& acquirers);
  void begin_lease(LockValue& value, Milliseconds lease);

  uint64_t timed_lease_ = 0;
  Time expiry_ = kNever;
};

}  // namespace metalog::objects
