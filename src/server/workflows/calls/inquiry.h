// Finds out what has become of a call whose answer wasn't its handler's, or never came. A gateway gives the
// same status for a call that it has refused, for a function that has crashed, and for a run that goes on. So
// the workflow's history decides.
#pragma once

#include "server/workflows/limits/limited_calls.h"

namespace metalog::dispatcher {

class Inquiry {
 public:
  enum class Finding { kNotBegun, kCutShort, kFinished };

  struct Subject {
    std::string id;
    uint64_t number = 0;
    uint64_t time_ms = 0;
    Duration timeout{};
    uint64_t position = 0;  // Its run's records lie after this.
    uint64_t admitted = 0;  // As in Call, if it has places under a limit.
  };

  // For a call with places, `done` runs only once those are free: its functions have ended, and it can begin
  // no more. A run that has yet to begin keeps them until `revoke_at`. `done` may destroy this.
  // With `seems_done`, the answer was a success, which is all that a handler of 0.5.0 says when it is over.
  Inquiry(Context& context, Subject subject, bool seems_done, Time revoke_at,
          std::function<void(Finding)> done);

 private:
  void look_for_run();
  void look_at_places();
  void look_again(Duration delay);
  void on_calls(const LimitedCalls& calls);
  bool uses_places(const LimitedCalls& calls, bool is_believed) const;
  void finish(Finding finding) { std::exchange(done_, nullptr)(finding); }

  Context& context_;
  const Subject subject_;
  const bool seems_done_;
  const Time revoke_at_;
  std::function<void(Finding)> done_;
  bool was_idle_ = false;  // At the last look, its run had begun, and was using no place.
  Lifetime lifetime_;
};

}  // namespace metalog::dispatcher
