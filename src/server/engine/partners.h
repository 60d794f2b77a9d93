// Chooses the second relay that a request passes in a grid (see server/routing/grid.h). The engine judges a
// partner by the answers that come through it, so it also leaves one that is alive and can't reach the
// replicas. Relays only follow the route.
#pragma once

#include "common/actor/env.h"
#include "common/wire/shard.h"
#include "server/routing/grid.h"

namespace metalog::engine {

class Partners {
 public:
  // `replicas` judges the storage loops. What a partner has lost is not held against them.
  Partners(Env& env, PeerHealth& replicas) : env_(env), replicas_(replicas) {}

  // Call it when the members or the relay have changed.
  void lay_out(const State& state, Address relay);
  // True if it now uses other partners.
  [[nodiscard]] bool poll();

  // The partner for a request that is sent now, or zero. Each timeout tries the next.
  Address take(Address replica, unsigned timeouts) {
    return columns_.empty() ? Address() : take_in_grid(replica, timeouts);
  }
  // A partner that has been left, and is due a chance to show that it is back. Otherwise zero.
  Address take_suspect(Address replica);
  bool has_left_any() const { return has_left_any_; }
  void note_answer(const wire::Route& route) {
    if (!columns_.empty()) health_.answered(route.partner == Address() ? relay_ : route.partner, route.sent);
  }
  // Whether what was sent to this replica then went through a partner that has failed since.
  bool may_have_lost(Address replica, Time sent_at) const {
    return !columns_.empty() && sent_at <= columns_[grid_.column_of(replica)].left_at;
  }
  bool uses(Address partner) const;
  size_t suspects() const { return health_.suspects(); }

 private:
  struct Column {
    std::vector<Address> partners;
    size_t current = 0;  // Past the last, the engine's own relay writes to the replicas.
    Time left_at;
    Address just_left{};  // The fault may have been one replica's, so its first chance comes at once.
    std::vector<Address> loops;
  };

  Address take_in_grid(Address replica, unsigned timeouts);

  Env& env_;
  PeerHealth& replicas_;
  PeerHealth health_{env_.now, env_.tuning};
  Address relay_{};
  Grid grid_;
  std::vector<Column> columns_;  // Empty without a grid.
  bool has_left_any_ = false;
};

}  // namespace metalog::engine
