// In a large cluster without relays, each rack's engine has gateways and passes reports on.
#include <set>

#include "server/routing/forward.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr size_t kRacks = 6;
constexpr ShardId kShards = 12;

class Racks : public Story {
 protected:
  Racks() : Story({.storage_nodes = 12, .shards = kShards, .engines = kRacks}) { cluster.run_for(3s); }

  // Each of the first racks appends to every shard, with a read beside each append.
  void work(size_t racks, int rounds, bool has_links = false) {
    AppendOptions options;
    if (has_links) options.also = {cluster.tag_on(0, "depot")};
    std::vector<std::pair<size_t, Pending>> calls;
    for (int round = 0; round < rounds; ++round) {
      for (size_t rack = 0; rack < racks; ++rack) {
        for (ShardId id = 0; id < kShards; ++id) {
          const std::string home = cluster.tag_on(id);
          calls.emplace_back(rack, engine(rack).start(append_of(home, text("id ", ++ids_), options)));
          calls.emplace_back(rack, engine(rack).start(Read{.tag = home, .limit = 1, .backward = true}));
        }
        cluster.run_for(200us);
      }
    }
    for (const auto& [rack, call] : calls) EXPECT_TRUE(engine(rack).await(call).ok());
  }

 private:
  int ids_ = 0;
};

TEST_F(Racks, AnEngineWritesToOneMemberOfEachGroupAndTheRacksLoadAllAlike) {
  std::map<Address, std::set<Address>> askers;
  std::set<std::pair<Address, uint64_t>> sent;
  const size_t filter = network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    message.for_each<wire::ShardAppend>([&](const wire::ShardAppend& append) {
      if (sent.emplace(append.route.engine, append.route.token).second)
        askers[to.address()].insert(from.address());
    });
    return Treatment::kDeliver;
  });
  work(kRacks, 1);
  network().remove_filter(filter);
  EXPECT_EQ(askers.size(), 12);
  for (const auto& [loop, engines] : askers) EXPECT_EQ(engines.size(), kRacks / 3);
}

TEST_F(Racks, LinksRideThroughEnginesAndNoAppendDependsOnThat) {
  for (const Treatment treatment : {Treatment::kDeliver, Treatment::kDrop}) {
    size_t passed = 0;
    const size_t filter =
        network().add_filter([&](const Host& from, const Host& /*to*/, const Message& message) {
          if (role_of(from.address()) != Role::kEngine || message.type != wire::Forward::kType)
            return Treatment::kDeliver;
          ++passed;
          return treatment;
        });
    work(kRacks, 3, true);
    network().remove_filter(filter);
    EXPECT_GT(passed, 0);
  }
  EXPECT_EQ(engine(0).read(cluster.tag_on(0, "depot")).seqs().size(), kRacks * kShards * 2 * 3);
}

TEST_F(Racks, TheOthersGoOnWhileAnEngineAndAGatewayArePaused) {
  work(kRacks, 2);
  const std::array paused{cluster.nodes(Role::kEngine).back(), cluster.followers(0)[0]};
  for (const Node* node : paused) node->pause();
  work(kRacks - 1, 2);
  for (const Node* node : paused) node->resume();
  ASSERT_TRUE(cluster.settle());
  work(kRacks, 2);
}

}  // namespace
}  // namespace metalog::sim
