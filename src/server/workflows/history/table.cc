#include "server/workflows/history/table.h"

#include "common/base/check.h"

namespace metalog::dispatcher {

static_assert(sizeof(Workflow) == 29);

Bytes name_of(Phase phase) {
  constexpr std::array<Bytes, kPhases> kNames{"running", "waiting", "retrying", "lost", "ended", "running"};
  return kNames.at(static_cast<size_t>(phase));
}

LimitName LimitName::of(Bytes name, const TagHasher& hasher) {
  return {hasher(name).high, hasher(name.substr(0, name.find('/'))).high};
}

std::optional<Table::Handle> Table::find(const TagKey& key) const {
  const auto found = by_key_.find(key);
  return found == by_key_.end() ? std::nullopt : std::optional(*found);
}

Table::Handle Table::add(Bytes id) {
  CHECK(id.size() <= kMaxTagBytes);
  if (const auto found = find(id)) return *found;
  const Handle handle = allocate(sizeof(Workflow) + id.size());
  auto* workflow = new (&at(handle)) Workflow{.id_bytes = id.size()};
  id.copy(reinterpret_cast<char*>(workflow + 1), id.size());
  by_key_.insert(handle);
  if (!is_schedule(id)) ++counts_.at(static_cast<size_t>(Phase::kRunning));
  return handle;
}

Table::Handle Table::allocate(size_t row_bytes) {
  if (row_bytes >= free_.size()) free_.resize(row_bytes + 1, kNoHandle);
  if (free_[row_bytes] == kNoHandle) {
    // The machine's memory ends long before this: it would take some 400 GB for one shard's workflows.
    CHECK(chunks_.size() < kNoHandle / kChunkRows);
    chunks_.push_back({std::make_unique_for_overwrite<char[]>(kChunkRows * row_bytes), row_bytes});
    allocated_bytes_ += kChunkRows * row_bytes;
    for (Handle left = kChunkRows; left > 0; --left) free((chunks_.size() - 1) * kChunkRows + left - 1);
  }
  used_bytes_ += row_bytes;
  return std::exchange(free_[row_bytes], Handle{at(free_[row_bytes]).place});
}

void Table::free(Handle handle) {
  const Handle next = std::exchange(free_[chunks_[handle / kChunkRows].row_bytes], handle);
  new (&at(handle)) Workflow{.phase = Phase::kEnded, .place = next};
}

void Table::erase(Handle handle) {
  CHECK(by_key_.erase(handle) == 1);
  set_timer(handle, Workflow::kNoTime);
  set_activity(handle, Activity::kIdle);
  set_parents(handle, {});
  set_version(handle, {});
  handed_on_.erase(handle);
  traceparents_.erase(handle);
  fair_keys_.erase(handle);
  labels_.erase(handle);
  limit_waits_.erase(handle);
  if (!is_schedule(at(handle).id())) --counts_.at(static_cast<size_t>(at(handle).phase));
  used_bytes_ -= chunks_[handle / kChunkRows].row_bytes;
  free(handle);
}

void Table::set_activity(Handle handle, Activity activity) {
  active_ -= at(handle).activity == Activity::kIdle ? 0 : 1;
  active_ += activity == Activity::kIdle ? 0 : 1;
  at(handle).activity = activity;
}

Bytes Table::parents(Handle handle) const {
  const auto found = parents_.find(handle);
  return found == parents_.end() ? Bytes() : found->second;
}

void Table::set_parents(Handle handle, Bytes packed) {
  parent_bytes_ -= parents(handle).size();
  parent_bytes_ += packed.size();
  packed.empty() ? void(parents_.erase(handle)) : void(parents_[handle] = packed);
}

uint32_t Table::fair_key(Handle handle) const {
  const auto found = fair_keys_.find(handle);
  return found == fair_keys_.end() ? 0 : found->second;
}

void Table::set_fair_key(Handle handle, uint32_t hash) {
  hash == 0 ? void(fair_keys_.erase(handle)) : void(fair_keys_[handle] = hash);
}

LabelHashes Table::labels(Handle handle) const {
  const auto found = labels_.find(handle);
  return found == labels_.end() ? LabelHashes() : found->second;
}

void Table::set_labels(Handle handle, const LabelHashes& hashes) {
  hashes[0] == 0 ? void(labels_.erase(handle)) : void(labels_[handle] = hashes);
}

Bytes Table::version(Handle handle) const {
  const auto found = versions_.find(handle);
  return found == versions_.end() ? Bytes() : found->second->first;
}

void Table::set_version(Handle handle, Bytes version) {
  if (version == this->version(handle)) return;
  if (const auto old = versions_.find(handle); old != versions_.end()) {
    if (--old->second->second == 0) version_uses_.erase(old->second);
    versions_.erase(old);
  }
  if (!version.empty()) ++(versions_[handle] = version_uses_.emplace(version, 0).first)->second;
}

Bytes Table::traceparent(Handle handle) const {
  const auto found = traceparents_.find(handle);
  return found == traceparents_.end() ? Bytes() : Bytes(found->second.data(), kTraceparentBytes);
}

void Table::set_traceparent(Handle handle, Bytes value) {
  if (value.empty()) return void(traceparents_.erase(handle));
  CHECK(value.size() == kTraceparentBytes);
  value.copy(traceparents_[handle].data(), kTraceparentBytes);
}

const LimitWait* Table::limit_wait(Handle handle) const {
  const auto found = limit_waits_.find(handle);
  return found == limit_waits_.end() ? nullptr : &found->second;
}

void Table::set_limit_wait(Handle handle, const std::optional<LimitWait>& wait) {
  wait ? void(limit_waits_[handle] = *wait) : void(limit_waits_.erase(handle));
}

void Table::set_phase(Handle handle, Phase phase) {
  if (!is_schedule(at(handle).id())) {
    --counts_.at(static_cast<size_t>(at(handle).phase));
    ++counts_.at(static_cast<size_t>(phase));
  }
  at(handle).phase = phase;
}

void Table::set_timer(Handle handle, uint64_t due_ms) {
  Workflow& workflow = at(handle);
  remove_timer(workflow);
  wall_timers_.erase(handle);
  workflow.due_ms = std::min(due_ms, Workflow::kNoTime);
  restore_timer(handle);
}

void Table::restore_timer(Handle handle) {
  if (at(handle).due_ms == Workflow::kNoTime || at(handle).place != Workflow::kNoPlace) return;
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
  for (; from / kChunkRows < chunks_.size(); ++from) {
    if (at(from).phase != Phase::kEnded) return from;
  }
  return std::nullopt;
}

size_t Table::memory_bytes() const {
  return allocated_bytes_ + chunks_.capacity() * sizeof(Chunk) + parent_bytes_ +
         parents_.bucket_count() * sizeof(decltype(parents_)::value_type) +
         fair_keys_.bucket_count() * sizeof(decltype(fair_keys_)::value_type) +
         labels_.bucket_count() * sizeof(decltype(labels_)::value_type) +
         limit_waits_.bucket_count() * sizeof(decltype(limit_waits_)::value_type) +
         versions_.bucket_count() * sizeof(decltype(versions_)::value_type) +
         traceparents_.bucket_count() * sizeof(decltype(traceparents_)::value_type) +
         by_key_.bucket_count() * (sizeof(Handle) + 1) + timers_.capacity() * sizeof(Handle);
}

}  // namespace metalog::dispatcher
