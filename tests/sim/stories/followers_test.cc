// A reader that goes on from a position misses no record of its tag, though the tag is forgotten.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class Followers : public Story {
 protected:
  Followers() : Story({.id_grace_records = 10}) {}

  void trim_all(bool forget) { trim(cluster.state().tail() + 1, forget); }

  bool is_stopped(const std::string& name, SeqNum after, std::optional<SeqNum> upto = {}) {
    const Answer answer = engine(0).call(Read{.tag = name, .after = after, .upto = upto, .limit = 10});
    EXPECT_TRUE(answer.ok() || answer.error == ErrorCode::kTrimmed) << answer;
    return !answer.ok();
  }

  // Has the index drop what it may.
  void pass_time() {
    cluster.run_for(35s);
    append_many(cluster.tag_on(0, "filler"), 3000);
    cluster.run_for(1s);
  }
};

TEST_F(Followers, AreStoppedBelowAForgettingAndNowhereElse) {
  const SeqNum first = append(tag, "a");
  append(tag, "b");
  const SeqNum tail = append(other_tag, "filler");
  trim_all(true);
  const SeqNum anew = append(tag, "c");
  for (const std::string& name : {tag, cluster.tag_on(0, "unused")}) {
    EXPECT_TRUE(is_stopped(name, first));
    EXPECT_TRUE(is_stopped(name, first, anew));
    EXPECT_FALSE(is_stopped(name, tail));
    EXPECT_FALSE(is_stopped(name, {}));
  }
}

TEST_F(Followers, ATrimAloneStopsNoReaderOfATagThatIsHeldAfterIt) {
  const SeqNum first = append_many(other_tag, 3).front();
  trim_all(false);
  append(tag, "a", {.hold = kHold});
  trim_all(false);
  EXPECT_FALSE(is_stopped(tag, first));
}

TEST_F(Followers, AHoldCountsBeforeAnyTrimHasReachedItsRecords) {
  const SeqNum forgotten = append_many(other_tag, 2).front();
  trim_all(true);
  const SeqNum floor = append_many(other_tag, 3).front();
  trim(append(tag, "c", {.hold = kHold}), true);
  EXPECT_FALSE(is_stopped(tag, floor - 1));
  const Answer answer = engine(0).call(Read{.tag = tag, .after = forgotten, .limit = 10});
  EXPECT_EQ(answer.error, ErrorCode::kTrimmed);
  EXPECT_EQ(answer.seq, floor);
}

TEST_F(Followers, ReadersThatGoBackwardAreStoppedToo) {
  const SeqNum first = append(tag, "a");
  append(tag, "b");
  trim_all(true);
  append(tag, "c");
  const auto read = [&](SeqNum after, std::optional<SeqNum> upto, uint32_t limit) {
    return engine(0).call(Read{.tag = tag, .after = after, .upto = upto, .limit = limit, .backward = true});
  };
  EXPECT_EQ(read({}, first, 10).error, ErrorCode::kTrimmed);
  EXPECT_EQ(read(first, {}, 10).error, ErrorCode::kTrimmed);
  EXPECT_TRUE(read(first, {}, 1).ok());
  EXPECT_TRUE(read({}, {}, 10).ok());
}

TEST_F(Followers, OneThatWaitsThroughAForgettingGetsTheNextRecord) {
  const SeqNum first = append(tag, "a");
  const Pending waiting = engine(0).start(Read{.tag = tag, .after = first, .limit = 10, .wait = 600s});
  append_many(other_tag, 3);
  trim_all(true);
  append(tag, "b");
  EXPECT_TRUE(engine(0).await(waiting).ok());
}

TEST_F(Followers, AreStoppedWhenTheMarkerIsGoneUnlessTheirTagWasNotForgotten) {
  const std::string held = cluster.tag_on(0, "held");
  const std::string busy = cluster.tag_on(0, "busy");
  append(held, "a", {.hold = kHold});
  append(busy, "a");
  const SeqNum first = append(tag, "a");
  const SeqNum last = append(tag, "b");
  append(busy, "b");
  trim(last + 1, true);
  pass_time();
  EXPECT_TRUE(is_stopped(tag, first));
  EXPECT_FALSE(is_stopped(tag, last));
  EXPECT_FALSE(is_stopped(held, first));
  EXPECT_FALSE(is_stopped(busy, first));
  EXPECT_TRUE(is_stopped(tag, first, cluster.state().tail()));
}

TEST_F(Followers, AreStoppedThoughAHeldRecordHasTakenTheMarkersPlace) {
  const SeqNum first = append(tag, "a");
  append(tag, "b");
  trim_all(true);
  append(tag, "c", {.hold = kHold});
  trim_all(false);
  append_many(cluster.tag_on(0, "filler"), 3000);
  cluster.run_for(16s);
  EXPECT_TRUE(is_stopped(tag, first));
}

TEST_F(Followers, AreStoppedByAReleaseThatLetsAnOldForgettingTakeTheirTag) {
  const SeqNum first = append(tag, "a", {.hold = kHold});
  append(tag, "b");
  trim_all(true);
  pass_time();
  const SeqNum snapshot = cluster.state().tail();
  EXPECT_FALSE(is_stopped(tag, first, snapshot));
  EXPECT_TRUE(engine(0).insist(Release{tag, {}, snapshot}).ok());
  EXPECT_TRUE(is_stopped(tag, first));
  EXPECT_TRUE(is_stopped(tag, first, snapshot));
}

}  // namespace
}  // namespace metalog::sim
