// An append that waits for a paused shard holds up no append that doesn't need that shard.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

// Each shard has storage nodes of its own. `tag` is on shard 0, and `other_tag` on the one that is paused.
class StalledLinks : public Story {
 protected:
  StalledLinks() : Story({.storage_nodes = 9, .shards = 3}) {}

  void pause() {
    for (Host* host : replicas_of(2)) host->pause();
  }
  void resume() {
    for (Host* host : replicas_of(2)) host->resume();
  }
  Pending start_stuck(std::vector<std::string> also) {
    return engine(0).start(append_of(tag, text("stuck", ++stuck_), {.also = std::move(also)}), 60s);
  }

  const std::string sound_tag = cluster.tag_on(1);

 private:
  size_t stuck_ = 0;
};

TEST_F(StalledLinks, TakeNoCreditFromLinksBetweenOtherShards) {
  pause();
  std::vector<Pending> stuck(300);
  for (Pending& pending : stuck) pending = start_stuck({other_tag});
  for (const char* id : {"at once", "later", "much later"}) {
    EXPECT_TRUE(engine(0).call(append_of(tag, id, {.also = {sound_tag}}), 2s).ok());
    cluster.run_for(7s);
  }
  resume();
  cluster.run_for(2s);
  for (const Pending& pending : stuck) EXPECT_TRUE(pending->ok()) << *pending;
  EXPECT_EQ(engine(1).read(other_tag).records.size(), stuck.size());
}

TEST_F(StalledLinks, NorDoThoseOfAHomeThatIsCutOffFromABusyShard) {
  network().partition(replicas_of(0), replicas_of(2));
  const auto keep_writing = [&](const char* stem) {
    for (int i = 0; i < 40; ++i, cluster.run_for(200ms)) append(other_tag, text(stem, i));
  };
  std::vector<Pending> stuck(300);
  for (Pending& pending : stuck) pending = start_stuck({other_tag});
  for (const char* id : {"first", "later", "much later"}) {
    const Pending sound = engine(0).start(append_of(tag, id, {.also = {sound_tag}}), 7s);
    keep_writing(id);
    EXPECT_TRUE(sound->ok()) << *sound;
  }
  network().heal();
  keep_writing("healed");
  for (const Pending& pending : stuck) EXPECT_TRUE(pending->ok()) << *pending;
}

TEST_F(StalledLinks, LeaveNoLinkOpenForAConditionOnAThirdShard) {
  SeqNum last = append(sound_tag, "first");
  pause();
  for (int i = 0; i < 10; ++i) {
    start_stuck({sound_tag, other_tag});
    cluster.run_for(500ms);
    const Answer answer = engine(1).call(append_of(sound_tag, text(i), {.if_last = last}), 2s);
    ASSERT_TRUE(answer.ok()) << answer;
    last = answer.seq;
  }
  resume();
}

TEST_F(StalledLinks, AShardThatLostThemAllIsAskedAgain) {
  const size_t filter = cluster.drop({.types = {storage::AddLink::kType}});
  const Pending pending = start_stuck({other_tag});
  cluster.run_for(10s);
  network().remove_filter(filter);
  cluster.run_for(2s);
  EXPECT_TRUE(pending->ok()) << *pending;
}

TEST_F(StalledLinks, AShardThatIsOnlySlowGetsThem) {
  const Pending pending = start_stuck({sound_tag, other_tag});
  for (int i = 0; i < 10 && !pending->arrived; ++i) {
    const size_t filter = cluster.hold({.types = {storage::AddLink::kType}, .to = replicas_of(2)});
    cluster.run_for(3s);
    network().remove_filter(filter);
    network().release_held();
    cluster.run_for(50ms);
  }
  EXPECT_TRUE(pending->ok()) << *pending;
}

}  // namespace
}  // namespace metalog::sim
