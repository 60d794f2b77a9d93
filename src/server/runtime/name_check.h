// Two processes under one name would take each other's connections in turn. So when a new boot arrives while
// an earlier one is connected, the earlier one is asked whether it still runs. The newcomer's repeated dials
// drive this, so it needs no timer.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "common/base/types.h"

namespace metalog {

class NameCheck {
 public:
  enum class Verdict {
    kAsk,     // Send the incumbent a Ping, and turn the newcomer away for now.
    kWait,    // Turn it away for now.
    kRefuse,  // The incumbent has answered since the newcomer began, so both run.
    kAdmit,   // The incumbent is silent.
  };

  Verdict on_arrival(BootId newcomer, const std::string& host, Time now) {
    const bool known = std::exchange(newcomer_, newcomer) == newcomer;
    host_ = host;
    const Duration step = std::min(now - std::exchange(arrived_at_, now), kLongestStep);
    if (silence_ && (*silence_ += step) >= kPatience) return Verdict::kAdmit;
    if (known && silence_) return Verdict::kWait;
    if (known && std::exchange(answered_, false)) return Verdict::kRefuse;
    answered_ = false;
    silence_ = silence_.value_or(Duration());
    return Verdict::kAsk;
  }

  // Whether this proves that two processes run.
  bool on_pong(BootId newcomer) {
    silence_.reset();
    return answered_ = newcomer == newcomer_;
  }

  const std::string& newcomers_host() const { return host_; }

 private:
  // If the incumbent or its host is gone, the question breaks the connection within a second. So this is the
  // wait for one that has stalled, and which would halt for good if it were displaced.
  static constexpr Duration kPatience = 10s;
  // Dials come more often, unless this node has stalled, and then the answer may be waiting unread.
  static constexpr Duration kLongestStep = 250ms;

  BootId newcomer_{};
  std::string host_;
  Time arrived_at_{};
  std::optional<Duration> silence_;  // Since the oldest question that has no answer.
  bool answered_ = false;
};

}  // namespace metalog
