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

// Its parameter is the role of the node that still has the first release.
class FirstVersion : public testing::TestWithParam<Role> {
 protected:
  FirstVersion() {
    cluster.run_for(3s);
    for (const Node& node : cluster.nodes()) {
      if (&node != &odd) upgrade(node);
    }
    cluster.run_for(6s);  // For the leader to forget the engines' earlier boots.
  }

  static void upgrade(const Node& node) {
    node.install(this_release());
    node.restart();
  }

  SimCluster cluster{{.relays = 2, .release = {"first", kFirstClusterVersion}}};
  const Node& odd = *cluster.nodes(GetParam()).back();
  Client& client = cluster.engine(0);
};
INSTANTIATE_TEST_SUITE_P(Roles, FirstVersion,
                         testing::Values(Role::kSequencer, Role::kStorage, Role::kEngine, Role::kRelay));

TEST_P(FirstVersion, ServesNothingAndSaysWhy) {
  for (const Answer& answer :
       {client.call(append_of("tag", "early"), 1s), client.call(Read{.tag = "tag"}, 1s),
        client.call(Read{}, 1s), client.call(Trim{SeqNum(1)}, 1s),
        client.call(wire::Command(wire::EraseCommand{"tag"}), 1s)}) {
    EXPECT_EQ(answer.error, wire::ErrorCode::kUnavailable);
    EXPECT_THAT(answer.text, HasSubstr("has version 1"));
  }
  const auto status = decode<wire::ClusterStatus>(client.insist(wire::StatusCommand{}).text).value();
  EXPECT_THAT(status.shards.at(0).problem, HasSubstr("has version 1"));
  EXPECT_EQ(cluster.state().version(), kFirstClusterVersion);
  EXPECT_FALSE(cluster.state().in_use());
}

TEST_P(FirstVersion, IsLeftWithoutANodeThatIsDownAndNoEngineOfTheFile) {
  odd.crash();
  EXPECT_TRUE(client.call(append_of("tag", "early"), 20s).ok());
  odd.boot();
  cluster.run_for(1s);
  EXPECT_THAT(odd.host().halt_reason(), Optional(HasSubstr("is too old")));
}

TEST_P(FirstVersion, RisesToTheSecondByItselfAndNoFurther) {
  const Pending waiting = client.start(append_of("tag", "early"), 20s);
  upgrade(odd);
  EXPECT_TRUE(client.await(waiting).ok());
  cluster.run_for(10s);
  EXPECT_EQ(cluster.state().version(), kSecondClusterVersion);
  EXPECT_TRUE(cluster.state().object_terms().is_set);
}

}  // namespace
}  // namespace metalog::sim
