#include "common/actor/peer_health.h"

#include <gtest/gtest.h>

namespace metalog {
namespace {

class PeerHealthTest : public testing::Test {
 protected:
  wire::Timestamp ask(Address peer) {
    health.asked(peer);
    return wire::Timestamp::of(now);
  }
  void answer_in(Address peer, Duration time) {
    const wire::Timestamp asked = ask(peer);
    now += time;
    health.answered(peer, asked);
  }

  const Address one = make_address(Role::kStorage, 1);
  const Address other = make_address(Role::kStorage, 2);
  Time now{1h};
  Tuning tuning;
  PeerHealth health{now, tuning};
};

TEST_F(PeerHealthTest, SilenceAloneMakesNoSuspect) {
  ask(one);
  ask(other);
  now += 10s;
  EXPECT_EQ(health.suspects(), 0);
}

TEST_F(PeerHealthTest, WhenAllAreSlowNobodyIsSuspected) {
  ask(one);
  now += 100ms;
  answer_in(other, 200ms);
  EXPECT_FALSE(health.suspects(one));
}

TEST_F(PeerHealthTest, OneThatIsOvertakenGetsAChanceNowAndThenUntilItAnswers) {
  ask(one);
  now += 10ms;
  answer_in(other, 1ms);
  EXPECT_FALSE(health.admits(one));
  EXPECT_FALSE(health.suspects(other));
  now += tuning.probation;
  ASSERT_TRUE(health.admits(one));
  const wire::Timestamp chance = ask(one);
  EXPECT_FALSE(health.admits(one));
  now += 1ms;
  health.answered(one, chance);
  EXPECT_FALSE(health.suspects(one));
}

TEST_F(PeerHealthTest, AHiccupIsHeldAgainstAPeerOnlyBriefly) {
  const wire::Timestamp asked = ask(one);
  for (int i = 0; i < 10; ++i) answer_in(other, 1ms);
  health.answered(one, asked);
  EXPECT_TRUE(health.suspects(one));
  now += 20ms;
  EXPECT_FALSE(health.suspects(one));
}

TEST_F(PeerHealthTest, AnAnswerThatHadToWaitIsNotHeldAgainstAPeerThatAnsweredOthersMeanwhile) {
  const wire::Timestamp with_links = ask(one);
  for (int i = 0; i < 20; ++i) answer_in(i % 2 == 0 ? one : other, 1ms);
  health.answered(one, with_links);
  EXPECT_FALSE(health.suspects(one));
}

TEST_F(PeerHealthTest, AmongManyOneLuckyAnswerMakesNoSuspectAndAPeerThatHasStoppedIsStillFound) {
  for (int i = 0; i < 100; ++i) answer_in(make_address(Role::kStorage, 1 + i % 20), 10ms);
  ask(one);
  now += 20ms;
  answer_in(other, 3ms);
  EXPECT_FALSE(health.suspects(one));
  for (int i = 0; i < 3; ++i) answer_in(other, 10ms);
  EXPECT_TRUE(health.suspects(one));
}

TEST_F(PeerHealthTest, AmongHundredsAnAnswerMayBeLuckierStill) {
  for (int i = 0; i < 288; ++i) answer_in(make_address(Role::kStorage, 1 + i), 24ms);
  ask(one);
  now += 60ms;
  answer_in(other, 2ms);
  EXPECT_FALSE(health.suspects(one));
  for (int i = 0; i < 3; ++i) answer_in(other, 24ms);
  EXPECT_TRUE(health.suspects(one));
}

TEST_F(PeerHealthTest, PeersOfAnotherRoleAreNoMeasure) {
  ask(one);
  now += 1s;
  answer_in(make_address(Role::kRelay, 1), 1ms);
  EXPECT_FALSE(health.suspects(one));
}

TEST_F(PeerHealthTest, QuestionsThatWentAnotherWayAreExcused) {
  ask(one);
  now += 1s;
  health.excuse(Role::kStorage);
  answer_in(other, 1ms);
  EXPECT_FALSE(health.suspects(one));
}

TEST_F(PeerHealthTest, TimeoutsFollowTheRoundTripAndOneLateBatchMovesThemLittle) {
  for (int i = 0; i < 200; ++i) answer_in(one, 10ms);
  EXPECT_GE(health.timeout(Role::kStorage), 19ms);
  EXPECT_LE(health.timeout(Role::kStorage), 21ms);
  const wire::Timestamp asked = ask(one);
  now += 1s;
  for (int i = 0; i < 1000; ++i) health.answered(one, asked);
  answer_in(one, 10ms);
  EXPECT_LE(health.timeout(Role::kStorage), 40ms);
}

TEST_F(PeerHealthTest, ATimeoutIsLongOnlyWhileAnswersAreSlow) {
  for (int i = 0; i < 200; ++i) answer_in(one, 500ms);
  EXPECT_GE(health.timeout(Role::kStorage), 950ms);
  for (int i = 0; i < 200; ++i) answer_in(one, 1min);
  EXPECT_EQ(health.timeout(Role::kStorage), tuning.surely_lost);
  answer_in(one, 1ms);
  EXPECT_EQ(health.timeout(Role::kStorage), tuning.longest_timeout);
}

TEST_F(PeerHealthTest, LateRequestsAreRepeatedForATenthOfTheNewOnesAndOldOnesAlways) {
  while (health.may_repeat({}, now)) {
  }
  int repeats = 0;
  for (int i = 0; i < 1000; ++i) {
    health.earn({});
    repeats += health.may_repeat({}, now) ? 1 : 0;
  }
  EXPECT_NEAR(repeats, 100, 1);
  EXPECT_TRUE(health.may_repeat({}, now - tuning.surely_lost));
}

}  // namespace
}  // namespace metalog
