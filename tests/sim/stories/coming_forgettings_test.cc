// A forgetting meets an append whose condition names a record that it takes.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class ComingForgetting : public Story {
 protected:
  explicit ComingForgetting(size_t relays = 0) : Story({.relays = relays}) {}

  void stall_shards() { stall_ = cluster.hold({.types = kEntries}); }
  void resume_shards() {
    network().remove_filter(stall_);
    network().release_held();
  }
  Pending start_paying(SeqNum last) {
    Pending paying = engine(1).start(append_of(tag, "pay", {.if_last = last}), 20s);
    cluster.run_for(5ms);
    return paying;
  }
  void announce(SeqNum before) {
    engine(0).start(Trim{before, true});
    cluster.run_until("the announcement", [&] { return cluster.state().is_forgetting(); });
    cluster.run_for(5ms);
  }
  void await_forgetting() {
    cluster.run_until("the forgetting", [&] { return !cluster.state().is_forgetting(); });
  }
  void expect_new_tag(const Pending& paying) {
    EXPECT_EQ(engine(1).await(paying).error, ErrorCode::kConflict);
    expect_on_every_replica(tag, {});
  }

 private:
  size_t stall_ = 0;
};

TEST_F(ComingForgetting, WaitsForAPendingCondition) {
  const SeqNum last = append(tag, "order");
  const Epoch epoch = shard(0).epoch;
  stall_shards();
  const Pending paying = start_paying(last);
  announce(last + 1);
  resume_shards();
  EXPECT_TRUE(engine(1).await(paying).ok());
  await_forgetting();
  EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);
  EXPECT_EQ(shard(0).epoch, epoch);
}

TEST_F(ComingForgetting, EndsTheEpochOnlyOfAShardThatCannotOrderOne) {
  const SeqNum last = append(tag, "order");
  const Epoch epoch = shard(1).epoch;
  stall_shards();
  const Pending paying = start_paying(last);
  trim(last + 1, true);
  resume_shards();
  expect_new_tag(paying);
  EXPECT_EQ(shard(1).epoch, epoch);
}

TEST_F(ComingForgetting, HoldsBackANewCondition) {
  const SeqNum last = append(tag, "order");
  const size_t unheard = cluster.drop({.types = {wire::ReadyToForget::kType}});
  announce(last + 1);
  const Pending paying = start_paying(last);
  cluster.run_for(100ms);
  EXPECT_FALSE(paying->arrived);
  network().remove_filter(unheard);
  expect_new_tag(paying);
}

TEST_F(ComingForgetting, StillWaitsAfterAChangeOfLeader) {
  const SeqNum last = append(tag, "order");
  trim(last + 1);
  stall_shards();
  const Pending paying = start_paying(last);
  announce(last + 1);
  cluster.leader()->restart();
  cluster.run_until("the forgetting", [&] { return cluster.state().trims().forgotten_before() > last; });
  resume_shards();
  expect_new_tag(paying);
}

TEST_F(ComingForgetting, ComesTogetherWithItsTrimIfThereIsNoWindow) {
  const SeqNum last = append(tag, "order");
  const SeqNum tail = append(other_tag, "later");
  cluster.drop({.types = {wire::ReadyToForget::kType}});
  announce(last + 1);
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(last));
  trim(tail + 1);
  expect_on_every_replica(tag, {});
  EXPECT_EQ(engine(1).read(other_tag).error, ErrorCode::kTrimmed);
}

TEST_F(ComingForgetting, HoldsBackNoTagThatItSpares) {
  const SeqNum held = append(tag, "open", {.hold = wire::HoldChange::kHold});
  const SeqNum released = append(other_tag, "open", {.hold = wire::HoldChange::kHold});
  trim(released + 1);
  ASSERT_TRUE(engine(0).insist(Release{other_tag}).ok());
  cluster.drop({.types = {wire::ReadyToForget::kType}});
  announce(released + 1);
  append(tag, "pay", {.if_last = held});
  append(other_tag, "pay", {.if_last = released});
  EXPECT_TRUE(cluster.state().is_forgetting());
}

TEST_F(ComingForgetting, IsKeptInASnapshot) {
  const SeqNum before = append(tag, "order") + 1;
  cluster.drop({.types = {wire::ReadyToForget::kType}});
  announce(before);
  EXPECT_EQ(State::from_snapshot(cluster.state().snapshot())->coming_forgetting(), before);
}

struct ComingForgettingWithRelays : ComingForgetting {
  ComingForgettingWithRelays() : ComingForgetting(2) {}
};

TEST_F(ComingForgettingWithRelays, EndsNoEpochOfAWorkingShard) {
  const SeqNum last = append(tag, "order");
  const Epoch epoch = shard(0).epoch;
  trim(last + 1, true);
  EXPECT_EQ(shard(0).epoch, epoch);
}

}  // namespace
}  // namespace metalog::sim
