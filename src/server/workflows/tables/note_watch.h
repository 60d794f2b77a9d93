// Finds the number of the newest note of any partition, so that a dispatcher can tell if another is behind.
#pragma once

#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

class NoteWatch {
 public:
  NoteWatch(Context& context, const std::vector<std::string>& note_tags);

  // Reads the next `most` partitions in turn, apart from those that it knows up to `tail`.
  void look(size_t most, uint64_t tail);
  uint64_t newest() const { return newest_; }

 private:
  struct Watched {
    std::string tag;
    uint64_t upto = 0;
    bool reading = false;
  };

  Context& context_;
  std::vector<Watched> watched_;
  size_t next_;
  uint64_t newest_ = 0;
};

}  // namespace metalog::dispatcher
