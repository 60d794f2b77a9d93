// The reads that a disk has yet to finish. A disk that is merely slow still ends its oldest read soon, so one
// that stays the oldest shows a hang, however many later ones finish.
#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "common/base/check.h"

namespace metalog {

class PendingReads {
 public:
  using Id = uint64_t;

  Id begin() { return *ids_.insert(ids_.end(), next_++); }
  void end(Id id) { CHECK(ids_.erase(id) == 1); }

  size_t size() const { return ids_.size(); }
  std::optional<Id> oldest() const { return ids_.empty() ? std::nullopt : std::optional(*ids_.begin()); }

 private:
  std::set<Id> ids_;
  Id next_ = 0;
};

}  // namespace metalog
