#include "server/runtime/transfer.h"

#include <sys/uio.h>

#include "server/runtime/system.h"

namespace metalog {

void Transfer::advance(int64_t result) {
  if (result > 0) {
    offset += result;
    data += result;
    size_bytes -= result;
  } else if (result == 0) {
    error_number = kind == Kind::kRead ? ENODATA : EIO;
  } else if (result != -EINTR) {
    error_number = static_cast<int>(-result);
  }
}

void Transfer::run() {
  while (!finished()) {
    const iovec part{data, size_bytes};
    const auto at = static_cast<off_t>(offset);
    const ssize_t count = kind == Kind::kRead
                              ? preadv(fd, &part, 1, at)
                              : pwritev2(fd, &part, 1, at, kind == Kind::kDurableWrite ? RWF_DSYNC : 0);
    advance(count < 0 ? -errno : count);
  }
}

Status Transfer::status() const {
  if (error_number == 0) return {};
  if (error_number == ENODATA) return Failure{"can't read " + *path + ": it ends too soon", ENODATA};
  if (kind != Kind::kRead) return system_failure("can't write " + *path, error_number);
  Failure failure = system_failure("can't read " + *path, error_number);
  failure.file = path->substr(path->rfind('/') + 1);
  return failure;
}

}  // namespace metalog
