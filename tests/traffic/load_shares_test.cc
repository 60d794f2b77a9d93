// Whom a congested loop blames.
#include "common/actor/load_shares.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace metalog {
namespace {

struct Sender {
  uint64_t tenant = 0;
  uint64_t engine = 0;
  size_t weight = 1;
};

// For each sender, the share of its requests that are marked, in percent.
std::vector<size_t> marks_of(const std::vector<Sender>& senders, size_t peers_cost = 0) {
  std::vector<size_t> lots;
  for (size_t i = 0; i < senders.size(); ++i) lots.insert(lots.end(), senders[i].weight, i);
  std::vector<size_t> sent(senders.size());
  std::vector<size_t> marked(senders.size());
  LoadShares shares;
  Random random(1);
  for (Time now; now < Time(1s); now += 5us) {
    const size_t i = lots[random.below(lots.size())];
    ++sent[i];
    marked[i] +=
        shares.charge(TenantId{senders[i].tenant}, Address{senders[i].engine}, kRequestCost, now) ? 1 : 0;
    shares.charge_peer(peers_cost, now);
  }
  for (size_t i = 0; i < senders.size(); ++i) marked[i] = 100 * marked[i] / sent[i];
  return marked;
}

TEST(LoadShares, ManySmallTenantsBringNoBlameOnAMiddlingOne) {
  std::vector<Sender> senders{{.tenant = 0, .weight = 500}, {.tenant = 1, .weight = 100}};
  while (senders.size() < 100) senders.push_back({senders.size()});
  const std::vector<size_t> marks = marks_of(senders);
  EXPECT_GE(marks[0], 99);
  EXPECT_EQ(*std::max_element(marks.begin() + 1, marks.end()), 0);
}

TEST(LoadShares, EqualTenantsAreAllMarkedOftenEnoughToSlowDown) {
  std::vector<Sender> senders;
  while (senders.size() < 200) senders.push_back({senders.size()});
  EXPECT_GE(std::ranges::min(marks_of(senders)), 80);
}

TEST(LoadShares, ATenantIsJudgedByAllItsEnginesAndItsQuietEngineIsSpared) {
  const std::vector<size_t> marks = marks_of({{1, 1, 10}, {1, 2, 10}, {1, 3, 10}, {1, 4, 2}, {2, 5, 12}});
  EXPECT_GE(marks[0], 99);
  EXPECT_EQ(marks[3], 0);
  EXPECT_EQ(marks[4], 0);
}

TEST(LoadShares, ALoneTenantIsSparedOnlyIfPeersBringNearlyAllTheWork) {
  EXPECT_GE(marks_of({{}}, 2 * kRequestCost)[0], 99);
  EXPECT_EQ(marks_of({{}}, 10 * kRequestCost)[0], 0);
}

}  // namespace
}  // namespace metalog
