// OpenSSL and the resolver have locks of the whole process. Nobody would free one that a thread held at a
// fork, so the child could never connect.
#pragma once

#include "common/base/types.h"

namespace metalog::client {

// Keeps a stretch of a library's code and a fork apart: whichever comes second waits. None of the program's
// own code may run in the stretch.
class ForkDelay {
 public:
  enum class Kind : uint8_t { kTls, kLookup };

  // No wait is longer, so nothing can deadlock. The resolver gives up on silent name servers sooner.
  static constexpr Duration kLongest = 2s;
  static constexpr Duration kLongestLookup = 60s;

  explicit ForkDelay(Kind kind = Kind::kTls);
  ForkDelay(const ForkDelay&) = delete;
  ~ForkDelay();

 private:
  const Kind kind_;
};

}  // namespace metalog::client
