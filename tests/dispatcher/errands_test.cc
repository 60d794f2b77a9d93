// A function is called as long as some dispatcher can connect to it, and no partition moves for that.
#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

using testing::Each;
using testing::Pair;
using testing::SizeIs;

// With one seat, the dispatcher that reaches the function stands by.
class CutOffFromAFunction : public Undispatched, public testing::WithParamInterface<size_t> {
 protected:
  CutOffFromAFunction() {
    options.most_seats = GetParam();
    options.functions[0].timeout = 1h;
    options.functions.push_back({.prefix = "pay/", .concurrency = 8, .timeout = 2s});
    limits = {{"ship/", "dhl", 2}};
    boot_all();
    cluster.run_for(10s);
    dispatchers[0].unreachable = {"ship/"};
    start_many("ship/", 20);
  }

  bool end_in_place(size_t count) {
    for (int tenths = 0; tenths < 300 && ended.size() < count; ++tenths, cluster.run_for(100ms))
      EXPECT_EQ(dispatchers[0].metric("dispatcher_partitions"), 4 / GetParam());
    return ended.size() == count;
  }
};

INSTANTIATE_TEST_SUITE_P(Seats, CutOffFromAFunction, testing::Values(1, 2));

TEST_P(CutOffFromAFunction, AnotherMakesTheCallsUntilItReachesThat) {
  EXPECT_TRUE(end_in_place(20));
  cluster.run_for(1min);
  start_many("ship/later/", 20);
  EXPECT_TRUE(await_ends(40, 1s));
  dispatchers[0].unreachable.clear();
  cluster.run_for(10s);
  const SeqNum tail = cluster.state().tail();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.state().tail(), tail);
  dispatchers[1].stop();
  start_many("ship/last/", 20);
  EXPECT_TRUE(await_ends(60, 2s));
}

TEST_P(CutOffFromAFunction, ACallKeepsItsTraceInAnErrand) {
  const std::string trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
  before_call = [&](const dispatcher::Call& call) {
    EXPECT_EQ(call.traceparent, call.id.starts_with("ship/traced/") ? trace : "");
  };
  start_many("ship/traced/", 8, {.traits = {.traceparent = trace}});
  EXPECT_TRUE(end_in_place(28));
}

TEST_P(CutOffFromAFunction, NobodyStepsDownForOneThatIsDown) {
  dispatchers[1].unreachable = {"ship/"};
  for (int seconds = 0; seconds < 60; ++seconds, cluster.run_for(1s)) {
    EXPECT_GT(dispatchers[0].metric("dispatcher_partitions"), 0);
    if (seconds == 15) dispatchers[0].unreachable = dispatchers[1].unreachable = {};
  }
  EXPECT_EQ(ended.size(), 20);
}

TEST_P(CutOffFromAFunction, TwoThatEachMissAnotherCallEachWorkflowOnce) {
  dispatchers[1].unreachable = {"pay/"};
  start_many("pay/", 20, {.work = 1s});
  EXPECT_TRUE(end_in_place(40));
  EXPECT_FALSE(end_in_place(41));
  EXPECT_THAT(calls, Each(Pair(testing::_, SizeIs(1))));
}

TEST_P(CutOffFromAFunction, OneThatIsDownForAllChangesNothing) {
  for (DispatcherProcess& process : dispatchers) process.unreachable.insert("pay/");
  start("pay/1");
  EXPECT_TRUE(end_in_place(20));
}

TEST_P(CutOffFromAFunction, LimitsHoldThroughTheRunnersRestart) {
  ASSERT_TRUE(end_in_place(20));
  fate = [&](const std::string& id) {
    if (calls[id].size() == 2) claim_limited_step(id);
    return Fate::kRuns;
  };
  start_many("ship/limited/", 8, {.work = 5s, .limit = "dhl"});
  cluster.run_for(6s);
  dispatchers[1].crash();
  dispatchers[1].boot();
  cluster.run_for(3500ms);
  EXPECT_THAT(admissions["dhl"], SizeIs(2));
  EXPECT_TRUE(end_in_place(28));
  EXPECT_EQ(most_admitted["dhl"], 2);
}

TEST_P(CutOffFromAFunction, CallsThatDieWithTheirRunnerAreSoonMadeAgain) {
  ASSERT_TRUE(end_in_place(20));
  fate = [&](const std::string& /*id*/) { return Fate::kHangs; };
  start_many("ship/hung/", 8);
  cluster.run_for(1min);
  EXPECT_THAT(calls, Each(Pair(testing::_, SizeIs(1))));
  fate = [&](const std::string& /*id*/) { return Fate::kRuns; };
  dispatchers[1].crash();
  trim_all();
  dispatchers[1].boot();
  EXPECT_TRUE(await_ends(28));
}

TEST_P(CutOffFromAFunction, PlacesThatWentToADeadRunnerAreSoonFree) {
  ASSERT_TRUE(end_in_place(20));
  fate = [&](const std::string& id) { return calls[id].size() == 2 ? Fate::kHangs : Fate::kRuns; };
  start_many("ship/limited/", 8, {.limit = "dhl"});
  cluster.run_for(1s);
  fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  dispatchers[1].crash();
  dispatchers[1].boot();
  EXPECT_TRUE(await_ends(28, 20s));
  // The calls may yet reach a run, which must not use those places.
  int64_t revoked = 0;
  for (int i = 0; i < 8; ++i) {
    revoked += std::ranges::count_if(history(text("ship/limited/", i)), [](const auto& it) {
      return it.id.starts_with(dispatcher::kRevokedPrefix);
    });
  }
  EXPECT_GE(revoked, 2);
}

TEST_P(CutOffFromAFunction, ARunnerThatWakesMakesNoOldCall) {
  ASSERT_TRUE(end_in_place(20));
  dispatchers[1].host().pause();
  start_many("ship/late/", 8, {.work = 10s});
  cluster.run_for(1s);
  dispatchers[0].crash();
  cluster.run_for(5s);
  dispatchers[1].host().resume();
  EXPECT_TRUE(await_ends(28, 1min));
  EXPECT_THAT(calls, Each(Pair(testing::_, SizeIs(1))));
}

TEST_P(CutOffFromAFunction, OnlyTheHistoryGetsAFailuresBody) {
  fate = [&](const std::string& /*id*/) { return Fate::kFails; };
  error = [] { return "HTTP 500: Park Row is unknown"; };
  cluster.run_for(30s);
  for (int i = 0; i < 20; ++i)
    EXPECT_THAT(failures_of(text("ship/", i)).back(), testing::HasSubstr("Park Row"));
  const auto page = await<client::Page>([](WireLog& log, auto done) { log.read({.limit = 100'000}, done); });
  ASSERT_FALSE(page->more);
  for (const client::Record& record : *page)
    EXPECT_TRUE(record.tag.starts_with("ship/") || record.data.find("Park Row") == Bytes::npos);
}

}  // namespace
}  // namespace metalog::sim
