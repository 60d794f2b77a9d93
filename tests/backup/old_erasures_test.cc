// A restored cluster knows a repeat of an erasure that the metalog no longer lists.
#include "backup/rig.h"

namespace metalog::sim {
namespace {

class RepeatAfterARestore : public testing::Test, public Rig {
 protected:
  RepeatAfterARestore() : Rig({.kept_erasures = 1}) {}

  // The tag's later record is trimmed, so the call could never be ordered again.
  wire::EraseCommand erase_for_good() {
    wire::EraseCommand call{person, append(person, 1).back()};
    cluster.engine(0).erase_and_wait(call);
    trim(append(person, 1).back() + 1);
    return call;
  }

  static void push_off_the_list(SimCluster& target) {
    const uint64_t number = target.state().erasures().count();
    for (uint64_t i = number; i < number + 3; ++i)
      target.engine(0).erase_and_wait({text("other/", i), target.engine(0).tail()});
    target.run_until("a compaction", [&] { return target.state().erasures().compacted() >= number; });
  }

  void expect_known_after_a_restore(const wire::EraseCommand& call) {
    SimCluster restored(same_shape());
    ASSERT_TRUE(restore(restored));
    ASSERT_TRUE(restored.settle()) << restored.unsettled();
    push_off_the_list(restored);
    const Answer answer = restored.engine(0).call(wire::Command(call));
    EXPECT_TRUE(answer.ok()) << answer;
  }

  const std::string person = cluster.tag_on(0, "person");
};

TEST_F(RepeatAfterARestore, OfOneThatWasUnlistedBeforeTheBackup) {
  const wire::EraseCommand call = erase_for_good();
  push_off_the_list(cluster);
  for (int backups = 0; backups < 2; ++backups) {
    back_up();
    expect_known_after_a_restore(call);
  }
}

TEST_F(RepeatAfterARestore, OfOneThatTheBackupStillLists) {
  const wire::EraseCommand call = erase_for_good();
  back_up();
  expect_known_after_a_restore(call);
}

TEST_F(RepeatAfterARestore, OfOneThatWasUnlistedDuringTheBackup) {
  const wire::EraseCommand call = erase_for_good();
  const size_t lost = cluster.drop({.types = {storage::Pulled::kType}});
  start_backup();
  cluster.run_for(200ms);
  push_off_the_list(cluster);
  cluster.network().remove_filter(lost);
  ASSERT_TRUE(await_backup());
  expect_known_after_a_restore(call);
}

TEST_F(RepeatAfterARestore, OfOneThatCameAfterTheBackupErasesAgain) {
  const wire::EraseCommand call{person, cluster.engine(0).append(person, "a", {.data = "secret"}).seq};
  push_off_the_list(cluster);
  back_up();
  cluster.engine(0).erase_and_wait(call);
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle()) << restored.unsettled();
  ASSERT_NE(restored.find_on_disks("secret"), "");
  restored.engine(0).erase_and_wait(call);
  EXPECT_EQ(restored.find_on_disks("secret"), "");
}

}  // namespace
}  // namespace metalog::sim
