// A workflow's start of a tag that has lost records. An error that names a record says that it has never run.
#include "common/wire/admin.h"
#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

class InnerStarts : public Undispatched {
 protected:
  using Undispatched::Undispatched;

  // The index then drops what has been forgotten.
  void let_indexes_merge() {
    cluster.run_for(35s);
    for (int i = 0; i < 3000; ++i) append({.tag = filler, .data = "{}", .id = text(i)});
    cluster.run_for(35s);
  }
  client::Error refusal_of_start() {
    const Bytes parent = "ship/order";
    const std::array<client::Batch::Entry, 2> entries{
        {{"{}", "input"}, {"{}", wire::kStartId, {&parent, 1}}}};
    return await<client::Appended>([&](WireLog& log, auto done) {
             log.append({.tag = tag, .entries = entries, .hold = client::Hold::kHold}, done);
           })
        .error();
  }

  const std::string tag = cluster.tag_on(0, "ship/welcome");
  const std::string filler = cluster.tag_on(0, "filler");
};

TEST_F(InnerStarts, ATagThatHasRunIsNotCalledNewThoughOnlyAHoldKeptItThroughAForgetting) {
  append({.tag = tag, .data = "{}", .id = "input"});
  append({.tag = tag, .data = "{}", .id = "result"});
  append({.tag = tag, .data = "{}", .id = "audit", .hold = client::Hold::kHold});
  trim_all(true);
  let_indexes_merge();
  release(tag);
  trim_all();
  cluster.run_for(35s);
  // `ended` with a number would say that it has never run.
  EXPECT_EQ(refusal_of_start().code, client::ErrorCode::kTrimmed);
}

TEST_F(InnerStarts, AfterAForgettingATagIsSaidToHaveRunOnlyIfThatIsKnown) {
  append({.tag = filler, .data = "{}", .id = "first"});
  trim_all(true);
  append({.tag = tag, .data = "{}", .id = "plain"});
  trim_all();
  EXPECT_EQ(refusal_of_start().code, client::ErrorCode::kTrimmed);
  append({.tag = tag, .data = "{}", .id = "result"});
  trim_all();
  EXPECT_EQ(refusal_of_start().code, client::ErrorCode::kEnded);
}

class PlainSignals : public InnerStarts {
 protected:
  using InnerStarts::InnerStarts;

  client::Reply<client::Appended> signal(const std::string& id,
                                         client::Hold hold = client::Hold::kUnchanged) {
    return await<client::Appended>([&](WireLog& log, auto done) {
      log.append_one({.tag = tag, .data = "{}", .id = text(wire::kSignalPrefix, id), .hold = hold}, done);
    });
  }
  bool is_too_late(const std::string& id, client::Hold hold = client::Hold::kUnchanged) {
    const client::Reply<client::Appended> reply = signal(id, hold);
    return !reply && reply.error().code == client::ErrorCode::kEnded;
  }
  void begin() {
    append({.tag = tag, .data = R"({"workflow_format":5})", .id = "input", .hold = client::Hold::kHold});
  }
  void end() { append({.tag = tag, .data = "{}", .id = "result", .hold = client::Hold::kEndWorkflow}); }
};

TEST_F(PlainSignals, AreRefusedOnceTheirWorkflowHasEnded) {
  begin();
  EXPECT_TRUE(signal("in time"));
  end();
  EXPECT_TRUE(signal("in time")->duplicate);
  EXPECT_TRUE(is_too_late("late"));
  EXPECT_TRUE(is_too_late("late", client::Hold::kHold));
  trim_all();
  EXPECT_TRUE(is_too_late("late"));
}

TEST_F(PlainSignals, AreRefusedThoughAForgettingHasPassedTheInput) {
  begin();
  trim_all(true);
  EXPECT_TRUE(signal("in time"));
  end();
  trim_all();
  let_indexes_merge();
  EXPECT_TRUE(is_too_late("late"));
}

TEST_F(PlainSignals, AreOrdinaryRecordsInATagThatIsNoWorkflows) {
  append({.tag = tag, .data = "{}", .id = "reading"});
  trim_all();
  EXPECT_TRUE(signal("1"));
  append({.tag = tag, .data = "{}", .id = "result"});
  EXPECT_TRUE(signal("2"));
}

TEST_F(PlainSignals, AreOrdinaryThoughTheTagHasLostRecordsWithAWorkflowsIds) {
  append({.tag = tag, .data = "{}", .id = "input", .hold = client::Hold::kHold});
  append({.tag = tag, .data = "{}", .id = "result", .hold = client::Hold::kRelease});
  trim_all();
  EXPECT_TRUE(signal("1"));
}

TEST_F(PlainSignals, AreRefusedOnceAnUnheldWorkflowHasLostItsInput) {
  append({.tag = tag, .data = R"({"workflow_format":5})", .id = "input"});
  trim_all();
  EXPECT_TRUE(is_too_late("late"));
}

struct PlainSignalsAfterAnUpgrade : PlainSignals {
  PlainSignalsAfterAnUpgrade() : PlainSignals(2, second_release()) {}
};

TEST_F(PlainSignalsAfterAnUpgrade, AreRefusedThoughTheirWorkflowEndedBeforeIt) {
  begin();
  end();
  cluster.install(this_release());
  for (const Node& node : cluster.nodes()) {
    node.restart();
    ASSERT_TRUE(cluster.settle());
  }
  const std::string finalize = encoded(wire::Command(wire::FinalizeCommand{kThirdClusterVersion}));
  for (int tries = 0; tries < 60 && cluster.state().version() < kThirdClusterVersion; ++tries) {
    cluster.run_for(1s);
    std::ignore = await<std::string>([&](WireLog& log, auto done) { log.admin(finalize, done); });
  }
  ASSERT_EQ(cluster.state().version(), kThirdClusterVersion);
  trim_all();
  EXPECT_TRUE(is_too_late("late"));
}

// Its sender would take `trimmed` to mean that the new workflow has it.
TEST_F(PlainSignals, WithAForgottenWorkflowsIdAreNotTakenForRepeats) {
  begin();
  EXPECT_TRUE(signal("paid"));
  end();
  trim_all(true);
  append(
      {.tag = tag, .data = R"({"workflow_format":5,"key":"2"})", .id = "input", .hold = client::Hold::kHold});
  EXPECT_EQ(signal("paid", client::Hold::kHoldIfNew).error().code, client::ErrorCode::kIdReused);
}

}  // namespace
}  // namespace metalog::sim
