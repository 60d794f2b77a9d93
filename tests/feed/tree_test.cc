#include "server/ordering/tree.h"

#include <gtest/gtest.h>

#include <map>

#include "common/base/text.h"

namespace metalog {
namespace {

std::vector<Member> relays(size_t count) {
  std::vector<Member> members{{"sequencer", Role::kSequencer}, {"store", Role::kStorage}};
  for (size_t i = 0; i < count; ++i) members.push_back({text("relay", i), Role::kRelay});
  return members;
}

// By hub. The sequencers are at address zero.
std::map<Address, size_t> count_followers(const Tree& tree) {
  std::map<Address, size_t> followers;
  for (const Member* relay : tree.relays()) {
    const std::vector<const Member*> hubs = tree.hubs_of(relay->address());
    ++followers[hubs.empty() ? Address() : hubs.front()->address()];
    for (const Member* hub : hubs) EXPECT_LT(hub->address(), relay->address());
  }
  return followers;
}

TEST(Tree, FewRelaysAllFollowTheSequencers) {
  const std::vector<Member> members = relays(24);
  EXPECT_EQ(count_followers(Tree(members, 24)), (std::map<Address, size_t>{{Address(), 24}}));
}

TEST(Tree, ManyStorageLoopsMakeAClusterLargeOnlyIfEachCanHaveASpareRelay) {
  const auto is_large = [](size_t relay_count, uint8_t loops) {
    std::vector<Member> members = relays(relay_count);
    members[1].loops = loops;
    return Tree(members, 24).is_large();
  };
  EXPECT_FALSE(is_large(24, 24));
  EXPECT_FALSE(is_large(1, 25));
  EXPECT_TRUE(is_large(2, 25));
  EXPECT_TRUE(is_large(25, 1));
}

TEST(Tree, SeventyTwoRelaysShareTwelveHubsEvenly) {
  const std::vector<Member> members = relays(72);
  const auto followers = count_followers(Tree(members, 24));
  EXPECT_EQ(followers.size(), 1 + 12);
  for (const auto& [hub, count] : followers) EXPECT_EQ(count, hub == Address() ? 12 : 5);
}

TEST(Tree, NobodyHasMoreFollowersThanTheFanOutAtAnySize) {
  for (const size_t fan_out : {1, 2, 3, 24}) {
    for (const size_t count : {1, 2, 3, 7, 25, 240, 600, 601, 1000}) {
      const std::vector<Member> members = relays(count);
      for (const auto& [hub, followers] : count_followers(Tree(members, fan_out)))
        EXPECT_LE(followers, fan_out) << count;
    }
  }
}

TEST(Tree, ARelayThatHasYetToJoinFollowsLowerAddressesToo) {
  const std::vector<Member> members = relays(7);
  for (size_t i = 0; i < 100; ++i) {
    const Address newcomer = address_of(Role::kRelay, text("new", i));
    for (const Member* hub : Tree(members, 2).hubs_of(newcomer)) EXPECT_LT(hub->address(), newcomer);
  }
}

}  // namespace
}  // namespace metalog
