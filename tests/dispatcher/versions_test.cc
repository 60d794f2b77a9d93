// A workflow stays with the version of its function that began it, whatever becomes of the dispatchers.
#include "dispatcher/stories.h"
#include "server/workflows/roster/version_changes.h"

namespace metalog::sim {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Pair;
using testing::SizeIs;

class Versioned : public Undispatched {
 protected:
  Versioned() : Undispatched(3) {
    file_.defaults = file_.functions.front();
    options.least_unsaved_bytes = 1000;
    may_drop_callers = may_drop_senders = true;
    before_call = [this](const dispatcher::Call& call) {
      std::vector<std::string>& seen = versions[std::string(call.id)];
      if (seen.empty() || seen.back() != call.function->version) seen.push_back(call.function->version);
    };
    boot_all();
    await_seats();
  }

  void deploy(const std::string& version, std::optional<uint32_t> share = {}) {
    ASSERT_FALSE(register_version(file_, registry_, "ship/", version, {"http://shop/" + version}, share));
    options.functions = functions_in_force(file_, registry_);
    for (DispatcherProcess& process : dispatchers) process.take_functions();
  }
  void move(const std::string& id, Bytes version) {
    const uint64_t upto = cluster.state().tail().value;
    EXPECT_TRUE(*await<bool>([&](WireLog& log, auto done) {
      dispatcher::move_workflow(log, {id, {}, upto}, version, done);
    }));
  }
  size_t count_with(Bytes version) const {
    return std::ranges::count_if(versions, [&](const auto& it) { return it.second.back() == version; });
  }

  std::map<std::string, std::vector<std::string>>
      versions;  // Those that have served each workflow, in order.

 private:
  dispatcher::Options file_ = options;
  dispatcher::Registry registry_;
};

TEST_F(Versioned, SeventyKeepTheirWorkflowsThroughTrimsAndRestarts) {
  start_many("ship/old/", 5, {.signals = 1});
  ASSERT_TRUE(await_waiting(5));
  for (size_t release = 1; release <= 70; ++release) {
    deploy(text(release));
    start(text("ship/", release), {.signals = 1});
    ASSERT_TRUE(await_waiting(5 + release));
  }
  trim_all();
  restart_all();
  signal_many("ship/old/", 5);
  for (size_t release = 1; release <= 70; ++release) signal(text("ship/", release));
  ASSERT_TRUE(await_ends(75));
  EXPECT_THAT(versions["ship/old/4"], ElementsAre(""));
  for (size_t release = 1; release <= 70; ++release)
    EXPECT_THAT(versions[text("ship/", release)], ElementsAre(text(release)));
}

TEST_F(Versioned, ASavedTableHasTheTracesToo) {
  const std::string trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
  before_call = [&](const dispatcher::Call& call) { EXPECT_EQ(call.traceparent, trace); };
  start_many("ship/", 40, {.signals = 1, .traits = {.traceparent = trace}});
  ASSERT_TRUE(await_waiting(40));
  trim_all();
  restart_all();
  signal_many("ship/", 40);
  EXPECT_TRUE(await_ends(40));
}

TEST_F(Versioned, AVersionIsInTheHistoryBeforeTheFirstCall) {
  deploy("1");
  fate = [](const std::string& /*id*/) { return Fate::kHangs; };
  start("ship/a");
  cluster.run_until("it is called", [&] { return calls.contains("ship/a"); });
  deploy("2");
  fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  restart_all();
  EXPECT_TRUE(await_end("ship/a"));
  EXPECT_THAT(versions["ship/a"], ElementsAre("1"));
}

TEST_F(Versioned, AShareGoesByTheIdAndKeepsItsIdsAsItGrows) {
  deploy("1");
  deploy("2", 10);
  const dispatcher::Routing tenth(options.functions);
  start_many("ship/", 300);
  ASSERT_TRUE(await_ends(300));
  EXPECT_NEAR(count_with("2"), 30, 15);
  deploy("2", 50);
  const dispatcher::Routing half(options.functions);
  for (const auto& [id, seen] : versions) {
    EXPECT_THAT(seen, ElementsAre(tenth.draw(id)));
    EXPECT_TRUE(tenth.draw(id) != "2" || half.draw(id) == "2");
  }
}

TEST_F(Versioned, AMoveTakesWorkflowsOutOfADeadVersionsQueue) {
  deploy("1");
  fate = [&](const std::string& id) { return versions[id].back() == "1" ? Fate::kRefused : Fate::kRuns; };
  start_many("ship/", 40);
  cluster.run_for(20s);
  deploy("2");
  for (size_t i = 0; i < 40; ++i) move(text("ship/", i), "2");
  EXPECT_TRUE(await_ends(40, 2s));
  cluster.run_for(1s);
  EXPECT_EQ(find({.state = "ended", .version = "2"}).size(), 40);
}

TEST_F(Versioned, ASuspensionCorrectsTheTable) {
  deploy("1");
  start("ship/a", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  deploy("2");
  append({.tag = "ship/a", .data = R"({"until":0,"version":"2"})", .id = "workflow/suspend/1"});
  cluster.run_for(1s);
  EXPECT_THAT(versions["ship/a"], ElementsAre("1", "2"));
}

TEST_F(Versioned, AnErrandGoesToTheWorkflowsVersion) {
  deploy("1");
  start_many("ship/", 20, {.signals = 1});
  ASSERT_TRUE(await_waiting(20));
  deploy("2");
  dispatchers[0].unreachable = {"ship/"};
  signal_many("ship/", 20);
  EXPECT_TRUE(await_ends(20, 60s));
  EXPECT_EQ(count_with("1"), 20);
}

TEST_F(Versioned, NoWorkflowMeetsTwoWhileDeploysSignalsAndCrashesOverlap) {
  deploy("0");
  Random random(7);
  limits = {{"ship/", "dhl", 20}};
  for (size_t count = 0; count < 400; ++count, cluster.run_for(20ms)) {
    if (count % 20 == 0) deploy(text(1 + count / 40), count % 40 == 0 ? 30 : 100);
    if (random.chance(0.02)) dispatchers[random.below(3)].crash();
    if (random.chance(0.05)) boot_all();
    start(text("ship/", count), {.signals = 1, .limit = count % 3 == 0 ? "dhl" : ""});
    cluster.world().scheduler().after(random.between(0s, 1s) * random.below(2),
                                      [=, this] { signal(text("ship/", count)); });
  }
  boot_all();
  ASSERT_TRUE(await_ends(400, 60s));
  EXPECT_THAT(versions, Each(Pair(testing::_, SizeIs(1))));
}

}  // namespace
}  // namespace metalog::sim
