// OpenSSL and the resolver have locks of the whole process. Nobody would free one that a thread held at a
// fork, so the child could never connect.
#pragma once

#include "common/base/types.h"

namespace metalog::client {

// Keeps a stretch of a library's code and a fork apart: whichever comes second waits. None of the program's
// own code may run in the stretch.
class ForkDelay {
 public:
  // No wait is longer, so nothing can deadlock. A lookup that takes longer is waiting for a name server, and
  // holds no lock meanwhile.
  static constexpr Duration kLongest = 2s;

  ForkDelay();
  ForkDelay(const ForkDelay&) = delete;
  ~ForkDelay();
};

}  // namespace metalog::client
