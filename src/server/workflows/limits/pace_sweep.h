// Releases the tags of slow rates whose reservations have run out, and the older records of the others. Only
// a walk through the held tags finds them, so it is seldom made.
#pragma once

#include "server/workflows/base/context.h"
#include "server/workflows/base/fan_out.h"

namespace metalog::dispatcher {

class PaceSweep {
 public:
  // One dispatcher is enough.
  PaceSweep(Context& context, std::function<bool()> is_in_charge);

  void set_limits(const std::vector<Limit>& limits);

 private:
  void rest();
  void list(const std::string& cursor);
  void check(const std::string& tag, const FanOut::Finish& finish);

  Context& context_;
  const std::function<bool()> is_in_charge_;
  bool has_slow_rate_ = false;
  bool may_find_any_ = true;
};

}  // namespace metalog::dispatcher
