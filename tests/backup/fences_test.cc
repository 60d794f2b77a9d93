// A restore never lowers the fences of locks, though a clock has once put them ahead of the right time.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

class RestoredFences : public testing::Test, public Rig {
 protected:
  RestoredFences() { append("tag", 3); }

  void restart_with_clocks_ahead_by(std::chrono::hours error) {
    for (Host* host : cluster.hosts(Role::kSequencer)) host->jump_wall_clock(error);
    cluster.power_cycle_all();
    ASSERT_TRUE(cluster.settle());
    for (Host* host : cluster.hosts(Role::kSequencer)) host->jump_wall_clock(-error);
  }

  // It looks as soon as a read is served, since a grant needs no more than that.
  void expect_a_rise_after_losing(std::initializer_list<Role> roles) {
    append("tag", 50);
    const uint64_t lost = cluster.state().last_fence();
    for (const Role role : roles) {
      for (const Node* node : cluster.nodes(role)) node->wipe();
    }
    ASSERT_TRUE(restore(cluster));
    cluster.engine(0).tail();
    EXPECT_GE(cluster.state().last_fence(), lost);
    EXPECT_LT(cluster.state().last_fence(), uint64_t{1} << 53);
  }
};

TEST_F(RestoredFences, RiseByTheOldFoldersOfEitherRole) {
  back_up();
  for (const Role lost : {Role::kStorage, Role::kSequencer}) {
    restart_with_clocks_ahead_by(lost == Role::kStorage ? 1h : 2h);
    expect_a_rise_after_losing({lost});
  }
}

TEST_F(RestoredFences, RiseThroughARestoreThatNeverStarted) {
  back_up();
  restart_with_clocks_ahead_by(1h);
  const uint64_t lost = cluster.state().last_fence();
  for (int restores = 0; restores < 2; ++restores) ASSERT_TRUE(restore(cluster));
  cluster.engine(0).tail();
  EXPECT_GE(cluster.state().last_fence(), lost);
}

struct RestoredFencesOnNewHosts : RestoredFences, testing::WithParamInterface<std::tuple<int, bool>> {};
INSTANTIATE_TEST_SUITE_P(HoursAhead, RestoredFencesOnNewHosts,
                         testing::Combine(testing::Values(0, 1, 200 * 365 * 24), testing::Bool()));

TEST_P(RestoredFencesOnNewHosts, RiseIfTheClockWasAheadBeforeTheBackup) {
  const auto [hours, was_used] = GetParam();
  restart_with_clocks_ahead_by(std::chrono::hours(hours));
  cluster.run_for(1s);
  if (was_used) append("tag", 1);
  back_up();
  expect_a_rise_after_losing({Role::kSequencer, Role::kStorage});
  cluster.run_for(1s);
  if (was_used || hours == 0) expect_a_rise_after_losing({Role::kSequencer, Role::kStorage});
}

}  // namespace
}  // namespace metalog::sim
