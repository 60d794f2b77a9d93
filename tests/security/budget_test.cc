#include "server/http/budget.h"

#include <gtest/gtest.h>

#include <deque>

namespace metalog::http {
namespace {

constexpr TenantId kOurs{1};
constexpr TenantId kTheirs{2};

class HttpBudget : public testing::Test {
 protected:
  bool take(TenantId tenant, size_t size) {
    Budget::Reservation& reservation =
        reservations.emplace_back([this, index = reservations.size()] { evicted.push_back(index); });
    return reservation.take(budget, tenant, size, now);
  }

  Budget budget{{.limit = 100, .held_for_each_free = 4, .patience = 2s}};
  std::deque<Budget::Reservation> reservations;
  std::vector<size_t> evicted;
  Time now;
};

TEST_F(HttpBudget, ATenantLeavesRoomForOthers) {
  while (take(kTheirs, 10)) continue;
  EXPECT_EQ(budget.held(), 80);
  EXPECT_TRUE(take(kOurs, 16));
  reservations.clear();
  EXPECT_EQ(budget.held(), 0);
}

TEST_F(HttpBudget, ATenantTakesOnlyFromItsOwnOldReservationsThatAreNotPinned) {
  ASSERT_TRUE(take(kOurs, 10) && take(kTheirs, 30) && take(kTheirs, 20) && take(kTheirs, 20));
  reservations[1].pin();
  EXPECT_FALSE(take(kTheirs, 20));
  now += 2s;
  EXPECT_TRUE(take(kTheirs, 20));
  EXPECT_EQ(evicted, std::vector<size_t>{2});
  EXPECT_FALSE(reservations[0].take(budget, kOurs, 40, now));
  EXPECT_EQ(budget.held(), 80);
}

TEST(HttpBudgets, ThirtyTenantsThatTakeAllTheyCanLeaveRoomForAnother) {
  Budget calls({.limit = 11'000, .held_for_each_free = 16, .patience = 2s});
  std::deque<Budget::Reservation> reservations;
  const auto take = [&](uint64_t tenant) {
    return reservations.emplace_back([] {}).take(calls, TenantId{tenant}, 1, {});
  };
  while (take(0)) continue;
  EXPECT_GT(calls.held(), 10'300);
  for (uint64_t tenant = 1; tenant < 30; ++tenant) {
    while (take(tenant)) continue;
  }
  EXPECT_TRUE(take(30));
}

TEST(HttpBudgets, HoweverManyTenantsHaveFilledItAnotherTakesItsFewFromTheLargest) {
  Budget calls({.limit = 11'000, .held_for_each_free = 16, .patience = 2s, .assured = 40});
  std::deque<Budget::Reservation> reservations;
  std::vector<uint64_t> losers;
  const auto take_all = [&](uint64_t tenant) {
    size_t taken = 0;
    for (; reservations.emplace_back([&, tenant] { losers.push_back(tenant); })
               .take(calls, TenantId{tenant}, 1, {});
         ++taken)
      reservations.back().offer();
    return taken;
  };
  for (uint64_t tenant = 0; tenant < 200; ++tenant) EXPECT_GE(take_all(tenant), 40);
  EXPECT_EQ(std::ranges::count(losers, 0), losers.size());
  for (uint64_t tenant = 200; tenant < 1000; ++tenant) EXPECT_GT(take_all(tenant), 0);
  EXPECT_LE(calls.held(), 11'000);
}

}  // namespace
}  // namespace metalog::http
