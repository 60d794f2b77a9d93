// Calls come in time, and not too often. Limited workflows and a schedule run beside hung steps, changing
// timeouts, trims and faults, and the promises are checked all the while. Those that need a working cluster
// are excused for some seconds after a fault. The rig checks that no call outlives its timeout.
// METALOG_SEEDS=FIRST,COUNT runs other seeds.
#include "dispatcher/rig.h"
#include "server/workflows/schedules/schedule.h"
#include "sim/random_run/draw.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kLongestTimeout = 4s;
constexpr Duration kRecovery = 6s;
constexpr Duration kLongestWait = 4s;
constexpr Duration kInterval = 4s;       // Of the slow rate.
constexpr Duration kLateStart = 1200ms;  // A start may be used so much after its time.
constexpr uint32_t kPlaces = 2;          // For each customer.
constexpr int64_t kBytesOfABeat = 500;   // On average.
constexpr int64_t kBurstBytes = 20'000;

class TimedRun {
 public:
  explicit TimedRun(uint64_t seed) : random_(seed), rig_({.seed = seed, .shards = 4}, 1 + random_.below(3)) {
    rig_.options.functions = {
        {.prefix = "a/", .concurrency = any_scale(random_, 8, 64), .timeout = kLongestTimeout},
        {.prefix = "daily/", .concurrency = 4, .timeout = 1s}};
    rig_.limits = {{"", "customer", kPlaces}, {"a/", "sms", 0, 1.0s / kInterval}};
    rig_.may_drop_callers = true;
    rig_.options.most_opening_gates = any_scale(random_, 1, 8);
    rig_.options.most_repeated_bids = 0;
    rig_.fate = [this](const std::string& id) {
      if (!id.starts_with("a/ill/") || rig_.calls[id].size() == 1) return Fate::kRuns;
      return std::array{Fate::kHangs, Fate::kFails, Fate::kRunsOnlyAlone, Fate::kCrashesAsSuspect}.at(
          id.back() % 4);
    };
    rig_.on_call = std::bind_front(&TimedRun::check_call, this);
  }

  void run() {
    rig_.boot_all();
    rig_.open_own_tags();
    next_time_s_ = now_s() + 1;
    const auto edit = *dispatcher::edit_of({.cron = "* * * * * *", .time_zone = "UTC"}, now_s());
    EXPECT_TRUE(rig_.await<dispatcher::MaybeSchedule>(
        [&](WireLog& log, auto done) { change_schedule(log, "daily/", "1", edit, done); }));
    follow_beats(0);
    for (const Time end = now() + 90s; now() < end && !testing::Test::HasFailure();
         rig_.cluster.run_for(kTick)) {
      if (random_.chance(0.1)) begin_workflows();
      if (random_.chance(0.02)) change_timeout();
      if (random_.chance(0.01) && is_calm())
        rig_.log().trim({rig_.cluster.state().tail().value + 1}, [](const auto& /*reply*/) {});
      if (random_.chance(0.01) && is_calm()) disturb();
      check_waiters();
      check_schedule();
    }
    EXPECT_GT(admissions_, 50);
  }

 private:
  struct Key {
    std::vector<std::string> unended;
    std::vector<Time> starts;
    std::vector<Time> ends;  // Of the steps that must count against the limit.
    Duration waited{};       // With room, since its last call.
  };

  Time now() { return rig_.cluster.world().now(); }
  int64_t now_s() { return static_cast<int64_t>(rig_.cluster.engine(0).host().env().wall_clock_ms() / 1000); }
  bool is_calm() { return now() >= calm_at_; }

  void begin_workflows() {
    const bool are_ill = random_.chance(0.1);
    const bool have_rate = random_.chance(0.3);
    const std::string limit = text(have_rate ? "sms/" : "customer/", random_.below(12));
    for (size_t left = any_scale(random_, 1, have_rate ? 3 : 12); left > 0; --left) {
      const std::string id = text(are_ill ? "a/ill/" : "a/", ++workflows_);
      rig_.start(id,
                 {.work = any_scale(random_, 10ms, 1s), .limit = are_ill ? text("customer/", id) : limit});
      if (!are_ill) keys_[limit].unended.push_back(id);
    }
  }

  void change_timeout() {
    rig_.options.functions[0].timeout = random_.between(1500ms, kLongestTimeout);
    for (DispatcherProcess& process : rig_.dispatchers) process.take_functions();
  }

  void disturb() {
    const Duration length = any_scale(random_, 1s, 6s);
    calm_at_ = now() + length + kRecovery;
    DispatcherProcess& process = pick(random_, rig_.dispatchers);
    Host* host = &process.host();
    const uint64_t kind = random_.below(4);
    if (kind == 0) process.stop();
    if (kind == 1) process.crash();
    if (kind == 2)
      host = rig_.cluster.hosts(one_of(random_, {Role::kStorage, Role::kSequencer})).at(random_.below(3));
    if (kind >= 2) host->pause();
    rig_.cluster.world().scheduler().after(length, [&process, host] {
      process.boot();
      host->resume();
    });
    // It may be back before anyone has taken over.
    if (kind != 1) return;
    for (auto& [limit, key] : keys_) key.ends.clear();
  }

  void check_call(const dispatcher::Call& call, Fate fate) {
    const Plan& plan = rig_.plan_of(std::string(call.id));
    if (!keys_.contains(plan.limit)) return;
    Key& key = keys_.at(plan.limit);
    if (call.places == 0 || fate != Fate::kRuns) return;
    key.waited = {};
    rig_.log().append_one({.tag = call.id,
                           .data = R"({"step":"step/limited","run":"1"})",
                           .id = text("call/k/", ++admissions_)},
                          [](const auto& /*reply*/) {});
    if (plan.limit.starts_with("sms/")) {
      // Each dispatcher may have one start that has waited for the function.
      const auto burst = std::ssize(rig_.dispatchers);
      const Duration since = std::ssize(key.starts) < burst ? kInterval : now() - *(key.starts.end() - burst);
      EXPECT_GE(since / 1ms, (kInterval - kLateStart) / 1ms) << plan.limit << " exceeds its rate";
      return key.starts.push_back(now());
    }
    std::erase_if(key.ends, [&](Time end) { return end <= now(); });
    key.ends.push_back(now() + plan.work);
    EXPECT_LE(key.ends.size(), kPlaces) << plan.limit << " exceeds its places";
  }

  void check_waiters() {
    // Each dispatcher may have one place that is changing hands.
    const bool has_room =
        rig_.open_calls("a/") + rig_.dispatchers.size() < rig_.options.functions[0].concurrency;
    for (auto& [limit, key] : keys_) {
      std::erase_if(key.unended, [&](const std::string& id) { return rig_.ended.contains(id); });
      const bool is_open = key.starts.empty() || now() > key.starts.back() + kInterval;
      if (has_room && is_open) key.waited += kTick;
      if (key.unended.empty() || !is_calm()) key.waited = {};
      EXPECT_LE(key.waited / 1ms, kLongestWait / 1ms) << limit << " has room, and isn't called";
    }
  }

  void check_schedule() {
    while (rig_.calls.contains(dispatcher::scheduled_id("daily/", next_time_s_))) ++next_time_s_;
    EXPECT_TRUE(!is_calm() || next_time_s_ + kLongestWait / 1s > now_s())
        << "the time " << next_time_s_ << " is missed";
  }

  void follow_beats(uint64_t after) {
    const auto on_page = [this, after](const client::Reply<client::Page>& page) {
      if (!page)
        return follow_beats(page.error().code == client::ErrorCode::kTrimmed ? page.error().seq - 1 : after);
      for (const client::Record& record : *page) {
        spare_bytes_ = std::min(spare_bytes_ + kBytesOfABeat, kBurstBytes) - std::ssize(record.data);
        EXPECT_GE(spare_bytes_, 0) << "the beats are too large: " << record.data;
      }
      follow_beats(page->next);
    };
    rig_.log().read({.tag = dispatcher::kRosterTag, .after = after, .wait = 1s}, on_page);
  }

  Random random_;
  Rig rig_;
  std::map<std::string, Key> keys_;  // Those of the workflows that are well.
  Time calm_at_ = now() + kRecovery;
  int64_t next_time_s_ = 0;
  int64_t spare_bytes_ = kBurstBytes;
  size_t workflows_ = 0;
  size_t admissions_ = 0;
};

TEST(RandomTiming, LimitsAndSchedulesHoldThroughout) {
  const Seeds seeds = chosen_seeds({1, 6});
  for (uint64_t seed = seeds.first; seed < seeds.end() && !HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    TimedRun(seed).run();
  }
}

}  // namespace
}  // namespace metalog::sim
