#include "server/storage/trim/ballast.h"

#include <algorithm>

#include "server/storage/index/upkeep/job.h"

namespace metalog::storage {
namespace {

constexpr Duration kJobGap = 100ms;
constexpr Duration kEmptyFilesGap = 10s;
// For the checkpoint, held files, and the spare segments that the log makes as soon as it can.
constexpr int kEmptyFiles = 16;

std::string empty_file(int number) { return text(Ballast::kFile, '-', number); }

}  // namespace

Time Ballast::grow_to(uint64_t size_bytes, uint64_t limit_bytes) {
  if (!running_ && env_.now >= files_at_) make_empty_files();
  if (size_bytes_.value_or(0) >= std::min(size_bytes, limit_bytes)) return kNever;
  // It takes half as much again, so that a need that keeps rising makes few jobs.
  const uint64_t goal = std::min(size_bytes + size_bytes / 2, limit_bytes);
  return start([goal](Disk& disk) -> Result<uint64_t> {
    const auto file = disk.open(kFile, {.create = true});
    const Result<uint64_t> size = file ? (*file)->size() : file.failure();
    const Result<uint64_t> free = disk.free_bytes();
    if (!size || !free) return (size ? free : size).failure();
    const uint64_t grown = std::max(*size, std::min(goal, (*size + *free) / 2));
    if (Status status = grown > 0 ? (*file)->allocate(grown) : Status(); !status) return status.failure();
    return grown;
  });
}

void Ballast::make_empty_files() {
  running_ = true;
  tag_index::start_job(
      env_.disk(),
      [&disk = env_.disk()] {
        int made = 0;
        while (made < kEmptyFiles && disk.open(empty_file(made), {.create = true})) ++made;
        return made == kEmptyFiles;
      },
      [this](bool has_all) {
        running_ = false;
        files_at_ = has_all ? kNever : env_.now + kEmptyFilesGap;
      });
}

Time Ballast::release() {
  if (std::exchange(files_at_, {}) != Time{}) size_bytes_.reset();
  if (size_bytes_ == 0) return kNever;
  return start([](Disk& disk) -> Result<uint64_t> {
    for (int i = 0; i < kEmptyFiles; ++i) std::ignore = disk.remove(empty_file(i));
    const auto file = disk.open(kFile, {.create = true});
    if (Status status = file ? (*file)->resize(0) : file.failure(); !status) return status.failure();
    return 0;
  });
}

// A disk that fails here fails the log too, which knows what to do about it.
Time Ballast::start(std::function<Result<uint64_t>(Disk&)> job) {
  if (running_) return kNever;
  if (env_.now < start_at_) return start_at_;
  running_ = true;
  auto size = std::make_shared<std::optional<uint64_t>>();
  env_.disk().start_job(
      [&disk = env_.disk(), job = std::move(job), size] {
        if (const Result<uint64_t> result = job(disk)) *size = *result;
      },
      [this, size] {
        running_ = false;
        size_bytes_ = *size;
        start_at_ = env_.now + kJobGap;
      });
  return kNever;
}

}  // namespace metalog::storage
