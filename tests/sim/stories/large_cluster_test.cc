// What engines and relays do differently when there are many engines, far from the shards.
#include "server/ordering/hint_batch.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class LargeCluster : public Story {
 protected:
  LargeCluster() : Story({.engines = 3, .relays = 1}) {
    network().options.min_delay = network().options.max_delay = 500us;
    cluster.run_for(1s);
  }

  // Starts an append each 250 us, without waiting for the answers.
  void keep_appending(int count, const std::string& home, const std::vector<std::string>& also = {}) {
    for (int i = 0; i < count; ++i) {
      engine(2).start(append_of(home, text("busy", ++ids_), {.also = also}));
      cluster.run_for(250us);
    }
  }
  double metric(Bytes name) { return engine(0).host().metric(name); }

  const Read latest{.tag = tag, .limit = 1, .backward = true};

 private:
  int ids_ = 0;
};

TEST_F(LargeCluster, ReadsAndAppendsOfAHotTagKeepUpWhileTheNetworkQueues) {
  const auto read_for = [&](int milliseconds) {
    for (int i = 0; i < milliseconds; ++i) {
      engine(0).start(Read{.tag = tag, .limit = 1, .backward = true});
      keep_appending(4, tag);
    }
  };
  read_for(100);
  network().options.min_delay = network().options.max_delay = 6ms;
  read_for(500);
  EXPECT_LT(metric("engine_backlog"), 20);
  EXPECT_LT(engine(2).host().metric("engine_backlog"), 20);
}

TEST_F(LargeCluster, ReadsThatARelayMergesKeepUpWhileTheirReplicaHasAQueue) {
  append(tag, "only");
  for (Host* loop : cluster.hosts(Role::kStorage))
    loop->options.min_turn_delay = loop->options.max_turn_delay = 15ms;
  for (int i = 0; i < 1000; ++i) {
    for (int j = 0; j < 5; ++j) engine(0).start(latest);
    cluster.run_for(1ms);
  }
  EXPECT_LT(metric("engine_backlog"), 20);
}

TEST_F(LargeCluster, ReadsOfAHotTagKeepUpWhileTheirRelayHasAQueue) {
  for (Host* loop : cluster.hosts(Role::kRelay))
    loop->options.min_turn_delay = loop->options.max_turn_delay = 15ms;
  for (int i = 0; i < 3000; ++i) {
    if (i % 3 == 0) engine(0).start(latest);
    keep_appending(i % 10 == 0 ? 1 : 0, tag);
    cluster.run_for(1ms);
  }
  EXPECT_LT(metric("engine_backlog"), 20);
}

TEST_F(LargeCluster, WithoutHintsAReadOnABusyShardTakesOneFetch) {
  const SeqNum seq = append(tag, "only");
  ASSERT_EQ(metric("engine_takes_hints"), 0);
  const std::string neighbour = cluster.tag_on(0, "neighbour");
  keep_appending(40, neighbour);
  for (int i = 0; i < 10; ++i) {
    const Pending read = engine(0).start(latest);
    keep_appending(20, neighbour);
    EXPECT_THAT(engine(0).await(read).seqs(), ElementsAre(seq));
  }
  EXPECT_EQ(metric("engine_refetches_total"), 0);
}

TEST_F(LargeCluster, AReadsBarrierLeavesInItsOwnTurnThoughAnotherHasJustLeft) {
  const double rounds = metric("engine_fence_rounds_total");
  for (int i = 0; i < 2; ++i) {
    engine(0).start(latest);
    cluster.run_for(150us);
  }
  cluster.run_until("both reads", [&] { return metric("engine_reads_in_flight") == 2; });
  EXPECT_EQ(metric("engine_fence_rounds_total"), rounds + 2);
}

TEST_F(LargeCluster, ABlockingReadIsWokenWhileHintsAreStillOnTheirWay) {
  const Pending read = engine(0).start(Read{.tag = tag, .wait = 3s});
  const Answer appended = engine(1).append(tag, "first");
  EXPECT_THAT(engine(0).await(read).seqs(), ElementsAre(appended.seq));
  EXPECT_EQ(metric("engine_takes_hints"), 1);
}

TEST_F(LargeCluster, PrimariesSendFingerprintsOnlyWhileSomeoneTakesThem) {
  const auto sends_tags = [&] {
    bool tags = false;
    const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
      tags |= message.type == wire::HintsUp::kType;
      return Treatment::kDeliver;
    });
    keep_appending(20, other_tag, {tag});
    network().remove_filter(filter);
    return tags;
  };
  cluster.run_for(5s);
  EXPECT_FALSE(sends_tags());
  const std::string quiet = cluster.tag_on(1, "quiet");
  const Pending read = engine(0).start(Read{.tag = quiet, .wait = 3s});
  cluster.run_for(10ms);
  EXPECT_TRUE(sends_tags());
  const SeqNum seq = append(quiet, "first");
  EXPECT_THAT(engine(0).await(read).seqs(), ElementsAre(seq));
  cluster.run_for(17s);
  EXPECT_FALSE(sends_tags());
}

TEST_F(LargeCluster, AnEngineAndItsRelayGetTheFingerprintsOfOnlyTheShardsThatReadersWaitOn) {
  std::set<std::pair<const Host*, ShardId>> tagged;
  network().add_filter([&](const Host& /*from*/, const Host& to, const Message& message) {
    if (auto hints = message.as<wire::HintsDown>()) {
      for (HintBatchView batch; take_hint_batch(hints->hint_batches, batch);) {
        tagged.emplace(&to, batch.shard);
      }
    }
    return Treatment::kDeliver;
  });
  const std::string quiet = cluster.tag_on(1, "quiet");
  const Pending read = engine(0).start(Read{.tag = quiet, .wait = 30s}, 40s);
  // The read outlasts any lease, and other tags' records cost it nothing.
  cluster.run_for(20s);
  const double fetches = metric("engine_fetches_total");
  keep_appending(40, tag);
  keep_appending(40, other_tag);
  const SeqNum seq = append(quiet, "first");
  EXPECT_THAT(engine(0).await(read).seqs(), ElementsAre(seq));
  EXPECT_EQ(metric("engine_fetches_total"), fetches + 1);
  EXPECT_THAT(tagged, testing::UnorderedElementsAre(testing::Pair(&engine(0).host(), 1),
                                                    testing::Pair(&cluster.relay(0).host(), 1)));
}

TEST_F(LargeCluster, ATagThatAlwaysHasOpenLinksIsFetchedOnceForAllOfARelaysEngines) {
  const auto read_on_two_engines = [&] {
    // A fetch that comes after the other's barrier round has begun needs a later one, so both come in one
    // turn.
    cluster.relay(0).pause();
    engine(0).start(latest);
    engine(0).start(latest);
    engine(1).start(latest);
    keep_appending(6, other_tag, {tag});
    cluster.relay(0).resume();
    keep_appending(34, other_tag, {tag});
  };
  for (int i = 0; i < 3; ++i) read_on_two_engines();
  const double refetches = metric("engine_refetches_total");
  const double merged = cluster.relay(0).host().metric("relay_merged_fetches_total");
  for (int i = 0; i < 10; ++i) read_on_two_engines();
  EXPECT_EQ(metric("engine_refetches_total"), refetches);
  EXPECT_GE(cluster.relay(0).host().metric("relay_merged_fetches_total"), merged + 10);
}

TEST_F(LargeCluster, ABusyTagsAnswerIsGoodEnoughHoweverManyBarriersPassOnItsWay) {
  const auto read_and_link = [&](int count) {
    for (int i = 0; i < count; ++i) {
      engine(0).start(latest);
      keep_appending(1, other_tag, {tag});
    }
  };
  read_and_link(200);
  const double refetches = metric("engine_refetches_total");
  const double rounds = metric("engine_fence_rounds_total");
  // Other reads' barriers go on meanwhile.
  const size_t slow = cluster.hold({.types = {wire::FetchReply::kType}, .to = {&engine(0).host()}});
  read_and_link(1);
  for (int i = 0; i < 4000 && metric("engine_fence_rounds_total") < rounds + 100; ++i) {
    engine(0).start(Read{.tag = "beyond", .after = SeqNum(uint64_t{1} << 40)});
    keep_appending(1, other_tag, {tag});
  }
  ASSERT_GE(metric("engine_fence_rounds_total"), rounds + 100);
  network().remove_filter(slow);
  network().release_held();
  cluster.run_for(20ms);
  EXPECT_EQ(metric("engine_refetches_total"), refetches);
}

TEST_F(LargeCluster, ATagThatIsWrittenAllTheTimeIsFetchedOnceForAllOfARelaysEngines) {
  const auto read_on_two_engines = [&] {
    engine(0).start(latest);
    engine(1).start(latest);
    keep_appending(40, tag);
  };
  const auto fetches_at_replicas = [&] {
    double sum = 0;
    for (const Host* host : cluster.hosts(Role::kStorage)) sum += host->metric("storage_fetches_total");
    return sum;
  };
  for (int i = 0; i < 4; ++i) read_on_two_engines();
  const double refetches = metric("engine_refetches_total");
  const double fetches = fetches_at_replicas();
  for (int i = 0; i < 20; ++i) read_on_two_engines();
  EXPECT_EQ(metric("engine_refetches_total"), refetches);
  EXPECT_LT(fetches_at_replicas(), fetches + 40);
}

TEST_F(LargeCluster, ATagThatHasGoneQuietIsReadAsQuicklyAsBefore) {
  const auto time_a_read = [&] {
    const Time began = cluster.world().now();
    EXPECT_TRUE(engine(0).call(latest).ok());
    return cluster.world().now() - began;
  };
  const Duration before = time_a_read();
  for (int i = 0; i < 10; ++i) {
    engine(0).start(latest);
    keep_appending(40, tag);
  }
  cluster.run_for(100ms);
  EXPECT_GT(time_a_read(), before + 500us);
  for (int i = 0; i < 6; ++i) time_a_read();
  EXPECT_LT(time_a_read(), before + 500us);
}

TEST_F(LargeCluster, NodesReturnToARelayThoughItAlwaysTrailsTheLeader) {
  Host& relay = cluster.relay(0).host();
  const double subscribers = relay.metric("relay_subscribers");
  relay.crash();
  keep_appending(2000, tag);
  relay.boot();
  keep_appending(10'000, tag);
  EXPECT_EQ(relay.metric("relay_subscribers"), subscribers);
}

TEST_F(LargeCluster, ALongRowOfOneTagsPendingRecordsHidesNoneAndRepeatsNone) {
  const SeqNum first = append(tag, "first");
  const size_t stall = cluster.hold({.types = {wire::Report::kType}});
  const Pending oldest = engine(0).start(append_of(tag, "oldest"));
  keep_appending(100, tag);
  const Pending again = engine(1).start(append_of(tag, "oldest"));
  EXPECT_THAT(engine(0).latest(tag).seqs(), ElementsAre(first));
  network().remove_filter(stall);
  EXPECT_EQ(engine(1).await(again).seq, engine(0).await(oldest).seq);
  cluster.run_for(1s);
  EXPECT_EQ(engine(0).read(tag).seqs().size(), 102);
}

class ManyEngines : public Story {
 protected:
  ManyEngines() : Story({.engines = 120, .relays = 6, .engine_memory_bytes = kMiB}) {}
};

TEST_F(ManyEngines, SpreadEvenlyOverTheRelays) {
  for (int i = 0; i < 100; ++i) {
    append(tag, text(i));
    cluster.run_for(100ms);
  }
  for (Host* relay : cluster.hosts(Role::kRelay)) EXPECT_NEAR(relay->metric("relay_engines"), 20, 2);
}

}  // namespace
}  // namespace metalog::sim
