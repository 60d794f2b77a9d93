// A sweep takes bytes out of every file of the log, and harms no others.
#include <unordered_set>

#include "log/rig.h"
#include "server/storage/log/drafts.h"

namespace metalog {
namespace {

constexpr size_t kSampleBytes = 8;

// Erases every third of the batches that are written before `begin`.
class Sweep {
 public:
  explicit Sweep(Rig& rig) : rig_(rig) {}

  void begin() {
    end_ = rig_.written.size();
    for (Written& batch : rig_.written) {
      if (batch.epoch.value % 3 != 0 || batch.entries.find_first_not_of('\0') == std::string::npos) continue;
      for (size_t at = 0; at + kSampleBytes <= batch.entries.size(); at += kSampleBytes)
        samples_.insert(load<uint64_t>(&batch.entries[at]));
      std::ranges::fill(batch.entries, '\0');
    }
    resume();
  }

  void resume() {
    std::vector<Log::Target> targets;
    for (size_t i = 0; i < end_; i += 3) targets.push_back({key_of(Epoch(i)), i});
    rig_.log->start_sweep(
        [end = end_](const Batch& batch, std::string& redacted) {
          redacted.assign(batch.epoch.value % 3 == 0 && batch.epoch.value < end ? batch.entries.size() : 0,
                          '\0');
          return true;
        },
        targets);
  }

  // False if the host goes down, or the sweep takes too long.
  bool finish() {
    for (int i = 0; i < 2000 && rig_.host.up() && rig_.log->is_sweeping(); ++i) {
      rig_.append(2, 100);
      rig_.world.run_for(5ms);
      rig_.repair();
    }
    return rig_.host.up() && !rig_.log->is_sweeping();
  }

  // A file that has erased bytes, or nothing.
  std::string leak() const {
    for (const auto& [name, inode] : rig_.host.disk().folder().files()) {
      std::string content(inode->size(), '\0');
      inode->read(0, content);
      for (size_t at = 0; at + kSampleBytes <= content.size(); ++at) {
        if (samples_.contains(load<uint64_t>(&content[at]))) return text(name, " at ", at);
      }
    }
    return "";
  }

 private:
  Rig& rig_;
  size_t end_ = 0;
  std::unordered_set<uint64_t> samples_;
};

// Leaves bytes in live, superseded and released batches, in recycled files and in the drafts.
void work(Rig& rig, Random& random) {
  for (int i = 0; i < 150; ++i) {
    const auto shard = static_cast<ShardId>(random.below(2));
    rig.append(shard, 20 + random.below(random.chance(0.1) ? 12'000 : 600));
    const std::vector<Epoch>& live = rig.live[shard];
    const Offset some = rig.written[live[random.below(live.size())].value].first;
    if (random.chance(0.05)) {
      rig.truncate(shard, some);
      rig.append(shard, 50);
    } else if (random.chance(0.05)) {
      rig.release(shard, some);
    }
    if (random.chance(0.5)) rig.world.run_for(random.between(0ms, 20ms));
  }
}

double swept_bytes(Rig& rig, std::vector<Log::Target> targets) {
  const double before = rig.metric("log_swept_bytes_total");
  rig.log->start_sweep([](const Batch&, std::string&) { return true; }, std::move(targets));
  EXPECT_TRUE(rig.world.run_until([&] { return !rig.log->is_sweeping(); }));
  return rig.metric("log_swept_bytes_total") - before;
}

TEST(Sweep, ReadsOnlyTheSegmentThatHasItsKey) {
  Rig rig;
  rig.fill(1000, 1000);
  const double read = swept_bytes(rig, {{key_of(Epoch(500)), 1}});
  EXPECT_TRUE(read > 0 && read < 2 * rig.options.segment_bytes) << read;
}

TEST(Sweep, LeavesNothingInSegmentsThatArePackedBeforeOrMeanwhile) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig(seed, {.segment_bytes = 128 * kKiB, .recent_bytes = seed % 2 * kMiB, .cache_bytes = 32 * kKiB});
    rig.fill(600, 1000, {0, 1});
    const uint64_t before = rig.log->stored_bytes();
    rig.reset(1, Offset());
    rig.log->pack();
    ASSERT_TRUE(rig.world.run_until([&] { return rig.metric("log_packed_segments_total") > 0; }));
    rig.world.run_for(seed * 500us);
    Sweep sweep(rig);
    sweep.begin();
    ASSERT_TRUE(sweep.finish());
    EXPECT_EQ(sweep.leak(), "");
    rig.world.run_for(2s);
    EXPECT_EQ(sweep.leak(), "");
    EXPECT_LT(rig.log->stored_bytes(), before * 4 / 5);
    EXPECT_TRUE(rig.holds_all());
  }
}

TEST(Sweep, ReadsNoMoreForThousandsOfKeysThatNoSegmentHas) {
  Rig rig;
  rig.fill(1000, 1000);
  Random random(1);
  for (int round = 0; round < 2; ++round) {
    std::vector<Log::Target> targets{{key_of(Epoch(500)), random.next()}};
    while (targets.size() < 5000) targets.push_back({random.next(), random.next()});
    const double read = swept_bytes(rig, targets);
    EXPECT_TRUE(read > 0 && read < 2 * rig.options.segment_bytes) << read;
  }
}

TEST(Sweep, ReadsSegmentsWithoutKeysOnceForEachTargetWhateverRestarts) {
  Rig rig;
  const std::string entries(1000, 'e');
  for (uint64_t i = 0; i < 200; ++i) rig.log->append({0, Epoch(1), Offset(i), 1, entries});
  EXPECT_GT(swept_bytes(rig, {{7, 1}}), 200'000);
  rig.world.run_for(200ms);
  rig.restart();
  EXPECT_EQ(swept_bytes(rig, {{7, 1}}), 0);
  EXPECT_GT(swept_bytes(rig, {{7, 2}}), 200'000);
}

TEST(Sweep, LeavesNoErasedByteInAnyFileOrCache) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    Random random(seed);
    Rig rig(seed,
            {.segment_bytes = 32 * kKiB, .recent_bytes = 64 * kKiB * random.below(4), .cache_bytes = kMiB});
    Sweep sweep(rig);
    for (int round = 0; round < 2; ++round) {
      work(rig, random);
      if (random.chance(0.5)) {
        ASSERT_TRUE(rig.sync() && rig.holds_all());
      }
      sweep.begin();
      ASSERT_TRUE(sweep.finish());
      EXPECT_TRUE(rig.holds_all());
      ASSERT_TRUE(rig.sync());
      rig.host.power_loss();
      EXPECT_EQ(sweep.leak(), "");
      rig.restart();
      for (auto& [shard, live] : rig.live) {
        if (!live.empty()) rig.release(shard, rig.written[live[0].value].first);
      }
    }
  }
}

TEST(Sweep, APowerCutAtAnyMomentLosesNothing) {
  for (size_t changes = 0; changes < 60 && !HasFailure(); ++changes) {
    SCOPED_TRACE(text("after ", changes, " changes"));
    Rig rig(changes + 1);
    rig.host.options.reboot_delay = 1h;
    rig.fill(90, 1000, {0, 1});
    Sweep sweep(rig);
    sweep.begin();
    rig.host.end_after_disk_changes(changes, sim::Ending::kPowerLoss);
    rig.world.run_for(1s);
    rig.host.disk().set_fuse(SIZE_MAX);
    rig.restart();
    sweep.resume();
    ASSERT_TRUE(sweep.finish());
    EXPECT_TRUE(rig.holds_all());
    EXPECT_EQ(rig.metric("log_repaired_blocks_total"), 0);
    EXPECT_EQ(sweep.leak(), "");
  }
}

TEST(Sweep, LeavesNoDraftThatABootHadNoRoomToErase) {
  Rig rig;
  rig.fill(2, 100);
  rig.host.crash();
  ASSERT_EQ(rig.host.disk().folder().file_with(rig.written.back().entries), "drafts");
  rig.host.disk().options.copies_on_write = true;
  rig.host.disk().options.capacity_bytes = 1;
  ASSERT_TRUE(wal::DraftFile::reset(rig.host.disk()));
  EXPECT_EQ(rig.host.disk().folder().file_with(rig.written.back().entries), "");
}

TEST(Sweep, WaitsForTheRepairOfABadBlock) {
  for (uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    Rig rig(seed);
    rig.fill(90, 1000, {0, 1});
    rig.restart();
    ASSERT_TRUE(rig.host.disk().flip_random_bit("segment-"));
    Sweep sweep(rig);
    sweep.begin();
    ASSERT_TRUE(sweep.finish());
    EXPECT_TRUE(rig.holds_all());
    EXPECT_EQ(sweep.leak(), "") << "seed " << seed;
  }
}

TEST(Sweep, WaitsForRoomAndTakesNoneMeanwhile) {
  Rig rig;
  rig.fill(90, 1000, {0, 1});
  rig.host.disk().options.capacity_bytes = rig.disk_bytes() - 60 * kKiB;
  Sweep sweep(rig);
  sweep.begin();
  rig.world.run_for(5s);
  EXPECT_TRUE(rig.log->is_sweeping());
  EXPECT_EQ(rig.host.disk().folder().find("redacted-segment"), nullptr);
  rig.host.disk().options = {};
  ASSERT_TRUE(sweep.finish());
  EXPECT_EQ(sweep.leak(), "");
}

TEST(Sweep, RemovesAFileThatWasPutBackAfterItsSegmentHadGone) {
  Rig rig;
  rig.fill(200, 1000);
  const sim::Folder before = rig.host.disk().backup();
  Sweep sweep(rig);
  sweep.begin();
  ASSERT_TRUE(sweep.finish());
  for (const auto& [name, inode] : before.files()) {
    if (!rig.host.disk().folder().find(name)) rig.host.disk().put_back({name, inode});
  }
  ASSERT_NE(sweep.leak(), "");
  sweep.resume();
  ASSERT_TRUE(sweep.finish());
  EXPECT_EQ(sweep.leak(), "");
  EXPECT_TRUE(rig.holds_all());
}

}  // namespace
}  // namespace metalog
