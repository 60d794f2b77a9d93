// Ways to draw from a Random.
#pragma once

#include <algorithm>
#include <bit>
#include <initializer_list>
#include <iterator>
#include <vector>

#include "common/base/random.h"

namespace metalog::sim {

template <class List>
auto& pick(Random& random, List&& list) {
  return *(std::begin(list) + static_cast<ptrdiff_t>(random.below(std::size(list))));
}

template <class T>
T one_of(Random& random, std::initializer_list<T> choices) {
  return pick(random, choices);
}

// Every order of magnitude between the two is about as likely. It uses no floating point, whose library
// functions differ between machines.
inline uint64_t any_scale(Random& random, uint64_t low, uint64_t high) {
  const uint64_t floor = low << random.below(std::bit_width(high / low));
  return floor + random.below(std::min(floor, high - floor + 1));
}

inline Duration any_scale(Random& random, Duration low, Duration high) {
  return Duration(any_scale(random, low.count(), high.count()));
}

// A choice among actions, with weights that are drawn once for a run. Leaving many of them out of a run
// altogether lets the others reach states that the full mix would keep disturbing.
template <class Action>
class Mix {
 public:
  void add(Action action, uint64_t weight) {
    if (weight > 0) choices_.emplace_back(total_ += weight, action);
  }
  void maybe_add(Random& random, Action action, uint64_t usual_weight) {
    add(action, usual_weight * one_of<uint64_t>(random, {0, 0, 1, 1, 4}));
  }
  bool empty() const { return choices_.empty(); }

  Action draw(Random& random) const {
    const uint64_t point = random.below(total_);
    return std::ranges::upper_bound(choices_, point, {}, &Choice::first)->second;
  }

 private:
  using Choice = std::pair<uint64_t, Action>;
  std::vector<Choice> choices_;
  uint64_t total_ = 0;
};

}  // namespace metalog::sim
