// No node takes data, votes or a halt from another history: one that a restore has taken back, or one that an
// old disk would begin. Restores break the promises on purpose, so these stories do without the checker.
#include "server/sequencer/raft/messages.h"
#include "sim/cluster/excuse.h"
#include "sim/stories/story.h"
#include "support/known_issue.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

class Histories : public testing::Test {
 protected:
  using Disks = std::map<Host*, Folder>;
  struct Overheard {
    Host* from = nullptr;
    Address to{};
    uint8_t type = 0;
    std::string body;
  };

  explicit Histories(const ClusterOptions& options = {.shards = 1, .snapshot_every_entries = 10})
      : cluster(options) {
    EXPECT_TRUE(cluster.settle());
    append("before", 3);
  }

  void append(const std::string& stem, size_t count) {
    for (size_t i = 0; i < count; ++i)
      ASSERT_TRUE(cluster.engine(0).insist(append_of("tag", text(stem, i), {.data = stem})).ok());
  }

  Disks copy_disks() {
    Disks disks;
    for (const Role role : {Role::kSequencer, Role::kStorage}) {
      for (Host* host : cluster.hosts(role)) disks[host] = host->disk().backup();
    }
    return disks;
  }

  void restart_with(const Disks& disks) {
    for (const Node& node : cluster.nodes()) node.crash();
    cluster.run_for(10ms);
    for (const auto& [host, folder] : disks) host->disk().restore(folder);
    for (const Node& node : cluster.nodes()) node.boot();
    cluster.run_for(1s);
  }

  std::vector<Overheard> overhear(const Match& match, const std::function<void()>& story) {
    std::vector<Overheard> heard;
    const size_t ear =
        cluster.network().add_filter([&](const Host& from, const Host& to, const Message& message) {
          if (match(from, to, message))
            heard.push_back(
                {&cluster.host_at(from.address()), to.address(), message.type, std::string(message.body)});
          return Treatment::kDeliver;
        });
    story();
    cluster.network().remove_filter(ear);
    EXPECT_THAT(heard, testing::Not(IsEmpty()));
    return heard;
  }

  // As if from processes of the old history that still run under these names.
  void replay(const std::vector<Overheard>& heard) {
    for (const Overheard& one : heard) one.from->send(one.to, Message{one.type, one.body});
    cluster.run_for(500ms);
  }

  void excuse(const Node& node) {
    start_excuse(cluster, node.member.name);
    cluster.run_for(1s);
  }

  void expect_no_halt() {
    for (const Node& node : cluster.nodes()) EXPECT_EQ(node.host().halt_reason(), std::nullopt);
  }

  SimCluster cluster;
};

TEST_F(Histories, AnOldPrimaryPushesNoBatchIntoARestoredFollower) {
  const Disks backup = copy_disks();
  restart_with(backup);
  const auto batches = overhear({.types = kEntries}, [&] { append("lost", 1); });
  restart_with(backup);
  replay(batches);
  EXPECT_EQ(cluster.find_on_disks("lost"), "");
}

TEST_F(Histories, OldReplicasReportsOrderNothing) {
  const Disks backup = copy_disks();
  restart_with(backup);
  std::vector<Overheard> reports = overhear({.types = {wire::Report::kType}}, [&] { append("lost", 1); });
  restart_with(backup);
  // A restored metalog still names the boots that ran at the backup.
  for (Overheard& heard : reports) {
    wire::Report report = decode<wire::Report>(heard.body).value();
    report.boot = report.replaces = heard.from->env().boot;
    heard.body = encoded(report);
    heard.to = cluster.leader()->host().address();
  }
  replay(reports);
  EXPECT_EQ(cluster.leader()->host().metric("sequencer_tail"), 3);
}

TEST_F(Histories, AnOldLeaderNeitherOverwritesNorHaltsRestoredVoters) {
  const Disks backup = copy_disks();
  // The old history has the later terms, and an incarnation that begins past the end of the new one.
  restart_with(backup);
  append("lost", 100);
  for (int i = 0; i < 3; ++i) restart_with({});
  const auto snapshots = overhear({.types = {raft::AppendEntries::kType, raft::Snapshot::kType}}, [&] {
    for (Host* sequencer : cluster.hosts(Role::kSequencer)) {
      sequencer->crash();
      sequencer->disk().wipe();
      sequencer->boot();
      cluster.run_for(1s);
    }
  });
  restart_with(backup);
  append("new", 2);
  replay(snapshots);
  expect_no_halt();
  for (const Host* sequencer : cluster.hosts(Role::kSequencer))
    EXPECT_EQ(sequencer->metric("sequencer_tail"), 5);
  append("more", 1);
}

TEST_F(Histories, SequencersOfTwoElectNoOneAndSayWhy) {
  const Disks backup = copy_disks();
  restart_with(backup);
  append("lost", 100);
  restart_with({});
  const Disks lost = copy_disks();
  restart_with(backup);
  append("new", 2);
  Host& forgotten = cluster.sequencer(2).host();
  restart_with({{&forgotten, lost.at(&forgotten)}});
  EXPECT_EQ(cluster.leader(), nullptr);
  EXPECT_THAT(forgotten.health().problem, HasSubstr("has a different metalog"));
  EXPECT_THAT(cluster.engine(0).host().health().problem, HasSubstr("has a different metalog"));
  restart_with({{&forgotten, Folder()}});
  expect_no_halt();
  EXPECT_EQ(cluster.engine(0).tail(), SeqNum(5));
}

TEST_F(Histories, OneOldSequencersWordHaltsNoNodeThatIsServed) {
  const Disks backup = copy_disks();
  restart_with(backup);
  const Match to_storage{.types = {wire::Update::kType}, .to = cluster.hosts(Role::kStorage)};
  std::vector<Overheard> updates = overhear(to_storage, [&] { append("lost", 5); });
  restart_with(backup);
  append("new", 2);
  Host& follower = cluster.sequencer(cluster.leader() == &cluster.sequencer(0) ? 1 : 0).host();
  for (Overheard& heard : updates) heard.from = &follower;
  replay(updates);
  expect_no_halt();
}

// It would follow them, register there, and halt.
TEST_F(Histories, ALoopThatAsksForTheWayIsNotSentToAnotherHistorysSequencers) {
  const Disks backup = copy_disks();
  restart_with(backup);
  Host& asker = cluster.storage(0).host();
  const auto questions = overhear({.types = {wire::Probe::kType}, .from = {&asker}}, [&] {
    const size_t deaf = cluster.drop({.from = cluster.hosts(Role::kSequencer), .to = {&asker}});
    cluster.storage(0).restart();
    cluster.run_for(3s);
    cluster.network().remove_filter(deaf);
  });
  const auto names_sequencers = [&] {
    const auto answers =
        overhear({.types = {wire::ProbeReply::kType}, .to = {&asker}}, [&] { replay(questions); });
    return std::ranges::any_of(answers, [](const Overheard& answer) {
      return !decode<wire::ProbeReply>(answer.body).value().sequencers.empty();
    });
  };
  cluster.run_for(1s);
  EXPECT_TRUE(names_sequencers());
  restart_with(backup);
  append("new", 20);
  EXPECT_FALSE(names_sequencers());
}

class OneSequencer : public Histories {
 protected:
  OneSequencer() : Histories({.sequencers = 1, .shards = 1}) { cluster.run_for(1s); }

  void grow() {
    for (int i = 0; i < 2; ++i)
      carry_out(cluster, wire::AddCommand{cluster.add_node(Role::kSequencer).member});
    append("later", 2);
  }

  Host& first = cluster.sequencer(0).host();
};

TEST_F(OneSequencer, ItsDiskFromBeforeTheGrowthForksNothingAfterAPowerCut) {
  const Folder old_disk = first.disk().backup();
  grow();
  cluster.network().isolate(
      {&cluster.sequencer(1).host(), &cluster.sequencer(2).host()});  // They start last.
  restart_with({{&first, old_disk}});
  EXPECT_EQ(first.metric("sequencer_leader"), 0);
  cluster.network().heal();
  cluster.run_for(1s);
  expect_no_halt();
  EXPECT_EQ(cluster.engine(0).call(Read{.limit = 0}, 1s).upto, SeqNum(5));
}

TEST_F(OneSequencer, ItsDiskFromBeforeTheGrowthGivesNoBarrierAndHaltsNoOne) {
  const Folder old_disk = first.disk().backup();
  grow();
  cluster.network().partition({&first}, {&cluster.sequencer(1).host(), &cluster.sequencer(2).host()});
  first.crash();
  first.disk().restore(old_disk);
  first.boot();
  cluster.run_for(3s);
  EXPECT_EQ(first.metric("sequencer_leader"), 0);
  cluster.network().heal();
  cluster.run_for(1s);
  expect_no_halt();
  EXPECT_EQ(first.metric("sequencer_tail"), 5);
}

// That replica would consent to a disk from before the growth, and so might f others whose disks are as old.
TEST_F(OneSequencer, GrowsOnlyOnceEveryStorageNodeCanRecordThat) {
  const wire::AddCommand add{cluster.add_node(Role::kSequencer).member};
  const auto expect_to_wait = [&] {
    for (int i = 0; i < 10; ++i, cluster.run_for(100ms))
      EXPECT_FALSE(decode<wire::Completion>(cluster.engine(0).insist(add).text).value().done);
  };
  Host& away = cluster.storage(1).host();
  away.crash();
  cluster.run_for(200ms);
  expect_to_wait();
  EXPECT_EQ(cluster.state().member_at(add.member.address()), nullptr);
  away.boot();
  cluster.run_for(1s);
  away.disk().options = {.min_latency = 1h, .max_latency = 1h};
  expect_to_wait();
  EXPECT_EQ(cluster.state().member_at(add.member.address()), nullptr);
  away.disk().options = {};
  away.disk().finish_work();
  carry_out(cluster, add);
}

TEST_F(OneSequencer, GetsNoConsentFromANodeThatWasReplacedWhileItWasDown) {
  const Node& replaced = cluster.storage(1);
  Host& beside_it = cluster.storage(0).host();
  replaced.crash();
  cluster.run_for(1s);
  const Disks old = copy_disks();
  carry_out(cluster, wire::AddCommand{cluster.add_node(Role::kStorage).member});
  carry_out(cluster, wire::RemoveCommand{replaced.member.name});
  grow();
  cluster.network().isolate({&first, &beside_it, &replaced.host(), &cluster.engine(0).host()});
  restart_with({{&first, old.at(&first)}, {&beside_it, old.at(&beside_it)}});
  EXPECT_EQ(first.metric("sequencer_leader"), 0);
}

TEST_F(OneSequencer, GetsNoConsentFromAReplacedNodeThatItsFileStillLists) {
  const Node& replaced = cluster.storage(1);
  Host& beside_it = cluster.storage(0).host();
  replaced.crash();
  cluster.run_for(1s);
  const Disks old = copy_disks();
  const Member successor = cluster.add_node(Role::kStorage).member;
  carry_out(cluster, wire::AddCommand{successor});
  carry_out(cluster, wire::RemoveCommand{replaced.member.name});
  grow();
  cluster.keep_in_files(replaced.member);
  cluster.network().isolate({&first, &beside_it, &replaced.host(), &cluster.engine(0).host()});
  restart_with({{&first, old.at(&first)}, {&beside_it, old.at(&beside_it)}});
  EXPECT_EQ(first.metric("sequencer_leader"), 0);
  EXPECT_THAT(first.health().problem, HasSubstr("every storage node"));
}

TEST_F(OneSequencer, RestartsWithASequencerInItsFileThatWasNeverAdded) {
  cluster.keep_in_files({"planned", Role::kSequencer, "planned:1"});
  restart_with({});
  EXPECT_EQ(first.metric("sequencer_leader"), 1);
}

TEST_F(OneSequencer, RestartsWithoutOneReplicaOnceThatIsExcused) {
  cluster.network().isolate({&cluster.storage(2).host()});
  excuse(cluster.storage(2));  // Ahead of time, it counts for nothing.
  for (int start = 0; start < 2; ++start) {
    restart_with({});
    EXPECT_THAT(cluster.engine(0).host().health().problem, HasSubstr("member excuse store2"));
    excuse(cluster.storage(1));
    EXPECT_EQ(cluster.leader(), nullptr);
    excuse(cluster.storage(2));
    EXPECT_EQ(cluster.engine(0).call(Read{.limit = 0}, 1s).upto, SeqNum(3));
  }
}

// As if one had been removed since, and so were none of the f that may fail.
TEST_F(OneSequencer, TheWordOfTwoOldReplicasIsNotEnoughAndNoExcuseOverrulesTheThird) {
  Disks old = copy_disks();
  append("later", 400);  // More than a witness could give back.
  cluster.run_for(2s);
  const Node& current = cluster.storage(2);
  old.erase(&current.host());
  cluster.network().isolate({&current.host()});
  restart_with(old);
  EXPECT_EQ(cluster.leader(), nullptr);
  cluster.network().heal();
  cluster.run_for(1s);
  excuse(current);
  EXPECT_THAT(first.health().problem, HasSubstr("store2 has seen entries of the metalog"));
}

// The empty one may be a node that was removed, and so none of the f that may fail.
TEST_F(OneSequencer, TheWordOfAnOldReplicaAndAnEmptyOneIsNotEnough) {
  const Disks old = copy_disks();
  append("later", 2);
  Host& beside_it = cluster.storage(0).host();
  Host& emptied = cluster.storage(1).host();
  cluster.network().isolate({&first, &beside_it, &emptied, &cluster.engine(0).host()});
  restart_with({{&first, old.at(&first)}, {&beside_it, old.at(&beside_it)}, {&emptied, Folder()}});
  EXPECT_EQ(first.metric("sequencer_leader"), 0);
}

TEST_F(OneSequencer, GetsNoConsentFromLoopsThatCannotReadTheirAnchors) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.unreadable = {.name = "anchor"};
  restart_with({{&first, Folder()}});
  EXPECT_EQ(first.metric("sequencer_leader"), 0);
}

TEST_F(OneSequencer, WithAnEmptyDiskFoundsNothingAndSaysWhy) {
  const Folder newest = first.disk().backup();
  restart_with({{&first, Folder()}});
  expect_no_halt();
  EXPECT_THAT(cluster.engine(0).host().health().problem, HasSubstr("put back its newest folder"));
  restart_with({{&first, newest}});
  EXPECT_EQ(cluster.engine(0).call(Read{.limit = 0}, 1s).upto, SeqNum(3));
}

TEST_F(OneSequencer, TheWordOfFReplicasIsNotEnough) {
  const Disks old = copy_disks();
  append("later", 2);
  Host& beside_it = cluster.storage(0).host();
  cluster.network().isolate({&first, &beside_it, &cluster.engine(0).host()});
  restart_with({{&first, old.at(&first)}, {&beside_it, old.at(&beside_it)}});
  EXPECT_EQ(first.metric("sequencer_leader"), 0);
  EXPECT_THAT(first.health().problem, HasSubstr("start the storage nodes"));
}

TEST_F(OneSequencer, ANodeThatWasAddedAndNeverUsedConsentsWithItsEmptyDisk) {
  const Node& added = cluster.add_node(Role::kStorage);
  added.crash();
  ASSERT_TRUE(cluster.engine(0).insist(wire::AddCommand{added.member}).ok());
  cluster.run_for(3s);
  restart_with({{&added.host(), Folder()}});
  ASSERT_NE(cluster.leader(), nullptr) << first.health().problem;
  append("later", 1);
  restart_with({{&added.host(), Folder()}});
  EXPECT_THAT(first.health().problem, HasSubstr("its folder is empty"));
}

// A known issue: see journal/bugs/operations/added-node-keeps-a-lone-sequencer-from-leading.md.
TEST_F(OneSequencer, ANodeThatHasRegisteredButSavedNothingIsExpectedToNeedAnExcuse) {
  const Node& added = cluster.add_node(Role::kStorage);
  added.crash();
  ASSERT_TRUE(cluster.engine(0).insist(wire::AddCommand{added.member}).ok());
  added.boot();
  ASSERT_TRUE(cluster.run_until(
      "the node registers", [&] { return cluster.state().boot_of(added.host().address()) != BootId(); }, 5s));
  added.host().power_loss();
  restart_with({});
  cluster.run_for(5s);
  const bool leads = cluster.leader() != nullptr;
  EXPECT_TRUE_ONCE_FIXED(leads);
}

struct OneSequencerAndTwoReplicas : Histories {
  OneSequencerAndTwoReplicas() : Histories({.sequencers = 1, .storage_nodes = 2, .shards = 1}) {}
};

// It gives the file up only on the word of a leader, which needs its consent.
TEST_F(OneSequencerAndTwoReplicas, ALoopThatWaitsWithABadFileStillConsents) {
  cluster.storage(0).host().disk().options.unreadable = {.name = "segment-"};
  restart_with({});
  EXPECT_NE(cluster.leader(), nullptr);
}

TEST_F(OneSequencerAndTwoReplicas, RestartsBesideAnEmptiedReplicaOnceThatIsExcused) {
  restart_with({{&cluster.storage(0).host(), Folder()}});
  EXPECT_THAT(cluster.sequencer(0).host().health().problem,
              HasSubstr("store0 can't, since its folder is empty"));
  excuse(cluster.storage(0));
  append("later", 1);
}

// With a fan-out of 2, the cluster counts as large, and storage loops follow the metalog through relays.
struct OneSequencerAndRelays : Histories {
  OneSequencerAndRelays()
      : Histories({.sequencers = 1, .storage_nodes = 6, .shards = 1, .relays = 3, .tuning = {.fan_out = 2}}) {
  }
};

TEST_F(OneSequencerAndRelays, GetsTheConsentOfLoopsThatHaveNoReplica) {
  cluster.sequencer(0).restart();
  cluster.run_for(3s);
  EXPECT_NE(cluster.leader(), nullptr);
}

struct TwoSequencers : Histories {
  TwoSequencers() : Histories({.sequencers = 2, .shards = 1}) {}
};

TEST_F(TwoSequencers, AnExcuseServesOneElectionThoughASequencerRunsOn) {
  cluster.storage(2).crash();
  excuse(cluster.storage(2));
  for (const size_t restarted : {0, 0, 1, 1}) {
    cluster.sequencer(restarted).restart();
    cluster.run_for(3s);
    EXPECT_EQ(cluster.leader(), nullptr);
    excuse(cluster.storage(2));
    EXPECT_NE(cluster.leader(), nullptr);
  }
}

}  // namespace
}  // namespace metalog::sim
