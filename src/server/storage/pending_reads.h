// The reads that a disk has yet to finish. A disk that is merely slow still ends its oldest read soon, so one
// that stays the oldest shows a hang, however many later ones finish.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

#include "common/base/check.h"

namespace metalog {

class PendingReads {
 public:
  using Id = uint64_t;

  Id begin() { return ids_.emplace_back(next_++); }
  void end(Id id) {
    const auto found = std::ranges::lower_bound(ids_, id);
    CHECK(found != ids_.end() && *found == id);
    ids_.erase(found);
  }

  size_t size() const { return ids_.size(); }
  std::optional<Id> oldest() const { return ids_.empty() ? std::nullopt : std::optional(ids_.front()); }

 private:
  std::deque<Id> ids_;  // Rising. Most end in about that order.
  Id next_ = 0;
};

}  // namespace metalog
