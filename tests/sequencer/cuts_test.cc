// Cuts, epochs and removals, from reports that each test makes up.
#include "common/wire/reading.h"
#include "sequencer/rig.h"
#include "server/sequencer/raft/messages.h"

namespace metalog::test {
namespace {

// One shard. Its replicas repeat their reports, as real ones do, until the test silences them.
class Script {
 public:
  explicit Script(const RigOptions& options = {}) : rig(scripted(options)) {
    std::vector<Address> loops = shard().replicas;
    for (const Member& member : rig.state().members()) {
      if (member.role == Role::kStorage && !shard().has_replica(member.address()))
        loops.push_back(member.address());
    }
    for (const Address loop : loops)
      reports.push_back({.replica = loop, .boot = BootId{100 + reports.size()}, .shards = {{}}});
    for (const Address loop : loops) add_witness(loop);
    run_for(50ms);
    EXPECT_EQ(shard().primary, loops[0]);
    for (wire::Report& report : reports) report.shards[0].epoch = Epoch(1);
  }

  const ShardState& shard() const { return rig.state().shard(0); }
  uint64_t ordered() const { return shard().ordered.length.value; }

  void hold(std::vector<uint64_t> lengths, uint32_t epoch = 1) {
    for (size_t i = 0; i < lengths.size(); ++i) {
      reports[i].shards[0] = {
          0, Epoch(epoch), {Offset(lengths[i]), Ordinal(lengths[i] / 2)}, Offset(lengths[i])};
    }
    run_for(10ms);
  }

  void reboot(size_t replica) {
    wire::Report& report = reports[replica];
    report.replaces = std::exchange(report.boot, BootId{rig.world.random().next()});
  }

  void send(const wire::Report& report) {
    for (const Host* sequencer : rig.sequencers) reporter.send(sequencer->address(), report);
  }

  void run_for(Duration duration) {
    for (; duration > 0ms; duration -= 10ms) {
      for (size_t i = 0; i < reports.size(); ++i) {
        if (!silent.contains(i)) send(reports[i]);
      }
      rig.world.run_for(10ms);
    }
  }

  Rig rig;
  // Reports from any other role count as relayed.
  Host& reporter = rig.world.add_host("reporter", make_address(Role::kStorage, 1));
  std::vector<wire::Report> reports;
  std::set<size_t> silent;

 private:
  void add_witness(Address loop) {
    Host& host = rig.world.add_host("witness", loop);
    host.on_receive = [this, &host](Address from, const Message& message) {
      if (const auto ask = message.as<wire::AskReading>())
        host.send(from, wire::TellReading{ask->shard, ask->check, ask->reader,
                                          rig.state().boot_of(ask->reader), wire::Reading::kDone});
      play_witness(host, from, message);
    };
    // That opens the connections.
    for (const Host* sequencer : rig.sequencers) host.send(sequencer->address(), wire::Kept{});
  }

  static RigOptions scripted(RigOptions options) {
    options.shards = 1;
    options.scripted = true;
    return options;
  }
};

TEST(Cut, TakesWhatFPlusOneReplicasHold) {
  Script one;
  one.hold({8, 0, 0});
  EXPECT_EQ(one.ordered(), 0);
  one.hold({8, 4, 6});
  EXPECT_EQ(one.ordered(), 6);

  Script two({.stores = 5, .f = 2});
  EXPECT_EQ(two.shard().replicas.size(), 5);
  two.hold({10, 8, 0, 0, 0});
  EXPECT_EQ(two.ordered(), 0);
  two.hold({10, 8, 2, 4, 0});
  EXPECT_EQ(two.ordered(), 4);
}

TEST(Cut, IgnoresOtherEpochsStrangersAndNonsense) {
  Script script({.stores = 4});
  script.hold({8, 0, 0, 8});
  script.hold({8, 8, 8}, 2);
  EXPECT_EQ(script.ordered(), 0);
  for (wire::Report& report : script.reports) report.shards[0] = {0, Epoch(1), {Offset(9), Ordinal(10)}};
  script.run_for(10ms);
  EXPECT_EQ(script.ordered(), 0);
}

TEST(Rule10Ordinals, OnlyRecordsTakeSequenceNumbers) {
  Script script;
  script.hold({6, 6});
  EXPECT_EQ(script.rig.state().tail(), SeqNum(3));
}

TEST(Rule2EpochsNameTheBoot, ARestartedPrimaryGetsANewEpoch) {
  Script script;
  script.hold({6, 6, 2});
  script.silent = {1, 2};
  script.run_for(120ms);
  script.reboot(0);
  script.run_for(30ms);
  EXPECT_EQ(script.shard().epoch, Epoch(2));
  EXPECT_EQ(script.shard().primary_boot, script.reports[0].boot);
  EXPECT_EQ(script.shard().end_of(Epoch(1)), Offset(6));
}

TEST(Rule3OnlyTheRegisteredBootCounts, AWipedReplicasLateReportMakesNoCut) {
  Script script;
  script.hold({0, 8, 0});
  const wire::Report late = script.reports[1];
  script.reboot(1);
  script.hold({0, 0, 0});
  script.silent = {1};
  script.send(late);
  script.hold({8, 0, 0});
  EXPECT_EQ(script.ordered(), 0);
  EXPECT_EQ(script.rig.state().boot_of(late.replica), script.reports[1].boot);
}

TEST(Rule3OnlyTheRegisteredBootCounts, AReplicaThatLacksOrderedEntriesIsNeverPrimary) {
  Script script;
  script.hold({8, 8, 2});
  script.reboot(1);
  script.silent = {0};
  script.hold({8, 0, 2});
  script.run_for(1s);
  EXPECT_EQ(script.shard().epoch, Epoch(1));
  EXPECT_NE(script.rig.status().shards[0].problem, "");
  script.hold({8, 0, 8});
  script.run_for(30ms);
  EXPECT_EQ(script.shard().primary, script.reports[2].replica);
}

TEST(Failover, DeadEntriesDoNotCountAsHeld) {
  Script script;
  script.hold({4, 4, 4});
  script.hold({4, 4, 20});
  script.reports[2].shards[0].damaged = true;
  script.reboot(0);
  script.run_for(30ms);
  ASSERT_EQ(script.shard().epoch, Epoch(2));
  script.hold({10, 10}, 2);
  ASSERT_EQ(script.ordered(), 10);
  script.silent = {0, 1};
  script.run_for(1s);
  EXPECT_EQ(script.shard().epoch, Epoch(2));
}

TEST(Rule7FromTheEndOfTheLog, AnEpochStartsAfterAnUncommittedCut) {
  Script script;
  script.hold({2, 2, 2});
  sim::Network& network = script.rig.world.network();
  const size_t filter = network.add_filter([](const Host&, const Host&, const Message& message) {
    return message.type == raft::AppendEntriesReply::kType ? sim::Treatment::kHold : sim::Treatment::kDeliver;
  });
  script.hold({8, 2, 8});
  script.reboot(0);
  script.hold({0, 2, 8});
  script.run_for(30ms);
  EXPECT_EQ(script.ordered(), 2);
  network.remove_filter(filter);
  network.release_held();
  script.run_for(30ms);
  EXPECT_EQ(script.shard().end_of(Epoch(1)), Offset(8));
  EXPECT_EQ(script.shard().primary, script.reports[2].replica);
}

TEST(Rule12Removal, WaitsForFPlusOneOtherCopiesOfEverythingOrdered) {
  Script script({.stores = 4});
  const Address leaving = script.reports[1].replica;
  // Only the primary and the leaving replica ever hold the newest entries.
  uint64_t length = 10;
  const auto advance = [&] {
    length += 2;
    script.hold({length, length, length - 10, length - 10});
  };
  advance();
  script.rig.command(wire::DrainCommand{script.rig.state().member_at(leaving)->name});
  for (int i = 0; i < 200 && script.shard().has_replica(leaving); ++i) advance();
  EXPECT_LE(script.shard().end_of(Epoch(1)), Offset(length - 10));
  EXPECT_FALSE(script.shard().has_replica(leaving));
  EXPECT_EQ(script.shard().last_removal, Epoch(2));
}

}  // namespace
}  // namespace metalog::test
