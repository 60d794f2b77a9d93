#include "server/storage/pages/fresh_blocks.h"

#include <algorithm>

namespace metalog::storage {

void FreshBlocks::add(const PageFile& file, Bytes blocks, uint64_t purged, Time now) {
  if (loop_bytes_ + blocks.size() > most_bytes_) return;
  loop_bytes_ += blocks.size();
  size_bytes_ += blocks.size();
  // Each run takes a pull of its own.
  const auto before = std::ranges::find_if(
      runs_, [&](const Run& run) { return run.file_id == file.id && run.end() == file.size_bytes; });
  if (before != runs_.end() && file.size_bytes % stripe_bytes_ != 0) return void(before->blocks += blocks);
  runs_.push_back({file.id, file.size_bytes, std::string(blocks), purged, now});
}

std::optional<FreshBlocks::Run> FreshBlocks::take(const PageFile& file) {
  std::optional<Run> found;
  for (auto run = runs_.begin(); run != runs_.end();) {
    if (run->file_id != file.id || run->offset > file.size_bytes) {
      ++run;
      continue;
    }
    count_out(*run);
    if (run->end() > file.size_bytes) found = std::move(*run);
    run = runs_.erase(run);
  }
  return found;
}

void FreshBlocks::drop_before(Time time) {
  for (; !runs_.empty() && runs_.front().kept_at < time; runs_.pop_front()) count_out(runs_.front());
}

void FreshBlocks::count_out(const Run& run) {
  loop_bytes_ -= run.blocks.size();
  size_bytes_ -= run.blocks.size();
}

}  // namespace metalog::storage
