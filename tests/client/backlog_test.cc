// A session's backlog, in front of an engine that answers in order, at a fixed rate.
#include "client/backlog.h"

#include <gtest/gtest.h>

namespace metalog::client {
namespace {

using Place = Backlog::Place;

class BacklogTest : public testing::Test {
 protected:
  static constexpr size_t kAnswersPerMs = 500;

  void send(Place place) {
    backlog.occupy(place);
    sent.emplace_back(now, place);
  }

  // Returns the longest that a new call took, if it was sent at once.
  Duration run(Duration duration, size_t calls_per_ms) {
    Duration longest{};
    for (const Time end = now + duration; now < end; now += 1ms) {
      for (size_t i = 0; i < kAnswersPerMs && !sent.empty() && sent.front().first + distance <= now; ++i) {
        const auto [at, place] = sent.front();
        sent.pop_front();
        ++answered;
        if (place == Place::kNew) longest = std::max(longest, now - at);
        backlog.note_answer(place, now - at);
        backlog.vacate(place);
      }
      for (size_t i = 0; i < calls_per_ms; ++i)
        backlog.has_room() ? send(Place::kNew) : backlog.add(++waiting);
      for (; backlog.has_next(); backlog.take_next(), --waiting) send(Place::kOld);
    }
    return longest;
  }

  Backlog backlog;
  Time now;
  Duration distance = 1ms;
  std::deque<std::pair<Time, Place>> sent;
  size_t waiting = 0;
  size_t answered = 0;
};

TEST_F(BacklogTest, AFloodWaitsInTheClientAndTheEngineStaysBusy) {
  EXPECT_LT(run(2s, 3 * kAnswersPerMs), 100ms);
  EXPECT_GE(answered, 1990 * kAnswersPerMs);
}

TEST_F(BacklogTest, NewCallsAreQuickAfterAFloodWhileItsBacklogTakesTheSpareRoom) {
  run(2s, 3 * kAnswersPerMs);
  run(500ms, 350);
  const size_t before = waiting;
  EXPECT_LE(run(2s, 350), 15ms);
  EXPECT_GT(waiting, 0);
  EXPECT_GE(before - waiting, 2000 * (kAnswersPerMs - 350) * 9 / 10);
}

TEST_F(BacklogTest, WithNoNewCallsItDrainsAtTheFullRateHoweverLongAnswersTake) {
  run(2s, 3 * kAnswersPerMs);
  distance = 40ms;
  run(1s, 0);
  const size_t before = waiting;
  run(1s, 0);
  EXPECT_GE(before - waiting, 990 * kAnswersPerMs);
}

TEST_F(BacklogTest, CallsThatWaitForADeadShardHoldNoOthersBack) {
  for (int i = 0; i < 100'000; ++i) backlog.occupy(Place::kNew);
  run(1s, 100);
  EXPECT_EQ(waiting, 0);
}

}  // namespace
}  // namespace metalog::client
