#include "server/storage/log/shared.h"

#include <cerrno>

#include "common/base/memory.h"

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

void Shared::give_back(Blocks blocks) {
  env.disk().start_job(
      [held = std::make_shared<Blocks>(std::move(blocks))] {
        return_pages(held->at(0), held->count() * kBlockBytes);
        *held = {};
      },
      [] {});
}

}  // namespace metalog::wal
