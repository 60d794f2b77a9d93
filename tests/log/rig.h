// A log on a simulated disk, beside a naive record of what it was given.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "common/base/hash.h"
#include "server/storage/log/log.h"
#include "sim/world/world.h"

namespace metalog {

inline LogOptions tiny_options() {
  return {.segment_bytes = 32 * kKiB, .recent_bytes = 32 * kKiB, .cache_bytes = 32 * kKiB};
}

inline uint64_t key_of(Epoch epoch) { return hash64("", epoch.value); }

// Every batch has an epoch of its own, which is its index in Rig::written.
struct Written {
  Batch batch() const { return {shard, epoch, first, count, entries}; }
  Location location() const { return {position, static_cast<uint32_t>(entries.size())}; }

  ShardId shard = 0;
  Epoch epoch;
  Offset first;
  uint32_t count = 0;
  std::string entries;
  uint64_t position = 0;
  uint64_t copy_id = 0;
  std::optional<Epoch> parent;  // The batch that it was appended to.
};

class Rig {
 public:
  explicit Rig(uint64_t seed = 1, const LogOptions& log_options = tiny_options());
  ~Rig() { host.crash(); }

  Status boot();
  // Plays a loop whose shards are safe elsewhere: it removes a file that is damaged beyond repair, and lets
  // the next boot go on without what is lost.
  bool give_up_if_damaged(const Failure& failure);
  void restart(sim::Ending ending = sim::Ending::kPowerLoss);

  Written append(ShardId shard, size_t size_bytes, uint32_t count = 1);
  // Appends to the shards in turn, and waits until all is durable and the log has tidied up.
  void fill(size_t batches, size_t size_bytes, const std::vector<ShardId>& shards = {0});
  void truncate(ShardId shard, Offset end);
  void release(ShardId shard, Offset begin);
  void reset(ShardId shard, Offset begin);
  [[nodiscard]] bool sync();

  // Asks as the replica does: again after each load. kWait means that the host went down, or a hang.
  Lookup ask(const std::function<Lookup()>& lookup);
  // These fail the test on wrong bytes.
  Lookup read(const Written& batch, size_t skip_bytes = 0, size_t size_bytes = SIZE_MAX);
  Lookup read_batch(ShardId shard, Offset first, Epoch& found);
  // The batches that the log lists as damaged.
  std::vector<std::pair<ShardId, Offset>> damage() const;
  // Plays the peers. Returns how many batches they sent.
  size_t repair();
  // Whether the log has exactly the batches in `live`, after any repairs.
  testing::AssertionResult holds_all();

  std::vector<std::string> segment_files();
  uint64_t disk_bytes() { return host.disk().folder().used_bytes(); }
  double metric(Bytes name) const;

  sim::World world;
  sim::Host& host;
  LogOptions options;
  std::optional<SyncedLog> at_boot = SyncedLog();
  bool stays_read_only = false;
  std::unique_ptr<Log> log;
  std::vector<Written> written;
  std::map<ShardId, std::vector<Epoch>> live;
};

}  // namespace metalog
