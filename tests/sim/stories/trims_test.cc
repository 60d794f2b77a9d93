#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class Trimming : public Story {
 protected:
  explicit Trimming(Duration id_window = {}) : Story({.id_window = id_window}) {}

  // Returns the tag's last record, which is then deleted from every disk.
  SeqNum trim_the_tag_away(bool forget) {
    const SeqNum last = append_many(tag, 3).back();
    const SeqNum tail = append_many(cluster.tag_on(0, "filler"), 400, 4000).back();
    cluster.settle();
    const uint64_t used_bytes = cluster.storage(0).disk().folder().used_bytes();
    trim(tail + 1, forget);
    cluster.run_for(12s);  // Freed segments are kept for 10 s, for reuse.
    EXPECT_LT(cluster.storage(0).disk().folder().used_bytes(), used_bytes / 2);
    return last;
  }

  void rebuild_every_replica() {
    for (const Node* node : cluster.nodes(Role::kStorage)) {
      node->wipe();
      node->boot();
      cluster.settle();
    }
  }
};

TEST_F(Trimming, ATagsLastNumberOutlivesItsRecordsAndEveryDisk) {
  const SeqNum last = trim_the_tag_away(false);
  rebuild_every_replica();
  cluster.power_cycle_all();

  EXPECT_EQ(engine(1).latest(tag).error, ErrorCode::kTrimmed);
  const Answer again = engine(1).append(tag, "bill again", {.if_last = SeqNum()});
  EXPECT_EQ(again.error, ErrorCode::kConflict);
  EXPECT_EQ(again.seq, last);
  EXPECT_TRUE(engine(1).append(tag, "go on", {.if_last = last}).ok());
}

TEST_F(Trimming, AReplicaThatNeverHadTheTrimmedIdsTakesNoLateAttempt) {
  Append call = append_of(tag, "charge");
  call.since = SeqNum(1);
  EXPECT_TRUE(engine(0).call(call).ok());
  trim_the_tag_away(true);
  rebuild_every_replica();
  EXPECT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
  cluster.power_cycle_all();
  cluster.settle();
  EXPECT_EQ(engine(1).call(call).error, ErrorCode::kTrimmed);
}

struct TrimmingWithAWindow : Trimming {
  TrimmingWithAWindow() : Trimming(40s) {}
};

TEST_F(TrimmingWithAWindow, ASlowAppendToANewTagIsTakenUntilAForgettingHasPassedItsDate) {
  const auto slow = [&](const std::string& name) {
    Append call = append_of(name, "first", {.if_last = SeqNum()});
    call.since = SeqNum(1);
    return engine(1).call(call);
  };
  const std::string forgotten = cluster.tag_on(0, "forgotten");
  EXPECT_TRUE(slow(forgotten).ok());
  trim_the_tag_away(false);
  EXPECT_TRUE(engine(0).insist(Trim{cluster.state().trims().before, true}).ok());
  cluster.run_for(5s);
  for (const char* stem : {"new", "new on rebuilt replicas"}) {
    append_many(tag, 200);  // The index is merged meanwhile.
    EXPECT_EQ(slow(forgotten).error, ErrorCode::kTrimmed);
    EXPECT_TRUE(slow(cluster.tag_on(0, stem)).ok()) << stem;
    rebuild_every_replica();
  }
  cluster.run_for(45s);
  EXPECT_THAT(engine(1).read(forgotten).seqs(), IsEmpty());
  EXPECT_EQ(slow(forgotten).error, ErrorCode::kTrimmed);
  EXPECT_EQ(slow(cluster.tag_on(0, "too late")).error, ErrorCode::kTrimmed);
}

struct OnlyCopy : Story {
  OnlyCopy() : Story({.f = 0, .storage_nodes = 1}) {}
};

TEST_F(OnlyCopy, OfATrimmedLogIsNotDeletedForALostIndex) {
  const SeqNum last_trimmed = append_many(tag, 400, 4000).back();
  append(tag, "kept", {.data = "the only copy"});
  trim(last_trimmed + 1);
  cluster.run_for(2s);
  const Node& node = cluster.storage(0);
  node.crash();
  const Folder sound = node.disk().backup();
  damage_index(node.disk());
  for (int boots = 0; boots < 2; ++boots) {
    node.boot();
    cluster.run_for(15s);
    EXPECT_THAT(node.host().halt_reason(), testing::Optional(testing::HasSubstr("no other replica")));
  }
  size_t copies = 0;
  for (const auto& [name, inode] : node.disk().folder().files()) {
    std::string content(inode->size(), '\0');
    inode->read(0, content);
    copies += content.find("the only copy") != std::string::npos ? 1 : 0;
  }
  EXPECT_EQ(copies, 1);

  node.disk().restore(sound);
  node.boot();
  EXPECT_EQ(engine(0).read(tag, last_trimmed).records.size(), 1);
}

TEST_F(Trimming, ForgettingMakesOnlyWhollyTrimmedTagsNew) {
  const SeqNum partly = append(other_tag, "old");
  append(tag, "old");
  const SeqNum kept = append(other_tag, "kept");
  trim(kept, true);

  EXPECT_TRUE(engine(1).read(tag).ok());
  EXPECT_EQ(engine(1).read(other_tag).error, ErrorCode::kTrimmed);
  EXPECT_THAT(engine(1).read(other_tag, partly).seqs(), ElementsAre(kept));
  expect_on_every_replica(tag, {append(tag, "old", {.if_last = SeqNum()})});
}

TEST_F(Trimming, AForgottenTagStaysNewOnRebuiltReplicas) {
  trim_the_tag_away(true);
  const SeqNum seq = append(tag, "new life", {.if_last = SeqNum()});
  rebuild_every_replica();
  expect_on_every_replica(tag, {seq});
}

TEST_F(Trimming, AReplicaThatSleptThroughATrimCatchesUp) {
  const Node& sleeper = *cluster.followers(0)[0];
  sleeper.crash();
  const SeqNum last = append_many(tag, 400, 4000).back();
  trim(last + 1);
  cluster.run_for(2s);
  sleeper.boot();
  cluster.settle();
  make_primary(0, sleeper);
  EXPECT_EQ(read_from(sleeper, tag).error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(0).append(tag, "again", {.if_last = SeqNum()}).seq, last);
}

TEST_F(Trimming, ARefusedTrimNeverTakesEffectLater) {
  append(tag, "first");
  const size_t filter = cluster.hold({.types = {wire::AdminRequest::kType}});
  const Pending too_far = engine(1).start(Trim{SeqNum(4)});
  cluster.run_for(10ms);
  network().remove_filter(filter);
  ASSERT_EQ(engine(1).await(too_far).error, ErrorCode::kBeyondTail);
  append_many(tag, 3);
  network().release_held();
  cluster.run_for(10ms);
  EXPECT_EQ(engine(0).read(tag).records.size(), 4);
}

TEST_F(Trimming, ForgettingDoesNotTurnAnAppendThatLandsIntoAConflict) {
  const SeqNum last = append(tag, "first");
  const size_t no_copies = cluster.drop({.types = kEntries});
  engine(1).start(append_of(tag, "rival that dies"));
  cluster.run_for(2ms);
  restart_engine(1);
  const size_t holding = cluster.hold({.types = {wire::ShardAppendReply::kType}});
  const Pending pending = engine(0).start(append_of(tag, "second", {.if_last = last}));
  cluster.run_for(2ms);
  network().remove_filter(holding);
  const size_t no_replies = cluster.drop({.types = {wire::ShardAppendReply::kType}});
  fail_over(0);
  cluster.run_for(5ms);

  // The new primary has admitted it, and only now does the old one's hint of a conflict arrive.
  trim(last + 1, true);
  network().release_held();
  cluster.run_for(10ms);
  network().remove_filter(no_copies);
  network().remove_filter(no_replies);
  const Answer answer = engine(0).await(pending);
  // The forgetting has ended the epoch that admitted it.
  EXPECT_EQ(answer.error, ErrorCode::kConflict);
  expect_on_every_replica(tag, {});
}

TEST_F(Trimming, AnEngineThatMissedAForgettingDoesNotServeHalfOfAHistory) {
  const SeqNum first = append(tag, "first");
  // The first read may only make the engine ask for hints.
  for (int round = 0; round < 3; ++round) {
    EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(first));
    cluster.run_for(10ms);
  }
  const SeqNum second = engine(0).append(tag, "second").seq;
  cluster.run_for(10ms);
  const size_t no_news =
      cluster.drop({.types = {wire::Update::kType, wire::SnapshotPiece::kType}, .to = {&engine(1).host()}});
  trim(second + 1, true);
  cluster.run_for(5ms);

  // It waits for its barrier, but its fetch finds a tag with no records.
  engine(1).start(Read{.tag = tag});
  cluster.run_for(5ms);
  const Answer page = engine(1).await(engine(1).start(Read{.tag = tag, .upto = second}));
  EXPECT_TRUE(page.ok());
  EXPECT_THAT(page.seqs(), IsEmpty());
  network().remove_filter(no_news);
}

TEST_F(Trimming, OnlyOneAppendIsToldThatItMadeARecord) {
  Host& slow = engine(1).host();
  const size_t no_news =
      cluster.drop({.types = {wire::Update::kType, wire::SnapshotPiece::kType}, .to = {&slow}});
  const Pending pending = engine(1).start(append_of(tag, "charge"), 60s);
  cluster.run_for(10ms);
  slow.pause();
  ASSERT_THAT(engine(0).read(tag).seqs(), ElementsAre(SeqNum(1)));
  trim(append_many(other_tag, 1).back(), true);
  const SeqNum again = append(tag, "charge");
  // The metalog forgets the first record's number, and only a snapshot is left to tell the slow engine.
  for (size_t i = 0; i < 20; ++i) {
    append_many(tag, 100);
    cluster.run_for(1s);
  }
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->restart();
  cluster.settle();
  network().remove_filter(no_news);
  slow.resume();
  const Answer answer = engine(1).await(pending);
  EXPECT_TRUE(answer.duplicate && answer.seq == again) << answer;
}

TEST_F(Trimming, FullDisksRefuseAppendsButServeReadsAndATrim) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 8 * kMiB;
  Answer answer;
  SeqNum last;
  for (size_t i = 0; i < 1000 && !answer.error; ++i) {
    last = answer.seq;
    answer = engine(0).append(tag, text(i), {.data = std::string(20'000, 'd')});
  }
  ASSERT_EQ(answer.error, ErrorCode::kDiskFull) << answer;
  EXPECT_THAT(engine(1).latest(tag).seqs(), ElementsAre(last));
  trim(last);
  EXPECT_EQ(append(tag, "room again"), last + 1);
}

class BusyLoop : public Story {
 protected:
  BusyLoop() : Story({.shards = 1, .log = {.recent_bytes = kMiB}, .index = {.table_postings = 4096}}) {}
};

TEST_F(BusyLoop, WritesOneCheckpointForManyTrimsAndStillFreesTheirSpace) {
  const Host& primary = cluster.primary(0).host();
  const double before = primary.metric("index_checkpoints_total");
  for (size_t round = 0; round < 20; ++round) trim(append_many(tag, 4, 256 * kKiB).back());
  EXPECT_LE(primary.metric("index_checkpoints_total") - before, 3);
  EXPECT_TRUE(cluster.run_until(
      "the space", [&] { return primary.metric("log_segments") <= 2; }, 5s));
}

}  // namespace
}  // namespace metalog::sim
