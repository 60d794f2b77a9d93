// Waiters keep their order, and leases end on time, whichever engines and tokens the calls use.
#include "objects/stories.h"
#include "server/objects/line.h"

namespace metalog::objects {
namespace {

class Waiters : public ObjectStories {
 protected:
  void queue_up(ObjectServer& server, size_t count) {
    for (; count > 0; --count) waiting.push_back(acquire(server, text(waiting.size()), 10min));
    cluster.run_for(200ms);
  }
  void expect_their_order(uint64_t fence) {
    for (const Task<Reply<Answer>>& next : waiting) {
      EXPECT_TRUE(call(second, &Objects::use_lock, "lock", Unlock{fence}));
      cluster.run_for(100ms);
      ASSERT_FALSE(next.is_running()) << "waiter " << &next - waiting.data();
      fence = fence_of(next);
    }
  }

  std::vector<Task<Reply<Answer>>> waiting;
};

TEST_F(Waiters, KeepTheirOrderBeyondTheLinesPlaces) {
  second.host().jump_wall_clock(Milliseconds(first.host().env().wall_clock_ms()) -
                                Milliseconds(second.host().env().wall_clock_ms()));
  const uint64_t fence = fence_of(acquire(first, "holder", 0s));
  queue_up(first, 135);
  queue_up(second, 20);
  queue_up(first, 20);
  expect_their_order(fence);
}

TEST(Line, KeepsThePlainPlacesOfTheFirstVersionInFront) {
  std::vector<std::string> places{"b", "a"};
  Line line(places);
  for (const char* id : {"c", "a", "b"}) line.join(id, line.ticket_for(id, 0));
  std::vector<Bytes> ids;
  std::ranges::transform(places, std::back_inserter(ids), Line::id_in);
  EXPECT_THAT(ids, testing::ElementsAre("b", "a", "c"));
}

TEST_F(Waiters, GetTurnsWithTheirDates) {
  for (const bool applies : {true, false}) {
    const auto asking = first.ask([=](Objects& objects, Caller caller) {
      caller.date.since = 1;
      const std::string key = text(applies);
      applies ? objects.apply(caller, key, {{"id", "1"}, 1, {}, kNever})
              : objects.transact(caller, {{key}, "id", 1});
    });
    const Reply<Answer> turn = result_of(cluster, asking);
    EXPECT_TRUE(KeyTurn::parse(json_in(turn)["turn"].text()).value().since);
    EXPECT_EQ(json_in(turn)["since"].count(), 1);
  }
}

TEST_F(Waiters, KeepTheirPlacesWhenAnEarlierAttemptEnds) {
  const uint64_t fence = fence_of(acquire(first, "holder", 0s));
  const auto earlier = acquire(first, "0", 1s);
  cluster.run_for(100ms);
  queue_up(second, 3);
  cluster.run_for(2s);
  expect_their_order(fence);
}

TEST_F(Waiters, OfADeadEngineDelayTheOthersByAFewSecondsInAll) {
  const uint64_t fence = fence_of(acquire(second, "holder", 0s));
  std::vector<Task<Reply<Answer>>> dead;
  while (dead.size() < 100) dead.push_back(acquire(first, text("dead", dead.size()), 10min));
  cluster.run_for(200ms);
  first.crash();
  const auto next = acquire(second, "next", 5s);
  queue_up(second, 3);
  EXPECT_TRUE(call(second, &Objects::use_lock, "lock", Unlock{fence}));
  ASSERT_NE(fence_of(next), 0);
  expect_their_order(fence_of(next));
}

TEST_F(Waiters, SeeALeaseEndThoughEachTokenExpiresWithinIt) {
  put("1");
  EXPECT_EQ(bodies_of(take(second, {1, 10s, 5})), "1");
  EXPECT_NE(fence_of(acquire(second, "holder", 0s)), 0);
  second.crash();
  for (int round = 0; round < 3; ++round) {
    const auto ask = [&](auto method, const std::string& name, const auto& request) {
      return first.ask([=](Objects& objects, Caller caller) {
        caller.token = text(round);
        (objects.*method)(std::move(caller), name, request);
      });
    };
    EXPECT_EQ(bodies_of(ask(&Objects::use_queue, "jobs", Take{1, 1h, 5})), round < 2 ? "" : "1");
    EXPECT_EQ(fence_of(ask(&Objects::use_lock, "lock", Acquire{text(round), 1h})) == 0, round < 2);
    first.expired_tokens.insert(text(round));
    cluster.run_for(6s);
  }
}

TEST_F(Waiters, WithATokenEachLeaveTheHolderRoomToRenew) {
  const uint64_t fence = fence_of(acquire(first, "holder", 0s));
  for (int count = 0; count < 200; ++count) {
    waiting.push_back((count % 4 == 0 ? second : first)
                          .ask(
                              [count](Objects& objects, Caller caller) {
                                caller.token = text(count);
                                objects.use_lock(std::move(caller), "lock", Acquire{text(count), 10s});
                              },
                              10min));
  }
  for (int renewals = 0; renewals < 6; ++renewals) {
    cluster.run_for(20ms);
    ASSERT_TRUE(call(renewals % 2 == 0 ? first : second, &Objects::use_lock, "lock", Renew{fence, 10s}));
  }
  cluster.run_for(2s);
  EXPECT_EQ(json_in(call(first, &Objects::use_lock, "lock", InspectLock()))["waiting"].count(), 128);
  EXPECT_LT(tail(), 400);
}

TEST_F(Waiters, AreSentAwayIfTheirFirstRoundHangs) {
  first.read_delays = {{"lock", 1min}, {"jobs", 1min}};
  queue_up(first, 1);
  waiting.push_back(take(first, {1, 1h, 5}, 10min));
  cluster.run_for(ObjectServer::kTimeout + 100ms);
  EXPECT_FALSE(waiting[0].is_running() || waiting[1].is_running());
}

TEST_F(Waiters, AreSentAwayByAnEngineThatCannotReachTheLog) {
  EXPECT_NE(fence_of(acquire(second, "holder", 0s)), 0);
  queue_up(first, 1);
  waiting.push_back(take(first, {1, 1h, 5}, 10min));
  cluster.run_for(100ms);
  // A round would take long to fail.
  first.read_delays = {{"lock", 1min}, {"jobs", 1min}};
  cluster.engine(0).host().crash();
  cluster.run_for(8s);
  EXPECT_FALSE(waiting[0].is_running() || waiting[1].is_running());
}

}  // namespace
}  // namespace metalog::objects
