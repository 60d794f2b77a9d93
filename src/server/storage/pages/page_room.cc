#include "server/storage/pages/page_room.h"

#include <algorithm>

namespace metalog::storage {
namespace {

// A small log's pages are mostly the unused ends of files.
constexpr uint64_t kLeastStripes = 64;

uint64_t less(uint64_t bytes, uint64_t taken_bytes) { return bytes - std::min(bytes, taken_bytes); }

}  // namespace

PageRoom::~PageRoom() {
  if (options_.disk_bytes) *options_.disk_bytes -= size_bytes_;
}

void PageRoom::on_measured(uint64_t free_bytes) {
  with_log_bytes_ = free_bytes + log_.stored_bytes();
  held_bytes_ = held_disk_.live_bytes();
}

// They stay clear of the last room, in which the log stops recycling and tenants are rationed.
uint64_t PageRoom::limit_bytes() const {
  if (!with_log_bytes_ || log_.full()) return 0;
  const uint64_t stored_bytes = log_.stored_bytes();
  uint64_t free_bytes =
      less(*with_log_bytes_, stored_bytes + 2 * log_.reserve_bytes() + *with_log_bytes_ / 16);
  if (capacity_bytes_ != 0)
    free_bytes =
        std::min(free_bytes, less(capacity_bytes_, stored_bytes + held_bytes_ + capacity_bytes_ / 8));
  const uint64_t useful_bytes = 2 * (stored_bytes + held_bytes_) + kLeastStripes * options_.stripe_bytes;
  return std::min({free_bytes / 4 * 3, useful_bytes, options_.most_bytes});
}

void PageRoom::note_size(uint64_t size_bytes) {
  const uint64_t growth = size_bytes - std::exchange(size_bytes_, size_bytes);
  const uint64_t all_bytes = options_.disk_bytes ? (*options_.disk_bytes += growth) : size_bytes;
  log_.count_as_free(all_bytes);
  held_disk_.count_as_free(all_bytes);
}

}  // namespace metalog::storage
