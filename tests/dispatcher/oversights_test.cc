// What makes no note.
#include "dispatcher/stories.h"
#include "server/workflows/history/erased_workflows.h"
#include "server/workflows/lists/listing.h"

namespace metalog::sim {
namespace {

using client::Hold;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

void release_before(Rig& rig, const std::string& tag, uint64_t seq) {
  EXPECT_TRUE(rig.await<std::string>(
      [&](WireLog& log, auto done) { log.release({.tag = tag, .before = seq}, done); }));
}

TEST_F(Dispatched, SignalsDoNotPutFailingWorkflowsAheadOfThoseThatAreWell) {
  fate = [](const std::string& id) { return id.starts_with("ship/stuck") ? Fate::kHangs : Fate::kRuns; };
  start_many("ship/stuck", 48);
  cluster.run_for(30s);
  for (int i = 0; i < 5; ++i) {
    signal_many("ship/stuck", 48);
    cluster.run_for(1s);
  }
  start("ship/well");
  EXPECT_TRUE(await_end("ship/well", 500ms));
}

class Forgetting : public Family, public testing::WithParamInterface<bool> {};

TEST_P(Forgetting, AWaitingChildThatWasReleasedAndTrimmedIsGivenUpAndOthersWaitOn) {
  begin();
  start_child();
  start("ship/other", {.signals = 1});
  ASSERT_TRUE(await_waiting(3));
  release("ship/child");
  trim_all(GetParam());
  EXPECT_TRUE(await_end("ship/parent"));
  cluster.run_for(5s);
  EXPECT_THAT(list(), ElementsAre(Pair("ship/other", "waiting")));
  EXPECT_THAT(calls["ship/other"], SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(OrNot, Forgetting, testing::Bool());

TEST_F(Undispatched, AnErasedWorkflowIsReleasedThoughATrimHasTakenItsStartAndAnotherTagIsNot) {
  for (const char* tag : {"ship/1", "plain"}) {
    append({.tag = tag, .id = "first", .hold = Hold::kHold});
    append({.tag = tag, .data = R"({"round":7,"workflow_format":2})", .id = "6/checkpoint"});
    const uint64_t checkpoint = history(tag).back().seq;
    append({.tag = tag,
            .data = "{}",
            .id = text(Bytes(tag) == "plain" ? "other/" : dispatcher::kSuspendPrefix, checkpoint)});
    for (int i = 0; i < 100; ++i) append({.tag = tag, .id = text("signal/", i)});
    release_before(*this, tag, checkpoint);
  }
  trim_all();
  for (const char* tag : {"ship/1", "plain"}) erase(tag);
  boot_all();
  cluster.run_for(5s);
  EXPECT_THAT(cluster.engine(0).held("ship/"), IsEmpty());
  EXPECT_THAT(cluster.engine(0).held("plain"), SizeIs(1));
}

TEST_F(Dispatched, AnErasedWorkflowIsKnownByAFailureAlone) {
  fate = [](const std::string& /*id*/) { return Fate::kHangs; };
  start("ship/1");
  await_acknowledgements();
  append({.tag = "ship/1", .data = R"({"round":1,"workflow_format":2})", .id = "checkpoint"});
  release_before(*this, "ship/1", history("ship/1").back().seq);
  cluster.run_until("it has failed", [&] { return calls["ship/1"].size() == 2; });
  for (DispatcherProcess& process : dispatchers) process.crash();
  trim_all();
  erase("ship/1");
  EXPECT_NE(*await<uint64_t>(
                [](WireLog& log, auto done) { dispatcher::find_erased_workflow(log, "ship/1", done); }),
            0);
}

TEST_F(Dispatched, AListHasWorkflowsThatTheirOwnProcessRunsAndNoOtherHeldTags) {
  append({.tag = "own", .data = R"({"value":1,"workflow_format":2})", .id = "input", .hold = Hold::kHold});
  append({.tag = "form", .data = R"({"name":"Ada"})", .id = "input", .hold = Hold::kHold});
  append({.tag = "early", .id = "order"});
  append({.tag = "early", .id = "signal/1", .hold = Hold::kHold});
  cluster.run_for(1s);
  const auto layout =
      decode<wire::Partitions>(*await<std::string>([](WireLog& log, auto done) { log.partitions(done); }));
  std::map<std::string, std::string> states;
  dispatcher::Listing listing(
      log(), layout.value(), "", "",
      [&](Bytes id, Bytes state, uint64_t /*until_ms*/) { states.emplace(id, state); });
  for (const auto part : {&dispatcher::Listing::read_tables, &dispatcher::Listing::read_held_tags})
    EXPECT_TRUE(*await<bool>(
        [&](WireLog& /*log*/, auto done) { (listing.*part)([done](const auto& error) { done(!error); }); }));
  EXPECT_THAT(states, ElementsAre(Pair("early", "unstarted"), Pair("own", "running")));
}

}  // namespace
}  // namespace metalog::sim
