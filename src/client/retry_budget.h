// How often a session may repeat calls that were refused as `overloaded`. If each went by its own timer, the
// repeats would grow with the overload. So answers earn them, and without any only a few go out.
// Blocking reads are exempt, since one that an engine has taken may bring no answer for an hour.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/types.h"

namespace metalog::client {

class RetryBudget {
 public:
  // A repeat that succeeds shows that there is room for more.
  void on_answer(bool was_repeated) { saved_ += was_repeated ? kPrice * 3 / 2 : kPrice / 10; }
  bool take(Time now) {
    saved_ = std::min(saved_ + (now - std::exchange(saved_until_, now)), kMostSaved);
    if (saved_ < kPrice) return false;
    saved_ -= kPrice;
    return true;
  }
  // When `take` succeeds again.
  Time next() const { return saved_until_ + kPrice - saved_; }

 private:
  // Savings are kept as time, which also earns them.
  static constexpr Duration kPrice = 20ms;
  static constexpr Duration kMostSaved = 500 * kPrice;

  Duration saved_ = kMostSaved;
  Time saved_until_;
};

}  // namespace metalog::client
