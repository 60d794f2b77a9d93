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
      urls[std::string(call.id)].insert(call.function->url);
      std::vector<std::string>& seen = versions[std::string(call.id)];
      if (seen.empty() || seen.back() != call.function->version) seen.push_back(call.function->version);
    };
    boot_all();
    await_seats();
  }

  void deploy(const std::string& version, std::optional<uint32_t> share = {},
              const std::string& prefix = "ship/") {
    ASSERT_FALSE(
        register_version(file_, registry_, prefix, version, {"http://shop/" + prefix + version}, share));
    announce();
  }
  std::optional<client::Error> remove(const std::string& version, const std::string& prefix = "ship/") {
    dispatcher::Registry changed = registry_;
    if (const auto refusal = remove_version(file_, changed, prefix, version)) return refusal;
    registry_ = changed;
    announce();
    return std::nullopt;
  }
  void announce() {
    options.functions = functions_in_force(file_, registry_);
    for (DispatcherProcess& process : dispatchers) process.take_functions();
  }
  // As a run does that was told to hand its next round to this version.
  void checkpoint(const std::string& id, const std::string& version) {
    append({.tag = id,
            .data = text(R"({"workflow_format":5,"round":1,"version":")", version, R"("})"),
            .id = "checkpoint"});
    append({.tag = id,
            .data = text(R"({"until":0,"between_rounds":true,"version":")", version, R"("})"),
            .id = "workflow/suspend/0"});
    cluster.run_for(1s);
  }
  // The copy of a workflow of version 1, with a step that has succeeded and these keys.
  void restart_as(const std::string& id, Bytes keys = R"("step/a":"1")") {
    const std::string input = text(R"({"workflow_format":5,"version":"1","keys":{)", keys, "}}");
    const std::array<client::Batch::Entry, 4> entries{
        {{input, "input"},
         {R"({"nonce":"restart","version":"1"})", dispatcher::kStartId},
         {"{}", "step/a"},
         {R"({"of":"ship/failed"})", dispatcher::kCopyId}}};
    EXPECT_TRUE(await<client::Appended>([&](WireLog& log, auto done) {
      log.append({.tag = id, .entries = entries, .hold = client::Hold::kHold}, done);
    }));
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
  std::map<std::string, std::set<std::string>> urls;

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

TEST_F(Versioned, ACheckpointTakesNoVersionThatWasRolledBackOrRemovedDuringItsRun) {
  deploy("1");
  start_many("ship/", 2, {.signals = 1});
  ASSERT_TRUE(await_waiting(2));
  deploy("2");
  deploy("1", 100);
  checkpoint("ship/0", "2");
  EXPECT_FALSE(remove("2"));
  checkpoint("ship/1", "2");
  signal_many("ship/", 2);
  EXPECT_TRUE(await_ends(2));
  EXPECT_THAT(versions, Each(Pair(testing::_, ElementsAre("1"))));
}

TEST_F(Versioned, ALateCallsSuspensionTakesNoMoveBack) {
  deploy("1");
  start("ship/a", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  deploy("2", 0);
  checkpoint("ship/a", "1");
  move("ship/a", "2");
  append({.tag = "ship/a",
          .data = R"({"until":0,"between_rounds":true,"version":"2"})",
          .id = "workflow/suspend/1"});
  signal("ship/a");
  EXPECT_TRUE(await_end("ship/a"));
  EXPECT_THAT(versions["ship/a"], ElementsAre("1", "2"));
}

TEST_F(Versioned, ACopyTakesTheNewVersionOnlyIfACheckVouchesForAllOfIt) {
  deploy("1");
  deploy("2");
  misfit = [](const dispatcher::Call& call) { return call.id == "ship/unfit" ? "it has lost a step" : ""; };
  restart_as("ship/fit");
  restart_as("ship/unfit");
  restart_as("ship/doubtful", R"("step/a":"1","step/later":"2")");
  ASSERT_TRUE(await_ends(3));
  EXPECT_THAT(versions,
              ElementsAre(Pair("ship/doubtful", ElementsAre("1")), Pair("ship/fit", ElementsAre("2")),
                          Pair("ship/unfit", ElementsAre("1"))));
}

TEST_F(Versioned, ACopyThatNoVersionFitsSaysSoUntilOneDoes) {
  deploy("1");
  deploy("2");
  EXPECT_FALSE(remove("1"));
  misfit = [](const dispatcher::Call& call) {
    return call.function->version == "2" ? "it has lost a step" : "";
  };
  restart_as("ship/a");
  cluster.run_for(20s);
  EXPECT_THAT(failures_of("ship/a"), testing::Contains(testing::HasSubstr("its version 1 is removed")));
  trim_all();
  restart_all();
  deploy("3");
  EXPECT_TRUE(await_end("ship/a", 70s));
  EXPECT_THAT(versions["ship/a"], ElementsAre("3"));
}

TEST_F(Versioned, ANamesakeUnderAnotherPrefixTakesNoWorkflow) {
  deploy("1");
  start("ship/express/old", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  deploy("1", 10, "ship/express/");
  signal("ship/express/old");
  start_many("ship/express/", 200);
  ASSERT_TRUE(await_ends(201));
  EXPECT_THAT(urls["ship/express/old"], ElementsAre("http://shop/ship/1"));
  const auto is_canarys = [](const auto& it) { return it.second.contains("http://shop/ship/express/1"); };
  EXPECT_NEAR(std::ranges::count_if(urls, is_canarys), 20, 12);

  deploy("1", 100, "ship/express/");
  start("ship/express/new", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  EXPECT_THAT(find({.version = "1"}), ElementsAre("ship/express/new"));
  EXPECT_FALSE(remove("1", "ship/express/"));
  signal("ship/express/new");
  EXPECT_FALSE(await_end("ship/express/new", 3s));
  deploy("1", {}, "ship/express/");
  EXPECT_TRUE(await_end("ship/express/new"));
  EXPECT_THAT(urls["ship/express/new"], ElementsAre("http://shop/ship/express/1"));
}

TEST_F(Versioned, AMoveStaysWithTheWorkflowsPrefix) {
  for (const char* prefix : {"ship/", "ship/express/"}) {
    deploy("1", {}, prefix);
    deploy("2", {}, prefix);
  }
  const dispatcher::Routing routing(options.functions);
  for (const dispatcher::Function& own : options.functions) {
    const Bytes version = routing.version_named("ship/express/a", "2", own.version);
    EXPECT_EQ(routing.function_for("ship/express/a", version)->url, "http://shop/" + own.prefix + "2");
  }
}

TEST_F(Versioned, OneThatIsRegisteredAgainGetsNewWorkflowsOnlyIfItIsAlone) {
  const auto drawn = [&] { return std::string(dispatcher::Routing(options.functions).draw("ship/a")); };
  deploy("1");
  deploy("2");
  EXPECT_FALSE(remove("1"));
  deploy("1");
  EXPECT_EQ(drawn(), "2");
  EXPECT_FALSE(remove("1"));
  EXPECT_FALSE(remove("2"));
  deploy("1");
  EXPECT_EQ(drawn(), "1");
}

TEST_F(Versioned, TheFunctionBehindACanaryStays) {
  deploy("1", {}, "bill/");
  deploy("2", 10, "bill/yearly/");
  EXPECT_TRUE(remove("1", "bill/"));
  deploy("2", 100, "bill/yearly/");
  EXPECT_FALSE(remove("1", "bill/"));
}

TEST_F(Versioned, StartsThatTakeTheirNotesIdsHoldUpNoWorkflow) {
  deploy("1");
  for (size_t count = 0; count < 300; ++count) {
    const std::string id = text("ship/", count);
    std::deque<std::string> ids;
    std::vector<client::Batch::Entry> entries{{"{}", "input"}, {R"({"nonce":"1"})", dispatcher::kStartId}};
    // The batch's last record has one of these numbers.
    for (uint64_t ahead = 12; ahead < 22; ++ahead)
      entries.push_back(
          {"{}", ids.emplace_back(text("workflow/version/", cluster.state().tail().value + ahead))});
    ASSERT_TRUE(await<client::Appended>([&](WireLog& log, auto done) {
      log.append({.tag = id, .entries = entries, .hold = client::Hold::kHold}, done);
    }));
  }
  start("ship/honest");
  EXPECT_TRUE(await_ends(301));
}

TEST_F(Versioned, ChecksThatHangHoldUpOnlyThoseOfTheirFunction) {
  file_.defaults.concurrency = 64;
  deploy("1", {}, "bill/");
  deploy("1", {}, "mail/");
  std::vector<std::string> verdicts;
  const auto check = [&](const char* id) {
    dispatchers[0].checks().check(id, "1", [&, id](const client::Reply<std::string>& reply) {
      verdicts.push_back(text(id, reply ? " fits" : " is refused"));
    });
    dispatchers[0].host().wake();
  };
  for (int count = 0; count < 9; ++count) check("bill/a");
  misfit = [](const dispatcher::Call& /*call*/) { return ""; };
  check("mail/a");
  cluster.run_for(100ms);
  EXPECT_THAT(verdicts, ElementsAre("bill/a is refused", "mail/a fits"));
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
