// Moves the ID point up, one window behind the trim point, and forgets tags once it has passed them.
#pragma once

#include "server/sequencer/admin/declarations.h"
#include "server/sequencer/lifetime/forgetter.h"

namespace metalog {

class WindowKeeper {
 public:
  WindowKeeper(const AwakeClock& clock, raft::Raft& raft, const Declarations& declarations,
               Forgetter& forgetter, Duration window);

  // Proposes the trim at once, and its forgetting when the window allows. With no window the two come
  // together, and no other trim is proposed meanwhile.
  void trim(const entry::Trim& wanted);
  void poll() { trim({}); }

 private:
  void advance(SeqNum forget_wanted);

  const AwakeClock& clock_;
  raft::Raft& raft_;
  const Declarations& declarations_;
  Forgetter& forgetter_;
  const Duration own_window_;
  Duration led_;        // As IdWindow::led_ms.
  Duration tick_at_{};  // By that clock.
  Time advanced_at_;
  MetaIndex last_tick_;
  bool is_committed_ = false;  // That entry was, at `advanced_at_`.
};

}  // namespace metalog
