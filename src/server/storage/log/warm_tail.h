// The newest part of the log as a boot found it, loaded back into memory in large reads. Whoever was at work
// before a crash resumes at once, and their records lie there, each in a block of its own. It takes only the
// memory that the writer's new segments don't use yet.
#pragma once

#include <vector>

#include "server/storage/log/shared.h"

namespace metalog::wal {

class WarmTail {
 public:
  explicit WarmTail(Shared& shared);

  // Null unless the block is loaded and sound. It stays until two polls have passed.
  const char* find(uint64_t block) const;
  // Only between turns.
  void clear();
  // Takes how much has been written since the boot.
  void poll(uint64_t written_bytes);
  void describe(Health& health) const;

 private:
  struct Contents {
    Blocks blocks;
    std::vector<bool> sound;
  };

  struct Piece {
    Segment segment;
    uint64_t first = 0;
    size_t count = 0;
    std::shared_ptr<Contents> contents;  // Null until it is loaded.
  };

  void load(size_t index);

  Shared& shared_;
  std::vector<Piece> pieces_;  // The newest first.
  uint64_t size_bytes_ = 0;
  size_t started_ = 0;
  size_t loading_ = 0;
  std::vector<std::shared_ptr<Contents>> leaving_;
};

}  // namespace metalog::wal
