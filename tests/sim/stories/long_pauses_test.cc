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

class WokenReplica : public Story {
 protected:
  // The primary ends just as a follower wakes. Returns how long that takes to get what it has missed.
  Duration catch_up_after(Ending ending) {
    cluster.run_for(2s);  // Until the primary has heard the follower, its frames measure no round trip.
    const Node& node = *cluster.followers(0)[0];
    node.pause();
    append_many(tag, 200);
    const size_t gap = cluster.drop({.types = kEntries, .to = node.loops});
    append(tag, "missed");
    network().remove_filter(gap);
    append(tag, "shows the gap");
    cluster.run_for(5s);

    cluster.primary(0).host().end(ending);
    node.resume();
    const Time woke_at = cluster.world().now();
    cluster.run_until("a pull", [&] { return node.host().metric("storage_pulled_bytes_total") > 0; });
    const Duration took = cluster.world().now() - woke_at;
    append(tag, "afterwards");
    return took;
  }
};

TEST_F(WokenReplica, SoonTurnsFromAPeerThatIsSilent) { EXPECT_LT(catch_up_after(Ending::kPowerLoss), 500ms); }

TEST_F(WokenReplica, TurnsAtOnceFromOneWhoseConnectionBreaks) {
  EXPECT_LT(catch_up_after(Ending::kCrash), 100ms);
}

}  // namespace
}  // namespace metalog::sim
