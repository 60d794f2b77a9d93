// The held files of one loop, as bytes: it reads and writes them off the loop, and removes those that are no
// longer needed.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "common/wire/tag.h"
#include "server/storage/lookup.h"
#include "server/storage/pending_reads.h"

namespace metalog::storage {

struct HeldFileInfo {
  uint64_t number = 0;      // Zero until something is added.
  uint64_t size_bytes = 0;  // That are durable and indexed. The file may be longer.
  uint64_t live_bytes = 0;  // That were still needed when that was last counted.
};

struct HeldFileState : HeldFileInfo {
  uint64_t begin_bytes = 0;      // What lies below this is of no use,
  uint64_t discarded_bytes = 0;  // and below this takes no room.
  Time discard_at{};             // The next try. It is kNever during one.
};

// What held tags cost beyond the held files. It is estimated from samples.
struct HeldCost {
  uint64_t uncopied_bytes = 0;  // Of their records in the log.
  // What their copies and their releases will write besides, before either frees anything.
  uint64_t owed_bytes = 0;
};

std::string held_file_name(uint64_t number);

class HeldDisk {
 public:
  using Outcome = std::shared_ptr<const std::optional<Status>>;
  // A lookup that waits comes back for its loads whenever another has finished, so one that nobody has used
  // for this long is not awaited.
  static constexpr Duration kLoadLifetime = 2s;

  // Blocks. `capacity_bytes` is as in LogOptions, and `owed_on_disk` as in StorageOptions.
  HeldDisk(Env& env, uint64_t capacity_bytes, std::shared_ptr<std::atomic<uint64_t>> owed_on_disk = {});

  // A file isn't removed while its info is alive.
  void track(const std::shared_ptr<const HeldFileState>& file);
  // The sum of the replicas' estimates.
  const HeldCost& cost() const { return cost_; }
  // With what the disk's other loops owe, since they all draw on the same free space.
  uint64_t all_owed_bytes() const { return owed_on_disk_ ? owed_on_disk_->load() : cost_.owed_bytes; }
  void revise_estimate(const HeldCost& old, const HeldCost& fresh);
  // The bytes aren't checked, and stay until the next `poll`.
  Lookup read(const HeldFileInfo& file, Location location, Bytes& bytes);
  const PendingReads& pending_reads() const { return reads_; }
  uint64_t loads_finished() const { return loads_finished_; }
  // For a lookup that has done enough in this turn. It reads nothing, and finishes as a load does.
  Outcome start_pause();
  // They are durable once the outcome is a success. It is ENOSPC if less than `spare_bytes` would stay free.
  Outcome start_write(const std::shared_ptr<const HeldFileInfo>& file,
                      std::shared_ptr<const std::string> bytes, uint64_t spare_bytes);

  // True once all below the file's `begin_bytes` takes no room, for good. Until then, call it now and then.
  bool discard_front(const std::shared_ptr<HeldFileState>& file);

  // An orphan is a file that its replica has lost without having a newer one. It may have the last sound copy
  // of a record, so it doesn't count as unused. Every file is one from the boot until it is tracked.
  void add_orphan(uint64_t number) { orphans_.insert(number); }
  bool has_orphans() const { return !orphans_.empty(); }
  void give_up_orphans() { orphans_.clear(); }

  bool has_unused() const;
  // Call it while no checkpoint is running, with the files that the last one names.
  void remove_unused(std::span<const uint64_t> checkpointed);
  // Every file that it has now stays stale until it has been removed, or has lost all that it had.
  // `erased_tags` are the reason, if they are known.
  void mark_all_stale(std::optional<std::vector<TagKey>> erased_tags);
  const std::optional<std::vector<TagKey>>& erased_tags() const { return erased_tags_; }
  void mark_stale(uint64_t number) { stale_.insert(number); }
  void mark_fresh(uint64_t number) { stale_.erase(number); }
  bool is_stale(uint64_t number) const { return stale_.contains(number); }
  bool has_stale() const { return !stale_.empty(); }

  void count_spilled(uint64_t size_bytes) { spilled_bytes_ += size_bytes; }
  uint64_t live_bytes() const;
  // As of a moment ago. Very large until something is held.
  uint64_t free_bytes() const { return free_bytes_; }
  uint64_t freeable_bytes() const { return free_bytes_ + cached_bytes_; }
  // As Log::count_as_free.
  void count_as_free(uint64_t size_bytes) { cached_bytes_ = size_bytes; }
  // Whether held records, copied or not, and what they owe take half of the room that they share with the
  // log.
  bool is_crowded(uint64_t log_bytes) const;

  Time poll();
  void describe(Health& health) const;

 private:
  static constexpr uint64_t kUnmeasured = UINT64_MAX / 2;

  struct Load {
    Lookup state = Lookup::kWait;
    std::string bytes;
    Time used_at;
  };
  using Range = std::tuple<uint64_t, uint64_t, uint64_t>;  // A file's number, a position and a size.

  uint64_t sum(uint64_t HeldFileState::*field) const;
  uint64_t used_bytes() const {
    return sum(&HeldFileState::size_bytes) - sum(&HeldFileState::discarded_bytes);
  }
  bool is_unused(uint64_t number) const { return files_.at(number).expired() && !orphans_.contains(number); }
  void start_removal(uint64_t number);
  void start_load(const Range& range);
  void drop_loads();
  Time measure();

  Env& env_;
  const uint64_t capacity_bytes_;
  const std::shared_ptr<std::atomic<uint64_t>> owed_on_disk_;
  std::map<uint64_t, std::weak_ptr<const HeldFileState>> files_;
  std::set<uint64_t> orphans_;
  std::set<uint64_t> removing_;
  std::set<uint64_t> stale_;
  std::optional<std::vector<TagKey>> erased_tags_;
  HeldCost cost_;
  mutable Time roomy_until_{};
  std::map<Range, Load> loads_;
  size_t loaded_bytes_ = 0;
  PendingReads reads_;
  uint64_t loads_finished_ = 0;
  Time drop_at_{};
  uint64_t free_bytes_ = kUnmeasured;
  uint64_t cached_bytes_ = 0;
  Time measure_at_{};
  uint64_t written_bytes_ = 0;
  uint64_t spilled_bytes_ = 0;
};

}  // namespace metalog::storage
