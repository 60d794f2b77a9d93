// Random work and faults. METALOG_LOG_SEEDS sets how many seeds each test runs.
#include <algorithm>
#include <cstdlib>
#include <set>

#include "log/rig.h"

namespace metalog {
namespace {

constexpr ShardId kShards = 3;

struct Faults {
  bool full_disk = false;
  bool decay = false;  // Flipped bits and lost files, after which a boot may find less than was durable.
  bool packs = false;
};

LogOptions draw_options(Random random) {
  return {.segment_bytes = 16 * kKiB << random.below(4),
          .recent_bytes = 64 * kKiB * random.below(3),
          .cache_bytes = 32 * kKiB * random.below(8),
          .prepared_segments = random.below(3),
          .scrub_bytes_per_second = random.below(3) * kMiB,
          .write_depth = 1 + random.below(4)};
}

class Trial {
 public:
  Trial(uint64_t seed, Faults faults)
      : rig_(seed, draw_options(Random(seed))), random_(~seed), faults_(faults) {
    rig_.host.disk().options.stall_chance = random_.chance(0.3) ? 0.05 : 0;
    rig_.host.options.reboot_delay = 1h;
  }

  void play() {
    for (int i = 0; i < 600 && !testing::Test::HasFailure(); ++i) {
      work();
      if (random_.chance(0.03)) fault();
      if (!rig_.host.up()) recover();
    }
    heal();
  }

 private:
  Offset boundary(ShardId shard) {
    const std::vector<Epoch>& live = rig_.live[shard];
    const size_t index = random_.below(live.size() + 1);
    return index < live.size() ? rig_.written[live[index].value].first : rig_.log->span(shard).end;
  }

  void work() {
    const auto shard = static_cast<ShardId>(random_.below(kShards));
    if (faults_.packs && random_.chance(0.02)) {
      rig_.reset(kShards - 1, Offset());
      rig_.log->pack();
    }
    const uint64_t choice = random_.below(100);
    if (choice < 50) {
      const size_t limit = random_.chance(0.02) ? 100 * kKiB : random_.chance(0.3) ? 9000 : 400;
      unsynced_.push_back(rig_.append(shard, random_.below(limit), 1 + random_.below(3)).epoch);
    } else if (choice < 75) {
      rig_.world.run_for(random_.between(0us, random_.chance(0.1) ? 80ms : 500us));
      rig_.repair();
    } else if (choice < 91) {
      read_some(shard);
    } else if (choice < 95) {
      rig_.truncate(shard, std::max(boundary(shard), boundary(shard)));
    } else if (choice < 99) {
      rig_.release(shard, boundary(shard));
    } else {
      rig_.reset(shard, random_.chance(0.7) ? boundary(shard) : Offset(random_.below(500)));
    }
  }

  void read_some(ShardId shard) {
    const std::vector<Epoch>& live = rig_.live[shard];
    if (live.empty()) return;
    const Written& batch = rig_.written[live[random_.below(live.size())].value];
    Epoch found = batch.epoch;
    const Lookup result = random_.chance(0.5)
                              ? rig_.read_batch(shard, batch.first, found)
                              : rig_.read(batch, random_.below(batch.entries.size()), random_.below(6000));
    EXPECT_EQ(found, batch.epoch);
    EXPECT_TRUE(result == Lookup::kReady || !rig_.host.up() || (faults_.decay && result == Lookup::kDamaged));
  }

  sim::Ending ending() { return random_.chance(0.6) ? sim::Ending::kPowerLoss : sim::Ending::kCrash; }

  void fault() {
    sim::SimDisk& disk = rig_.host.disk();
    const uint64_t choice = random_.below(7);
    if (choice == 0) rig_.host.end(ending());
    if (choice == 1) rig_.host.end_after_disk_changes(random_.below(20), ending());
    if (choice == 2) disk.options.failing_syncs = 1;
    if (choice >= 3 && choice < 5 && faults_.full_disk) {
      disk.options.capacity_bytes = rig_.disk_bytes() + random_.below(2) * random_.below(400 * kKiB);
    }
    if (choice >= 4 && faults_.decay) disk.flip_random_bit();
    if (choice == 3 && faults_.decay && random_.chance(0.3)) {
      const std::vector<std::string> names = *disk.list();
      if (!names.empty()) (void)disk.remove(names[random_.below(names.size())]);
    }
  }

  // What the log has called durable stays, and what that replaced stays gone.
  void note_promises() {
    for (const Epoch id : std::exchange(unsynced_, {})) {
      const Written& later = rig_.written[id.value];
      if (later.position + later.entries.size() > rig_.log->durable_position()) break;
      highest_position_ = later.position;
      for (uint32_t i = 0; i < id.value; ++i) {
        const Written& earlier = rig_.written[i];
        if (earlier.shard == later.shard && (!later.parent || earlier.first >= later.first))
          gone_.insert(earlier.epoch);
      }
    }
    for (auto& [shard, ids] : rig_.live) {
      const Offset durable = rig_.log->durable(shard);
      std::erase_if(ids, [&](Epoch id) { return rig_.written[id.value].first >= durable; });
    }
  }

  void recover() {
    note_promises();
    while (true) {
      rig_.host.end(ending());
      rig_.host.boot();
      if (random_.chance(0.3)) rig_.host.end_after_disk_changes(random_.below(15), ending());
      if (!rig_.boot()) continue;
      // What a boot reports must outlast a power loss that comes at once.
      if (!faults_.decay && random_.chance(0.3) && !survives_power_loss()) continue;
      if (take_stock()) break;
    }
  }

  bool survives_power_loss() {
    std::vector<Offset> ends;
    ends.reserve(kShards);
    for (ShardId shard = 0; shard < kShards; ++shard) ends.push_back(rig_.log->span(shard).end);
    rig_.host.power_loss();
    if (!rig_.boot()) return false;
    for (ShardId shard = 0; shard < kShards; ++shard) EXPECT_EQ(rig_.log->span(shard).end, ends[shard]);
    return true;
  }

  // Checks what the log holds, and takes that as the model. False if the host went down meanwhile.
  bool take_stock() {
    std::map<ShardId, std::vector<Epoch>> held;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const Span span = rig_.log->span(shard);
      EXPECT_EQ(rig_.log->durable(shard), span.end);
      std::vector<Epoch>& ids = held[shard];
      for (Offset next = span.begin; next < span.end; next = rig_.written[ids.back().value].batch().end()) {
        const std::optional<Epoch> found = read_or_repair(shard, next);
        if (!found) return testing::Test::HasFailure();
        EXPECT_TRUE(ids.empty() || rig_.written[found->value].parent == ids.back())
            << "two histories are mixed";
        EXPECT_TRUE(faults_.decay || !gone_.contains(*found)) << "superseded batch " << *found << " is back";
        ids.push_back(*found);
      }
      EXPECT_TRUE(faults_.decay || std::ranges::includes(ids, rig_.live[shard])) << "a durable batch is lost";
    }
    rig_.live = held;
    const Written first = rig_.append(0, 10);
    unsynced_.push_back(first.epoch);
    EXPECT_TRUE(faults_.decay || first.position > highest_position_);
    return true;
  }

  std::optional<Epoch> read_or_repair(ShardId shard, Offset first) {
    for (int attempt = 0; attempt < 20 && rig_.host.up(); ++attempt) {
      Epoch found;
      const Lookup result = rig_.read_batch(shard, first, found);
      if (result == Lookup::kReady) return found;
      EXPECT_TRUE(faults_.decay || !rig_.host.up());
      rig_.world.run_for(50ms);
      rig_.repair();
    }
    EXPECT_FALSE(rig_.host.up()) << "shard " << shard << " can't be read at " << first;
    return std::nullopt;
  }

  // With room again, all that is appended becomes durable, and all that is released is freed.
  void heal() {
    rig_.host.disk().options = {};
    rig_.host.disk().set_fuse(SIZE_MAX);
    while (!testing::Test::HasFailure()) {
      for (ShardId shard = 0; shard < kShards; ++shard) rig_.release(shard, rig_.log->span(shard).end);
      rig_.world.run_for(1s);
      if (rig_.host.up()) break;
      recover();
    }
    EXPECT_EQ(rig_.log->durable_position(), rig_.log->end_position());
    EXPECT_LE(rig_.metric("log_segments"), 1);
    EXPECT_FALSE(rig_.log->full());
    EXPECT_TRUE(rig_.damage().empty());
  }

  Rig rig_;
  Random random_;
  Faults faults_;
  std::vector<Epoch> unsynced_;
  std::set<Epoch> gone_;
  uint64_t highest_position_ = 0;
};

void run_seeds(Faults faults) {
  const char* wanted = std::getenv("METALOG_LOG_SEEDS");
  const uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 100;
  for (uint64_t seed = 1; seed <= seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    Trial(seed, faults).play();
  }
}

TEST(LogModel, KeepsWhatIsDurableThroughCrashesAndFailedSyncs) { run_seeds({}); }
TEST(LogModel, KeepsWhatIsDurableOnAFullDisk) { run_seeds({.full_disk = true}); }
TEST(LogModel, KeepsWhatIsDurableWhileItPacks) { run_seeds({.full_disk = true, .packs = true}); }
TEST(LogModel, NeverReturnsWrongBytesFromDecayingPackedFiles) { run_seeds({.decay = true, .packs = true}); }
TEST(LogModel, NeverReturnsWrongBytesFromADecayingDisk) { run_seeds({.decay = true}); }
TEST(LogModel, NeverReturnsWrongBytesFromADecayingFullDisk) { run_seeds({.full_disk = true, .decay = true}); }

}  // namespace
}  // namespace metalog
