// Folders are copied back from a backup, and the log gives its numbers out again. That breaks the promises on
// purpose, so these stories do without the history's checker.
#include "common/wire/watermark.h"
#include "common/wire/witness.h"
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

class Restores : public testing::Test {
 protected:
  explicit Restores(const ClusterOptions& options = {.shards = 1}) : cluster(options) {
    EXPECT_TRUE(cluster.settle());
    append("before", 3);
  }

  void append(const std::string& stem, size_t count, size_t engine = 0) {
    for (size_t i = 0; i < count; ++i) {
      ASSERT_TRUE(cluster.engine(engine).insist(append_of("tag", text(stem, i), {.data = stem})).ok());
    }
  }

  std::vector<Host*> hosts_with_disks() {
    std::vector<Host*> hosts = cluster.hosts(Role::kSequencer);
    std::ranges::copy(cluster.hosts(Role::kStorage), std::back_inserter(hosts));
    return hosts;
  }

  // Without `stopping`, it is as a snapshot of all the file systems at one moment.
  void back_up(bool stopping = true) {
    for (Host* host : hosts_with_disks()) {
      if (stopping) host->crash();
      backup_[host] = host->disk().backup();
    }
    for (Host* host : hosts_with_disks()) host->boot();
  }

  // Engine 0 starts again too.
  void restore(const Host* except = nullptr) {
    for (Host* host : hosts_with_disks()) host->crash();
    for (Host* host : hosts_with_disks()) {
      if (host == except) continue;
      host->disk().restore(backup_[host]);
      host->boot();
    }
    cluster.engine(0).host().crash();
    cluster.engine(0).host().boot();
  }

  const Folder& backup_of(Host* host) { return backup_[host]; }

  wire::Resume mark_now() {
    const SeqNum tail = cluster.engine(0).insist(Read{.limit = 0}).upto;
    return {.incarnation = cluster.state().incarnations().current(), .seq = tail};
  }

  // Connects to engine 0 with this mark, and reads until the answer is final.
  std::optional<ErrorCode> resume(const wire::Resume& mark) {
    Host& client = cluster.world().add_host("client", make_address(Role::kClient, ++clients_));
    const Address engine = cluster.engine(0).host().address();
    const wire::Read read{.request = 1, .limit = 1, .tag = Bytes("tag")};
    std::optional<ErrorCode> error;
    bool answered = false;
    client.on_receive = [&](Address, const Message& message) {
      const auto refusal = message.as<wire::Error>();
      if (refusal && refusal->retry) return client.send(engine, read);
      if (refusal) error = refusal->code;
      answered |= message.type != wire::Incarnation::kType;
    };
    client.send(engine, mark);
    client.send(engine, read);
    EXPECT_TRUE(cluster.world().run_until([&] { return answered; }));
    client.crash();
    return error;
  }

  SimCluster cluster;

 private:
  std::map<const Host*, Folder> backup_;
  uint64_t clients_ = 0;
};

TEST_F(Restores, AClientIsToldOnlyIfItHasSeenPastTheBackup) {
  const wire::Resume early = mark_now();
  back_up();
  append("lost", 5);
  const wire::Resume late = mark_now();
  cluster.power_cycle_all();
  EXPECT_EQ(resume(late), std::nullopt);
  restore();
  EXPECT_EQ(resume(late), ErrorCode::kRestored);
  append("new", 20);
  EXPECT_EQ(resume(late), ErrorCode::kRestored);
  EXPECT_EQ(resume(early), std::nullopt);
}

TEST_F(Restores, OfARunningClustersCopyAreNoticedToo) {
  const wire::Resume early = mark_now();
  back_up(false);
  append("lost", 1);
  const wire::Resume late = mark_now();
  ASSERT_EQ(late.incarnation, early.incarnation);
  restore();
  // The engine is still in the old incarnation when this client comes.
  EXPECT_EQ(resume(late), ErrorCode::kRestored);
  append("new", 20);
  EXPECT_EQ(resume(late), ErrorCode::kRestored);
  EXPECT_EQ(resume(early), std::nullopt);
}

// Without a panel of witnesses, no copy of its newest entries is left, and the metalog is as if it had been
// restored. See lost_chunks_test.cc for a cluster that has one.
class LastChunksLostEverywhere : public Restores {
 protected:
  static ClusterOptions with(ClusterOptions options, SoftwareRelease release) {
    options.release = std::move(release);
    return options;
  }

  explicit LastChunksLostEverywhere(const ClusterOptions& options = {.shards = 1},
                                    Duration witnesses_stall = {},
                                    const SoftwareRelease& release = second_release())
      : Restores(with(options, release)) {
    // A write that nobody waits for then ends long after the acknowledgement.
    for (Host* host : cluster.hosts(Role::kStorage))
      host->disk().options = {.min_latency = 20ms, .max_latency = 21ms};
    if (witnesses_stall > 0s) {
      const size_t filter = cluster.drop({.types = {wire::Witness::kType}});
      cluster.world().scheduler().after(witnesses_stall,
                                        [this, filter] { cluster.network().remove_filter(filter); });
    }
    for (Host* host : cluster.hosts(Role::kSequencer)) sound_blocks_[host] = blocks_of(*host).size();
    append("lost", 1);
  }

  void restart_with_damage(const std::vector<Host*>& hosts) {
    for (Host* host : hosts) host->power_loss();
    for (const auto& [host, sound] : sound_blocks_) {
      const std::vector<uint64_t> blocks = blocks_of(*host);
      for (size_t i = sound; i < blocks.size(); ++i) host->disk().flip_bit("metalog-0", blocks[i]);
    }
    cluster.run_for(10ms);
    for (Host* host : hosts) host->boot();
    cluster.run_for(3s);
  }

  void expect_no_number_to_be_given_again() {
    std::vector<Host*> all = hosts_with_disks();
    for (const Role role : {Role::kEngine, Role::kRelay})
      std::ranges::copy(cluster.hosts(role), std::back_inserter(all));
    restart_with_damage(all);
    for (ShardId id = 0; id < cluster.options().shards; ++id)
      EXPECT_FALSE(cluster.engine(0).call(append_of(cluster.tag_on(id), "new"), 1s).ok()) << id;
    const auto has_halted = [](const Host* host) { return host->halt_reason().has_value(); };
    EXPECT_GT(std::ranges::count_if(cluster.hosts(Role::kStorage), has_halted), cluster.options().f);
  }

  void expect_storage_to_halt() {
    for (Host* host : cluster.hosts(Role::kStorage)) {
      EXPECT_NE(host->halt_reason(), std::nullopt);
      EXPECT_NE(host->disk().folder().file_with("lost0"), "");
    }
  }

 private:
  static std::vector<uint64_t> blocks_of(Host& host) {
    return host.disk().folder().find("metalog-0")->written_blocks();
  }

  std::map<Host*, size_t> sound_blocks_;
};

TEST_F(LastChunksLostEverywhere, StorageThatKeptRunningHalts) {
  restart_with_damage(cluster.hosts(Role::kSequencer));
  expect_storage_to_halt();
}

TEST_F(LastChunksLostEverywhere, StorageThatRanForASecondMoreHalts) {
  cluster.run_for(1100ms);
  restart_with_damage(hosts_with_disks());
  expect_storage_to_halt();
}

TEST_F(LastChunksLostEverywhere, StorageThatLostPowerAtTheAcknowledgementHalts) {
  expect_no_number_to_be_given_again();
}

struct LastChunksLostBesideLateWitnesses : LastChunksLostEverywhere {
  LastChunksLostBesideLateWitnesses() : LastChunksLostEverywhere({.shards = 1}, 1s) {}
};

TEST_F(LastChunksLostBesideLateWitnesses, HaltStorageThatAllShardsShare) {
  expect_no_number_to_be_given_again();
}

struct LastChunksLostBesideCongestedWitnesses : LastChunksLostEverywhere {
  LastChunksLostBesideCongestedWitnesses()
      : LastChunksLostEverywhere({.shards = 1, .tuning = {.tolerable_queue = -1ms}}) {}
};

TEST_F(LastChunksLostBesideCongestedWitnesses, HaltStorageThatAllShardsShare) {
  expect_no_number_to_be_given_again();
}

struct LastChunksLostBesideOtherLoops : LastChunksLostEverywhere, testing::WithParamInterface<bool> {
  LastChunksLostBesideOtherLoops()
      : LastChunksLostEverywhere(
            GetParam()
                ? ClusterOptions{.storage_nodes = 15, .shards = 5, .relays = 2, .tuning = {.fan_out = 4}}
                : ClusterOptions{.loops = 4, .shards = 4}) {}
};
INSTANTIATE_TEST_SUITE_P(Large, LastChunksLostBesideOtherLoops, testing::Bool());

TEST_P(LastChunksLostBesideOtherLoops, ShardsWithoutAWitnessStopToo) {
  back_up(false);
  expect_no_number_to_be_given_again();
  EXPECT_FALSE(cluster.engine(0).call(Read{.limit = 0}, 1s).ok());
  for (Host* host : hosts_with_disks()) host->crash();
  for (Host* host : cluster.hosts(Role::kSequencer)) host->disk().restore(backup_of(host));
  cluster.power_cycle_all();
  for (ShardId id = 0; id < cluster.options().shards; ++id)
    EXPECT_TRUE(cluster.engine(0).insist(append_of(cluster.tag_on(id), "new")).ok()) << id;
  EXPECT_EQ(cluster.engine(0).tail(), SeqNum(4 + cluster.options().shards));
}

TEST_F(LastChunksLostEverywhere, AClientIsTold) {
  const wire::Resume late = mark_now();
  std::vector<Host*> all = hosts_with_disks();
  std::ranges::copy(cluster.hosts(Role::kEngine), std::back_inserter(all));
  restart_with_damage(all);
  EXPECT_EQ(resume(late), ErrorCode::kRestored);
}

struct LastChunksLostBesideAPanel : LastChunksLostEverywhere {
  LastChunksLostBesideAPanel() : LastChunksLostEverywhere({.shards = 1}, {}, this_release()) {}
};

TEST_F(LastChunksLostBesideAPanel, AClientGoesOn) {
  const wire::Resume late = mark_now();
  std::vector<Host*> all = hosts_with_disks();
  std::ranges::copy(cluster.hosts(Role::kEngine), std::back_inserter(all));
  restart_with_damage(all);
  EXPECT_EQ(resume(late), std::nullopt);
  EXPECT_EQ(cluster.engine(0).insist(append_of("tag", "lost0", {.data = "lost"})).seq, late.seq);
}

TEST_F(Restores, AnEngineThatIsAIncarnationBehindDoesNotCallARestartOne) {
  cluster.engine(0).host().pause();
  const size_t deaf = cluster.drop({.types = {wire::Update::kType}, .to = {&cluster.engine(0).host()}});
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->restart();
  append("more", 1, 1);
  cluster.engine(0).host().resume();
  cluster.world().scheduler().after(200ms, [&] { cluster.network().remove_filter(deaf); });
  EXPECT_EQ(resume({.incarnation = cluster.state().incarnations().current(), .seq = SeqNum(4)}),
            std::nullopt);
}

TEST_F(Restores, AnEngineThatOutlivesOneHaltsHoweverFarTheLogHasGrown) {
  back_up();
  for (const size_t grown : {0, 4, 5, 6, 300}) {
    Host& survivor = cluster.engine(1).host();
    survivor.boot();
    append("lost", 5);
    ASSERT_TRUE(cluster.engine(1).insist(Read{.tag = "tag"}).ok());
    survivor.pause();
    restore();
    append("new", grown);
    const Pending read = cluster.engine(1).start(Read{.tag = "tag"});
    survivor.resume();
    EXPECT_FALSE(cluster.engine(1).await(read).ok()) << grown;
    EXPECT_THAT(survivor.halt_reason(), Optional(HasSubstr("restored"))) << grown;
    // No connection outlives a process, but here entries that are on their way would reach the next boot.
    for (Host* host : hosts_with_disks()) host->crash();
    cluster.run_for(10ms);
    restore();
  }
}

TEST_F(Restores, AnEngineThatReachesOnlyStorageGetsNoAnswerFromTheNewIncarnation) {
  back_up();
  append("lost", 5);
  cluster.run_for(200ms);
  cluster.network().partition({&cluster.engine(1).host()}, cluster.hosts(Role::kSequencer));
  restore();
  append("new", 5);
  EXPECT_EQ(cluster.engine(1).call(Read{.tag = "tag", .upto = SeqNum(8)}, 1s).error, ErrorCode::kUnavailable);
  EXPECT_FALSE(cluster.engine(1).call(append_of("tag", "stale", {.if_last = SeqNum(8)}), 1s).ok());
  EXPECT_EQ(cluster.engine(0).tail(), SeqNum(8));
}

TEST_F(Restores, CommandsThatSleptThroughOneInAnEngineTouchNoNewRecord) {
  back_up();
  append("lost", 5, 1);
  Client& survivor = cluster.engine(1);
  const size_t lost = cluster.drop({.types = {wire::AdminRequest::kType}});
  survivor.start(Trim{SeqNum(7)}, 60s);
  survivor.start(wire::EraseCommand{"tag", SeqNum(8)}, 60s);
  cluster.run_for(10ms);
  survivor.host().pause();
  cluster.drop({.from = cluster.hosts(Role::kSequencer), .to = {&survivor.host()}});
  restore();
  append("new", 20);
  cluster.network().remove_filter(lost);
  survivor.host().resume();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.engine(0).read("tag").records.size(), 23U);
}

TEST_F(Restores, AStorageNodeThatWasLeftOutHaltsThoughTheLogHasPassedItsTail) {
  back_up();
  append("lost", 5);
  Host& left_out = cluster.storage(0).host();
  restore(&left_out);
  append("new", 20);
  left_out.boot();
  cluster.run_for(1s);
  EXPECT_THAT(left_out.halt_reason(), Optional(HasSubstr("restored from a copy that is older")));
}

struct RestoresPastAPurge : Restores {
  // The sequencers lose an erasure that one storage node has purged.
  void SetUp() override {
    cluster.run_for(3s);
    // A loop saves its anchor at the first change, and then waits.
    cluster.engine(0).insist(Trim{SeqNum(2)});
    cluster.run_for(20ms);
    back_up(false);
    cluster.engine(0).erase_and_wait({"other", SeqNum(3)});
    cluster.engine(1).host().crash();
    restore(&left_out);
    cluster.engine(1).host().boot();
  }

  Host& left_out = cluster.storage(0).host();
};

TEST_F(RestoresPastAPurge, HaltANodeThatWasLeftOut) {
  cluster.run_for(1s);
  cluster.engine(0).erase({"tag", SeqNum(3)});
  left_out.boot();
  cluster.run_for(1s);
  EXPECT_THAT(left_out.halt_reason(), Optional(HasSubstr("restored from a copy that is older")));
}

TEST_F(RestoresPastAPurge, MakeANodeThatHasLostItsAnchorPurgeAgain) {
  left_out.disk().flip_bit("anchor", 0);
  left_out.boot();
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.engine(0).insist(append_of("person", "id", {.data = "an address"})).ok());
  cluster.run_for(1s);
  left_out.crash();
  const wire::EraseCommand call{"person", cluster.engine(0).tail()};
  cluster.engine(0).erase(call);
  left_out.boot();
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.engine(0).erase(call));
  EXPECT_EQ(cluster.find_on_disks("an address"), "");
}

class RestoresWithRelays : public Restores {
 protected:
  RestoresWithRelays() : Restores({.shards = 1, .relays = 2}) {}
};

TEST_F(RestoresWithRelays, RelaysThatOutliveOneHaltAndMisleadNoOne) {
  back_up();
  append("lost", 5);
  restore();
  append("new", 1);
  EXPECT_EQ(cluster.engine(0).tail(), SeqNum(4));
  for (const Host* relay : cluster.hosts(Role::kRelay)) EXPECT_TRUE(relay->halt_reason());
  for (const Host* host : hosts_with_disks()) EXPECT_EQ(host->halt_reason(), std::nullopt);
}

// It wakes to the questions of nodes that have the new incarnation, and answers before it hears from a
// sequencer.
TEST_F(RestoresWithRelays, ARelayThatSleptThroughOneHaltsNoOtherNode) {
  back_up();
  for (const size_t grown : {1, 50}) {
    for (Host* relay : cluster.hosts(Role::kRelay)) relay->boot();
    append("lost", 5);
    cluster.run_for(100ms);
    Host& sleeper = cluster.relay(0).host();
    sleeper.pause();
    cluster.relay(1).host().crash();
    restore();
    cluster.relay(1).host().boot();
    append("new", grown);
    cluster.run_for(1s);
    const size_t deaf = cluster.drop({.from = cluster.hosts(Role::kSequencer), .to = {&sleeper}});
    sleeper.resume();
    cluster.run_for(3s);
    for (const Host* host : hosts_with_disks()) ASSERT_EQ(host->halt_reason(), std::nullopt) << grown;
    ASSERT_EQ(cluster.engine(0).host().halt_reason(), std::nullopt) << grown;
    cluster.network().remove_filter(deaf);
    append("later", 1);
    cluster.run_for(1s);
    EXPECT_TRUE(sleeper.halt_reason()) << grown;
  }
}

TEST_F(RestoresWithRelays, AnEngineThatOutlivesOneHaltsThoughItHearsOnlyRelays) {
  Host& survivor = cluster.engine(1).host();
  back_up();
  append("lost", 5, 1);
  survivor.pause();
  for (Host* relay : cluster.hosts(Role::kRelay)) relay->crash();
  restore();
  for (Host* relay : cluster.hosts(Role::kRelay)) relay->boot();
  append("new", 50);
  cluster.network().partition({&survivor}, cluster.hosts(Role::kSequencer));
  survivor.resume();
  cluster.run_for(1s);
  EXPECT_THAT(survivor.halt_reason(), Optional(HasSubstr("restored")));
}

TEST_F(RestoresWithRelays, AnEngineThatHearsOnlyRelaysFollowsThemIntoANewIncarnation) {
  cluster.network().partition({&cluster.engine(1).host()}, cluster.hosts(Role::kSequencer));
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->restart();
  append("more", 1);
  EXPECT_TRUE(cluster.engine(1).call(append_of("tag", "soon"), 200ms).ok());
}

// A small fan-out stands in for a large cluster, whose links go through relays. A restore gives epochs,
// offsets and attempts out again, so an old message may pass for a new one.
class RestoresWithRidingLinks : public Restores {
 protected:
  RestoresWithRidingLinks()
      : Restores({.storage_nodes = 6, .shards = 6, .relays = 3, .tuning = {.fan_out = 3}}) {
    while (cluster.state().shard(far).has_replica(cluster.state().shard(0).primary)) ++far;
    back_up();
    cluster.run_for(3s);
  }

  Append linked(const std::string& data) {
    return append_of(cluster.tag_on(0), data, {.data = data, .also = {cluster.tag_on(far)}});
  }

  // A relay is paused with the call's first message of this type unread, and wakes after a restore.
  void sleep_through_a_restore(
      const Append& call, uint8_t type, const std::function<void()>& before_it_wakes = [] {}) {
    Host* sleeper = nullptr;
    const size_t trap =
        cluster.network().add_filter([&](const Host&, const Host& to, const Message& message) {
          for (Host* relay : cluster.hosts(Role::kRelay)) {
            if (sleeper == nullptr && relay == &to && message.type == type) (sleeper = relay)->pause();
          }
          return Treatment::kDeliver;
        });
    cluster.engine(0).start(call);
    cluster.run_until("a message for a relay", [&] { return sleeper != nullptr; });
    cluster.network().remove_filter(trap);
    cluster.run_for(10ms);

    for (Host* relay : cluster.hosts(Role::kRelay)) {
      if (relay != sleeper) relay->crash();
    }
    cluster.engine(1).host().crash();
    restore();
    for (Host* relay : cluster.hosts(Role::kRelay)) relay->boot();
    cluster.run_for(3s);
    before_it_wakes();
    sleeper->resume();
    cluster.run_for(100ms);
  }

  void expect_a_new_link_to_work() {
    ASSERT_TRUE(cluster.engine(0).insist(linked("new")).ok());
    const Answer page = cluster.engine(0).insist(Read{.tag = cluster.tag_on(far)});
    EXPECT_THAT(page.records, ElementsAre(testing::Field(&ReadRecord::id, "new")));
  }

  // Hints flow only while a reader waits. The restore gives their offsets out again, to another tag's record.
  void expect_a_reader_to_wake_despite(
      uint8_t hints, const std::function<void()>& meanwhile = [] {}) {
    const auto wait_for = [&](const std::string& tag) {
      Pending read = cluster.engine(0).start(Read{.tag = tag, .wait = 30s}, 40s);
      cluster.run_for(100ms);
      return read;
    };
    wait_for(cluster.tag_on(0, "other"));
    const std::string awaited = cluster.tag_on(0, "awaited");
    Pending read;
    sleep_through_a_restore(append_of(cluster.tag_on(0), "lost"), hints, [&] { read = wait_for(awaited); });
    meanwhile();
    const Answer appended = cluster.engine(0).insist(append_of(awaited, "new"));
    cluster.run_for(100ms);
    EXPECT_THAT(read->seqs(), ElementsAre(appended.seq));
  }

  ShardId far = 0;  // In another group than shard 0.
};

TEST_F(RestoresWithRidingLinks, OneThatSleptThroughARestoreInARelayIsDropped) {
  sleep_through_a_restore(linked("lost"), wire::Forward::kType);
  expect_a_new_link_to_work();
  EXPECT_EQ(cluster.find_on_disks("lost"), "");
}

TEST_F(RestoresWithRidingLinks, HintsOnTheirWayUpDoNotDenyALaterRecord) {
  expect_a_reader_to_wake_despite(wire::HintsUp::kType);
}

// The sleeper passes them on only to those who have just turned to it, so here they are sent in its place.
TEST_F(RestoresWithRidingLinks, HintsOnTheirWayDownDoNotDenyALaterRecord) {
  std::string old;
  cluster.network().add_filter([&](const Host&, const Host&, const Message& message) {
    if (old.empty() && message.type == wire::HintsDown::kType) old = message.body;
    return Treatment::kDeliver;
  });
  expect_a_reader_to_wake_despite(wire::HintsDown::kType, [&] {
    const wire::HintsDown hints = decode<wire::HintsDown>(old).value();
    for (Host* relay : cluster.hosts(Role::kRelay)) {
      if (!relay->up()) continue;
      relay->send(cluster.engine(0).host().address(), hints);
      cluster.sequencer(0).host().send(relay->address(), hints);
    }
    cluster.run_for(10ms);
  });
}

}  // namespace
}  // namespace metalog::sim
