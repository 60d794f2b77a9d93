// The cluster's version rises only once every node supports that, and an older release then halts.
#include "common/wire/connectivity.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

// Its parameter is the role of the node that is left behind.
class Upgrade : public Story, public testing::WithParamInterface<Role> {
 protected:
  Upgrade() : Story({.relays = 2}), odd(*cluster.nodes(GetParam()).back()), seqs(append_many(tag, 3)) {
    for (const Node& node : cluster.nodes()) {
      if (&node != &odd) restart_with(node, next_release());
    }
  }

  void restart_with(const Node& node, const SoftwareRelease& release) {
    node.install(release);
    node.restart();
    ASSERT_TRUE(cluster.settle());
  }
  std::string obstacle() {
    cluster.run_for(6s);  // For the leader to forget the engines' earlier boots.
    return decode<wire::Completion>(engine(0).insist(finalize).text).value().waiting_for;
  }
  void finish() {
    restart_with(odd, next_release());
    carry_out(cluster, finalize);
    EXPECT_EQ(cluster.state().version(), finalize.version);
  }
  void expect_it_to_halt() {
    cluster.run_for(1s);
    EXPECT_THAT(odd.host().halt_reason(), Optional(HasSubstr("is too old")));
  }
  void expect_it_to_serve_again() {
    restart_with(odd, next_release());
    seqs.push_back(append(tag, "last"));
    expect_on_every_replica(tag, seqs);
  }

  const wire::FinalizeCommand finalize{next_release().newest};
  const Node& odd;
  std::vector<SeqNum> seqs;
};
INSTANTIATE_TEST_SUITE_P(Roles, Upgrade,
                         testing::Values(Role::kSequencer, Role::kStorage, Role::kEngine, Role::kRelay));

TEST_P(Upgrade, WaitsForANodeOfTheOldRelease) {
  EXPECT_EQ(obstacle(), text(odd.member.name, " (", this_release().name, ") to run the new release"));
  EXPECT_LT(cluster.state().version(), finalize.version);
  finish();
  cluster.power_cycle_all();
  expect_it_to_serve_again();
  EXPECT_EQ(decode<wire::ClusterStatus>(engine(0).insist(wire::StatusCommand{}).text)->supplement.version,
            finalize.version);
}

TEST_P(Upgrade, HaltsTheOldReleaseAfterwardsWithItsFilesUntouched) {
  finish();
  cluster.run_for(100ms);
  odd.crash();
  const DiskCounts before = odd.disk().counts();
  odd.install(this_release());
  odd.boot();
  expect_it_to_halt();
  EXPECT_EQ(odd.disk().counts().writes, before.writes);
  EXPECT_EQ(odd.disk().counts().syncs, before.syncs);
  expect_it_to_serve_again();
}

TEST_P(Upgrade, HaltsTheOldReleaseThatLearnsOfItFromTheEntryOrFromASnapshot) {
  odd.crash();
  const Folder old_disk = odd.disk().backup();
  finish();
  for (const size_t later : {size_t{0}, 2 * cluster.options().snapshot_every_entries}) {
    odd.crash();
    append_many(other_tag, later);
    odd.disk().restore(old_disk);
    odd.install(this_release());
    odd.boot();
    expect_it_to_halt();
  }
  expect_it_to_serve_again();
}

class UpgradeOfData : public Upgrade {};
INSTANTIATE_TEST_SUITE_P(Roles, UpgradeOfData, testing::Values(Role::kSequencer, Role::kStorage));

TEST_P(UpgradeOfData, DoesNotTakeTheWordOfAnEarlierBoot) {
  restart_with(odd, next_release());
  const wire::Presence late{
      .loop = odd.host().address(), .boot = odd.host().env().boot, .release = next_release()};
  cluster.drop({.types = {wire::Presence::kType}, .from = odd.loops});
  restart_with(odd, this_release());
  cluster.relay(0).host().send(cluster.leader()->host().address(), late);
  EXPECT_THAT(obstacle(), HasSubstr(odd.member.name + " (not heard)"));
}

}  // namespace
}  // namespace metalog::sim
