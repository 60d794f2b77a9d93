// Elections, learners, barriers and the sequencers' disks.
#include <gmock/gmock.h>

#include "sequencer/rig.h"
#include "server/sequencer/raft/campaign.h"
#include "server/sequencer/raft/messages.h"

namespace metalog::test {
namespace {

using sim::Treatment;
using testing::HasSubstr;

class AnySize : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Sequencers, AnySize, testing::Values(1, 3, 5));

TEST_P(AnySize, KeepEveryCutThroughAPowerCutOfAll) {
  Rig rig({.sequencers = GetParam()});
  rig.load();
  for (int round = 0; round < 5; ++round) {
    rig.world.run_for(170ms);
    const MetaIndex committed = rig.highest_commit();
    for (Host* sequencer : rig.sequencers) restart(*sequencer);
    EXPECT_GE(rig.leader().metric("sequencer_commit_index"), committed.value);
    EXPECT_TRUE(rig.orders_within(300ms));
  }
}

TEST_P(AnySize, WriteOnlyATickInTenSecondsWhileIdle) {
  Rig rig({.sequencers = GetParam()});
  rig.world.run_for(100ms);
  const MetaIndex index = rig.state().index();
  const uint64_t writes = rig.leader().disk().counts().writes;
  rig.world.run_for(10s);
  EXPECT_EQ(rig.state().index(), index + 1);
  EXPECT_EQ(rig.leader().disk().counts().writes, writes + 1);
  EXPECT_TRUE(rig.gets_barrier());
}

TEST(LostLeader, IsReplacedInTimeWithNoShardFailover) {
  const std::vector<std::function<void(Rig&, Host&)>> faults = {
      [](Rig&, Host& leader) { leader.crash(); }, [](Rig&, Host& leader) { leader.power_loss(); },
      [](Rig&, Host& leader) { leader.pause(); },
      [](Rig& rig, Host& leader) { rig.world.network().isolate({&leader}); },
      [](Rig& rig, Host& leader) {
        for (const Host* other : rig.world.hosts()) rig.world.network().block(*other, leader);
      }};
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Rig rig({.seed = seed, .sequencers = seed % 2 == 0 ? 3U : 5U});
    rig.load();
    rig.world.run_for(100ms);
    const uint64_t epochs = rig.epochs();
    faults[seed % faults.size()](rig, rig.leader());
    EXPECT_TRUE(rig.orders_within(200ms)) << seed;
    rig.world.run_for(500ms);
    EXPECT_EQ(rig.epochs(), epochs) << seed;
  }
}

// Its pre-votes tell both followers at once that the leader is gone.
TEST(LostLeader, ThatComesBackWithAnOldDiskCausesNoSplitVote) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Rig rig({.seed = seed});
    Host& old = rig.leader();
    const double term = old.metric("sequencer_term");
    restart_with(old, {});
    EXPECT_EQ(rig.leader().metric("sequencer_term"), term + 1) << seed;
  }
}

TEST(StoppingLeader, PassesTheLeadOnAtOnce) {
  Rig rig;
  rig.load();
  rig.world.run_for(100ms);
  Host& old = rig.leader();
  old.stop();
  EXPECT_TRUE(rig.orders_within(15ms));
  EXPECT_FALSE(old.up());
}

TEST(PreVote, AFollowerThatWasCutOffDeposesNoOne) {
  Rig rig;
  const double term = rig.leader().metric("sequencer_term");
  rig.world.network().isolate({rig.followers()[0]});
  rig.world.run_for(3s);
  rig.world.network().heal();
  rig.world.run_for(1s);
  EXPECT_EQ(rig.leader().metric("sequencer_term"), term);
}

TEST(PreVote, AnElectionByAllCountsOnlyTheBootsThatGaveIt) {
  const Address sequencer = make_address(Role::kSequencer, 1);
  for (const BootId voter : {BootId{1}, BootId{2}}) {
    raft::Campaign campaign({.term = Term(2), .pre = true, .round = 1}, {sequencer});
    campaign.count(sequencer, {.round = 1, .granted = true, .boot = BootId{1}});
    campaign.begin_voting(2, Term());
    campaign.count(sequencer, {.round = 2, .granted = true, .boot = voter});
    EXPECT_EQ(campaign.won_by_all().empty(), voter != BootId{1});
  }
}

TEST(PauseOfEverything, CausesNoElectionAndNoFailover) {
  Rig rig;
  rig.load();
  const double term = rig.leader().metric("sequencer_term");
  const uint64_t epochs = rig.epochs();
  for (Host* host : rig.world.hosts()) host->pause();
  rig.world.run_for(2s);
  for (Host* host : rig.world.hosts()) {
    host->resume();
    rig.world.run_for(5ms);
  }
  rig.world.run_for(1s);
  EXPECT_EQ(rig.leader().metric("sequencer_term"), term);
  EXPECT_EQ(rig.epochs(), epochs);
}

TEST(SlowSequencers, StillElectALeaderAndOrder) {
  Rig rig;
  rig.load(20ms);
  for (Host* sequencer : rig.sequencers) {
    sequencer->disk().options.min_latency = 400ms;
    sequencer->disk().options.max_latency = 500ms;
  }
  rig.leader().crash();
  EXPECT_TRUE(rig.orders_within(8s));
}

TEST(LeaderWithAStuckDisk, DelaysNoCut) {
  Rig rig;
  rig.load();
  rig.leader().disk().options = {.min_latency = 5s, .max_latency = 5s};
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(rig.orders_within(10ms));
}

TEST(Durability, NothingIsCommittedUntilAMajorityHasSyncedIt) {
  Rig rig;
  rig.world.run_for(50ms);
  for (Host* follower : rig.followers()) follower->disk().options = {.min_latency = 1s, .max_latency = 1s};
  rig.load();
  EXPECT_FALSE(rig.orders_within(900ms));
  EXPECT_TRUE(rig.orders_within(300ms));
}

TEST(Durability, NoVoteIsCastUntilItsTermIsSynced) {
  Rig rig;
  for (Host* follower : rig.followers())
    follower->disk().options = {.min_latency = 50ms, .max_latency = 50ms};
  Time asked = kNever;
  Time granted = kNever;
  rig.world.network().add_filter([&](const Host&, const Host&, const Message& message) {
    const auto request = message.as<raft::VoteRequest>();
    const auto reply = message.as<raft::VoteReply>();
    if (request && !request->pre) asked = std::min(asked, rig.world.now());
    if (reply && reply->granted && asked != kNever) granted = rig.world.now();
    return Treatment::kDeliver;
  });
  rig.leader().crash();
  ASSERT_TRUE(rig.world.run_until([&] { return granted != kNever; }));
  EXPECT_GE(granted - asked, 50ms);
}

// A majority holds the old entries when it acknowledges a heartbeat, but a rival could still replace them.
TEST(Durability, AnEarlierTermsEntriesCommitOnlyWithOneOfThisTerm) {
  Rig rig;
  rig.load();
  rig.world.run_for(50ms);
  std::optional<raft::AppendEntries> heartbeat;
  Host* successor = nullptr;
  rig.world.network().add_filter([&](const Host& from, const Host&, const Message& message) {
    const auto append = message.as<raft::AppendEntries>();
    if (!append || append->term == Term(1) || append->entries.empty()) return Treatment::kDeliver;
    heartbeat = {append->term, append->commit, append->previous, append->previous_hash};
    successor = &rig.host(from.address());
    return Treatment::kDrop;
  });
  rig.leader().crash();
  ASSERT_TRUE(rig.world.run_until([&] { return heartbeat.has_value(); }));
  ASSERT_LT(heartbeat->commit, heartbeat->previous);
  const double known = successor->metric("sequencer_commit_index");
  for (const Host* other : rig.sequencers) successor->send(other->address(), *heartbeat);
  rig.world.run_for(50ms);
  EXPECT_EQ(successor->metric("sequencer_commit_index"), known);
}

TEST(Rule1BootsAreRandom, AnOldAdmissionOnDiskMakesNoVoter) {
  Rig rig;
  Host& node = *rig.followers()[0];
  rig.world.run_for(100ms);
  rig.world.network().isolate({&node});
  restart(node);
  rig.world.run_for(1s);
  EXPECT_FALSE(votes(&node));
}

TEST(Rule4RepliesEchoTheBoot, VotesForAnEarlierBootElectNoOne) {
  Rig rig;
  Host& node = *rig.followers()[0];
  rig.world.network().isolate({&node});
  restart(node);
  std::optional<raft::VoteRequest> request;
  rig.world.network().heal();
  rig.world.network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    if (&from == &node && message.type == raft::VoteRequest::kType) request = message.as<raft::VoteRequest>();
    const bool is_answer = message.type == raft::VoteReply::kType || message.type == wire::TellKept::kType;
    return &to == &node && !is_answer ? Treatment::kDrop : Treatment::kDeliver;
  });
  ASSERT_TRUE(rig.world.run_until([&] { return request.has_value(); }));
  const auto grant_all = [&](BootId asker, uint64_t round) {
    for (Host* other : rig.sequencers) {
      if (other != &node)
        other->send(node.address(), raft::VoteReply{Term(), asker, round, true, true, BootId{9}});
    }
    rig.world.run_for(5ms);
  };
  grant_all(BootId{7}, request->round);
  grant_all(request->boot, request->round + 1);
  EXPECT_TRUE(request->pre);
  grant_all(request->boot, request->round);
  EXPECT_FALSE(request->pre);
}

// The leader and `helper` commit cuts that `stale` never sees. Then the helper's disk goes back in time.
struct RolledBack {
  RolledBack() {
    const sim::Folder old_disk = helper.disk().backup();
    rig.world.network().isolate({&stale});
    rig.load();
    rig.world.run_for(100ms);
    leader.pause();
    rig.world.network().heal();
    restart_with(helper, old_disk);
  }

  Rig rig;
  Host& leader = rig.leader();
  Host& helper = *rig.followers()[0];
  Host& stale = *rig.followers()[1];
};

TEST(Rule5Learners, AnOldDiskCannotUndoACut) {
  RolledBack story;
  story.rig.world.run_for(3s);
  EXPECT_EQ(story.rig.find_leader(), nullptr);
  EXPECT_THAT(story.stale.health().problem, HasSubstr("no sequencer leads"));
  story.leader.resume();
  EXPECT_TRUE(story.rig.orders_within(1s));
}

TEST(Rule5Learners, KnowingTheCommitIndexIsNotEnough) {
  Rig rig;
  Host& node = *rig.followers()[0];
  const MetaIndex before = rig.highest_commit();
  restart_with(node, {});
  const size_t filter =
      rig.world.network().add_filter([&](const Host&, const Host& to, const Message& message) {
        const auto append = message.as<raft::AppendEntries>();
        const bool admits =
            append && !append->entries.empty() && append->previous + append->entries.size() > before;
        return &to == &node && admits ? Treatment::kDrop : Treatment::kDeliver;
      });
  rig.world.run_for(100ms);
  EXPECT_EQ(rig.state().boot_of(node.address()), node.env().boot);
  EXPECT_FALSE(votes(&node));
  rig.world.network().remove_filter(filter);
  rig.world.run_for(50ms);
  EXPECT_TRUE(votes(&node));
}

TEST(Rule5Learners, DoNotHelpCommitTheirOwnAdmission) {
  Rig rig;
  rig.load();
  const std::vector<Host*> followers = rig.followers();
  followers[0]->power_loss();
  restart(*followers[1]);
  EXPECT_FALSE(rig.orders_within(2s));
  EXPECT_FALSE(votes(followers[1]));
  // An empty replacement is enough to go on.
  restart_with(*followers[0], {});
  EXPECT_TRUE(rig.orders_within(300ms));
  EXPECT_TRUE(rig.all_vote());
}

// A vote that was cast before a learner booted knows nothing of what the learner did and then forgot.
TEST(Rule5Learners, AnElectionByAllNeedsVotesCastAfterEveryBoot) {
  Rig rig;
  Host& forgetful = rig.leader();
  rig.world.run_for(50ms);
  const sim::Folder old_disk = forgetful.disk().backup();
  sim::Network& network = rig.world.network();
  Host* candidate = nullptr;
  const size_t filter = network.add_filter([&](const Host& from, const Host&, const Message& message) {
    const auto reply = message.as<raft::VoteReply>();
    const auto request = message.as<raft::VoteRequest>();
    if (request && !request->pre) candidate = &rig.host(from.address());
    return candidate != nullptr && reply && &from != &forgetful ? Treatment::kHold : Treatment::kDeliver;
  });
  for (Host* sequencer : rig.sequencers) restart(*sequencer);
  forgetful.disk().options = {.min_latency = 20ms, .max_latency = 20ms};
  ASSERT_TRUE(rig.world.run_until([&] { return network.held() > 0; }));
  Host& rebooted = candidate == &forgetful ? *rig.sequencers[1] : forgetful;
  restart_with(rebooted, &rebooted == &forgetful ? old_disk : sim::Folder{});
  network.remove_filter(filter);
  network.release_held();
  rig.world.run_for(60ms);
  EXPECT_FALSE(votes(candidate));
  EXPECT_TRUE(rig.world.run_until([&] { return rig.all_vote(); }, 1s));
}

TEST(Rule6Barriers, ADeposedLeaderAndALearnerGiveNone) {
  Rig rig;
  Host& old = rig.leader();
  Host& helper = *rig.followers()[0];
  const sim::Folder old_disk = helper.disk().backup();
  rig.load();
  rig.world.network().isolate({&old});
  rig.world.run_for(1ms);
  old.pause();
  ASSERT_TRUE(rig.orders_within(1s));
  for (Host* other : rig.sequencers) {
    if (other != &old) other->power_loss();
  }
  restart_with(helper, old_disk);
  rig.world.network().heal();
  old.resume();
  EXPECT_FALSE(rig.gets_barrier());
  EXPECT_TRUE(leads(&old));
}

TEST(Rule6Barriers, ALeaderGivesNoneUntilItHasCommittedInItsTerm) {
  Rig rig;
  rig.load();
  rig.world.run_for(50ms);
  rig.leader().crash();
  bool elected = false;
  const size_t filter =
      rig.world.network().add_filter([&](const Host& from, const Host&, const Message& message) {
        elected |= from.up() && message.type == raft::AppendEntries::kType;
        return message.type == raft::AppendEntriesReply::kType ? Treatment::kDrop : Treatment::kDeliver;
      });
  ASSERT_TRUE(rig.world.run_until([&] { return elected; }));
  EXPECT_FALSE(rig.gets_barrier());
  rig.world.network().remove_filter(filter);
  rig.leader();
  EXPECT_TRUE(rig.gets_barrier());
}

TEST(Rule8HashChain, ASequencerStopsOnMeetingAnotherHistory) {
  Rig rig;
  rig.expect_halts = true;
  rig.world.run_for(100ms);
  Host& survivor = *rig.sequencers[0];
  survivor.power_loss();
  const sim::Folder first_history = survivor.disk().backup();
  rig.world.network().isolate(rig.stores);
  rig.world.network().isolate({rig.probe});
  for (Host* sequencer : rig.sequencers) restart_with(*sequencer, {});
  // Its old log must not look newer than the second history's.
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(rig.world.run_until([&] { return rig.all_vote(); }));
    restart(rig.leader());
  }
  ASSERT_TRUE(rig.world.run_until([&] { return rig.all_vote(); }));
  restart_with(survivor, first_history);
  ASSERT_GT(survivor.metric("sequencer_commit_index"), 0);
  rig.world.run_for(1s);
  EXPECT_TRUE(std::ranges::any_of(rig.sequencers, [](const Host* host) {
    return host->halt_reason().value_or("").find("different metalog") != std::string::npos;
  }));
}

TEST(Rule8HashChain, AMetalogThatNoStorageNodeHasAcceptedGivesNoBarrier) {
  Rig rig({.scripted = true});
  EXPECT_FALSE(rig.gets_barrier());
  EXPECT_THAT(rig.leader().health().problem, HasSubstr("no shard has begun"));
}

TEST(Rule9Compaction, ASnapshotNeedNotFitOneMessage) {
  Rig rig({.shards = 5000, .scripted = true, .snapshot_every_entries = 5});
  for (int i = 0; i < 10; ++i) rig.command(wire::TrimCommand{SeqNum(1)});
  size_t largest_bytes = 0;
  rig.world.network().add_filter([&](const Host&, const Host&, const Message& message) {
    if (message.type == raft::Snapshot::kType) largest_bytes = std::max(largest_bytes, message.body.size());
    return Treatment::kDeliver;
  });
  restart_with(*rig.followers()[0], {});
  EXPECT_TRUE(rig.world.run_until([&] { return rig.all_vote(); }, 2s));
  EXPECT_GT(largest_bytes, 0);
  EXPECT_LT(largest_bytes, rig.state().snapshot().size());
}

TEST(Rule9Compaction, AnEmptySequencerLearnsEveryEpochFromASnapshot) {
  Rig rig({.snapshot_every_entries = 20});
  rig.load();
  for (int i = 0; i < 3; ++i) {
    restart(rig.primary(0));
    rig.world.run_for(300ms);
  }
  const ShardState before = rig.state().shard(0);
  ASSERT_GE(before.epoch, Epoch(4));
  ASSERT_GE(before.epochs.size(), 3);
  for (Host* sequencer : rig.sequencers) {
    restart_with(*sequencer, {});
    ASSERT_TRUE(rig.world.run_until([&] { return rig.all_vote(); }, 1s));
    rig.world.run_for(50ms);
  }
  Host& newcomer = rig.world.add_host("newcomer", make_address(Role::kEngine, 2));
  Subscriber metalog(newcomer.env(), rig.state().members());
  newcomer.on_poll = [&] { return metalog.poll(); };
  newcomer.on_receive = [&](Address from, const Message& message) { metalog.receive(from, message); };
  rig.world.run_for(20ms);
  for (const EpochStart& start : before.epochs)
    EXPECT_EQ(metalog.state.shard(0).end_of(start.epoch - 1), start.start);
  for (Epoch epoch; epoch < before.epoch; ++epoch)
    EXPECT_EQ(metalog.state.shard(0).end_of(epoch), before.end_of(epoch));
}

TEST(Disk, DamageAnywhereOnlyMakesALearnerCatchUp) {
  Rig rig;
  rig.load();
  for (int i = 0; i < 30; ++i) {
    Host& node = *rig.sequencers[i % 3];
    node.power_loss();
    node.disk().flip_bit(text("metalog-", i % 2), rig.world.random().below(4) * kBlockBytes + i * 2);
    node.boot();
    ASSERT_TRUE(rig.world.run_until([&] { return rig.all_vote(); }, 1s));
    EXPECT_TRUE(rig.orders_within(50ms));
  }
}

TEST(Disk, AFailedSyncRebootsTheSequencer) {
  Rig rig;
  rig.load();
  Host& node = rig.leader();
  node.disk().options.failing_syncs = 3;
  rig.world.run_for(500ms);
  ASSERT_FALSE(node.reboot_reasons().empty());
  EXPECT_THAT(node.reboot_reasons()[0], HasSubstr("can't write the metalog"));
  EXPECT_TRUE(rig.all_vote());
}

TEST(Disk, AFullOneStopsNothingAndFilesDoNotGrow) {
  Rig rig;
  rig.load();
  for (Host* sequencer : rig.sequencers) sequencer->disk().options.capacity_bytes = 256 * kKiB;
  rig.world.run_for(2s);
  for (const Host* sequencer : rig.sequencers) EXPECT_EQ(sequencer->boots(), 1);
  EXPECT_TRUE(rig.orders_within(10ms));
}

TEST(Disk, AnotherClustersIsLeftAlone) {
  Rig other({.seed = 2});
  Rig rig;
  rig.expect_halts = true;
  Host& node = *rig.followers()[0];
  restart_with(node, other.leader().disk().backup());
  const uint64_t writes = node.disk().counts().writes;
  rig.world.run_for(100ms);
  EXPECT_THAT(node.halt_reason().value_or(""), HasSubstr("another cluster"));
  EXPECT_EQ(node.disk().counts().writes, writes);
}

}  // namespace
}  // namespace metalog::test
