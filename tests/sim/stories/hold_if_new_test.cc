// `hold_if_new` holds just if its record is the tag's first, whatever is on its way beside it.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class HoldIfNew : public Story {
 protected:
  size_t stall(ShardId id) {
    return network().add_filter([id](const Host&, const Host&, const Message& message) {
      const auto sent = message.as<storage::Replicate>();
      return sent && sent->batch.shard == id ? Treatment::kHold : Treatment::kDeliver;
    });
  }
  void resume(size_t filter) {
    network().remove_filter(filter);
    network().release_held();
  }
  Pending start(const Append& call, Duration pause) {
    Pending pending = engine(0).start(call);
    cluster.run_for(pause);
    return pending;
  }
  void forget_all() { trim(cluster.state().tail() + 1, true); }
};

TEST_F(HoldIfNew, DoesNotHoldBehindARecordThatAForgettingOvertookToo) {
  cluster.settle();
  const size_t slow = stall(0);
  const Pending first = start(append_of(tag, "first"), 2ms);
  const Pending second = start(append_of(tag, "second", {.hold = kHoldIfNew}), 2ms);
  for (const char* id : {"a", "b"}) append(other_tag, id);
  forget_all();
  ASSERT_FALSE(first->arrived);
  resume(slow);
  ASSERT_LT(engine(0).await(first).seq, engine(0).await(second).seq);
  EXPECT_THAT(engine(0).held(), IsEmpty());
}

TEST_F(HoldIfNew, NorBehindALink) {
  trim(append(other_tag, "an earlier life") + 1);
  cluster.settle();
  const size_t slow_home = stall(0);
  const Pending first = start(append_of(tag, "first", {.also = {other_tag}}), 8ms);
  const size_t slow = stall(cluster.state().shard_count() - 1);
  const Pending second = start(append_of(other_tag, "second", {.hold = kHoldIfNew}), 2ms);
  forget_all();
  ASSERT_FALSE(first->arrived);
  resume(slow_home);
  const SeqNum linked = engine(0).await(first).seq;
  resume(slow);
  ASSERT_LT(linked, engine(0).await(second).seq);
  EXPECT_THAT(engine(0).held(), IsEmpty());
}

TEST_F(HoldIfNew, IsNotStarvedByAWriterWhoseRecordsAreAlwaysOnTheirWay) {
  cluster.settle();
  for (int i = 0; i < 20; ++i) start(append_of(tag, text("early-", i)), 100us);
  const Pending holding = engine(1).start(append_of(tag, "holding", {.hold = kHoldIfNew}));
  for (int i = 0; i < 300 && !holding->arrived; ++i) start(append_of(tag, text("late-", i)), 100us);
  EXPECT_TRUE(holding->ok()) << *holding;
}

}  // namespace
}  // namespace metalog::sim
