// A call that a trim has only just overtaken is told from a repeat, or else may not begin again.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class YoungIds : public Story {
 protected:
  explicit YoungIds(const ClusterOptions& options = {.shards = 1, .id_window = 15s}) : Story(options) {}

  static Append dated(const std::string& of_tag, const std::string& id, SeqNum since = SeqNum(1)) {
    Append call = append_of(of_tag, id);
    call.since = since;
    return call;
  }

  void append_ids(const std::string& of_tag, size_t count) {
    for (size_t i = 0; i < count;) {
      Append call = append_of(of_tag, text(i++));
      for (; i < count && i % 50 != 0; ++i) call.records.push_back({text(i)});
      ASSERT_TRUE(engine(0).insist(call).ok());
    }
  }

  void trim_and_rebuild_every_replica() {
    trim(append("filler", text(cluster.state().tail())) + 1);
    cluster.run_for(500ms);
    for (const Node* node : cluster.nodes(Role::kStorage)) {
      node->wipe();
      node->boot();
      ASSERT_TRUE(cluster.settle());
    }
  }

  void expect_known_repeat(const Append& call) {
    const Answer answer = engine(0).call(call);
    EXPECT_TRUE(answer.error == ErrorCode::kTrimmed && !answer.retry && !answer.maybe_applied) << answer;
  }
};

TEST_F(YoungIds, OutlastTheRebuildOfEveryReplicaAndARestart) {
  append_ids(tag, 3);
  trim_and_rebuild_every_replica();
  for (int boots = 0; boots < 2; ++boots, cluster.power_cycle_all(), cluster.settle()) {
    for (const char* id : {"0", "1", "2"}) expect_known_repeat(dated(tag, id));
    EXPECT_TRUE(engine(0).call(dated(tag, text("new", boots))).ok());
  }
}

struct IdsInALongWindow : YoungIds {
  IdsInALongWindow() : YoungIds({.shards = 1, .id_window = kUsualWindow, .network_repeats = false}) {}
};

// A disk that they have filled takes no append, so no higher trim can come.
TEST_F(IdsInALongWindow, LeaveWithNoFurtherTrimAfterAnotherTagsReleaseAndARestart) {
  append("held", "first", {.hold = wire::HoldChange::kHold});
  append_ids(tag, 3);
  trim(cluster.state().tail() + 1);
  cluster.run_for(16s);
  EXPECT_TRUE(engine(0).insist(Release{"held"}).ok());
  cluster.power_cycle_all();
  cluster.settle();
  const SeqNum now = cluster.state().trims().before;
  expect_known_repeat(dated(tag, "0", now));
  cluster.run_for(kUsualWindow);
  expect_known_repeat(dated("held", "first", now));
  EXPECT_TRUE(engine(0).call(dated(tag, "0", now)).ok());
}

TEST_F(YoungIds, AreCopiedThoughTheyFillSeveralPages) {
  constexpr size_t kTags = 40;
  constexpr size_t kIds = 500;
  for (size_t i = 0; i < kTags; ++i) append_ids(text("tag/", i), kIds);
  trim_and_rebuild_every_replica();
  for (size_t i = 0; i < kTags; ++i) {
    expect_known_repeat(dated(text("tag/", i), "0"));
    expect_known_repeat(dated(text("tag/", i), text(kIds - 1)));
    EXPECT_TRUE(engine(0).call(dated(text("tag/", i), "new")).ok());
  }
}

TEST_F(YoungIds, AreCopiedThoughOneTagFillsSeveralPages) {
  constexpr size_t kIds = 20'000;
  append_ids(tag, kIds);
  trim_and_rebuild_every_replica();
  for (const size_t i : {0UL, 2047UL, 2048UL, 16'384UL, kIds - 1}) expect_known_repeat(dated(tag, text(i)));
  EXPECT_TRUE(engine(0).call(dated(tag, "new")).ok());
}

TEST_F(YoungIds, LeaveARebuiltReplicaOnceTheirWindowIsOver) {
  append_ids(tag, 3);
  trim_and_rebuild_every_replica();
  cluster.run_for(20s);
  const Answer old = engine(0).call(dated(tag, "new"));
  EXPECT_TRUE(old.error == ErrorCode::kTrimmed && old.retry) << old;
}

// The parameter says whether the tag is released by a record.
struct YoungIdsOnAFullDisk : YoungIds, testing::WithParamInterface<bool> {
  YoungIdsOnAFullDisk()
      : YoungIds(
            {.shards = 1, .id_window = 15s, .log = {.segment_bytes = 64 * kKiB, .capacity_bytes = kMiB}}) {}
};

TEST_P(YoungIdsOnAFullDisk, KeepTheRepeatOfAReleasedRecordFromBeginningAgain) {
  const SeqNum date = append(tag, "first", {.hold = wire::HoldChange::kHold}) + 1;
  trim(date);
  cluster.run_for(20s);
  if (GetParam()) {
    append(tag, "last", {.hold = wire::HoldChange::kRelease});
  } else {
    ASSERT_TRUE(engine(0).insist(Release{tag}).ok());
  }
  const std::string data(20'000, 'd');
  for (int i = 0; engine(0).call(append_of("filler", text(i), {.data = data}), 1s).ok();) ++i;
  trim(cluster.state().tail() + 1);
  cluster.run_for(2s);
  const Answer repeat = engine(0).call(dated(tag, "first", date));
  EXPECT_TRUE(repeat.error == ErrorCode::kTrimmed && !repeat.retry && repeat.maybe_applied) << repeat;
  EXPECT_TRUE(engine(0).call(dated("untouched", "new", date)).ok());
  cluster.run_for(20s);
  const Answer old = engine(0).call(dated(tag, "new", date));
  EXPECT_TRUE(old.error == ErrorCode::kTrimmed && old.retry) << old;
}

INSTANTIATE_TEST_SUITE_P(ByRecord, YoungIdsOnAFullDisk, testing::Bool());

}  // namespace
}  // namespace metalog::sim
