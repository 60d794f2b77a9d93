// Each token has objects of its own, so hundreds may write one tag from one thread, and undo each other's
// rounds for good. So those that have lost a race try again one at a time.
#pragma once

#include <map>
#include <string>

#include "server/objects/task.h"
#include "server/objects/timers.h"

namespace metalog::objects {

class Turnstiles {
 public:
  using Pass = uint64_t;

  explicit Turnstiles(Timers& timers) : timers_(timers) {}

  // The lowest rank goes next, and equal ones go in order.
  Task<Pass> enter(const std::string& tag, uint64_t rank);
  // A pass also ends by itself, since its token may be waiting for a quota.
  void leave(const std::string& tag, Pass pass);

 private:
  struct Turnstile {
    Pass pass = 0;
    Timers::Timer expiry;
    std::multimap<uint64_t, std::function<void(Pass)>> waiting;
  };

  void leave_at(Time time, const std::string& tag, Turnstile& turnstile);

  Timers& timers_;
  std::map<std::string, Turnstile> by_tag_;
  Pass last_pass_ = 0;
};

}  // namespace metalog::objects
