// Takes erased data out of the lives that no copier writes any more, until they expire. Its progress isn't
// saved, so each new copier makes one pass.
#pragma once

#include "server/backup/continuous/context.h"
#include "server/backup/continuous/task.h"

namespace metalog::backup {

class OldLivesSweep {
 public:
  explicit OldLivesSweep(Context& context) : context_(context) {}

  const std::string& problem() const { return task_.problem(); }
  uint64_t unswept_erasures() const;
  void poll();

 private:
  class Pass;

  Context& context_;
  Task task_{context_.env};
  std::shared_ptr<Pass> pass_;  // Only its job touches it.
  uint64_t goal_ = 0;
  std::optional<uint64_t> swept_;
  Time begin_at_{};
  bool has_old_lives_ = context_.life.number > 1;
};

}  // namespace metalog::backup
