// A workflow that can go on is called.
#include "common/wire/admin.h"
#include "dispatcher/stories.h"
#include "server/workflows/roster/retirement.h"

namespace metalog::sim {
namespace {

using dispatcher::Waited;

TEST_F(Dispatched, ACallTimesOutThoughAnOlderOneHasALongerTimeout) {
  const auto set_timeout = [&](Duration timeout) {
    options.functions[0].timeout = timeout;
    dispatchers[0].take_functions();
  };
  dispatchers[1].stop();
  cluster.run_for(2s);
  fate = [&](const std::string& id) { return calls[id].size() == 1 ? Fate::kHangs : Fate::kRuns; };
  set_timeout(1h);
  start("ship/old");
  cluster.run_for(1s);
  set_timeout(1s);
  start("ship/new");
  EXPECT_TRUE(await_end("ship/new", 2s));
}

TEST_F(Undispatched, OneThatRestartsAtOnceNeedNotWaitForABusyOnesNextBeat) {
  options.functions[0].concurrency = 64;
  boot_all();
  await_seats();
  start_many("ship/long", 12, {.work = 1900ms});
  for (size_t number = 1; number < 400; ++number) {
    if (number % 45 == 0) {
      dispatchers[number % 2].crash();
      dispatchers[number % 2].boot();
    }
    start(text("ship/", number), {.work = 20ms});
    ASSERT_TRUE(await_end(text("ship/", number), 200ms)) << number;
  }
}

TEST_F(Family, BothEndIfOnlyTheChildsInputIsErased) {
  begin();
  start_child();
  ASSERT_TRUE(await_waiting(2));
  const client::Erase input{.tag = "ship/child", .upto = history("ship/child").front().seq};
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.erase(input, done); }));
  expect_both_to_go();
}

TEST_F(Dispatched, AnErasedWorkflowEndsThoughItsRunKeepsAppending) {
  start("ship/1", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  erase("ship/1");
  for (int step = 0; step < 50; ++step) {
    append({.tag = "ship/1", .data = "{}", .id = text("step/", step)});
    cluster.run_for(20ms);
  }
  EXPECT_THAT(cluster.engine(0).held("ship/"), testing::IsEmpty());
}

class HalfCutOff : public testing::Test, protected Rig {
 protected:
  HalfCutOff() : Rig({.storage_nodes = 6, .shards = 4}) {
    may_drop_callers = true;
    boot_all();
    await_seats();
    const auto layout = await<std::string>([](WireLog& log, auto done) { log.partitions(done); });
    const ShardId roster = decode<wire::Partitions>(*layout).value().home_of(dispatcher::kRosterTag);
    const auto status = await<wire::ClusterStatus>([](WireLog& log, auto done) { log.status(done); });
    for (size_t i = 0; i < 6; ++i) {
      Host& host = cluster.storage(i).host();
      if (std::ranges::count(status->shards.at(roster).replicas, host.name(), &wire::ReplicaStatus::node) ==
          0)
        without_beats.push_back(&host);
    }
  }
  bool all_end(Bytes stem) {
    const size_t count = ended.size() + 20;
    for (int i = 0; i < 20; ++i) start(text(stem, i));
    return cluster.world().run_until([&] { return ended.size() == count; }, 60s);
  }

  std::vector<Host*> without_beats;  // The storage nodes that the roster doesn't need.
};

TEST_F(HalfCutOff, ADispatcherStepsDownUntilItReachesAllShards) {
  cluster.world().network().partition({&cluster.engine(0).host()}, without_beats);
  EXPECT_TRUE(all_end("ship/"));
  EXPECT_EQ(dispatchers[0].metric("dispatcher_partitions"), 0);
  cluster.world().network().heal();
  await_seats();
}

TEST_F(HalfCutOff, TheLastOneStays) {
  cluster.world().network().partition({&cluster.engine(0).host(), &cluster.engine(1).host()}, without_beats);
  cluster.run_for(40s);
  for (int seconds = 0; seconds < 20; ++seconds, cluster.run_for(1s))
    EXPECT_EQ(total("dispatcher_partitions") + total("dispatcher_loading_partitions"), 4);
}

TEST_F(HalfCutOff, NobodyStepsDownForAShardThatIsDown) {
  for (Host* host : without_beats) host->pause();
  for (int seconds = 0; seconds < 30; ++seconds, cluster.run_for(1s))
    EXPECT_EQ(dispatchers[0].metric("dispatcher_partitions"), 2);
}

class Retiring : public Undispatched {};

TEST_F(Retiring, GivesUpOnAnEngineThatStaysSilent) {
  const auto retire = [&](Waited waited, const char* name = "dispatcher0") {
    return await<dispatcher::Retired>(
               [&](WireLog& log, auto done) { dispatcher::retire(log, name, done, waited); })
        ->released_tags;
  };
  open_own_tags();
  boot_all();
  await_seats();
  cluster.run_for(5s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  EXPECT_EQ(retire(Waited::kLongEnough, "standby"), 0) << "an idle dispatcher is silent too";
  EXPECT_EQ(retire(Waited::kNot), 0);
  trim_all();
  EXPECT_GT(retire(Waited::kLongEnough), 0);
}

}  // namespace
}  // namespace metalog::sim
