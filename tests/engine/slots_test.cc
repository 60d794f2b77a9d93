#include "server/engine/slots.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "common/base/random.h"

namespace metalog::engine {
namespace {

struct Request {
  Token token = 0;
};

TEST(Slots, FindExactlyThoseThatAreTaken) {
  Random random(1);
  Slots<Request> slots(Pool::kReads, 0);
  std::vector<Token> taken;
  for (int step = 0; step < 20'000; ++step) {
    if (taken.empty() || random.chance(step / 2000 % 2 == 0 ? 0.7 : 0.3)) {
      taken.push_back(slots.acquire().token);
      continue;
    }
    std::swap(taken[random.below(taken.size())], taken.back());
    ASSERT_NE(slots.find(taken.back()), nullptr);
    slots.release(*slots.find(taken.back()));
    ASSERT_EQ(slots.find(taken.back()), nullptr);
    taken.pop_back();
    ASSERT_EQ(slots.size(), taken.size());
  }
  std::set<Token> visited;
  slots.for_each([&](const Request& request) { visited.insert(request.token); });
  EXPECT_EQ(visited, std::set(taken.begin(), taken.end()));
}

TEST(Slots, AfterAFloodOnlyAFewAreInUse) {
  Slots<Request> slots(Pool::kReads, 0);
  for (int i = 0; i < 10'000; ++i) slots.acquire();
  slots.for_each([&](Request& request) { slots.release(request); });
  std::deque<Request*> in_flight;
  for (int i = 0; i < 10'000; ++i) {
    in_flight.push_back(&slots.acquire());
    ASSERT_LT(index_of(in_flight.back()->token), 200);
    if (in_flight.size() < 100) continue;
    slots.release(*in_flight.front());
    in_flight.pop_front();
  }
}

TEST(Slots, GiveBackWhatAFloodTookOnceItsLastRequestHasEnded) {
  Slots<Request> slots(Pool::kReads, 0);
  const auto run_timers = [&] { slots.fire_timers(slots.next_timer(), [](Request&) { FAIL(); }); };
  const Token first = slots.acquire().token;
  Token last = 0;
  for (int i = 0; i < 50'000; ++i) last = slots.acquire().token;
  slots.for_each([&](Request& request) {
    if (request.token != first && request.token != last) slots.release(request);
  });
  run_timers();
  ASSERT_NE(slots.find(last), nullptr);
  slots.release(*slots.find(last));
  run_timers();
  EXPECT_LT(slots.capacity(), 3000);
  EXPECT_EQ(slots.next_timer(), kNever);
  EXPECT_NE(slots.find(first), nullptr);
  EXPECT_EQ(slots.find(last), nullptr);
  for (int i = 0; i < 50'000; ++i) ASSERT_NE(slots.acquire().token, last);
}

}  // namespace
}  // namespace metalog::engine
