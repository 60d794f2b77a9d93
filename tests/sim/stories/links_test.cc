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

  // Shard 1's replicas hear nothing of the metalog.
  size_t deafen() { return cluster.drop({.types = {wire::Update::kType}, .to = replicas_of(1)}); }
  size_t completions() { return shard(1).links.completions.size(); }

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

TEST_F(Links, MoveAnIdlePrimaryThatGetsNoLargePackets) {
  const Host& choked = cluster.primary(1).host();
  const size_t filter = network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    if (&to != &choked || message.body.size() < 1400) return Treatment::kDeliver;
    // The connection times out, and the next one carries small messages again.
    Host& sender = cluster.host_at(from.address());
    cluster.world().scheduler().after(1s, [&sender, peer = to.address()] { sender.hint_lost(peer); });
    return Treatment::kDrop;
  });
  const AppendOptions linked{.data = std::string(4 * kKiB, 'd'), .also = {other_tag}};
  const Answer answer = engine(0).call(append_of(tag, "charge", linked), 20s);
  EXPECT_TRUE(answer.ok()) << answer;
  network().remove_filter(filter);
  cluster.run_for(15s);
  const std::string status = engine(0).insist(wire::StatusCommand{}).text;
  EXPECT_THAT(decode<wire::ClusterStatus>(status).value().additions.unreachable, IsEmpty());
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

// The home's entries wait behind its links, as when a large record has many tags and the network is slow.
TEST_F(Links, ThatCrossASlowNetworkCauseNoFailoverAndAreSentOnce) {
  Host& home = cluster.primary(0).host();
  Host& other = cluster.primary(1).host();
  const std::pair epochs{shard(0).epoch, shard(1).epoch};
  size_t sent = 0;
  const size_t counter =
      network().add_filter([&](const Host& /*from*/, const Host& /*to*/, const Message& it) {
        sent += it.type == storage::AddLink::kType ? 1 : 0;
        return Treatment::kDeliver;
      });
  const size_t filter = cluster.hold({.from = {&home}, .to = cluster.hosts(Role::kStorage)});
  const Pending plain = engine(0).start(append_of(tag, "plain"));
  const Pending linked =
      engine(0).start(append_of(tag, "linked", {.data = std::string(200 * kKiB, 'd'), .also = {other_tag}}));
  for (Duration age = 10ms; age < 1800ms; age += 10ms, cluster.run_for(10ms)) {
    other.arrive_in_part(home.address(), age);
    for (const Node* follower : cluster.followers(0)) follower->host().arrive_in_part(home.address(), age);
  }
  network().remove_filter(filter);
  network().release_held();
  EXPECT_TRUE(engine(0).await(plain).ok());
  EXPECT_TRUE(engine(0).await(linked).ok());
  EXPECT_EQ(std::pair(shard(0).epoch, shard(1).epoch), epochs);
  EXPECT_EQ(sent, 1);
  EXPECT_EQ(other.metric("storage_links_total"), 1);
  network().remove_filter(counter);
}

class LinksToManyShards : public Story {
 protected:
  LinksToManyShards() : Story({.shards = 8}) {}
};

TEST_F(LinksToManyShards, OfALargeRecordLeaveAFewAtATime) {
  AppendOptions options{.data = std::string(kMiB, 'd')};
  for (ShardId id = 1; id < 8; ++id) options.also.push_back(cluster.tag_on(id));
  const size_t filter = cluster.hold({.types = {storage::AddLink::kType}});
  const Pending pending = engine(0).start(append_of(tag, "linked", options));
  cluster.run_for(100ms);
  EXPECT_EQ(network().held(), 2);
  network().remove_filter(filter);
  network().release_held();
  EXPECT_TRUE(engine(0).await(pending).ok());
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

struct LinksToAnOverloadedShard : Links {
  // With no cuts and a slow disk, the primary holds more than it may, and goes on doing so.
  LinksToAnOverloadedShard() {
    cluster.primary(1).disk().options = {.min_latency = 20ms, .max_latency = 20ms};
    for (size_t batch = 0; batch < 52; ++batch) {
      Append flood{.tag = other_tag};
      for (size_t i = 0; i < kMaxAppendRecords; ++i) flood.records.push_back({text(batch, "/", i)});
      engine(1).start(flood);
    }
    cluster.run_until("a refusal",
                      [&] { return cluster.primary(1).host().metric("storage_refused_appends_total") > 0; });
  }

  const size_t no_cuts = cluster.drop({.types = {wire::Update::kType}, .to = cluster.primary(1).loops});
};

TEST_F(LinksToAnOverloadedShard, OfAQuietTenantAreTakenUpToABound) {
  Client quiet(cluster.world(), cluster.evidence(), cluster.state(), engine(0).host());
  engine(0).host().tenants[quiet.address()] = TenantId{2};
  const AppendOptions linked{.data = std::string(100 * kKiB, 'd'), .also = {other_tag}};
  std::vector<Pending> appends;
  for (; appends.size() < 5; cluster.run_for(1ms))
    appends.push_back(quiet.start(append_of(tag, text(appends.size()), linked)));
  cluster.run_for(5ms);
  network().remove_filter(no_cuts);
  // They may overtake each other on their way.
  EXPECT_EQ(std::ranges::count_if(appends, [&](const Pending& one) { return quiet.await(one).ok(); }), 3);
  cluster.run_until("the flood's answers", [&] { return engine(1).in_flight() == 0; });
}

TEST_F(LinksToAnOverloadedShard, OfTheFloodingTenantAreRefusedAtOnce) {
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

TEST_F(Links, OneLearnsItsNumberWithNoWordFromItsHome) {
  const Pending pending = start_with_open_link("charge");
  cluster.drop({.types = {wire::HintsUp::kType}});
  cluster.drop({.types = {storage::TellEnded::kType, storage::TellOutcome::kType}});
  let_it_go_on();
  const SeqNum seq = engine(0).await(pending).seq;
  EXPECT_EQ(completions(), 1);
  for (Host* replica : replicas_of(0)) replica->pause();
  EXPECT_THAT(engine(1).call(Read{.tag = other_tag}, 5ms).seqs(), ElementsAre(seq));
  cluster.run_for(300ms);
  EXPECT_EQ(completions(), 0);
  for (const Host* replica : replicas_of(1)) EXPECT_EQ(replica->metric("storage_open_links"), 0);
  for (Host* replica : replicas_of(0)) replica->resume();
  expect_on_every_replica(other_tag, {seq});
}

TEST_F(Links, OnlyThoseWhoNeedThemGetTheLinkedRecordsOfACut) {
  std::map<Role, std::set<bool>> abridged;
  network().add_filter([&](const Host&, const Host& to, const Message& message) {
    Bytes entries = message.as<wire::Update>().value_or(wire::Update{}).entries;
    for (Bytes entry; take(entries, entry);) {
      if (is_abridged(entry) || metalog::abridged(entry) != entry)
        abridged[role_of(to.address())].insert(is_abridged(entry));
    }
    return Treatment::kDeliver;
  });
  // This one has to ask for what it missed.
  const size_t deaf = cluster.drop({.types = {wire::Update::kType}, .to = {&engine(1).host()}});
  const SeqNum seq = append(tag, "charge", {.also = {other_tag}});
  network().remove_filter(deaf);
  EXPECT_THAT(engine(1).read(other_tag).seqs(), ElementsAre(seq));
  EXPECT_THAT(abridged[Role::kEngine], ElementsAre(true));
  EXPECT_THAT(abridged[Role::kStorage], ElementsAre(false));
}

TEST_F(Links, OneIsGivenUpThoughTheNewsIsLostAndAnotherAttemptGoesOn) {
  const std::string third = cluster.tag_on(1, "third");
  const size_t stall = cluster.drop({.types = {storage::LinkAdded::kType}});
  const Pending refused =
      engine(0).start(append_of(tag, "refused", {.also = {other_tag}, .if_last = SeqNum()}));
  cluster.run_for(10ms);
  append(tag, "rival");
  const size_t no_news = cluster.drop({.types = {storage::TellEnded::kType}});
  network().remove_filter(stall);
  EXPECT_EQ(engine(0).await(refused).error, ErrorCode::kConflict);
  cluster.run_until("its end",
                    [&] { return cluster.primary(0).host().metric("storage_given_up_attempts_total") > 0; });
  cluster.drop({.types = {storage::LinkAdded::kType}});
  engine(0).start(append_of(tag, "goes on", {.also = {third}}));
  cluster.run_for(10ms);
  network().remove_filter(no_news);
  EXPECT_TRUE(engine(1).call(append_of(other_tag, "seal", {.if_last = SeqNum()}), 700ms).ok());
  cluster.run_for(1s);
  EXPECT_EQ(cluster.primary(1).host().metric("storage_open_links"), 1);
}

TEST_F(Links, AHomeDoesNotSayThatAnAttemptHasEndedWhileItsRecordIsPending) {
  const size_t no_copies = cluster.drop({.types = kEntries, .to = replicas_of(0)});
  const Pending pending = engine(0).start(append_of(tag, "charge", {.also = {other_tag}}));
  size_t answers = 0;
  network().add_filter([&](const Host&, const Host&, const Message& message) {
    answers += message.type == storage::TellEnded::kType ? 1 : 0;
    return Treatment::kDeliver;
  });
  // No cut comes, and so no new epoch.
  cluster.run_until("the link", [&] { return shard(1).ordered.length > Offset(); });
  cluster.run_for(5ms);
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->pause();
  cluster.run_until("an answer", [&] { return answers > 0; });
  cluster.run_for(200ms);
  network().remove_filter(no_copies);
  cluster.run_for(200ms);
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->resume();
  expect_on_every_replica(other_tag, {engine(0).await(pending).seq});
}

TEST_F(Links, APrimaryThatTrailsTheMetalogDoesNotTakeAnEndedAttemptForGivenUp) {
  const Pending pending = start_with_open_link("charge");
  cluster.run_for(450ms);
  const size_t deaf = deafen();
  let_it_go_on();
  const SeqNum seq = engine(0).await(pending).seq;
  bool answered = false;
  network().add_filter([&](const Host&, const Host&, const Message& message) {
    answered |= message.type == storage::TellEnded::kType && !message.as<storage::TellEnded>()->ended.empty();
    return Treatment::kDeliver;
  });
  cluster.run_until("an answer", [&] { return answered; });
  cluster.run_for(10ms);
  network().remove_filter(deaf);
  expect_on_every_replica(other_tag, {seq});
}

TEST_F(Links, ALinkOfAnEarlierAttemptDoesNotShareTheRetrysRecord) {
  const Pending pending = start_with_open_link("charge");
  fail_over(0);
  let_it_go_on();
  const SeqNum seq = engine(0).await(pending).seq;
  cluster.run_for(1s);
  expect_on_every_replica(other_tag, {seq});
}

TEST_F(Links, ALinkDoesNotTakeAnotherAttemptsRecordWithItsId) {
  const size_t no_news = cluster.drop({.types = {storage::AskEnded::kType}});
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

TEST_F(Links, TheEndOfItsEpochDoesNotGiveUpARecordThatWasOrdered) {
  const Node& unaware = *cluster.followers(0)[0];
  const size_t no_copies = cluster.drop({.types = kEntries, .to = unaware.loops});
  const size_t deaf = deafen();
  const SeqNum seq = append(tag, "charge", {.also = {other_tag}});
  fail_over(0);
  cluster.run_for(1s);
  network().remove_filter(deaf);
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

// A cut needs only the followers' reports, so the primary may never have told anyone of its last entries.
TEST_F(Links, NorDoesOneWhosePrimaryWasSilentAboutItsLastRecord) {
  const SeqNum first = append(other_tag, "first");
  start_with_open_link("stuck");
  cluster.drop({.types = {wire::HintsUp::kType, storage::TellOutcome::kType, storage::TellEnded::kType}});
  append(tag, "plain");
  for (Host* replica : replicas_of(0)) replica->pause();
  append(cluster.tag_on(1, "third"), "meanwhile");
  EXPECT_THAT(engine(1).call(Read{.tag = other_tag, .limit = 1, .backward = true}, 5ms).seqs(),
              ElementsAre(first));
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
  // Until it has its barrier, an engine takes an answer from a replica that is behind.
  const size_t no_barrier = cluster.drop({.types = {wire::BarrierReply::kType}, .to = {&engine(1).host()}});
  const Pending read = engine(1).start(Read{.tag = other_tag});
  cluster.run_for(500ms);
  network().remove_filter(no_barrier);
  cluster.run_for(500ms);
  network().remove_filter(no_copies);
  EXPECT_THAT(engine(1).await(read).seqs(), ElementsAre(seq));
}

TEST_F(Links, ALaggingReplicasSnapshotDoesNotSplitABatch) {
  const Node& lagging = *cluster.followers(1)[0];
  // The engine's barrier is from before the batch, so any snapshot from the batch on is new enough.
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
  const size_t no_news = deafen();
  const SeqNum seq = append(tag, "charge", {.also = {other_tag}});
  trim(append_many(tag, 200, 2000).back() + 1);
  cluster.run_for(1s);
  network().remove_filter(no_news);
  EXPECT_EQ(engine(1).read(other_tag).error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(1).append(other_tag, "again", {.if_last = SeqNum()}).seq, seq);
}

}  // namespace
}  // namespace metalog::sim
