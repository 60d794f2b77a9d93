// A released record's ID stops the repeats of calls for as long as its window lasts.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class ReleasedIds : public Story {
 protected:
  ReleasedIds() : Story({.id_window = kUsualWindow}) {}

  void hold(const std::string& id) { append(tag, id, {.hold = kHold}); }
  void trim_all() { trim(cluster.state().tail() + 1); }

  // Has the replicas copy what is held, and drop the rest.
  void lap() {
    append_many(cluster.tag_on(0, "filler"), 60, 4000);
    trim_all();
    cluster.run_for(17s);
  }

  Append dated(const std::string& id) {
    Append call = append_of(tag, id);
    call.since = cluster.state().trims().before;
    return call;
  }

  void release(std::optional<SeqNum> before = {}) {
    EXPECT_TRUE(engine(0).insist(Release{tag, before, cluster.state().tail()}).ok());
  }

  void expect_refused(const Append& repeat) {
    const Answer answer = engine(0).call(repeat);
    EXPECT_TRUE(answer.error == ErrorCode::kTrimmed && !answer.retry) << answer;
  }
};

// The pass for the trim before goes by the newest, which has only just ended the hold.
TEST_F(ReleasedIds, IdsOutlastAPassThatComesRightAfterTheReleasingRecordsTrim) {
  for (const bool holds_again : {false, true}) {
    tag = cluster.tag_on(0, text("again-", holds_again));
    hold("charge");
    lap();
    lap();
    append(other_tag, text("filler-", holds_again));
    trim_all();
    cluster.run_for(14500ms);
    const Append repeat = dated("charge");
    const Append unused = dated("unused");
    append(tag, "paid", {.hold = kRelease});
    trim_all();
    if (holds_again) hold("anew");
    cluster.run_for(1s);
    const Answer answer = engine(0).call(repeat);
    EXPECT_TRUE(answer.error == ErrorCode::kTrimmed && !answer.retry) << answer;
    EXPECT_TRUE(engine(0).call(unused).ok());
    expect_refused(dated("charge"));
  }
}

TEST_F(ReleasedIds, AnIdThatAForgettingHasFreedStaysFreeOnAReplicaThatHearsOfBothLate) {
  hold("open");
  trim_all();
  append(other_tag, "filler");
  cluster.settle();
  const Node& away = *cluster.followers(0)[0];
  away.crash();
  EXPECT_TRUE(engine(0).insist(Release{tag, {}, cluster.state().tail()}).ok());
  trim(cluster.state().tail() + 1, true);
  away.boot();
  cluster.settle();
  make_primary(0, away);
  EXPECT_TRUE(engine(0).call(dated("open")).ok());
}

// A rebuilt replica files the end again, but not the hold that undid it, which the held file reflects.
TEST_F(ReleasedIds, AnEndThatWasUndoneFreesNoIdOnARebuiltReplica) {
  hold("open");
  append_many(cluster.tag_on(0, "filler"), 900);  // A long log is cut in coarse steps, so it keeps the end.
  release();
  hold("undoes the end");
  trim(append(tag, "step"));
  cluster.run_for(17s);
  const Node& rebuilt = *cluster.followers(0)[0];
  rebuilt.wipe();
  rebuilt.boot();
  cluster.settle();
  make_primary(0, rebuilt);
  hold("prolongs");
  trim_all();
  const Append repeat = dated("open");
  append(tag, "close", {.hold = kRelease});
  trim_all();
  expect_refused(repeat);
}

// With the parameter, a pass leaves the released records behind before the calls arrive.
class AReleasingRecord : public ReleasedIds, public testing::WithParamInterface<bool> {
 protected:
  // The pass for this trim comes 15 s later.
  AReleasingRecord() {
    hold("open");
    trim_all();
    cluster.run_for(10s);
  }

  void maybe_await_the_pass() {
    if (GetParam()) cluster.run_for(7s);
  }
};

TEST_P(AReleasingRecord, FreesNoIdThatWasGivenUpBefore) {
  const Append early_repeat = dated("open");
  release(append(tag, "summary"));
  trim_all();
  const Append repeat = dated("summary");
  const Append reuse = dated("open");
  append(tag, "close", {.hold = kRelease});
  trim_all();
  maybe_await_the_pass();
  expect_refused(early_repeat);
  expect_refused(repeat);
  expect_refused(reuse);
}

TEST_P(AReleasingRecord, FreesNoIdThatWasGivenUpWhileItAwaitedItsTrim) {
  const Append early_repeat = dated("open");
  append(other_tag, "filler");
  const SeqNum close = append(tag, "close", {.hold = kRelease});
  release(close + 1);
  trim(close);
  const Append repeat = dated("close");
  const Append reuse = dated("open");
  trim_all();
  maybe_await_the_pass();
  expect_refused(early_repeat);
  expect_refused(repeat);
  expect_refused(reuse);
}

TEST_P(AReleasingRecord, TakesItsIdsThoughALaterHoldGivesUpMore) {
  append(other_tag, "filler");
  trim_all();
  const Append repeat = dated("open");
  append(tag, "close", {.hold = kRelease});
  trim_all();
  release(append(tag, "anew", {.hold = kHold}) + 1);
  maybe_await_the_pass();
  expect_refused(repeat);
}

TEST_P(AReleasingRecord, FreesNoIdOfAnEarlierHoldOnceItsOwnHasGivenRecordsUp) {
  release();
  append(other_tag, "filler");
  trim_all();
  append(tag, "step");
  const SeqNum second = append(tag, "second", {.hold = kHold});
  release(second);
  trim_all();
  const Append repeat = dated("second");
  const Append reuse = dated("open");
  append(tag, "close", {.hold = kRelease});
  trim_all();
  hold("third");
  maybe_await_the_pass();
  expect_refused(repeat);
  expect_refused(reuse);
}

TEST_P(AReleasingRecord, FreesNoIdOfAnEarlierHold) {
  const Append early_repeat = dated("open");
  append(tag, "end", {.hold = kRelease});
  trim_all();
  hold("second");
  trim_all();
  const Append repeat = dated("second");
  const Append reuse = dated("open");
  append(tag, "close", {.hold = kRelease});
  trim_all();
  maybe_await_the_pass();
  expect_refused(early_repeat);
  expect_refused(repeat);
  expect_refused(reuse);
}

TEST_P(AReleasingRecord, FreesNoIdIfItsHoldWasReleasedAlready) {
  const Append early_repeat = dated("open");
  append(tag, "step");
  release();
  trim_all();
  const Append reuse = dated("open");
  append(tag, "close", {.hold = kRelease});
  trim_all();
  hold("anew");
  maybe_await_the_pass();
  expect_refused(early_repeat);
  expect_refused(reuse);
}

TEST_P(AReleasingRecord, TakesAllIdsOfAHoldThatWasProlonged) {
  append(tag, "end", {.hold = kRelease});
  hold("undoes the end");
  trim_all();
  hold("prolongs");
  trim_all();
  const Append repeat = dated("open");
  append(tag, "close", {.hold = kRelease});
  trim_all();
  maybe_await_the_pass();
  expect_refused(repeat);
}

INSTANTIATE_TEST_SUITE_P(Stored, AReleasingRecord, testing::Bool());

}  // namespace
}  // namespace metalog::sim
