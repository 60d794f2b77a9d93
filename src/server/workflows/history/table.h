// The workflows of one partition that haven't ended, and their timers. Most of them only wait, so each takes
// about 43 bytes beside its ID.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <memory>
#include <vector>

#include "common/base/buffer.h"
#include "common/wire/record.h"
#include "common/wire/table_piece.h"
#include "common/wire/tag.h"

namespace metalog::dispatcher {

inline constexpr size_t kPhases = static_cast<size_t>(Phase::kSelfRun) + 1;

// What this dispatcher is doing about it.
enum class Activity : uint8_t {
  kIdle,
  kQueued,
  kCalled,
  kSuspended,  // Since the call began, which is still open.
  kAnswered,   // The log has yet to show whether the answer is true.
  kDropping,   // It is lost.
  kPinning,    // It is being given a version.
};

// A function's queues, which take turns.
enum class Queue : uint8_t {
  kWoken,  // By a signal, a cancel or a child.
  kTimers,
  kStarts,
  kRetries,
  kAsked,     // By an operator's retry.
  kAdmitted,  // By a limit.
  kSuspects,
  kSpareSuspects,  // Their steps have attempts to spare, so they may be called beside each other.
};
inline constexpr size_t kQueues = static_cast<size_t>(Queue::kSpareSuspects) + 1;
constexpr bool has_suspects(Queue queue) { return queue >= Queue::kSuspects; }
// Its workflows may queue for hours.
constexpr bool is_slow(Queue queue) { return queue == Queue::kRetries || has_suspects(queue); }

Bytes name_of(Phase phase);

// Its ID follows it in memory, and the next workflow follows that without padding.
struct [[gnu::packed]] Workflow {
  static constexpr uint64_t kNoTime = (uint64_t{1} << 48) - 1;
  static constexpr uint32_t kNoPlace = UINT32_MAX;

  Bytes id() const { return {reinterpret_cast<const char*>(this + 1), static_cast<size_t>(id_bytes)}; }

  uint64_t due_ms : 48 = kNoTime;  // It is called once the log's time is past this. See Table::set_timer.
  uint64_t id_bytes : 8 = 0;
  Phase phase : 3 = Phase::kRunning;
  Activity activity : 3 = Activity::kIdle;
  uint8_t new_errors : 2 = 0;  // Those recorded since its failures last doubled.
  // Its start's number, which tells it from an earlier workflow of the same ID. Zero if that was erased
  // unread.
  uint64_t started : 48 = 0;
  uint32_t place = kNoPlace;        // Among the timers.
  uint16_t failures = 0;            // In a row.
  uint16_t error_hash = 0;          // Of the last error that was recorded.
  uint16_t call = 0;                // The end of its current call's number.
  Queue queue : 3 = Queue::kWoken;  // If it is queued, or has left that queue to get a permit.
  uint8_t refusals : 4 = 0;         // In a row.
  bool is_new : 1 = false;          // No run of it has suspended yet.
  uint32_t active_s = 0;            // It was active at this Unix time, and perhaps later.
};

inline constexpr size_t kMostLabels = 8;
using LabelHashes = std::array<uint32_t, kMostLabels>;  // Zeros follow the last.

// A table also has each schedule, under its tag, for the sake of its timer. It is in no count.
inline constexpr Bytes kSchedulesPrefix = "$workflows/schedules/";
constexpr bool is_schedule(Bytes tag) { return tag.starts_with(kSchedulesPrefix); }

class Table {
 public:
  // A workflow never moves. After it has ended, its handle may name another.
  using Handle = uint32_t;

  explicit Table(TagHasher hasher = {}) : hasher_(hasher) {}
  Table(const Table&) = delete;

  Workflow& at(Handle handle) const {
    const Chunk& chunk = chunks_[handle / kChunkRows];
    return *reinterpret_cast<Workflow*>(&chunk.bytes[handle % kChunkRows * chunk.row_bytes]);
  }
  std::optional<Handle> find(Bytes id) const { return find(hasher_(id)); }
  std::optional<Handle> find(const TagKey& key) const;
  // The one that is there, or a new one that is running.
  Handle add(Bytes id);
  void erase(Handle handle);
  void set_phase(Handle handle, Phase phase);
  void set_activity(Handle handle, Activity activity);
  // Those to tell if it is lost, packed as a record's further tags are. It is one, unless its start was
  // erased unread.
  Bytes parents(Handle handle) const;
  void set_parents(Handle handle, Bytes packed);
  // Fair keys and labels may be personal data, and no erasure reaches a saved table. So it has only hashes.
  const TagHasher& hasher() const { return hasher_; }
  // Zero if it has none.
  uint32_t fair_key(Handle handle) const;
  void set_fair_key(Handle handle, uint32_t hash);
  LabelHashes labels(Handle handle) const;
  void set_labels(Handle handle, const LabelHashes& hashes);
  const auto& labelled() const { return labels_; }
  // Empty if it has none yet.
  Bytes version(Handle handle) const;
  void set_version(Handle handle, Bytes version);
  // A run has left its next round to that version, which it may have been given long before.
  bool is_handed_on(Handle handle) const { return handed_on_.contains(handle); }
  void set_handed_on(Handle handle, bool is_so) {
    is_so ? void(handed_on_.insert(handle)) : void(handed_on_.erase(handle));
  }
  // Empty if it has none. It takes only a sound one.
  Bytes traceparent(Handle handle) const;
  void set_traceparent(Handle handle, Bytes value);
  // Null if it has none, or if the handle names no workflow.
  const LimitWait* limit_wait(Handle handle) const;
  bool has_limit_waits() const { return !limit_waits_.empty(); }
  void set_limit_wait(Handle handle, const std::optional<LimitWait>& wait);
  // Workflow::kNoTime removes it.
  void set_timer(Handle handle, uint64_t due_ms);
  uint64_t first_due_ms() const { return timers_.empty() ? Workflow::kNoTime : at(timers_[0]).due_ms; }
  // The workflow keeps its `due_ms`, so that a saved table still has it.
  Handle take_first_timer();
  // Undoes that, if it was taken.
  void restore_timer(Handle handle);
  // While the log's clock is ahead, it leaves outages out, so a timer then has an end by wall clocks too.
  // `set_timer` removes that.
  void set_wall_timer(Handle handle, uint64_t due_ms);
  std::optional<uint64_t> wall_timer(Handle handle) const;
  const auto& wall_timers() const { return wall_timers_; }

  // The first workflow at `from` or later. Whatever changes meanwhile, a walk meets all that were there
  // throughout.
  std::optional<Handle> first_from(Handle from) const;
  template <class Visit>
  void for_each(Visit visit) const {
    for (auto handle = first_from(0); handle; handle = first_from(*handle + 1)) visit(*handle);
  }

  size_t size() const { return by_key_.size(); }
  size_t count(Phase phase) const { return counts_.at(static_cast<size_t>(phase)); }
  // Those that aren't idle.
  size_t active() const { return active_; }
  size_t used_bytes() const { return used_bytes_ + parent_bytes_; }
  size_t memory_bytes() const;

 private:
  static constexpr size_t kTraceparentBytes = 55;
  static constexpr Handle kChunkRows = 64;
  static constexpr Handle kNoHandle = UINT32_MAX;

  // Workflows whose IDs are equally long. So a handle counts workflows and not bytes, and 32 bits are enough.
  struct Chunk {
    std::unique_ptr<char[]> bytes;
    size_t row_bytes = 0;
  };

  // Hashes and compares handles by their tags' keys, which is how the metalog names what it has erased.
  struct ByKey {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    using is_avalanching = void;  // NOLINT(readability-identifier-naming)
    TagKey key_of(Handle handle) const { return table->hasher_(table->at(handle).id()); }
    static TagKey key_of(const TagKey& key) { return key; }
    size_t operator()(const auto& key) const { return key_of(key).high; }
    bool operator()(Handle a, Handle b) const { return a == b; }
    bool operator()(const auto& a, const auto& b) const { return key_of(a) == key_of(b); }

    const Table* table = nullptr;
  };

  Handle allocate(size_t row_bytes);
  void free(Handle handle);
  void remove_timer(Workflow& workflow);
  // Puts a timer into the hole at `place`, or wherever it belongs from there.
  void sift(size_t place, Handle handle);

  const TagHasher hasher_;
  std::vector<Chunk> chunks_;
  std::vector<Handle> free_;  // By size: the first of a list that goes on through `place`.
  boost::unordered_flat_set<Handle, ByKey, ByKey> by_key_{0, ByKey{this}, ByKey{this}};
  std::vector<Handle> timers_;  // A binary heap.
  boost::unordered_flat_map<Handle, uint64_t> wall_timers_;
  boost::unordered_flat_map<Handle, std::string> parents_;
  boost::unordered_flat_map<Handle, uint32_t> fair_keys_;
  boost::unordered_flat_map<Handle, LabelHashes> labels_;
  boost::unordered_flat_map<Handle, LimitWait> limit_waits_;
  using VersionUses = std::map<std::string, size_t, std::less<>>;
  VersionUses version_uses_;
  boost::unordered_flat_map<Handle, VersionUses::iterator> versions_;
  boost::unordered_flat_set<Handle> handed_on_;
  boost::unordered_flat_map<Handle, std::array<char, kTraceparentBytes>> traceparents_;
  std::array<size_t, kPhases> counts_{};
  size_t active_ = 0;
  size_t allocated_bytes_ = 0;
  size_t parent_bytes_ = 0;
  size_t used_bytes_ = 0;
};

}  // namespace metalog::dispatcher
