// In a very large cluster, a relay reaches most gateways through a partner. Low limits stand in for one.
#include "server/routing/grid.h"

#include <set>

#include "server/routing/forward.h"
#include "server/routing/gateways.h"
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr ShardId kShards = 18;
constexpr size_t kGroups = 6;
constexpr size_t kRelays = 18;
constexpr size_t kColumns = 2;

// Three rows for each member of a group.
class InAGrid : public Story {
 protected:
  explicit InAGrid(uint32_t most_peers = kGroups - 1)
      : Story(
            {.storage_nodes = 3 * kGroups,
             .shards = kShards,
             .engines = kRelays,
             .relays = kRelays,
             .racks = true,
             .tuning = {
                 .fan_out = 6, .most_peers_without_grid = most_peers, .peers_in_grid = kGroups / kColumns}}) {
    cluster.run_for(3s);
    step_everywhere(0);
  }

  Address relay() { return cluster.relay(0).member.address(); }
  Grid grid() { return {cluster.state(), relay(), cluster.options().tuning}; }
  Node& partner(size_t rank = 0) {
    return cluster.node_at(grid().partners(1 - grid().own_column()).at(rank));
  }
  Address gateway(ShardId id) { return metalog::Gateways(cluster.state(), relay(), 1).to(shard(id)); }
  // One that the first engine reaches through its partner.
  ShardId far_shard() {
    ShardId id = 0;
    while (grid().column_of(gateway(id)) == grid().own_column()) ++id;
    return id;
  }

  // Appends to a shard and reads that. Returns how long both took, in simulated time.
  Duration step(size_t index, ShardId id, const AppendOptions& options = {}) {
    const std::string home = cluster.tag_on(id);
    const Time began = cluster.world().now();
    const Answer appended = engine(index).append(home, text("step", ++steps_), options);
    EXPECT_TRUE(appended.ok()) << appended;
    EXPECT_THAT(engine(index).latest(home).seqs(), ElementsAre(appended.seq));
    return cluster.world().now() - began;
  }
  Duration step_everywhere(size_t index) {
    Duration longest{};
    for (ShardId id = 0; id < kShards; ++id) longest = std::max(longest, step(index, id));
    return longest;
  }
  double total(Role role, Bytes name) {
    double sum = 0;
    for (const Host* host : cluster.hosts(role)) sum += host->metric(name);
    return sum;
  }
  double passed_by(const Node& node) { return node.host().metric("relay_partner_requests_total"); }
  double repeats() {
    return engine(0).host().metric("engine_resent_appends_total") +
           engine(0).host().metric("engine_hedges_total");
  }
  // From now on, the pairs of a relay and a storage loop that it sends requests.
  void note_pairs() {
    network().add_filter([this](const Host& from, const Host& to, const Message& message) {
      if (is_bundle(message.type) && role_of(from.address()) == Role::kRelay &&
          role_of(to.address()) == Role::kStorage)
        pairs.emplace(from.address(), to.address());
      return Treatment::kDeliver;
    });
  }

  // The first engine soon leaves its partner, blames no replica, and returns once it is mended.
  void expect_to_get_by(const std::function<void()>& mend) {
    const uint64_t epoch = shard(far_shard()).epoch.value;
    EXPECT_LT(step_everywhere(0), 100ms);
    cluster.run_for(300ms);
    step_everywhere(0);
    const double before = repeats();
    EXPECT_LT(step_everywhere(0), 10ms);
    EXPECT_EQ(repeats(), before);
    EXPECT_GT(passed_by(partner(1)), 0);
    EXPECT_EQ(engine(0).host().env().peers.suspects(), 0);
    EXPECT_EQ(shard(far_shard()).epoch.value, epoch);

    mend();
    cluster.run_for(1s);
    step_everywhere(0);
    const double by_substitute = passed_by(partner(1));
    step_everywhere(0);
    EXPECT_EQ(passed_by(partner(1)), by_substitute);
  }

  std::set<std::pair<Address, Address>> pairs;

 private:
  size_t steps_ = 0;
};

TEST_F(InAGrid, OnlyTheRelaysOfItsColumnWriteToAGateway) {
  note_pairs();
  for (size_t i = 0; i < kRelays; ++i) step_everywhere(i);
  EXPECT_EQ(pairs.size(), kRelays * kGroups / kColumns);
  EXPECT_EQ(total(Role::kEngine, "engine_resent_appends_total") + total(Role::kEngine, "engine_hedges_total"),
            0);
}

TEST_F(InAGrid, LinksTakeTheSameWays) {
  for (size_t i = 0; i < kRelays; ++i) step_everywhere(i);
  size_t past_the_grid = 0;
  network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    if (message.type == wire::Forward::kType && role_of(from.address()) == Role::kRelay &&
        role_of(to.address()) == Role::kStorage) {
      const Grid of_sender(cluster.state(), from.address(), cluster.options().tuning);
      past_the_grid += of_sender.column_of(to.address()) == of_sender.own_column() ? 0 : 1;
    }
    return Treatment::kDeliver;
  });
  for (ShardId id = 1; id < kShards; ++id) EXPECT_LT(step(0, id, {.also = {tag}}), 20ms);
  EXPECT_GT(total(Role::kRelay, "relay_link_messages_total"), kShards);
  EXPECT_EQ(past_the_grid, 0);
  cluster.run_for(1s);
  EXPECT_EQ(past_the_grid, 0);
}

TEST_F(InAGrid, APausedPartnerIsLeft) {
  partner().pause();
  expect_to_get_by([&] { partner().resume(); });
}

TEST_F(InAGrid, APartnerThatHasLostPowerIsLeft) {
  partner().power_loss();
  expect_to_get_by([&] { partner().boot(); });
}

TEST_F(InAGrid, APartnerThatCannotReachStorageIsLeft) {
  network().partition(partner().loops, cluster.hosts(Role::kStorage));
  expect_to_get_by([&] { network().heal(); });
}

TEST_F(InAGrid, WithEveryPartnerLostARelayWritesToTheGatewaysItself) {
  for (size_t rank = 0; rank < 3; ++rank) partner(rank).power_loss();
  EXPECT_LT(step_everywhere(0), 250ms);
  cluster.run_for(300ms);
  for (int i = 0; i < 3; ++i) step_everywhere(0);
  note_pairs();
  EXPECT_LT(step_everywhere(0), 10ms);
  EXPECT_TRUE(pairs.contains({relay(), gateway(far_shard())}));
}

TEST_F(InAGrid, ALoneRequestGetsThroughWhenTheSpareAndEveryPartnerArePaused) {
  for (size_t i = 1; i < kRelays; ++i) cluster.relay(i).pause();
  cluster.run_for(10s);
  for (ShardId id = 0; id < kShards; ++id)
    EXPECT_TRUE(engine(0).insist(Read{.tag = cluster.tag_on(id)}).ok());
}

TEST_F(InAGrid, APausedGatewayCostsLittleTimeAndItsPartnerStaysInUse) {
  cluster.node_at(gateway(far_shard())).pause();
  EXPECT_LT(step_everywhere(0), 250ms);
  cluster.run_for(1s);
  step_everywhere(0);
  const double before = passed_by(partner());
  EXPECT_LT(step_everywhere(0), 100ms);
  EXPECT_GT(passed_by(partner()), before + 2);
}

TEST_F(InAGrid, AnAppendThatAPartnerHeldBackLandsOnce) {
  const std::string far = cluster.tag_on(far_shard());
  const size_t before = engine(0).read(far).seqs().size();
  const size_t filter = cluster.hold({.types = {wire::ShardAppend::kType}, .from = partner().loops});
  step(0, far_shard());
  EXPECT_EQ(network().held(), 1);
  network().remove_filter(filter);
  network().release_held();
  cluster.run_for(1s);
  EXPECT_EQ(engine(0).read(far).seqs().size(), before + 1);
}

TEST_F(InAGrid, ARowLeavesAGatewayThatItsPartnerFindsFull) {
  const Address full = gateway(far_shard());
  partner().host().send(relay(), wire::AvoidGateways{partner().member.address(), {full}});
  cluster.run_for(1ms);
  cluster.drop({.types = {wire::AvoidGateways::kType}, .from = partner().loops});
  step_everywhere(0);
  note_pairs();
  step_everywhere(0);
  EXPECT_EQ(pairs.size(), kGroups);
  EXPECT_FALSE(pairs.contains({partner().member.address(), full}));
}

// A relay that is lost altogether also holds up the cuts of the loops that follow it.
TEST_F(InAGrid, UnderLoadAPartnerThatLosesRequestsMakesNoReplicaASuspect) {
  Load load(cluster);
  load.run_for(200ms, 20);
  cluster.drop({.types = {wire::ShardAppend::kType, wire::Fetch::kType},
                .from = cluster.relay(0).loops,
                .to = partner().loops});
  size_t suspects = 0;
  for (int i = 0; i < 100; ++i) {
    load.run_for(2ms, 20);
    for (const Address loop : loops_of(cluster.state(), Role::kStorage))
      suspects += engine(0).host().env().peers.suspects(loop) ? 1 : 0;
  }
  EXPECT_EQ(suspects, 0);
  EXPECT_GT(passed_by(partner(1)), 0);
  load.finish();
}

class BelowTheGridsSize : public InAGrid {
 protected:
  BelowTheGridsSize() : InAGrid(kGroups) {}
};

TEST_F(BelowTheGridsSize, NoRequestPassesASecondRelay) {
  EXPECT_EQ(total(Role::kRelay, "relay_partner_requests_total"), 0);
  EXPECT_GT(total(Role::kRelay, "relay_requests_total"), 0);
}

}  // namespace
}  // namespace metalog::sim
