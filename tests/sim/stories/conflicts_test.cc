// A primary's conflict is only a hint, and a strong read decides.
#include "common/wire/conflict.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class Conflicts : public Story {
 protected:
  // The append makes record 1 under a new primary, whose replies are lost. The old one's hint is held.
  Pending win_behind_a_late_hint_of_a_conflict() {
    const size_t no_copies = cluster.drop({.types = kEntries});
    engine(1).start(append_of(tag, "rival that dies"));
    cluster.run_for(2ms);
    restart_engine(1);
    const size_t holding = cluster.hold({.types = {wire::ShardAppendReply::kType}});
    Pending pending = engine(0).start(append_of(tag, "only if empty", {.if_last = SeqNum()}));
    cluster.run_for(2ms);
    network().remove_filter(holding);
    no_replies = cluster.drop({.types = {wire::ShardAppendReply::kType}});
    fail_over(0);
    network().remove_filter(no_copies);
    cluster.run_until("the record", [&] { return cluster.state().tail() == SeqNum(1); });
    return pending;
  }

  std::vector<SeqNum> missing_after(SeqNum known, SeqNum last) {
    const Answer answer = engine(1).insist(append_of(tag, "stale", {.if_last = known}), ErrorCode::kConflict);
    EXPECT_EQ(answer.error, ErrorCode::kConflict);
    EXPECT_EQ(answer.seq, last);
    return answer.seqs();
  }

  size_t no_replies = 0;
};

TEST_F(Conflicts, ADeposedPrimaryAndALaggingEngineDoNotAgreeOnAnOldLastRecord) {
  append(tag, "first");
  cluster.run_for(200ms);
  const Node& deposed = cluster.primary(0);
  Host& lagging = engine(1).host();
  const size_t no_news =
      cluster.drop({.from = cluster.hosts(Role::kSequencer), .to = {&lagging, &deposed.host()}});
  const size_t only_deposed = cluster.drop(
      {.from = {&lagging}, .to = {&cluster.followers(0)[0]->host(), &cluster.followers(0)[1]->host()}});
  fail_over(0);
  const SeqNum last = append(tag, "second");

  const Pending pending = engine(1).start(append_of(tag, "only if empty", {.if_last = SeqNum()}));
  cluster.run_for(500ms);
  network().remove_filter(no_news);
  network().remove_filter(only_deposed);
  const Answer answer = engine(1).await(pending);
  EXPECT_EQ(answer.error, ErrorCode::kConflict);
  EXPECT_EQ(answer.seq, last);
}

TEST_F(Conflicts, AnAppendDoesNotConflictWithItsOwnRecord) {
  const Pending pending = win_behind_a_late_hint_of_a_conflict();
  network().release_held();
  cluster.run_for(10ms);
  network().remove_filter(no_replies);
  EXPECT_TRUE(engine(0).await(pending).ok());
}

TEST_F(Conflicts, OneWithItsOwnTrimmedRecordHasAnUnknownOutcome) {
  const Pending pending = win_behind_a_late_hint_of_a_conflict();
  EXPECT_EQ(engine(1).read(tag).records.size(), 1);
  trim(SeqNum(2));
  network().release_held();
  const Answer answer = engine(0).await(pending);
  EXPECT_EQ(answer.error, ErrorCode::kConflict);
  EXPECT_TRUE(answer.maybe_applied);
}

TEST_F(Conflicts, OneBringsAllTheMissingRecordsOrNone) {
  const std::vector<SeqNum> seqs = append_many(tag, wire::kMaxMissingRecords + 1);
  EXPECT_EQ(missing_after(seqs[0], seqs.back()), std::vector(seqs.begin() + 1, seqs.end()));
  EXPECT_THAT(missing_after({}, seqs.back()), IsEmpty());
}

TEST_F(Conflicts, OneBringsNoLargeRecord) {
  SeqNum known;
  for (const size_t size_bytes : {wire::kMaxMissingBytes, 3 * wire::kMaxMissingBytes}) {
    const SeqNum last = append_many(tag, 1, size_bytes)[0];
    EXPECT_THAT(missing_after(std::exchange(known, last), last), IsEmpty());
  }
}

TEST_F(Conflicts, OneBringsNoRecordsWithAGapBeforeThem) {
  const std::vector<SeqNum> seqs = append_many(tag, 3);
  trim(seqs[2]);
  EXPECT_THAT(missing_after(seqs[0], seqs[2]), IsEmpty());
  EXPECT_THAT(missing_after(seqs[1], seqs[2]), ElementsAre(seqs[2]));
  engine(0).erase({tag, seqs[2]});
  const SeqNum last = append(tag, "after the erasure");
  EXPECT_THAT(missing_after(seqs[1], last), IsEmpty());
  EXPECT_THAT(missing_after(seqs[2], last), ElementsAre(last));
}

TEST_F(Conflicts, OneDoesNotHideAForgetting) {
  const std::vector<SeqNum> seqs = append_many(tag, 2);
  engine(0).forget(seqs[1] + 1);
  EXPECT_THAT(missing_after(seqs[0], {}), IsEmpty());
  const SeqNum last = append(tag, "new again");
  EXPECT_THAT(missing_after(seqs[0], last), IsEmpty());
  EXPECT_THAT(missing_after({}, last), ElementsAre(last));
}

}  // namespace
}  // namespace metalog::sim
