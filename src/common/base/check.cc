#include "common/base/check.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace metalog {

void check_failed(const char* condition, const char* file, int line) {
  // If the log's reader has stalled, the message would keep a broken process alive.
  alarm(2);
  std::fprintf(stderr, "%s:%d: CHECK failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace metalog
