// A restart copies a prefix of the history, or is refused.
#include "server/workflows/history/history_copy.h"

#include <gmock/gmock.h>

#include "common/base/json_view.h"
#include "common/base/text.h"

namespace metalog::dispatcher {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr Bytes kSuccess = R"("value":1)";
constexpr Bytes kFailure = R"("error":"no")";
constexpr Bytes kDoubt = R"("error":"lost","in_doubt":true)";

class Copies : public testing::Test {
 protected:
  void add(Bytes id, Bytes members) {
    round_.push_back({.seq = round_.size() + 1,
                      .tag = "ship/1",
                      .id = texts_.emplace_back(id),
                      .data = texts_.emplace_back(text('{', members, '}'))});
  }
  void begin_as_child(Bytes members) {
    add("input", members);
    round_.back().packed_also = "\x06parent";
  }
  void begin(int format = 5) { add("input", text(R"("workflow_format":)", format)); }
  void claim(Bytes name, Bytes within = "") {
    add(text("call/", name, "/1"),
        text(R"("step":"step/)", name, R"(","run":"a","ms":9,"patches":[])", field_for(within)));
  }
  void end(Bytes name, Bytes outcome, Bytes within = "") {
    add(text("step/", name), text(outcome, field_for(within)));
  }
  void step(Bytes name, Bytes outcome = kSuccess, Bytes within = "") {
    claim(name, within);
    end(name, outcome, within);
  }
  void fail_at(Bytes name) { add("result", text(kFailure, R"(,"step":")", name, '"')); }

  std::string refusal(bool force = false, Bytes from_step = "") {
    const auto copy = copy_history("ship/1", round_, from_step, force, restored_at);
    return copy ? "" : copy.error().message;
  }
  // The IDs of the copied records. A repeat names the step, and must get the same.
  std::vector<std::string> copied(bool force = false) {
    const auto copy = copy_history("ship/1", round_, "", force, restored_at);
    if (!copy) return {copy.error().message};
    const auto repeat = copy_history("ship/1", round_, copy->from_step, true);
    std::vector<std::string> ids;
    for (const auto& [id, data] : copy->records) {
      EXPECT_EQ(repeat->records.at(ids.size()).data, data);
      ids.push_back(id);
      data_of[id] = data;
    }
    return {ids.begin() + 2, ids.end() - 1};
  }
  bool keeps_key(Bytes name) {
    return json::View::of(data_of["input"])["keys"][text("step/", name)].exists();
  }

  std::map<std::string, std::string> data_of;
  uint64_t restored_at = 0;

 private:
  static std::string field_for(Bytes within) {
    return within.empty() ? "" : text(R"(,"within":"step/)", within, '"');
  }

  std::deque<std::string> texts_;
  std::deque<client::Record> round_;
};

TEST_F(Copies, NeverHaveARefundedChargeThoughAnotherUndoHasFailed) {
  begin();
  step("charge");
  step("reserve");
  step("$undo reserve", kFailure);
  step("$undo charge");
  fail_at("$undo reserve");
  EXPECT_THAT(refusal(), HasSubstr("'reserve' has succeeded"));
  EXPECT_THAT(refusal(true, "$undo reserve"), HasSubstr("'charge' was undone"));
  EXPECT_THAT(copied(true), IsEmpty());
  EXPECT_FALSE(keeps_key("charge"));
}

TEST_F(Copies, OfAHistoryThatARestoreHasCutNeedForce) {
  begin();
  step("reserve");
  step("$undo reserve");
  add("result",
      R"json("error":"no (a restore has cut its history, so check for later steps that weren't undone)")json");
  EXPECT_THAT(refusal(), HasSubstr("could repeat an effect: a restore may have cut its history"));
  EXPECT_THAT(copied(true), IsEmpty());
}

TEST_F(Copies, NeedForceIfTheBackupHadTheStart) {
  add("signal/early", kSuccess);
  begin();
  step("label", kFailure);
  fail_at("label");
  constexpr uint64_t kInput = 2;
  constexpr uint64_t kResult = 5;
  for (restored_at = 0; restored_at <= kResult + 1; ++restored_at) {
    const bool was_cut = restored_at >= kInput;
    EXPECT_EQ(refusal().find("a restore may have cut") != std::string::npos, was_cut) << restored_at;
    EXPECT_THAT(refusal(true), IsEmpty());
  }
}

struct CopiesOfARoundWithAPast : Copies, testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(, CopiesOfARoundWithAPast, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(CopiesOfARoundWithAPast, NeedForceAfterAnyRestoreUnlessItIsMarkedWhole) {
  const auto [is_child, is_marked] = GetParam();
  add("signal/early", kSuccess);
  const std::string start = text(R"("workflow_format":5,"round":1)", is_marked ? R"(,"whole":true)" : "");
  is_child ? begin_as_child(start) : add("checkpoint", start);
  add(is_child ? "step/label" : "1/step/label", kFailure);
  fail_at("label");
  for (restored_at = 0; restored_at <= 2; ++restored_at) {
    const bool is_whole = restored_at == 0 || (restored_at == 1 && is_marked);
    EXPECT_EQ(refusal().find("a restore may have cut") == std::string::npos, is_whole) << restored_at;
    EXPECT_THAT(refusal(true), IsEmpty());
  }
}

TEST_F(Copies, NeedForceIfTheStartKnowsOfARestore) {
  add("input", R"("workflow_format":5,"restored":true)");
  step("label", kFailure);
  fail_at("label");
  EXPECT_THAT(refusal(), HasSubstr("a restore may have cut"));
}

TEST_F(Copies, EndBeforeAFailedUndoIfNothingWasUndone) {
  begin();
  step("charge");
  step("label", kFailure);
  step("$undo charge", kFailure);
  fail_at("$undo charge");
  EXPECT_THAT(copied(), ElementsAre("step/charge", "call/label/1", "step/label"));
}

TEST_F(Copies, EndBeforeTheFirstOfTwoFailedUndos) {
  begin();
  step("charge");
  step("reserve");
  step("$undo reserve", kFailure);
  step("$undo charge", kFailure);
  fail_at("$undo charge");
  EXPECT_THAT(copied(), ElementsAre("step/charge", "step/reserve"));
}

TEST_F(Copies, EndBeforeTheFirstInnerFailureThatTheyLack) {
  begin();
  claim("buy");
  step("charge", kSuccess, "buy");
  step("book", kFailure, "buy");
  step("refund", kSuccess, "buy");
  end("buy", kFailure);
  fail_at("buy");
  EXPECT_THAT(refusal(), HasSubstr("'refund' has succeeded"));
  EXPECT_THAT(copied(true), ElementsAre("step/charge"));
}

TEST_F(Copies, HaveAllOfAStepThatWasUnderWayAndSucceeded) {
  begin();
  claim("buy");
  step("book", kFailure, "buy");
  step("check");
  step("label", kFailure);
  step("book elsewhere", kSuccess, "buy");
  end("buy", kSuccess);
  fail_at("label");
  EXPECT_THAT(copied(),
              ElementsAre("call/book/1", "step/book", "step/check", "step/book elsewhere", "step/buy"));
}

TEST_F(Copies, HaveOneClosedClaimAndTheKeyOfEachStepInDoubt) {
  begin();
  claim("pay");
  claim("charge", "pay");
  end("pay", kDoubt);
  fail_at("pay");
  EXPECT_THAT(refusal(), HasSubstr("'charge' may have had its effect"));
  EXPECT_THAT(copied(true), ElementsAre("call/pay/1", "called/pay/1", "call/charge/1", "called/charge/1"));
  EXPECT_THAT(data_of["call/pay/1"], Not(HasSubstr("ms")));
  EXPECT_TRUE(keeps_key("pay") && keeps_key("charge"));
  EXPECT_EQ(json::View::of(data_of["input"])["keys_after"].count(), 2);
}

TEST_F(Copies, NeverHaveASignalThatTheWorkflowSentToItself) {
  begin();
  step("check", kFailure);
  add("signal/own", R"("life_1":null)");
  add("signal/anothers", R"("life_77":null)");
  step("label", kFailure);
  fail_at("check");
  EXPECT_THAT(refusal(true, "label"), HasSubstr("had signalled"));
  EXPECT_THAT(copied(), ElementsAre("signal/anothers"));
}

TEST_F(Copies, AreRefusedIfACheckpointRemembersSignals) {
  add("checkpoint", R"("workflow_format":5,"round":1,"signals":["0123456789abcdef"])");
  add("1/step/label", kFailure);
  fail_at("label");
  EXPECT_THAT(refusal(true), HasSubstr("would count their repeats"));
}

TEST_F(Copies, AreRefusedIfAStepInDoubtMayHideInnerCalls) {
  begin();
  add("call/pay/1", R"("step":"step/pay","run":"a")");
  end("pay", kDoubt);
  fail_at("pay");
  EXPECT_THAT(refusal(true), HasSubstr("didn't record the calls inside it"));
}

TEST_F(Copies, KeepTheKeyOfAnAbandonedStepAndNotItsClaim) {
  begin();
  claim("charge");
  add("abandon/2", R"("upto":2)");
  claim("book");
  claim("insure");
  add("abandon/5", R"("upto":5,"steps":["book"])");
  step("label", kFailure);
  fail_at("label");
  EXPECT_THAT(copied(true), ElementsAre("call/insure/1", "called/insure/1"));
  EXPECT_TRUE(keeps_key("charge"));
}

TEST_F(Copies, AreRefusedIfAReleaseWithoutClaimsRanUpToTheCut) {
  begin(4);
  end("label", kFailure);
  fail_at("label");
  EXPECT_THAT(refusal(true), HasSubstr("an earlier release"));
}

TEST_F(Copies, OfACopyKeepTheDoubtThatItWasGiven) {
  add("input", R"("workflow_format":5,"keys":{"step/check":"a","step/book":"b"})");
  step("check", kFailure);
  add("restart", R"("of":"ship/0")");
  step("book", kFailure);
  fail_at("book");
  EXPECT_THAT(refusal(), HasSubstr("'book' may have had its effect"));
  EXPECT_THAT(refusal(false, "check"), Not(HasSubstr("'check'")));
  copied(true);
  EXPECT_EQ(json::View::of(data_of["input"])["keys"]["step/book"].text(), "b");
}

TEST_F(Copies, NeverHaveAStepThatAnUndosInnerStepMayHaveTakenBack) {
  begin();
  step("charge");
  step("ship", kFailure);
  claim("$undo charge");
  step("refund", kDoubt, "$undo charge");
  end("$undo charge", kFailure);
  fail_at("$undo charge");
  EXPECT_THAT(refusal(true, "ship"), HasSubstr("'charge' was undone"));
  EXPECT_THAT(copied(true), IsEmpty());
  EXPECT_FALSE(keeps_key("charge") || keeps_key("refund"));
}

TEST_F(Copies, KeepSignalsClosedThatWereClosedAfterTheCut) {
  begin();
  step("label", kFailure);
  add("signal/late", kSuccess);
  add("workflow/closed", R"("from_outside":true)");
  step("$close signals 1");
  fail_at("label");
  EXPECT_THAT(copied(), ElementsAre("signal/late", "workflow/closed"));
}

TEST_F(Copies, KeepSignalsClosedThatAnEarlierReleaseHasClosedFromOutside) {
  begin();
  step("label", kFailure);
  add("workflow/closed", "");
  fail_at("label");
  EXPECT_THAT(copied(), ElementsAre("workflow/closed"));
}

TEST_F(Copies, TakeSignalsUntilTheyGetToTheWorkflowsOwnClosing) {
  begin();
  step("label", kFailure);
  add("workflow/closed", "");
  step("$close signals 1");
  fail_at("label");
  EXPECT_THAT(copied(), IsEmpty());
}

TEST_F(Copies, KeepSignalsClosedThatTheWorkflowHasClosedBeforeTheCut) {
  begin();
  add("workflow/closed", "");
  step("$close signals 1");
  step("label", kFailure);
  fail_at("label");
  EXPECT_THAT(copied(), ElementsAre("workflow/closed", "step/$close signals 1"));
}

TEST_F(Copies, KeepSignalsClosedThatWereClosedBeforeACheckpoint) {
  add("checkpoint", R"("workflow_format":7,"round":1,"closed":1)");
  add("1/step/label", kFailure);
  fail_at("label");
  EXPECT_THAT(copied(true), ElementsAre("workflow/closed"));
}

TEST_F(Copies, TakeSignalsIfOnlyAChildsEndHasClosedThem) {
  begin();
  step("label", kFailure);
  add("workflow/closed", R"("at_end":true)");
  fail_at("label");
  EXPECT_THAT(copied(), IsEmpty());
}

}  // namespace
}  // namespace metalog::dispatcher
