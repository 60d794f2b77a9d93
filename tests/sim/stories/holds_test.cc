// A held tag keeps its records, numbers, request IDs and conditions, whatever is trimmed.
#include "common/wire/feed.h"
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class Holding : public Story {
 protected:
  explicit Holding(const ClusterOptions& options = {.id_grace_records = 10}) : Story(options) {}

  SeqNum hold(const std::string& id = "hold") {
    return append(tag, id, {.data = "held data", .hold = kHold});
  }
  void trim_all(bool forget = false) { trim(cluster.state().tail() + 1, forget); }
  void release(std::optional<SeqNum> before = {}) {
    EXPECT_TRUE(engine(0).insist(Release{tag, before}).ok());
  }

  // Writes more than a few segments, and has all that was there before deleted from every log.
  void lap(bool forget = false) {
    append_many(cluster.tag_on(0, "filler"), 60, 4000);
    trim_all(forget);
    cluster.run_for(17s);
  }

  // A call that is dated after the trim of its record, and is told that it is a duplicate.
  Append find_the_held_record() {
    Append call = append_of(tag, "hold", {.data = "held data"});
    call.since = cluster.state().trims().before;
    EXPECT_TRUE(engine(0).call(call).duplicate);
    return call;
  }

  void rebuild(const Node& node) {
    node.wipe();
    node.boot();
    cluster.settle();
    cluster.run_for(1s);
  }

  uint64_t metric(const char* name, size_t node = 0) { return cluster.storage(node).host().metric(name); }
  std::vector<std::string> held_tags(const std::string& prefix = "") {
    std::vector<std::string> names;
    for (const wire::HeldTag& held : engine(1).held(prefix)) names.push_back(held.tag);
    return names;
  }
};

TEST_F(Holding, ATagKeepsAllThroughTrimsForgettingsRebuildsAndPowerCuts) {
  const SeqNum older = append(tag, "older");
  const SeqNum held = hold();
  const SeqNum linked = append(other_tag, "signal", {.also = {tag}});
  lap(true);
  const SeqNum later = append(tag, "later", {.if_last = linked});
  lap(true);
  for (const Node* node : cluster.nodes(Role::kStorage)) rebuild(*node);
  cluster.power_cycle_all();

  expect_on_every_replica(tag, {older, held, linked, later});
  EXPECT_THAT(engine(1).latest(tag).seqs(), ElementsAre(later));
  EXPECT_THAT(engine(1).call(Read{.tag = tag, .limit = 1, .id = "older"}).seqs(), ElementsAre(older));
  const Answer again = engine(1).append(tag, "hold", {.data = "held data"});
  EXPECT_TRUE(again.duplicate && again.seq == held) << again;
  EXPECT_EQ(engine(1).append(tag, "hold").error, ErrorCode::kIdReused);
  EXPECT_EQ(engine(1).append(tag, "anew", {.if_last = SeqNum()}).seq, later);
  EXPECT_TRUE(engine(1).append(tag, "next", {.if_last = later}).ok());
  EXPECT_THAT(engine(1).read(other_tag).seqs(), IsEmpty());
  EXPECT_EQ(engine(1).read("").error, ErrorCode::kTrimmed);
}

TEST_F(Holding, WhatIsHeldIsCopiedOnceAndTheLogIsFreed) {
  hold();
  append_many(tag, 20, 1000);
  lap();
  const uint64_t written_bytes = metric("storage_held_written_bytes_total");
  const uint64_t used_bytes = cluster.storage(0).disk().folder().used_bytes();
  EXPECT_GT(written_bytes, 20'000);
  for (int i = 0; i < 5; ++i) lap();
  EXPECT_EQ(metric("storage_held_written_bytes_total"), written_bytes);
  EXPECT_LT(cluster.storage(0).disk().folder().used_bytes(), used_bytes + 240'000);
}

TEST_F(Holding, WhatIsReleasedBeforeATrimReachesItIsNeverCopied) {
  hold();
  append(tag, "result", {.hold = kRelease});
  lap();
  EXPECT_EQ(metric("storage_held_written_bytes_total"), 0);
  EXPECT_EQ(engine(1).read(tag).error, ErrorCode::kTrimmed);
}

class HoldingInABusyLog : public Holding {
 protected:
  HoldingInABusyLog()
      : Holding(
            {.log = {.segment_bytes = kMiB}, .index = {.table_postings = 1 << 16}, .id_grace_records = 10}) {}

  void append_batches(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      Append batch{.tag = text("filler/", cluster.state().tail().value, '/', i)};
      while (batch.records.size() < kMaxAppendRecords) batch.records.push_back({text(batch.records.size())});
      ASSERT_TRUE(engine(0).insist(batch).ok());
    }
  }
};

TEST_F(HoldingInABusyLog, WhatIsReleasedBeforeTheLogTurnsOverIsNeverCopied) {
  const SeqNum held = hold();
  append_batches(50);
  const SeqNum result = append(tag, "result", {.hold = kRelease});
  trim(held + 1);
  append_batches(15);
  cluster.run_for(2s);
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(held, result));
  trim(result + 1);
  cluster.run_for(32s);
  EXPECT_EQ(metric("storage_held_written_bytes_total"), 0);
}

TEST_F(Holding, TheRecordsGoWithTheTrimThatPassesTheRelease) {
  const SeqNum held = hold();
  lap();
  const SeqNum result = append(tag, "result", {.hold = kRelease});
  EXPECT_THAT(held_tags(), IsEmpty());
  trim(result);
  cluster.run_for(17s);
  expect_on_every_replica(tag, {held, result});
  trim(result + 1);
  EXPECT_EQ(engine(1).read(tag).error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(1).append(tag, "anew", {.if_last = SeqNum()}).seq, result);
  lap();
  EXPECT_EQ(metric("storage_held_file_bytes"), 0);
  for (const auto& [name, file] : cluster.storage(0).disk().folder().files())
    EXPECT_FALSE(name.starts_with("held"));
}

TEST_F(Holding, NeitherADuplicateNorALateSignalHoldsAgain) {
  append(tag, "early signal", {.hold = kHoldIfNew});
  EXPECT_THAT(held_tags(), ElementsAre(tag));
  hold();
  append(tag, "result", {.hold = kRelease});
  hold();
  append(tag, "late signal", {.hold = kHoldIfNew});
  EXPECT_THAT(held_tags(), IsEmpty());
  trim_all();
  EXPECT_EQ(engine(1).read(tag).error, ErrorCode::kTrimmed);
}

TEST_F(Holding, ReleasingBeforeAPointKeepsTheRestHeld) {
  hold();
  const SeqNum snapshot = append(tag, "snapshot");
  lap();
  EXPECT_EQ(engine(0).call(Release{tag, cluster.state().tail() + 2}).error, ErrorCode::kBeyondTail);
  release(snapshot);
  for (int laps = 0; laps < 3; ++laps, lap(true), rebuild(cluster.storage(laps % 3))) {
    EXPECT_EQ(engine(1).read(tag).error, ErrorCode::kTrimmed);
    EXPECT_THAT(engine(1).read(tag, snapshot - 1).seqs(), ElementsAre(snapshot));
    EXPECT_EQ(engine(1).held().at(0).first, snapshot);
  }
}

TEST_F(Holding, AReaderThatGoesOnFromTrimmedSkipsNoHeldRecord) {
  const auto read_on = [&](const std::string& name) {
    const Answer refused = engine(1).read(name);
    EXPECT_EQ(refused.error, ErrorCode::kTrimmed);
    return engine(1).read(name, refused.seq - 1).seqs();
  };
  append(tag, "trimmed before the hold");
  trim_all();
  const SeqNum held = hold();
  const SeqNum snapshot = append(tag, "snapshot");
  trim_all();
  EXPECT_THAT(read_on(tag), ElementsAre(held, snapshot));
  release(snapshot);
  EXPECT_THAT(read_on(tag), ElementsAre(snapshot));
  lap();
  EXPECT_THAT(read_on(tag), ElementsAre(snapshot));
}

TEST_F(Holding, AReleaseWithoutARecordShowsAtOnceEvenWhereItHasNotArrived) {
  hold();
  lap();
  const SeqNum tail = engine(0).tail();
  const Node& lagging = *cluster.followers(0)[0];
  cluster.drop({.types = kEntries, .to = lagging.loops});
  release();
  EXPECT_FALSE(read_from(lagging, tag).ok());
  EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(0).tail(), tail);
}

TEST_F(Holding, ALateReleaseDoesNotEndALaterHold) {
  const SeqNum first = hold();
  const Release call{.tag = tag, .upto = first};
  EXPECT_TRUE(engine(0).call(call).ok());
  const SeqNum second = hold("again");
  EXPECT_TRUE(engine(1).call(call).ok());
  lap();
  expect_on_every_replica(tag, {first, second});
}

TEST_F(Holding, AHoldThatCrossesATrimBringsNothingBack) {
  const SeqNum older = append(tag, "older");
  const Node& lagging = *cluster.followers(0)[0];
  const size_t slow = cluster.hold({.types = kEntries});
  const Pending holding = engine(0).start(append_of(tag, "hold", {.hold = kHold}));
  cluster.run_for(2ms);
  trim(older + 1);
  EXPECT_EQ(engine(1).read(tag).error, ErrorCode::kTrimmed);
  ASSERT_FALSE(holding->arrived);
  lagging.crash();
  network().remove_filter(slow);
  const SeqNum held = engine(0).await(holding).seq;

  // The replica that was away learns the trim point of that cut from the log.
  cluster.run_for(1s);
  trim_all();
  lagging.boot();
  cluster.settle();
  for (const Node* node : cluster.nodes(Role::kStorage))
    EXPECT_EQ(read_from(*node, tag).error, ErrorCode::kTrimmed);
  EXPECT_THAT(engine(1).read(tag, older).seqs(), ElementsAre(held));
}

TEST_F(Holding, AReplicaThatHasNotHeardOfAHoldFreesNothingThatItReaches) {
  const std::vector<SeqNum> older = append_many(tag, 60, 4000);
  const Node& lagging = *cluster.followers(0)[0];
  const size_t deaf = cluster.drop({.types = kEntries, .to = lagging.loops});
  std::vector<SeqNum> all = older;
  all.push_back(hold());
  trim(older.back() + 1);
  cluster.run_for(17s);
  network().remove_filter(deaf);
  expect_on_every_replica(tag, all);
}

TEST_F(Holding, ALinkThatIsStillOpenAtTheTrimIsCopiedToo) {
  const SeqNum held = hold();
  const Node& lagging = *cluster.followers(0)[0];
  const size_t deaf = cluster.drop({.types = kEntries, .to = lagging.loops});
  const SeqNum linked = append(other_tag, "signal", {.also = {tag}});
  trim_all();
  cluster.run_for(100ms);
  network().remove_filter(deaf);
  lap();
  expect_on_every_replica(tag, {held, linked});
}

TEST_F(Holding, APowerCutAtAnyMomentOfTheCopyingLosesNothing) {
  std::vector<SeqNum> all{hold()};
  for (Duration delay = 0ms; delay < 120ms; delay += 3ms) {
    for (const SeqNum seq : append_many(tag, 3, 20'000)) all.push_back(seq);
    trim_all();
    append_many(other_tag, 12);
    cluster.run_for(delay);
    cluster.power_cycle_all();
    cluster.settle();
  }
  EXPECT_GT(metric("storage_held_bytes"), 0);
  expect_on_every_replica(tag, all);
}

TEST_F(Holding, ALateAttemptOfACallThatFoundAHeldRecordMakesNoSecondOne) {
  for (const bool with_record : {true, false}) {
    tag = cluster.tag_on(0, with_record ? "one" : "two");
    hold();
    lap();
    const Append call = find_the_held_record();
    with_record ? void(append(tag, "result", {.hold = kRelease})) : release();
    if (with_record) trim_all();
    for (int laps = 0; laps < 3; ++laps, lap()) EXPECT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
  }
}

TEST_F(Holding, ACommandThatTookNoRecordRefusesNoSlowAppend) {
  append(other_tag, "trimmed");
  append(cluster.tag_on(0, "stays"), "hold", {.hold = kHold});
  const SeqNum held = hold();
  release(held);
  trim(held);
  cluster.run_for(17s);
  Append slow = append_of(tag, "slow");
  slow.since = SeqNum(1);
  EXPECT_TRUE(engine(1).call(slow).ok());
}

// A disk that is over half full copies forward in steps, and an early one drops the release.
TEST_F(Holding, ALateAttemptMakesNoSecondRecordBetweenTheStepsOfATrim) {
  for (int i = 0; i < 300; ++i) append(cluster.tag_on(0, text("idle", i, "/")), "start", {.hold = kHold});
  hold();
  lap();
  const Append call = find_the_held_record();
  append(tag, "result", {.hold = kRelease});
  for (int i = 0; i < 40; ++i, cluster.run_for(100ms)) append_many(cluster.tag_on(0, "filler"), 5, 100'000);
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.capacity_bytes = host->disk().folder().used_bytes() * 17 / 10;
  cluster.run_for(2s);
  trim_all();
  append_many(other_tag, 12);
  for (int i = 0; i < 200; ++i, cluster.run_for(50ms))
    ASSERT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
}

struct HoldingAndReleasing : Holding, testing::WithParamInterface<bool> {
  void release_either_way() { GetParam() ? void(append(tag, "result", {.hold = kRelease})) : release(); }
};

// It skips the passes that its peers have made, and then gets the hold and its release from their logs.
TEST_P(HoldingAndReleasing, ALateAttemptMakesNoSecondRecordAtAReplicaThatWasAway) {
  const Node& away = *cluster.followers(0)[0];
  const std::string filler = cluster.tag_on(0, "filler");
  append_many(filler, 1500, 200);
  cluster.settle();
  away.crash();
  const SeqNum held = hold();
  trim_all();
  const Append call = find_the_held_record();
  append(other_tag, "between");
  release_either_way();
  append_many(filler, 1500, 200);
  trim(held + 3);
  cluster.run_for(16s);
  EXPECT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
  away.boot();
  cluster.settle();
  make_primary(0, away);
  EXPECT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
}

TEST_P(HoldingAndReleasing, OnlyTheReleasedTagsSlowAppendsAreRefused) {
  const std::string stays = cluster.tag_on(0, "stays");
  append(stays, "hold", {.hold = kHold});
  hold();
  lap(true);
  const Append call = find_the_held_record();
  append(stays, "since that date");
  release_either_way();
  trim_all();
  EXPECT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
  for (const std::string& name : {cluster.tag_on(0, "new"), stays}) {
    Append slow = append_of(name, "slow");
    slow.since = call.since;
    EXPECT_TRUE(engine(1).call(slow).ok()) << name;
  }
  lap(true);
  for (int laps = 0; laps < 3; ++laps) {
    rebuild(cluster.storage(laps));
    EXPECT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
  }
  cluster.run_for(40s);
  EXPECT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
}

INSTANTIATE_TEST_SUITE_P(WithARecord, HoldingAndReleasing, testing::Bool());

TEST_F(Holding, ATagThatWasForgottenBeforeItsHoldStaysNew) {
  append(tag, "an earlier life");
  trim_all(true);
  const SeqNum held = append(tag, "start", {.if_last = SeqNum(), .hold = kHold});
  // The metalog now drops the first forgetting.
  append(other_tag, "one");
  trim_all(true);
  append(other_tag, "two");
  trim_all();
  expect_on_every_replica(tag, {held});
  lap();
  expect_on_every_replica(tag, {held});
}

TEST_F(Holding, AForgettingThatOvertakesAHoldAndAnEarlierRecordMakesTheTagNew) {
  append(tag, "an earlier life");
  cluster.settle();
  const size_t slow = cluster.hold({.types = kEntries});
  const Pending plain = engine(0).start(append_of(tag, "plain"));
  cluster.run_for(1ms);
  const Pending holding = engine(0).start(append_of(tag, "hold", {.hold = kHold}));
  cluster.run_for(1ms);
  trim_all(true);
  ASSERT_FALSE(plain->arrived);
  const Node& lagging = *cluster.followers(0)[0];
  lagging.crash();
  network().remove_filter(slow);
  const std::vector<SeqNum> all{engine(0).await(plain).seq, engine(0).await(holding).seq};
  EXPECT_EQ(engine(1).read(tag).seqs(), all);

  // The metalog drops that forgetting, so the replica that was away must learn of it from the log.
  for (const char* id : {"one", "two", "three"}) {
    append(other_tag, id);
    cluster.run_for(300ms);
    trim_all(true);
  }
  lagging.boot();
  cluster.settle();
  expect_on_every_replica(tag, all);
  lap(true);
  expect_on_every_replica(tag, all);
}

// The tag has a link whose record is slow, and then a hold that is slow.
struct HoldingBehindALink : Holding {
  void SetUp() override {
    old = append(tag, "old");
    cluster.settle();
    slow_home = slow_down(cluster.state().shard_count() - 1);
    linked = engine(0).start(append_of(other_tag, "linked", {.also = {tag}}));
    cluster.run_for(5ms);
    slow_hold = slow_down(0);
    holding = engine(0).start(append_of(tag, "hold", {.hold = kHold}));
    cluster.run_for(1ms);
    ASSERT_FALSE(linked->arrived);
  }
  size_t slow_down(size_t id) {
    return network().add_filter([id](const Host&, const Host&, const Message& message) {
      const auto replicate = message.as<storage::Replicate>();
      return replicate && replicate->batch.shard == id ? Treatment::kHold : Treatment::kDeliver;
    });
  }
  SeqNum finish(size_t filter, const Pending& call) {
    EXPECT_FALSE(call->arrived);
    network().remove_filter(filter);
    return engine(0).await(call).seq;
  }

  SeqNum old;
  size_t slow_home = 0;
  size_t slow_hold = 0;
  Pending linked;
  Pending holding;
};

TEST_F(HoldingBehindALink, AForgettingBeforeTheLinksRecordMakesTheTagNew) {
  trim(old + 1, true);
  const SeqNum first = finish(slow_home, linked);
  const SeqNum held = finish(slow_hold, holding);
  expect_on_every_replica(tag, {first, held});
  lap(true);
  expect_on_every_replica(tag, {first, held});
}

TEST_F(HoldingBehindALink, AForgettingAfterTheLinksRecordDoesNot) {
  const SeqNum first = finish(slow_home, linked);
  trim(old + 1, true);
  const SeqNum held = finish(slow_hold, holding);
  for (int laps = 0; laps < 2; ++laps, lap(true)) {
    EXPECT_EQ(engine(1).read(tag).error, ErrorCode::kTrimmed);
    EXPECT_THAT(engine(1).read(tag, old).seqs(), ElementsAre(first, held));
  }
}

TEST_F(Holding, AHoldDoesNotTakeATagForForgottenWhileItsKeptRecordIsAnOpenLink) {
  const SeqNum trimmed = append(tag, "trimmed");
  const Pending kept = engine(1).start(append_of(other_tag, "kept", {.also = {tag}}));
  const Offset length = shard(0).ordered.length;
  cluster.run_until("the link", [&] { return shard(0).ordered.length > length; });
  const size_t no_outcome = network().add_filter([](const Host&, const Host&, const Message& message) {
    const bool is_entries = std::ranges::count(kEntries, message.type) > 0;
    return is_entries && load<ShardId>(message.body.data()) == 0 ? Treatment::kDrop : Treatment::kDeliver;
  });
  ASSERT_TRUE(engine(1).await(kept).ok());
  trim(trimmed + 1, true);
  const Pending holding = engine(0).start(append_of(tag, "hold", {.hold = kHold}));
  cluster.run_for(20ms);
  network().remove_filter(no_outcome);
  EXPECT_TRUE(engine(0).await(holding).ok());
  EXPECT_EQ(engine(1).read(tag).error, ErrorCode::kTrimmed);
}

TEST_F(Holding, AReplicaThatMissedATrimDoesNotVouchForADuplicate) {
  const SeqNum first = append(tag, "charge");
  cluster.settle();
  drop_but_for_witnessing(cluster,
                          {.from = cluster.hosts(Role::kSequencer), .to = cluster.hosts(Role::kStorage)});
  trim(first + 1);
  Append call = append_of(tag, "charge");
  call.since = SeqNum(1);
  EXPECT_FALSE(engine(0).call(call, 30ms).ok());
}

TEST_F(Holding, ABatchThatOverlapsATagsFirstRecordIsNotTakenForAPartlyTrimmedOne) {
  append(other_tag, "before");
  trim_all();
  append(tag, "second", {.hold = kHold});
  trim_all();
  EXPECT_EQ(engine(0).call(Append{tag, {{"first"}, {"second"}}}).error, ErrorCode::kIdReused);
}

TEST_F(Holding, ADamagedCopyIsFoundAndReplaced) {
  const SeqNum held = hold();
  lap();
  SimDisk& disk = cluster.storage(0).disk();
  ASSERT_TRUE(disk.flip_random_bit("held-"));
  cluster.run_for(10s);
  expect_on_every_replica(tag, {held});
}

TEST_F(Holding, DamageInDifferentPlacesOnAllReplicasLosesNothing) {
  std::vector<SeqNum> all{hold()};
  for (size_t i = 0; i < 3; ++i) all.push_back(append(tag, text(i), {.data = text("copy number ", i)}));
  lap();
  all.push_back(append(tag, "in the log"));
  for (size_t i = 0; i < 3; ++i) corrupt(cluster.storage(i), text("copy number ", i));
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.settle());
  expect_on_every_replica(tag, all);
  for (const Node* node : cluster.nodes(Role::kStorage)) rebuild(*node);
  expect_on_every_replica(tag, all);
}

TEST_F(Holding, ARecordThatEveryReplicaHasLostTakesNoOtherWithIt) {
  const std::string spared = cluster.tag_on(0, "spared");
  const SeqNum held = append(spared, "hold", {.hold = kHold});
  hold();
  lap();
  for (const Node* node : cluster.nodes(Role::kStorage)) corrupt(*node, "held data");
  cluster.run_for(20s);
  const SeqNum later = append(spared, "later");
  lap();
  for (const Node* node : cluster.nodes(Role::kStorage))
    EXPECT_THAT(read_from(*node, spared).seqs(), ElementsAre(held, later));
  release();
  lap();
  rebuild(cluster.storage(0));
  expect_on_every_replica(spared, {held, later});
}

TEST_F(Holding, AMissingFileIsMadeAgainFromThePeersCopies) {
  const SeqNum held = hold();
  lap();
  SimDisk& disk = cluster.storage(0).disk();
  ASSERT_TRUE(disk.remove(std::string(disk.folder().files().lower_bound("held-")->first)));
  const SeqNum later = append(tag, "later");
  lap();
  expect_on_every_replica(tag, {held, later});
}

TEST_F(Holding, AReplicaWithoutRoomToCopyKeepsReleasedIdsUntilTheNextTrim) {
  const std::string data(900'000, 'd');
  append(tag, "hold", {.data = data, .hold = kHold});
  append_many(cluster.tag_on(0, "filler"), 30, 4000);
  cluster.run_for(1s);
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.capacity_bytes = host->disk().folder().used_bytes() + 600'000;
  trim_all();
  cluster.run_for(17s);
  ASSERT_EQ(metric("storage_held_bytes"), 0);
  Append call = append_of(tag, "hold", {.data = data});
  call.since = cluster.state().trims().before;
  EXPECT_TRUE(engine(0).call(call).duplicate);

  release();
  cluster.run_for(5s);
  EXPECT_LT(metric("log_stored_bytes"), data.size());
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 1024 * kMiB;
  cluster.run_for(5s);
  EXPECT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
  EXPECT_TRUE(engine(1).append(tag, "another").ok());
}

TEST_F(Holding, AFileThatCannotBeOpenedForAWhileIsNotDiscarded) {
  const SeqNum held = hold();
  lap();
  const SeqNum later = append(tag, "later");
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.unopenable = "held-";
  cluster.run_for(10s);
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.unopenable.clear();
  ASSERT_TRUE(cluster.settle());
  expect_on_every_replica(tag, {held, later});
}

TEST_F(Holding, ARecordThatIsDamagedBeforeItIsCopiedComesFromThePeersCopies) {
  const SeqNum held = hold();
  append_many(tag, 60, 4000);
  cluster.settle();
  const Node& damaged = *cluster.followers(0)[0];
  damaged.crash();
  corrupt(damaged, "held data");
  const size_t no_repair = cluster.drop({.types = {storage::Pull::kType}, .from = damaged.loops});
  damaged.boot();
  cluster.run_for(1s);
  trim_all();
  cluster.run_for(20s);
  network().remove_filter(no_repair);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(read_from(damaged, tag).seqs().at(0), held);
}

TEST_F(Holding, ReleasedCopiesAreRewrittenAwayAndTheOthersStay) {
  std::vector<std::string> tags;
  std::vector<SeqNum> seqs;
  for (size_t i = 0; i < 300; ++i) {
    tags.push_back(cluster.tag_on(0, text(i % 10 == 0 ? "stays" : "goes", i, "/")));
    seqs.push_back(append(tags.back(), "start", {.data = std::string(1000, 'd'), .hold = kHold}));
  }
  EXPECT_EQ(held_tags().size(), 300);
  lap();
  EXPECT_EQ(held_tags("stays").size(), 30);
  const uint64_t size_bytes = metric("storage_held_file_bytes");
  for (size_t i = 0; i < tags.size(); ++i) {
    if (i % 10 != 0) append(tags[i], "result", {.hold = kRelease});
  }
  lap();
  EXPECT_LT(metric("storage_held_file_bytes"), size_bytes / 5);
  cluster.power_cycle_all();
  EXPECT_EQ(held_tags().size(), 30);
  for (size_t i = 0; i < tags.size(); i += 10)
    EXPECT_THAT(engine(1).read(tags[i]).seqs(), ElementsAre(seqs[i]));
}

struct HoldingOnSmallDisks : Holding {
  HoldingOnSmallDisks() {
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 24 * kMiB;
  }
};

TEST_F(HoldingOnSmallDisks, WhatIsHeldCountsBeforeATrimHasReachedIt) {
  const auto start = [&](const std::string& name, wire::HoldChange change) {
    tag = cluster.tag_on(0, name);
    Answer answer = engine(0).append(tag, "start", {.data = std::string(200'000, 'd'), .hold = change});
    cluster.run_for(20ms);
    return answer;
  };
  std::vector<std::string> held;
  Answer answer;
  while ((answer = start(text("held", held.size(), "/"), kHold)).ok()) held.push_back(tag);
  EXPECT_THAT(answer.text, testing::HasSubstr("release tags"));
  EXPECT_GT(held.size(), 30);
  EXPECT_TRUE(start("plain", kNone).ok());

  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  cluster.run_for(3s);
  EXPECT_EQ(start("after a restart", kHold).error, ErrorCode::kDiskFull);

  // The log is as large as before, but most of it is no longer held.
  for (size_t i = 10; i < held.size(); ++i) append(held[i], "result", {.hold = kRelease});
  cluster.run_for(3s);
  EXPECT_TRUE(start("after the releases", kHold).ok());
}

TEST_F(HoldingOnSmallDisks, WhatACheckpointHasReleasedDoesNotCount) {
  std::map<std::string, SeqNum> held;
  for (;;) {
    tag = cluster.tag_on(0, text("held", held.size(), "/"));
    const Answer answer = engine(0).append(tag, "start", {.data = std::string(200'000, 'd'), .hold = kHold});
    if (!answer.ok()) break;
    held[tag] = answer.seq;
    cluster.run_for(20ms);
  }
  for (const auto& [name, seq] : held) EXPECT_TRUE(engine(0).insist(Release{name, seq + 1}).ok());
  cluster.run_for(3s);
  EXPECT_TRUE(engine(0).append(tag, "again", {.hold = kHold}).ok());
}

TEST_F(HoldingOnSmallDisks, NewHoldsAreRefusedAndNothingHeldIsDropped) {
  const auto large = [](const std::string& to) {
    return append_of(to, "start", {.data = std::string(500'000, 'd'), .hold = kHold});
  };
  std::map<std::string, SeqNum> held;
  Answer answer;
  while (held.size() < 48) {
    tag = cluster.tag_on(0, text("held", held.size(), "/"));
    answer = engine(0).call(large(tag));
    if (!answer.ok()) break;
    held[tag] = answer.seq;
    trim_all();
    append_many(other_tag, 12);
    cluster.run_for(2s);
  }
  EXPECT_EQ(answer.error, ErrorCode::kDiskFull);
  EXPECT_THAT(answer.text, testing::HasSubstr("release tags"));
  EXPECT_TRUE(engine(0).append(tag, "plain").ok());
  for (const auto& [name, seq] : held) {
    EXPECT_THAT(engine(1).read(name).seqs(), ElementsAre(seq));
    EXPECT_TRUE(engine(0).call(Release{name}).ok());
  }
  lap();
  EXPECT_TRUE(engine(0).call(large(tag)).ok());
}

}  // namespace
}  // namespace metalog::sim
