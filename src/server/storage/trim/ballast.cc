#include "server/storage/trim/ballast.h"

#include <algorithm>

namespace metalog::storage {
namespace {

constexpr Duration kJobGap = 100ms;

}  // namespace

Time Ballast::grow_to(uint64_t size_bytes, uint64_t limit_bytes) {
  if (size_bytes_.value_or(0) >= std::min(size_bytes, limit_bytes)) return kNever;
  // It takes half as much again, so that a need that keeps rising makes few jobs.
  const uint64_t goal = std::min(size_bytes + size_bytes / 2, limit_bytes);
  return start([goal](Disk& disk, File& file) -> Result<uint64_t> {
    const Result<uint64_t> size = file.size();
    const Result<uint64_t> free = disk.free_bytes();
    if (!size || !free) return (size ? free : size).failure();
    const uint64_t grown = std::max(*size, std::min(goal, (*size + *free) / 2));
    if (Status status = grown > 0 ? file.allocate(grown) : Status(); !status) return status.failure();
    return grown;
  });
}

Time Ballast::release() {
  if (size_bytes_ == 0) return kNever;
  return start([](Disk& /*disk*/, File& file) -> Result<uint64_t> {
    if (Status status = file.resize(0); !status) return status.failure();
    return 0;
  });
}

// A disk that fails here fails the log too, which knows what to do about it.
Time Ballast::start(std::function<Result<uint64_t>(Disk&, File&)> job) {
  if (running_) return kNever;
  if (env_.now < start_at_) return start_at_;
  running_ = true;
  auto size = std::make_shared<std::optional<uint64_t>>();
  env_.disk().start_job(
      [&disk = env_.disk(), job = std::move(job), size] {
        const auto file = disk.open(Ballast::kFile, {.create = true});
        if (!file) return;
        if (const Result<uint64_t> result = job(disk, **file)) *size = *result;
      },
      [this, size] {
        running_ = false;
        size_bytes_ = *size;
        start_at_ = env_.now + kJobGap;
      });
  return kNever;
}

}  // namespace metalog::storage
