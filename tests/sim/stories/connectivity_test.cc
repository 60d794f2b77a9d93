// Nodes that can dial but can't be dialled, and nodes that no longer know whom to dial.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

// The parameter is the number of relays.
class Connectivity : public Story, public testing::WithParamInterface<size_t> {
 protected:
  Connectivity() : Story({.shards = 6, .relays = GetParam()}) {}

  void restart_at_a_new_address(const Node& node) {
    for (const Host* host : cluster.world().hosts()) network().refuse_dials(*host, node.host());
    node.restart();
  }

  void expect_appends_on_every_shard() {
    for (ShardId id = 0; id < cluster.options().shards; ++id) {
      for (size_t through = 0; through < 2; ++through) {
        const Answer answer = engine(through).call(append_of(cluster.tag_on(id), text(++appends_)), 1s);
        EXPECT_TRUE(answer.ok()) << "shard " << id << ": " << answer;
      }
    }
  }

  wire::ClusterStatus status() {
    return *decode<wire::ClusterStatus>(engine(0).insist(wire::StatusCommand{}).text);
  }

  uint64_t epochs() {
    uint64_t sum = 0;
    for (ShardId id = 0; id < cluster.options().shards; ++id) sum += shard(id).epoch.value;
    return sum;
  }

  // The old nodes end.
  void replace_all(Role role) {
    for (const Node* old : cluster.nodes(role)) {
      carry_out(cluster, wire::AddCommand{cluster.add_node(role).member});
      carry_out(cluster, wire::RemoveCommand{old->member.name});
      old->crash();
    }
  }

 private:
  size_t appends_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Relays, Connectivity, testing::Values(0, 4));

TEST_P(Connectivity, AStorageNodeThatCannotBeDialledStopsNoShardAndGetsItsShareOnceItCan) {
  const Node& node = cluster.storage(2);
  expect_appends_on_every_shard();
  restart_at_a_new_address(node);
  for (int second = 0; second < 20; ++second) {
    cluster.run_for(1s);
    expect_appends_on_every_shard();
  }
  EXPECT_THAT(status().additions.unreachable,
              ElementsAre(testing::Field(&wire::Unreachable::node, "store2")));
  network().heal();
  cluster.run_until("its share of the primaries",
                    [&] { return node.host().metric("storage_primaries") == 2; });
  EXPECT_THAT(status().additions.unreachable, IsEmpty());
  expect_appends_on_every_shard();
}

TEST_P(Connectivity, NodesThatWereCutOffWhileAllSequencersAndRelaysWereReplacedRejoin) {
  const std::vector<Host*> away{&engine(1).host(), &cluster.storage(2).host()};
  const size_t filter = network().add_filter([&](const Host& from, const Host& to, const Message& /*any*/) {
    const bool cut = std::ranges::count(away, &from) + std::ranges::count(away, &to) > 0;
    return cut ? Treatment::kDrop : Treatment::kDeliver;
  });
  replace_all(Role::kSequencer);
  replace_all(Role::kRelay);
  const SeqNum seq = append(tag, "meanwhile");
  network().remove_filter(filter);
  cluster.settle();
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(seq));
  expect_appends_on_every_shard();
}

TEST_P(Connectivity, ASequencerThatCannotBeDialledIsNamed) {
  const Node& node = *cluster.leader();
  restart_at_a_new_address(node);
  cluster.run_for(5s);
  expect_appends_on_every_shard();
  EXPECT_THAT(status().additions.unreachable,
              ElementsAre(testing::Field(&wire::Unreachable::node, node.member.name)));
}

TEST_P(Connectivity, StatusKnowsWhichEnginesAndRelaysAreUp) {
  const auto up = [&] {
    cluster.run_for(6s);
    const wire::ClusterStatus now = status();
    return std::pair(now.additions.engines.size(),
                     std::ranges::count(now.nodes, false, &wire::NodeStatus::up));
  };
  restart_engine(1);
  EXPECT_THAT(up(), testing::Pair(2, 0));
  engine(1).host().power_loss();
  if (GetParam() > 0) cluster.relay(0).power_loss();
  EXPECT_THAT(up(), testing::Pair(1, GetParam() > 0 ? 1 : 0));
}

TEST_P(Connectivity, AnOutageOfTheSequencersIsExplained) {
  const auto complaint = [&] { return engine(0).call(wire::StatusCommand{}, 3s).text; };
  cluster.sequencer(0).crash();
  cluster.sequencer(1).restart();
  EXPECT_THAT(complaint(), HasSubstr("no answer from seq0, and after a restart seq1 can't vote until all"));
  cluster.sequencer(1).crash();
  EXPECT_THAT(complaint(), HasSubstr("can't reach a majority of the sequencers: no answer from seq0, seq1"));
  cluster.sequencer(0).boot();
  cluster.sequencer(1).boot();
  cluster.settle();
  const Node& leader = *cluster.leader();
  std::vector<Host*> unheard = cluster.hosts(Role::kRelay);
  unheard.push_back(&leader.host());
  cluster.drop({.from = unheard, .to = {&engine(0).host()}});
  // After about three seconds, that leader gives way and the command succeeds.
  EXPECT_THAT(engine(0).call(wire::StatusCommand{}, 2s).text,
              HasSubstr("can't reach the leading sequencer: no answer from " + leader.member.name));
}

using DirectConnectivity = Connectivity;
INSTANTIATE_TEST_SUITE_P(Relays, DirectConnectivity, testing::Values(0));

TEST_P(DirectConnectivity, AFollowerThatMissesEveryPrimaryInTurnDoesNotChaseThemRound) {
  Host& choked = cluster.storage(0).host();
  const Host* missed = nullptr;
  cluster.drop({.types = kEntries, .to = {&choked}});
  const size_t filter = network().add_filter([&](const Host& from, const Host& to, const Message& /*any*/) {
    if (!(&from == &choked && &to == missed) && !(&from == missed && &to == &choked))
      return Treatment::kDeliver;
    Host& sender = cluster.host_at(from.address());
    cluster.world().scheduler().after(10ms, [&sender, peer = to.address()] { sender.hint_lost(peer); });
    return Treatment::kDrop;
  });
  const auto run = [&](int turns) {
    for (int turn = 0; turn < turns; ++turn) {
      missed =
          &cluster.primary(0).host() == &choked ? &cluster.storage(1).host() : &cluster.primary(0).host();
      cluster.run_for(3s);
      expect_appends_on_every_shard();
    }
  };
  run(5);
  const uint64_t settled = epochs();
  run(8);
  EXPECT_EQ(epochs(), settled);
  network().remove_filter(filter);
}

class NodeThatSendsNoLargePackets : public Connectivity {
 protected:
  void expect_it_named_and_avoided(Duration timeout);
};

INSTANTIATE_TEST_SUITE_P(Relays, NodeThatSendsNoLargePackets, testing::Values(0));

TEST_P(NodeThatSendsNoLargePackets, LeadsNothingWhileItsConnectionsTimeOut) {
  expect_it_named_and_avoided(1s);
}

// A packet that is dropped before it leaves the machine starts no timeout.
TEST_P(NodeThatSendsNoLargePackets, LeadsNothingWhileItsConnectionsAreStuck) {
  expect_it_named_and_avoided(1h);
}

// A connection to a paused peer times out once its buffers are full, and takes the large probes with it.
TEST_P(NodeThatSendsNoLargePackets, IsNotOneWhosePeersArePausedInTurn) {
  Host& sound = cluster.storage(0).host();
  std::map<const Host*, Time> paused_at;
  network().add_filter([&](const Host& from, const Host& to, const Message&) {
    if (&from != &sound || !to.paused() || cluster.world().now() - paused_at[&to] < 1s)
      return Treatment::kDeliver;
    cluster.world().scheduler().after(1ms, [&sound, peer = to.address()] { sound.hint_lost(peer); });
    return Treatment::kDrop;
  });
  Random random(cluster.options().seed);
  std::array<Time, 2> changes_at{};
  for (const Time end = cluster.world().now() + 800s; cluster.world().now() < end; cluster.run_for(100ms)) {
    for (size_t peer = 0; peer < changes_at.size(); ++peer) {
      const Time now = cluster.world().now();
      if (now < changes_at[peer]) continue;
      const Node& node = cluster.storage(peer + 1);
      const bool wakes = node.host().paused();
      wakes ? node.resume() : node.pause();
      paused_at[&node.host()] = now;
      changes_at[peer] = now + (wakes ? random.between(0s, 200ms) : random.between(300ms, 2s));
    }
    ASSERT_THAT(status().additions.mistakes, IsEmpty());
  }
}

void NodeThatSendsNoLargePackets::expect_it_named_and_avoided(Duration timeout) {
  Host& choked = cluster.storage(0).host();
  std::map<Address, Time> stuck_until;
  const size_t filter = network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    if (&from != &choked) return Treatment::kDeliver;
    const Time now = cluster.world().now();
    Time& until = stuck_until[to.address()];
    // Nothing passes a large message until its connection times out, and the peer may not notice that.
    if (now >= until && message.body.size() >= 1400) {
      until = now + timeout;
      cluster.world().scheduler().at(until, [&choked, peer = to.address()] { choked.hint_lost(peer); });
    }
    return now < until ? Treatment::kDrop : Treatment::kDeliver;
  });
  size_t appends = 0;
  const auto append_for = [&](int seconds) {
    for (int second = 0; second < seconds; ++second, cluster.run_for(1s)) {
      for (ShardId id = 0; id < cluster.options().shards; ++id)
        append(cluster.tag_on(id), text(++appends), {.data = std::string(4 * kKiB, 'd')});
    }
  };
  append_for(6);
  const uint64_t settled = epochs();
  for (int look = 0; look < 15; ++look, append_for(2))
    ASSERT_THAT(status().additions.mistakes, ElementsAre(HasSubstr("store0 can't send large packets")));
  EXPECT_EQ(epochs(), settled);

  network().remove_filter(filter);
  append_for(6);
  EXPECT_THAT(status().additions.mistakes, IsEmpty());
  EXPECT_EQ(choked.metric("storage_primaries"), 2);
}

TEST_P(DirectConnectivity, PrimariesLeaveANodeThatANewEngineCannotDial) {
  network().refuse_dials(engine(1).host(), cluster.primary(0).host());
  restart_engine(1);
  cluster.run_for(3s);
  expect_appends_on_every_shard();
}

TEST_P(DirectConnectivity, AnEngineThatCanDialNoStorageNodeMovesNoPrimaryAndHidesNoFault) {
  cluster.run_for(5s);
  const uint64_t before = epochs();
  for (const Host* host : cluster.hosts(Role::kStorage)) network().refuse_dials(engine(1).host(), *host);
  restart_engine(1);
  cluster.run_for(10s);
  EXPECT_EQ(epochs(), before);
  cluster.drop({.types = kEntries, .from = cluster.primary(0).loops});
  EXPECT_TRUE(engine(0).append(tag, "after a failover").ok());
}

}  // namespace
}  // namespace metalog::sim
