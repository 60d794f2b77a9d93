// A limit that is far from full costs no further call, and still holds.
#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

using testing::IsEmpty;
using testing::StartsWith;

class Loans : public Undispatched {
 protected:
  void begin(const dispatcher::Limit& limit) {
    options.functions[0] = {.prefix = "ship/", .concurrency = 64, .timeout = 20s};
    limits = {limit};
    borrows = may_drop_callers = true;
    on_step = [this](const std::string& id) {
      std::erase_if(running, [&](Time end) { return end <= now(); });
      running.insert(now() + plan_of(id).step);
      most_running = std::max(most_running, running.size());
      began.push_back(now());
    };
    boot_all();
    await_seats();
    trickle("ship/warm", 40);
  }
  // Returns how many calls they took.
  size_t trickle(const std::string& stem, size_t count, const std::string& limit = "dhl") {
    size_t sum = 0;
    for (size_t i = 0; i < count; ++i) {
      start(text(stem, i), {.limit = limit, .step = 1ms});
      EXPECT_TRUE(await_end(text(stem, i)));
      cluster.run_for(20ms);
      sum += calls[text(stem, i)].size();
    }
    return sum;
  }
  // Returns how many of their steps have begun under a loan.
  size_t lend_long(const Plan& plan) {
    const size_t before = began.size();
    start_many("ship/long", 2, plan);
    cluster.run_for(plan.work + 50ms);
    return began.size() - before;
  }
  void expect_no_hold() {
    const auto held =
        await<client::HeldPage>([](WireLog& log, auto done) { log.held({"$workflows/loans"}, done); });
    EXPECT_THAT(held->tags, IsEmpty());
  }
  // Returns the most steps that have run at once meanwhile.
  size_t flood(const std::string& stem, Duration length) {
    start_many(stem, 60, {.limit = "dhl", .step = 2s});
    most_running = 0;
    cluster.run_for(length);
    return most_running;
  }

  std::multiset<Time> running;  // Their ends.
  size_t most_running = 0;
  std::vector<Time> began;
};

TEST_F(Loans, SaveTheSuspensionAndLeaveNoHold) {
  begin({"ship/", "dhl", 16});
  EXPECT_EQ(trickle("ship/", 20), 20);
  cluster.run_for(1min);
  expect_no_hold();
}

TEST_F(Loans, ThatAreNotRepaidExpireThoughTheClusterIsIdle) {
  begin({"ship/", "dhl", 16});
  ASSERT_EQ(lend_long({.limit = "dhl", .step = 1s, .drops = true}), 2);
  cluster.run_for(90s);
  expect_no_hold();
}

TEST_F(Loans, AreNotMadeForKeysOrToHandlersThatNameNoLimit) {
  begin({"ship/", "dhl", 16});
  EXPECT_EQ(trickle("ship/key", 10, "dhl/york"), 20);
  borrows = false;
  trickle("ship/old", 10);
  const double loans = total("dispatcher_loans_total");
  EXPECT_EQ(trickle("ship/", 10), 20);
  EXPECT_EQ(total("dispatcher_loans_total"), loans);
}

TEST_F(Loans, AreNotMadeToCallsWhosePlacesCoverTheirSteps) {
  begin({"ship/", "dhl", 16});
  size_t admitted = 0;
  before_call = [&](const dispatcher::Call& call) {
    admitted += call.places;
    EXPECT_TRUE(call.places == 0 || call.loans.empty());
  };
  // Their first calls come too late for their loans.
  start_many("ship/late", 2, {.work = 6s, .limit = "dhl", .step = 1ms});
  ASSERT_TRUE(await_ends(42, 20s));
  EXPECT_EQ(admitted, 2);
}

TEST_F(Loans, GiveWayToAFlood) {
  begin({"ship/", "dhl", 16});
  EXPECT_EQ(flood("ship/", 5s), 16);
}

TEST_F(Loans, OfLostDispatchersStayTakenThroughATrimAndLeaveHalfOfTheLimit) {
  begin({"ship/", "dhl", 16});
  // A trim of a recent suspension would keep the whole limit shut.
  for (const Time end = now() + 25s; now() < end; cluster.run_for(500ms))
    trickle(text("ship/", ended.size(), '/'), 2);
  ASSERT_EQ(lend_long({.limit = "dhl", .step = 19s, .drops = true}), 2);
  const size_t earlier = ended.size();
  for (DispatcherProcess& process : dispatchers) process.crash();
  trim_all();
  dispatchers[0].boot();
  EXPECT_THAT(flood("ship/flood", 12s), testing::AllOf(testing::Ge(8), testing::Le(16)));
  ASSERT_TRUE(await_ends(earlier + 60, 1min));
  cluster.run_for(20s);
  EXPECT_EQ(flood("ship/later", 5s), 16);
}

TEST_F(Loans, OfAStoppedDispatcherStayTakenOnlyIfTheyAreOpen) {
  begin({"ship/", "dhl", 16});
  ASSERT_EQ(lend_long({.limit = "dhl", .step = 19s}), 2);
  for (DispatcherProcess& process : dispatchers) process.stop();
  cluster.run_for(1s);
  boot_all();
  EXPECT_EQ(flood("ship/", 6s), 16);
}

// The step begins late, and so ends after its call's timeout.
TEST_F(Loans, CountForAWholeTimeoutAfterTheirLastStepHasBegun) {
  begin({"ship/", "dhl", 16});
  ASSERT_EQ(lend_long({.work = 4s, .limit = "dhl", .step = 19s}), 2);
  cluster.run_for(14s);
  EXPECT_EQ(flood("ship/", 6s), 16);
}

// The calls arrive during the flood, long after their dispatchers' entries have expired.
TEST_F(Loans, OfLostDispatchersAreOfNoUseToLateCalls) {
  begin({"ship/", "dhl", 16});
  start_many("ship/long", 2, {.work = 45s, .limit = "dhl", .step = 5s});
  cluster.run_for(100ms);
  for (DispatcherProcess& process : dispatchers) process.crash();
  fate = [](const std::string& id) { return id.starts_with("ship/long") ? Fate::kHangs : Fate::kRuns; };
  boot_all();
  cluster.run_for(42s);
  EXPECT_EQ(flood("ship/", 6s), 16);
  EXPECT_THAT(history("ship/long0"),
              testing::Contains(testing::Field(&client::Record::id, StartsWith("called/"))));
}

// A log whose clock is ahead of the wall clocks leaves an outage out, so these claims are still in time.
TEST_F(Loans, StayTakenUntilTheLogsOwnTimeHasPassedThem) {
  const auto sequencers = cluster.nodes(Role::kSequencer);
  for (Node* sequencer : sequencers) sequencer->host().jump_wall_clock(1h);
  begin({"ship/", "dhl", 16});
  for (Node* sequencer : sequencers) sequencer->host().jump_wall_clock(-1h);
  const size_t earlier = began.size();
  start_many("ship/long", 2, {.work = 33s, .limit = "dhl", .step = 15s});
  cluster.run_for(100ms);
  for (Node* sequencer : sequencers) sequencer->crash();
  cluster.run_for(30s);
  for (Node* sequencer : sequencers) sequencer->boot();
  cluster.run_for(3500ms);
  ASSERT_EQ(began.size() - earlier, 2);
  EXPECT_EQ(flood("ship/", 10s), 16);
}

TEST_F(Loans, SaveTheSuspensionUnderARateAndKeepToIt) {
  begin({"ship/", "dhl", 0, 200});
  EXPECT_LE(trickle("ship/", 40), 44);
  start_many("ship/flood", 1000, {.limit = "dhl", .step = 1ms});
  ASSERT_TRUE(await_ends(1080, 20s));
  for (auto first = began.begin(); first != began.end(); ++first)
    ASSERT_LE(std::ranges::lower_bound(began, *first + 1s) - first, 200 + 2 * 20);
}

}  // namespace
}  // namespace metalog::sim
