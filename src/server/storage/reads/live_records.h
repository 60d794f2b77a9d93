// Keeps the records of tags that are still in use in memory, after the log's newest part has moved past them.
// A long workflow's records lie far apart, so each of its replays would otherwise read a block for each.
// After a crash they all resume at once, so a boot loads what was here before.
#pragma once

#include <boost/container/deque.hpp>

#include "common/wire/tag.h"
#include "server/storage/index/index.h"
#include "server/storage/log/log.h"
#include "server/storage/reads/live_places.h"
#include "server/storage/reads/record_ring.h"

namespace metalog::storage {

class LiveRecords {
 public:
  // `recent_bytes` is the log's own. With no memory it keeps nothing.
  LiveRecords(Env& env, Log& log, size_t recent_bytes, size_t memory_bytes);

  // Records have been settled. They make their tags live only where the shard's reads go. Another replica
  // still notes their places, for when it takes over.
  void on_settled(std::span<const TaggedPosting> postings, bool read_here);
  // A tag's history is being read from here on. Nothing is copied unless old records are in demand.
  void on_replay(Location oldest);

  // Whether the log may have let it go.
  bool is_old(Location location) const { return location.position < old_before_; }
  // Empty if it isn't here. The bytes stay until the next `keep` or `poll`.
  Bytes find(Location location) {
    const Bytes entry = ring_.find(location.position, tick_);
    return entry.size() == location.size_bytes ? entry
                                               : Bytes();  // A boot may have had another log's places.
  }
  // Takes an old record that had to come from the log.
  void keep(const TagKey& tag, Location location, Bytes entry);
  // Counts the tag as live, and says whether it was already.
  bool touch(const TagKey& tag);
  // The log's entries have been redacted, so their copies must go.
  void clear();

  // Call it before the log's own, which lets go of memory.
  void poll();
  void describe(Health& health) const;

 private:
  using Note = LivePlace;
  // Records of an earlier boot, on their way from the disk.
  struct Reload {
    std::span<const Note> notes;
    std::vector<Log::Copy> copies;
    std::string bytes;
  };

  uint32_t owner_of(const TagKey& tag) const { return static_cast<uint32_t>(tag.high) & owner_mask_; }
  uint16_t ticks_since(uint16_t then) const { return tick_ - then; }
  bool is_live(uint32_t owner) const;
  void carry_leaving();
  void start_reload();
  void end_reload();
  void store(const Note& note, Bytes entry);

  Disk& disk_;
  Log& log_;
  const size_t recent_bytes_;
  const bool enabled_;
  const uint32_t owner_mask_;
  RecordRing ring_;
  LivePlaces places_;
  std::vector<Note> earlier_;  // Those of earlier boots,
  size_t reloaded_ = 0;        // of which so many have been asked for.
  std::optional<Reload> reload_;
  tag_index::LazyArray<uint16_t> touched_at_;  // Tags that share a hash share their outcome.
  // Small blocks would each be a cache miss, and a cold call of the allocator.
  using LargeBlocks = boost::container::deque_options_t<boost::container::block_bytes<64 * kKiB>>;
  boost::container::deque<Note, void, LargeBlocks>
      notes_;  // The records in the newest part, roughly in its order.
  std::vector<Note> leaving_;
  uint16_t tick_ = 0;  // Time is measured by the log's growth.
  size_t renewals_allowed_ = 0;
  uint64_t old_before_ = 0;
  uint64_t demand_ends_ = 0;
  uint64_t copied_bytes_total_ = 0;
};

}  // namespace metalog::storage
