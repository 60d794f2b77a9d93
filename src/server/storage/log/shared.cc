#include "server/storage/log/shared.h"

#include <cerrno>

namespace metalog::wal {

void Shared::fail(const Failure& failure) {
  if (std::exchange(failed, true)) return;
  if (failure.error_number == EPROTO) return env.halt(failure.message);
  if (!failure.file.empty()) {
    bad_file = failure;
    return;
  }
  env.reboot(text("the log's disk failed: ", failure.message));
}

}  // namespace metalog::wal
