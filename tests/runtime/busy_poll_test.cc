#include "server/runtime/busy_poll.h"

#include <gtest/gtest.h>

#include <cmath>

#include "common/base/random.h"
#include "server/runtime/core_wait.h"

namespace metalog {
namespace {

constexpr int kRounds = 2000;

class BusyPolling : public testing::Test {
 protected:
  struct Outcome {
    double polled_share = 0;  // Of all the time.
    int answers_polled_for = 0;
  };

  // Returns whether the loop was awake when the answer came.
  bool await(Duration answer_after, Duration look) {
    const Time answered = now_ + answer_after;
    for (; now_ < answered && poll_.allows(now_); now_ += look, polled_ += look)
      poll_.on_polled(now_, now_ + look, now_ + look >= answered);
    if (now_ >= answered) return true;
    poll_.on_slept(std::exchange(now_, answered), answered, true);
    return false;
  }

  // The loop sleeps until a request comes, and then awaits its answer, again and again.
  Outcome run(Duration sleep, Duration answer_after, Duration look = 10us) {
    const Time began = now_;
    polled_ = {};
    Outcome outcome;
    for (int round = 0; round < kRounds; ++round) {
      poll_.on_slept(now_, now_ + sleep, true);
      now_ += sleep;
      outcome.answers_polled_for += await(answer_after, look) ? 1 : 0;
    }
    outcome.polled_share = 1.0 * polled_ / (now_ - began);
    return outcome;
  }

  BusyPoll poll_;
  Duration polled_{};
  Time now_ = Time() + 1h;
};

TEST_F(BusyPolling, AQuietLoopStaysAwakeForEveryAnswer) {
  EXPECT_EQ(run(5ms, 1ms).answers_polled_for, kRounds);
}

TEST_F(BusyPolling, ItStopsUnderLoadAndComesBackAfterwards) {
  run(1s, 400us);
  EXPECT_LT(run(500us, 400us).answers_polled_for, kRounds / 10);
  EXPECT_EQ(run(500us, 400us).polled_share, 0);
  EXPECT_GT(run(5ms, 400us).answers_polled_for, kRounds - 20);
}

TEST_F(BusyPolling, TheGapsOfAModerateLoadEarnNothing) {
  Random random(1);
  int allowed = 0;
  for (int wake = 0; wake < 100'000; ++wake) {
    const auto gap = std::chrono::round<Duration>(-std::log(1 - random.fraction()) * 800us);
    poll_.on_slept(now_, now_ + gap, true);
    allowed += poll_.allows(now_ += gap) ? 1 : 0;
  }
  EXPECT_LT(allowed, 100);
}

TEST_F(BusyPolling, ItNeverTakesHalfOfACore) {
  for (const Duration sleep : {1ms, 2ms, 3ms, 4ms, 5ms, 20ms}) {
    for (const Duration answer_after : {100us, 700us, 1400us}) {
      EXPECT_LT(run(sleep, answer_after).polled_share, 0.5);
    }
  }
}

TEST_F(BusyPolling, ASlowDiskIsSeldomPolledFor) {
  for (const Duration sleep : {0ms, 5ms, 50ms}) EXPECT_LT(run(sleep, 8ms).polled_share, 0.002);
}

TEST_F(BusyPolling, ACoreThatOthersWantIsLeftToThemUntilItIsFreeAgain) {
  EXPECT_LT(run(5ms, 400us, 3ms).answers_polled_for, kRounds / 100);
  EXPECT_GT(run(5ms, 400us).answers_polled_for, kRounds / 2);
  EXPECT_EQ(run(5ms, 400us).answers_polled_for, kRounds);
}

TEST_F(BusyPolling, SleepAloneDoesNotRenewAWaitThatHasRunOut) {
  run(5ms, 400us);
  poll_.on_slept(now_, now_ + 1s, false);
  EXPECT_FALSE(poll_.allows(now_ + 1s));
}

// Returns in how many of its waits the loop stayed awake.
int polled_waits(LoadedPoll& poll, Duration work, Duration wait) {
  int polled = 0;
  for (int round = 0; round < kRounds; ++round) {
    poll.on_worked(work);
    polled += poll.allows() ? 1 : 0;
    poll.allows() ? poll.on_polled(wait) : poll.on_slept(wait);
  }
  return polled;
}

TEST(LoadedPolling, LastsWhileTheLoopWorksForAQuarterOfTheTime) {
  LoadedPoll poll;
  EXPECT_EQ(polled_waits(poll, 100us, 400us), 0);
  EXPECT_GT(polled_waits(poll, 200us, 200us), kRounds * 9 / 10);
  EXPECT_LT(polled_waits(poll, 50us, 400us), kRounds / 10);
  EXPECT_EQ(polled_waits(poll, 5ms, 1s), 0);
}

TEST(LoadedPolling, LeavesACoreThatOthersWantUntilItIsFreeAgain) {
  LoadedPoll poll;
  EXPECT_LT(polled_waits(poll, 1ms, 2ms), kRounds / 20);
  EXPECT_GT(polled_waits(poll, 1ms, 500us), kRounds * 9 / 10);
}

TEST(CoreWait, LengthensALoadedLoopsPausesOnlyWhileItWaitsMuch) {
  CoreWait core_wait;
  Time now = Time(1h);
  const auto period_after = [&](Duration overslept, Duration usual) {
    Duration period{};
    for (const Time end = now + 2s; now < end; now += period + overslept) {
      period = core_wait.period(now, usual);
      core_wait.on_overslept(overslept);
    }
    return period;
  };
  EXPECT_EQ(period_after(80us, 200us), 200us) << "waking up takes that long on a virtual machine";
  EXPECT_EQ(period_after(1ms, 200us), 2ms);
  EXPECT_EQ(period_after(1ms, 20us), 20us);
  EXPECT_EQ(period_after(80us, 200us), 200us);
}

}  // namespace
}  // namespace metalog
