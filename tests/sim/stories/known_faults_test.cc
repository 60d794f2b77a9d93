// Faults that users and testers have found in other replicated logs.
#include <malloc.h>

#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using KnownFaults = Story;

TEST_F(KnownFaults, AnIdWhoseRecordDiedInAFailoverIsNotADuplicate) {
  const Node& primary = cluster.primary(0);
  const size_t filter = cluster.drop({.types = kEntries, .from = primary.loops});
  engine(0).start(append_of(tag, "charge"));
  cluster.run_for(5ms);
  ASSERT_EQ(primary.host().metric("storage_appended_records_total"), 1);
  restart_engine(0);
  fail_over(0);
  network().remove_filter(filter);
  cluster.settle();
  make_primary(0, primary);

  const Answer retry = engine(1).append(tag, "charge");
  EXPECT_TRUE(retry.ok() && !retry.duplicate) << retry;
  expect_on_every_replica(tag, {SeqNum(1)});
}

TEST_F(KnownFaults, ARetryInANewEpochAfterALostAcknowledgementMakesNoSecondRecord) {
  const size_t filter = cluster.drop({.types = {wire::Appended::kType}});
  engine(0).start(append_of(tag, "charge"));
  cluster.run_for(10ms);
  network().remove_filter(filter);
  fail_over(0);

  const Answer retry = engine(1).append(tag, "charge");
  EXPECT_TRUE(retry.duplicate) << retry;
  expect_on_every_replica(tag, {retry.seq});
}

TEST_F(KnownFaults, OneOfManyRacingConditionsWinsEvenAcrossAFailover) {
  SeqNum last;
  for (int round = 0; round < 4; ++round) {
    std::vector<Pending> racers;
    racers.reserve(20);
    for (size_t i = 0; i < 20; ++i) {
      racers.push_back(engine(i % 2).start(append_of(tag, text(round, "/", i), {.if_last = last})));
    }
    cluster.run_for(round * 150us);
    fail_over(0);
    cluster.settle();
    size_t winners = 0;
    last = engine(0).latest(tag).seqs().at(0);
    for (const Pending& racer : racers) {
      const Answer answer = engine(0).await(racer);
      winners += answer.ok() ? 1 : 0;
      EXPECT_TRUE(answer.ok() || answer.error == ErrorCode::kConflict) << answer;
      EXPECT_EQ(answer.seq, last);
    }
    EXPECT_EQ(winners, 1);
  }
}

TEST_F(KnownFaults, OldBarrierRepliesDoNotLetAWokenLeaderServeAStaleRead) {
  const Node& leader = *cluster.leader();
  Host& reader = engine(1).host();
  EXPECT_THAT(engine(1).read(tag).seqs(), IsEmpty());
  const size_t holding = cluster.hold({.types = {wire::BarrierReply::kType}, .to = {&reader}});
  engine(1).call(Read{.tag = tag}, 50ms);
  network().remove_filter(holding);
  ASSERT_GT(network().held(), 0);

  leader.pause();
  network().isolate({&leader.host(), &reader});
  const SeqNum seq = append(tag, "charge");
  const Pending stale = engine(1).start(Read{.tag = tag}, 1s);
  cluster.run_for(1ms);
  leader.resume();
  network().release_held();
  EXPECT_EQ(engine(1).await(stale).error, ErrorCode::kUnavailable);
  network().heal();
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(seq));
}

TEST_F(KnownFaults, ARecordSurvivesWhenOneHolderLosesPowerAndTheOtherIsPaused) {
  const Node& a = *cluster.followers(0)[0];
  const Node& b = *cluster.followers(0)[1];
  const Node& c = cluster.primary(0);
  const size_t filter = cluster.drop({.to = a.loops});
  a.pause();
  const SeqNum seq = append(tag, "charge");
  b.power_loss();
  c.pause();
  network().remove_filter(filter);
  a.resume();
  b.boot();

  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(seq));
  const SeqNum next = append(tag, "label");
  c.resume();
  expect_on_every_replica(tag, {seq, next});
}

TEST_F(KnownFaults, AFlippedBitOnTheNextPrimaryLosesNothing) {
  std::vector<SeqNum> seqs{append(tag, "first", {.data = "precious"})};
  for (const SeqNum seq : append_many(tag, 100, 2000)) seqs.push_back(seq);
  const Node& damaged = *cluster.followers(0)[0];
  damaged.crash();
  corrupt(damaged, "precious");
  damaged.boot();
  cluster.settle();
  make_primary(0, damaged);

  const Answer retry = engine(0).append(tag, "first", {.data = "precious"});
  EXPECT_TRUE(retry.duplicate) << retry;
  expect_on_every_replica(tag, seqs);
}

TEST_F(KnownFaults, AWipedReplicaNeverSaysThatThereIsNoSuchRecord) {
  const Node& unaware = *cluster.followers(0)[0];
  const Node& wiped = *cluster.followers(0)[1];
  const Node& holder = cluster.primary(0);
  unaware.crash();
  const std::vector<SeqNum> seqs = append_many(tag, 5);
  holder.crash();
  wiped.wipe();
  wiped.boot();
  unaware.boot();

  // The two are a majority, and agree that the log is empty.
  restart_engine(1);
  EXPECT_EQ(engine(1).call(Read{.tag = tag}, 2s).error, ErrorCode::kUnavailable);
  EXPECT_FALSE(engine(1).call(append_of(tag, "many1"), 2s).ok());
  holder.boot();
  expect_on_every_replica(tag, seqs);
}

TEST_F(KnownFaults, ADeposedPrimarysLateBatchDoesNotLand) {
  const size_t filter = cluster.hold({.types = kEntries, .from = cluster.primary(0).loops});
  engine(0).start(append_of(tag, "late"));
  cluster.run_for(5ms);
  restart_engine(0);
  fail_over(0);
  network().remove_filter(filter);
  cluster.settle();
  ASSERT_GT(network().held(), 0);
  network().release_held();
  cluster.run_for(50ms);

  const SeqNum seq = append(tag, "timely");
  EXPECT_EQ(seq, SeqNum(1));
  cluster.power_cycle_all();
  expect_on_every_replica(tag, {seq});
  EXPECT_EQ(engine(0).read(tag).records.at(0).id, "timely");
}

class KnownSlowdowns : public Story {
 protected:
  KnownSlowdowns() : Story({.shards = 1}) {}

  // In simulated time, so the figure is the same on every machine.
  Duration slowest_step() {
    Duration slowest{};
    for (size_t i = 0; i < 100; ++i) {
      const Time start = cluster.world().now();
      append_many(tag, 1);
      EXPECT_TRUE(engine(1).latest(tag).ok());
      slowest = std::max(slowest, cluster.world().now() - start);
    }
    return slowest;
  }
};

TEST_F(KnownSlowdowns, ADeadOrCatchingUpFollowerCostsNoOrderOfMagnitude) {
  const Duration calm = slowest_step();
  const Node& follower = *cluster.followers(0)[0];
  follower.power_loss();
  EXPECT_LT(slowest_step(), 10 * calm);
  append_many(tag, 2000, 1000);
  follower.wipe();
  follower.boot();
  EXPECT_LT(slowest_step(), 10 * calm);
}

class KnownLeaks : public Story {
 protected:
  KnownLeaks()
      : Story({.index = {.table_postings = 1000, .cache_bytes = 256 * kKiB}, .engine_memory_bytes = kMiB}) {}

  // Adds records, and returns what the process then frees when the node dies.
  size_t memory_after(size_t records, Host& host) {
    for (size_t done = 0; done < records; done += 50) {
      for (size_t i = 0; i < 50; ++i) {
        const std::string unique = text("unique/", ++uniques_);
        engine(0).start(append_of(unique, unique));
        engine(0).start(Read{.tag = unique});
      }
      cluster.run_until("answers", [&] { return engine(0).in_flight() == 0; });
    }
    cluster.run_for(1s);
    const struct mallinfo2 before = mallinfo2();
    host.crash();
    const struct mallinfo2 after = mallinfo2();
    host.boot();
    cluster.settle();
    return (before.uordblks + before.hblkhd) -
           std::min(before.uordblks + before.hblkhd, after.uordblks + after.hblkhd);
  }

  // The second measurement has `more` records behind it than the first.
  void expect_no_pile_up(Host& host, size_t more) {
    const size_t small = memory_after(20'000, host);
    if (small == 0) GTEST_SKIP() << "this allocator keeps no statistics";
    EXPECT_LT(memory_after(60'000, host), small + 8 * more);
    // A refused append would leave nothing behind.
    EXPECT_EQ(cluster.state().tail(), SeqNum(uniques_));
  }

 private:
  size_t uniques_ = 0;
};

TEST_F(KnownLeaks, UniqueTagsAndIdsDoNotPileUpInAStorageNode) {
  expect_no_pile_up(cluster.storage(0).host(), 60'000);
}

// An engine forgets the first records when it dies.
TEST_F(KnownLeaks, UniqueTagsAndIdsDoNotPileUpInAnEngine) { expect_no_pile_up(engine(0).host(), 40'000); }

}  // namespace
}  // namespace metalog::sim
