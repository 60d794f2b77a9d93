#include "server/storage/holds/bulk_reader.h"

#include <algorithm>

#include "common/base/check.h"

namespace metalog::storage {
namespace {

// Fetches that need the disk wait behind a wave, and a turn copies all of it.
constexpr uint64_t kWaveBytes = 512 * kKiB;
// An entry that lies far from the last one costs a block.
constexpr uint64_t kBlockBytes = 4 * kKiB;

}  // namespace

BulkReader::Request::Request(std::vector<Location> locations) : locations_(std::move(locations)) {
  std::ranges::sort(locations_, {}, &Location::position);
  size_t size_bytes = 0;
  for (const Location& location : locations_) size_bytes += location.size_bytes;
  places_.reserve(locations_.size());
  bytes_.reserve(size_bytes);
}

std::optional<Bytes> BulkReader::Request::find(Location location) const {
  CHECK(done());
  const auto found = std::ranges::lower_bound(locations_, location.position, {}, &Location::position);
  if (found == locations_.end() || found->position != location.position) return std::nullopt;
  const size_t place = places_[found - locations_.begin()];
  if (place == kDamaged) return std::nullopt;
  return Bytes(bytes_).substr(place, found->size_bytes);
}

bool BulkReader::Request::take_loaded(Log& log) {
  while (places_.size() < started_) {
    Bytes entry;
    const Lookup lookup = log.read(locations_[places_.size()], entry);
    if (lookup == Lookup::kWait) return false;
    places_.push_back(lookup == Lookup::kReady ? bytes_.size() : kDamaged);
    if (lookup == Lookup::kReady) bytes_ += entry;
  }
  return true;
}

std::shared_ptr<const BulkReader::Request> BulkReader::start(std::vector<Location> locations) {
  auto request = std::make_shared<Request>(std::move(locations));
  requests_.push_back(request);
  return request;
}

bool BulkReader::poll() {
  if (awaited_loads_ == log_.loads_finished()) return false;
  std::vector<std::shared_ptr<Request>> live;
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
  bool is_idle = take_loaded();
  if (is_idle) {
    start_wave(live);
    is_idle = take_loaded();
  }
  awaited_loads_ = is_idle ? std::nullopt : std::optional(log_.loads_finished());
  return is_idle || std::ranges::any_of(live, &Request::done);
}

// The lowest positions go first, so a request that comes late catches up, and then shares the others' blocks.
void BulkReader::start_wave(const std::vector<std::shared_ptr<Request>>& requests) {
  const auto next_position = [](const std::shared_ptr<Request>& request) {
    return request->started_ < request->locations_.size() ? request->locations_[request->started_].position
                                                          : UINT64_MAX;
  };
  for (uint64_t size_bytes = 0, last_position = 0; size_bytes < kWaveBytes;) {
    const auto lowest = std::ranges::min_element(requests, {}, next_position);
    if (lowest == requests.end() || next_position(*lowest) == UINT64_MAX) return;
    const Location location = (*lowest)->locations_[(*lowest)->started_++];
    log_.prefetch(location);
    log_.start_loading(location);
    const uint64_t distance = location.position - std::exchange(last_position, location.position);
    size_bytes += std::max<uint64_t>(location.size_bytes, std::min(distance, kBlockBytes));
  }
}

}  // namespace metalog::storage
