// The workflows of one function whose calls got no answer of the handler's own. Their runs may go on, and a
// later run that meets a cancel must know, or it would compensate for a step that has yet to take effect.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog::dispatcher {

class UnansweredCalls {
 public:
  // `until` must never go back.
  void add(const std::string& id, Time until) { in_order_.emplace_back(id, until_[id] = until); }

  // When the last of them can be taken to have ended. It may be in the past.
  Time end_of(Bytes id) const {
    const auto found = until_.find(id);
    return found == until_.end() ? Time() : found->second;
  }

  void expire(Time now) {
    for (; !in_order_.empty() && in_order_.front().second <= now; in_order_.pop_front()) {
      if (end_of(in_order_.front().first) <= now) until_.erase(in_order_.front().first);
    }
  }

 private:
  std::map<std::string, Time, std::less<>> until_;
  std::deque<std::pair<std::string, Time>> in_order_;
};

}  // namespace metalog::dispatcher
