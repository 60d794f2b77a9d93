// The sequencers start more often than the metalog keeps incarnations.
#include "server/sequencer/raft/messages.h"
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

class ManyStarts : public Story {
 protected:
  void restart_sequencers(size_t times) {
    for (size_t i = 0; i < times; ++i) {
      for (const Node* node : cluster.nodes(Role::kSequencer)) node->restart();
      ASSERT_TRUE(cluster.world().run_until([&] { return cluster.leader() != nullptr; }));
    }
  }

  void expect_to_outlive_them() {
    cluster.run_for(2s);
    const size_t absence = leave_storage_only_witnessing(cluster);
    restart_sequencers(3 * Incarnations::kMaxKept);
    network().remove_filter(absence);
    for (const Node* node : cluster.nodes(Role::kStorage)) node->restart();
    EXPECT_EQ(engine(0).read(tag).records.size(), 1U);
    EXPECT_LE(cluster.state().incarnations().kept.size(), 2 * Incarnations::kMaxKept);
  }
};

TEST_F(ManyStarts, LockNoStorageNodeOut) {
  append(tag, "first");
  expect_to_outlive_them();
}

TEST_F(ManyStarts, LockNoneOutThatLastSawAnIdleIncarnation) {
  append(tag, "first");
  restart_sequencers(3);
  expect_to_outlive_them();
}

TEST_F(ManyStarts, DoNotLengthenTheVotesWhileStorageIsDown) {
  append(tag, "first");
  cluster.run_for(2s);
  leave_storage_only_witnessing(cluster);
  uint64_t most_uncommitted = 0;
  const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
    if (const auto vote = message.as<raft::VoteRequest>())
      most_uncommitted = std::max(most_uncommitted, vote->last - vote->lineage.newest);
    return Treatment::kDeliver;
  });
  restart_sequencers(100);
  network().remove_filter(filter);
  EXPECT_LT(most_uncommitted, 50U);
}

}  // namespace
}  // namespace metalog::sim
