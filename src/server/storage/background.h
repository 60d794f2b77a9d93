// The share of a storage loop's time that copies and passes may take. It shrinks to a floor while users wait,
// and grows while they don't. A wait for a core counts too, since the loop's own jobs may have taken that.
#pragma once

#include "common/base/types.h"

namespace metalog::storage {

class Background {
 public:
  enum class Users { kAbsent, kServed, kWaiting };

  // `is_moving`: some replica of the cluster is being copied to a new place, and the floor is higher.
  void begin_turn(Time now, Users users, bool is_moving);
  // It holds for a whole turn, so that the first to ask can't starve the others.
  bool may_work() const { return may_work_; }
  Time ready_at() const;

  void spend(Duration time);
  // A copy from a peer costs far more than it takes to receive, so it is charged by its size.
  void spend_on_copy(size_t size_bytes);
  // The log has grown by so much that a replica here has yet to copy. It must gain on that in any case.
  void earn_by_growth(size_t size_bytes);
  Duration spent() const { return spent_; }

 private:
  void earn(Duration time);
  void end_period(bool is_moving);

  double share_ = 1;
  Duration credit_{};
  bool may_work_ = true;
  Time now_;
  Time period_ends_;
  Duration users_waited_{};  // These three are of this period.
  bool had_users_ = false;
  bool has_worked_ = false;
  Duration spent_{};
};

}  // namespace metalog::storage
