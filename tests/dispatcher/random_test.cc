// No wake-up is lost: workflows under the simulator's random faults, with dispatchers and functions that fail
// too. Nothing prods a workflow after its last signal, so one that a dispatcher missed never ends.
// random_timing_test.cc checks how soon and how often they are called.
// METALOG_SEEDS=FIRST,COUNT runs other seeds.
#include "dispatcher/rig.h"
#include "server/workflows/roster/retirement.h"
#include "server/workflows/schedules/schedule.h"
#include "sim/random_run/faults.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

// Each has those before it too.
enum class Trouble { kFaults, kErasures, kRetirements, kSchedule, kCutOffs, kGateways };

class RandomRun {
 public:
  RandomRun(uint64_t seed, Trouble trouble)
      : erases_(trouble >= Trouble::kErasures),
        retires_(trouble >= Trouble::kRetirements),
        schedules_(trouble >= Trouble::kSchedule),
        has_gateway_(trouble >= Trouble::kGateways),
        random_(seed),
        rig_({.seed = seed, .shards = one_of<ShardId>(random_, {1, 2, 5}), .rebuild_after = 1s},
             1 + random_.below(3)),
        faults_(rig_.cluster, random_.next(), false) {
    rig_.options.functions = {{.prefix = "a/", .concurrency = any_scale(random_, 1, 16), .timeout = 500ms},
                              {.prefix = "b/", .concurrency = any_scale(random_, 2, 16), .timeout = 100ms}};
    rig_.limits = {{"", "port", 2}, {"a/", "customer", 1, 20}, {"b/", "customer", 1000}};
    rig_.may_drop_callers = true;
    rig_.options.most_seats = 1 + seed % 4;
    rig_.options.most_opening_gates = 1 + seed % 3;
    rig_.options.most_repeated_bids = 0;
    rig_.options.workflows_in_a_turn = 1 + seed % 5;
    rig_.options.least_unsaved_bytes = any_scale(random_, 100, 10'000);
    rig_.options.piece_bytes = any_scale(random_, 30, 1000);
    rig_.options.save_within = any_scale(random_, 100ms, 10s);
    rig_.fate = [this, ill = one_of(random_, {0.0, 0.1, 0.4})](const std::string& /*id*/) {
      if (healed_ || !random_.chance(ill)) return Fate::kRuns;
      if (has_gateway_ && random_.chance(0.5))
        return one_of(random_, {Fate::kIsGivenUp, Fate::kMeetsAnError, Fate::kMeetsOldCode});
      return one_of(random_, {Fate::kFails, Fate::kHangs, Fate::kRunsUnanswered, Fate::kAnswersWithoutRunning,
                              Fate::kRefused, Fate::kRunsOnlyAlone});
    };
    if (trouble < Trouble::kCutOffs) return;
    for (DispatcherProcess& process : rig_.dispatchers) process.unreachable = {"a/"};
    rig_.dispatchers.back().unreachable = {"b/"};
    rig_.may_drop_senders = true;
    rig_.gateways_patience = 1ms;
  }

  void run() {
    if (random_.chance(0.8)) rig_.boot_all();
    if (schedules_) begin_schedule();
    const bool forgets = random_.chance(0.3);
    for (size_t rounds = any_scale(random_, 10, 40); rounds > 0; --rounds) {
      const Duration period = any_scale(random_, 5ms, 1s);
      for (size_t left = any_scale(random_, 1, 8); left > 0; --left) begin_workflow(period);
      if (erases_) begin_family();
      if (random_.chance(0.4)) within(period, [this] { faults_.inject(); });
      if (random_.chance(0.4)) within(period, [this] { disturb(pick(random_, rig_.dispatchers)); });
      if (random_.chance(0.3)) within(period, [this, forgets] { trim(forgets); });
      if (erases_ && rounds % 3 == 0) toggle_function();
      if (retires_ && random_.chance(0.2)) within(period, [this, forgets] { retire_all(forgets); });
      rig_.cluster.run_for(period);
    }
    heal();
    if (erases_) die_while_idle();
    expect_all_to_end(forgets);
  }

 private:
  void within(Duration period, std::function<void()> action) {
    rig_.cluster.world().scheduler().after(random_.between(0s, period), std::move(action));
  }

  // Its workflows must end like all others, and no further one may be called.
  void begin_schedule() {
    rig_.open_own_tags();
    const auto now_s = static_cast<int64_t>(rig_.cluster.engine(0).host().env().wall_clock_ms() / 1000);
    // The edit is dated ahead, and leaves twenty times owed.
    for (const auto& [cron, at_s] : {std::pair("* * * * * *", now_s), std::pair("0 0 29 2 *", now_s + 20)}) {
      const auto edit = *dispatcher::edit_of({.cron = cron, .time_zone = "UTC"}, at_s);
      EXPECT_TRUE(rig_.await<dispatcher::MaybeSchedule>(
          [&](WireLog& log, auto done) { change_schedule(log, "b/", text(random_.next()), edit, done); }));
    }
    for (int64_t time_s = now_s + 1; time_s <= now_s + 20; ++time_s)
      ids_.push_back(dispatcher::scheduled_id("b/", time_s));
  }

  // Signals come before the start, during runs, and long after them.
  void begin_workflow(Duration period) {
    const std::string& id = ids_.emplace_back(text(one_of(random_, {"a/", "b/"}), ids_.size()));
    Plan plan{random_.below(4), random_.chance(0.4) ? any_scale(random_, 1ms, 3s) : 0s};
    plan.traits = {text(ids_.size() % 3), {{"lot", text(ids_.size() % 2)}}};
    if (ids_.size() % 5 < 2) plan.result = R"({"error":"declined"})";
    if (ids_.size() % 7 < 3) plan.limit = ids_.size() % 2 == 0 ? "port" : text("customer/", ids_.size() % 3);
    if (has_gateway_)
      std::tie(plan.step, plan.drops) = std::pair(any_scale(random_, 1ms, 50ms), ids_.size() % 3 == 0);
    plans_[id] = plan;
    const Duration start = random_.between(0s, period);
    rig_.cluster.world().scheduler().after(start, [this, id, plan] { rig_.start(id, plan); });
    for (size_t i = 0; i < plan.signals; ++i)
      within(start + any_scale(random_, 1ms, 4s), [this, id] { rig_.signal(id); });
  }

  // The parent waits for nothing but the news that its child is erased.
  void begin_family() {
    const std::string parent = ids_.emplace_back(text("a/", ids_.size()));
    const std::string child = text("b/child of ", parent);
    rig_.start(parent, {.signals = 1});
    when_started(parent, [=, this] {
      rig_.start_child(child, parent, {.signals = 1});
      when_started(child,
                   [=, this] { within(any_scale(random_, 1ms, 4s), [=, this] { rig_.erase(child); }); });
    });
  }

  // Beats stop once there is nothing to do, so nobody notices these deaths until there is.
  void die_while_idle() {
    const std::string sleeper = ids_.emplace_back(text("a/", ids_.size()));
    rig_.start(sleeper, {.sleep = any_scale(random_, 5s, 40s)});
    rig_.cluster.run_for(any_scale(random_, 6s, 20s));
    for (size_t i = 0; i + 1 < rig_.dispatchers.size(); ++i) rig_.dispatchers[i].crash();
    if (random_.chance(0.5)) begin_workflow(5s);
  }

  void when_started(const std::string& id, const std::function<void()>& action) {
    if (rig_.started.contains(id)) return action();
    rig_.cluster.world().scheduler().after(20ms, [=, this] { when_started(id, action); });
  }

  // It takes some workflows from another function, and then gives them back.
  void toggle_function() {
    std::vector<dispatcher::Function>& functions = rig_.options.functions;
    functions.size() > 2 ? functions.pop_back()
                         : functions.push_back({.prefix = "a/1", .concurrency = 2, .timeout = 300ms});
    for (DispatcherProcess& process : rig_.dispatchers) process.take_functions();
  }

  void trim(bool forget) {
    rig_.log().trim({rig_.cluster.state().tail().value + 1, forget},
                    [](const client::Reply<std::string>& /*reply*/) {});
  }

  // The cluster runs without functions for a while, so nothing holds the notes.
  void retire_all(bool forget) {
    if (healed_) return;
    const Duration absence = any_scale(random_, 100ms, 5s);
    for (DispatcherProcess& process : rig_.dispatchers) {
      process.crash();
      dispatcher::retire(rig_.log(), process.host().name(),
                         [](const client::Reply<dispatcher::Retired>& /*released*/) {});
      rig_.cluster.world().scheduler().after(absence, [&process] { revive(process); });
    }
    within(absence, [=, this] { trim(forget); });
  }

  // One that is paused for long wakes with partitions that others have taken.
  void disturb(DispatcherProcess& process) {
    Host& host = process.host();
    switch (random_.below(4)) {
      case 0:
        process.crash();
        break;
      case 1:
        if (host.up()) process.stop();
        break;
      case 2:
        if (host.up()) host.pause();
        break;
      default:
        host.jump_clock(any_scale(random_, 1ms, 100s));
        host.jump_wall_clock(one_of(random_, {-1h, 1h}));
    }
    within(any_scale(random_, 10ms, 8s), [&process] { revive(process); });
  }

  static void revive(DispatcherProcess& process) {
    process.boot();
    process.host().resume();
  }

  void heal() {
    healed_ = true;
    rig_.dispatchers.back().unreachable.clear();
    faults_.heal();
    rig_.cluster.run_for(3s);
    // One is enough.
    revive(rig_.dispatchers.back());
  }

  void expect_all_to_end(bool forgets) {
    const auto is_over = [&] {
      return rig_.ended.size() == ids_.size() && rig_.unacknowledged() == 0 &&
             rig_.total("dispatcher_running_workflows") + rig_.total("dispatcher_retrying_workflows") == 0;
    };
    for (int seconds = 0; seconds < 120 && !is_over(); ++seconds) rig_.cluster.run_for(1s);
    for (const std::string& id : ids_) EXPECT_TRUE(rig_.ended.contains(id)) << id << " never ended";
    EXPECT_TRUE(is_over());
    // After a forgetting, a late start is a new workflow.
    if (!forgets) {
      // The schedule's last record may still be on its way, and would follow the erasure.
      if (schedules_) rig_.cluster.run_for(2s);
      if (schedules_) rig_.erase("$workflows/schedules/b/");
      rig_.cluster.settle();
      for (int seconds = 0; seconds < 120 && !rig_.list().empty(); ++seconds) rig_.cluster.run_for(1s);
      EXPECT_THAT(rig_.list(), testing::IsEmpty());
      expect_kept_results_to_be_found();
    }
    EXPECT_EQ(rig_.cluster.verdict(), "");
  }

  // Without functions, nothing holds the notes or the tables that have the labels.
  void expect_kept_results_to_be_found() {
    if (retires_) return;
    rig_.cluster.run_for(10s);
    std::vector<std::string> failed;
    std::vector<std::string> labelled;
    for (const auto& each : plans_) {
      const std::string& id = each.first;
      const auto result = rig_.await<client::Page>(
          [&](WireLog& log, auto done) { log.read(client::Read::by_id(id, "result"), done); });
      if (!result) continue;
      if (each.second.result != "{}") failed.push_back(id);
      if (each.second.traits.labels.at("lot") == "1") labelled.push_back(id);
    }
    EXPECT_THAT(rig_.find({.state = "failed", .limit = 3}), testing::UnorderedElementsAreArray(failed));
    EXPECT_THAT(rig_.find({.state = "ended", .labels = {{"lot", "1"}}, .limit = 3}),
                testing::UnorderedElementsAreArray(labelled));
  }

  const bool erases_;
  const bool retires_;
  const bool schedules_;
  const bool has_gateway_;
  Random random_;
  Rig rig_;
  Faults faults_;
  std::vector<std::string> ids_;
  std::map<std::string, Plan> plans_;
  bool healed_ = false;
};

void run_seeds(Seeds usual, Trouble trouble) {
  const Seeds seeds = chosen_seeds(usual);
  for (uint64_t seed = seeds.first; seed < seeds.end() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    RandomRun(seed, trouble).run();
  }
}

TEST(RandomWorkflows, AllEnd) { run_seeds({1, 40}, Trouble::kFaults); }
TEST(RandomWorkflows, AlsoTheParentsOfErasedChildren) { run_seeds({1, 20}, Trouble::kErasures); }
TEST(RandomWorkflows, AlsoAfterTimesWithoutFunctions) { run_seeds({1, 20}, Trouble::kRetirements); }
TEST(RandomWorkflows, AlsoThoseOfEachScheduledTime) { run_seeds({1, 10}, Trouble::kSchedule); }
TEST(RandomWorkflows, AlsoThroughErrands) { run_seeds({1, 20}, Trouble::kCutOffs); }
TEST(RandomWorkflows, AlsoBehindAGateway) { run_seeds({1, 12}, Trouble::kGateways); }

}  // namespace
}  // namespace metalog::sim
