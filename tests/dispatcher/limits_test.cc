// Steps' limits hold across all dispatchers, and leave no place idle.
#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

using testing::Each;
using testing::Pair;

class Limited : public Undispatched {
 protected:
  explicit Limited(const SoftwareRelease& release = this_release()) : Undispatched(3, release) {}

  void begin(const std::vector<dispatcher::Limit>& given) {
    options.functions[0].concurrency = 64;
    options.least_unsaved_bytes = 1000;
    limits = given;
    boot_all();
    await_seats();
  }
  void change(const std::vector<dispatcher::Limit>& given) {
    limits = given;
    for (DispatcherProcess& process : dispatchers) process.take_functions();
  }
  double seconds_of(const std::string& limit) {
    return (admissions[limit].back() - admissions[limit].front()) / 1.0s;
  }
  size_t most_within(Duration window, const std::string& limit) {
    const std::vector<Time>& times = admissions[limit];
    size_t most = 0;
    for (auto first = times.begin(); first != times.end(); ++first)
      most = std::max<size_t>(most, std::ranges::lower_bound(times, *first + window) - first);
    return most;
  }
};

TEST_F(Limited, ConcurrencyHoldsAcrossDispatchersAndOthersDontWait) {
  begin({{"ship/", "dhl", 4}});
  start_many("ship/", 100, {.work = 200ms, .limit = "dhl"});
  cluster.run_for(2s);
  start("ship/free");
  EXPECT_TRUE(await_end("ship/free", 300ms));
  ASSERT_TRUE(await_ends(101));
  EXPECT_EQ(most_admitted["dhl"], 4);
  EXPECT_LT(seconds_of("dhl"), 6.5);
  EXPECT_EQ(calls["ship/99"].size(), 2);
}

TEST(Pool, APlaceThatAnotherHasTakenUnderARaisedLimitIsNotFree) {
  dispatcher::Pool pool("a", 1, dispatcher::Pool::Idle::kFreed);
  pool.set_members({"a", "b"}, 2);
  pool.apply("b", {.asks = 4, .wants = 4}, 1);
  pool.set_limit(4);
  pool.set_demand(0, 4, {});
  pool.apply("a", pool.make_bid(), 2);
  EXPECT_EQ(pool.room(), 0);
}

TEST(Pool, AnUnusedPlaceGoesIfTheLimitFalls) {
  dispatcher::Pool pool("a", 2, dispatcher::Pool::Idle::kFreed);
  pool.set_members({"a", "b"}, 2);
  pool.apply("b", {.has = 1, .asks = 1, .wants = 1}, 1);
  pool.set_demand(0, 1, {});
  pool.apply("a", pool.make_bid(), 2);
  ASSERT_EQ(pool.room(), 1);
  pool.set_limit(1);
  EXPECT_EQ(pool.room(), 0);
}

TEST(Pool, AHighGuessAtOnesPlacesMakesNoLowGuessAtAnothers) {
  dispatcher::Pool pool("a", 4, dispatcher::Pool::Idle::kFreed);
  pool.set_members({"a", "b", "c"}, 3);
  pool.assume("b", {.has = 1, .asks = 4, .wants = 4}, 1);
  pool.apply("c", {.asks = 3, .wants = 3}, 2);  // It knows that b got no more, and so takes three.
  pool.apply("b", {.has = 1, .asks = 1, .wants = 1}, 3);
  pool.set_demand(0, 1, {});
  pool.apply("a", pool.make_bid(), 4);
  EXPECT_EQ(pool.room(), 0);
}

TEST(Pool, APlaceGoesBackToADispatcherThatReturnsWithItsCall) {
  dispatcher::Pool pool("a", 1, dispatcher::Pool::Idle::kFreed);
  pool.set_members({"a"}, 2);
  pool.set_demand(0, 1, {});
  pool.apply("a", pool.make_bid(), 1);
  ASSERT_EQ(pool.room(), 1);
  pool.set_members({"a", "b"}, 2);
  pool.apply("b", {.has = 1, .asks = 1, .wants = 1}, 2);
  EXPECT_EQ(pool.room(), 0);
  EXPECT_EQ(pool.make_bid().asks, 0) << "it would ask again in beat after beat";
}

TEST_F(Limited, RatesHoldAcrossDispatchers) {
  begin({{"ship/", "fast", 0, 100}, {"ship/", "slow", 0, 0.1}});
  start_many("ship/fast", 500, {.limit = "fast"});
  start_many("ship/slow", 5, {.limit = "slow"});
  ASSERT_TRUE(await_ends(502, 20s));
  restart_all();
  ASSERT_TRUE(await_ends(505, 60s));
  EXPECT_NEAR(seconds_of("fast"), 5, 0.4);
  EXPECT_LE(most_within(1s, "fast"), 110);
  EXPECT_EQ(most_within(9s, "slow"), 1);
}

TEST_F(Limited, CallsThatAColdStartHoldsUpDontBeginTogether) {
  options.functions[0].timeout = 20s;
  begin({{"ship/", "dhl", 0, 10}});
  on_step = [&](const std::string& /*id*/) { admissions["steps"].push_back(now()); };
  start_many("ship/", 120, {.limit = "dhl", .step = 10ms});
  cluster.run_for(3s);
  frozen_until = now() + 5s;
  ASSERT_TRUE(await_ends(120, 30s));
  EXPECT_LE(most_within(1s, "steps"), 16);
}

TEST_F(Limited, WorkflowsThatAreAlwaysSlowToBeginGetOnUnderARate) {
  options.functions[0].timeout = 20s;
  begin({{"ship/", "dhl", 0, 10}});
  start_many("ship/", 10, {.work = 3s, .limit = "dhl", .step = 10ms});
  EXPECT_TRUE(await_ends(10, 15s));
}

TEST_F(Limited, OpenCallsCountUnderTheLimitOfAnotherPrefixThatTakesThemOver) {
  options.functions[0].timeout = 30s;
  const dispatcher::Limit wide{"ship/", "dhl", 3};
  const dispatcher::Limit narrow{"ship/express/", "dhl", 3};
  begin({wide});
  start_many("ship/express/", 12, {.limit = "dhl", .step = 10s});
  for (const auto& next : {std::vector{wide, narrow}, {wide}, {}, {narrow}}) {
    cluster.run_for(limits.empty() ? 1s : 11s);
    change(next);
  }
  ASSERT_TRUE(await_ends(12, 60s));
  EXPECT_EQ(most_admitted["dhl"], 3);
}

TEST_F(Limited, ARateWaitsForTheLastStartOfTheLimitThatItTakesOverFrom) {
  const dispatcher::Limit wide{"ship/", "dhl", 0, 0.1};
  const dispatcher::Limit narrow{"ship/express/", "dhl", 0, 0.1};
  begin({wide});
  start_many("ship/express/", 3, {.limit = "dhl"});
  ASSERT_TRUE(await_ends(1));
  change({wide, narrow});
  ASSERT_TRUE(await_ends(2, 60s));
  change({wide});
  ASSERT_TRUE(await_ends(3, 60s));
  EXPECT_EQ(most_within(7s, "dhl"), 1);
}

TEST_F(Limited, EachKeyHasTheLimitToItselfAndLeavesNothingBehind) {
  begin({{"", "customer", 1, 5}, {"", "customer/large", 3}});
  for (int customer = 0; customer < 200; ++customer)
    start_many(text("ship/", customer, '/'), 3, {.work = 20ms, .limit = text("customer/", customer)});
  ASSERT_TRUE(await_ends(600));
  EXPECT_THAT(most_admitted, Each(Pair(testing::_, 1)));
  start_many("ship/large/", 20, {.work = 200ms, .limit = "customer/large"});
  ASSERT_TRUE(await_ends(620));
  EXPECT_EQ(most_admitted["customer/large"], 3);
  cluster.run_for(10s);
  const SeqNum tail = cluster.state().tail();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.state().tail(), tail);
}

class ManyKeys : public Limited {
 protected:
  using Limited::Limited;

  // Each key gets one call, which stays open.
  void take_all_places() {
    options.functions[0].timeout = 1h;
    begin({{"", "customer", 1}});
    options.functions[0].concurrency = 1000;
    change(limits);
    dispatchers[2].stop();
    fate = [&](const std::string& id) { return calls[id].size() == 2 ? Fate::kRunsUnanswered : Fate::kRuns; };
    for (int key = 0; key < 200; ++key, cluster.run_for(10ms))
      start(text("ship/", key), {.limit = text("customer/", key)});
    cluster.run_for(1s);
  }
  std::string beats() {
    std::string all;
    const client::Read read{.tag = dispatcher::kRosterTag, .limit = 100'000};
    const auto page = await<client::Page>([&](WireLog& log, auto done) { log.read(read, done); });
    for (const client::Record& beat : *page) all += beat.data;
    return all;
  }
};

TEST_F(ManyKeys, BeatsHaveOnlyChangedBidsAndANewcomerGetsAll) {
  take_all_places();
  EXPECT_LT(beats().size(), 200'000);
  trim_all();
  dispatchers[2].boot();
  await_seats();
  for (int key = 0; key < 240; ++key) start(text("ship/second/", key), {.limit = text("customer/", key)});
  cluster.run_for(3s);
  EXPECT_EQ(ended.size(), 240);
  EXPECT_THAT(most_admitted, Each(Pair(testing::_, 1)));
}

TEST_F(ManyKeys, TheBidsAreBounded) {
  options.most_bids = 54;  // The function has four.
  take_all_places();
  EXPECT_EQ(ended.size(), 100);
}

TEST_F(Limited, FairKeysTakeTurnsAndASignalCostsNoPlaceInTheQueue) {
  begin({{"ship/", "dhl", 1}});
  start_many("ship/bulk", 200, {.work = 50ms, .traits = {"bulk"}, .limit = "dhl"});
  cluster.run_for(1s);
  start("ship/small", {.traits = {"small"}, .limit = "dhl"});
  for (int i = 0; i < 200 && !ended.contains("ship/small"); ++i) {
    signal("ship/small");
    cluster.run_for(10ms);
  }
  EXPECT_TRUE(ended.contains("ship/small"));
}

TEST_F(Limited, ASuccessorKnowsWhoWaitsWithoutCallingThem) {
  begin({{"ship/", "dhl", 1, 0.2}});
  start_many("ship/", 12, {.limit = "dhl"});
  cluster.run_for(2s);
  trim_all();
  dispatchers[0].crash();
  dispatchers[1].crash();
  ASSERT_TRUE(await_ends(12, 80s));
  EXPECT_THAT(calls, Each(Pair(testing::_, testing::SizeIs(2))));
}

TEST_F(Limited, AChangeAppliesToThoseThatWait) {
  begin({{"ship/", "dhl", 0, 0.001}, {"other/", "dhl", 1}});
  start_many("ship/", 40, {.work = 200ms, .limit = "dhl"});
  cluster.run_for(5s);
  EXPECT_EQ(ended.size(), 1);
  change({{"ship/", "dhl", 2, 1000}});
  ASSERT_TRUE(await_ends(10));
  EXPECT_EQ(most_admitted["dhl"], 2);
  change({{"ship/", "dhl", 1000}});
  EXPECT_TRUE(await_ends(40, 1s));
}

TEST_F(Limited, AStepWaitsUntilItsLimitIsSet) {
  begin({{"ship/", "dlh", 1}, {"other/", "dhl", 1}});
  start_many("ship/", 8, {.work = 200ms, .limit = "dhl"});
  EXPECT_FALSE(await_ends(1, 1min));
  EXPECT_THAT(calls, Each(Pair(testing::_, testing::SizeIs(1))));
  change({{"ship/", "dhl", 1}});
  EXPECT_TRUE(await_ends(8, 3s));
  EXPECT_EQ(most_admitted["dhl"], 1);
}

TEST_F(Limited, HungStepsOfManyKeysHoldUpNoOtherKey) {
  begin({{"ship/", "customer", 2}});
  for (const Fate ill : {Fate::kRunsOnlyAlone, Fate::kHangs}) {
    const std::string stem = text("ship/", static_cast<int>(ill), '/');
    fate = [=, this](const std::string& id) {
      return id.ends_with("well") || calls[id].size() == 1 ? Fate::kRuns : ill;
    };
    for (int i = 0; i < 450; ++i) start(text(stem, i), {.work = 200ms, .limit = text("customer/", stem, i)});
    cluster.run_for(25s);  // By then each has had its first call with a place.
    start(stem + "well", {.limit = "customer/well"});
    EXPECT_TRUE(await_end(stem + "well", 1s));
  }
  EXPECT_GT(ended.size(), 20) << "the suspects get no permits";
}

TEST_F(Limited, AFullFunctionDoesNotBunchARatesCalls) {
  begin({{"ship/", "dhl", 0, 0.2}});
  dispatchers[1].stop();
  dispatchers[2].stop();
  options.functions[0] = {.prefix = "ship/", .concurrency = 1, .timeout = 60s};
  cluster.run_for(2s);
  change(limits);
  start_many("ship/", 3, {.limit = "dhl"});
  ASSERT_TRUE(await_ends(1));
  start("ship/long", {.work = 12s});
  ASSERT_TRUE(await_ends(4, 20s));
  EXPECT_EQ(most_within(4900ms, "dhl"), 1);
}

TEST_F(Limited, ASlowRateOutlastsATrimAndItsTagIsReleasedLater) {
  begin({{"ship/", "dhl", 0, 0.01}});
  start("ship/1", {.limit = "dhl"});
  ASSERT_TRUE(await_ends(1));
  trim_all();
  start("ship/2", {.limit = "dhl"});
  EXPECT_FALSE(await_ends(2, 5s));
  EXPECT_TRUE(*cancel("ship/2", true));
  cluster.run_for(5min);
  EXPECT_THAT(cluster.engine(0).held("$workflows/limits/"), testing::IsEmpty());
}

TEST_F(Limited, CallsKeepTheirPlacesThroughARollingRestartUntilTheirRunsEnd) {
  options.functions[0].timeout = 1h;
  begin({{"ship/", "dhl", 4}});
  start_many("ship/", 12, {.work = 20s, .limit = "dhl"});
  cluster.run_for(22s);
  for (DispatcherProcess& process : dispatchers) {
    process.stop();
    cluster.run_for(2s);
    process.boot();
    cluster.run_for(2s);
  }
  EXPECT_EQ(admissions["dhl"].size(), 4);
  cluster.run_for(8s);
  EXPECT_EQ(admissions["dhl"].size(), 8);
}

class SixOpenCalls : public Limited {
 protected:
  SixOpenCalls() {
    options.functions[0].timeout = 1h;
    begin({{"ship/", "dhl", 6}});
    fate = [&](const std::string& id) {
      if (calls[id].size() == 2) claim_limited_step(id);
      return Fate::kRuns;
    };
    start_many("ship/", 24, {.work = 20s, .limit = "dhl"});
    cluster.run_for(22s);
  }
  void expect_places_to_outlast(const std::vector<size_t>& crashed, const std::vector<size_t>& restarted) {
    for (const size_t index : crashed) dispatchers[index].crash();
    for (const size_t index : restarted) dispatchers[index].boot();
    cluster.run_for(16s);
    EXPECT_EQ(admissions["dhl"].size(), 6);
    cluster.run_for(8s);
    EXPECT_EQ(admissions["dhl"].size(), 12);
  }
};

TEST_F(SixOpenCalls, KeepTheirPlacesIfSomeDispatchersAreBackAtOnce) {
  expect_places_to_outlast({0, 1}, {0, 1});
}
TEST_F(SixOpenCalls, KeepTheirPlacesIfAllAreBackAtOnce) { expect_places_to_outlast({0, 1, 2}, {0, 1, 2}); }
TEST_F(SixOpenCalls, KeepTheirPlacesIfAllDieAndOneIsBack) { expect_places_to_outlast({0, 1, 2}, {1}); }

// A dispatcher's first beat names no other member.
TEST_F(SixOpenCalls, KeepTheirPlacesIfTheOthersAreBackRightAfterOnesFirstBeat) {
  for (DispatcherProcess& process : dispatchers) process.crash();
  cluster.run_for(300ms);
  const SeqNum tail = cluster.state().tail();
  dispatchers[0].boot();
  cluster.run_until("it has made a beat", [&] { return cluster.state().tail() > tail; });
  expect_places_to_outlast({}, {1, 2});
}

// The last beat then doesn't name the one that returns first.
TEST_F(Limited, CallsKeepTheirPlacesIfADispatcherThatWasAwayReturnsFirst) {
  options.functions[0].timeout = 1h;
  begin({{"ship/", "dhl", 6}});
  dispatchers[2].stop();
  start_many("ship/", 24, {.limit = "dhl", .step = 1min});
  cluster.run_for(10s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  for (const size_t index : {2, 0, 1}) {
    dispatchers[index].boot();
    cluster.run_for(1s);
  }
  cluster.run_for(20s);
  EXPECT_EQ(admissions["dhl"].size(), 6);
}

TEST_F(SixOpenCalls, KeepTheirPlacesIfTheirDispatchersFreeze) {
  ASSERT_LT(dispatchers[2].admitted_calls("dhl"), 6);
  for (const size_t frozen : {0, 1}) {
    dispatchers[frozen].host().pause();
    cluster.run_for(8s);
  }
  EXPECT_EQ(admissions["dhl"].size(), 6);
  cluster.run_for(8s);
  EXPECT_EQ(admissions["dhl"].size(), 12);
}

TEST_F(Limited, ADeadDispatchersCallsWithoutAClaimHaveTheirPlacesRevoked) {
  options.functions[0].timeout = 1h;
  begin({{"ship/", "dhl", 6}});
  std::vector<std::string> cold;
  fate = [&](const std::string& id) {
    if (calls[id].size() != 2 || cold.size() == 6) return Fate::kRuns;
    cold.push_back(id);
    return Fate::kHangs;
  };
  start_many("ship/", 24, {.limit = "dhl"});
  cluster.run_for(5s);
  ASSERT_EQ(admissions["dhl"].size(), 6);
  for (DispatcherProcess& process : dispatchers) process.crash();
  dispatchers[1].boot();
  ASSERT_TRUE(await_ends(24, 30s));
  for (const std::string& id : cold) {
    const auto records = history(id);
    ASSERT_GT(records.size(), 3);
    EXPECT_EQ(records[3].id, text(dispatcher::kRevokedPrefix, records[2].seq));
  }
}

// The call of ship/a has the only place and hangs, and ship/b waits for that.
class HungCall : public Limited {
 protected:
  // Until its limit is set, ship/a waits for that.
  explicit HungCall(Duration unset_for = 0s) {
    options.functions[0].timeout = 1min;
    fate = [&](const std::string& id) {
      return id == "ship/a" && calls[id].size() == 2 ? Fate::kHangs : Fate::kRuns;
    };
    begin({{"ship/", unset_for == 0s ? "dhl" : "other", 1}});
    start("ship/a", {.limit = "dhl"});
    if (unset_for > 0s) {
      cluster.run_for(unset_for);
      change({{"ship/", "dhl", 1}});
    }
    cluster.run_for(2s);
    start("ship/b", {.limit = "dhl"});
    cluster.run_for(2s);
  }
  void expect_place_to_outlast_a_crash() {
    for (DispatcherProcess& process : dispatchers) process.crash();
    dispatchers[0].boot();
    EXPECT_FALSE(await_end("ship/b", 40s));
    EXPECT_TRUE(await_end("ship/b", 40s));
  }
};

TEST_F(HungCall, IsFoundBehindManySignals) {
  claim_limited_step("ship/a");
  for (int i = 0; i < 200; ++i) append({.tag = "ship/a", .data = "{}", .id = text("signal/", i)});
  expect_place_to_outlast_a_crash();
}

TEST_F(HungCall, IsFoundUnderTheClaimThatLaterRunsShare) {
  append({.tag = "ship/a", .data = R"({"step":"step/limited","run":"1"})", .id = "call/k/8"});
  append({.tag = "ship/a", .data = R"({"attempt":8})", .id = "workflow/failure/8"});
  expect_place_to_outlast_a_crash();
}

TEST_F(HungCall, IsFoundThoughItsWorkflowHasDroppedItAndWaitsElsewhere) {
  claim_limited_step("ship/a");
  cluster.run_for(1s);
  append({.tag = "ship/a", .data = R"({"events":["go"]})", .id = "workflow/suspend/1"});
  expect_place_to_outlast_a_crash();
}

TEST_F(HungCall, IsFoundBesideADroppedCallUnderAnotherLimit) {
  change({{"ship/", "dhl", 1}, {"ship/", "acme", 1}});
  claim_limited_step("ship/a");
  cluster.run_for(1s);
  append({.tag = "ship/a", .data = R"({"limit":"acme"})", .id = "workflow/suspend/1"});
  append({.tag = "ship/a", .data = R"({"step":"step/other","run":"2"})", .id = "call/o/1"});
  cluster.run_for(1s);
  expect_place_to_outlast_a_crash();
}

struct HungCallAfterALongWait : HungCall {
  HungCallAfterALongWait() : HungCall(2min) {}
};

TEST_F(HungCallAfterALongWait, IsFoundThoughOneStepPausesAndAnotherAwaitsItsLimit) {
  claim_limited_step("ship/a");
  cluster.run_for(1s);
  append({.tag = "ship/a", .data = R"({"limit":"acme","failure":{}})", .id = "workflow/suspend/1"});
  expect_place_to_outlast_a_crash();
}

TEST_F(Limited, ClaimsOfCallsThatAreOverHideNoLaterCall) {
  options.functions[0].timeout = 1min;
  fate = [&](const std::string& id) {
    if (id != "ship/slow" || calls[id].size() != 2) return Fate::kRuns;
    claim_limited_step(id);
    return Fate::kHangs;
  };
  begin({{"ship/", "dhl", 1}});
  start_many("ship/early/", 40, {.signals = 1});
  ASSERT_TRUE(await_waiting(40));
  cluster.run_for(10s);  // Dispatchers also search when they first start.
  for (int i = 0; i < 40; ++i) {
    const std::string id = text("ship/early/", i);
    const std::array<client::Batch::Entry, 3> dropped{{{R"({"limit":"dhl"})", "workflow/suspend/a"},
                                                       {R"({"step":"step/limited","run":"1"})", "call/k/1"},
                                                       {R"({"events":["go"]})", "workflow/suspend/b"}}};
    ASSERT_TRUE(await<client::Appended>(
        [&](WireLog& log, auto done) { log.append({.tag = id, .entries = dropped}, done); }));
  }
  cluster.run_for(40s);
  start("ship/slow", {.limit = "dhl"});
  ASSERT_TRUE(cluster.world().run_until([&] { return calls["ship/slow"].size() == 2; }, 10s));
  cluster.run_for(2s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  dispatchers[0].boot();
  EXPECT_FALSE(await_end("ship/slow", 50s));
  EXPECT_TRUE(await_end("ship/slow", 20s));
}

TEST_F(HungCall, IsFoundThoughItsWorkflowWasEndedByForce) {
  claim_limited_step("ship/a");
  cluster.run_for(1s);
  EXPECT_TRUE(*cancel("ship/a", true));
  cluster.run_for(3s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  dispatchers[0].boot();
  EXPECT_FALSE(await_end("ship/b", 40s));
}

TEST_F(HungCall, IsFoundThoughItsWorkflowHasEndedBeforeTheTableWasSaved) {
  claim_limited_step("ship/a");
  cluster.run_for(1s);
  append({.tag = "ship/a", .data = R"({"events":["go"]})", .id = "workflow/suspend/1"});
  EXPECT_TRUE(*cancel("ship/a", true));
  start_many("ship/other/", 200);
  ASSERT_TRUE(await_ends(200));
  expect_place_to_outlast_a_crash();
}

TEST_F(HungCall, IsFoundThoughADispatcherHasStoppedJustAsItStarted) {
  claim_limited_step("ship/a");
  for (DispatcherProcess& process : dispatchers) process.crash();
  for (Duration life = 0us; life < 3ms; life += 100us) {
    dispatchers[0].boot();
    cluster.run_for(life);
    dispatchers[0].stop();
    dispatchers[0].host().wake();
    cluster.run_until("it has stopped", [&] { return !dispatchers[0].host().up(); });
  }
  expect_place_to_outlast_a_crash();
}

TEST_F(HungCall, CountsThoughItsHistoryHasBeenErased) {
  claim_limited_step("ship/a");
  erase("ship/a");
  cluster.run_for(3s);
  expect_place_to_outlast_a_crash();
}

TEST_F(HungCall, CountsThoughItsHistoryIsErasedWhileNoDispatcherIsUp) {
  claim_limited_step("ship/a");
  for (DispatcherProcess& process : dispatchers) process.crash();
  erase("ship/a");
  cluster.run_for(1s);
  expect_place_to_outlast_a_crash();
}

TEST_F(HungCall, CountsThoughItsHistoryHasBeenTrimmed) {
  claim_limited_step("ship/a");
  EXPECT_TRUE(*cancel("ship/a", true));
  cluster.run_for(1s);
  trim_all();
  expect_place_to_outlast_a_crash();
}

TEST_F(Limited, AnErasureDoesNotMakeARollingRestartShutALimit) {
  options.functions[0].timeout = 1min;
  begin({{"ship/", "dhl", 1}});
  start("ship/a", {.limit = "dhl"});
  ASSERT_TRUE(await_end("ship/a"));
  erase("ship/a");
  for (DispatcherProcess& process : dispatchers) {
    process.stop();
    cluster.run_for(2s);
    process.boot();
    await_seats();
    start("ship/" + process.host().name(), {.limit = "dhl"});
    EXPECT_TRUE(await_end("ship/" + process.host().name(), 5s));
  }
}

TEST_F(Limited, ACallThatMeetsOldCodeIsRepeatedUnderItsNumber) {
  bool has_place = false;
  fate = [&](const std::string& /*id*/) {
    return has_place && admissions["dhl"].size() % 4 != 0 ? Fate::kMeetsOldCode : Fate::kRuns;
  };
  std::set<uint64_t> numbers;
  before_call = [&](const dispatcher::Call& call) {
    has_place = call.places > 0;
    if (has_place) numbers.insert(call.number);
  };
  begin({{"ship/", "dhl", 1}});
  start_many("ship/", 20, {.limit = "dhl"});
  EXPECT_TRUE(await_ends(20));
  EXPECT_GE(admissions["dhl"].size(), 80);
  EXPECT_LT(numbers.size(), 30) << "chance ends only a few rows of repeats";
}

TEST_F(HungCall, IsFoundThoughItsWorkflowHasBeenCalledAgain) {
  claim_limited_step("ship/a");
  cluster.run_for(1s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  fate = [](const std::string& id) { return id == "ship/a" ? Fate::kHangs : Fate::kRuns; };
  signal("ship/a");
  dispatchers[0].boot();
  EXPECT_FALSE(await_end("ship/b", 40s));
}

TEST_F(HungCall, IsFoundUnderASharedClaimFromLongBeforeItsSuspension) {
  append({.tag = "ship/a", .data = R"({"step":"step/limited","run":"1"})", .id = "call/k/8"});
  for (int i = 0; i < 100; ++i)
    append({.tag = "ship/a", .data = R"({"limit":"dhl"})", .id = text("workflow/suspend/again/", i)});
  fate = [](const std::string& id) { return id == "ship/a" ? Fate::kHangs : Fate::kRuns; };
  ASSERT_TRUE(await_end("ship/b", 2min));
  cluster.run_for(10s);
  start("ship/c", {.limit = "dhl"});
  for (DispatcherProcess& process : dispatchers) process.crash();
  dispatchers[0].boot();
  EXPECT_FALSE(await_end("ship/c", 40s));
}

TEST_F(HungCall, StaysListedThroughATrimAndItsListIsReleasedLater) {
  for (DispatcherProcess& process : dispatchers) process.stop();
  cluster.run_for(2s);
  trim_all();
  dispatchers[0].boot();
  EXPECT_FALSE(await_end("ship/b", 40s));
  EXPECT_TRUE(await_end("ship/b", 40s));
  const auto held =
      await<client::HeldPage>([](WireLog& log, auto done) { log.held({"$workflows/orphans"}, done); });
  EXPECT_THAT(held->tags, testing::IsEmpty());
}

TEST_F(Limited, AGatewaysTimeoutFreesAPlaceOnlyOnceNoClaimIsOpen) {
  options.functions[0].timeout = 1h;
  gateways_answer.error = "HTTP 504: timed out";
  fate = [&](const std::string& id) {
    if (id != "ship/a" || calls[id].size() != 2) return Fate::kRuns;
    claim_limited_step(id);
    return Fate::kMeetsAnError;
  };
  begin({{"ship/", "dhl", 1}});
  cluster.run_for(10s);  // The search at their start revokes places too.
  start("ship/a", {.limit = "dhl"});
  cluster.run_for(2s);
  start("ship/b", {.limit = "dhl"});
  EXPECT_FALSE(await_ends(1, 30s));
  append({.tag = "ship/a", .data = "{}", .id = "called/k/1"});
  EXPECT_TRUE(await_ends(2, 5s));
  EXPECT_THAT(failures_of("ship/a"), testing::ElementsAre(testing::HasSubstr("HTTP 504")));
}

TEST_F(Limited, ADeadDispatchersCallsCountThoughTheirPartitionsHadMovedBefore) {
  options.functions[0].timeout = 1h;
  begin({{"ship/", "dhl", 6}});
  for (const size_t index : {1, 2}) dispatchers[index].stop();
  cluster.run_for(10s);
  fate = [&](const std::string& id) {
    if (calls[id].size() != 2) return Fate::kRuns;
    claim_limited_step(id);
    return Fate::kHangs;
  };
  start_many("ship/", 24, {.limit = "dhl"});
  cluster.run_for(5s);
  for (const size_t index : {1, 2}) dispatchers[index].boot();
  cluster.run_for(10s);
  dispatchers[0].crash();
  cluster.run_for(20s);
  EXPECT_EQ(admissions["dhl"].size(), 6);
}

TEST_F(Limited, ADispatcherThatWakesUsesNoPlaceThatItHasLost) {
  may_drop_callers = true;
  begin({{"ship/", "dhl", 6}});
  start_many("ship/", 600, {.work = 300ms, .limit = "dhl"});
  cluster.run_for(4s);
  for (DispatcherProcess& process : dispatchers) {
    process.host().pause();
    cluster.run_for(4s);
    process.host().resume();
    cluster.run_for(3s);
  }
  EXPECT_EQ(most_within(300ms, "dhl"), 6);
}

TEST_F(Limited, ASlowRateAdmitsStepsWhileNoFurtherTagCanBeHeld) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 24 * kMiB;
  begin({{"ship/", "sms", 0, 0.01}});
  for (int i = 0; i < 20; ++i) start(text("ship/", i), {.signals = 1, .limit = text("sms/", i)});
  ASSERT_TRUE(await_waiting(20));
  const std::string data(200'000, 'd');
  for (int i = 0;; ++i) {
    const std::string tag = cluster.tag_on(0, text("held", i));
    const auto reply = await<client::Appended>([&](WireLog& log, auto done) {
      log.append_one({.tag = tag, .data = data, .id = "hold", .hold = client::Hold::kHold}, done);
    });
    cluster.run_for(1s);
    if (reply) continue;
    ASSERT_THAT(reply.error().message, testing::HasSubstr("release tags"));
    break;
  }
  signal_many("ship/", 20);
  EXPECT_TRUE(await_ends(20));
}

// The call of ship/a has a place, and will run for some seconds more, but its dispatcher has been restarted.
class Orphaned : public Limited {
 protected:
  void begin(uint32_t concurrency) {
    options.functions[0].timeout = 30s;
    Limited::begin({{"ship/", "dhl", concurrency}});
    dispatchers[1].stop();
    dispatchers[2].stop();
    cluster.run_for(2s);
    start("ship/a", {.sleep = 1h, .work = 10s, .limit = "dhl"});
    cluster.run_for(11s);
    ASSERT_EQ(admissions["dhl"].size(), 1);
    dispatchers[0].stop();
    cluster.run_for(1s);
  }
};

TEST_F(Orphaned, SignalsWaitForTheRunAndFreeNoPlace) {
  begin(1);
  signal("ship/a");
  start("ship/b", {.limit = "dhl"});
  await_acknowledgements();
  dispatchers[0].boot();
  cluster.run_for(4s);
  signal("ship/a");
  cluster.run_for(admissions["dhl"][0] + 10s - now());
  EXPECT_EQ(calls["ship/a"].size(), 2);
  EXPECT_EQ(admissions["dhl"].size(), 1);
  // This one is the history's last record by the time that the dispatcher looks for the suspension.
  cluster.run_for(20ms);
  ASSERT_TRUE(history("ship/a").back().id.starts_with(dispatcher::kSuspendPrefix));
  signal("ship/a");
  cluster.run_for(2s);
  EXPECT_EQ(calls["ship/a"].size(), 3);
  EXPECT_TRUE(ended.contains("ship/b"));
}

TEST_F(Orphaned, APlaceStaysTakenUntilEveryStepOfAFailedRunHasEnded) {
  begin(1);
  append({.tag = "ship/a", .data = R"({"step":"step/book","run":"1"})", .id = "call/b/1"});
  append({.tag = "ship/a", .data = R"({"step":"step/mail","run":"2"})", .id = "call/m/1"});
  append({.tag = "ship/a", .data = "{}", .id = "called/m/1"});
  start("ship/b", {.limit = "dhl"});
  dispatchers[0].boot();
  EXPECT_FALSE(await_end("ship/b", 4s));
  fate = [](const std::string& id) { return id == "ship/a" ? Fate::kFails : Fate::kRuns; };
  append({.tag = "ship/a", .data = "{}", .id = "step/book"});
  EXPECT_TRUE(await_end("ship/b", 2s));
}

TEST_F(Orphaned, ADroppedStepKeepsItsPlaceAndNotItsWorkflow) {
  begin(1);
  append({.tag = "ship/a", .data = R"({"step":"step/book","run":"1"})", .id = "call/b/1"});
  append({.tag = "ship/a", .data = R"({"until":0})", .id = "workflow/suspend/1"});
  start("ship/b", {.limit = "dhl"});
  dispatchers[0].boot();
  EXPECT_FALSE(await_end("ship/b", 5s));
  EXPECT_EQ(calls["ship/a"].size(), 3);
  EXPECT_TRUE(await_end("ship/b", 30s));
}

TEST_F(Orphaned, ASparePlaceGoesToAnotherWorkflow) {
  begin(2);
  dispatchers[0].boot();
  cluster.run_for(4s);
  start("ship/b", {.limit = "dhl"});
  EXPECT_TRUE(await_end("ship/b", 2s));
  EXPECT_EQ(calls["ship/a"].size(), 2);
}

TEST_F(Orphaned, ARunThatHasDiedIsCalledAgainAfterItsTimeout) {
  fate = [&](const std::string& id) { return calls[id].size() == 2 ? Fate::kHangs : Fate::kRuns; };
  begin(1);
  dispatchers[0].boot();
  cluster.run_for(30s);
  EXPECT_EQ(admissions["dhl"].size(), 2);
}

TEST_F(Limited, APlaceOutlastsItsRunUntilTheAnswerAndTheWorkflowGoesOn) {
  options.functions[0].timeout = 10s;
  begin({{"ship/", "dhl", 1}});
  fate = [&](const std::string& id) { return calls[id].size() == 2 ? Fate::kRunsUnanswered : Fate::kRuns; };
  start("ship/1", {.sleep = 100ms, .limit = "dhl"});
  EXPECT_TRUE(await_end("ship/1", 900ms));
  start_many("ship/later/", 2, {.limit = "dhl"});
  ASSERT_TRUE(await_ends(3, 25s));
  EXPECT_EQ(most_within(9s, "dhl"), 1);
  EXPECT_EQ(total("dispatcher_failed_calls_total"), 0);
}

TEST_F(Limited, ATwinsSuspensionSpoilsOnlyOneAdmission) {
  begin({{"ship/", "dhl", 2}});
  start("ship/1", {.work = 1s, .limit = "dhl"});
  cluster.run_for(1500ms);
  append({.tag = "ship/1", .data = R"({"limit":"dhl"})", .id = "workflow/suspend/1"});
  EXPECT_TRUE(await_end("ship/1"));
  EXPECT_EQ(admissions["dhl"].size(), 2);
}

TEST_F(Limited, WorkflowsThatFailOrEndFreeTheirPlaces) {
  begin({{"ship/", "dhl", 1}});
  fate = [&](const std::string& id) {
    return id == "ship/ill" && calls[id].size() > 1 ? Fate::kFails : Fate::kRuns;
  };
  start("ship/ill", {.limit = "dhl"});
  start_many("ship/", 10, {.work = 500ms, .limit = "dhl"});
  cluster.run_for(700ms);
  for (const char* id : {"ship/7", "ship/8"}) EXPECT_TRUE(*cancel(id, true));
  erase("ship/9");
  EXPECT_TRUE(await_ends(7));
  cluster.run_for(60s);
  EXPECT_LT(calls["ship/ill"].size(), 14) << "its backoff doesn't grow";
  EXPECT_EQ(most_admitted["dhl"], 1);
}

}  // namespace
}  // namespace metalog::sim
