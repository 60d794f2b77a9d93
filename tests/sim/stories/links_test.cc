// Records whose tags are at home on different shards. `tag` is on shard 0, and `other_tag` on shard 1.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class Links : public Story {
 protected:
  // Each shard has storage nodes of its own.
  Links() : Story({.storage_nodes = 6}) {}

  // Its link is ordered, but the home shard hasn't heard so.
  Pending start_with_open_link(const std::string& id, std::optional<SeqNum> if_last = std::nullopt) {
    const Offset length = shard(1).ordered.length;
    stall_ = cluster.drop({.types = {storage::LinkAdded::kType}});
    Pending pending = engine(0).start(append_of(tag, id, {.also = {other_tag}, .if_last = if_last}));
    cluster.run_until("the link", [&] { return shard(1).ordered.length > length; });
    return pending;
  }
  void let_it_go_on() { network().remove_filter(stall_); }

  std::vector<Host*> replicas_of(ShardId id) {
    std::vector<Host*> hosts;
    for (const Address replica : shard(id).replicas) hosts.push_back(&cluster.host_at(replica));
    return hosts;
  }

  size_t lose_hints() { return cluster.drop({.types = {wire::HintsDown::kType}}); }

 private:
  size_t stall_ = 0;
};

TEST_F(Links, ToADeadShardKeepNoPlainAppendFromTheirHome) {
  for (Host* host : replicas_of(1)) host->power_loss();
  const AppendOptions linked{.data = std::string(8 * kKiB, 'd'),
                             .also = {other_tag, cluster.tag_on(1, "more")}};
  for (size_t i = 0; i < 200; ++i) engine(0).start(append_of(tag, text(i), linked), 3s);
  cluster.run_for(100ms);
  ASSERT_GT(engine(0).host().metric("engine_backlog"), 0);
  const Answer answer = engine(0).call(append_of(cluster.tag_on(0, "plain"), "only"), 100ms);
  EXPECT_TRUE(answer.ok()) << answer;
}

TEST_F(Links, OneThatIsSlowOnItsWayIsNotSentAgain) {
  const size_t filter = cluster.hold({.types = {storage::AddLink::kType}});
  const Pending pending = engine(0).start(append_of(tag, "charge", {.also = {other_tag}}));
  cluster.run_for(150ms);
  network().remove_filter(filter);
  network().release_held();
  EXPECT_TRUE(engine(0).await(pending).ok());
  EXPECT_EQ(cluster.primary(1).host().metric("storage_links_total"), 1);
}

TEST_F(Links, ARepeatedOneIsWrittenOnce) {
  const Pending pending = start_with_open_link("charge");
  cluster.run_for(1500ms);
  let_it_go_on();
  EXPECT_TRUE(engine(0).await(pending).ok());
  EXPECT_EQ(cluster.primary(1).host().metric("storage_links_total"), 1);
  expect_on_every_replica(other_tag, {pending->seq});
}

TEST_F(Links, ANewPrimaryAnswersARepeatWithTheLinkThatItHas) {
  const Pending pending = start_with_open_link("charge");
  fail_over(1);
  let_it_go_on();
  EXPECT_TRUE(engine(0).await(pending).ok());
  EXPECT_EQ(cluster.primary(1).host().metric("storage_links_total"), 0);
  expect_on_every_replica(other_tag, {pending->seq});
}

TEST_F(Links, AnOverloadedShardRefusesOneAtOnce) {
  // With no cuts and a slow disk, the primary holds more than it may, and goes on doing so.
  cluster.primary(1).disk().options = {.min_latency = 20ms, .max_latency = 20ms};
  const size_t no_cuts = cluster.drop({.types = {wire::Update::kType}, .to = cluster.primary(1).loops});
  for (size_t batch = 0; batch < 52; ++batch) {
    Append flood{.tag = other_tag};
    for (size_t i = 0; i < kMaxAppendRecords; ++i) flood.records.push_back({text(batch, "/", i)});
    engine(1).start(flood);
  }
  cluster.run_until("a refusal",
                    [&] { return cluster.primary(1).host().metric("storage_refused_appends_total") > 0; });
  const Time began = cluster.world().now();
  const Answer answer = engine(0).append(tag, "charge", {.also = {other_tag}});
  EXPECT_EQ(answer.error, ErrorCode::kOverloaded);
  EXPECT_LT(cluster.world().now() - began, 10ms);
  network().remove_filter(no_cuts);
  cluster.run_until("the flood's answers", [&] { return engine(1).in_flight() == 0; });
  EXPECT_THAT(engine(0).read(tag).records, IsEmpty());
}

TEST_F(Links, OneThatReachesANewPrimaryTooEarlyIsSoonSentAgain) {
  const size_t filter = cluster.drop({.types = {storage::AddLink::kType}});
  const Pending pending = engine(0).start(append_of(tag, "charge", {.also = {other_tag}}));
  cluster.run_for(150ms);
  fail_over(1);
  cluster.run_for(5ms);
  network().remove_filter(filter);
  const Time began = cluster.world().now();
  EXPECT_TRUE(engine(0).await(pending).ok());
  EXPECT_LT(cluster.world().now() - began, 50ms);
}

TEST_F(Links, HintsThatComeJustAfterTheirCutCauseNoQuestions) {
  size_t questions = 0;
  network().add_filter([&](const Host&, const Host&, const Message& message) {
    questions += message.type == storage::AskOutcome::kType ? 1 : 0;
    return message.type == wire::HintsDown::kType ? Treatment::kHold : Treatment::kDeliver;
  });
  const SeqNum seq = append(tag, "charge", {.also = {other_tag}});
  cluster.run_for(3ms);
  network().release_held();
  cluster.run_for(20ms);
  EXPECT_EQ(questions, 0);
  expect_on_every_replica(other_tag, {seq});
}

TEST_F(Links, ALinkOfAnEarlierAttemptDoesNotShareTheRetrysRecord) {
  lose_hints();
  const Pending pending = start_with_open_link("charge");
  fail_over(0);
  let_it_go_on();
  const SeqNum seq = engine(0).await(pending).seq;
  cluster.run_for(1s);
  expect_on_every_replica(other_tag, {seq});
}

TEST_F(Links, ALinkDoesNotTakeAnotherAttemptsRecordWithItsId) {
  lose_hints();
  const size_t no_news = cluster.drop({.types = {storage::AskOutcome::kType}});
  append(tag, "first");
  start_with_open_link("charge");
  append(tag, "unhinted");
  restart_engine(0);
  fail_over(0);
  let_it_go_on();
  append(tag, "charge", {.also = {cluster.tag_on(1, "third")}});
  cluster.run_for(500ms);
  network().remove_filter(no_news);
  expect_on_every_replica(other_tag, {});
}

TEST_F(Links, AFollowerThatLacksTheRecordDoesNotSayItWasGivenUp) {
  lose_hints();
  const Node& unaware = *cluster.followers(0)[0];
  const size_t no_copies = cluster.drop({.types = kEntries, .to = unaware.loops});
  const size_t only_it_answers =
      network().add_filter([&](const Host& from, const Host&, const Message& message) {
        return message.type == storage::TellOutcome::kType && &from != &unaware.host() ? Treatment::kDrop
                                                                                       : Treatment::kDeliver;
      });
  const SeqNum seq = append(tag, "charge", {.also = {other_tag}});
  fail_over(0);
  cluster.run_for(1s);
  network().remove_filter(only_it_answers);
  network().remove_filter(no_copies);
  expect_on_every_replica(other_tag, {seq});
}

TEST_F(Links, TheIdIsCheckedAgainAfterTheWait) {
  const Pending linked = start_with_open_link("charge");
  const SeqNum winner = engine(1).append(tag, "charge").seq;
  let_it_go_on();
  const Answer loser = engine(0).await(linked);
  EXPECT_EQ(loser.error, ErrorCode::kIdReused);
  EXPECT_EQ(loser.seq, winner);
  expect_on_every_replica(other_tag, {});
}

TEST_F(Links, TheConditionIsCheckedAgainAfterTheWait) {
  const Pending linked = start_with_open_link("seal", SeqNum());
  const SeqNum winner = engine(1).append(tag, "overtakes").seq;
  let_it_go_on();
  const Answer loser = engine(0).await(linked);
  EXPECT_EQ(loser.error, ErrorCode::kConflict);
  EXPECT_EQ(loser.seq, winner);
  expect_on_every_replica(other_tag, {});
}

TEST_F(Links, ALinkStandsAtItsRecordsNumber) {
  const Pending linked = start_with_open_link("early link");
  const SeqNum plain = engine(1).append(other_tag, "plain").seq;
  let_it_go_on();
  const SeqNum late = engine(0).await(linked).seq;
  ASSERT_GT(late, plain);

  EXPECT_THAT(engine(1).latest(other_tag).seqs(), ElementsAre(late));
  EXPECT_THAT(engine(1).read(other_tag, plain).seqs(), ElementsAre(late));
  EXPECT_THAT(engine(1).call(Read{.tag = other_tag, .limit = 1}).seqs(), ElementsAre(plain));
  EXPECT_EQ(engine(1).append(other_tag, "stale", {.if_last = plain}).error, ErrorCode::kConflict);
  EXPECT_TRUE(engine(1).append(other_tag, "fresh", {.if_last = late}).ok());
}

TEST_F(Links, AConditionWaitsForAnOpenLink) {
  const Pending linked = start_with_open_link("arrives");
  const Pending sealing = engine(1).start(append_of(other_tag, "seal", {.if_last = SeqNum()}));
  cluster.run_for(10ms);
  EXPECT_FALSE(sealing->arrived);
  let_it_go_on();
  const SeqNum seq = engine(0).await(linked).seq;
  const Answer sealed = engine(1).await(sealing);
  EXPECT_EQ(sealed.error, ErrorCode::kConflict);
  EXPECT_EQ(sealed.seq, seq);
}

TEST_F(Links, OfTwoConditionsThatWaitForEachOtherOneWins) {
  const size_t filter = cluster.hold({.types = {storage::AddLink::kType}});
  const Pending one = engine(0).start(append_of(tag, "one", {.also = {other_tag}, .if_last = SeqNum()}), 1s);
  const Pending other =
      engine(1).start(append_of(other_tag, "other", {.also = {tag}, .if_last = SeqNum()}), 1s);
  cluster.run_for(2ms);
  network().remove_filter(filter);
  network().release_held();
  const Answer first = engine(0).await(one);
  const Answer second = engine(1).await(other);
  EXPECT_NE(first.ok(), second.ok());
  EXPECT_EQ((first.ok() ? second : first).error, ErrorCode::kConflict);
}

TEST_F(Links, AHoldIfNewWaitsForAnOpenLink) {
  const Pending linked = start_with_open_link("arrives");
  const Pending signal =
      engine(1).start(append_of(other_tag, "signal", {.hold = wire::HoldChange::kHoldIfNew}));
  cluster.run_for(10ms);
  EXPECT_FALSE(signal->arrived);
  let_it_go_on();
  EXPECT_LT(engine(0).await(linked).seq, engine(1).await(signal).seq);
  EXPECT_TRUE(engine(1).held().empty());
}

TEST_F(Links, OfTwoHoldsIfNewThatWaitForEachOtherOneHolds) {
  constexpr auto kIfNew = wire::HoldChange::kHoldIfNew;
  const size_t filter = cluster.hold({.types = {storage::AddLink::kType}});
  const Pending one = engine(0).start(append_of(tag, "one", {.also = {other_tag}, .hold = kIfNew}), 1s);
  const Pending other = engine(1).start(append_of(other_tag, "other", {.also = {tag}, .hold = kIfNew}), 1s);
  cluster.run_for(2ms);
  network().remove_filter(filter);
  network().release_held();
  EXPECT_TRUE(engine(0).await(one).ok());
  EXPECT_TRUE(engine(1).await(other).ok());
  EXPECT_EQ(engine(1).held().size(), 1);
}

TEST_F(Links, ALinkWhoseHomeForgotItStopsBlockingConditions) {
  start_with_open_link("abandoned");
  restart_engine(0);
  cluster.primary(0).restart();
  let_it_go_on();
  EXPECT_EQ(append(other_tag, "seal", {.if_last = SeqNum()}), SeqNum(1));
}

TEST_F(Links, APausedHomeShardHoldsUpNoReadOfALinkedTag) {
  const SeqNum first = append(other_tag, "first");
  start_with_open_link("stuck");
  for (Host* replica : replicas_of(0)) replica->pause();
  for (size_t i = 0; i < 3; ++i) {
    const SeqNum seq = engine(1).append(other_tag, text("meanwhile", i)).seq;
    EXPECT_THAT(engine(1).call(Read{.tag = other_tag, .after = seq - 1}, 20ms).seqs(), ElementsAre(seq));
    cluster.run_for(500ms);
  }
  restart_engine(1);
  EXPECT_THAT(engine(1).call(Read{.tag = other_tag, .limit = 1}, 50ms).seqs(), ElementsAre(first));
}

TEST_F(Links, ALaggingReplicaDoesNotHideALinkThatItHasClosed) {
  const Node& lagging = *cluster.followers(1)[0];
  const SeqNum seq = append(tag, "charge", {.also = {other_tag}});
  cluster.run_for(10ms);
  lagging.crash();
  append(cluster.tag_on(1, "filler"), "missed");
  const size_t no_copies = cluster.drop({.types = kEntries, .to = lagging.loops});
  lagging.boot();
  cluster.run_for(50ms);

  cluster.drop(
      {.types = {wire::Fetch::kType}, .to = {&cluster.primary(1).host(), &cluster.followers(1)[1]->host()}});
  // Until it has its fence, an engine takes an answer from a replica that is behind.
  const size_t no_fence = cluster.drop({.types = {wire::FenceReply::kType}, .to = {&engine(1).host()}});
  const Pending read = engine(1).start(Read{.tag = other_tag});
  cluster.run_for(500ms);
  network().remove_filter(no_fence);
  cluster.run_for(500ms);
  network().remove_filter(no_copies);
  EXPECT_THAT(engine(1).await(read).seqs(), ElementsAre(seq));
}

TEST_F(Links, ALaggingReplicasSnapshotDoesNotSplitABatch) {
  const Node& lagging = *cluster.followers(1)[0];
  // The engine's fence is from before the batch, so any snapshot from the batch on is new enough.
  const size_t no_fetch = cluster.drop({.types = {wire::Fetch::kType}});
  const Pending read = engine(1).start(Read{.tag = other_tag});
  cluster.run_for(1ms);
  const SeqNum first = engine(0).call(Append{tag, {{"one", "", {other_tag}}, {"two"}}}).seq;
  cluster.run_for(10ms);
  lagging.crash();
  append(cluster.tag_on(1, "filler"), "missed");
  cluster.drop({.types = kEntries, .to = lagging.loops});
  lagging.boot();
  cluster.run_for(50ms);

  cluster.drop(
      {.types = {wire::Fetch::kType}, .to = {&cluster.primary(1).host(), &cluster.followers(1)[1]->host()}});
  network().remove_filter(no_fetch);
  EXPECT_NE(engine(1).await(read).upto, first);
}

TEST_F(Links, ALinkOutlivesATrimThatSparesItsRecord) {
  const Pending linked = start_with_open_link("early link");
  const SeqNum last_trimmed = append_many(cluster.tag_on(1, "filler"), 200, 2000).back();
  trim(last_trimmed + 1);
  cluster.run_for(500ms);
  let_it_go_on();
  const SeqNum seq = engine(0).await(linked).seq;
  cluster.run_for(1s);
  cluster.power_cycle_all();
  expect_on_every_replica(other_tag, {seq});
}

TEST_F(Links, ALinkLearnsOfARecordThatWasTrimmedMeanwhile) {
  lose_hints();
  const size_t no_news = cluster.drop({.types = {storage::TellOutcome::kType}});
  const SeqNum seq = append(tag, "charge", {.also = {other_tag}});
  trim(append_many(tag, 200, 2000).back() + 1);
  cluster.run_for(1s);
  network().remove_filter(no_news);
  EXPECT_EQ(engine(1).read(other_tag).error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(1).append(other_tag, "again", {.if_last = SeqNum()}).seq, seq);
}

}  // namespace
}  // namespace metalog::sim
