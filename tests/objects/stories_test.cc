#include "objects/rig.h"

namespace metalog::objects {
namespace {

class ObjectStories : public testing::Test {
 protected:
  ObjectStories() { cluster.settle(); }

  Task<Reply<Answer>> acquire(ObjectServer& server, const std::string& id, Duration wait) {
    return server.ask(
        [id](Objects& objects, const auto& caller) {
          objects.use_lock(caller, "lock", Acquire{id, 10s});
        },
        wait);
  }
  uint64_t fence_of(const Task<Reply<Answer>>& acquiring) {
    return json_in(result_of(cluster, acquiring))["fence"].count();
  }

  Task<Reply<Answer>> apply(const std::string& id) {
    return first.ask([id](Objects& objects, const auto& caller) {
      objects.apply(caller, "key", {{id, "1"}, 1, {}, kNever});
    });
  }

  Time now() { return cluster.world().now(); }

  SimCluster cluster;
  ObjectServer first{cluster, 0};
  ObjectServer second{cluster, 1};
};

TEST_F(ObjectStories, NeitherAFailoverNorAWrongClockShortensALease) {
  const Time began = now();
  const uint64_t held = fence_of(acquire(first, "holder", 0s));
  first.crash();
  second.host().jump_wall_clock(24h);
  EXPECT_GT(fence_of(acquire(second, "waiter", 60s)), held);
  EXPECT_GT(now(), began + 10s);
  EXPECT_LT(now(), began + 11s);
}

TEST_F(ObjectStories, ALeaseEndsWithNobodyWaitingAndThenNothingStaysInMemory) {
  EXPECT_NE(fence_of(acquire(first, "holder", 0s)), 0);
  cluster.run_for(11s);
  EXPECT_TRUE(first.is_idle());
  EXPECT_NE(fence_of(acquire(second, "next", 0s)), 0);
}

TEST_F(ObjectStories, AWaiterWhoseEngineHasDiedDelaysTheNextByASecond) {
  const uint64_t held = fence_of(acquire(first, "holder", 0s));
  const auto dead = acquire(second, "dead", 60s);
  cluster.run_for(100ms);
  const auto next = acquire(first, "next", 60s);
  second.crash();
  const Time began = now();
  const auto released = first.ask(
      [held](Objects& objects, const auto& caller) { objects.use_lock(caller, "lock", Unlock{held}); });
  EXPECT_GT(fence_of(next), held);
  EXPECT_GT(now(), began + 1s);
  EXPECT_LT(now(), began + 1100ms);
}

TEST_F(ObjectStories, AFrozenProcessHoldsUpAKeyForOneTurnHoweverManyCallsItHas) {
  std::vector<Task<Reply<Answer>>> frozen;
  while (frozen.size() < 1600) frozen.push_back(apply(text(frozen.size())));
  const Time began = now();
  EXPECT_TRUE(json_in(result_of(cluster, apply("awake")))["turn"].exists());
  EXPECT_LT(now(), began + 700ms);
}

TEST_F(ObjectStories, WaitingCallersCostNoAppends) {
  const auto taking = first.ask(
      [](Objects& objects, const auto& caller) {
        objects.use_queue(caller, "jobs", Take{1, 1s, 1});
      },
      60s);
  EXPECT_EQ(result_of(cluster, taking)->body, R"({"jobs":[]})");
  EXPECT_EQ(cluster.state().tail(), SeqNum());
  cluster.run_for(11min);
  EXPECT_TRUE(first.is_idle());
}

}  // namespace
}  // namespace metalog::objects
