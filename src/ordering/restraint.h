// How long an engine holds back before it goes past its relays. What is harmless for ten engines swamps the
// sequencers and replicas when hundreds do it at once. So the wait grows with their number, and is another
// for each of them. In a small cluster, and for other roles, it is zero.
#pragma once

#include <algorithm>

#include "actor/env.h"

namespace metalog {

class Restraint {
 public:
  explicit Restraint(Env& env)
      : for_each_engine_(role_of(env.self) == Role::kEngine ? env.random.between(2ms, 6ms) : Duration()) {}

  void set_relays(size_t count) { relays_ = count; }
  void set_engines_at_relay(uint32_t count) { engines_at_relay_ = std::max(count, kLeastAtRelay); }

  Duration wait() const {
    return for_each_engine_ * (std::clamp(relays_ * engines_at_relay_, kFew, kMost) - kFew);
  }

 private:
  static constexpr size_t kFew = 16;
  static constexpr size_t kMost = 1000;
  // Also the guess of an engine that has heard from no relay.
  static constexpr uint32_t kLeastAtRelay = 8;

  const Duration for_each_engine_;
  size_t relays_ = 0;
  uint32_t engines_at_relay_ = kLeastAtRelay;
};

}  // namespace metalog
