// Whole sets of witnesses fail, which is beyond f. The cluster says what it waits for, and takes commands.
#include "sim/cluster/excuse.h"
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

class DeadWitnesses : public Story {
 protected:
  explicit DeadWitnesses(const ClusterOptions& options = {})
      : Story(options), first(append(other_tag, "first")) {
    cluster.run_for(2s);
  }

  void restart_sequencers() {
    for (const Node* node : cluster.nodes(Role::kSequencer)) node->restart();
    cluster.run_for(2s);
  }

  // The hosts die with the record synced, and its cut on its way to them.
  void die_before_a_cut(const std::vector<Host*>& hosts) {
    bool is_sent = false;
    const size_t trap =
        network().add_filter([&](const Host& /*from*/, const Host& /*to*/, const Message& message) {
          const auto keep = message.as<wire::Keep>();
          is_sent |= keep && !keep->entries.empty() &&
                     keep->first + (keep->entries.size() - 1) > cluster.state().index() &&
                     is_cut(keep->entries.back());
          return Treatment::kDeliver;
        });
    engine(0).start(append_of(other_tag, "unordered"), 500ms);
    cluster.run_until("the cut", [&] { return is_sent; });
    network().remove_filter(trap);
    for (Host* host : hosts) host->power_loss();
  }

  // As an operator would, who does what the error says.
  size_t excuse_as_told() {
    size_t count = 0;
    for (; count < 10; ++count) {
      const std::string error = engine(0).call(wire::StatusCommand{}, 1500ms).text;
      const size_t at = error.find("member excuse ");
      if (at == std::string::npos) break;
      const size_t name = at + Bytes("member excuse ").size();
      start_excuse(cluster, error.substr(name, error.find('`', name) - name));
    }
    return count;
  }

  void expect_a_trim_to_take_effect_unconfirmed() {
    Answer answer;
    for (int i = 0; i < 20 && cluster.state().trims().before <= first; ++i)
      answer = engine(0).call(Trim{first + 1}, 1s);
    EXPECT_GT(cluster.state().trims().before, first);
    EXPECT_EQ(answer.error, ErrorCode::kUnavailable);
    EXPECT_TRUE(answer.maybe_applied);
  }

  const SeqNum first;
};

TEST_F(DeadWitnesses, HoldNoCommandUpBehindTheirCut) {
  die_before_a_cut(cluster.hosts(Role::kStorage));
  expect_a_trim_to_take_effect_unconfirmed();
  EXPECT_EQ(cluster.state().tail(), first);
  for (Host* host : cluster.hosts(Role::kStorage)) host->boot();
  EXPECT_EQ(append(other_tag, "unordered"), first + 1);
}

TEST_F(DeadWitnesses, LeaveAQuotaUnconfirmedUntilTheyAreBack) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->power_loss();
  cluster.run_for(1500ms);
  const wire::QuotaCommand set{wire::Quota{"acme", 10}};
  for (int i = 0; i < 2; ++i) {
    const Answer answer = engine(0).call(set, 2s);
    EXPECT_TRUE(answer.maybe_applied);
    EXPECT_THAT(answer.text, testing::HasSubstr("can't confirm it"));
  }
  EXPECT_THAT(engine(0).insist(wire::QuotaCommand{}).text, testing::HasSubstr("acme"));
  for (Host* host : cluster.hosts(Role::kStorage)) host->boot();
  EXPECT_TRUE(engine(0).insist(set).ok());
}

TEST_F(DeadWitnesses, LeaveAnErasureUnconfirmedThoughItsShardAnswers) {
  const size_t stall = cluster.drop({.types = {wire::Keep::kType}});
  cluster.run_for(1500ms);
  const wire::EraseCommand erase{other_tag, first};
  EXPECT_FALSE(engine(0).call(erase, 3s).ok());
  network().remove_filter(stall);
  engine(0).erase_and_wait(erase);
}

TEST_F(DeadWitnesses, AreExcusedFromACutThatTheNextLeaderInherits) {
  Node& leader = *cluster.leader();
  die_before_a_cut({&cluster.storage(0).host(), &cluster.storage(1).host()});
  cluster.run_for(10ms);
  leader.restart();
  EXPECT_EQ(excuse_as_told(), 2U);
  expect_a_trim_to_take_effect_unconfirmed();
}

TEST_F(DeadWitnesses, HoldUpAChangeOfTheSequencersAndNoOtherCommand) {
  const wire::AddCommand add{cluster.add_node(Role::kSequencer).member};
  for (Host* host : cluster.hosts(Role::kStorage)) host->power_loss();
  for (int i = 0; i < 100; ++i, cluster.run_for(50ms)) engine(0).call(add, 100ms);
  expect_a_trim_to_take_effect_unconfirmed();
  EXPECT_EQ(cluster.state().member_at(add.member.address()), nullptr);
  for (Host* host : cluster.hosts(Role::kStorage)) host->boot();
  carry_out(cluster, add);
}

TEST_F(DeadWitnesses, ComeBackEmptyAfterARestartOfAll) {
  for (const size_t node : {0, 1}) cluster.storage(node).wipe();
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  expect_on_every_replica(other_tag, {first, append(other_tag, "second")});
}

TEST_F(DeadWitnesses, AreNotOnesThatAreOnlyVerySlow) {
  network().add_filter([](const Host& /*from*/, const Host& /*to*/, const Message& message) {
    return message.type == wire::Kept::kType ? Treatment::kHold : Treatment::kDeliver;
  });
  const Pending pending = engine(0).start(append_of(other_tag, "second"), 30s);
  for (int i = 0; i < 15 && !pending->arrived; ++i) {
    cluster.run_for(1500ms);
    network().release_held();
  }
  EXPECT_TRUE(engine(0).await(pending).ok());
}

struct DeadSet : DeadWitnesses {
  DeadSet() : DeadWitnesses({.storage_nodes = 9, .shards = 3}) {
    for (Host* host : replicas_of(0)) host->power_loss();
  }
};

TEST_F(DeadSet, LeavesThePanelAndThenHoldsNoElectionUp) {
  cluster.run_for(1500ms);
  restart_sequencers();
  EXPECT_EQ(append(other_tag, "second"), first + 1);
  for (Host* host : replicas_of(0)) host->boot();
  cluster.run_until("the whole panel", [&] { return cluster.state().panel().sets.size() == 3; });
}

TEST_F(DeadSet, IsAwaitedAfterARestartOfAllSequencersUntilItIsExcused) {
  restart_sequencers();
  EXPECT_FALSE(engine(0).call(append_of(other_tag, "second"), 2s).ok());
  EXPECT_EQ(excuse_as_told(), 3U);
  EXPECT_EQ(append(other_tag, "second"), first + 1);
}

TEST_F(DeadSet, OrUntilMostOfItIsBack) {
  restart_sequencers();
  replicas_of(0)[0]->boot();
  EXPECT_FALSE(engine(0).call(append_of(other_tag, "second"), 2s).ok());
  replicas_of(0)[1]->boot();
  EXPECT_EQ(append(other_tag, "second"), first + 1);
}

struct ReplacedWitnesses : DeadWitnesses {
  ReplacedWitnesses() : DeadWitnesses({.storage_nodes = 4, .shards = 1, .rebuild_after = 2s}) {}
};

TEST_F(ReplacedWitnesses, LeaveThePanelBeforeTheirShardCanLoseAnother) {
  const std::vector<Node*> followers = cluster.followers(0);
  followers[0]->power_loss();
  cluster.run_until("the rebuild", [&] { return !shard(0).has_replica(followers[0]->member.address()); });
  followers[1]->power_loss();
  EXPECT_EQ(append(other_tag, "second"), first + 1);
}

}  // namespace
}  // namespace metalog::sim
