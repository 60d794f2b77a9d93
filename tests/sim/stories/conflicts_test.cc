// A primary's conflict is only a hint, and a strong read decides.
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

}  // namespace
}  // namespace metalog::sim
