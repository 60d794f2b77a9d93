#include "server/storage/custody/returned_files.h"

#include <algorithm>

#include "server/storage/index/upkeep/job.h"
#include "server/storage/log/drafts.h"
#include "server/storage/log/format.h"

namespace metalog::storage {
namespace {

constexpr Duration kLookInterval = 1s;

}  // namespace

ReturnedFiles::ReturnedFiles(Env& env) : env_(env), at_boot_(env.disk().list()) {}

Time ReturnedFiles::poll() {
  if (!at_boot_) return kNever;
  if (env_.now < look_at_) return look_at_;
  const auto look = [&disk = env_.disk(), at_boot = *at_boot_]() -> Result<Sizes> {
    const auto names = disk.list();
    if (!names) return names.failure();
    Sizes sizes;
    for (const std::string& name : *names) {
      if (std::ranges::binary_search(at_boot, name) ||
          (name != wal::kDraftsFile && !wal::parse_file_name(name)))
        continue;
      const auto file = disk.open(name, {});
      const Result<uint64_t> size_bytes = file ? (*file)->size() : file.failure();
      if (size_bytes) sizes[name] = *size_bytes;
    }
    return sizes;
  };
  tag_index::start_job(env_.disk(), look, [this](const Result<Sizes>& sizes) {
    look_at_ = env_.now + kLookInterval;
    // One that is still being copied back would pass for damaged.
    if (sizes && std::exchange(returned_, *sizes) == *sizes && !sizes->empty())
      env_.reboot(text(sizes->begin()->first, " is back"));
  });
  return look_at_ = kNever;
}

}  // namespace metalog::storage
