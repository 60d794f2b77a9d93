// A boot reads the log's files only once. This notices one that is put back later, and then has the loop
// start again.
#pragma once

#include <map>

#include "common/actor/env.h"

namespace metalog::storage {

class ReturnedFiles {
 public:
  // Blocks.
  explicit ReturnedFiles(Env& env);

  // Only while the log is read-only. Returns when to call it again.
  Time poll();

 private:
  using Sizes = std::map<std::string, uint64_t>;

  Env& env_;
  const Result<std::vector<std::string>> at_boot_;
  Sizes returned_;
  Time look_at_{};  // It is kNever during a look.
};

}  // namespace metalog::storage
