// Lists of workflows, and what is shown of one.
#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

using dispatcher::Summary;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using testing::UnorderedElementsAre;

constexpr const char* kFailure = R"({"error":"declined","step":"charge"})";

class Finding : public Undispatched {
 protected:
  using Undispatched::Undispatched;

  void begin() {
    boot_all();
    await_seats();
  }
  void run_to_end(const std::string& id, const Plan& plan) {
    start(id, plan);
    ASSERT_TRUE(await_end(id));
    cluster.run_for(20ms);
  }
  Summary summary_of(const char* id) {
    return *await<Summary>(
        [&](WireLog& log, auto done) { read_summary(log, id, dispatcher::Detail::kFull, done); });
  }

  const dispatcher::Traits acme{.labels = {{"customer", "acme"}, {"carrier", "dhl"}}};
};

TEST_F(Finding, UnfinishedOnesAreFoundByStateLabelAndIdleTimeAlsoInSavedTables) {
  options.save_within = 1s;
  begin();
  fate = [](const std::string& id) { return id == "ship/stuck" ? Fate::kFails : Fate::kRuns; };
  start("ship/stuck", {.traits = acme});
  start("ship/old", {.signals = 2, .traits = {.labels = {{"customer", "acme"}}}});
  start("ship/busy", {.signals = 200, .traits = acme});
  cluster.run_for(10s);
  trim_all();
  start_many("ship/new/", 7, {.signals = 1});
  for (int i = 0; i < 100; ++i) signal("ship/busy");
  cluster.run_for(10s);
  const uint64_t between_ms = history("ship/new/0").front().time_ms - 5000;

  EXPECT_THAT(find({.limit = 3}), SizeIs(10));
  EXPECT_THAT(find({.state = "retrying"}), ElementsAre("ship/stuck"));
  EXPECT_THAT(find({.labels = acme.labels}), ElementsAre("ship/busy", "ship/stuck"));
  EXPECT_THAT(find({.idle_since_ms = between_ms}), ElementsAre("ship/old", "ship/stuck"));
  EXPECT_THAT(find({.prefix = "ship/", .readable = {"ship/o", "x"}}), ElementsAre("ship/old"));
  erase("ship/old");
  EXPECT_TRUE(*cancel("ship/busy", true));
  EXPECT_THAT(find({.labels = {{"customer", "acme"}}}), ElementsAre("ship/stuck"));
}

TEST_F(Finding, AStepThatOnlyFailsAndPausesLeavesItsWorkflowIdle) {
  start_many("ship/", 3);
  await_acknowledgements();
  const uint64_t began_ms = history("ship/0").front().time_ms;
  const auto add = [&](const char* id, Bytes kind, Bytes data) {
    append({.tag = id, .data = data, .id = text(kind, cluster.state().tail().value)});
  };
  for (int count = 0; count < 3; ++count) {
    cluster.run_for(10s);
    add("ship/1", dispatcher::kSuspendPrefix, R"({"step":"step/a","limit":"dhl"})");
    for (const char* id : {"ship/0", "ship/1", "ship/2"}) {
      add(id, dispatcher::kClaimPrefix, R"({"step":"step/a","run":"1"})");
      add(id, dispatcher::kSuspendPrefix, R"({"until":1,"step":"step/a","failure":{"error":"down"}})");
    }
  }
  add("ship/1", dispatcher::kSuspendPrefix, R"({"step":"step/a","limit":"dhl"})");
  add("ship/2", dispatcher::kSuspendPrefix, R"({"step":"step/b","limit":"dhl"})");
  EXPECT_THAT(find({.idle_since_ms = began_ms + 15'000}), ElementsAre("ship/0", "ship/1"));
}

TEST_F(Finding, AWorkflowThatGetsOnBetweenPausesIsNotIdle) {
  start_many("ship/", 4);
  await_acknowledgements();
  const uint64_t began_ms = history("ship/0").front().time_ms;
  const std::vector<std::pair<const char*, Bytes>> done{
      {"ship/0", "pause/"}, {"ship/1", "step/"}, {"ship/2", "sleep/"}, {"ship/3", "deadline/"}};
  for (int count = 0; count < 3; ++count) {
    cluster.run_for(10s);
    for (const auto& [id, kind] : done) {
      append({.tag = id, .data = "{}", .id = text(kind, count)});
      append({.tag = id,
              .data = R"({"until":1,"step":"step/a","failure":{"error":"down"}})",
              .id = text(dispatcher::kSuspendPrefix, count)});
    }
  }
  EXPECT_THAT(find({.idle_since_ms = began_ms + 25'000}), ElementsAre("ship/0"));
}

TEST_F(Finding, ThoseWhoseNotesWereTrimmedAreFoundBeforeDuringAndAfterADispatchersCensus) {
  start_many("ship/", 9, {.signals = 1, .traits = acme});
  await_acknowledgements();
  EXPECT_THAT(find({.limit = 2}), SizeIs(9));
  start_many("ship/later/", 3, {.signals = 1, .traits = acme});
  await_acknowledgements();
  trim_all();
  EXPECT_THAT(find({.state = "running", .limit = 2}), SizeIs(12));
  boot_all();
  for (int i = 0; i < 30; ++i, cluster.run_for(50ms))
    ASSERT_THAT(find({.labels = acme.labels, .limit = 5}), SizeIs(12));
}

TEST_F(Finding, ADatedSearchNeverSkipsOneWhoseStartIsTrimmed) {
  start("ship/old", {.signals = 1});
  await_acknowledgements();
  const uint64_t before_trim = cluster.state().tail().value;
  append({.tag = "other", .id = "1"});
  trim_all();
  const uint64_t after_trim = cluster.state().tail().value;
  start("ship/new", {.signals = 1});
  append({.tag = "ship/old", .data = R"({"round":1,"started":true})", .id = "checkpoint"});
  const client::Release first_round{.tag = "ship/old", .before = history("ship/old").back().seq};
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.release(first_round, done); }));
  EXPECT_THAT(find({.upto = after_trim}), ElementsAre("ship/old"));
  begin();
  cluster.run_for(3s);
  EXPECT_THAT(find({.upto = after_trim}), ElementsAre("ship/old")) << "in a census's table";
  trim_all();
  EXPECT_THAT(find({.upto = before_trim}), ElementsAre("ship/old is unreached"));
}

class SelfRun : public Finding {
 protected:
  void begin_own(const char* id) {
    append({.tag = id, .data = R"({"value":1})", .id = "input", .hold = client::Hold::kHold});
    append({.tag = id, .data = "{}", .id = dispatcher::kSelfRunId});
  }
};

TEST_F(SelfRun, AreListedThroughTrimsAndTakeoversAndNeverCalled) {
  options.save_within = 1s;
  begin_own("ship/1");
  EXPECT_THAT(find({}), SizeIs(1));
  begin_own("ship/2");
  trim_all();
  EXPECT_THAT(find({}), SizeIs(2));
  begin();
  begin_own("ship/3");
  signal("ship/3");
  EXPECT_TRUE(*cancel("ship/2", false));
  cluster.run_for(4s);
  trim_all();
  restart_all();
  cluster.run_for(4s);
  EXPECT_THAT(find({.state = "running"}), SizeIs(3));
  EXPECT_THAT(find({.wants_self_run = false}), IsEmpty());
  EXPECT_THAT(calls, IsEmpty());
  EXPECT_THAT(list(), SizeIs(3)) << "in the saved tables";
}

TEST_F(SelfRun, LeaveTheTablesHoweverTheyEndAndGetNoResultFromTheCluster) {
  begin();
  for (const char* id : {"ship/done", "ship/erased", "ship/released", "ship/adopted"}) begin_own(id);
  const uint64_t date = cluster.state().tail().value;
  append({.tag = "ship/done", .data = "{}", .id = "result", .hold = client::Hold::kEndWorkflow});
  erase("ship/erased");
  release("ship/released");
  start("ship/adopted", {.signals = 1});
  ASSERT_TRUE(await_waiting(1));
  trim_all();
  const uint64_t trimmed = cluster.state().tail().value;
  cluster.run_for(5s);
  EXPECT_THAT(find({.upto = date}), ElementsAre("ship/adopted"));
  const auto later =
      await<client::Page>([&](WireLog& log, auto done) { log.read({.after = trimmed}, done); });
  for (const client::Record& record : *later) EXPECT_NE(record.id, "result");
  cluster.run_for(options.save_within);
  EXPECT_THAT(list(), ElementsAre(Pair("ship/adopted", "waiting")));
}

TEST_F(SelfRun, OfEarlierSdksAreListedWithoutTheirNote) {
  const auto hold = [&](const char* tag, const char* id, const char* data) {
    append({.tag = tag, .data = data, .id = id, .hold = client::Hold::kHold});
  };
  begin();
  cluster.run_for(5s);
  hold("ship/1", "input", R"({"workflow_format":2})");
  hold("ship/2", "signal/go/1", "{}");
  hold("ship/plain", "input", R"({"value":2})");
  EXPECT_THAT(find({}), ElementsAre("ship/1"));
  hold("ship/2", "input", R"({"workflow_format":2})");
  hold("ship/1", "checkpoint", R"({"workflow_format":2,"round":1})");
  const client::Release earlier{.tag = "ship/1", .before = history("ship/1").back().seq};
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.release(earlier, done); }));
  trim_all();
  EXPECT_THAT(find({.limit = 1}), UnorderedElementsAre("ship/1", "ship/2"));
  EXPECT_THAT(find({.wants_self_run = false}), IsEmpty());
}

TEST_F(SelfRun, OfEarlierSdksAreListedAmongManyHeldTags) {
  begin();
  cluster.run_for(5s);
  for (int i = 0; i < 6000; ++i) {
    const std::string tag = cluster.tag_on(0, text("ship/", i, '/'));
    const Bytes id = i % 100 == 0 ? "input" : "value";
    append({.tag = tag, .data = R"({"workflow_format":2})", .id = id, .hold = client::Hold::kHold});
  }
  start_many("ship/new/", 7, {.signals = 1});
  await_acknowledgements();
  for (const size_t limit : {1, 7, 100}) {
    const std::vector<std::string> found = find({.limit = limit});
    EXPECT_THAT(found, SizeIs(67));
    EXPECT_THAT(std::set(found.begin(), found.end()), SizeIs(67));
  }
}

TEST_F(SelfRun, AreIdleOnlySinceTheirLastRecord) {
  begin_own("ship/1");
  const uint64_t began_ms = summary_of("ship/1").active_ms;
  cluster.run_for(10s);
  EXPECT_THAT(find({.idle_since_ms = began_ms + 5000}), SizeIs(1));
  append({.tag = "ship/1", .data = "{}", .id = "step/poll"});
  EXPECT_THAT(find({.idle_since_ms = began_ms + 5000}), IsEmpty());
}

TEST_F(Finding, EndedOnesComeNewestFirstAndOnceThoughASuccessorMeetsThemAgain) {
  begin();
  run_to_end("ship/trimmed", {.traits = acme, .result = kFailure});
  trim_all();
  run_to_end("ship/1", {.traits = acme, .result = kFailure});
  run_to_end("ship/2", {.traits = acme});
  run_to_end("ship/3", {.result = kFailure});
  run_to_end("ship/4", {});
  start("ship/5", {.signals = 1, .traits = acme});
  ASSERT_TRUE(await_waiting(1));
  for (DispatcherProcess& process : dispatchers) process.crash();
  EXPECT_TRUE(*cancel("ship/5", true));
  begin();
  cluster.run_for(1s);

  for (const size_t limit : {1, 100}) {
    EXPECT_THAT(find({.state = "failed", .limit = limit}), ElementsAre("ship/3", "ship/1"));
    EXPECT_THAT(find({.state = "completed", .limit = limit}), ElementsAre("ship/4", "ship/2"));
    EXPECT_THAT(find({.state = "cancelled", .limit = limit}), ElementsAre("ship/5"));
    EXPECT_THAT(find({.state = "ended", .limit = limit}), SizeIs(5));
    EXPECT_THAT(find({.state = "ended", .labels = acme.labels, .limit = limit}),
                ElementsAre("ship/5", "ship/2", "ship/1"));
  }
  EXPECT_EQ(summary_of("ship/3").failed_step, "charge");
  erase("ship/3");
  EXPECT_THAT(find({.state = "failed"}), ElementsAre("ship/1"));
}

TEST_F(Finding, OneThatOutlivedTheRetentionIsFoundWhileItsResultIsKept) {
  begin();
  start("ship/1", {.signals = 1, .traits = acme, .result = kFailure});
  ASSERT_TRUE(await_waiting(1));
  const uint64_t suspension = history("ship/1").back().seq;
  signal("ship/1");
  cluster.run_for(1s);
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.trim({suspension}, done); }));
  EXPECT_THAT(find({.state = "failed", .labels = acme.labels}), ElementsAre("ship/1"));
}

TEST_F(Finding, OneThatCompletesWithoutLabelsCostsNoEntry) {
  begin();
  start_many("ship/", 300);
  ASSERT_TRUE(await_ends(300));
  cluster.run_for(1s);
  const auto all = await<client::Page>([](WireLog& log, auto done) { log.read({.limit = 100'000}, done); });
  for (const client::Record& record : *all) EXPECT_FALSE(record.tag.starts_with("$workflows/completed"));
  EXPECT_THAT(find({.prefix = "ship/29", .state = "completed", .limit = 4}), SizeIs(11));
}

TEST_F(Finding, ARetryOfAWaitingWorkflowIsNoActivity) {
  begin();
  start("ship/1", {.signals = 2});
  cluster.run_for(10s);
  const uint64_t active_ms = summary_of("ship/1").active_ms;
  EXPECT_TRUE(*retry("ship/1"));
  cluster.run_for(2s);
  EXPECT_THAT(calls["ship/1"], SizeIs(2));
  EXPECT_THAT(find({.idle_since_ms = active_ms}), ElementsAre("ship/1"));
  signal("ship/1");
  cluster.run_for(2s);
  EXPECT_THAT(find({.idle_since_ms = active_ms + 5000}), IsEmpty());
}

TEST_F(Finding, AnIndexThatFallsBehindLosesNothing) {
  options.most_unwritten_entries = 4;
  options.least_unsaved_bytes = 1000;
  begin();
  start_many("ship/", 200, {.traits = acme, .result = kFailure});
  ASSERT_TRUE(await_ends(200));
  cluster.run_for(5s);
  EXPECT_THAT(find({.state = "failed"}), SizeIs(200));
  EXPECT_THAT(find({.state = "ended", .labels = acme.labels}), SizeIs(200));
}

TEST_F(Finding, EndedOnesAreFoundWithoutADispatcher) {
  start_many("ship/", 3, {.traits = acme});
  start("ship/other");
  await_acknowledgements();
  for (const char* id : {"ship/0", "ship/other", "ship/1"})
    append({.tag = id, .data = kFailure, .id = "result", .hold = client::Hold::kEndWorkflow});
  EXPECT_TRUE(*cancel("ship/2", true));
  EXPECT_THAT(find({.state = "failed", .limit = 1}), ElementsAre("ship/1", "ship/other", "ship/0"));
  EXPECT_THAT(find({.state = "cancelled"}), ElementsAre("ship/2"));
  EXPECT_THAT(find({.state = "ended", .labels = acme.labels}), ElementsAre("ship/2", "ship/1", "ship/0"));
}

TEST_F(Finding, ACancelWaitsForAPendingStepAndPlainStepsAfterItAreNamed) {
  start("ship/1");
  await_acknowledgements();
  append({.tag = "ship/1", .data = R"({"step":"step/book","run":"a"})", .id = "call/b/1"});
  EXPECT_TRUE(*cancel("ship/1", false));
  append({.tag = "ship/1", .data = R"({"step":"step/charge","run":"a"})", .id = "call/c/1"});
  append(
      {.tag = "ship/1", .data = R"({"step":"step/refund","run":"a","cancellable":false})", .id = "call/r/1"});
  append({.tag = "ship/1", .data = R"({"step":"step/deliver","stop":true})", .id = "call/d/1"});
  for (const char* id : {"step/charge", "step/refund"}) append({.tag = "ship/1", .data = "{}", .id = id});
  EXPECT_THAT(summary_of("ship/1").pending_steps, ElementsAre("book"));
  EXPECT_THAT(summary_of("ship/1").plain_steps_after_cancel, ElementsAre("charge"));
}

TEST_F(Finding, AWorkflowHaltsAtAClosedClaimOrAChildsAmongMany) {
  start("ship/1");
  await_acknowledgements();
  append({.tag = "ship/1", .data = R"({"step":"step/charge","run":"a"})", .id = "call/c/1"});
  append({.tag = "ship/1", .data = "{}", .id = "called/c/1"});
  append({.tag = "ship/1", .data = R"({"step":"start/k","run":"a"})", .id = "call/k/1"});
  for (size_t step = 0; step < Summary::kMostListed; ++step)
    append({.tag = "ship/1",
            .data = text(R"({"run":"a","step":"step/)", step, R"("})"),
            .id = text("call/", step, "/1")});
  append({.tag = "ship/1", .data = R"({"claims":["called/c/1","called/k/1"]})", .id = "workflow/failure/1"});
  EXPECT_THAT(summary_of("ship/1").blocking_claims,
              ElementsAre(Pair("called/c/1", "charge"), Pair("called/k/1", "start/k")));
}

TEST_F(Finding, ARetryAbandonsTheClaimsAtWhichARunHasHalted) {
  for (const char* id : {"ship/1", "ship/2"}) {
    start(id);
    await_acknowledgements();
    append({.tag = id, .data = R"({"round":1,"started":true})", .id = "checkpoint"});
    append({.tag = id, .data = R"({"step":"step/charge","run":"a"})", .id = "1/call/c/1"});
    append({.tag = id, .data = R"({"step":"step/book","run":"a"})", .id = "1/call/b/1"});
  }
  append({.tag = "ship/1",
          .data = R"({"attempt":1,"claims":["1/called/c/1","1/called/x/1","result"]})",
          .id = "workflow/failure/1"});
  append({.tag = "ship/2", .data = R"({"attempt":1})", .id = "workflow/failure/1"});
  EXPECT_THAT(summary_of("ship/1").blocking_claims, ElementsAre(Pair("1/called/c/1", "charge")));
  EXPECT_THAT(find({.state = "halted"}), ElementsAre("ship/1"));

  const size_t before = history("ship/1").size();
  EXPECT_TRUE(*await<bool>([](WireLog& log, auto done) { abandon_claims_and_retry(log, {"ship/1"}, done); }));
  ASSERT_THAT(history("ship/1"), SizeIs(before + 3));
  EXPECT_EQ(history("ship/1").at(before).id, "1/called/c/1");
  EXPECT_EQ(history("ship/1").at(before + 1).id, text("1/abandon/", history("ship/1").at(before - 1).seq));
  EXPECT_THAT(find({.state = "halted"}), IsEmpty());
  EXPECT_THAT(find({}), UnorderedElementsAre("ship/1", "ship/2"));
}

}  // namespace
}  // namespace metalog::sim
