// Limits how many requests are sent again because they are late. When everything is slow, repeating all of
// them would keep it so.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace metalog::engine {

// Each new request earns a tenth of a repeat in each of two accounts. One pays for any late request, and soon
// forgets its savings. The other saves for seconds, to cover the loss of a node, and pays only for a request
// that looks lost.
class RepeatBudget {
 public:
  void earn(Time now) {
    fade(now);
    guesses_.credit += 0.1;
    losses_.credit += 0.1;
  }

  [[nodiscard]] bool spend(Time sent, Time now, bool looks_lost) {
    fade(now);
    const bool surely_lost = now - sent >= std::max(kSurelyLost, 2 * slowest_);
    return surely_lost || (looks_lost && losses_.spend()) || guesses_.spend();
  }

  // A request that was sent once took this long.
  void observe(Duration round_trip) { slowest_ = std::max(slowest_, round_trip); }

  // A repeat was answered and its original wasn't, so it added no load.
  void refund() { losses_.credit += 1; }

  // When a request that was refused a repeat should ask again.
  static Time next_try(Time sent, Time now) { return now + std::max<Duration>(4ms, (now - sent) / 4); }

  // A request looks lost only after this long, and with a sign that it isn't merely queueing.
  static constexpr Duration kLikelyLost = 100ms;

 private:
  static constexpr Duration kSurelyLost = 2s;
  // What an idle engine has, and how long it takes to get most of that back.
  static constexpr double kAtRest = 32;
  static constexpr Duration kRefill = 2s;

  struct Account {
    bool spend() {
      if (credit < 1) return false;
      credit -= 1;
      return true;
    }
    void fade(Duration elapsed) {
      credit = kAtRest + (credit - kAtRest) / (1 + elapsed / (1.0 * (credit > kAtRest ? memory : kRefill)));
    }

    Duration memory;
    double credit = kAtRest;
  };

  void fade(Time now) {
    if (now - faded_at_ < 1ms) return;
    guesses_.fade(now - faded_at_);
    losses_.fade(now - faded_at_);
    slowest_ -= std::min(slowest_, (now - faded_at_) / 2);
    faded_at_ = now;
  }

  Account guesses_{300ms};
  Account losses_{5s};
  Duration slowest_{};  // Lately.
  Time faded_at_;
};

}  // namespace metalog::engine
