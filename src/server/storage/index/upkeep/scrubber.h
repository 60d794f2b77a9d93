// Slowly reads all the runs, over and over. Old markers are nowhere else on this disk, so damage to them
// has to be found while it can still be mended.
#pragma once

#include <functional>

#include "server/storage/index/files/run.h"

namespace metalog::tag_index {

class Scrubber {
 public:
  Scrubber(Env& env, Duration period, const Runs& runs, std::function<void(const Failure&)> on_damage);

  Time poll(const Runs& runs);

 private:
  // Moves to the next section, from the newest run to the oldest, so that new runs can't keep a pass from
  // ending. Null after a pass.
  std::shared_ptr<Run> advance(const Runs& runs);

  Env& env_;
  const Duration period_;
  const std::function<void(const Failure&)> on_damage_;
  uint64_t run_number_ = UINT64_MAX;
  size_t part_ = 0;
  size_t section_ = 0;
  Time due_at_{};
  bool reading_ = false;
};

}  // namespace metalog::tag_index
