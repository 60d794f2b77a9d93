// An append is told that a trim has met it only if that is so, also at an engine that lags.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class Dates : public Story {
 protected:
  Dates() : Story({.id_window = 5s}) {}

  Append dated(const std::string& id) {
    Append call = append_of(tag, id);
    call.since = cluster.state().trims().before;
    return call;
  }
};

TEST_F(Dates, ANewIdIsTakenThoughItsTagWasReleasedAndTrimmedMeanwhile) {
  cluster.run_for(100ms);
  const Append call = dated("new");
  network().isolate({&engine(1).host()});
  append(tag, "first", {.hold = kHold});
  trim(append(tag, "last", {.hold = kRelease}) + 1);
  const Pending pending = engine(1).start(call, 30s);
  cluster.run_for(500ms);
  network().heal();
  const Answer answer = engine(1).await(pending);
  EXPECT_TRUE(answer.ok() && !answer.duplicate) << answer;
}

TEST_F(Dates, TheRepeatOfAHeldRecordMayNotBeginAgain) {
  const SeqNum first = append(tag, "first", {.hold = kHold});
  trim(first + 1);
  const Append repeat = dated("first");
  trim(append(tag, "last", {.hold = kRelease}) + 1);
  const Answer answer = engine(1).call(repeat);
  EXPECT_TRUE(answer.error == ErrorCode::kTrimmed && !answer.retry) << answer;
}

// Other tags keep a pass busy on a slow disk. Meanwhile these are released, trimmed and held again.
TEST_F(Dates, NorDoesItLandIfItsTagIsHeldAgainDuringAPass) {
  constexpr size_t kTags = 8;
  const auto name_of = [&](size_t i) { return cluster.tag_on(0, text(i, '/')); };
  const auto append_to_each = [&](size_t count, const std::string& id, wire::HoldChange change) {
    for (size_t i = 0; i < count; ++i) append(name_of(i), id, {.hold = change});
    return cluster.state().tail();
  };
  trim(append_to_each(3000, "first", kHold) + 1);
  cluster.run_for(40s);
  const SeqNum date = append(tag, "filler") + 1;
  trim(date);
  cluster.run_for(14900ms);
  DiskOptions& disk = cluster.primary(0).disk().options;
  disk.min_latency = disk.max_latency = 30ms;
  cluster.run_for(150ms);
  trim(append_to_each(kTags, "last", kRelease) + 1);
  append_to_each(kTags, "again", kHold);
  cluster.run_for(10s);
  for (size_t i = 0; i < kTags; ++i) {
    Append repeat = append_of(name_of(i), "first");
    repeat.since = date;
    const Answer answer = engine(1).call(repeat);
    EXPECT_EQ(answer.error, ErrorCode::kTrimmed) << i << ": " << answer;
  }
}

TEST_F(Dates, AnEngineThatLagsGivesNoStaleDate) {
  const SeqNum first = append(tag, "first");
  cluster.run_for(100ms);
  network().isolate({&engine(1).host()});
  trim(first + 1);
  Append question = append_of(tag, "question");
  question.since = SeqNum();
  const Pending date = engine(1).start(question, 30s);
  cluster.run_for(100ms);
  network().heal();
  EXPECT_EQ(engine(1).await(date).seq, first + 1);
}

// The primary and the engine hear nothing but each other, until the primary has answered from its old state.
TEST_F(Dates, ADeposedPrimaryDoesNotMakeAKeptRecordLookTrimmed) {
  const SeqNum first = append(tag, "charge");
  cluster.run_for(100ms);
  const Append repeat = dated("charge");
  network().isolate({&engine(1).host(), &cluster.host_at(cluster.state().shard(0).primary)});
  trim(append(other_tag, "filler") + 1, true);
  const SeqNum second = engine(0).insist(dated("charge")).seq;
  ASSERT_GT(second, first);
  const Pending pending = engine(1).start(repeat, 30s);
  cluster.run_for(20ms);
  network().heal();
  const Answer answer = engine(1).await(pending);
  EXPECT_TRUE(answer.duplicate && answer.seq == second) << answer;
}

}  // namespace
}  // namespace metalog::sim
