// Two processes under one name would take each other's connections in turn. So when a new boot arrives while
// an earlier one is connected, the earlier one is asked whether it still runs. The newcomer's repeated dials
// drive this, so it needs no timer.
#pragma once

#include <algorithm>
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
    if (asked_at_ != kNever && now - asked_at_ >= kPatience) return Verdict::kAdmit;
    if (known && asked_at_ != kNever) return Verdict::kWait;
    if (known && std::exchange(answered_, false)) return Verdict::kRefuse;
    answered_ = false;
    asked_at_ = std::min(asked_at_, now);
    return Verdict::kAsk;
  }

  // Whether this proves that two processes run.
  bool on_pong(BootId newcomer) {
    asked_at_ = kNever;
    return answered_ = newcomer == newcomer_;
  }

  const std::string& newcomers_host() const { return host_; }

 private:
  static constexpr Duration kPatience = 1s;

  BootId newcomer_{};
  std::string host_;
  Time asked_at_ = kNever;  // Of the oldest question that has no answer.
  bool answered_ = false;
};

}  // namespace metalog
