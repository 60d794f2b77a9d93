// A call whose attempt comes late touches nothing that came after it began.
#include "common/wire/workflow.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class LateCalls : public Story {
 protected:
  LateCalls() : Story({.storage_nodes = 4, .id_grace_records = 10}) {}

  // Has the replicas drop what is trimmed, with its IDs.
  void lap() {
    append_many(cluster.tag_on(0, "filler"), 60, 4000);
    trim(cluster.state().tail() + 1, true);
    cluster.run_for(17s);
  }

  void see_through(const wire::Command& command) {
    for (int i = 0; i < 100; ++i, cluster.run_for(100ms)) {
      if (decode<wire::Completion>(engine(1).insist(command).text).value().done) return;
    }
    ADD_FAILURE() << "the command never ends";
  }
};

TEST_F(LateCalls, ACancelOrASignalDoesNotReachTheNextWorkflowWithThatId) {
  append(tag, "input", {.hold = kHold});
  std::vector<Append> calls;
  for (const std::string& id : {std::string("cancel"), text(wire::kSignalPrefix, "paid")}) {
    calls.push_back(append_of(tag, id, {.hold = kHoldIfNew}));
    calls.back().since = cluster.state().trims().before;
  }
  append(tag, std::string(wire::kResultId), {.hold = kRelease});
  trim(cluster.state().tail() + 1, true);
  const SeqNum again = append(tag, "input", {.if_last = SeqNum(), .hold = kHold});
  for (int laps = 0; laps < 4; ++laps, lap()) {
    for (const Append& call : calls) EXPECT_EQ(engine(0).call(call).error, ErrorCode::kTrimmed) << laps;
  }
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(again));
}

TEST_F(LateCalls, AStepOfAnUnheldWorkflowDoesNotReachTheNextWorkflowWithThatId) {
  Append step = append_of(tag, "step/label");
  step.since = cluster.state().trims().before;
  append(tag, "input");
  trim(cluster.state().tail() + 1, true);
  EXPECT_EQ(engine(0).call(step).error, ErrorCode::kTrimmed);
  const SeqNum again = append(tag, "input", {.if_last = SeqNum(), .hold = kHold});
  for (int laps = 0; laps < 4; ++laps, lap())
    EXPECT_EQ(engine(0).call(step).error, ErrorCode::kTrimmed) << laps;
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(again));
}

// Its engine had sent it twice, and one copy was still on its way.
TEST_F(LateCalls, ASignalThatWasToldEndedDoesNotReachTheNextWorkflowWithThatId) {
  append(tag, "input", {.hold = kHold});
  const SeqNum result = append(tag, std::string(wire::kResultId), {.hold = kRelease});
  trim(result + 1);
  const size_t slow = network().add_filter([this](const Host&, const Host&, const Message& message) {
    const bool is_first = network().held() == 0 && message.body.find("signal/paid") != Bytes::npos;
    return is_first && message.type != wire::DatedAppend::kType ? Treatment::kHold : Treatment::kDeliver;
  });
  const Answer told = engine(0).append(tag, text(wire::kSignalPrefix, "paid"), {.hold = kHoldIfNew});
  ASSERT_TRUE(told.error == ErrorCode::kEnded && !told.maybe_applied) << told;
  ASSERT_EQ(network().held(), 1);
  network().remove_filter(slow);
  trim(result + 1, true);
  const SeqNum again = append(tag, "input", {.if_last = SeqNum(), .hold = kHold});
  network().release_held();
  cluster.run_for(1s);
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(again));
  EXPECT_TRUE(engine(0).append(tag, text(wire::kSignalPrefix, "paid"), {.hold = kHoldIfNew}).ok());
}

// With the date 1, a shard that has forgotten anything would refuse all of the client's appends.
TEST_F(LateCalls, AnEngineThatHasJustStartedGivesNoDateUntilItKnowsOne) {
  lap();
  restart_engine(0);
  network().isolate({&engine(0).host()});
  Append question = append_of(tag, "question");
  question.since = SeqNum();
  const Pending date = engine(0).start(question);
  cluster.run_for(100ms);
  network().heal();
  const Answer answer = engine(0).await(date);
  EXPECT_TRUE(answer.error == ErrorCode::kTrimmed && answer.seq == cluster.state().trims().before) << answer;
}

// Its retry was told that the workflow had started, by a history that no longer had the input.
TEST_F(LateCalls, AStartDoesNotRunAWorkflowAgainThatHadACheckpoint) {
  append(tag, "input", {.hold = kHold});
  const SeqNum checkpoint = append(tag, "checkpoint");
  ASSERT_TRUE(engine(0).call(Release{tag, checkpoint}).ok());
  for (int laps = 0; laps < 3; ++laps) lap();
  Append call = append_of(tag, "input", {.if_last = SeqNum(), .hold = kHold});
  call.since = cluster.state().trims().before;
  ASSERT_EQ(engine(1).call(call).error, ErrorCode::kConflict);
  append(tag, std::string(wire::kResultId), {.hold = kRelease});
  trim(cluster.state().tail() + 1, true);
  for (int laps = 0; laps < 4; ++laps, lap())
    EXPECT_EQ(engine(0).call(call).error, ErrorCode::kTrimmed) << laps;
}

TEST_F(LateCalls, AnErasureSparesALaterRecordThatIsHeldAndCopiedForwardAfterwards) {
  append(other_tag, "hold", {.hold = kHold});
  append(tag, "old", {.data = "old address", .also = {other_tag}, .hold = kHold});
  lap();
  const wire::EraseCommand call{tag, engine(0).tail()};
  const SeqNum later = append(tag, "new", {.data = "new address", .also = {other_tag}});
  engine(1).erase_and_wait(call);
  EXPECT_EQ(cluster.find_on_disks("old address"), "");
  for (int laps = 0; laps < 2; ++laps) lap();
  EXPECT_THAT(engine(1).read(tag, call.upto).seqs(), ElementsAre(later));
  EXPECT_EQ(engine(1).read(other_tag).records.back().id, "new");
}

TEST_F(LateCalls, AnErasureLeavesATagAloneThatWasForgottenAndIsNew) {
  append(tag, "record", {.data = "old address"});
  const wire::EraseCommand call{tag, engine(0).tail()};
  trim(call.upto + 1, true);
  const SeqNum later = append(tag, "record", {.data = "new address", .if_last = SeqNum()});
  engine(1).erase_and_wait(call);
  EXPECT_EQ(cluster.find_on_disks("old address"), "");
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(later));
  EXPECT_TRUE(engine(1).append(tag, "record", {.data = "new address"}).duplicate);
}

// None of them has an `upto`, so each is dated by its arrival.
TEST_F(LateCalls, AReleaseInAPausedEngineLeavesALaterHoldAlone) {
  const SeqNum first = append(tag, "first", {.hold = kHold});
  cluster.run_for(100ms);
  engine(1).host().pause();
  const std::vector<Pending> late{engine(1).start(Release{tag}, 60s),
                                  engine(1).start(Release{tag, first + 2}, 60s),
                                  engine(1).start(append_of(tag, "end", {.hold = kRelease}), 60s)};
  cluster.run_for(10ms);
  const SeqNum again = append(tag, "again", {.hold = kHold});
  engine(1).host().resume();
  for (const Pending& call : late) EXPECT_TRUE(engine(1).await(call).retryable()) << engine(1).await(call);
  lap();
  EXPECT_THAT(engine(0).read(tag).seqs(), ElementsAre(first, again));
  EXPECT_TRUE(engine(1).append(tag, "end", {.hold = kRelease}).ok());
  lap();
  EXPECT_THAT(engine(0).held(), IsEmpty());
}

// The record was there when the repeat began, so the release must count as later than the repeat's date.
TEST_F(LateCalls, AReleaseAtAPrimaryThatMissedATrimLetsNoRepeatIn) {
  const SeqNum held = append(tag, "first", {.hold = kHold});
  cluster.run_for(100ms);
  const size_t deaf = cluster.drop({.types = {wire::Update::kType}, .to = cluster.primary(0).loops});
  trim(held + 1);
  const Pending repeat = engine(0).start(append_of(tag, "first", {.hold = kHold}));
  cluster.run_for(1ms);
  const Pending release = engine(1).start(Release{tag, std::nullopt, held});
  cluster.run_for(10ms);
  network().remove_filter(deaf);
  EXPECT_TRUE(engine(1).await(release).ok());
  const Answer answer = engine(0).await(repeat);
  EXPECT_TRUE(answer.duplicate || answer.error == ErrorCode::kTrimmed) << answer;
  EXPECT_EQ(engine(0).tail(), held);
}

TEST_F(LateCalls, AReleaseGivesUpNoRecordPastItsDate) {
  const SeqNum date = append(tag, "first", {.hold = kHold});
  const SeqNum later = append(tag, "later", {.hold = kHold});
  trim(later + 1);
  EXPECT_EQ(engine(0).call(Release{tag, later + 1, date}).error, ErrorCode::kConflict);
  EXPECT_THAT(engine(0).read(tag).seqs(), ElementsAre(date, later));
}

// The tag wasn't held when the call began, so in time it would have done nothing.
TEST_F(LateCalls, AReleaseGivesUpNothingOfAHoldThatBeganLater) {
  const SeqNum date = append(tag, "first");
  const SeqNum held = append(tag, "hold", {.hold = kHold});
  for (int laps = 0; laps < 3; ++laps, lap()) {
    EXPECT_EQ(engine(0).call(Release{tag, date + 1, date}).error, ErrorCode::kConflict);
    EXPECT_THAT(engine(0).read(tag).seqs(), ElementsAre(date, held));
  }
  const SeqNum prolonged = append(tag, "hold again", {.hold = kHold});
  EXPECT_TRUE(engine(0).call(Release{tag, date + 1, held}).ok());
  EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);
  EXPECT_THAT(engine(0).read(tag, date).seqs(), ElementsAre(held, prolonged));
}

// At first it can only be given the date 1.
TEST_F(LateCalls, AnUndatedAppendThatMeetsAStartingEngineIsTakenUnlessThatTakesLong) {
  append(tag, "record");
  for (int laps = 0; laps < 3; ++laps) lap();
  for (const bool takes_long : {true, false}) {
    restart_engine(0);
    network().isolate({&engine(0).host()});
    const Pending early = engine(0).start(append_of(tag, "record"));
    cluster.run_for(takes_long ? 2000ms : 100ms);
    network().heal();
    const Answer answer = engine(0).await(early);
    EXPECT_TRUE(takes_long ? answer.error == ErrorCode::kUnavailable : answer.ok()) << answer;
  }
}

// The refusal is older than the trim and the new record, as that of a replaced primary may be.
TEST_F(LateCalls, AnIdThatWasErasedIsNotRefusedOnceANewRecordHasIt) {
  const SeqNum erased = append(tag, "record");
  engine(0).erase_and_wait({tag, erased});
  const size_t slow = cluster.hold({.types = {wire::ShardAppendReply::kType}, .to = {&engine(1).host()}});
  const Pending retry = engine(1).start(append_of(tag, "record"));
  cluster.run_for(2ms);
  ASSERT_GT(network().held(), 0);
  trim(erased + 1, true);
  const SeqNum again = append(tag, "record");
  network().remove_filter(slow);
  network().release_held();
  const Answer answer = engine(1).await(retry);
  EXPECT_TRUE(answer.duplicate && answer.seq == again) << answer;
}

TEST_F(LateCalls, ADrainOrARemovalDoesNotUndoALaterAdd) {
  const Member member = cluster.storage(3).member;
  cluster.run_for(100ms);
  engine(0).host().pause();
  const std::vector<Pending> late{engine(0).start(wire::DrainCommand{member.name}, 60s),
                                  engine(0).start(wire::RemoveCommand{member.name}, 60s)};
  cluster.run_for(10ms);
  see_through(wire::DrainCommand{member.name});
  see_through(wire::AddCommand{member});
  const MetaIndex added = cluster.state().members_index();
  engine(0).host().resume();
  for (const Pending& call : late)
    EXPECT_FALSE(decode<wire::Completion>(engine(0).await(call).text).value().done);
  EXPECT_EQ(cluster.state().members_index(), added);
}

}  // namespace
}  // namespace metalog::sim
