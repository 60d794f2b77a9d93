// Files that a loop goes on without. One may still have last copies, so it only gets another name until what
// it had is safe.
#pragma once

#include "common/actor/env.h"

namespace metalog::storage {

// It blocks, and is durable on success. The file need not exist.
Status give_up_file(Disk& disk, const std::string& name);

class GivenUpFiles {
 public:
  // Blocks.
  explicit GivenUpFiles(Env& env);

  bool any() const { return stage_ != Stage::kNone; }
  // Starts a job, unless one has been started.
  void remove();

 private:
  enum class Stage : uint8_t { kKept, kRemoving, kNone };

  Env& env_;
  Stage stage_ = Stage::kKept;
};

}  // namespace metalog::storage
