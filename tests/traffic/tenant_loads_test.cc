// Whom a congested loop blames.
#include "common/actor/tenant_loads.h"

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
  TenantLoads loads;
  Random random(1);
  for (Time now; now < Time(1s); now += 5us) {
    const size_t i = lots[random.below(lots.size())];
    ++sent[i];
    marked[i] +=
        loads.charge(TenantId{senders[i].tenant}, Address{senders[i].engine}, kRequestCost, now) ? 1 : 0;
    loads.charge_peer(peers_cost, now);
  }
  for (size_t i = 0; i < senders.size(); ++i) marked[i] = 100 * marked[i] / sent[i];
  return marked;
}

TEST(TenantLoads, ManySmallTenantsBringNoBlameOnAMiddlingOne) {
  std::vector<Sender> senders{{.tenant = 0, .weight = 500}, {.tenant = 1, .weight = 100}};
  while (senders.size() < 100) senders.push_back({senders.size()});
  const std::vector<size_t> marks = marks_of(senders);
  EXPECT_GE(marks[0], 99);
  EXPECT_EQ(*std::max_element(marks.begin() + 1, marks.end()), 0);
}

TEST(TenantLoads, OfTwoRivalsTheOneThatGetsAThirdLessIsSpared) {
  const std::vector<size_t> marks = marks_of({{1, 1, 3}, {2, 2, 2}});
  EXPECT_GE(marks[0], 99);
  EXPECT_LE(marks[1], 5);
}

TEST(TenantLoads, EqualTenantsAreAllMarkedOftenEnoughToSlowDown) {
  std::vector<Sender> senders;
  while (senders.size() < 200) senders.push_back({senders.size()});
  EXPECT_GE(std::ranges::min(marks_of(senders)), 80);
}

TEST(TenantLoads, ATenantIsJudgedByAllItsEnginesAndItsQuietEngineIsSpared) {
  const std::vector<size_t> marks = marks_of({{1, 1, 10}, {1, 2, 10}, {1, 3, 10}, {1, 4, 2}, {2, 5, 12}});
  EXPECT_GE(marks[0], 99);
  EXPECT_EQ(marks[3], 0);
  EXPECT_EQ(marks[4], 0);
}

TEST(TenantLoads, ALoneTenantIsSparedOnlyIfPeersBringNearlyAllTheWork) {
  EXPECT_GE(marks_of({{}}, 2 * kRequestCost)[0], 99);
  EXPECT_EQ(marks_of({{}}, 10 * kRequestCost)[0], 0);
}

class Steadiness : public testing::Test {
 protected:
  // Returns whether the tenant is steady afterwards.
  bool after(Duration duration, int requests_per_ms, bool blamed = false) {
    for (const Time end = now + duration; now < end; now += 1ms) {
      for (int i = 0; i < requests_per_ms; ++i) {
        loads.count({}, kRequestCost, now);
        if (blamed) loads.count_blame({}, kRequestCost);
      }
    }
    return loads.is_steady({});
  }

  UsualLoads loads;
  Time now;
};

TEST_F(Steadiness, IsEarnedInSecondsAndOutlastsAStall) {
  EXPECT_FALSE(after(500ms, 30));
  EXPECT_TRUE(after(5s, 30));
  after(500ms, 0);
  EXPECT_TRUE(after(750ms, 50, true));
}

TEST_F(Steadiness, OutlastsATakeoverWhichGivesAFloodNone) {
  loads.expect_rise(now);
  EXPECT_TRUE(after(5s, 30, true));
  EXPECT_FALSE(after(5s, 30, true));
  loads.expect_rise(now);
  EXPECT_FALSE(after(2s, 30, true));
}

TEST_F(Steadiness, EndsSoonInAFloodAndReturnsOnlyAfterIt) {
  EXPECT_TRUE(after(5s, 5));
  EXPECT_FALSE(after(300ms, 50, true));
  EXPECT_FALSE(after(60s, 50, true));
  EXPECT_TRUE(after(15s, 5));
}

}  // namespace
}  // namespace metalog
