// A large backlog makes no turn long, and holds nothing else up.
#include "dispatcher/meddler.h"
#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

TEST(FairQueue, ASweepInPartsRemovesWhatOneWalkWould) {
  Random random(story_seed(1));
  for (int round = 0; round < 200; ++round) {
    dispatcher::FairQueue<uint32_t> queue;
    const uint32_t keys = 1 + random.below(40);
    std::map<uint32_t, std::vector<uint32_t>> kept;  // By key. Those that are ahead have the last.
    uint32_t next = 0;
    const auto push = [&](bool stays) {
      const uint32_t key = random.below(keys + 1);
      const uint32_t item = (next++ * (keys + 1) + key) * 2 + (stays ? 0 : 1);
      key == keys ? queue.push_ahead(item) : queue.push(key, item);
      if (stays) kept[key].push_back(item);
    };
    for (size_t left = random.below(100); left > 0; --left) push(random.below(2) == 0);
    for (queue.begin_sweep(); queue.is_sweeping(); push(true)) {
      const size_t given = 2 + random.below(5);
      size_t budget = given;
      size_t met = 0;
      queue.sweep(budget, [&](uint32_t item) { return ++met, item % 2 == 1; });
      ASSERT_EQ(met + budget, given);
    }
    std::map<uint32_t, std::vector<uint32_t>> taken;
    while (queue.size() > 0) {
      const uint32_t item = queue.take();
      taken[item / 2 % (keys + 1)].push_back(item);
    }
    ASSERT_EQ(taken, kept);
  }
}

// The function is full, since its first calls hang.
class Backlog : public Undispatched {
 protected:
  static constexpr size_t kWorkflows = 400;
  static constexpr size_t kInATurn = 8;

  void SetUp() override {
    options.workflows_in_a_turn = kInATurn;
    options.functions[0].concurrency = 2;
    may_drop_callers = true;
    fate = [](const std::string& /*id*/) { return Fate::kHangs; };
    for (size_t i = 0; i < kWorkflows; ++i) start(text("ship/", i), {.traits = {.fair_key = text(i % 50)}});
    await_acknowledgements();
    dispatchers[0].boot();
    await_seats();
    cluster.run_for(100ms);
  }

  // The largest change of the first dispatcher's backlog in one turn.
  double largest_change_until(const std::function<bool()>& done) {
    double backlog = dispatchers[0].metric("dispatcher_backlog");
    double largest = 0;
    cluster.run_until("the backlog has changed", [&] {
      const double before = std::exchange(backlog, dispatchers[0].metric("dispatcher_backlog"));
      largest = std::max(largest, std::abs(backlog - before));
      return done();
    });
    return largest;
  }
  bool has_all() { return dispatchers[0].metric("dispatcher_backlog") >= kWorkflows - 10; }
  void expect_all_to_end() {
    fate = [](const std::string& /*id*/) { return Fate::kRuns; };
    EXPECT_TRUE(await_ends(kWorkflows, 60s));
    cluster.run_until("nothing is left in the queues", [&] { return total("dispatcher_backlog") == 0; });
  }
};

TEST_F(Backlog, ChangesHandsOverManyTurns) {
  dispatchers[1].boot();
  EXPECT_LE(largest_change_until(
                [&] { return dispatchers[0].metric("dispatcher_backlog") < kWorkflows * 2.0 / 3; }),
            2 * kInATurn);
  await_seats();
  cluster.run_for(100ms);
  EXPECT_NEAR(total("dispatcher_backlog"), kWorkflows, 10);
  dispatchers[1].stop();
  EXPECT_LE(largest_change_until([&] { return has_all(); }), 2 * kInATurn);
  expect_all_to_end();
}

TEST_F(Backlog, ChangesItsFunctionOverManyTurns) {
  options.functions[0].is_paused = true;
  const double before = total("dispatcher_backlog");
  dispatchers[0].take_functions();
  EXPECT_EQ(total("dispatcher_backlog"), before);
  EXPECT_LE(largest_change_until([&] { return total("dispatcher_backlog") < kWorkflows / 2.0; }),
            2 * kInATurn);
  // The first change is still under way.
  options.functions = {{.prefix = "ship", .concurrency = 2, .timeout = 2s}};
  dispatchers[0].take_functions();
  EXPECT_LE(largest_change_until([&] { return total("dispatcher_backlog") < 10; }), 2 * kInATurn);
  EXPECT_LE(largest_change_until([&] { return has_all(); }), 2 * kInATurn);
  expect_all_to_end();
}

TEST_F(Backlog, IsCalledWhileChangesKeepComing) {
  fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  ASSERT_TRUE(await_ends(10, 60s));
  const auto change_until_enough_end = [&] {
    // A quarter of the workflows get another function each time.
    if (options.functions.size() == 1) {
      options.functions.push_back({.prefix = "ship/1", .concurrency = 2, .timeout = 2s});
    } else {
      options.functions.pop_back();
    }
    dispatchers[0].take_functions();
    return ended.size() >= 30;
  };
  EXPECT_TRUE(cluster.world().run_until(change_until_enough_end, 1s));
  expect_all_to_end();
}

// One part of a dispatcher, by itself.
class Part : public Undispatched {
 protected:
  Part() { open_own_tags(); }

  void run_timers_for(Duration duration) {
    for (const Time end = now() + duration; now() < end; cluster.run_for(10ms)) context.run_timers();
  }

  Meddler meddler{log()};
  NoCaller caller;
  dispatcher::Context context{{meddler, caller, [this] { return now(); }, [] { return 0; }}, {}};
};

TEST_F(Part, SchedulesThatWaitForAShardLeaveTheirPlacesToOthers) {
  size_t appends = 0;
  meddler.holds_append = [&] { return ++appends > 0; };
  dispatcher::Scheduler scheduler(context);
  for (int i = 0; i < 150; ++i) scheduler.wake(text(dispatcher::kSchedulesPrefix, i));
  run_timers_for(300ms);
  EXPECT_EQ(appends, 64);
  run_timers_for(2s);
  EXPECT_EQ(appends, 150);
}

TEST_F(Part, MoreOpenCallsAreListedThanOneRecordHolds) {
  constexpr uint32_t kCalls = 1200;
  std::vector<dispatcher::Orphan> open;
  open.reserve(kCalls);
  for (uint32_t i = 0; i < kCalls; ++i)
    open.push_back({text(i, std::string(kMaxTagBytes - 4, '\1')), 0, 7, 1, UINT64_MAX});
  dispatcher::Orphans orphans(context);
  std::optional<bool> is_listed;
  orphans.bequeath(open, [&](bool answer) { is_listed = answer; });
  cluster.run_until("the lists are appended", [&] { return is_listed.has_value(); });
  EXPECT_EQ(is_listed, true);
  orphans.read();
  cluster.run_until("they are read", [&] { return !orphans.is_reading(); });
  EXPECT_EQ(orphans.places_at(7), kCalls);
}

}  // namespace
}  // namespace metalog::sim
