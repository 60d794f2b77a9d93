// Who is called next, and how many at once. The rig checks the limits at each call.
#include "dispatcher/stories.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class Fairness : public Undispatched {
 protected:
  Fairness() : Undispatched(3) {}

  void begin(size_t concurrency = 8) {
    options.functions[0].concurrency = concurrency;
    options.functions[0].timeout = 60s;
    boot_all();
    await_seats();
  }
  // A new ID whose partition is that dispatcher's.
  std::string id_at(size_t seat) {
    const auto owners = dispatcher::assign_partitions(4, {"dispatcher0", "dispatcher1", "dispatcher2"});
    for (;;) {
      if (std::string id = text("ship/at/", ids_++); owners.at(cluster.home_of(id)) == seat) return id;
    }
  }
  // Gives the seconds until so many have ended.
  double time_ends(size_t count) {
    const Time began = now();
    EXPECT_TRUE(await_ends(count, 120s));
    return (now() - began) / 1.0s;
  }

 private:
  size_t ids_ = 0;
};

TEST_F(Fairness, SignalsAndTimersDoNotWaitForAnImport) {
  begin();
  start("ship/signalled", {.signals = 1});
  start("ship/asleep", {.sleep = 3s});
  ASSERT_TRUE(await_waiting(2));
  start_many("ship/", 500, {.work = 200ms});
  cluster.run_for(2s);
  signal("ship/signalled");
  EXPECT_TRUE(await_end("ship/signalled", 500ms));
  EXPECT_TRUE(await_end("ship/asleep", 1500ms));
}

TEST_F(Fairness, ACancelTakesAWorkflowOutOfAnImport) {
  begin();
  start_many("ship/", 500, {.work = 200ms});
  await_acknowledgements();
  start("ship/last");
  await_acknowledgements();
  EXPECT_TRUE(*cancel("ship/last", false));
  EXPECT_TRUE(await_end("ship/last", 500ms));
}

TEST_F(Fairness, StartsAndSignalsDoNotWaitForDueTimers) {
  begin();
  start("ship/signalled", {.signals = 1});
  start_many("ship/", 400, {.sleep = 30s, .work = 100ms});
  ASSERT_TRUE(await_waiting(401));
  for (DispatcherProcess& process : dispatchers) process.crash();
  cluster.run_for(30s);
  begin();
  start("ship/new");
  signal("ship/signalled");
  EXPECT_TRUE(await_end("ship/new", 500ms));
  EXPECT_TRUE(await_end("ship/signalled", 500ms));
  EXPECT_TRUE(await_ends(402));
}

TEST_F(Fairness, KeysTakeTurnsAlsoAfterATakeoverFromSavedTables) {
  options.save_within = 1s;
  begin();
  start_many("ship/", 1000, {.work = 200ms, .traits = {"large"}});
  await_acknowledgements();
  start("ship/small", {.traits = {"small"}});
  EXPECT_TRUE(await_end("ship/small", 500ms));
  cluster.run_for(4s);
  trim_all();
  restart_all();
  start("ship/without a key");
  EXPECT_TRUE(await_end("ship/without a key", 500ms));
}

class Places : public Fairness, public testing::WithParamInterface<size_t> {};

TEST_P(Places, OneDispatchersBacklogGetsThemAllAndAnotherIsStillServed) {
  begin(GetParam());
  for (size_t i = 0; i < 30 * GetParam(); ++i) start(id_at(2), {.work = 200ms});
  await_acknowledgements();
  cluster.run_for(500ms);
  const std::string other = id_at(1);
  start(other);
  EXPECT_TRUE(await_end(other, 300ms));
  EXPECT_LT(time_ends(ended.size() + 15 * GetParam()), 3.3);
}

TEST_P(Places, SingleWorkflowsDoNotWaitForAnIdlePlaceElsewhere) {
  begin(GetParam());
  for (size_t i = 0; i < 30; ++i) {
    start(id_at(i % 3));
    ASSERT_TRUE(await_ends(i + 1, 50ms));
  }
  cluster.run_for(10s);
  const SeqNum tail = cluster.state().tail();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.state().tail(), tail);
}

TEST_P(Places, ThoseOfADeadDispatcherReturn) {
  begin(GetParam());
  for (size_t i = 0; i < 10 * GetParam(); ++i) start(id_at(2), {.work = 200ms});
  cluster.run_for(1s);
  dispatchers[2].crash();
  EXPECT_LT(time_ends(10 * GetParam()), 5);
}

INSTANTIATE_TEST_SUITE_P(Concurrency, Places, testing::Values(1, 2, 20));

TEST_F(Fairness, ADispatcherGetsAPlaceThoughAnotherHasMoreThanItsShareInLongCalls) {
  begin();
  for (int i = 0; i < 6; ++i) start(id_at(0), {.work = 50s});
  cluster.run_for(1s);
  for (int i = 0; i < 200; ++i) start(id_at(1), {.work = 100ms});
  cluster.run_for(1s);
  const std::string id = id_at(2);
  start(id);
  EXPECT_TRUE(await_end(id, 300ms));
}

TEST_F(Fairness, SuspectsAreCalledOneAtATimeBesideTheOthers) {
  begin();
  fate = [](const std::string& id) {
    return id.starts_with("ship/bad") ? Fate::kRunsOnlyAlone : Fate::kRuns;
  };
  start_many("ship/bad", 12, {.work = 1s});
  cluster.run_for(1s);
  start_many("ship/", 70, {.work = 100ms});
  EXPECT_LT(time_ends(71), 1.5);
  EXPECT_LT(time_ends(82), 11);
  EXPECT_THAT(failures_of("ship/bad0"), IsEmpty());
}

TEST_F(Fairness, SuspectsWithSpareAttemptsGoInGrowingGroupsBetweenThoseWithout) {
  begin(64);
  fate = [](const std::string& id) {
    return id.starts_with("ship/last") ? Fate::kRunsOnlyAlone : Fate::kRunsOnlyAsSuspect;
  };
  start_many("ship/", 200, {.work = 1s});
  start_many("ship/last", 6, {.work = 1s});
  EXPECT_TRUE(await_end("ship/last5", 20s));
  EXPECT_LT(ended.size(), 100);
  EXPECT_LT(time_ends(206), 30);
}

TEST_F(Fairness, ACrashLeavesAGroupOfOne) {
  begin(64);
  fate = [](const std::string& /*id*/) { return Fate::kRunsOnlyAsSuspect; };
  for (int i = 0; i < 100; ++i) start(id_at(0), {.work = 1s});
  cluster.run_until("the group has grown", [&] { return open_calls() == 8 && ended.size() == 7; });
  fate = [](const std::string& /*id*/) { return Fate::kCrashesAsSuspect; };
  cluster.run_for(2s);
  fate = [](const std::string& /*id*/) { return Fate::kRunsOnlyAsSuspect; };
  cluster.run_for(1500ms);
  EXPECT_EQ(ended.size(), 7 + 8 + 1);
}

class WaitingSuspects : public Undispatched {
 protected:
  WaitingSuspects() {
    options.functions[0] = {.prefix = "ship/", .concurrency = 64, .timeout = 5min};
    may_drop_callers = true;
    boot_all();
    await_seats();
    fate = [](const std::string& id) {
      return id.starts_with("ship/last") ? Fate::kRunsOnlyAlone : Fate::kRunsOnlyAsSuspect;
    };
  }
};

TEST_F(WaitingSuspects, HoldUpOnlyLastAttempts) {
  start("ship/slow", {.work = 2min});
  cluster.run_for(1s);
  start_many("ship/", 20, {.work = 100ms});
  EXPECT_TRUE(await_ends(20));
  start_many("ship/last", 10);
  ASSERT_TRUE(await_end("ship/slow", 2min));
  EXPECT_EQ(ended.size(), 21);
  EXPECT_TRUE(await_ends(31));
}

TEST_F(WaitingSuspects, StayAloneOnceOneHasCrashedInCompany) {
  fate = [&](const std::string& id) {
    return id == "ship/victim" && calls[id].size() == 2 ? Fate::kCrashesLater : Fate::kRunsOnlyAsSuspect;
  };
  start("ship/victim", {.work = 1min});
  cluster.run_for(15s);
  start_many("ship/", 20);
  ASSERT_TRUE(await_end("ship/victim", 1min));
  EXPECT_EQ(ended.size(), 1);
}

TEST_F(Fairness, APlatformWithFewInstancesIsKeptBusy) {
  begin(64);
  std::deque<Time> ends;
  fate = [&](const std::string& /*id*/) {
    while (!ends.empty() && ends.front() <= now()) ends.pop_front();
    if (ends.size() == 10) return Fate::kRefused;
    ends.push_back(now() + 200ms);
    return Fate::kRuns;
  };
  start_many("ship/", 1000, {.work = 200ms});
  EXPECT_LT(time_ends(1000), 25);
  EXPECT_LT(total("dispatcher_failed_calls_total"), 10);
}

TEST_F(Fairness, APlatformThatLimitsTheRateIsKeptBusy) {
  begin(64);
  Time full_at = now();
  fate = [&](const std::string& /*id*/) {
    if (full_at > now() + 200ms) return Fate::kRefused;
    full_at = std::max(full_at, now()) + 20ms;
    return Fate::kRuns;
  };
  start_many("ship/", 1000);
  EXPECT_LT(time_ends(1000), 25);
  EXPECT_LT(total("dispatcher_refused_calls_total"), 2000);
}

TEST_F(Fairness, APlatformThatRefusesAllGetsFewCallsShowsWhyAndIsSoonUsedAgain) {
  begin();
  fate = [](const std::string& /*id*/) { return Fate::kRefused; };
  start("ship/first");
  cluster.run_for(2s);
  EXPECT_THAT(failures_of("ship/first"), Contains(HasSubstr("HTTP 503")));
  start_many("ship/", 100, {.work = 30s});
  cluster.run_for(30s);
  EXPECT_LT(total("dispatcher_calls_total"), 150);
  fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  cluster.run_for(5s);
  EXPECT_EQ(open_calls(), 8);
}

TEST_F(Fairness, ALostAnswerStallsNeitherItsWorkflowNorItsPlace) {
  begin(1);
  fate = [](const std::string& /*id*/) { return Fate::kRunsUnanswered; };
  start("ship/1", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  signal("ship/1");
  EXPECT_TRUE(await_end("ship/1", 2s));
  start("ship/2");
  EXPECT_TRUE(await_end("ship/2", 2s));
}

TEST_F(Fairness, ARetryEndsTheWaitForAnEarlierSdksLostAnswer) {
  begin();
  fate = [&](const std::string& id) { return calls[id].size() == 1 ? Fate::kHangs : Fate::kRuns; };
  start("ship/1");
  cluster.run_for(100ms);
  append({.tag = "ship/1", .data = "{}", .id = "workflow/suspend/1"});
  EXPECT_TRUE(*retry("ship/1"));
  EXPECT_TRUE(await_end("ship/1", 2s));
}

TEST_F(Fairness, FunctionsChangeAtOnceAndNoOpenCallIsRepeated) {
  const auto change = [&](const std::vector<dispatcher::Function>& functions) {
    options.functions = functions;
    for (DispatcherProcess& process : dispatchers) {
      process.take_functions();
      cluster.run_for(50ms);
    }
  };
  const dispatcher::Function ship{.prefix = "ship/", .concurrency = 1, .timeout = 60s};
  begin(1);
  start("ship/asleep", {.sleep = 20s});
  ASSERT_TRUE(await_waiting(1));
  start("ship/long", {.work = 10s});
  cluster.run_for(1s);
  for (const char* id : {"ship/fast/1", "ship/2", "bill/1"}) start(id);
  cluster.run_for(1s);
  change(
      {ship, {.prefix = "ship/fast/", .concurrency = 1, .timeout = 1s}, {.concurrency = 1, .timeout = 1s}});
  EXPECT_THAT(ended, testing::ElementsAre(testing::Key("bill/1"), testing::Key("ship/fast/1")));
  change({{.prefix = "ship/", .concurrency = 4, .timeout = 1s}});
  EXPECT_TRUE(ended.contains("ship/2"));
  change({});
  EXPECT_FALSE(await_end("ship/asleep", 30s));
  EXPECT_TRUE(ended.contains("ship/long"));
  EXPECT_EQ(calls["ship/long"].size(), 1);
  change({ship});
  EXPECT_TRUE(ended.contains("ship/asleep"));
}

// Dispatchers come and die, but none is taken for dead while it has calls.
TEST(RandomPlaces, TheLimitsHoldAndAllEnd) {
  const Seeds seeds = chosen_seeds({1, 12});
  for (uint64_t seed = seeds.first; seed < seeds.end() && !HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    Random random(seed);
    Rig rig({.seed = seed, .shards = 5}, 2 + random.below(4));
    rig.options.functions[0].concurrency = 1 + random.below(random.chance(0.5) ? 3 : 20);
    rig.fate = [&](const std::string& id) {
      return random.chance(0.05) ? Fate::kRefused : id.ends_with("0") ? Fate::kRunsOnlyAlone : Fate::kRuns;
    };
    rig.boot_all();
    size_t count = 0;
    for (int round = 0; round < 20; ++round) {
      for (size_t left = random.below(15); left > 0; --left)
        rig.start(text("ship/", count++), {.work = random.between(1ms, 300ms)});
      DispatcherProcess& process = rig.dispatchers[1 + random.below(rig.dispatchers.size() - 1)];
      random.chance(0.3) && process.host().up() ? process.crash() : process.boot();
      rig.cluster.run_for(random.between(1ms, 1s));
    }
    EXPECT_TRUE(rig.cluster.world().run_until([&] { return rig.ended.size() == count; }, 40s));
  }
}

}  // namespace
}  // namespace metalog::sim
