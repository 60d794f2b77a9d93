// What a release gives up stays gone, its IDs are judged exactly, and the answers to it are true.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class Releases : public Story {
 protected:
  Releases() : Story({.id_grace_records = 10}) {}

  SeqNum hold(const std::string& id) { return append(tag, id, {.hold = kHold}); }
  void trim_all(bool forget = false) { trim(cluster.state().tail() + 1, forget); }
  Release dated(std::optional<SeqNum> before = {}) { return {tag, before, cluster.state().tail()}; }
  void release(std::optional<SeqNum> before = {}) { EXPECT_TRUE(engine(0).insist(dated(before)).ok()); }

  // Has the replicas copy what is held, and drop the rest.
  void lap() {
    append_many(cluster.tag_on(0, "filler"), 60, 4000);
    trim_all();
    cluster.run_for(17s);
  }

  Answer call_now(const std::string& id) {
    Append call = append_of(tag, id);
    call.since = cluster.state().trims().before;
    return engine(0).call(call);
  }

  void expect_release_beside_holds(const std::vector<std::string>& also) {
    hold("first");
    Pending releasing;
    std::vector<Pending> appends;
    for (int i = 0; i < 2000 && !(releasing && releasing->ok()); ++i) {
      if (i >= 100 && (!releasing || releasing->arrived))
        releasing = engine(0).start(append_of(tag, "result", {.also = also, .hold = kRelease}));
      appends.push_back(engine(1).start(append_of(tag, text("step ", i), {.hold = kHold})));
      cluster.run_for(100us);
    }
    EXPECT_TRUE(releasing->ok());
    for (const Pending& pending : appends) EXPECT_TRUE(engine(1).await(pending).ok());
  }
};

TEST_F(Releases, AloneFreeAnIdThatAFurtherTagsHoldKeeps) {
  for (const std::string& home : {cluster.tag_on(0, "shipment"), other_tag}) {
    const SeqNum opening = hold(home);
    const Append payment = append_of(home, "payment", {.also = {tag}});
    const SeqNum paid = engine(0).insist(payment).seq;
    for (const bool forgets : {false, true}) {
      lap();
      trim_all(forgets);
      EXPECT_EQ(engine(0).insist(payment).error, ErrorCode::kTrimmed);
      const Node& rebuilt = *cluster.followers(0)[0];
      rebuilt.wipe();
      rebuilt.boot();
      cluster.settle();
      make_primary(0, rebuilt);
    }
    EXPECT_THAT(engine(0).read(tag, opening).seqs(), ElementsAre(paid));
    append(home + "/other", "payment", {.also = {tag}});
    trim_all();
    release();
    EXPECT_EQ(engine(0).insist(payment).error, ErrorCode::kTrimmed);
    trim(append_many("filler", 1).back() + 1, true);
    EXPECT_TRUE(engine(0).insist(payment).ok());
  }
}

TEST_F(Releases, AloneFreeTheIdOfAnErasedRecordThatAFurtherTagsHoldKeeps) {
  for (const std::string& home : {cluster.tag_on(0, "customer"), other_tag}) {
    const SeqNum opening = hold(home);
    const Append address = append_of(home, "address", {.also = {tag}});
    const SeqNum erased = engine(0).insist(address).seq;
    engine(0).erase({home, erased});
    lap();
    trim_all(true);
    EXPECT_EQ(engine(0).insist(address).error, ErrorCode::kTrimmed);
    EXPECT_THAT(engine(0).read(tag, opening).seqs(), ElementsAre(erased));
  }
}

TEST_F(Releases, AloneLetARepeatThatAHoldOnItsOwnShardKeepsMeetItsCondition) {
  hold("open");
  const std::string seat = cluster.tag_on(0, "seat");
  const Append booking = append_of(seat, "booking", {.also = {tag}, .if_last = SeqNum()});
  const Append rival = append_of(seat, "rival", {.also = {tag}, .if_last = SeqNum()});
  ASSERT_TRUE(engine(0).insist(booking).ok());
  lap();
  cluster.run_for(kUsualWindow + 30s);
  lap();
  EXPECT_EQ(engine(0).insist(booking).error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(0).insist(rival).error, ErrorCode::kConflict);

  trim_all(true);
  append(seat, "another booking", {.if_last = SeqNum()});
  EXPECT_EQ(engine(0).insist(booking).error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(0).insist(rival).error, ErrorCode::kConflict);
}

TEST_F(Releases, AConflictNeedsNoLinkIfItsTagHasLostNothingSinceItsCondition) {
  const SeqNum first = append(other_tag, "first");
  lap();
  cluster.run_for(kUsualWindow + 30s);
  append(other_tag, "second");
  cluster.drop({.types = {storage::AddLink::kType}});
  EXPECT_EQ(engine(0).append(other_tag, "rival", {.also = {tag}, .if_last = first}).error,
            ErrorCode::kConflict);
}

TEST_F(Releases, LeaveAConflictWithNoNeedOfItsFurtherTagsShard) {
  append(other_tag, "first");
  trim_all(true);
  append(other_tag, "second");
  const Offset length = shard(0).ordered.length;
  const size_t cut = cluster.drop({.types = {storage::AddLink::kType}});
  EXPECT_EQ(engine(0).append(other_tag, "rival", {.also = {tag}, .if_last = SeqNum()}).error,
            ErrorCode::kConflict);
  network().remove_filter(cut);
  cluster.run_for(1s);
  EXPECT_EQ(shard(0).ordered.length, length);
}

TEST_F(Releases, ASecondReleaseBringsNothingBack) {
  hold("old");
  trim_all();
  release();
  const SeqNum newer = hold("new");
  release();
  for (const Node* node : cluster.nodes(Role::kStorage))
    EXPECT_EQ(read_from(*node, tag).error, ErrorCode::kTrimmed);
  EXPECT_THAT(engine(0).read(tag, newer - 1).seqs(), ElementsAre(newer));
}

TEST_F(Releases, OneThatAHoldOvertookFailsIfThatHoldWouldHaveCoveredMore) {
  release(hold("old") + 1);
  const Release late = dated();
  hold("new");
  EXPECT_EQ(engine(0).call(late).error, ErrorCode::kConflict);
}

TEST_F(Releases, ALateOneWithBeforeCutsNoHoldThatFollowsAWholeRelease) {
  const SeqNum old = hold("old");
  const Release late = dated(old + 1);
  release();
  const SeqNum newer = hold("new");
  EXPECT_EQ(engine(0).call(late).error, ErrorCode::kConflict);
  trim_all();
  EXPECT_THAT(engine(0).read(tag).seqs(), ElementsAre(old, newer));
}

TEST_F(Releases, ARepeatThatBeginsWhileTheReleaseIsUnderWayMakesNoSecondRecord) {
  const SeqNum held = hold("charge");
  cluster.settle();
  const size_t slow = cluster.hold({.types = kEntries});
  const Pending releasing = engine(0).start(dated());
  cluster.run_for(2ms);
  trim_all();
  Append repeat = append_of(tag, "charge");
  repeat.since = held + 1;
  const Pending repeating = engine(1).start(repeat);
  cluster.run_for(2ms);
  ASSERT_FALSE(releasing->arrived);
  network().remove_filter(slow);
  EXPECT_TRUE(engine(0).await(releasing).ok());
  EXPECT_EQ(engine(1).await(repeating).error, ErrorCode::kTrimmed);

  append(other_tag, "filler");
  trim_all(true);
  EXPECT_TRUE(call_now("charge").ok());
}

TEST_F(Releases, AnIdThatOnlySharesItsHashWithAGivenUpOneIsNew) {
  const auto [used, unused] = cluster.ids_with_one_hash();
  hold(used);
  const SeqNum summary = append(tag, "summary");
  trim_all();
  release(summary);
  // The record is still in the log.
  EXPECT_EQ(call_now(used).error, ErrorCode::kTrimmed);
  EXPECT_TRUE(call_now(unused).ok());
}

TEST_F(Releases, SoIsOneWhoseTwinIsLeftOnlyAsAnId) {
  const auto [used, unused] = cluster.ids_with_one_hash();
  hold(used);
  const SeqNum summary = append(tag, "summary");
  trim_all();
  release(summary);
  cluster.run_for(17s);
  ASSERT_GT(cluster.primary(0).host().metric("storage_held_file_bytes"), 0);
  EXPECT_EQ(call_now(used).error, ErrorCode::kTrimmed);
  EXPECT_TRUE(call_now(unused).ok());
}

TEST_F(Releases, SoIsOneWhoseTwinWasCopiedBeforeItWasGivenUp) {
  const auto [used, unused] = cluster.ids_with_one_hash();
  hold(used);
  const SeqNum summary = append(tag, "summary");
  lap();
  release(summary);
  EXPECT_EQ(call_now(used).error, ErrorCode::kTrimmed);
  EXPECT_TRUE(call_now(unused).ok());
}

TEST_F(Releases, ALaterReleaseDoesNotRefuseAnIdOfAnEarlierLife) {
  hold("open");
  append(tag, "close", {.hold = kRelease});
  trim_all(true);
  hold("again");
  append(tag, "end", {.hold = kRelease});
  Append reused = append_of(tag, "open");
  Append repeat = append_of(tag, "again");
  reused.since = repeat.since = cluster.state().trims().before;
  trim_all();
  const Answer answer = engine(0).call(reused);
  EXPECT_TRUE(answer.ok() || answer.retry) << answer;
  EXPECT_FALSE(engine(0).call(repeat).retry);
}

TEST_F(Releases, ARebuiltReplicaRefusesAGivenUpIdToo) {
  hold("first");
  const SeqNum summary = append(tag, "summary");
  append_many(cluster.tag_on(0, "filler"), 60, 4000);
  trim_all();
  release(summary);
  cluster.run_for(17s);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    cluster.settle();
    cluster.run_for(1s);
  }
  EXPECT_EQ(call_now("first").error, ErrorCode::kTrimmed);
}

TEST_F(Releases, OneThatAHoldHasOvertakenIsRefusedIfItWouldHaveTakenRecords) {
  const SeqNum old = hold("old");
  trim_all();
  const Release call = dated();
  const SeqNum newer = hold("new");
  EXPECT_EQ(engine(0).call(call).error, ErrorCode::kConflict);
  EXPECT_THAT(engine(0).read(tag).seqs(), ElementsAre(old, newer));
}

TEST_F(Releases, AGiveUpThatAHoldHasOnlyProlongedWorksAfterTheCopying) {
  hold("first");
  const SeqNum second = hold("second");
  const Release call = dated(second);
  const SeqNum third = hold("third");
  lap();
  EXPECT_TRUE(engine(0).call(call).ok());
  EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);
  EXPECT_THAT(engine(0).read(tag, second - 1).seqs(), ElementsAre(second, third));
}

// The flag says whether the copy is sent only after the release, while forgettings still spare the tag.
class LateCopies : public Releases, public testing::WithParamInterface<bool> {
 protected:
  // The engine's first copy stays on its way, and its second is answered.
  Answer call_and_leave_a_copy(const Append& call) {
    if (GetParam()) {
      release();
      trim(append_many("filler", 1).back() + 1);
    }
    cluster.settle();
    const size_t slow = cluster.hold({.types = {wire::ShardAppend::kType}});
    const Pending pending = engine(0).start(call);
    cluster.run_for(1ms);
    network().remove_filter(slow);
    return engine(0).await(pending);
  }

  void expect_nothing_after_a_release() {
    release();
    trim(append_many("filler", 1).back() + 1, true);
    network().release_held();
    cluster.run_for(1s);
    const Answer answer = engine(0).read(tag);
    EXPECT_TRUE(answer.ok() && answer.records.empty()) << answer;
  }
};

TEST_P(LateCopies, ARefusedAppendStaysOutWhenAReleaseMakesItsTagNew) {
  hold("first owner");
  trim_all(true);
  EXPECT_EQ(call_and_leave_a_copy(append_of(tag, "second owner", {.if_last = SeqNum()})).error,
            ErrorCode::kConflict);
  expect_nothing_after_a_release();
  EXPECT_TRUE(engine(0).append(tag, "third owner", {.if_last = SeqNum()}).ok());
}

TEST_P(LateCopies, SoDoesARefusedSignal) {
  hold("result");
  trim_all(true);
  EXPECT_EQ(call_and_leave_a_copy(append_of(tag, "signal/late", {.hold = kHoldIfNew})).error,
            ErrorCode::kEnded);
  expect_nothing_after_a_release();
  EXPECT_TRUE(engine(0).append(tag, "signal/early", {.hold = kHoldIfNew}).ok());
}

INSTANTIATE_TEST_SUITE_P(Sent, LateCopies, testing::Bool());

TEST_F(Releases, OneWaitsForARecordThatIsOnItsWayInAnotherShard) {
  const SeqNum old = hold("old");
  trim_all(true);
  cluster.settle();
  const size_t slow = cluster.hold({.types = {storage::LinkAdded::kType}});
  const Pending linking = engine(1).start(append_of(other_tag, "new", {.also = {tag}}));
  cluster.run_for(10ms);
  const size_t slower = network().add_filter([](const Host&, const Host&, const Message& message) {
    const bool is_entries = std::ranges::count(kEntries, message.type) > 0;
    return is_entries && load<ShardId>(message.body.data()) == 0 ? Treatment::kHold : Treatment::kDeliver;
  });
  network().release_held();
  const Pending releasing = engine(0).start(dated());
  network().remove_filter(slow);
  const SeqNum linked = engine(1).await(linking).seq;
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(old, linked));
  ASSERT_FALSE(releasing->arrived);
  network().remove_filter(slower);
  EXPECT_TRUE(engine(0).await(releasing).ok());
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(old, linked));
}

TEST_F(Releases, ABusyTagCannotStarveItsRelease) {
  hold("first");
  Pending releasing;
  std::vector<Pending> appends;
  for (int i = 0; i < 2000 && !(releasing && releasing->arrived); ++i) {
    if (i == 100) releasing = engine(0).start(dated());
    appends.push_back(engine(1).start(append_of(tag, text("own ", i))));
    appends.push_back(engine(1).start(append_of(other_tag, text("linked ", i), {.also = {tag}})));
    cluster.run_for(100us);
  }
  EXPECT_TRUE(releasing->ok());
  for (const Pending& pending : appends) EXPECT_TRUE(engine(1).await(pending).ok());
}

TEST_F(Releases, WritersThatHoldCannotStarveAGiveUp) {
  hold("first");
  const SeqNum summary = hold("summary");
  Pending releasing;
  std::vector<Pending> appends;
  for (int i = 0; i < 2000 && !(releasing && releasing->arrived); ++i) {
    if (i == 100) releasing = engine(0).start(dated(summary));
    appends.push_back(engine(1).start(append_of(tag, text("step ", i), {.hold = kHold})));
    cluster.run_for(100us);
  }
  EXPECT_TRUE(releasing->ok());
  for (const Pending& pending : appends) EXPECT_TRUE(engine(1).await(pending).ok());
}

TEST_F(Releases, WritersThatHoldCannotStarveAReleasingAppend) { expect_release_beside_holds({}); }

TEST_F(Releases, WritersThatHoldCannotStarveAReleasingAppendWithALink) {
  expect_release_beside_holds({other_tag});
}

TEST_F(Releases, AHoldIfNewThatAForgettingOvertakesHolds) {
  append(tag, "an earlier life");
  cluster.settle();
  const size_t slow = cluster.hold({.types = kEntries});
  const Pending holding = engine(0).start(append_of(tag, "first", {.hold = kHoldIfNew}));
  cluster.run_for(1ms);
  trim_all(true);
  ASSERT_FALSE(holding->arrived);
  network().remove_filter(slow);
  const SeqNum first = engine(0).await(holding).seq;
  lap();
  expect_on_every_replica(tag, {first});
}

TEST_F(Releases, AHoldIfNewThatOnlyATrimOvertakesDoesNot) {
  append(tag, "an earlier life");
  cluster.settle();
  const size_t slow = cluster.hold({.types = kEntries});
  const Pending holding = engine(0).start(append_of(tag, "later", {.hold = kHoldIfNew}));
  cluster.run_for(1ms);
  trim_all();
  network().remove_filter(slow);
  EXPECT_TRUE(engine(0).await(holding).ok());
  EXPECT_THAT(engine(0).held(), IsEmpty());
}

// From 64 changes on, a replica remembers only those that matter.
TEST_F(Releases, ATagThatHoldsWithEveryAppendIsReleasedLikeAnyOther) {
  trim(hold("first") + 1);
  for (int i = 0; i < 100; ++i) hold(text("early ", i));
  release();
  trim_all();
  std::vector<SeqNum> later(100);
  for (size_t i = 0; i < later.size(); ++i) later[i] = hold(text("late ", i));
  EXPECT_EQ(engine(0).call(Release{tag, {}, later[98]}).error, std::nullopt);
  trim_all();
  EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(0).read(tag, later[0] - 1).seqs(), later);
}

}  // namespace
}  // namespace metalog::sim
