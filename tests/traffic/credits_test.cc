// An engine's credit with shards that serve their requests in order, at a fixed rate.
#include "server/engine/credits.h"

#include <gtest/gtest.h>

#include "server/engine/clients.h"
#include "sim/world/world.h"

namespace metalog::engine {
namespace {

class CreditsTest : public testing::Test {
 protected:
  struct Request {
    Token token = 0;
    ShardId shard = 0;
    Loan loan;
  };

  void ask(ShardId shard) {
    Request& request = slots.acquire();
    request = {request.token, shard};
    if (credits.borrow(shard, request.loan, kRequestCost, {{}, Address{1}, request.token})) send(request);
  }
  void send(const Request& request) {
    under_way[request.shard].emplace_back(env.now + distance, request.token);
  }

  // Shard 0 gets and serves so many requests in each millisecond. Returns how many it served.
  size_t run(Duration duration, size_t asked, size_t capacity) {
    size_t served = 0;
    for (const Time end = env.now + duration; env.now < end; env.now += 1ms) {
      for (size_t i = 0; i < asked; ++i) ask(0);
      auto& line = under_way[0];
      for (size_t i = 0; i < capacity && !line.empty() && line.front().first <= env.now; ++i, ++served) {
        Request& request = *slots.find(line.front().second);
        const bool queued = marks && env.now - line.front().first > env.tuning.tolerable_queue;
        credits.repay(request.loan, queued || env.random.chance(stray_marks));
        slots.release(request);
        line.pop_front();
      }
      credits.grant(slots, [&](const Request& request) { send(request); });
    }
    return served;
  }

  sim::World world{1};
  Env& env = world.add_host("engine", make_address(Role::kEngine, 1)).env();
  Clients clients{env, kMiB};
  Credits credits{env, clients};
  Slots<Request> slots{Pool::kReads, 0};
  std::array<std::deque<std::pair<Time, Token>>, 2> under_way;
  Duration distance = 1ms;
  double stray_marks = 0;
  bool marks = true;  // Whether the queue is in a loop, which says so.
};

TEST_F(CreditsTest, AnOverloadWaitsInTheEngineAndTheShardStaysBusy) {
  run(1s, 30, 10);
  EXPECT_GE(run(1s, 30, 10), 9900);
  EXPECT_LE(under_way[0].size(), 10 * 20) << "20 ms of work";
}

TEST_F(CreditsTest, ALongOverloadIsNotTakenForDistance) {
  run(60s, 2, 1);
  EXPECT_LE(under_way[0].size(), 40);
}

TEST_F(CreditsTest, ABurstAfterALightLoadWaitsInTheEngine) {
  run(1s, 1, 10);
  run(1ms, 5000, 10);
  size_t most = under_way[0].size();
  for (; credits.waiting() > 0; run(1ms, 0, 10)) most = std::max(most, under_way[0].size());
  EXPECT_LE(most, 10 * 60) << "60 ms of work";
}

TEST_F(CreditsTest, DistanceIsNoQueue) {
  distance = 100ms;
  run(2s, 30, 100);
  EXPECT_EQ(credits.waiting(), 0);
}

TEST_F(CreditsTest, ANetworkThatTurnsSlowHoldsNoRequestBack) {
  run(1s, 30, 100);
  distance = 60ms;
  run(400ms, 30, 100);
  EXPECT_EQ(credits.waiting(), 0);
}

TEST_F(CreditsTest, AQueueThatEmptiesNowAndThenHoldsNoRequestBack) {
  distance = 40ms;
  stray_marks = 0.7;
  run(3s, 1, 100);
  EXPECT_EQ(credits.waiting(), 0);
}

TEST_F(CreditsTest, AWayThatHasBecomeFarLongerIsSoonBelieved) {
  run(1s, 3, 100);
  distance = 200ms;
  run(15s, 3, 100);
  EXPECT_EQ(credits.waiting(), 0);
}

TEST_F(CreditsTest, AQueueThatNoLoopSeesIsBoundedTooAndItsLinkStaysBusy) {
  marks = false;
  run(60s, 2, 1);
  EXPECT_GE(run(1s, 2, 1), 990);
  EXPECT_LE(under_way[0].size(), 200) << "200 ms of work";
}

TEST_F(CreditsTest, TheBacklogDrainsAtTheShardsFullRateOnceItHasRecovered) {
  run(2s, 30, 1);
  run(200ms, 0, 100);
  EXPECT_GE(run(200ms, 0, 100), 19'000);
}

TEST_F(CreditsTest, AnotherShardsWorkPassesTheBacklog) {
  run(1s, 30, 1);
  ask(1);
  EXPECT_EQ(under_way[1].size(), 1);
}

TEST_F(CreditsTest, RequestsThatEndWhileTheyWaitAreNotStarted) {
  run(1s, 30, 1);
  slots.for_each([&](Request& request) {
    if (request.loan.state != Loan::State::kWaiting) return;
    credits.cancel(request.loan);
    slots.release(request);
  });
  EXPECT_EQ(credits.waiting(), 0);
  const size_t left = under_way[0].size();
  EXPECT_EQ(run(10s, 0, 1), left);
  EXPECT_EQ(run(10ms, 1, 1), 9);
}

}  // namespace
}  // namespace metalog::engine
