// The workflows of one partition that haven't ended, and their timers. Most of them only wait, so each takes
// about 40 bytes beside its ID.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/hash.h"
#include "common/wire/record.h"

namespace metalog::dispatcher {

// What a workflow's last note says. Saved tables have these values.
enum class Phase : uint8_t { kRunning, kWaiting, kRetrying, kEnded };
// What this dispatcher is doing about it.
enum class Activity : uint8_t { kIdle, kQueued, kCalled };

Bytes name_of(Phase phase);

// Its ID follows it in memory, and the next workflow follows that without padding.
struct [[gnu::packed]] Workflow {
  static constexpr uint64_t kNoTime = (uint64_t{1} << 48) - 1;
  static constexpr uint32_t kNoPlace = UINT32_MAX;

  Bytes id() const { return {reinterpret_cast<const char*>(this + 1), static_cast<size_t>(id_bytes)}; }

  uint64_t due_ms : 48 = kNoTime;  // It is called once the log's time is past this. See Table::set_timer.
  uint64_t id_bytes : 8 = 0;
  Phase phase : 4 = Phase::kRunning;
  Activity activity : 4 = Activity::kIdle;
  uint32_t place = kNoPlace;  // Among the timers.
  uint32_t started = 0;   // Tells it from an earlier workflow of the same ID: the end of its start's number.
  uint16_t failures = 0;  // In a row.
  uint16_t error_hash = 0;  // Of the last error that was recorded.
  uint16_t call = 0;        // The end of its current call's number.
};

class Table {
 public:
  // A workflow never moves. After it has ended, its handle may name another.
  using Handle = uint32_t;

  Table() = default;
  Table(const Table&) = delete;

  Workflow& at(Handle handle) const {
    return *reinterpret_cast<Workflow*>(&chunks_[handle / kChunkBytes][handle % kChunkBytes]);
  }
  std::optional<Handle> find(Bytes id) const;
  // The one that is there, or a new one that is running.
  Handle add(Bytes id);
  void erase(Handle handle);
  void set_phase(Handle handle, Phase phase);
  // Workflow::kNoTime removes it.
  void set_timer(Handle handle, uint64_t due_ms);
  uint64_t first_due_ms() const { return timers_.empty() ? Workflow::kNoTime : at(timers_[0]).due_ms; }
  // The workflow keeps its `due_ms`, so that a saved table still has it.
  Handle take_first_timer();
  // While the log's clock is ahead, it leaves outages out, so a timer then has an end by wall clocks too.
  // `set_timer` removes that.
  void set_wall_timer(Handle handle, uint64_t due_ms);
  std::optional<uint64_t> wall_timer(Handle handle) const;
  const auto& wall_timers() const { return wall_timers_; }

  // The first workflow at `from` or later. Whatever changes meanwhile, a walk meets all that were there
  // throughout.
  std::optional<Handle> first_from(Handle from) const;
  Handle after(Handle handle) const { return handle + size_for(at(handle).id_bytes); }
  template <class Visit>
  void for_each(Visit visit) const {
    for (auto handle = first_from(0); handle; handle = first_from(after(*handle))) visit(*handle);
  }

  size_t size() const { return by_id_.size(); }
  size_t count(Phase phase) const { return counts_.at(static_cast<size_t>(phase)); }
  size_t used_bytes() const { return used_bytes_; }
  size_t memory_bytes() const;

 private:
  static constexpr Handle kChunkBytes = 16 * kKiB;
  static constexpr Handle kNoHandle = UINT32_MAX;

  // Hashes and compares handles by their IDs.
  struct ById {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    using is_avalanching = void;  // NOLINT(readability-identifier-naming)
    Bytes id_of(Handle handle) const { return table->at(handle).id(); }
    static Bytes id_of(Bytes id) { return id; }
    size_t operator()(const auto& key) const { return hash64(id_of(key)); }
    bool operator()(const auto& a, const auto& b) const { return id_of(a) == id_of(b); }

    const Table* table = nullptr;
  };

  static constexpr Handle size_for(size_t id_bytes) { return sizeof(Workflow) + id_bytes; }
  Handle allocate(Handle size_bytes);
  void remove_timer(Workflow& workflow);
  // Puts a timer into the hole at `place`, or wherever it belongs from there.
  void sift(size_t place, Handle handle);

  std::vector<std::unique_ptr<char[]>> chunks_;
  std::vector<Handle> chunk_ends_;
  std::vector<Handle> free_;  // By size: the first of a list that goes on through `place`.
  boost::unordered_flat_set<Handle, ById, ById> by_id_{0, ById{this}, ById{this}};
  std::vector<Handle> timers_;  // A binary heap.
  boost::unordered_flat_map<Handle, uint64_t> wall_timers_;
  std::array<size_t, 3> counts_{};
  size_t used_bytes_ = 0;
};

}  // namespace metalog::dispatcher
