// A loop with a thousand replicas goes through all of them only now and then.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class ManyShards : public Story {
 protected:
  static constexpr ShardId kShards = 1024;

  ManyShards() : Story({.shards = kShards}) { cluster.run_for(3s); }
};

TEST_F(ManyShards, ThatAreIdleAreSeldomReported) {
  size_t reported = 0;
  const size_t filter = network().add_filter([&](const Host& from, const Host&, const Message& message) {
    if (const auto report = message.as<wire::Report>(); report && &from == &cluster.storage(0).host())
      reported += report->shards.size();
    return Treatment::kDeliver;
  });
  cluster.run_for(2s);
  network().remove_filter(filter);
  EXPECT_THAT(reported / kShards, testing::AllOf(testing::Ge(2), testing::Le(12)));
}

TEST_F(ManyShards, RepeatALostReportWithTheNextHeartbeat) {
  for (int i = 0; i < 8; ++i) {
    const size_t filter = cluster.drop({.types = {wire::Report::kType}});
    const Pending pending = engine(0).start(append_of(text("tag", i), "only"));
    cluster.run_for(15ms);
    network().remove_filter(filter);
    cluster.run_for(wire::kReportInterval + 30ms);
    EXPECT_TRUE(pending->ok()) << i;
    cluster.run_for(200ms);
  }
}

TEST_F(ManyShards, FailOverSoonUnderANewLeader) {
  cluster.leader()->crash();
  cluster.run_for(1s);
  const Time began = cluster.world().now();
  cluster.primary(0).crash();
  append(tag, "after");
  EXPECT_LT(cluster.world().now() - began, 500ms);
}

}  // namespace
}  // namespace metalog::sim
