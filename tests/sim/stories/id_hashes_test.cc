// A request ID is not taken for a trimmed one with which it shares the half of its hash that lookups go by.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class IdHashes : public Story {
 protected:
  IdHashes() : Story({.shards = 1, .id_window = kUsualWindow}) {
    std::tie(used, unused) = cluster.ids_with_one_hash();
    append(tag, used);
    trim(append_many("filler", 20, 4000).back() + 1);
  }

  Answer call_from_before_the_trim(const std::string& id) {
    Append call = append_of(tag, id);
    call.since = SeqNum(1);
    return engine(0).call(call);
  }

  void expect_them_told_apart() {
    EXPECT_EQ(call_from_before_the_trim(used).error, ErrorCode::kTrimmed);
    EXPECT_TRUE(call_from_before_the_trim(unused).ok());
  }

  std::string used;
  std::string unused;
};

TEST_F(IdHashes, TwinsAreToldApartAfterATrim) { expect_them_told_apart(); }

TEST_F(IdHashes, AndAfterARestart) {
  cluster.run_for(500ms);
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  expect_them_told_apart();
}

TEST_F(IdHashes, AndAfterEveryReplicaWasRebuilt) {
  cluster.run_for(500ms);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    ASSERT_TRUE(cluster.settle());
  }
  expect_them_told_apart();
}

}  // namespace
}  // namespace metalog::sim
