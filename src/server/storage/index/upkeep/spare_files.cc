#include "server/storage/index/upkeep/spare_files.h"

#include "server/storage/index/upkeep/job.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kMaxSpares = 12;
constexpr Duration kBusyFor = 5s;
// These two follow the size of a generation. Larger runs go rarely.
constexpr uint64_t kBusyFlushesPerGeneration = 16;
constexpr uint64_t kLargestBytesPerPosting = 48;
// With less free, the room matters more.
constexpr uint64_t kLeastFreeBytes = 4096 * kMiB;
// Less freed memory is left to the allocator.
constexpr size_t kLeastReturnedBytes = 128 * kMiB;

// The next start removes whatever is left.
void remove_file(Disk& disk, uint64_t number) { static_cast<void>(disk.remove(run_name(number))); }

}  // namespace

void SpareFiles::on_flush(uint64_t postings) {
  if (postings * kBusyFlushesPerGeneration >= table_postings_) busy_until_ = env_.now + kBusyFor;
}

// Closing a large file and freeing its summaries takes a while, so the job holds the last reference.
void SpareFiles::retire(Runs runs) {
  const uint64_t largest_bytes =
      env_.now < busy_until_ ? round_up(table_postings_ * kLargestBytesPerPosting) : 0;
  start_job(
      env_.disk(),
      [&disk = env_.disk(), runs = std::move(runs), largest_bytes]() mutable {
        std::vector<Spare> kept;
        const Result<uint64_t> free = disk.free_bytes();
        size_t summary_bytes = 0;
        for (const auto& run : std::exchange(runs, {})) {
          summary_bytes += run->summary_bytes;
          const Result<uint64_t> size = run->file->size();
          if (free && *free >= kLeastFreeBytes && size && *size <= largest_bytes) {
            kept.push_back({run->info.number, *size});
          } else {
            remove_file(disk, run->info.number);
          }
        }
        if (summary_bytes >= kLeastReturnedBytes) return_free_memory();
        return kept;
      },
      [this](const std::vector<Spare>& kept) { spares_.insert(spares_.end(), kept.begin(), kept.end()); });
}

// The largest that wastes little.
uint64_t SpareFiles::take(uint64_t size_bytes) {
  const uint64_t most_bytes = 2 * size_bytes + round_up(table_postings_);
  const auto use = [&](const Spare& spare) { return spare.size_bytes <= most_bytes ? spare.size_bytes : 0; };
  const auto best = std::ranges::max_element(spares_, {}, use);
  // A small one is left for a small run.
  if (best == spares_.end() || use(*best) <= size_bytes / 4) return 0;
  const uint64_t number = best->number;
  spares_.erase(best);
  return number;
}

void SpareFiles::clear() {
  busy_until_ = {};
  remove_oldest(spares_.size());
}

Time SpareFiles::poll() {
  const size_t allowed = env_.now < busy_until_ ? kMaxSpares : 0;
  if (spares_.size() > allowed) remove_oldest(spares_.size() - allowed);
  return spares_.empty() ? kNever : busy_until_;
}

void SpareFiles::remove_oldest(size_t count) {
  for (; count > 0; --count, spares_.pop_front()) remove(spares_.front().number);
}

void SpareFiles::remove(uint64_t number) {
  env_.disk().start_job([&disk = env_.disk(), number] { remove_file(disk, number); }, [] {});
}

}  // namespace metalog::tag_index
