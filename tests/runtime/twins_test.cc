// Two processes under one name.
#include <gtest/gtest.h>

#include "runtime/rig.h"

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

}  // namespace
}  // namespace metalog
