// An append is acknowledged only once its own batch is synced.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using Syncs = Story;

TEST_F(Syncs, OneBatchsSyncDoesNotCountForTheNext) {
  const SeqNum warm = append(tag, "warm");
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.min_latency = host->disk().options.max_latency = 40ms;
  const Pending first = engine(0).start(append_of(tag, "first"));
  cluster.run_for(30ms);
  const Time began = cluster.world().now();
  const Answer second = engine(0).append(tag, "second");
  // A power cut may happen to spare what isn't synced, so only the time is proof.
  EXPECT_GE((cluster.world().now() - began) / 1ms, 40);
  ASSERT_TRUE(first->ok() && second.ok());
  cluster.power_cycle_all();
  EXPECT_THAT(engine(0).insist(Read{.tag = tag}).seqs(), ElementsAre(warm, first->seq, second.seq));
}

}  // namespace
}  // namespace metalog::sim
