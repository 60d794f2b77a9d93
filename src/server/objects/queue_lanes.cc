#include "server/objects/queue_lanes.h"

#include <bit>

namespace metalog::objects {
namespace {

// Lanes are split at powers of two from here on, up to the longest delay.
constexpr uint64_t kLeastSplitMs = 1024;
constexpr size_t kMostLanes = 25;

uint64_t due_ms_of(const OpenJob& job) { return job.phase == OpenJob::Phase::kLeased ? 0 : job.ms; }

bool is_sound(const QueueLanes& value) {
  uint64_t least_ms = 0;
  for (const auto& [delays, jobs] : value.lanes) {
    if (!jobs.is_sound() || delays.least_ms != least_ms || delays.below_ms <= least_ms) return false;
    least_ms = delays.below_ms;
  }
  return least_ms == UINT64_MAX && value.lanes[0].delays.below_ms == 1 && value.lanes.size() <= kMostLanes;
}

}  // namespace

std::vector<Lane> unsplit_lanes() { return {Lane{{0, 1}}, Lane{{1, UINT64_MAX}}}; }

OpenJob* QueueLanes::find(uint64_t seq) {
  for (Lane& lane : lanes) {
    if (OpenJob* job = lane.jobs.find(seq)) return job;
  }
  return nullptr;
}

void QueueLanes::drop(uint64_t seq) {
  for (Lane& lane : lanes) lane.jobs.drop(seq);
}

uint64_t QueueLanes::first_needed() const {
  uint64_t first = UINT64_MAX;
  for (const Lane& lane : lanes) first = std::min(first, lane.jobs.first_needed());
  return first;
}

bool QueueLanes::split(size_t index, uint64_t newest_delay_ms) {
  auto& [delays, jobs] = lanes.at(index);
  // If most jobs outlast the newest, those like it would have only the few other places.
  const auto outlasts = [due_ms = due_ms_of(jobs.open.back())](const OpenJob& job) {
    return due_ms_of(job) > due_ms;
  };
  const bool is_short = 2 * std::ranges::count_if(jobs.open, outlasts) > std::ssize(jobs.open);
  uint64_t at_ms = std::bit_floor(std::min(newest_delay_ms, uint64_t{kMaxDelaySeconds} * 1000));
  if (is_short && 2 * at_ms < delays.below_ms) at_ms = std::max(2 * at_ms, kLeastSplitMs);
  if (at_ms < kLeastSplitMs || at_ms <= delays.least_ms || at_ms >= delays.below_ms) return false;
  const Lane shorter{{std::exchange(delays.least_ms, at_ms), at_ms}, {.cursor = jobs.cursor}};
  lanes.insert(lanes.begin() + static_cast<ptrdiff_t>(index), shorter);
  return true;
}

void QueueLanes::merge() {
  for (auto shorter = lanes.begin() + 1; shorter + 1 != lanes.end();) {
    auto& [delays, jobs] = shorter[1];
    const std::vector<OpenJob>& open = shorter->jobs.open;
    if (shorter->jobs.cursor != jobs.cursor || open.size() + jobs.open.size() > delays.most_open() / 2) {
      ++shorter;
      continue;
    }
    delays.least_ms = shorter->delays.least_ms;
    jobs.passed += shorter->jobs.passed;
    jobs.open.insert(jobs.open.end(), open.begin(), open.end());
    std::ranges::sort(jobs.open, {}, &OpenJob::seq);
    shorter = lanes.erase(shorter);
  }
}

std::string stored_form_of(const QueueLanes& value) {
  if (value.lanes.size() > 2) return encoded(value);
  return encoded(QueueValue{.prompt = value.lanes[0].jobs, .delayed = value.lanes[1].jobs});
}

template <>
Reply<QueueLanes> value_in<QueueLanes>(const Snapshot& snapshot) {
  std::optional<QueueLanes> value = QueueLanes();
  if (snapshot.value.starts_with(static_cast<char>(value->format))) {
    value = decode<QueueLanes>(snapshot.value);
  } else {
    const Reply<QueueValue> plain = value_in<QueueValue>(snapshot);
    if (!plain) return plain.error();
    value->lanes[0].jobs = plain->prompt;
    value->lanes[1].jobs = plain->delayed;
  }
  if (!value || !is_sound(*value)) return invalid(text("record ", snapshot.seq, " is malformed"));
  return std::move(*value);
}

}  // namespace metalog::objects
