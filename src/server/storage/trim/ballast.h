// A file that only takes up room. A trim frees nothing until a checkpoint has been written, so if another
// program has taken the disk's last bytes, this file gives way for that checkpoint. A few empty files do the
// same for inodes.
#pragma once

#include <optional>

#include "common/actor/env.h"

namespace metalog::storage {

class Ballast {
 public:
  static constexpr const char* kFile = "ballast";

  explicit Ballast(Env& env) : env_(env) {}

  // Call one of these every turn. Each returns when to call it again.
  // It takes no more than half of the room, and tries again later for the rest.
  Time grow_to(uint64_t size_bytes, uint64_t limit_bytes);
  Time release();
  uint64_t size_bytes() const { return size_bytes_.value_or(0); }

 private:
  void make_empty_files();
  // The job returns the file's new size.
  Time start(std::function<Result<uint64_t>(Disk&)> job);

  Env& env_;
  std::optional<uint64_t> size_bytes_;  // Unknown at first, and after a failure.
  Time files_at_{};                     // When to make the empty files. It is kNever while they exist.
  bool running_ = false;
  Time start_at_{};
};

}  // namespace metalog::storage
