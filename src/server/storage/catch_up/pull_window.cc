#include "server/storage/catch_up/pull_window.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace metalog::storage {
namespace {

constexpr size_t kLeastWindowBytes = 512 * kKiB;
constexpr size_t kMostWindowBytes = 16 * kMiB;
constexpr size_t kLeastPageBytes = 256 * kKiB;
constexpr size_t kMostPageBytes = 2 * kMiB;
constexpr Duration kTolerableQueue = 4ms;
// A refill then takes a third of the time for which the log is kept, however busy the peers are.
constexpr uint64_t kTimesTheLogsGrowth = 4;
// A longer queue means that the way can't carry as much, and a larger window would only lengthen it.
constexpr Duration kLongestUsefulQueue = 40ms;
constexpr Duration kPeriod = 500ms;
constexpr Duration kForgottenAfter = 5s;

}  // namespace

size_t PullWindow::size_bytes() const {
  return std::clamp(std::max({spare_bytes_[0], spare_bytes_[1], needed_bytes_}), kLeastWindowBytes,
                    kMostWindowBytes);
}

std::optional<uint32_t> PullWindow::take_page(ShardId shard, Time now, Claim claim) {
  CHECK(!has_page(shard));
  if (std::ranges::find(waiting_, shard) == waiting_.end()) waiting_.push_back(shard);
  const bool is_next = claim == Claim::kUrgent || (claim == Claim::kInTurn && waiting_.front() == shard);
  if (!is_next || used_bytes_ >= size_bytes()) return std::nullopt;
  // A shard asks for one page at a time, while its last is being synced.
  const size_t part_bytes = size_bytes() / (waiting_.size() + asked_.size() + 1);
  const size_t page_bytes = std::clamp(part_bytes, kLeastPageBytes, kMostPageBytes);
  std::erase(waiting_, shard);
  asked_[shard] = {page_bytes, now, grown_bytes_, synced_bytes_};
  used_bytes_ += page_bytes;
  return page_bytes;
}

void PullWindow::on_written(ShardId shard, Address peer, size_t size_bytes, uint64_t position) {
  if (const auto page = asked_.find(shard); page != asked_.end() && size_bytes > 0) {
    const Page& asked = page->second;
    unsynced_.push_back({size_bytes, asked.asked_at, asked.grown_bytes, asked.synced_bytes, peer, position});
    used_bytes_ += size_bytes;
  }
  leave(shard);
}

void PullWindow::leave(ShardId shard) {
  if (!waiting_.empty()) std::erase(waiting_, shard);
  if (const auto page = asked_.extract(shard)) used_bytes_ -= page.mapped().size_bytes;
}

void PullWindow::poll(uint64_t durable_position, Time now) {
  for (; !unsynced_.empty() && unsynced_.front().position <= durable_position; unsynced_.pop_front()) {
    if (now - std::exchange(synced_at_, now) > kForgottenAfter) {
      shortest_rounds_.clear();
      spare_bytes_ = {};
      needed_bytes_ = 0;
    }
    if (now - period_began_ > kPeriod) {
      period_began_ = now;
      spare_bytes_ = {0, spare_bytes_[0]};
    }
    on_synced(unsynced_.front(), std::max<Duration>(now - unsynced_.front().asked_at, 1us));
  }
}

// A slow round may be due to others, and a smaller window would then help no one. So only the best counts.
void PullWindow::on_synced(const Page& page, Duration round) {
  synced_bytes_ += page.size_bytes;
  used_bytes_ -= page.size_bytes;
  Duration& shortest = shortest_rounds_.try_emplace(page.peer, round).first->second;
  shortest = std::min(shortest, round);
  const Duration tolerable = shortest + std::max(kTolerableQueue, shortest / 2);
  // A very short round may count pages that had come before it, so it allows only half as much again.
  const Duration took = std::max(round, tolerable * 2 / 3);
  const size_t spare_bytes = (synced_bytes_ - page.synced_bytes) * (tolerable / 1us) / (took / 1us);
  spare_bytes_[0] = std::max(spare_bytes_[0], spare_bytes);
  const Duration useful = std::min(round, shortest + kLongestUsefulQueue);
  const size_t needed_bytes =
      kTimesTheLogsGrowth * (grown_bytes_ - page.grown_bytes) * (useful / 1us) / (round / 1us);
  needed_bytes_ = (7 * needed_bytes_ + needed_bytes) / 8;
}

}  // namespace metalog::storage
