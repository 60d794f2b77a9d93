// The frames that wait for a paused node say nothing of how long an answer takes afterwards.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using LongPause = Story;

TEST_F(LongPause, ANodeSoonAsksAgainForAMetalogEntryThatItMissed) {
  const Node& node = *cluster.followers(0)[0];
  node.pause();
  append_many(tag, 200);
  const size_t gap = cluster.drop({.types = {wire::Update::kType}, .to = node.loops});
  append(tag, "missed");
  network().remove_filter(gap);
  append(tag, "shows the gap");
  cluster.run_for(120s);

  const size_t lost = cluster.drop({.types = {wire::CatchUp::kType}, .from = node.loops});
  node.resume();
  cluster.run_for(100ms);
  network().remove_filter(lost);
  cluster.run_for(10s);
  const Answer answer = read_from(node, tag);
  EXPECT_TRUE(answer.ok()) << answer;
}

}  // namespace
}  // namespace metalog::sim
