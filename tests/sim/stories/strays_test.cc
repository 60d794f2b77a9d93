// An engine may send several copies of an append. A trim can remove the reason why one of them was refused,
// and the outcome must stay true.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class Strays : public Story {
 protected:
  Strays() : Story({.network_repeats = false}) {}

  // The next copy stays in the network, and the engine sends another after its timeout.
  void hold_next_copy() {
    const size_t filter = cluster.hold({.types = {wire::ShardAppend::kType}});
    cluster.run_until("a copy", [&] { return network().held() > 0; });
    network().remove_filter(filter);
  }

  Answer call_with_a_stray(const Append& append) {
    cluster.run_for(10ms);
    const Pending pending = engine(0).start(append);
    hold_next_copy();
    return engine(0).await(pending);
  }

  void expect_the_stray_to_make_no_record() {
    cluster.run_for(10ms);
    const SeqNum tail = cluster.state().tail();
    network().release_held();
    cluster.run_for(100ms);
    EXPECT_EQ(cluster.state().tail(), tail);
  }

  // Trims only the first record, while the append's first copy is on its way.
  Pending start_across_a_trim(const Append& append) {
    Pending pending = engine(0).start(append);
    hold_next_copy();
    engine(1).insist(Trim{SeqNum(2)});
    cluster.run_for(2ms);
    network().release_held();
    return pending;
  }
};

TEST_F(Strays, ARefusedIdDoesNotLandOnceItsRecordIsTrimmed) {
  const SeqNum first = append(tag, "charge", {.data = "first"});
  const Answer answer = call_with_a_stray(append_of(tag, "charge", {.data = "other"}));
  EXPECT_EQ(answer.error, ErrorCode::kIdReused);
  EXPECT_FALSE(answer.maybe_applied);
  trim(first + 1);
  expect_the_stray_to_make_no_record();
}

TEST_F(Strays, AConflictDoesNotLandOnceItsTagIsForgotten) {
  const SeqNum first = append(tag, "first");
  const Answer answer = call_with_a_stray(append_of(tag, "only if empty", {.if_last = SeqNum()}));
  EXPECT_EQ(answer.error, ErrorCode::kConflict);
  EXPECT_FALSE(answer.maybe_applied);
  trim(first + 1, true);
  expect_the_stray_to_make_no_record();
}

TEST_F(Strays, AnAcknowledgedAppendDoesNotLandAgainOnceItIsTrimmed) {
  trim(call_with_a_stray(append_of(tag, "charge")).seq + 1);
  expect_the_stray_to_make_no_record();
}

TEST_F(Strays, APrimaryThatLagsDoesNotRefuseAnIdThatTheEngineKnowsToBeFree) {
  const SeqNum first = append(tag, "charge", {.data = "first"});
  const size_t no_news = cluster.drop({.types = {wire::Update::kType}, .to = cluster.primary(0).loops});
  trim(first + 1);
  cluster.run_for(2ms);
  const Pending pending = engine(0).start(append_of(tag, "charge", {.data = "other"}));
  cluster.run_for(10ms);
  network().remove_filter(no_news);
  EXPECT_TRUE(engine(0).await(pending).ok());
}

TEST_F(Strays, AConflictWithItsOwnTrimmedRecordHasAnUnknownOutcome) {
  const size_t no_replies = cluster.drop({.types = {wire::ShardAppendReply::kType}});
  const Pending pending = engine(0).start(append_of(tag, "only if empty", {.if_last = SeqNum()}));
  cluster.run_until("its record", [&] { return cluster.state().tail() == SeqNum(1); });
  EXPECT_EQ(engine(1).read(tag).records.size(), 1);
  trim(SeqNum(2));
  network().remove_filter(no_replies);
  const Answer answer = engine(0).await(pending);
  EXPECT_EQ(answer.error, ErrorCode::kConflict);
  EXPECT_TRUE(answer.maybe_applied);
}

TEST_F(Strays, ATrimAloneLeavesARefusalDefinite) {
  append(other_tag, "trimmed");
  append(tag, "charge", {.data = "first"});
  const Answer answer = engine(0).await(start_across_a_trim(append_of(tag, "charge", {.data = "other"})));
  EXPECT_EQ(engine(0).host().metric("engine_outdated_appends_total"), 1);
  EXPECT_EQ(answer.error, ErrorCode::kIdReused);
  EXPECT_FALSE(answer.maybe_applied);
}

TEST_F(Strays, AStrayThatHeedsNoTrimMakesTheOutcomeUnknown) {
  append(other_tag, "trimmed");
  const SeqNum first = append(tag, "charge", {.data = "first"});
  const Pending pending = start_across_a_trim(append_of(tag, "charge", {.data = "other"}));
  hold_next_copy();
  const Answer answer = engine(0).await(pending);
  EXPECT_EQ(answer.error, ErrorCode::kIdReused);
  EXPECT_TRUE(answer.maybe_applied);

  trim(first + 1);
  cluster.run_for(10ms);
  network().release_held();
  cluster.run_for(10ms);
  EXPECT_THAT(engine(1).read(tag, first).seqs(), ElementsAre(first + 1));
}

TEST_F(Strays, TrimsWithoutAPauseKeepNoAppendOut) {
  append_many(other_tag, 1000);
  const Pending pending = engine(0).start(append_of(tag, "linked", {.also = {other_tag}}));
  for (SeqNum before(2); before < SeqNum(1000) && !pending->arrived; ++before) {
    engine(1).start(Trim{before});
    cluster.run_for(200us);
  }
  EXPECT_TRUE(pending->ok());
  EXPECT_EQ(engine(0).host().metric("engine_outdated_appends_total"), 1);
}

}  // namespace
}  // namespace metalog::sim
