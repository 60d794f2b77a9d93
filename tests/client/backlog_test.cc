// A session's window and backlog, in front of an engine that answers in order, at a fixed rate.
#include "client/backlog.h"

#include <gtest/gtest.h>

#include "client/retry_budget.h"
#include "client/window.h"

namespace metalog::client {
namespace {

class BacklogTest : public testing::Test {
 protected:
  static constexpr size_t kAnswersPerMs = 500;

  // A call is named by the time at which it was made.
  void call(bool follows = false) {
    const auto made = static_cast<uint64_t>(now.time_since_epoch().count());
    ++waiting;
    follows&& backlog.take_pass() ? send(made) : backlog.add(made, now, now + timeout);
  }

  void send(uint64_t made) {
    --waiting;
    window.enter();
    sent.push_back({Time(Duration(made)), now});
  }

  void answer() {
    const Sent first = sent.front();
    sent.pop_front();
    if (const Duration queued = now - first.at - distance; queued > 20ms) window.on_crowded(queued, now);
    times.push_back(now - first.made);
    longest_in_flight = std::max(longest_in_flight, now - first.at);
    window.on_answer(first.at, now);
    window.leave();
    closed_loop ? call(true) : backlog.on_end_of_chain();
  }

  // Leaves in `times` how long each call took that was answered.
  void run(Duration duration, size_t calls_per_ms) {
    times.clear();
    for (const Time end = now + duration; now < end; now += 1ms) {
      for (size_t i = 0; i < kAnswersPerMs && !sent.empty() && sent.front().at + distance <= now; ++i)
        answer();
      for (size_t i = 0; i < calls_per_ms; ++i) call();
      window.on_time(now);
      while (const std::optional<uint64_t> made = backlog.take_next(now)) send(*made);
    }
  }

  struct Sent {
    Time made;
    Time at;
  };

  Window window;
  Backlog backlog{window};
  Time now;
  Duration distance = 1ms;
  Duration timeout = 1h;
  bool closed_loop = false;  // Each answer brings another call.
  std::deque<Sent> sent;
  std::vector<Duration> times;
  Duration longest_in_flight{};
  size_t waiting = 0;
};

TEST_F(BacklogTest, AFloodWaitsInTheClientAndTheEngineStaysBusy) {
  run(2s, 3 * kAnswersPerMs);
  EXPECT_LT(longest_in_flight, 100ms);
  EXPECT_LE(sent.size(), 30 * kAnswersPerMs);
  EXPECT_GE(times.size(), 1990 * kAnswersPerMs);
}

TEST_F(BacklogTest, NewCallsAreQuickAfterAFloodWhileItsBacklogTakesTheSpareRoom) {
  run(2s, 3 * kAnswersPerMs);
  run(500ms, 350);
  run(2s, 350);
  EXPECT_GE(std::ranges::count_if(times, [](Duration time) { return time <= 15ms; }), 1990 * 350);
  EXPECT_FALSE(backlog.empty());
  EXPECT_GE(times.size(), 2000 * 350 + 2000 * (kAnswersPerMs - 350) * 9 / 10);
}

TEST_F(BacklogTest, WhenSomeCallsMustFailMostOfTheOthersAreQuick) {
  timeout = 1s;
  run(1s, 3 * kAnswersPerMs);
  run(1s, 3 * kAnswersPerMs);
  EXPECT_GE(std::ranges::count_if(times, [](Duration time) { return time <= 50ms; }), 850 * kAnswersPerMs);
}

TEST_F(BacklogTest, WithNoNewCallsItDrainsAtTheFullRateHoweverLongAnswersTake) {
  run(2s, 3 * kAnswersPerMs);
  distance = 40ms;
  run(1s, 0);
  run(1s, 0);
  EXPECT_GE(times.size(), 990 * kAnswersPerMs);
}

TEST_F(BacklogTest, CallsThatWaitForADeadShardHoldNoOthersBack) {
  for (int i = 0; i < 100'000; ++i) window.enter();
  run(1s, 100);
  EXPECT_EQ(waiting, 0);
}

TEST_F(BacklogTest, ALoaderThatReplacesEachCallHasThemServedInOrder) {
  closed_loop = true;
  timeout = 3s;
  run(1ms, 400 * kAnswersPerMs);
  run(2s, 0);
  EXPECT_LE(std::ranges::max(times), 402ms);
  EXPECT_GE(times.back(), 398ms);
}

TEST_F(BacklogTest, SuchALoaderLosesNoCallAfterAnOutageOfHalfItsTimeout) {
  closed_loop = true;
  timeout = 3s;
  run(1ms, 100 * kAnswersPerMs);
  run(500ms, 0);
  now += timeout / 2;
  run(1s, 0);
  closed_loop = false;
  run(500ms, 0);
  EXPECT_EQ(waiting, 0);
}

TEST_F(BacklogTest, NorDoesItsBacklogStarveAfterItHasShrunkForAMoment) {
  closed_loop = true;
  run(1ms, 600 * kAnswersPerMs);
  run(1s, 0);
  closed_loop = false;
  run(100ms, 0);
  closed_loop = true;
  run(6s, 0);
  EXPECT_LE(std::ranges::max(times), 1500ms);
  EXPECT_GE(times.back(), 490ms) << "they go in order again";
}

// The appends that follow from quick reads are what fills the engine, and it tells of those much later.
TEST(Window, QuickAnswersDoNotUndoACutBeforeTheEngineCouldTellAgain) {
  Window window;
  for (int i = 0; i < 1000; ++i) window.enter();
  Time now = Time(1h);
  window.on_crowded(300ms, now);
  const auto answer_for = [&](Duration duration) {
    for (const Time end = now + duration; now < end; now += 1ms) window.on_answer(now - 5ms, now);
  };
  answer_for(500ms);
  EXPECT_LT(window.size(), 1000);
  answer_for(1500ms);
  EXPECT_GT(window.size(), 30'000);
}

// They share a line that serves 100 calls in each millisecond, and that tells both or neither.
TEST(Window, OneThatHasBecomeSmallCatchesUpWithItsRivals) {
  std::array<Window, 2> windows;
  Time now = Time(1h);
  windows[0].on_crowded(30ms, now);
  for (Window& window : windows) {
    for (int i = 0; i < 10'000; ++i) window.enter();
  }
  EXPECT_EQ(windows[0].size(), 8);
  for (const Time end = now + 10s; now < end; now += 10ms) {
    const Duration queued = 10us * static_cast<int64_t>(windows[0].size() + windows[1].size());
    for (Window& window : windows) {
      if (queued > 20ms) window.on_crowded(queued, now);
      window.on_answer(now - queued, now);
    }
  }
  EXPECT_LT(windows[1].size(), 2 * windows[0].size());
}

TEST(RetryBudget, AllowsFewRepeatsWithoutAnswersAndMoreAsRepeatsSucceed) {
  RetryBudget budget;
  const auto take_all = [&](Duration at) {
    size_t count = 0;
    while (budget.take(Time(at))) ++count;
    return count;
  };
  take_all(1h);
  EXPECT_EQ(take_all(1h + 1s), 50);
  EXPECT_EQ(budget.next(), Time(1h + 1s + 20ms));
  for (const auto& [was_repeated, earned] : {std::pair(false, 10), std::pair(true, 150)}) {
    for (int i = 0; i < 100; ++i) budget.on_answer(was_repeated);
    EXPECT_EQ(take_all(1h + 1s), earned);
  }
}

}  // namespace
}  // namespace metalog::client
