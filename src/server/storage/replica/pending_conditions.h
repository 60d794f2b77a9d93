// The conditions that a primary has found to hold, for as long as their appends aren't ordered.
#pragma once

#include <algorithm>
#include <boost/container/devector.hpp>

#include "common/base/types.h"

namespace metalog::storage {

class PendingConditions {
 public:
  // For the append that begins at `offset`. `ordered` is the length of the log's ordered part.
  void add(SeqNum last, Offset offset, Offset ordered) {
    while (!rising_.empty() && rising_.front().offset < ordered) rising_.pop_front();
    while (!rising_.empty() && rising_.back().last >= last) rising_.pop_back();
    rising_.push_back({last, offset});
  }
  bool has_one_below(SeqNum before, Offset ordered) const {
    const auto lowest = std::ranges::lower_bound(rising_, ordered, {}, &Condition::offset);
    return lowest != rising_.end() && lowest->last < before;
  }

 private:
  struct Condition {
    SeqNum last;
    Offset offset;
  };

  boost::container::devector<Condition> rising_;  // In both fields. A later and lower one stands for others.
};

}  // namespace metalog::storage
