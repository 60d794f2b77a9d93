#include <set>

#include "server/sequencer/raft/messages.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using Boots = Story;

TEST_F(Boots, AnOldDiskDoesNotBringBackAnOldBootId) {
  const Node& node = cluster.storage(0);
  const Folder backup = node.disk().backup();
  std::set<BootId> boots{cluster.state().boot_of(node.host().address())};
  for (size_t i = 0; i < 3; ++i) {
    node.crash();
    node.disk().restore(backup);
    node.boot();
    cluster.settle();
    EXPECT_TRUE(boots.insert(cluster.state().boot_of(node.host().address())).second);
  }
}

TEST_F(Boots, ARestartedPrimaryDoesNotWriteAtAnOffsetThatItHasUsed) {
  const Node& primary = cluster.primary(0);
  const Folder before = primary.disk().backup();
  const Epoch epoch = shard(0).epoch;
  const size_t filter =
      cluster.drop({.types = {wire::Report::kType}, .from = cluster.followers(0)[0]->loops});
  const size_t other_filter = cluster.drop({.types = kEntries, .to = cluster.followers(0)[1]->loops});
  engine(0).start(append_of(tag, "forgotten"));
  cluster.run_for(3ms);
  restart_engine(0);
  primary.crash();
  primary.disk().restore(before);
  primary.boot();
  network().remove_filter(other_filter);

  const SeqNum seq = append(tag, "second");
  EXPECT_GT(shard(0).epoch, epoch);
  network().remove_filter(filter);
  expect_on_every_replica(tag, {seq});
}

TEST_F(Boots, AReportOfAnEarlierBootCountsForNothing) {
  const Node& wiped = *cluster.followers(0)[0];
  const Node& primary = cluster.primary(0);
  const size_t no_copies = cluster.drop({.types = kEntries, .to = cluster.followers(0)[1]->loops});
  const size_t holding = cluster.hold({.types = {wire::Report::kType}, .from = wiped.loops});
  const Pending pending = engine(0).start(append_of(tag, "charge"));
  cluster.run_for(3ms);
  network().remove_filter(holding);
  const size_t no_more_copies = cluster.drop({.types = kEntries, .from = primary.loops});
  wiped.wipe();
  wiped.boot();
  cluster.run_until("the new boot", [&] { return cluster.watcher().registered(wiped.host()); });
  ASSERT_EQ(shard(0).epoch, Epoch(1));

  network().release_held();
  cluster.run_for(5ms);
  EXPECT_FALSE(pending->arrived);
  network().remove_filter(no_copies);
  network().remove_filter(no_more_copies);
  expect_on_every_replica(tag, {engine(0).await(pending).seq});
}

TEST_F(Boots, AReportOfAnEarlierBootDoesNotUnseatThePresentOne) {
  const Node& node = cluster.storage(0);
  const size_t holding = cluster.hold({.types = {wire::Report::kType}, .from = node.loops});
  node.restart();
  cluster.run_for(100ms);
  network().remove_filter(holding);
  node.restart();
  cluster.settle();
  ASSERT_GT(network().held(), 0);
  network().release_held();
  cluster.run_for(100ms);
  EXPECT_TRUE(cluster.watcher().registered(node.host()));
  EXPECT_THAT(node.host().reboot_reasons(), IsEmpty());
}

using Shards = Story;

TEST_F(Shards, LinksAndOutcomesTakeNoSequenceNumbers) {
  for (uint64_t round = 0; round < 5; ++round) {
    EXPECT_EQ(append(tag, text("linked", round), {.also = {other_tag}}), SeqNum(2 * round + 1));
    EXPECT_EQ(append(other_tag, text("plain", round)), SeqNum(2 * round + 2));
    cluster.run_for(200ms);
  }
  EXPECT_EQ(shard(1).ordered.records, Ordinal(5));
  EXPECT_GE(shard(1).ordered.length, Offset(15));
}

TEST_F(Shards, AReplicaThatMissedTwoEpochsDropsWhatDiedInTheFirst) {
  const Node& old_primary = cluster.primary(0);
  const size_t filter = cluster.drop({.types = kEntries, .from = old_primary.loops});
  engine(0).start(append_of(tag, "dead"));
  cluster.run_for(5ms);
  restart_engine(0);
  old_primary.crash();
  network().remove_filter(filter);
  std::vector<SeqNum> seqs = append_many(tag, 3);
  fail_over(0);
  old_primary.boot();
  cluster.settle();
  make_primary(0, old_primary);

  const Answer again = engine(0).append(tag, "dead");
  EXPECT_TRUE(again.ok() && !again.duplicate) << again;
  seqs.push_back(again.seq);
  expect_on_every_replica(tag, seqs);
}

TEST_F(Shards, FailoverDoesNotKeepKillingEntriesThatAreOnlySlow) {
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.min_latency = host->disk().options.max_latency = 700ms;
  EXPECT_EQ(append(tag, "slow"), SeqNum(1));
  EXPECT_LT(shard(0).epoch, Epoch(10));
}

TEST_F(Shards, AFailedSyncIsNeverReportedAsDurable) {
  cluster.followers(0)[1]->crash();
  const Node& unlucky = *cluster.followers(0)[0];
  const Node& primary = cluster.primary(0);
  unlucky.disk().options.failing_syncs = 1;
  const SeqNum seq = append(tag, "charge");
  EXPECT_THAT(unlucky.host().reboot_reasons(), testing::Not(IsEmpty()));
  primary.wipe();
  cluster.power_cycle_all();
  expect_on_every_replica(tag, {seq});
}

TEST_F(Shards, APrimaryWhoseDiskHangsIsReplaced) {
  const Node& primary = cluster.primary(0);
  primary.disk().options.min_latency = primary.disk().options.max_latency = 1h;
  append_many(tag, 300, 4000);
  EXPECT_NE(&cluster.primary(0), &primary);
}

TEST_F(Shards, AnIdlePrimaryWhoseDiskHangsOnAReadIsReplaced) {
  const SeqNum first = append(tag, "first");
  append_many(tag, 300, 4000);
  cluster.power_cycle_all();
  cluster.settle();
  cluster.run_for(1s);
  DiskOptions& disk = cluster.primary(0).disk().options;
  disk.min_latency = disk.max_latency = 1h;
  EXPECT_EQ(append(tag, "first"), first);
}

TEST_F(Shards, AReplicaWhoseLogDisagreesWithTheMetalogHaltsAndSaysWhy) {
  const Node& primary = cluster.primary(0);
  cluster.drop({.types = {wire::Report::kType}, .from = cluster.hosts(Role::kStorage)});
  engine(0).start(Append{tag, {{"one"}, {"two"}}});
  cluster.run_for(5ms);
  // A faulty relay passes on reports that miscount the batch's records.
  Host& relay = cluster.world().add_host("faulty", address_of(Role::kRelay, "faulty"));
  relay.env().introduce(cluster.leader()->member);
  for (const Address replica : shard(0).replicas) {
    const wire::ShardReport miscount{0, shard(0).epoch, {Offset(2), Ordinal(1)}, Offset(2)};
    relay.send(
        cluster.leader()->host().address(),
        wire::Report{.replica = replica, .boot = cluster.state().boot_of(replica), .shards = {miscount}});
  }
  cluster.run_for(5ms);
  EXPECT_THAT(primary.host().halt_reason(), testing::Optional(testing::HasSubstr("disagree")));
}

using Corruption = Story;

TEST_F(Corruption, AShardWaitsForTheOnlySoundCopyAndThenLosesNothing) {
  const Node& corrupted = cluster.primary(0);
  const Node& sound = *cluster.followers(0)[0];
  const size_t filter = cluster.drop({.types = kEntries, .to = cluster.followers(0)[1]->loops});
  const Answer appended = engine(0).append(tag, "on two disks");
  ASSERT_TRUE(appended.ok());
  sound.crash();
  corrupted.crash();
  corrupt(corrupted, "on two disks");
  corrupted.boot();
  network().remove_filter(filter);
  restart_engine(1);
  EXPECT_EQ(engine(1).await(engine(1).start(Read{.tag = tag}, 2s)).error, ErrorCode::kUnavailable);

  sound.boot();
  expect_on_every_replica(tag, {appended.seq});
}

class Elections : public Story {};

TEST_F(Elections, AWinnerOfAllVotesIsAdmittedThoughItsFirstEntryIsReplaced) {
  std::vector<SeqNum> seqs = append_many(tag, 3);
  cluster.run_for(50ms);
  const Node& winner = *cluster.leader();
  std::vector<Host*> others = cluster.hosts(Role::kSequencer);
  std::erase(others, &winner.host());
  const size_t rivals = cluster.drop({.types = {raft::VoteRequest::kType}, .from = others});
  const size_t entries = cluster.hold({.types = {raft::AppendEntries::kType}, .from = winner.loops});
  winner.power_loss();
  winner.boot();
  cluster.run_until("the election by all", [&] { return network().held() > 0; });
  EXPECT_EQ(winner.host().metric("sequencer_voter"), 0);
  network().remove_filter(rivals);
  await_new_leader(winner);
  seqs.push_back(append(tag, "without the winner"));
  network().remove_filter(entries);
  EXPECT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.state().boot_of(winner.host().address()), winner.host().env().boot);

  // Now there is no majority without it.
  const Node& successor = *cluster.leader();
  successor.power_loss();
  seqs.push_back(append(tag, "with the winner"));
  successor.boot();
  expect_on_every_replica(tag, seqs);
}

TEST_F(Elections, ALateReplyFromAJoinersDeadBootDisplacesNoOne) {
  const Node& joiner = cluster.add_node(Role::kSequencer);
  Host& host = joiner.host();
  const size_t late = cluster.hold({.types = {raft::AppendEntriesReply::kType}, .from = joiner.loops});
  engine(0).insist(wire::AddCommand{joiner.member});
  cluster.run_until("its reply", [&] { return network().held() > 0; });
  joiner.power_loss();
  network().remove_filter(late);
  joiner.boot();
  cluster.run_until("its admission", [&] { return host.metric("sequencer_voter") == 1; });
  network().release_held();
  cluster.run_for(100ms);
  engine(0).insist(wire::AddCommand{joiner.member});
  EXPECT_TRUE(cluster.settle());
  EXPECT_NE(cluster.state().member_at(host.address()), nullptr);
  EXPECT_EQ(cluster.state().boot_of(host.address()), host.env().boot);
}

TEST_F(Elections, AnAdmissionCountsThoughItIsPublishedOnlyInsideASnapshot) {
  // The watcher follows what is published, and with no subscribers nothing is.
  for (const Node& each : cluster.nodes()) {
    if (each.role() != Role::kSequencer) each.power_loss();
  }
  const Node* first_leader = cluster.leader();
  await_new_leader(*first_leader);
  cluster.run_for(100ms);
  const Node& node = *first_leader;
  Host& host = node.host();
  node.power_loss();
  const size_t late = cluster.hold({.types = {raft::AppendEntriesReply::kType}, .from = node.loops});
  node.boot();
  cluster.run_until("its reply", [&] { return network().held() > 0; });
  node.power_loss();
  network().remove_filter(late);
  node.boot();
  cluster.run_until("its admission", [&] { return host.metric("sequencer_voter") == 1; });
  network().release_held();
  cluster.run_for(100ms);

  for (const Node& each : cluster.nodes()) {
    if (each.role() != Role::kSequencer) each.boot();
  }
  EXPECT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.state().boot_of(host.address()), host.env().boot);
}

class Rebuilds : public Story {
 protected:
  Rebuilds() : Story({.storage_nodes = 4, .shards = 1, .rebuild_after = 200ms}) {}
};

TEST_F(Rebuilds, AReplicaStaysUntilEnoughOthersHoldTheLog) {
  const Node& behind = *cluster.followers(0)[0];
  const Node& gone = *cluster.followers(0)[1];
  const size_t one_filter = cluster.drop({.types = kEntries, .to = behind.loops});
  const std::vector<SeqNum> seqs = append_many(tag, 5);
  const size_t filter = cluster.drop({.types = kEntries});
  gone.power_loss();
  cluster.run_for(3s);
  EXPECT_TRUE(shard(0).has_replica(gone.host().address()));

  network().remove_filter(one_filter);
  network().remove_filter(filter);
  cluster.run_until("the rebuild", [&] { return !shard(0).has_replica(gone.host().address()); });
  gone.boot();
  expect_on_every_replica(tag, seqs);
}

struct MostShardsDown : Story {
  MostShardsDown() : Story({.storage_nodes = 5, .shards = 1}) {}
};

TEST_F(MostShardsDown, TheyAreRebuiltThoughTheLeadGoesRound) {
  const SeqNum seq = append(tag, "first");
  cluster.settle();
  const std::vector<Node*> dead = cluster.followers(0);
  for (const Node* node : dead) node->power_loss();
  cluster.run_for(cluster.options().rebuild_after - 1s);
  EXPECT_EQ(shard(0).replicas.size(), 3);
  cluster.run_for(10s);
  for (const Node* node : dead) EXPECT_FALSE(shard(0).has_replica(node->member.address()));
  // They were most of the only witnesses too, and only an operator can know that they are gone.
  const auto status = decode<wire::ClusterStatus>(engine(0).insist(wire::StatusCommand{}).text).value();
  EXPECT_THAT(status.shards[0].problem, testing::HasSubstr("remove those that are dead"));
  for (const Node* node : dead) carry_out(cluster, wire::RemoveCommand{node->member.name});
  EXPECT_EQ(engine(0).append(tag, "second").seq, seq + 1);
}

}  // namespace
}  // namespace metalog::sim
