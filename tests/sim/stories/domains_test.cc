// At most f replicas of a shard are in one failure domain, if the members have enough domains.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::Each;
using testing::Field;
using testing::SizeIs;

class Domains : public Story {
 protected:
  explicit Domains(uint8_t f = 1, size_t nodes = 6, size_t domains = 3)
      : Story({.f = f, .storage_nodes = nodes, .domains = domains, .shards = 8, .rebuild_after = 1s}) {
    expect_every_shard_to_serve();
  }

  void in_domain(size_t domain, void (Node::*action)() const) {
    for (const Node* node : cluster.nodes(Role::kStorage)) {
      if (node->member.domain == text("domain", domain)) (node->*action)();
    }
  }
  wire::ClusterStatus status() {
    return *decode<wire::ClusterStatus>(engine(0).insist(wire::StatusCommand{}).text);
  }
  void expect_under_replicated(bool expected) {
    EXPECT_THAT(status().shards, Each(Field(&wire::ShardStatus::under_replicated, expected)));
  }
  void expect_every_shard_to_serve() {
    for (ShardId id = 0; id < cluster.options().shards; ++id)
      ASSERT_TRUE(engine(0).call(append_of(cluster.tag_on(id), text(++appends_)), 500ms).ok()) << id;
  }
  void lose_each_domain_in_turn() {
    for (size_t domain = 0; domain < cluster.options().domains; ++domain) {
      in_domain(domain, &Node::power_loss);
      expect_every_shard_to_serve();
      cluster.run_for(5s);
      expect_under_replicated(true);
      in_domain(domain, &Node::boot);
      ASSERT_TRUE(cluster.settle());
      expect_under_replicated(false);
    }
  }

 private:
  size_t appends_ = 0;
};

TEST_F(Domains, OneThatIsAwayForLongKeepsItsReplicas) { lose_each_domain_in_turn(); }

TEST_F(Domains, ALostNodeIsRebuiltInItsOwn) {
  cluster.storage(0).crash();
  cluster.run_for(5s);
  expect_under_replicated(false);
  for (ShardId id = 0; id < 8; ++id) EXPECT_TRUE(shard(id).has_replica(cluster.storage(3).member.address()));
}

TEST_F(Domains, OneThatIsRemovedIsRebuiltInTheOthers) {
  in_domain(0, &Node::crash);
  engine(0).insist(wire::DrainCommand{"store0"});
  for (const char* name : {"store3", "store0"}) carry_out(cluster, wire::RemoveCommand{name});
  expect_under_replicated(false);
}

struct DomainsForTwoFailures : Domains {
  DomainsForTwoFailures() : Domains(2, 9) {}
};

TEST_F(DomainsForTwoFailures, NeverHoldThreeReplicas) { lose_each_domain_in_turn(); }

struct TwoDomains : Domains {
  TwoDomains() : Domains(1, 6, 2) {}
};

TEST_F(TwoDomains, AreNoFaultAndOneAloneServesAgain) {
  expect_under_replicated(false);
  in_domain(0, &Node::crash);
  cluster.run_for(5s);
  expect_every_shard_to_serve();
  expect_under_replicated(true);
}

TEST_F(TwoDomains, WithAThirdAreCrowdedAndHealInParallel) {
  const size_t filter = cluster.drop({.types = {storage::Pulled::kType}});
  for (int i = 0; i < 2; ++i) {
    Member fresh = cluster.add_node(Role::kStorage).member;
    fresh.domain = "third";
    engine(0).insist(wire::AddCommand{fresh});
  }
  cluster.run_for(3s);
  expect_under_replicated(true);
  EXPECT_THAT(status().supplement.crowded_shards, SizeIs(8));
  EXPECT_THAT(status().shards, testing::Contains(Field(&wire::ShardStatus::replicas, SizeIs(4))).Times(8));
  network().remove_filter(filter);
  cluster.run_for(5s);
  expect_under_replicated(false);
  EXPECT_THAT(status().supplement.crowded_shards, IsEmpty());
}

// Each domain gets a second node. The parameters are the domain whose new node copies nothing, and whether
// the old nodes are drained.
struct GrowingDomains : Domains, testing::WithParamInterface<std::tuple<size_t, bool>> {
  GrowingDomains() : Domains(1, 3) {}
};

TEST_P(GrowingDomains, NoneAcknowledgesAloneWhileAnotherStillCopies) {
  const auto [slow, drains] = GetParam();
  for (int i = 0; i < 3; ++i) cluster.add_node(Role::kStorage);
  const std::vector<Host*> hosts = cluster.hosts(Role::kStorage);
  cluster.drop({.types = kEntries, .to = {hosts[3 + slow]}});
  const size_t until_all_have_joined = cluster.drop({.types = {storage::Pulled::kType}});
  cluster.run_for(1s);
  for (size_t i = 0; i < 3; ++i) engine(0).insist(wire::AddCommand{cluster.storage(3 + i).member});
  for (size_t i = 0; drains && i < 3; ++i) engine(0).insist(wire::DrainCommand{text("store", i)});
  cluster.run_for(3s);
  network().remove_filter(until_all_have_joined);
  cluster.run_for(3s);

  for (size_t from = 0; from < hosts.size(); ++from) {
    for (size_t to = 0; to < hosts.size(); ++to) {
      if (from % 3 != to % 3) cluster.drop({kEntries, {hosts[from]}, {hosts[to]}});
    }
  }
  for (ShardId id = 0; id < 8; ++id)
    EXPECT_FALSE(engine(0).call(append_of(cluster.tag_on(id), "alone"), 200ms).ok()) << id;
}

INSTANTIATE_TEST_SUITE_P(Each, GrowingDomains,
                         testing::Combine(testing::Range<size_t>(0, 3), testing::Bool()));

struct OneNodeInEachDomain : Domains {
  OneNodeInEachDomain() : Domains(1, 3) {}
};

// With a replica down, the old one of a move can't be spared, and so stays beside its successor.
TEST_F(OneNodeInEachDomain, AMovingReplicaAndItsSuccessorAreNoQuorum) {
  cluster.add_node(Role::kStorage);
  const size_t until_one_is_down = cluster.drop({.types = {storage::Pulled::kType}});
  cluster.run_for(1s);
  engine(0).insist(wire::AddCommand{cluster.storage(3).member});
  engine(0).insist(wire::DrainCommand{"store0"});
  cluster.run_for(3s);
  in_domain(2, &Node::crash);
  cluster.run_for(1s);
  network().remove_filter(until_one_is_down);
  cluster.run_for(3s);
  expect_every_shard_to_serve();
  ShardId moving = 0;
  while (cluster.state().shard(moving).replicas.size() == 3) ASSERT_LT(++moving, 8);

  in_domain(1, &Node::crash);
  EXPECT_FALSE(engine(0).call(append_of(cluster.tag_on(moving), "alone"), 2s).ok());
  in_domain(1, &Node::boot);
  cluster.run_for(3s);
  expect_every_shard_to_serve();
}

// Three nodes share a domain, and two nodes in two new ones have copied nothing yet.
struct NewDomains : Domains {
  NewDomains() : Domains(1, 3, 1) {
    for (const char* domain : {"second", "third"}) {
      Member fresh = cluster.add_node(Role::kStorage).member;
      fresh.domain = domain;
      engine(0).insist(wire::AddCommand{fresh});
    }
    cluster.run_for(3s);
    EXPECT_THAT(status().shards, Each(Field(&wire::ShardStatus::replicas, SizeIs(5))));
  }

  void elect_another_leader() {
    const Node& leader = *cluster.leader();
    leader.crash();
    await_new_leader(leader);
    cluster.run_for(2s);
  }

  const size_t no_copies = cluster.drop({.types = {storage::Pulled::kType}});
};

TEST_F(NewDomains, StopNoAppendWhileTheyCopy) {
  expect_every_shard_to_serve();
  elect_another_leader();
  expect_every_shard_to_serve();
  cluster.storage(0).crash();
  expect_every_shard_to_serve();
  network().remove_filter(no_copies);
  cluster.run_for(5s);
  expect_under_replicated(false);
}

TEST_F(NewDomains, StopNoAppendIfTheyAreLostBeforeThat) {
  for (const size_t lost : {3, 4}) cluster.storage(lost).crash();
  append_many(tag, 2 * cluster.options().snapshot_every_entries);
  for (const Node* sequencer : cluster.nodes(Role::kSequencer)) sequencer->restart();
  cluster.run_for(3s);
  expect_every_shard_to_serve();
  EXPECT_THAT(status().shards, Each(Field(&wire::ShardStatus::problem, "")));
  EXPECT_THAT(State::from_snapshot(cluster.state().snapshot())->shard(0).newcomers, SizeIs(2));
}

// The replica in the third domain is lost, and its successor copies nothing. Meanwhile another one moves.
TEST_F(OneNodeInEachDomain, AnEmptySuccessorLetsNoOtherDomainAcknowledgeAlone) {
  for (int i = 0; i < 3; ++i) cluster.add_node(Role::kStorage);
  cluster.drop({.types = kEntries, .to = cluster.storage(5).loops});
  cluster.storage(2).crash();
  cluster.run_for(1s);
  for (const size_t old : {2, 0})
    carry_out(cluster, wire::ReplaceCommand{text("store", old), cluster.storage(3 + old).member});
  cluster.run_for(3s);
  const Node& leader = *cluster.leader();
  leader.crash();
  await_new_leader(leader);
  cluster.run_for(1s);
  expect_every_shard_to_serve();
  cluster.drop({.types = kEntries, .to = cluster.storage(1).loops});
  cluster.drop({.types = kEntries, .from = cluster.storage(1).loops});
  for (ShardId id = 0; id < 8; ++id)
    EXPECT_FALSE(engine(0).call(append_of(cluster.tag_on(id), "alone"), 1s).ok()) << id;
}

TEST_F(Domains, OneIsSafeToStopOnlyWhileTheOthersAreWhole) {
  const auto unsafe = [&] {
    cluster.run_for(500ms);
    std::vector<std::string> names;
    for (const wire::DomainStatus& domain : status().supplement.domains) {
      if (!domain.safe_to_stop) names.push_back(domain.name);
    }
    return names;
  };
  EXPECT_THAT(unsafe(), IsEmpty());
  cluster.storage(1).crash();
  EXPECT_THAT(unsafe(), ElementsAre("domain0", "domain2"));
  cluster.storage(1).boot();
  ASSERT_TRUE(cluster.settle());
  cluster.sequencer(2).crash();
  engine(1).host().crash();
  cluster.run_for(5s);
  EXPECT_THAT(unsafe(), ElementsAre(cluster.nodes(Role::kEngine)[0]->member.domain,
                                    cluster.sequencer(0).member.domain, cluster.sequencer(1).member.domain));
}

}  // namespace
}  // namespace metalog::sim
