// A call may have several attempts, and an engine may send several copies of each. A trim can remove the
// record that one of them made or was refused for. There must be no second record, and the outcome must stay
// true.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class Strays : public Story {
 protected:
  explicit Strays(Duration id_window = {}) : Story({.id_window = id_window, .network_repeats = false}) {}

  // The attempt waits in the socket of engine 0, which is paused, while engine 1 answers the call.
  Pending abandon_at_a_paused_engine(const Append& append) {
    cluster.run_for(10ms);
    engine(0).host().pause();
    Pending stray = engine(0).start(append);
    cluster.run_for(10ms);
    EXPECT_TRUE(engine(1).insist(append).ok());
    return stray;
  }

  // It wakes to a trim of everything.
  void expect_the_paused_attempt_to_make_no_record(const Pending& stray, bool forget) {
    const SeqNum tail = engine(1).tail();
    engine(1).insist(Trim{tail + 1, forget});
    cluster.run_for(forget ? 16s : 10ms);
    engine(0).host().resume();
    EXPECT_EQ(engine(0).await(stray).error, ErrorCode::kTrimmed);
    EXPECT_EQ(engine(1).tail(), tail);
  }

  static Append dated(Append append, SeqNum since) {
    append.since = since;
    return append;
  }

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

TEST_F(Strays, AReplacedPrimaryCallsNoIdTrimmedThatANewRecordHas) {
  const Append call = dated(append_of(tag, "charge"), SeqNum(1));
  trim(engine(0).insist(call).seq + 1);
  cluster.settle();
  const Node& replaced = cluster.primary(0);
  std::vector<Host*> island = replaced.loops;
  island.push_back(&engine(1).host());
  std::vector<Host*> rest = cluster.hosts(Role::kSequencer);
  for (const Node* node : cluster.followers(0)) rest.push_back(&node->host());
  const std::array cuts{cluster.drop({.from = island, .to = rest}),
                        cluster.drop({.from = rest, .to = island})};
  cluster.run_until("another primary", [&] { return &cluster.primary(0) != &replaced; });
  trim(cluster.state().trims().before, true);
  const SeqNum kept = append(tag, "charge");

  const Pending late = engine(1).start(call);
  cluster.run_for(50ms);
  for (const size_t cut : cuts) network().remove_filter(cut);
  const Answer answer = engine(1).await(late);
  EXPECT_TRUE(answer.duplicate && answer.seq == kept) << answer;
}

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
  trim(first + 1, true);
  cluster.run_for(2ms);
  const Pending pending = engine(0).start(append_of(tag, "charge", {.data = "other"}));
  cluster.run_for(10ms);
  network().remove_filter(no_news);
  EXPECT_TRUE(engine(0).await(pending).ok());
}

TEST_F(Strays, ACallWhoseOwnRecordIsTrimmedHasAnUnknownOutcome) {
  const size_t no_replies = cluster.drop({.types = {wire::ShardAppendReply::kType}});
  const Pending pending = engine(0).start(append_of(tag, "only if empty", {.if_last = SeqNum()}));
  cluster.run_until("its record", [&] { return cluster.state().tail() == SeqNum(1); });
  EXPECT_EQ(engine(1).read(tag).records.size(), 1);
  trim(SeqNum(2));
  network().remove_filter(no_replies);
  const Answer answer = engine(0).await(pending);
  EXPECT_EQ(answer.error, ErrorCode::kTrimmed);
  EXPECT_TRUE(answer.maybe_applied);
  EXPECT_FALSE(answer.retry);
}

TEST_F(Strays, ATrimAloneLeavesARefusalDefinite) {
  append(other_tag, "trimmed");
  append(tag, "charge", {.data = "first"});
  const Answer answer = engine(0).await(start_across_a_trim(append_of(tag, "charge", {.data = "other"})));
  EXPECT_EQ(answer.error, ErrorCode::kIdReused);
  EXPECT_FALSE(answer.maybe_applied);
}

TEST_F(Strays, ACopyThatWasSentAfterATrimDoesNotOutliveTheNext) {
  append(other_tag, "trimmed");
  const SeqNum first = append(tag, "charge", {.data = "first"});
  const Pending pending = engine(0).start(append_of(tag, "charge", {.data = "other"}));
  hold_next_copy();
  engine(1).insist(Trim{SeqNum(2)});
  const size_t filter = cluster.hold({.types = {wire::ShardAppend::kType}});
  cluster.run_until("another copy", [&] { return network().held() > 1; });
  network().remove_filter(filter);
  const Answer answer = engine(0).await(pending);
  EXPECT_EQ(answer.error, ErrorCode::kIdReused);
  EXPECT_FALSE(answer.maybe_applied);
  trim(first + 1);
  expect_the_stray_to_make_no_record();
}

TEST_F(Strays, APausedEngineMakesNoSecondRecord) {
  expect_the_paused_attempt_to_make_no_record(abandon_at_a_paused_engine(append_of(tag, "charge")), false);
}

TEST_F(Strays, APausedEngineMakesNoSecondRecordOnceTheIndexHasForgottenTheTag) {
  expect_the_paused_attempt_to_make_no_record(abandon_at_a_paused_engine(append_of(tag, "charge")), true);
}

// The tail at which this call began lies past the record that it was acknowledged with.
TEST_F(Strays, APausedEngineDoesNotRepeatTheOldRecordOfADuplicate) {
  append(tag, "charge");
  append_many(other_tag, 3);
  expect_the_paused_attempt_to_make_no_record(abandon_at_a_paused_engine(append_of(tag, "charge")), false);
}

TEST_F(Strays, ADatedAttemptMakesNoSecondRecordHoweverLateItArrives) {
  const Append call = dated(append_of(tag, "charge"), SeqNum(1));
  const SeqNum seq = engine(1).call(call).seq;
  trim(seq + 1, true);
  for (const Duration delay : {Duration(10ms), Duration(16s)}) {
    cluster.run_for(delay);
    EXPECT_EQ(engine(0).call(call).error, ErrorCode::kTrimmed);
  }
  cluster.power_cycle_all();
  cluster.settle();
  const Answer refusal = engine(0).call(call);
  EXPECT_EQ(refusal.error, ErrorCode::kTrimmed);
  EXPECT_FALSE(refusal.maybe_applied);
  // A call that begins after the trim may use the ID again.
  EXPECT_EQ(engine(0).call(dated(call, refusal.seq)).seq, seq + 1);
}

TEST_F(Strays, AnOldDateKeepsNoAppendFromATagThatLostNothing) {
  trim(append(other_tag, "trimmed") + 1);
  cluster.run_for(16s);
  EXPECT_TRUE(engine(0).call(dated(append_of(tag, "charge"), SeqNum(1))).ok());
}

TEST_F(Strays, AnUndatedAppendOnAConnectionThatWasIdleForLongIsTaken) {
  engine(1).insist(Trim{append(tag, "trimmed") + 1, true});
  cluster.run_for(16s);
  EXPECT_TRUE(engine(0).append(tag, "charge").ok());
}

TEST_F(Strays, ADateThatTheLogHasNotReachedIsInvalid) {
  EXPECT_EQ(engine(0).call(dated(append_of(tag, "charge"), SeqNum(2))).error, ErrorCode::kInvalid);
}

TEST_F(Strays, TheRetryOfAPartlyTrimmedBatchIsNotSaidToHaveOtherContent) {
  const Append batch{tag, {{"a"}, {"b"}, {"c"}}};
  trim(engine(0).call(batch).seq + 1);
  cluster.run_for(10ms);
  const Answer answer = engine(0).call(batch);
  EXPECT_EQ(answer.error, ErrorCode::kTrimmed);
  EXPECT_FALSE(answer.maybe_applied);
  EXPECT_EQ(engine(0).call(Append{tag, {{"a"}, {"b"}, {"c", "other"}}}).error, ErrorCode::kIdReused);
}

struct StraysInAWindow : Strays {
  StraysInAWindow() : Strays(kUsualWindow) {}
};

TEST_F(StraysInAWindow, TrimsWithoutAPauseKeepNoAppendOut) {
  append_many(tag, 1000);
  const std::string new_tag = cluster.tag_on(0, "new");
  const std::array calls{
      engine(0).start(append_of(tag, "linked", {.also = {other_tag}})),
      engine(0).start(
          dated(append_of(new_tag, "first", {.also = {other_tag}, .if_last = SeqNum()}), SeqNum(1)))};
  for (SeqNum before(2); before < SeqNum(1000) && engine(0).in_flight() > 0; ++before) {
    engine(1).start(Trim{before, true});
    cluster.run_for(200us);
  }
  cluster.run_for(1us);
  for (const Pending& call : calls) EXPECT_TRUE(call->ok()) << *call;
  EXPECT_EQ(engine(0).host().metric("engine_resent_appends_total"), 0);
}

}  // namespace
}  // namespace metalog::sim
