// What a run did never depends on a gateway's answer.
#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = dispatcher::Answer::Kind;
using Source = dispatcher::Answer::Source;

class Gateway : public Undispatched {
 protected:
  using Undispatched::Undispatched;

  void SetUp() override {
    options.functions[0] = {.prefix = "ship/", .concurrency = 64, .timeout = 5min};
    limits = {{"ship/", "dhl", 2}};
    boot_all();
    await_seats();
    cluster.run_for(10s);  // The search at their start revokes places too.
  }
  // Gives the seconds until so many have ended.
  double time_ends(size_t count) {
    const Time began = now();
    EXPECT_TRUE(await_ends(count, 10min));
    return (now() - began) / 1.0s;
  }
  size_t count_records(const std::string& id, Bytes prefix) {
    return std::ranges::count_if(history(id), [&](const auto& it) { return it.id.starts_with(prefix); });
  }
};

// By how the gateway gives calls up, and whether workflows drop their steps.
class GivingUp : public Gateway, public testing::WithParamInterface<std::tuple<Kind, Source, bool>> {};

TEST_P(GivingUp, APlaceIsFreeOnceItsFunctionHasEndedAndNoSooner) {
  const auto [kind, source, drops] = GetParam();
  gateways_answer = {.kind = kind, .error = "HTTP 503", .source = source};
  fate = [](const std::string& /*id*/) { return Fate::kIsGivenUp; };
  std::vector<Time> steps;
  on_step = [&](const std::string& /*id*/) { steps.push_back(now()); };
  start_many("ship/", 6, {.limit = "dhl", .step = 6s, .drops = drops});
  EXPECT_LT(time_ends(6), 22);
  ASSERT_EQ(steps.size(), 6);
  for (size_t i = 2; i < steps.size(); ++i) EXPECT_GE(steps[i] - steps[i - 2], 6s);
  EXPECT_EQ(total("dispatcher_failed_calls_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Answers, GivingUp,
                         testing::Values(std::tuple(Kind::kRefused, Source::kUnmarked, false),
                                         std::tuple(Kind::kDone, Source::kUnmarked, true),
                                         std::tuple(Kind::kFailed, Source::kUnmarked, true),
                                         std::tuple(Kind::kFailed, Source::kBreak, false)));

TEST_F(Gateway, ACallThatBeginsLateHasLostItsPlaceAndALaterOneGetsMoreTime) {
  fate = [](const std::string& /*id*/) { return Fate::kIsGivenUp; };
  std::vector<Time> steps;
  on_step = [&](const std::string& /*id*/) { steps.push_back(now()); };
  start_many("ship/", 6, {.work = 10s, .limit = "dhl", .step = 6s});
  EXPECT_LT(time_ends(6), 120);
  for (size_t i = 2; i < steps.size(); ++i) EXPECT_GE(steps[i] - steps[i - 2], 6s);
}

TEST_F(Gateway, ARefusedCallsPlaceIsRevokedAndSoonUsedAgain) {
  for (const Fate refusal : {Fate::kRefused, Fate::kMeetsAnError}) {
    fate = [=, this](const std::string& id) { return calls[id].size() == 2 ? refusal : Fate::kRuns; };
    const std::string id = text("ship/", static_cast<int>(refusal));
    start(id, {.limit = "dhl", .step = 1ms});
    EXPECT_TRUE(await_end(id, 500ms));
    EXPECT_EQ(count_records(id, dispatcher::kRevokedPrefix), 1);
    EXPECT_THAT(failures_of(id), IsEmpty());
  }
}

TEST_F(Gateway, APlatformThatThrottlesWithAnyErrorFailsNoWorkflow) {
  std::deque<Time> ends;
  fate = [&](const std::string& /*id*/) {
    while (!ends.empty() && ends.front() <= now()) ends.pop_front();
    if (ends.size() == 10) return Fate::kMeetsAnError;
    ends.push_back(now() + 200ms);
    return Fate::kRuns;
  };
  start_many("ship/", 1000, {.work = 200ms});
  EXPECT_LT(time_ends(1000), 25);
  EXPECT_LT(total("dispatcher_failed_calls_total"), 10);
}

TEST_F(Gateway, AWorkflowThatLosesEveryRaceForAFullPlatformBacksOffWithNoLeap) {
  fate = [&](const std::string& id) {
    return calls[id].size() <= (id == "ship/unlucky" ? 13 : 1) ? Fate::kMeetsAnError : Fate::kRuns;
  };
  start("ship/unlucky");
  for (size_t i = 0; i < 200; ++i) {
    start(text("ship/", i));
    cluster.run_for(100ms);
  }
  EXPECT_EQ(failures_of("ship/unlucky").size(), 1);
  EXPECT_TRUE(await_end("ship/unlucky", 5s));
}

// Its own dispatcher has no other retry whose success could show that the platform is only full.
TEST_F(Gateway, AWorkflowThatLosesItsRacesToAnotherDispatchersRetriesHasNotFailed) {
  std::array<std::vector<std::string>, 2> ids;  // By their dispatcher.
  for (size_t i = 0; i < 20; ++i) {
    const double before = dispatchers[0].metric("dispatcher_calls_total");
    start(text("ship/", i), {.signals = 1000});
    ASSERT_TRUE(await_waiting(i + 1));
    ids.at(dispatchers[0].metric("dispatcher_calls_total") > before ? 0 : 1).push_back(text("ship/", i));
  }
  ASSERT_THAT(ids, testing::Each(testing::Not(IsEmpty())));
  const std::string& unlucky = ids[0][0];
  fate = [&](const std::string& id) {
    return id == unlucky || calls[id].size() % 4 == 0 ? Fate::kMeetsAnError : Fate::kRuns;
  };
  const auto keep_busy = [&](Duration length) {
    for (const Time end = now() + length; now() < end; cluster.run_for(100ms)) signal(ids[1][0]);
  };
  keep_busy(2s);
  signal(unlucky);
  keep_busy(8s);
  EXPECT_THAT(failures_of(unlucky), IsEmpty());
  keep_busy(12s);
  EXPECT_THAT(failures_of(unlucky), testing::Not(IsEmpty()));
}

TEST_F(Gateway, ADeadInstanceBehindABalancerSlowsTheOthersLittle) {
  Random random(1);
  fate = [&](const std::string& /*id*/) { return random.below(3) == 0 ? Fate::kMeetsAnError : Fate::kRuns; };
  start_many("ship/", 3000, {.work = 200ms});
  EXPECT_LT(time_ends(2900), 20);
}

// By what else the function does meanwhile.
enum class Load { kNone, kLongCalls, kSignals };
class Crashing : public Gateway, public testing::WithParamInterface<Load> {};

TEST_P(Crashing, WorkflowsThatAlwaysMeetAnErrorDoNotHoldUpLaterOnes) {
  gateways_answer.error = "HTTP 502";
  fate = [](const std::string& id) { return id.starts_with("ship/ill") ? Fate::kMeetsAnError : Fate::kRuns; };
  if (GetParam() == Load::kLongCalls) start_many("ship/busy/", 8, {.work = 4min});
  if (GetParam() == Load::kSignals) start_many("ship/busy/", 8, {.signals = 1000, .work = 20ms});
  cluster.run_for(1s);
  start_many("ship/ill/", 600);
  await_acknowledgements();
  start_many("ship/well/", 8);
  const Time began = now();
  for (; ended.size() < 8 && now() < began + 60s; cluster.run_for(1s)) {
    if (GetParam() == Load::kSignals) signal_many("ship/busy/", 8);
  }
  EXPECT_LT((now() - began) / 1.0s, 10);
}

INSTANTIATE_TEST_SUITE_P(Loads, Crashing, testing::Values(Load::kNone, Load::kLongCalls, Load::kSignals));

TEST_F(Gateway, AnErrorThatLastsIsShown) {
  gateways_answer.error = "HTTP 404: no such route";
  fate = [](const std::string& id) {
    return id.starts_with("ship/well") ? Fate::kRuns : Fate::kMeetsAnError;
  };
  start("ship/alone");
  cluster.run_for(4s);
  EXPECT_THAT(failures_of("ship/alone"), Contains(HasSubstr("no such route")));
  start("ship/among others");
  for (int i = 0; i < 300; ++i, cluster.run_for(100ms)) start(text("ship/well/", i));
  EXPECT_THAT(failures_of("ship/among others"), Contains(HasSubstr("no such route")));
  EXPECT_LT(calls["ship/among others"].size(), 16);
  EXPECT_TRUE(await_ends(300, 1s));
}

TEST_F(Gateway, ARunThatItCutsOffHasFailedWhateverItSays) {
  gateways_answer = {.kind = Kind::kRefused, .error = "HTTP 503", .source = Source::kUnmarked};
  gateways_patience = 100ms;
  fate = [&](const std::string& id) {
    if (calls[id].size() > 1) return Fate::kRuns;
    claim_limited_step(id);
    return Fate::kIsGivenUp;
  };
  start("ship/1", {.work = 1s});
  cluster.run_for(500ms);
  EXPECT_THAT(failures_of("ship/1"), Contains(HasSubstr("HTTP 503")));
  EXPECT_EQ(total("dispatcher_refused_calls_total"), 0);
}

TEST_F(Gateway, AnOldHandlersErrorsAreShownAtOnceAndItsSuccessFreesADroppedPlace) {
  has_old_handler = true;
  fate = [&](const std::string& id) {
    if (calls[id].size() == 2 && id.starts_with("ship/limited")) {
      log().append_one({.tag = id, .data = R"({"step":"step/dropped","run":"1"})", .id = "call/k/1"},
                       [](const auto& /*reply*/) {});
    }
    return id.starts_with("ship/ill") ? Fate::kFails : Fate::kRuns;
  };
  start_many("ship/limited/", 20, {.work = 50ms, .limit = "dhl"});
  EXPECT_TRUE(await_ends(20, 3s));
  start_many("ship/ill/", 100);
  start_many("ship/well/", 100);
  EXPECT_TRUE(await_ends(120, 1s));
  cluster.run_for(1s);
  EXPECT_THAT(failures_of("ship/ill/99"), Contains(HasSubstr("out of paper")));
}

TEST_F(Gateway, ThatRewritesReportsLeavesASuspectAnotherWayToSaySo) {
  bool asks_for_report = true;
  fate = [&](const std::string& /*id*/) {
    return asks_for_report ? Fate::kAnswersWithoutRunning : Fate::kRunsOnlyAlone;
  };
  before_call = [&](const dispatcher::Call& call) { asks_for_report = call.asks_for_report; };
  start("ship/1");
  EXPECT_TRUE(await_end("ship/1"));
}

TEST_F(Gateway, ACallThatMeetsOldCodeIsSoonRepeated) {
  Random random(1);
  fate = [&](const std::string& /*id*/) { return random.below(10) == 0 ? Fate::kRuns : Fate::kMeetsOldCode; };
  start_many("ship/", 50);
  EXPECT_LT(time_ends(50), 2);
}

TEST_F(Gateway, WorkflowsThatNoCodeFitsShowThatAndGetFewCalls) {
  fate = [](const std::string& /*id*/) { return Fate::kMeetsOldCode; };
  start_many("ship/", 200);
  cluster.run_for(20s);
  EXPECT_THAT(failures_of("ship/199"), Contains(HasSubstr("HistoryMismatch")));
  EXPECT_LT(total("dispatcher_calls_total"), 13'000);
}

TEST_F(Gateway, AFunctionThatHasGoneLeavesNoBid) {
  start("ship/1", {.work = 2s});
  cluster.run_for(1s);
  options.functions[0].prefix = "pay/";
  for (DispatcherProcess& process : dispatchers) process.take_functions();
  ASSERT_TRUE(await_end("ship/1"));
  start("pay/1", {.work = 5s});
  cluster.run_for(3s);
  const auto beat = await<client::Page>(
      [](WireLog& log, auto done) { log.read(client::Read::latest(dispatcher::kRosterTag), done); });
  EXPECT_THAT(std::string(beat->first()->data), testing::Not(HasSubstr("ship/")));
}

// Its dispatcher reaches the function only through another.
class GatewayOfAnErrand : public Gateway, public testing::WithParamInterface<ClusterVersion> {
 protected:
  GatewayOfAnErrand() : Gateway(2, {"any", GetParam()}) { dispatchers[0].unreachable = {"ship/"}; }
};

TEST_P(GatewayOfAnErrand, FreesNoPlace) {
  fate = [](const std::string& /*id*/) { return Fate::kIsGivenUp; };
  std::vector<Time> steps;
  on_step = [&](const std::string& /*id*/) { steps.push_back(now()); };
  start_many("ship/", 12, {.limit = "dhl", .step = 6s, .drops = true});
  EXPECT_LT(time_ends(12), 60);
  for (size_t i = 2; i < steps.size(); ++i) EXPECT_GE(steps[i] - steps[i - 2], 6s);
}

INSTANTIATE_TEST_SUITE_P(Versions, GatewayOfAnErrand,
                         testing::Values(kSecondClusterVersion, kThirdClusterVersion));

}  // namespace
}  // namespace metalog::sim
