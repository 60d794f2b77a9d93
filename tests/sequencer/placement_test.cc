#include "server/sequencer/placement/placement.h"

#include <gtest/gtest.h>

#include <set>

namespace metalog {
namespace {

SequencerOptions cluster(size_t nodes, size_t domains, uint8_t loops, ShardId shards, uint8_t f = 1) {
  SequencerOptions options{.shards = shards, .f = f};
  for (size_t i = 0; i < nodes; ++i) {
    options.members.push_back({text("s", i), Role::kStorage, "", text("d", i * domains / nodes), loops});
  }
  return options;
}

int spread_of(const std::map<Address, int>& counts) {
  std::set<int> seen;
  for (const auto& item : counts) seen.insert(item.second);
  return *seen.rbegin() - *seen.begin();
}

TEST(Placement, IsEvenAndSpansDomains) {
  for (const SequencerOptions& options : {cluster(3, 3, 4, 16), cluster(4, 4, 2, 16), cluster(51, 3, 2, 200),
                                          cluster(50, 50, 1, 200), cluster(10, 5, 2, 64, 2)}) {
    std::map<Address, int> replicas;
    std::map<Address, int> primaries;
    std::map<Address, std::string> domains;
    for (const Member& member : options.members) {
      for (uint8_t i = 0; i < member.loops; ++i) {
        replicas[member.address(i)] = primaries[member.address(i)] = 0;
        domains[member.address(i)] = member.domain;
      }
    }
    for (const std::vector<Address>& shard : plan_founding(options, 1).replicas) {
      std::set<std::string> used;
      for (const Address replica : shard) {
        ++replicas[replica];
        used.insert(domains[replica]);
      }
      ++primaries[shard[0]];
      EXPECT_EQ(used.size(), options.f == 1 ? 3 : 5);
    }
    EXPECT_LE(spread_of(replicas), 1) << options.members.size();
    EXPECT_LE(spread_of(primaries), 1) << options.members.size();
  }
}

TEST(Placement, KeepsLoopsInFixedGroups) {
  std::set<std::set<Address>> groups;
  for (const auto& shard : plan_founding(cluster(51, 3, 2, 200), 1).replicas)
    groups.emplace(shard.begin(), shard.end());
  EXPECT_EQ(groups.size(), 51 * 2 / 3);
}

TEST(Placement, GivesAPinnedShardItsNodesAlone) {
  SequencerOptions options = cluster(6, 6, 1, 8);
  options.policy.pins = {{2, {"s1", "s3", "s5"}}};
  const entry::Founding founding = plan_founding(options, 1);
  for (ShardId shard = 0; shard < options.shards; ++shard) {
    for (size_t i = 0; i < options.members.size(); ++i) {
      EXPECT_EQ(std::ranges::count(founding.replicas[shard], options.members[i].address()),
                (shard == 2) == (i % 2 == 1));
    }
  }
}

TEST(Placement, RefusesTooFewNodes) {
  EXPECT_TRUE(check_founding(cluster(2, 2, 1, 4)).ok());
  EXPECT_EQ(check_founding(cluster(2, 2, 1, 4, 2)).failure().message,
            "with f = 2, shard 0 needs at least 3 storage nodes, and has 2");
  EXPECT_FALSE(check_founding(cluster(3, 3, 1, 0)).ok());
}

}  // namespace
}  // namespace metalog
