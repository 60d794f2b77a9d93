// Two processes under one name.
#include <gtest/gtest.h>

#include "runtime/rig.h"
#include "server/runtime/name_check.h"

namespace metalog {
namespace {

constexpr const char* kRefused =
    "halt: twin/0 halted: another process runs under this node's name, on 127.0.0.1: run each node only once";

class Twins : public testing::Test {
 protected:
  Twins() {
    first_.send(peer_.member(), "ping");
    EXPECT_TRUE(first_.sees("0: pong"));
  }

  TestNode peer_{{.name = "peer"}};
  TestNode first_{{.name = "twin"}};
  TestNode second_{{.name = "twin"}};
};

TEST_F(Twins, TheNewcomerIsRefusedWhileTheIncumbentAnswers) {
  second_.keeps_greeting = &peer_.member();
  ASSERT_TRUE(second_.sees(kRefused));
  EXPECT_EQ(peer_.count("0: hello"), 0);
  first_.send(peer_.member(), "ping");
  EXPECT_TRUE(first_.sees("0: pong", 2));
  EXPECT_EQ(first_.count("0: lost") + peer_.count("0: lost"), 0);
}

TEST_F(Twins, ASilentIncumbentIsDisplacedAndThenRefused) {
  first_.run([&](Env&) {
    second_.keeps_greeting = &peer_.member();
    EXPECT_TRUE(peer_.sees("0: hello"));
  });
  first_.keeps_greeting = &peer_.member();
  EXPECT_TRUE(first_.sees(kRefused));
  EXPECT_EQ(second_.count(kRefused), 0);
}

TEST_F(Twins, AnIncumbentThatTheMetalogHasElsewhereGivesWay) {
  first_.run([&](Env& env) { env.advertise({second_.member()}); });
  second_.keeps_greeting = &peer_.member();
  EXPECT_TRUE(peer_.sees("0: hello"));
  EXPECT_EQ(second_.count(kRefused), 0);
}

class SequencerOfAnEarlierLife : public testing::Test {
 protected:
  SequencerOfAnEarlierLife() {
    witness_.run([&](Env& env) { env.introduce(restored_.member()); });
  }

  TestNode witness_{{.name = "witness", .role = Role::kStorage}};
  TestNode restored_{{.name = "twin", .role = Role::kSequencer}};
  TestNode left_running_{{.name = "twin", .role = Role::kSequencer}};
};

TEST_F(SequencerOfAnEarlierLife, IsNotHeardThoughItDialsFirst) {
  left_running_.keeps_greeting = &witness_.member();
  EXPECT_TRUE(left_running_.sees(kRefused));
  EXPECT_EQ(witness_.count("0: hello"), 0);
  witness_.send(restored_.member(), "note");
  EXPECT_TRUE(restored_.sees("0: note"));
  witness_.run([](Env& env) { env.halt("another history"); });
  EXPECT_TRUE(witness_.sees("halt: witness/0 halted: another history"));
}

TEST_F(SequencerOfAnEarlierLife, IsHeardInTheEndIfItsNamesakeCannotBeReachedButHaltsNobody) {
  restored_.kill();
  left_running_.keeps_greeting = &witness_.member();
  ASSERT_TRUE(witness_.sees("0: hello"));
  witness_.run([](Env& env) { env.halt("another history"); });
  EXPECT_TRUE(witness_.sees("0: boot", 2));
}

TEST(NameCheck, AStallIsNotTakenForTheIncumbentsSilence) {
  using enum NameCheck::Verdict;
  NameCheck check;
  Time now(1h);
  const auto dial_after = [&](Duration pause) { return check.on_arrival(BootId{2}, "host", now += pause); };
  EXPECT_EQ(dial_after(0s), kAsk);
  EXPECT_EQ(dial_after(30s), kWait);
  for (int i = 0; i < 194; ++i) EXPECT_EQ(dial_after(50ms), kWait);
  EXPECT_EQ(dial_after(50ms), kAdmit);
}

}  // namespace
}  // namespace metalog
