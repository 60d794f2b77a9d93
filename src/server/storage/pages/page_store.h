// One loop's files of tag pages, and the tables that lead from a tag to its page. It knows nothing of
// records. It is only a cache, so it may lose any piece or slot at any time. See journal/page-store.md.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "server/storage/pages/page_types.h"
#include "server/storage/pending_reads.h"

namespace metalog {
class Log;
class State;
}  // namespace metalog

namespace metalog::storage {

class HeldDisk;

class PageStore {
 public:
  // Empty if the shard has no replica here.
  using PositionOf = std::function<std::optional<PagePosition>(ShardId)>;
  using ReadDone = std::function<void(Bytes)>;

  // Blocks, and leaves the disk alone until `take_over`. `capacity_bytes` is as in LogOptions.
  PageStore(Env& env, const PageOptions& options, uint64_t capacity_bytes, Log& log, HeldDisk& held_disk,
            PositionOf position_of);
  ~PageStore();

  const PageOptions& options() const;
  // Pages may be made and used. If not, the tables are empty.
  bool is_on() const;

  // The table has only `TagKey::high` of a tag, which is its `key` here. After a boot it finds nothing, and
  // ignores `set`, until the replica has settled as far as it had before.
  bool has_slots(ShardId shard) const;
  bool is_ahead(ShardId shard) const;
  void prefetch(ShardId shard, std::span<const uint64_t> keys) const;
  std::optional<PageSlot> find(ShardId shard, uint64_t key) const;
  // The head must reflect nothing that the replica has yet to settle.
  void set(ShardId shard, uint64_t key, const PageSlot& slot);
  // A posting was settled by the batch that ends at `by`. False if `find` gives nothing.
  bool mark_behind(ShardId shard, uint64_t key, Offset by);
  // A release or a give-up was. No page of the tag from before `by` may be used again, even as one that is
  // behind.
  void revoke(ShardId shard, uint64_t key, Offset by);
  void drop(ShardId shard, uint64_t key);
  // Visits some slots, and returns the next cursor, which is zero at both ends. `visit` changes nothing. A
  // round meets every slot that lasts through it.
  uint64_t scan(ShardId shard, uint64_t cursor,
                const std::function<void(uint64_t, const PageSlot&)>& visit) const;
  uint64_t slots(ShardId shard) const;
  uint64_t slots_behind(ShardId shard) const;
  // Of all slots' heads, and of their chunks.
  uint64_t head_bytes(ShardId shard) const;
  uint64_t chunk_bytes(ShardId shard) const;

  size_t most_content_bytes(size_t home_keys = 1) const;
  // Nothing if it has no room, or the disk is far behind. A purge for any of the `home_keys` destroys the
  // piece. The content isn't empty, and has nothing that a known erasure covers.
  std::optional<PageAddress> append(ShardId shard, PageStream stream, Bytes content,
                                    std::span<const uint64_t> home_keys);
  // Takes at most one read. `done` runs in a later turn or at once. It gets the checked content, which lasts
  // for the call, or nothing if that is lost. It never gets what a purge that has ended was for.
  void start_read(ShardId shard, PageAddress address, ReadDone done);
  // The same, but in a lasting file it reads so many earlier bytes too. While `done` runs, `read_at_hand`
  // gives the content of any piece that lies in those, and otherwise nothing.
  void start_read(ShardId shard, PageAddress address, size_t lead_bytes, ReadDone done);
  Bytes read_at_hand(PageAddress address) const;
  const PendingReads& pending_reads() const;
  uint64_t loads_finished() const;

  // Those that take no more pieces, oldest first.
  std::vector<PageFile> closed_files(ShardId shard) const;
  // It is no longer listed, but stays until the slots that were set before would outlast a restart.
  void retire_file(ShardId shard, uint32_t number);
  // The oldest files will soon be removed, cleaned or not.
  bool is_short_of_room() const;
  // The next file to be removed for want of room would have live pages, and little more fits.
  bool is_almost_full() const;
  // How many times the live pages' size their files may have, and still leave the cleaner room to work.
  double slack() const;
  uint64_t size_bytes() const;

  // For mirroring another replica's files. These are all of the shard's, oldest first.
  std::vector<PageFile> files(ShardId shard) const;
  // Starts to write all that has been appended, which otherwise takes up to a second. `files` lists it once
  // `has_flushed` of the result.
  uint64_t flush(ShardId shard);
  bool has_flushed(uint64_t ticket) const;
  // These are told of each `set`, and of each `mark_behind` and `revoke`, whether or not the tag has a slot.
  void watch_sets(ShardId shard, std::function<void(uint64_t key)> watcher);
  void watch_marks(ShardId shard, std::function<void(uint64_t key, Offset by, bool revokes)> watcher);
  // This is told of the blocks that each write has added at `file.size_bytes`. They have nothing that a purge
  // which has ended was for.
  void watch_writes(ShardId shard, std::function<void(const PageFile& file, Bytes blocks)> watcher);
  // The loop's pulls that are in flight, and the size of its FreshBlocks.
  size_t& pulls();
  size_t& fresh_bytes();
  // As `start_read`, for unchecked bytes below the file's `size_bytes`.
  void start_raw_read(ShardId shard, uint32_t number, uint64_t offset, size_t size_bytes, ReadDone done);
  // Adds whole blocks at `file.size_bytes`, and is false unless the file ends there. Zero begins a file, in
  // place of any with that number and another ID. They have nothing that a known erasure covers.
  bool append_raw(ShardId shard, const PageFile& file, Bytes blocks);
  // For blocks from `offset` of a file that has no data of the first `purged` erasures. Gives them as a purge
  // of all known ones would leave them, if need be in `room`. Nothing if those are no longer listed.
  std::optional<Bytes> without_erased(Bytes blocks, uint64_t offset, uint64_t purged,
                                      std::string& room) const;

  // Call it once the State names this boot, before any replica begins. The State must outlive this.
  void take_over(const State& state, uint64_t purged);
  // A boot's replica will settle all of the shard's log from this offset on.
  void resume(ShardId shard, Offset settled);
  void discard(ShardId shard);
  void discard_all();
  // Afterwards no file has a piece from before it with one of the `home_keys`. Removals and new names still
  // need a sync of the folder.
  void start_sweep(std::vector<uint64_t> home_keys, uint64_t purged);
  bool is_sweeping() const;
  // A boot can't use a table that is older than its checkpoint. So that should wait briefly, after this call.
  void note_checkpoint();
  bool delays_checkpoint() const;
  // Call it after the replicas' turn.
  Time poll();
  void describe(Health& health) const;

 private:
  struct Parts;
  const std::unique_ptr<Parts> parts_;
};

}  // namespace metalog::storage
