// A loop's life: boots, stops, health and pacing.
#include <gmock/gmock.h>

#include "runtime/pacer.h"
#include "runtime/rig.h"
#include "runtime/scratch_folder.h"

namespace metalog {
namespace {

using testing::HasSubstr;

TEST(Loop, ARebootDropsItsTurnsMessagesAndDrawsANewIdentity) {
  TestNode engine({.name = "a", .role = Role::kEngine});
  TestNode relay({.name = "b"});
  engine.send(relay.member(), "ping");
  ASSERT_TRUE(engine.sees("0: pong"));
  BootId boot{};
  Address address{};
  engine.run([&](Env& env) {
    boot = env.boot;
    address = env.self;
    env.send(relay.member().address(), Note{"dropped"});
    env.reboot("a test");
  });
  ASSERT_TRUE(relay.sees("0: lost"));
  EXPECT_EQ(relay.count("0: dropped"), 0);
  engine.run([&](Env& env) {
    EXPECT_NE(env.boot, boot);
    EXPECT_NE(env.self, address);
  });
}

TEST(Loop, ARebootWaitsForDiskWorkAndDropsItsCallbacks) {
  const ScratchFolder folder;
  TestNode node({.name = "a", .role = Role::kStorage, .dir = folder.path});
  std::atomic<bool> ran = false;
  std::atomic<bool> called_back = false;
  node.run([&](Env& env) {
    env.disk().start_job([&] { ran = true; }, [&] { called_back = true; });
    env.reboot("a test");
  });
  ASSERT_TRUE(node.sees("0: boot", 2));
  EXPECT_TRUE(ran);
  node.run([](Env&) {});
  EXPECT_FALSE(called_back);
}

TEST(Loop, MoreWritesThanTheRingHoldsAllFinish) {
  const ScratchFolder folder;
  TestNode node({.name = "a", .role = Role::kStorage, .dir = folder.path});
  std::shared_ptr<File> file;
  std::atomic<int> done = 0;
  node.run([&](Env& env) {
    file = *env.disk().open("a", {.create = true});
    for (int i = 0; i < 300; ++i) {
      file->start_durable_write(i, "x", [&](const Status& status) { done += status ? 1 : 0; });
    }
  });
  EXPECT_TRUE(eventually([&] { return done == 300; }));
  EXPECT_EQ(*file->size(), 300);
}

TEST(Loop, AFolderHasOneUser) {
  const ScratchFolder folder;
  const auto first = RealDisk::in_folder(folder.path + "/a/b");
  ASSERT_TRUE(first);
  EXPECT_THAT(RealDisk::in_folder(folder.path + "/a/b").failure().message, HasSubstr("in use"));
}

TEST(Loop, AHaltIsFinal) {
  TestNode node({.name = "a"});
  node.run([](Env& env) { env.halt("the disk is another cluster's"); });
  ASSERT_TRUE(node.sees("halt: a/0 halted: the disk is another cluster's"));
  EXPECT_NE(node.server().health().problem, "");
  EXPECT_EQ(node.count("0: boot"), 1);
}

TEST(Loop, AMessageToItselfArrives) {
  TestNode node({.name = "a"});
  node.run([](Env& env) { env.send(env.self, Note{"ping"}); });
  EXPECT_TRUE(node.sees("0: pong"));
}

TEST(Loop, AStopWaitsForTheHandOver) {
  TestNode node({.name = "a"});
  node.handed_over = false;
  node.server().stop(1h);
  EXPECT_EQ(node.server().health(60s).problem, "loop 0: stopping");
  EXPECT_EQ(node.count("end"), 0);
  node.handed_over = true;
  EXPECT_TRUE(node.sees("end"));
}

TEST(Loop, AStopDoesntWaitForEver) {
  TestNode node({.name = "a"});
  node.handed_over = false;
  node.server().stop(1ms);
  EXPECT_TRUE(node.sees("end"));
}

TEST(Loop, OneThatIsStuckIsUnhealthy) {
  TestNode node({.name = "a"});
  node.run([&](Env&) { EXPECT_EQ(node.server().health(1ms).problem, "loop 0: it doesn't answer"); });
  EXPECT_EQ(node.server().health(60s).problem, "");
}

// Turns that each take `work`, with the next event `gap` after each.
struct PacedLoop {
  size_t pauses_in(int turns, Duration work, Duration gap) {
    size_t pauses = 0;
    for (int i = 0; i < turns; ++i) {
      const Time ended = now + work;
      const Time next = pacer.after_turn(now, ended);
      EXPECT_LE(next, std::max(ended, now + 400us));
      pauses += next > ended ? 1 : 0;
      now = std::max(next, ended + gap);
    }
    return pauses;
  }

  Pacer pacer{Pace()};
  Time now{1h};
};

TEST(Pacer, ALightLoadIsAnsweredAtOnce) { EXPECT_EQ(PacedLoop().pauses_in(10'000, 15us, 100us), 0); }

TEST(Pacer, AShortBurstIsAnsweredAtOnce) { EXPECT_EQ(PacedLoop().pauses_in(10, 30us, 0us), 0); }

TEST(Pacer, AHeavyLoadIsGatheredUntilItEnds) {
  PacedLoop loop;
  EXPECT_GT(loop.pauses_in(1000, 200us, 0us), 980);
  loop.pauses_in(1, 10us, 10ms);
  EXPECT_EQ(loop.pauses_in(100, 10us, 1ms), 0);
}

TEST(PauseYield, PausesThatGatherNothingStopUntilATrialGathersMuch) {
  PauseYield yield;
  const Time now{1h};
  yield.note(2, now);
  EXPECT_FALSE(yield.worth_pausing(now + 1ms));
  ASSERT_TRUE(yield.worth_pausing(now + 1s));
  yield.note(100, now + 1s);
  yield.note(0, now + 1s);
  EXPECT_TRUE(yield.worth_pausing(now + 1s)) << "one empty pause among full ones";
}

TEST(Pacer, ASaturatedLoopNeverWaits) { EXPECT_EQ(PacedLoop().pauses_in(1000, 500us, 0us), 0); }

}  // namespace
}  // namespace metalog
