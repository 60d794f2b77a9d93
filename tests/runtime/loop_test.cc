// A loop's life: boots, stops, health and pacing.
#include <gmock/gmock.h>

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

// A job may hold a lock that the loop needs, such as that of the address space.
TEST(Loop, JobsHaveItsPriority) {
  const ScratchFolder folder;
  TestNode node({.name = "a", .role = Role::kStorage, .dir = folder.path});
  std::promise<int> niceness;
  node.run([&](Env& env) { env.disk().start_job([&] { niceness.set_value(nice(0)); }, [] {}); });
  EXPECT_EQ(niceness.get_future().get(), nice(0));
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
  node.run([](Env&) {});  // A loop that has yet to boot says that it is starting.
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

}  // namespace
}  // namespace metalog
