#include "server/storage/holds/bulk_reader.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

namespace metalog::storage {
namespace {

// Fetches that need the disk wait behind a wave of loads, and a turn copies all of it.
constexpr uint64_t kWaveBytes = 512 * kKiB;
constexpr uint64_t kJobBytes = 4 * kMiB;
// An entry that lies far from the last one costs a block.
constexpr uint64_t kBlockBytes = 4 * kKiB;

}  // namespace

BulkReader::Request::Request(std::span<const Location> locations) {
  size_t size_bytes = 0;
  for (const Location& location : locations) size_bytes += location.size_bytes;
  content_->bytes = std::make_unique_for_overwrite<char[]>(size_bytes);
  std::vector<Log::Copy>& copies = content_->copies;
  copies.reserve(locations.size());
  entries_.reserve(locations.size());
  for (char* to = content_->bytes.get(); const Location& location : locations) {
    copies.push_back({location, to});
    entries_.emplace_back(to, location.size_bytes);
    to += location.size_bytes;
  }
  boost::sort::pdqsort_branchless(copies.begin(), copies.end(), [](const Log::Copy& a, const Log::Copy& b) {
    return a.location.position < b.location.position;
  });
}

bool BulkReader::Request::take_loaded(Log& log) {
  for (; taken_ < started_; ++taken_) {
    const Log::Copy& copy = content_->copies[taken_];
    if (copy.is_done) continue;
    Bytes entry;
    const Lookup lookup = log.read(copy.location, entry);
    if (lookup == Lookup::kWait) return false;
    if (lookup == Lookup::kReady) {
      entry.copy(copy.to, entry.size());
    } else {
      const auto lies_before = [&](Bytes other) { return other.data() < copy.to; };
      std::ranges::partition_point(entries_, lies_before)->remove_suffix(copy.location.size_bytes);
    }
  }
  return true;
}

std::shared_ptr<const BulkReader::Request> BulkReader::start(std::span<const Location> locations) {
  auto request = std::make_shared<Request>(locations);
  requests_.push_back(request);
  return request;
}

std::shared_ptr<BulkReader::Intent> BulkReader::new_intent() {
  std::erase_if(intents_, [](const auto& intent) { return intent.expired(); });
  auto intent = std::make_shared<Intent>();
  intents_.push_back(intent);
  return intent;
}

bool BulkReader::poll(Time now) {
  if (has_job_ || awaited_loads_ == log_.loads_finished()) return false;
  Requests live;
  std::erase_if(requests_, [&](const std::weak_ptr<Request>& tracked) {
    const std::shared_ptr<Request> request = tracked.lock();
    if (!request || request->done()) return true;
    live.push_back(request);
    return false;
  });
  const auto take_loaded = [&] {
    bool all = true;
    for (const auto& request : live) all &= request->take_loaded(log_);
    return all;
  };
  const auto awaits_job = [](const auto& request) { return request->taken_ == request->offered_; };
  bool is_idle = take_loaded();
  if (is_idle) {
    for (const Log::Copy* copy : take_lowest(live, false)) {
      log_.prefetch(copy->location);
      log_.start_loading(copy->location);
    }
    is_idle = take_loaded();
  }
  const bool is_held_up = std::ranges::all_of(live, awaits_job) && !start_job(live, now);
  awaited_loads_ = is_idle ? std::nullopt : std::optional(log_.loads_finished());
  return (is_idle && !has_job_ && !is_held_up) || std::ranges::any_of(live, &Request::done);
}

bool BulkReader::start_job(const Requests& requests, Time now) {
  uint64_t horizon = UINT64_MAX;
  for (const auto& tracked : intents_) {
    if (const auto intent = tracked.lock(); intent && now < intent->until)
      horizon = std::min(horizon, intent->position);
  }
  const std::vector<Log::Copy*> copies = take_lowest(requests, true, horizon);
  std::vector<std::shared_ptr<Request::Content>> in_use;
  for (const auto& request : requests) in_use.push_back(request->content_);
  has_job_ = log_.start_copying(copies, [this, in_use] { has_job_ = false; });
  return !copies.empty();
}

// The lowest positions go first, so a request that comes late catches up, and then shares the others' blocks.
std::vector<Log::Copy*> BulkReader::take_lowest(const Requests& requests, bool is_for_job, uint64_t horizon) {
  const auto next = is_for_job ? &Request::offered_ : &Request::started_;
  const auto next_position = [&](Request& request) {
    const std::vector<Log::Copy>& copies = request.content_->copies;
    const size_t end = is_for_job ? copies.size() : request.offered_;
    size_t& at = request.*next;
    while (at < end && copies[at].is_done) ++at;
    return at < end ? copies[at].location.position : UINT64_MAX;
  };
  std::vector<uint64_t> positions;
  for (const auto& request : requests) positions.push_back(next_position(*request));
  std::vector<Log::Copy*> taken;
  for (uint64_t size_bytes = 0, last_position = 0; size_bytes < (is_for_job ? kJobBytes : kWaveBytes);) {
    const auto lowest = std::ranges::min_element(positions);
    if (lowest == positions.end() || *lowest >= horizon) break;
    Request& request = *requests[lowest - positions.begin()];
    const Location location = taken.emplace_back(&request.content_->copies[(request.*next)++])->location;
    *lowest = next_position(request);
    const uint64_t distance = location.position - std::exchange(last_position, location.position);
    size_bytes += std::max<uint64_t>(location.size_bytes, std::min(distance, kBlockBytes));
  }
  return taken;
}

}  // namespace metalog::storage
