#include "server/workflows/table.h"

#include "common/base/check.h"

namespace metalog::dispatcher {

static_assert(sizeof(Workflow) == 22);

Bytes name_of(Phase phase) {
  constexpr std::array<Bytes, 4> kNames{"running", "waiting", "retrying", "ended"};
  return kNames.at(static_cast<size_t>(phase));
}

std::optional<Table::Handle> Table::find(Bytes id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? std::nullopt : std::optional(*found);
}

Table::Handle Table::add(Bytes id) {
  CHECK(id.size() <= kMaxTagBytes);
  if (const auto found = find(id)) return *found;
  const Handle handle = allocate(size_for(id.size()));
  auto* workflow = new (&at(handle)) Workflow{.id_bytes = id.size()};
  id.copy(reinterpret_cast<char*>(workflow + 1), id.size());
  by_id_.insert(handle);
  ++counts_.at(static_cast<size_t>(Phase::kRunning));
  return handle;
}

Table::Handle Table::allocate(Handle size_bytes) {
  used_bytes_ += size_bytes;
  if (size_bytes >= free_.size()) free_.resize(size_bytes + 1, kNoHandle);
  if (free_[size_bytes] != kNoHandle)
    return std::exchange(free_[size_bytes], Handle{at(free_[size_bytes]).place});
  if (chunks_.empty() || chunk_ends_.back() + size_bytes > chunks_.size() * kChunkBytes) {
    CHECK(chunks_.size() < kNoHandle / kChunkBytes);
    chunk_ends_.push_back(chunks_.size() * kChunkBytes);
    chunks_.push_back(std::make_unique_for_overwrite<char[]>(kChunkBytes));
  }
  return std::exchange(chunk_ends_.back(), chunk_ends_.back() + size_bytes);
}

void Table::erase(Handle handle) {
  Workflow& workflow = at(handle);
  CHECK(by_id_.erase(handle) == 1);
  set_timer(handle, Workflow::kNoTime);
  --counts_.at(static_cast<size_t>(workflow.phase));
  workflow.phase = Phase::kEnded;
  workflow.activity = Activity::kIdle;
  used_bytes_ -= size_for(workflow.id_bytes);
  workflow.place = std::exchange(free_[size_for(workflow.id_bytes)], handle);
}

void Table::set_phase(Handle handle, Phase phase) {
  --counts_.at(static_cast<size_t>(at(handle).phase));
  ++counts_.at(static_cast<size_t>(phase));
  at(handle).phase = phase;
}

void Table::set_timer(Handle handle, uint64_t due_ms) {
  Workflow& workflow = at(handle);
  remove_timer(workflow);
  wall_timers_.erase(handle);
  workflow.due_ms = std::min(due_ms, Workflow::kNoTime);
  if (workflow.due_ms == Workflow::kNoTime) return;
  timers_.push_back(handle);
  sift(timers_.size() - 1, handle);
}

Table::Handle Table::take_first_timer() {
  const Handle first = timers_.at(0);
  remove_timer(at(first));
  return first;
}

void Table::set_wall_timer(Handle handle, uint64_t due_ms) {
  if (due_ms < Workflow::kNoTime) wall_timers_[handle] = due_ms;
}

std::optional<uint64_t> Table::wall_timer(Handle handle) const {
  const auto found = wall_timers_.find(handle);
  return found == wall_timers_.end() ? std::nullopt : std::optional(found->second);
}

void Table::remove_timer(Workflow& workflow) {
  const uint32_t place = workflow.place;
  if (place == Workflow::kNoPlace) return;
  workflow.place = Workflow::kNoPlace;
  const Handle last = timers_.back();
  timers_.pop_back();
  if (place < timers_.size()) sift(place, last);
}

void Table::sift(size_t place, Handle handle) {
  const auto due_at = [&](size_t other) -> uint64_t { return at(timers_[other]).due_ms; };
  const auto fill_from = [&](size_t other) {
    timers_[place] = timers_[other];
    at(timers_[place]).place = place;
    place = other;
  };
  const uint64_t due_ms = at(handle).due_ms;
  while (place > 0 && due_at((place - 1) / 2) > due_ms) fill_from((place - 1) / 2);
  for (size_t child = 2 * place + 1; child < timers_.size(); child = 2 * place + 1) {
    if (child + 1 < timers_.size() && due_at(child + 1) < due_at(child)) ++child;
    if (due_at(child) >= due_ms) break;
    fill_from(child);
  }
  timers_[place] = handle;
  at(handle).place = place;
}

std::optional<Table::Handle> Table::first_from(Handle from) const {
  while (from / kChunkBytes < chunks_.size()) {
    if (from >= chunk_ends_[from / kChunkBytes]) {
      from += kChunkBytes - from % kChunkBytes;
    } else if (at(from).phase == Phase::kEnded) {
      from = after(from);
    } else {
      return from;
    }
  }
  return std::nullopt;
}

size_t Table::memory_bytes() const {
  return chunks_.size() * kChunkBytes + by_id_.bucket_count() * (sizeof(Handle) + 1) +
         timers_.capacity() * sizeof(Handle);
}

}  // namespace metalog::dispatcher
