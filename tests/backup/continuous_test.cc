// The continuous backup. METALOG_SEEDS=FIRST,COUNT runs the random test with other seeds.
#include "backup/bucket_rig.h"
#include "backup/sim_standby.h"
#include "common/wire/full_status.h"
#include "sim/random_run/faults.h"
#include "sim/random_run/workload.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// Its served time ticks every 100 ms, and it trims nothing in a story.
const Retention kLongRetention{.age = 6400ms};

class Continuous : public testing::Test, public BucketRig {
 protected:
  explicit Continuous(const ClusterOptions& shape = {.shards = 4}) : BucketRig(shape) {}

  Client& client() { return cluster.engine(0); }
  SeqNum note(const std::string& person) {
    return client().insist(append_of(person, text("note", ++notes_), {.data = "home of " + person})).seq;
  }
  void erase(const std::string& person) { client().erase_and_wait({person, client().tail()}); }
  // A moment with a point before it, and none at it.
  uint64_t moment() {
    EXPECT_TRUE(catch_up());
    cluster.run_for(2ms);
    return now_ms() - 1;
  }
  size_t lives() { return bucket.keys_with("lives/").size(); }
  // What a cluster that is restored to this point has under the tag.
  Answer restored(const std::string& tag, const backup::PointChoice& choice = {}) {
    const Status status = download(choice);
    EXPECT_TRUE(status) << status.failure().message;
    SimCluster target(same_shape());
    EXPECT_TRUE(restore(target));
    return target.engine(0).insist(Read{.tag = tag});
  }

 private:
  size_t notes_ = 0;
};

TEST_F(Continuous, UndoesAMistakenTrim) {
  add_copier();
  append("orders", 20);
  const uint64_t before = moment();
  trim(client().tail() + 1);
  append("later", 3);
  cluster.run_for(2s);
  EXPECT_THAT(restored("orders", {.time_ms = before}).records, SizeIs(20));
  EXPECT_EQ(restored("orders").error, wire::ErrorCode::kTrimmed);
  EXPECT_EQ(find({.upto = SeqNum(20)})->name().tail, SeqNum(20));
  EXPECT_FALSE(find({.time_ms = 1}));
}

TEST_F(Continuous, BeginsWithWhatTrimsHaveLeft) {
  ASSERT_TRUE(client().append("held", "first", {.hold = wire::HoldChange::kHold}).ok());
  append("gone", 400);
  trim(client().tail() + 1);
  cluster.run_for(16s);
  add_copiers();
  ASSERT_TRUE(catch_up());
  EXPECT_LT(bucket.size_bytes(), 400 * 200 / 2);
  expect_exact_point();
}

TEST_F(Continuous, KeepsToNoRateButAFixedOne) {
  append("orders", 300, 1000);
  continuous.copying.bytes_per_second = 1000;
  continuous.copying.speeds_up = false;
  Host& copier = add_copier();
  cluster.run_for(2s);
  EXPECT_LT(bucket.size_bytes(), 50'000);
  continuous.copying.speeds_up = true;
  copier.crash();
  copier.boot();
  cluster.run_for(2s);
  ASSERT_TRUE(find());
  EXPECT_EQ(find()->name().tail, client().tail());
}

class ContinuousWithSlowBases : public Continuous {
 protected:
  static constexpr size_t kHeldBytes = 2 * kMiB;  // On each shard.
  static constexpr ShardId kShards = 3;

  ContinuousWithSlowBases() : Continuous({.shards = kShards, .id_grace_records = 0}) {
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const std::string tag = cluster.tag_on(shard, "held");
      CHECK(client().append(tag, "hold", {.hold = wire::HoldChange::kHold}).ok());
      append(tag, 128, kHeldBytes / 128);
    }
    work();
    cluster.run_for(16s);
    continuous.trim_delay = 1h;
    add_copiers();
    CHECK(cluster.run_until("a life", [this] { return !bucket.keys_with("/points/").empty(); }));
    // Each call of the bucket outlasts a replica's patience.
    for (Host* copier : copiers) copier->disk().options.min_latency = copier->disk().options.max_latency = 3s;
  }

  void work() {
    for (ShardId shard = 0; shard < kShards; ++shard) append(cluster.tag_on(shard), 1, 10);
    trim(client().tail() + 1);
  }
};

TEST_F(ContinuousWithSlowBases, CopiesEachOnlyOnceThoughTrimsPassIt) {
  while (!find()) {
    ASSERT_LT(bucket.size_bytes(), kShards * kHeldBytes + kMiB);
    work();
  }
  expect_exact_point();
}

TEST_F(ContinuousWithSlowBases, KnowsNoLagWhileNoPointIsWhole) {
  const auto drop_log = [this] {
    return cluster.drop({.types = {storage::Pulled::kType}, .to = {copiers.begin(), copiers.end()}});
  };
  // The bases pass all that the streams first set out to copy.
  const size_t unanswered = drop_log();
  cluster.run_for(10s);
  for (int round = 0; round < 40; ++round) work();
  cluster.network().remove_filter(unanswered);
  cluster.run_for(8s);
  drop_log();
  for (ShardId shard = 0; shard < kShards; ++shard) append(cluster.tag_on(shard), 1, 10);
  cluster.run_for(90s);
  ASSERT_GT(bucket.size_bytes(), kShards * kHeldBytes);
  ASSERT_FALSE(find());
  for (const Host* copier : copiers) EXPECT_FALSE(report_of(*copier).lags.at(0).is_known);
}

TEST(ContinuousBehindTrims, GetsItsLogKeptWhileThereIsRoom) {
  BucketRig rig(
      {.f = 0, .storage_nodes = 1, .shards = 1, .log = {.segment_bytes = 8 * kMiB}, .id_grace_records = 0});
  rig.continuous.copying = {.bytes_per_second = kMiB, .speeds_up = false};
  rig.add_copier();
  rig.append("orders", 20, 900'000);
  rig.trim(rig.cluster.engine(0).tail() + 1);
  rig.append("orders", 160, 900'000);
  rig.cluster.run_for(2s);
  EXPECT_GT(rig.cluster.storage(0).host().metric("log_stored_bytes"), 180 * 900'000);
}

TEST_F(Continuous, UnreadableObjectStaysAProblemUntilItIsRead) {
  continuous.keep = 800ms;
  const Host& copier = add_copier();
  for (int round = 0; round < 10; ++round) {
    append(cluster.tag_on(0), 1);
    ASSERT_TRUE(catch_up());
  }
  bucket.faults.unreadable_key = "life-1/stream-0/" + backup::name_of(2);
  ASSERT_TRUE(cluster.run_until("a check", [&] { return !report_of(copier).problem.empty(); }));
  for (int round = 0; round < 30; ++round, cluster.run_for(100ms))
    ASSERT_THAT(report_of(copier).problem, HasSubstr("archived"));
  bucket.heal();
  cluster.run_for(4s);
  EXPECT_EQ(report_of(copier).problem, "");
}

TEST_F(Continuous, SoonMissesOneLostObjectOfMany) {
  add_copier();
  for (int round = 0; round < 50; ++round, cluster.run_for(continuous.interval)) append(cluster.tag_on(0), 1);
  ASSERT_EQ(bucket.objects.erase("life-1/stream-0/" + backup::name_of(20)), 1);
  cluster.run_for(40 * continuous.interval);
  EXPECT_EQ(lives(), 2);
  expect_exact_point();
}

struct DamagedObject : Continuous, testing::WithParamInterface<uint64_t> {
  DamagedObject() : Continuous({.seed = story_seed(1), .shards = 4}) {}
};

INSTANTIATE_TEST_SUITE_P(OfAnyAge, DamagedObject, testing::Values(10, 40, 70));

TEST_P(DamagedObject, IsFoundWithinHalfOfTheBackupsKeep) {
  continuous.keep = 200 * continuous.interval;
  add_copier();
  for (int round = 0; round < 100; ++round, cluster.run_for(continuous.interval))
    append(cluster.tag_on(0), 1);
  bucket.objects.at("life-1/stream-0/" + backup::name_of(GetParam())).back() ^= 1;
  cluster.run_for(continuous.keep * 6 / 10);
  EXPECT_EQ(lives(), 2);
  expect_exact_point();
}

TEST_F(Continuous, RemovesAbandonedDraftsInEachUpkeep) {
  continuous.sweep_interval = 1s;
  add_copier();
  ASSERT_TRUE(catch_up());
  bucket.objects["drafts/1"] = "home of ann";
  cluster.run_for(2s);
  EXPECT_FALSE(bucket.has_bytes("home of ann"));
}

TEST_F(Continuous, LeavesASingleBackupsFolderAlone) {
  bucket.objects[backup::kManifestName] = "single";
  const Host& copier = add_copier();
  cluster.run_for(1s);
  EXPECT_THAT(report_of(copier).problem, HasSubstr("holds a single backup"));
  EXPECT_THAT(bucket.objects, SizeIs(1));
}

TEST_F(Continuous, MergesTheSmallObjectsOfALogThatIsNeverTrimmed) {
  continuous.keep = 1s;
  continuous.most_small_objects = 20;
  add_copier();
  for (int round = 0; round < 400; ++round) {
    append(cluster.tag_on(round % 2 == 0 ? 0 : 3), 1, 20);
    cluster.run_for(continuous.interval);
  }
  // The served time ticks every 10 s, so the window has up to 200 rounds.
  EXPECT_LT(bucket.keys_with("/stream-0/").size(), 250);
  EXPECT_FALSE(bucket.objects.contains("life-1/stream-0/" + backup::name_of(100)));
  expect_exact_point();
  expect_exact_point({.time_ms = now_ms() - 1000});
}

TEST_F(Continuous, WritesNothingWhileTheLogIsIdle) {
  add_copiers();
  append("orders", 20);
  trim(SeqNum(10));
  cluster.run_for(3s);
  const uint64_t changes = bucket.changes;
  cluster.run_for(30s);
  EXPECT_EQ(bucket.changes, changes);
}

TEST_F(Continuous, AppliesAndSweepsAnErasureAtEveryEarlierPoint) {
  add_copier();
  ASSERT_TRUE(client()
                  .append("ann", "first",
                          {.data = "home of ann",
                           .also = {cluster.tag_on(1), cluster.tag_on(2)},
                           .hold = wire::HoldChange::kHold})
                  .ok());
  note("bob");
  trim(SeqNum(2));
  cluster.run_for(17s);
  const uint64_t before = moment();
  ASSERT_TRUE(bucket.has_bytes("home of ann"));
  const auto unswept = bucket.objects;
  erase("ann");
  cluster.run_for(1s);
  EXPECT_FALSE(bucket.has_bytes("home of ann"));
  EXPECT_TRUE(bucket.has_bytes("home of bob"));
  expect_exact_point({.time_ms = before});

  // As before the sweep.
  for (const auto& [key, content] : unswept) bucket.objects[key] = content;
  expect_exact_point({.time_ms = before});
  EXPECT_EQ(restored("ann", {.time_ms = before}).error, wire::ErrorCode::kTrimmed);
  EXPECT_EQ(folder().folder().file_with("home of ann"), "") << "in the download";
}

TEST_F(Continuous, SweepsOnlyOnceInItsInterval) {
  continuous.sweep_interval = 25s;
  const Host& copier = add_copier();
  for (const char* person : {"ann", "bob"}) note(person);
  ASSERT_TRUE(catch_up());
  for (const char* person : {"ann", "bob"}) {
    erase(person);
    cluster.run_for(1s);
  }
  EXPECT_TRUE(bucket.has_bytes("home of bob"));
  EXPECT_EQ(report_of(copier).unswept_erasures, 1);
  cluster.run_for(40s);
  EXPECT_FALSE(bucket.has_bytes("home of bob"));
  EXPECT_EQ(report_of(copier).unswept_erasures, 0);
}

TEST_F(Continuous, SweepUndoesNoOtherSweep) {
  add_copier();
  const std::string bob = cluster.tag_on(cluster.home_of("ann"), "bob");
  bucket.faults.is_down = true;
  note("ann");
  note(bob);
  bucket.heal();
  ASSERT_TRUE(catch_up());
  std::string raced;
  bucket.before_replacing = [&](const std::string& key) {
    if (raced.empty()) bucket.objects.erase(raced = key);
  };
  erase("ann");
  cluster.run_for(1s);
  ASSERT_NE(raced, "");
  EXPECT_FALSE(bucket.objects.contains(raced));
}

TEST_F(Continuous, ListsNoErasureLaterThanTheDataThatLacksIt) {
  add_copier();
  ASSERT_TRUE(catch_up());
  const Host& copier = *copiers[0];
  // The copier learns that the record is ordered, and then hears only from storage, which has erased it.
  const size_t unanswered = cluster.drop({.types = {storage::Pulled::kType}, .to = {copiers[0]}});
  note("ann");
  cluster.run_for(50ms);
  cluster.drop({.from = cluster.hosts(Role::kSequencer), .to = {copiers[0]}});
  erase("ann");
  cluster.network().remove_filter(unanswered);
  cluster.run_for(5s);
  EXPECT_EQ(report_of(copier).listed_erasures, 0);
  EXPECT_EQ(find()->name().tail, SeqNum());
}

TEST_F(Continuous, WritesNoPointBeforeItsErasuresAreListed) {
  add_copier();
  note("ann");
  ASSERT_TRUE(catch_up());
  bucket.faults.refuses_erasures = true;
  erase("ann");
  cluster.run_for(1s);
  EXPECT_EQ(find()->outline().state.erasures().count(), 0);
}

TEST_F(Continuous, GivesNoPointABaseFromAfterIt) {
  append("orders", 300);
  Host& copier = add_copier();
  const size_t unanswered = cluster.drop({.types = {storage::Pulled::kType}, .to = {&copier}});
  cluster.run_for(1s);
  cluster.drop({.from = cluster.hosts(Role::kSequencer), .to = {&copier}});
  trim(client().tail() + 1);
  cluster.run_for(20s);
  cluster.network().remove_filter(unanswered);
  cluster.run_for(10s);
  EXPECT_FALSE(find());
}

TEST_F(Continuous, AppliesAnErasureThatALateCopierListsInTheLifeBefore) {
  Host& copier = add_copier();
  note("ann");
  ASSERT_TRUE(catch_up());
  bucket.objects[bucket.keys_with("/stream-0/").front()].resize(10);
  copier.crash();
  copier.boot();
  cluster.run_for(2s);
  ASSERT_EQ(find()->id().life, 2);
  copier.crash();
  erase("ann");
  const State& state = cluster.state();
  ASSERT_TRUE(put_page(bucket, *backup::read_life(bucket, 1),
                       {1, state.incarnations(), state.index(), {state.erasures().at(1)}}));
  EXPECT_EQ(restored("ann").error, wire::ErrorCode::kTrimmed);
}

TEST_F(Continuous, RefusesAStoreThatIgnoresConditions) {
  bucket.faults.ignores_conditions = true;
  const Host& copier = add_copier();
  cluster.run_for(1s);
  EXPECT_THAT(report_of(copier).problem, HasSubstr("ignores the conditions"));
  EXPECT_THAT(bucket.objects, IsEmpty());
}

TEST_F(Continuous, ProbesThatFailDoNotPileUp) {
  bucket.faults.lost_answer_chance = 1;
  add_copier();
  cluster.run_for(20s);
  EXPECT_LE(bucket.keys_with("probes/").size(), 1);
  bucket.heal();
  ASSERT_TRUE(catch_up());
  EXPECT_THAT(bucket.keys_with("probes/"), IsEmpty());
}

TEST_F(Continuous, DownloadOutwaitsABusyStore) {
  add_copier();
  for (int round = 0; round < 5; ++round, cluster.run_for(continuous.interval)) append(cluster.tag_on(0), 1);
  ASSERT_TRUE(catch_up());
  copiers[0]->crash();
  const auto point = backup::Restorable::find(bucket, {});
  const auto slow_down = [this](uint64_t done, uint64_t /*total*/) {
    bucket.faults.busy_reads = done == 2 ? 2 : 0;
  };
  bucket.faults.busy_reads = 1;
  EXPECT_TRUE(point->download({nullptr, [](ShardId) { return true; }, slow_down}));
}

TEST_F(Continuous, LeavesAnotherClustersBackupAlone) {
  add_copier();
  ASSERT_TRUE(catch_up());
  const auto objects = bucket.objects;
  SimCluster other(same_shape());
  const Host& copier = add_copier(other);
  other.run_for(3s);
  EXPECT_THAT(report_of(copier).problem, HasSubstr("another cluster"));
  EXPECT_EQ(bucket.objects, objects);
  copiers.back()->crash();
}

TEST_F(Continuous, SecondCopierYieldsAndTakesOver) {
  add_copier();
  add_copier();
  const auto work = [this] {
    for (int round = 0; round < 40; ++round) {
      append(cluster.tag_on(round % 4), 1);
      cluster.run_for(20ms);
    }
  };
  work();
  EXPECT_THAT(report_of(*copiers[0]).problem + report_of(*copiers[1]).problem, HasSubstr("another backup"));
  copiers[0]->crash();
  work();
  ASSERT_TRUE(catch_up());
  EXPECT_EQ(lives(), 1);
  expect_exact_point();
}

TEST_F(Continuous, CopiesAnewWhenAnObjectIsLostOrDamaged) {
  continuous.keep = 800ms;
  add_copier();
  for (const size_t life : {1, 2}) {
    append(cluster.tag_on(0), 20);
    ASSERT_TRUE(catch_up());
    for (const std::string& key : bucket.keys_with(text("life-", life, "/stream-0/"))) {
      if (bucket.objects[key].size() < 1000) continue;
      life == 1 ? void(bucket.objects.erase(key)) : void(bucket.objects[key].end()[-20] ^= 1);
      break;
    }
    cluster.run_for(5s);
    ASSERT_EQ(lives(), life + 1);
  }
  expect_exact_point();
}

TEST_F(Continuous, CopiesAnewWhenAnUnsweptPageOfErasuresIsLost) {
  continuous.keep = 800ms;
  add_copier();
  for (const char* person : {"ann", "bob", "eve"}) note(person);
  ASSERT_TRUE(catch_up());
  // Only the first is swept. The streams are idle, so no head counts the others.
  for (const char* person : {"ann", "bob", "eve"}) {
    erase(person);
    cluster.run_for(1s);
  }
  ASSERT_EQ(lives(), 1);
  bucket.objects.at("life-1/erasures/" + backup::name_of(2)).back() ^= 1;
  ASSERT_TRUE(find()->has_lost_erasures());
  cluster.run_for(2s);
  EXPECT_EQ(lives(), 2);
  expect_exact_point();
}

TEST_F(Continuous, RestoresNothingFromADamagedBucketButWhatIsSound) {
  add_copier();
  append("orders", 5);
  const uint64_t before = moment();
  note("ann");
  ASSERT_TRUE(catch_up());
  erase("orders");
  note("bob");
  cluster.run_for(1s);
  const auto sound = bucket.objects;
  const SeqNum tail = find()->name().tail;
  for (const auto& [key, content] : sound) {
    SCOPED_TRACE(key);
    bucket.objects = sound;
    bucket.objects[key][content.size() / 2] ^= 1;
    const Status status = download();
    if (key.find("/erasures/") != std::string::npos) {
      EXPECT_FALSE(download({.time_ms = before}));
    } else if (status && manifest()->state.tail() == tail) {
      expect_exact_point();
    }
  }
}

class ContinuousInTheCluster : public Continuous {
 protected:
  ContinuousInTheCluster() : Continuous({.shards = 4, .kept_erasures = 0, .has_backup = true}) {}

  wire::BackupStatus status() {
    return wire::FullStatus::from(client().insist(wire::FullStatus::command()).text)->backup.value();
  }
  bool is_purged(const wire::EraseCommand& command) {
    return decode<wire::Completion>(client().insist(wire::Command(command)).text)->done;
  }
};

TEST_F(ContinuousInTheCluster, MovesADeadNodesStreams) {
  add_copiers();
  for (size_t dead = 0; dead < copiers.size(); ++dead) {
    cluster.storage(dead).crash();
    copiers[dead]->crash();
    for (ShardId shard = 0; shard < 4; ++shard) append(cluster.tag_on(shard), 3);
    cluster.run_for(5 * continuous.interval);
    EXPECT_EQ(find()->name().tail, client().tail());
    EXPECT_LT(status().lag, 5 * continuous.interval);
    cluster.storage(dead).boot();
    copiers[dead]->boot();
    ASSERT_TRUE(cluster.settle());
  }
  EXPECT_EQ(lives(), 1);
  expect_exact_point();
}

TEST_F(ContinuousInTheCluster, OnlyTheWaitForAnErasureWaitsForTheBucket) {
  cluster.run_for(6s);
  EXPECT_THAT(status().problem, HasSubstr("no storage node runs it"));
  add_copiers();
  note("ann");
  const uint64_t before = moment();
  bucket.faults.is_down = true;
  append("orders", 300);
  trim(client().tail());
  const wire::EraseCommand command{"ann", client().tail()};
  for (int second = 0; second < 10; ++second) {
    EXPECT_FALSE(is_purged(command));
    cluster.run_for(1s);
    if (second == 3) cluster.power_cycle_all();
  }
  EXPECT_GE(status().lag, 10s);
  EXPECT_THAT(status().problem, HasSubstr("the bucket is down"));
  bucket.heal();
  erase("ann");
  EXPECT_EQ(restored("ann", {.time_ms = before}).error, wire::ErrorCode::kTrimmed);
  cluster.run_for(8s);
  EXPECT_LT(status().lag, 1s);
  EXPECT_EQ(status().problem, "");
  EXPECT_EQ(lives(), 1);
  expect_exact_point();
}

TEST_F(ContinuousInTheCluster, MakesItsPlaceOnlyUntilItHasClaimedOne) {
  Host& copier = add_copier(cluster, "storage0");
  cluster.run_for(1s);
  ASSERT_EQ(bucket.places_made, 1);
  copier.crash();
  copier.boot();
  cluster.run_for(1s);
  EXPECT_EQ(bucket.places_made, 1);
}

TEST_F(ContinuousInTheCluster, NoticesNodesThatWriteToDifferentPlaces) {
  add_copier(cluster, "storage0");
  SimBucket own_disk(1);
  continuous.bucket = &own_disk;
  add_copier(cluster, "storage1");
  cluster.run_for(1s);
  EXPECT_THAT(status().problem, HasSubstr("different places"));
  copiers.back()->crash();
}

class ContinuousWithAShortList : public Continuous {
 protected:
  ContinuousWithAShortList() : Continuous({.shards = 4, .kept_erasures = 0}) {}
};

TEST_F(ContinuousWithAShortList, CopiesAnewAndWarnsIfItHasMissedErasures) {
  Host& copier = add_copier();
  for (const char* person : {"ann", "bob"}) note(person);
  const uint64_t before = moment();
  copier.crash();
  erase("ann");
  ASSERT_TRUE(cluster.run_until("compacting", [&] { return cluster.state().erasures().compacted() == 1; }));
  append("filler", 3 * cluster.options().snapshot_every_entries, 1);
  copier.boot();
  ASSERT_TRUE(catch_up());
  EXPECT_EQ(lives(), 2);
  EXPECT_FALSE(find()->has_missed_erasures());
  EXPECT_TRUE(find({.time_ms = before})->has_missed_erasures());
  expect_exact_point();
}

class ContinuousWithExpiry : public Continuous {
 protected:
  ContinuousWithExpiry()
      : Continuous({.shards = 4,
                    .retention = {.age = 1s, .forget_age = 1s},
                    .kept_erasures = 0,
                    .id_grace_records = 0}) {
    continuous.keep = continuous.sweep_interval = 1s;
  }

  // One shard stays idle after its first record.
  void work_for(Duration duration) {
    for (Duration passed{}; passed < duration; passed += 100ms) {
      const std::string tag = cluster.tag_on(1 + rounds_ % 3, text("person", rounds_, '-'));
      append(tag, 3, 1000);
      if (++rounds_ % 5 == 0) client().erase({tag, client().tail()});
      cluster.run_for(100ms);
    }
  }

 private:
  size_t rounds_ = 0;
};

TEST_F(ContinuousWithExpiry, StopsGrowingAndKeepsEveryPointOfItsWindow) {
  add_copiers();
  ASSERT_TRUE(client().append(cluster.tag_on(0), "first", {.hold = wire::HoldChange::kHold}).ok());
  // A point's snapshot dates old records, and so grows with the logarithm of the log's age.
  const auto size_without_points = [this] {
    uint64_t total = 0;
    for (const auto& [key, content] : bucket.objects)
      total += key.find("/points/") == std::string::npos ? content.size() : 0;
    return total;
  };
  // Both rise and fall with each renewal of the bases.
  const auto peaks_over = [&](Duration duration) {
    std::pair<size_t, uint64_t> peaks;
    for (Duration passed{}; passed < duration; passed += 100ms) {
      work_for(100ms);
      peaks = {std::max(peaks.first, bucket.objects.size()), std::max(peaks.second, size_without_points())};
    }
    return peaks;
  };
  const auto early = peaks_over(10s);
  const auto late = peaks_over(20s);
  EXPECT_LT(late.first, early.first * 5 / 4);
  EXPECT_LT(late.second, early.second * 5 / 4);
  EXPECT_LT(bucket.keys_with("/erasures/").size(), 30);
  expect_exact_point({.time_ms = now_ms() - continuous.keep / 1ms});
  EXPECT_THAT(restored(cluster.tag_on(0)).records, SizeIs(1));
}

TEST_F(ContinuousWithExpiry, KeepsTheErasuresThatItHasYetToSweep) {
  continuous.sweep_interval = 1h;
  add_copier();
  work_for(8s);
  expect_exact_point();
}

TEST_F(ContinuousWithExpiry, DeletesNothingForAnOutageOrAWrongClock) {
  Host& copier = add_copier();
  work_for(1s);
  ASSERT_TRUE(catch_up());
  const backup::PointId last = find()->id();
  // No later point becomes whole.
  cluster.drop({.types = {storage::Pulled::kType}, .to = {&copier}});
  copier.jump_wall_clock(1000h);
  append(cluster.tag_on(0), 1);
  work_for(5s);
  expect_exact_point({.id = find()->id()});
  EXPECT_GE(find()->id().index, last.index);
  EXPECT_EQ(find()->name().tail, SeqNum(30));
}

TEST_F(ContinuousWithExpiry, GoesOnAfterTrimsHaveOvertakenIt) {
  Host& copier = add_copier();
  work_for(1s);
  copier.pause();
  work_for(5s);
  copier.resume();
  work_for(1s);
  ASSERT_TRUE(catch_up());
  EXPECT_EQ(lives(), 1);
  expect_exact_point();
}

TEST_F(ContinuousWithExpiry, CopierThatWakesAfterItsObjectsHaveExpiredAddsNone) {
  Host& sleeper = add_copier();
  work_for(500ms);
  sleeper.pause();
  add_copier();
  work_for(8s);
  const std::string oldest = bucket.keys_with("/stream-1/").back();
  sleeper.resume();
  for (int round = 0; round < 20; ++round) {
    cluster.run_for(20ms);
    ASSERT_LE(bucket.keys_with("/stream-1/").back(), oldest);
  }
  work_for(1s);
  ASSERT_TRUE(catch_up());
  expect_exact_point();
}

class ContinuousAfterARestore : public Continuous {
 protected:
  // The restored cluster has Ann and Bob, and has lost Eve, and a second record of Ann.
  ContinuousAfterARestore() : Continuous({.shards = 4, .retention = kLongRetention}) {
    add_copier();
    note("ann");
    only_ann = moment();
    note("bob");
    const uint64_t chosen = moment();
    note("eve");
    note("ann");
    with_eve = moment();
    CHECK(download({.time_ms = chosen}).ok());
    CHECK(restore(target).ok());
    CHECK(target.settle());
    CHECK(take_over(target).ok());
  }
  ~ContinuousAfterARestore() override {
    for (Host* copier : copiers) copier->crash();
  }

  bool strands_erasures(const backup::PointChoice& choice) {
    EXPECT_TRUE(download(choice));
    return !read_old_folders(*manifest(), {}).folders_with_stranded_erasures().empty();
  }
  backup::PointChoice in_first_life(uint64_t time_ms) {
    const auto objects = bucket.objects;
    std::erase_if(bucket.objects, [](const auto& item) { return item.first.starts_with("life-2"); });
    const backup::PointId id = find({.time_ms = time_ms})->id();
    bucket.objects = objects;
    return {.id = id};
  }

  SimCluster target{same_shape()};
  uint64_t only_ann = 0;
  uint64_t with_eve = 0;
};

TEST_F(ContinuousAfterARestore, ErasuresReachTheOldLifeOrRefuseIt) {
  add_copier(target);
  ASSERT_TRUE(catch_up(target));
  EXPECT_EQ(find()->id().life, 2);
  EXPECT_FALSE(strands_erasures(in_first_life(with_eve)));
  target.engine(0).erase_and_wait({"ann", SeqNum(2)});
  ASSERT_TRUE(catch_up(target));
  EXPECT_FALSE(strands_erasures(in_first_life(only_ann)));
  EXPECT_EQ(restored("ann", in_first_life(only_ann)).error, wire::ErrorCode::kTrimmed);
  EXPECT_TRUE(strands_erasures(in_first_life(with_eve)));
}

TEST_F(ContinuousAfterARestore, NewLifeVouchesForNoErasuresOfTheOld) {
  const backup::PointChoice old = in_first_life(with_eve);
  const uint64_t end_ms = find(old)->newest_ms();
  add_copier(target).jump_wall_clock(1h);
  ASSERT_TRUE(catch_up(target));
  ASSERT_GT(find(old)->newest_ms(), end_ms);
  EXPECT_EQ(find(old)->listed_until_ms(), end_ms);
  EXPECT_EQ(find()->listed_until_ms(), find()->newest_ms());
}

TEST_F(ContinuousAfterARestore, OldLifeGoesAfterASweepsIntervalOnceAnErasureWaits) {
  continuous.sweep_interval = 2s;
  const Host& copier = add_copier(target);
  ASSERT_TRUE(catch_up(target));
  target.run_for(5s);
  ASSERT_THAT(bucket.keys_with("life-1/"), testing::Not(IsEmpty()));
  bucket.objects.at("lives/" + backup::name_of(1)).back() ^= 1;
  target.engine(0).erase_and_wait({"ann", SeqNum(2)});
  ASSERT_TRUE(target.run_until("the sweep", [&] {
    return report_of(copier).listed_erasures == 1 && report_of(copier).unswept_erasures == 0;
  }));
  EXPECT_FALSE(bucket.has_bytes("home of ann"));
  EXPECT_THAT(bucket.keys_with("life-1/"), IsEmpty());
  EXPECT_THAT(restored("bob").records, SizeIs(1));
}

TEST_F(ContinuousAfterARestore, OldLifeStaysUntilTheNewOneIsWhole) {
  continuous.sweep_interval = 1s;
  Host& copier = add_copier(target);
  target.drop({.types = {storage::Pulled::kType}, .to = {&copier}});
  target.engine(0).erase_and_wait({"ann", SeqNum(2)});
  target.run_for(5s);
  EXPECT_EQ(report_of(copier).unswept_erasures, 1);
  EXPECT_EQ(find()->id().life, 1);
}

TEST_F(ContinuousAfterARestore, OldClusterStopsAndItsLifeExpires) {
  continuous.keep = 1s;
  add_copier(target);
  ASSERT_TRUE(catch_up(target));
  cluster.run_for(2s);
  EXPECT_THAT(report_of(*copiers[0]).problem, HasSubstr("belongs to another copy"));
  EXPECT_THAT(bucket.keys_with("life-1/"), testing::Not(IsEmpty()));
  target.run_for(2s);
  cluster.run_for(2s);
  EXPECT_THAT(bucket.keys_with("life-1/"), IsEmpty());
  EXPECT_EQ(lives(), 2);
  EXPECT_THAT(restored("bob").records, SizeIs(1));
}

class ContinuousAfterFoldersArePutBack : public Continuous {
 protected:
  // The first history goes on after the folders are copied.
  ContinuousAfterFoldersArePutBack() {
    add_copier();
    append("orders", 3);
    CHECK(catch_up());
    for (const Node& node : cluster.nodes()) node.crash();
    clone_folders(back);
    cluster.power_cycle_all();
  }
  ~ContinuousAfterFoldersArePutBack() override { copiers.back()->crash(); }

  void back_up_the_second_history() {
    for (const Node& node : back.nodes()) node.boot();
    for (int id = 0; id < 100; ++id)
      ASSERT_TRUE(back.engine(0).insist(append_of("orders", text("other", id))).ok());
    ASSERT_TRUE(take_over(back));
    add_copier(back);
    back.run_for(3s);
    EXPECT_EQ(restored("orders").records.back().id, "other99");
  }

  SimCluster back{same_shape()};
};

TEST_F(ContinuousAfterFoldersArePutBack, BeginsAnew) {
  append("orders", 3);
  ASSERT_TRUE(catch_up());
  back_up_the_second_history();
  EXPECT_EQ(lives(), 2);
}

TEST_F(ContinuousAfterFoldersArePutBack, FillsNoLostPointWithOtherRecords) {
  cluster.drop({.types = {storage::Pulled::kType}, .to = {copiers[0]}});
  append("orders", 3);
  cluster.run_for(1s);
  back_up_the_second_history();
  EXPECT_EQ(find({.upto = SeqNum(6)})->name().tail, SeqNum(3));
}

TEST_F(Continuous, RestoreOfAnEarlyPointPassesTheLaterFences) {
  add_copier();
  note("ann");
  const uint64_t before = moment();
  for (Host* host : cluster.hosts(Role::kSequencer)) host->jump_wall_clock(1h);
  cluster.power_cycle_all();
  note("bob");
  ASSERT_TRUE(catch_up());
  ASSERT_TRUE(download({.time_ms = before}));
  SimCluster target(same_shape());
  ASSERT_TRUE(restore(target));
  target.engine(0).tail();
  EXPECT_GE(target.state().last_fence(), cluster.state().last_fence());
}

class RandomRun : BucketRig {
 public:
  explicit RandomRun(Random random) : BucketRig(draw_shape(random)), random_(random) {
    continuous.interval = any_scale(random_, 10ms, 200ms);
    continuous.keep = any_scale(random_, 100ms, 5s);
    continuous.sweep_interval = any_scale(random_, 10ms, 1s);
    continuous.trim_delay = any_scale(random_, 1ms, 500ms);
    continuous.object_bytes = any_scale(random_, 256, 64 * kKiB);
    if (random_.chance(0.5)) continuous.most_small_objects = any_scale(random_, 2, 30);
    continuous.copying.chunk_bytes = any_scale(random_, 64, 8 * kKiB);
  }

  void run() {
    begin();
    for (size_t round = 0; round < 30 && !testing::Test::HasFailure(); ++round) {
      if (random_.chance(0.3)) trouble_the_backup();
      work();
      if (random_.chance(0.08)) restore_any_point();
    }
    workload_.stop();
    heal();
    ASSERT_TRUE(cluster.settle()) << cluster.unsettled();
    ASSERT_TRUE(catch_up());
    expect_exact_point();
    restore_any_point();
    EXPECT_EQ(cluster.verdict(), "");
    expect_a_sweep();
  }

  void run_with_standby() {
    begin();
    ClusterOptions shape = cluster.options();
    shape.storage_nodes = 3 + random_.below(2);
    shape.loops = 1 + random_.below(2);
    shape.has_backup = false;
    SimStandby standby(*this, shape);
    for (size_t round = 0; round < 30 && !testing::Test::HasFailure(); ++round) {
      if (random_.chance(0.3)) trouble_the_backup();
      work();
      if (random_.chance(0.3)) trouble(standby);
      if (random_.chance(0.8)) standby.run_for(any_scale(random_, 5ms, 500ms));
    }
    const bool is_forced = random_.chance(0.5) && find();
    bucket.heal();
    if (!is_forced || random_.chance(0.5)) heal();
    workload_.start(10, 1s);
    const Result<backup::Goal> goal = standby.promote(is_forced);
    workload_.stop();
    ASSERT_TRUE(goal) << goal.failure().message;
    if (!is_forced) {
      // The old site has ordered nothing since.
      const State& last = goal->point.state;
      EXPECT_EQ(last.tail(), cluster.state().tail());
      EXPECT_EQ(last.trims(), cluster.state().trims());
      EXPECT_EQ(last.erasures().count(), cluster.state().erasures().count());
    }
    standby.expect_exact_log(*goal);
  }

 private:
  void begin() {
    for (size_t left = random_.below(6); left > 0; --left) work();
    if (cluster.options().has_backup) add_copiers();
    for (size_t left = random_.below(2) + (copiers.empty() ? 1 : 0); left > 0; --left) add_copier();
  }

  void heal() {
    faults_.heal();
    bucket.heal();
    for (Host* copier : copiers) {
      copier->disk().options = {};
      copier->resume();
      copier->boot();
    }
  }

  void trouble(SimStandby& standby) {
    if (!standby.machines.front().position || random_.chance(0.7)) {
      return standby.restart(standby.machines[random_.below(standby.machines.size())],
                             one_of(random_, {Ending::kCrash, Ending::kPowerLoss}));
    }
    std::ignore = standby.handover(false).ask();
    work();
    standby.run_for(any_scale(random_, 5ms, 500ms));
    bucket.heal();
    EXPECT_TRUE(backup::cancel_handover(bucket));
  }

  static ClusterOptions draw_shape(Random& random) {
    ClusterOptions shape{.seed = random.next(),
                         .storage_nodes = 3 + random.below(2),
                         .shards = one_of<ShardId>(random, {1, 2, 3, 5}),
                         .relays = random.chance(0.2) ? 2U : 0U,
                         .rebuild_after = 1s};
    shape.has_backup = random.chance(0.6);
    if (shape.has_backup && random.chance(0.5)) shape.kept_erasures = random.below(2);
    shape.id_grace_records = random.chance(0.7) ? 0 : 1000;
    if (random.chance(0.7)) shape.retention = {.age = one_of<Duration>(random, {500ms, kLongRetention.age})};
    return shape;
  }

  void work() {
    const Duration period = any_scale(random_, 5ms, 300ms);
    workload_.start(any_scale(random_, 4, 30), period);
    if (random_.chance(0.3))
      cluster.world().scheduler().after(random_.between(0s, period), [this] { faults_.inject(); });
    cluster.run_for(period);
  }

  void trouble_the_backup() {
    Host& copier = *copiers[random_.below(copiers.size())];
    if (random_.chance(0.5)) {
      const auto chance = [this] { return random_.chance(0.4) ? 0.2 : 0; };
      bucket.faults = {random_.chance(0.2), chance(), chance(), chance()};
      copier.disk().options.max_latency = any_scale(random_, 1ms, 200ms);
    } else if (copier.paused() || !copier.up()) {
      copier.resume();
      copier.boot();
    } else {
      random_.chance(0.5) ? copier.crash() : copier.pause();
      if (random_.chance(0.5)) copier.boot();
    }
  }

  // Whatever the bucket offers must restore.
  void restore_any_point() {
    const Result<backup::Restorable> newest = find();
    if (!newest) return;
    const backup::PointChoice choice{.time_ms = newest->oldest_ms() +
                                                random_.below(newest->newest_ms() + 1 - newest->oldest_ms())};
    expect_exact_point(find(choice) ? choice : backup::PointChoice());
  }

  // A tag that was erased to its end has no data left in the bucket.
  void expect_a_sweep() {
    const std::string& tag = workload_.tags()[random_.below(workload_.tags().size())];
    if (workload_.mark_of(tag).empty() || cluster.state().policy().retention.age == 0s) return;
    cluster.run_for(3s);  // For the workload's late attempts.
    cluster.engine(0).erase_and_wait({tag, cluster.engine(0).tail()});
    for (int seconds = 0; seconds < 30 && bucket.has_bytes(workload_.mark_of(tag)); ++seconds)
      cluster.run_for(1s);
    EXPECT_FALSE(bucket.has_bytes(workload_.mark_of(tag)));
  }

  Random random_;
  Workload workload_{cluster, random_.next()};
  Faults faults_{cluster, random_.next(), false};
};

TEST(RandomBackups, RestoreAnyPointOfABucketThatFails) {
  const Seeds seeds = chosen_seeds({1, 20});
  for (uint64_t seed = seeds.first; seed < seeds.end() && !HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    RandomRun(Random(seed)).run();
  }
}

TEST(RandomBackups, PromoteAStandbyOfABucketThatFails) {
  const Seeds seeds = chosen_seeds({1, 10});
  for (uint64_t seed = seeds.first; seed < seeds.end() && !HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    RandomRun(Random(seed)).run_with_standby();
  }
}

}  // namespace
}  // namespace metalog::sim
