// Finds how fast a function's platform takes calls, from its refusals. As in TCP, a window of
// open calls shrinks by a factor and grows by one, so the dispatchers end up with equal parts.
#pragma once

#include "common/base/types.h"

namespace metalog::dispatcher {

class Throttle {
 public:
  explicit Throttle(size_t limit) : limit_(static_cast<double>(limit)), window_(limit_) {}

  // How many calls may be open.
  size_t window(Time now) const { return now < paused_until_ ? 0 : static_cast<size_t>(grown(now)); }
  // When that next grows by itself.
  Time next_change(Time now) const;

  // It has refused every call for a while.
  bool is_down() const;

  // `still_open` leaves the refused call out.
  void on_refusal(Time now, size_t still_open);
  // After that, to leave room for the other dispatchers. Calls that went out together count once.
  void shrink(Time began, Time now);
  void on_other_answer();
  // An error that doesn't ask for fewer calls may come from one dead instance among many, and fewer calls
  // would then meet it as often. So it is tolerated while clearly fewer calls are open than the platform has
  // lately served together.
  void on_served_call(Time now, size_t open);
  bool tolerates_error(Time now, size_t still_open) const;
  // A platform that is only full serves the same workflows a little later. So if such errors have lasted for
  // a while and no retry has been served, they have another cause, which fewer calls won't mend.
  void on_error(Time now);
  void on_served_retry(Time now);
  bool may_be_full(Time now) const;
  // One dispatcher may lose every race for a gap, so another's served retries count too.
  bool has_proved_full(Time now) const { return now < proved_full_until_; }
  void on_others_proof() { errors_since_ = shut_out_since_ = kNever; }
  void pause_until(Time until) { paused_until_ = std::max(paused_until_, until); }
  void end_pause() { paused_until_ = {}; }

 private:
  double grown(Time now) const;

  double limit_;
  double window_;
  Time refused_at_{};
  Time shrunk_at_{};
  Time shut_out_since_ = kNever;
  Duration pause_{};
  size_t most_served_ = 0;
  Time most_served_at_{};
  Time served_at_{};
  Time errors_since_ = kNever;
  Time error_at_{};
  Time proved_full_until_{};
  Time paused_until_{};
};

}  // namespace metalog::dispatcher
