// No more functions of a limited step run at once than the limit has places, whatever becomes of dispatchers,
// their engines and their calls' answers, and though workflows drop such steps, are ended by force or are
// erased. With loans, the limit is far from full until something goes wrong, and is then flooded.
// METALOG_SEEDS=FIRST,COUNT runs other seeds.
#include "dispatcher/rig.h"
#include "server/workflows/history/requests.h"
#include "sim/random_run/draw.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kLongestStep = 7s;
constexpr Duration kTimeout = 30s;

enum class Trouble { kFreezes, kRestarts, kAll, kOtherPrefixes };
enum class Load { kFull, kWithLoans };

class LimitedRun {
 public:
  LimitedRun(uint64_t seed, Trouble trouble, Load load)
      : trouble_(trouble),
        random_(seed),
        places_(load == Load::kFull ? 1 + random_.below(6) : 8 + random_.below(9)),
        rig_({.seed = seed, .shards = one_of<ShardId>(random_, {3, 8})}, 2 + random_.below(2)) {
    rig_.options.functions = {{.prefix = "ship/", .concurrency = 64, .timeout = kTimeout}};
    rig_.options.workflows_in_a_turn = 1 + seed % 5;
    rig_.options.least_unsaved_bytes = any_scale(random_, 100, 10'000);
    rig_.limits = {{"ship/", "dhl", places_}};
    rig_.may_drop_callers = true;
    rig_.borrows = load == Load::kWithLoans;
    rig_.on_step = std::bind_front(&LimitedRun::check_step, this);
    if (trouble == Trouble::kAll) rig_.fate = [this](const std::string& /*id*/) { return draw_fate(); };
  }

  // Returns how many steps were called without a suspension.
  size_t run() {
    rig_.boot_all();
    if (rig_.borrows) disturb_at_ += 30s;
    for (; now() < end_ && !testing::Test::HasFailure(); rig_.cluster.run_for(kTick)) {
      if (begun_ < rig_.ended.size() + (rig_.borrows ? places_ / 3 : 3 * places_)) begin_workflow();
      if (now() >= disturb_at_) disturb();
    }
    EXPECT_TRUE(rig_.cluster.world().run_until([&] { return rig_.ended.size() == begun_; }, 5 * kTimeout));
    EXPECT_EQ(rig_.cluster.verdict(), "");
    return borrowed_;
  }

 private:
  Time now() { return rig_.cluster.world().now(); }
  void after(Duration delay, std::function<void()> action) {
    rig_.cluster.world().scheduler().after(delay, std::move(action));
  }

  void begin_workflow() {
    Plan plan{
        .work = any_scale(random_, 100us, 2s), .limit = "dhl", .step = random_.between(kTick, kLongestStep)};
    if (rig_.borrows && random_.chance(0.1)) plan.work = random_.between(2s, kTimeout - kLongestStep - 1s);
    plan.drops = trouble_ == Trouble::kAll && random_.chance(0.3);
    if (plan.drops && random_.chance(0.5)) plan.sleep = any_scale(random_, 1ms, 2s);
    rig_.start(text("ship/", begun_++), plan);
  }

  Fate draw_fate() {
    using enum dispatcher::Answer::Kind;
    using enum dispatcher::Answer::Source;
    rig_.gateways_answer = {.kind = one_of(random_, {kDone, kRefused, kFailed}),
                            .error = "HTTP 502",
                            .source = one_of(random_, {kUnmarked, kBreak})};
    rig_.gateways_patience = any_scale(random_, 1ms, kLongestStep);
    return random_.chance(rig_.borrows ? 0.85 : 0.6)
               ? Fate::kRuns
               : one_of(random_, {Fate::kIsGivenUp, Fate::kIsGivenUp, Fate::kMeetsAnError});
  }

  void check_step(const std::string& id) {
    std::erase_if(running_, [&](const auto& it) { return it.first <= now(); });
    running_.emplace(now() + rig_.plan_of(id).step, id);
    if (rig_.calls[id].size() == 1) {
      ++borrowed_;
      if (random_.chance(0.15)) after(random_.between(0s, 500ms), [this] { disturb(); });
    }
    std::string ids;
    for (const auto& [end, other] : running_) ids += ' ' + other;
    EXPECT_LE(running_.size(), places_)
        << "these run at once, at " << now().time_since_epoch() / 1ms << " ms:" << ids;
    if (trouble_ != Trouble::kAll) return;
    if (random_.chance(0.2)) after(random_.between(0s, 2s), [=, this] { rig_.signal(id); });
    if (random_.chance(0.2)) after(random_.between(0s, 2s), [=, this] { end_by_force(id); });
    if (random_.chance(0.05)) after(random_.between(0s, 2s), [=, this] { erase(id); });
  }

  void erase(const std::string& id) {
    rig_.erase(id);
    rig_.ended.emplace(id, now());
  }

  void end_by_force(const std::string& id) {
    dispatcher::cancel_workflow(
        rig_.log(), {id}, "", dispatcher::Cancel::kForce, [=, this](const client::Reply<bool>& reply) {
          reply ? void(rig_.ended.emplace(id, now())) : after(kTick, [=, this] { end_by_force(id); });
        });
  }

  void disturb() {
    disturb_at_ = now() + (rig_.borrows ? 30s : any_scale(random_, 500ms, 10s));
    if (rig_.borrows) flood();
    if (trouble_ == Trouble::kOtherPrefixes) return change_prefix();
    if (rig_.borrows && trouble_ == Trouble::kAll && random_.chance(0.4)) return;
    const bool freezes = trouble_ == Trouble::kFreezes || (trouble_ == Trouble::kAll && random_.chance(0.4));
    if (freezes) return freeze(random_.below(rig_.dispatchers.size()));
    if (random_.chance(0.7)) return restart(pick(random_, rig_.dispatchers));
    for (DispatcherProcess& process : rig_.dispatchers) restart(process);
  }

  // Each dispatcher learns of it at another time.
  void change_prefix() {
    rig_.limits = {{one_of<std::string>(random_, {"", "sh", "ship/"}), "dhl", places_}};
    for (DispatcherProcess& process : rig_.dispatchers)
      after(random_.between(0s, 500ms), [&process] { process.take_functions(); });
  }

  void flood() {
    while (now() < end_ && begun_ < rig_.ended.size() + 2 * places_) begin_workflow();
  }

  // For about as long as the others take to drop it.
  void freeze(size_t index) {
    std::vector<Host*> hosts{&rig_.dispatchers[index].host()};
    if (random_.chance(0.5))
      hosts.push_back(&rig_.cluster.engine(index % rig_.cluster.options().engines).host());
    const Duration length = random_.between(1500ms, 5s);
    for (Host* host : hosts) {
      if (host->up()) host->pause();
      after(length, [host] { host->resume(); });
    }
  }

  void restart(DispatcherProcess& process) {
    random_.chance(0.3) && process.host().up() ? process.stop() : process.crash();
    const Duration absence = any_scale(random_, 10ms, 10s);
    // One that was told to stop may still have been up the first time.
    for (const Duration delay : {absence, absence + 6s}) after(delay, [&process] { process.boot(); });
  }

  const Trouble trouble_;
  Random random_;
  const uint32_t places_;
  Rig rig_;
  std::multimap<Time, std::string> running_;  // By their ends.
  Time disturb_at_ = now() + 3s;
  const Time end_ = now() + 60s;
  size_t begun_ = 0;
  size_t borrowed_ = 0;
};

void run_seeds(Seeds usual, Trouble trouble, Load load = Load::kFull) {
  const Seeds seeds = chosen_seeds(usual);
  size_t borrowed = 0;
  for (uint64_t seed = seeds.first; seed < seeds.end() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    borrowed += LimitedRun(seed, trouble, load).run();
  }
  EXPECT_EQ(borrowed > 0, load == Load::kWithLoans);
}

TEST(RandomLimits, HoldWhileDispatchersFreeze) { run_seeds({1, 8}, Trouble::kFreezes); }
TEST(RandomLimits, HoldWhileDispatchersRestart) { run_seeds({1, 8}, Trouble::kRestarts); }
TEST(RandomLimits, HoldForDroppedStepsAndLostAnswersToo) { run_seeds({1, 12}, Trouble::kAll); }
TEST(RandomLimits, HoldWhileTheirPrefixChanges) { run_seeds({1, 8}, Trouble::kOtherPrefixes); }
TEST(RandomLoans, HoldWhileTheirPrefixChanges) {
  run_seeds({1, 4}, Trouble::kOtherPrefixes, Load::kWithLoans);
}
TEST(RandomLoans, HoldWhileDispatchersFreeze) { run_seeds({1, 4}, Trouble::kFreezes, Load::kWithLoans); }
TEST(RandomLoans, HoldWhileDispatchersRestart) { run_seeds({1, 6}, Trouble::kRestarts, Load::kWithLoans); }
TEST(RandomLoans, HoldForDroppedStepsAndLostAnswersToo) {
  run_seeds({1, 8}, Trouble::kAll, Load::kWithLoans);
}

}  // namespace
}  // namespace metalog::sim
