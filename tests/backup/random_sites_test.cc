// Drills, clones, second standbys and sites that come back, around one backup. METALOG_SEEDS=FIRST,COUNT runs
// other seeds.
#include "backup/sim_standby.h"
#include "sim/random_run/draw.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

class RandomSites : public BucketRig {
 public:
  explicit RandomSites(Random random)
      : BucketRig({.seed = random.next(), .has_backup = true}), random_(random) {
    sites_.push_back({&cluster});
    start(sites_.back());
    work();
    for (size_t left = 1 + random_.below(2); left > 0; --left)
      standbys_.emplace_back(*this, ClusterOptions{.storage_nodes = 3 + random_.below(2)});
    for (SimStandby& standby : standbys_) CHECK(standby.catch_up());
  }

  void run() {
    using Event = void (RandomSites::*)();
    for (size_t round = 0; round < 12; ++round) {
      (this->*one_of<Event>(random_,
                            {&RandomSites::drill, &RandomSites::clone, &RandomSites::cut_power,
                             &RandomSites::start_any, &RandomSites::start_any, &RandomSites::trouble_bucket,
                             &RandomSites::ask_and_cancel, &RandomSites::give_place_back}))();
      work();
    }
    bucket.heal();
    promote();
  }

 private:
  static constexpr size_t kMostSites = 3;

  struct Site {
    SimCluster* cluster = nullptr;
    std::vector<Host*> copiers;
    bool is_up = false;
    bool is_drill = false;
  };

  Site& original() { return sites_.front(); }
  Site& any_site() { return sites_[random_.below(sites_.size())]; }

  void start(Site& site) {
    if (std::exchange(site.is_up, true)) return;
    for (const Node& node : site.cluster->nodes()) node.boot();
    for (Host* copier : site.copiers) copier->boot();
    if (!site.copiers.empty()) return;
    const size_t first = copiers.size();
    add_copiers(*site.cluster);
    site.copiers.assign(copiers.begin() + static_cast<ptrdiff_t>(first), copiers.end());
    for (Host* copier : site.copiers) copier->disk().options.max_latency = any_scale(random_, 1ms, 100ms);
  }
  static void stop(Site& site) {
    site.is_up = false;
    for (const Node& node : site.cluster->nodes()) node.power_loss();
    for (Host* copier : site.copiers) copier->crash();
  }
  void start_any() { start(any_site()); }
  void cut_power() { stop(any_site()); }

  void drill() {
    if (sites_.size() == kMostSites || !download()) return;
    sites_.push_back({.cluster = &others_.emplace_back(same_shape()), .is_drill = true});
    ASSERT_TRUE(restore(others_.back()));
    start(sites_.back());
  }

  // It may start much later.
  void clone() {
    if (sites_.size() == kMostSites) return;
    sites_.push_back({&others_.emplace_back(same_shape())});
    clone_folders(others_.back());
    if (random_.chance(0.5)) start(sites_.back());
  }

  void trouble_bucket() {
    const auto chance = [this] { return random_.chance(0.4) ? 0.2 : 0; };
    bucket.faults = {random_.chance(0.2), chance(), chance(), chance()};
  }

  void ask_and_cancel() {
    std::ignore = standbys_[random_.below(standbys_.size())].handover(false).ask();
    work();
    if (random_.chance(0.8)) std::ignore = backup::cancel_handover(bucket);
  }

  void give_place_back() {
    if (original().is_up && random_.chance(0.3)) std::ignore = take_over(cluster);
  }

  bool try_append(SimCluster& site) {
    const Answer answer = site.engine(0).call(append_of("orders", text("id", ++ids_)), 100ms);
    if (answer.ok() && &site == &cluster) acknowledged_ = answer.seq;
    return answer.ok();
  }

  void run_all_for(Duration duration) {
    for (Duration passed{}; passed < duration; passed += 50ms) {
      for (const Site& site : sites_) site.cluster->run_for(50ms);
      for (SimStandby& standby : standbys_) standby.run_for(50ms);
    }
  }

  void work() {
    for (size_t left = 1 + random_.below(4); left > 0; --left) {
      for (const Site& site : sites_) {
        if (site.is_up && random_.chance(0.7)) try_append(*site.cluster);
      }
      run_all_for(any_scale(random_, 50ms, 500ms));
    }
  }

  // All standbys race for it, as `metalog promote` would.
  std::optional<backup::Goal> decide(bool is_forced) {
    for (int tries = 0; tries < 100; ++tries) {
      SimStandby& standby = standbys_[random_.below(standbys_.size())];
      std::ignore = standby.handover(is_forced).ask();
      if (!is_forced) work();
      const auto goal = standby.handover(is_forced).decide(standby.ticket);
      if (goal && *goal) return *goal;
      if (is_forced) work();
      if (backup::read_place(bucket)->steps.is_disputed) {
        start(original());
        EXPECT_TRUE(cluster.settle()) << cluster.unsettled();
        EXPECT_TRUE(take_over(cluster));
      }
    }
    return std::nullopt;
  }

  void promote() {
    // No rule can help while a clone has claimed, and the original has yet to read that. A clone that is down
    // does nothing unseen.
    start(original());
    run_all_for(5s);
    const bool is_forced = random_.chance(0.5);
    if (is_forced && random_.chance(0.7)) stop(original());
    const std::optional<backup::Goal> goal = decide(is_forced);
    ASSERT_TRUE(goal) << "no standby can be promoted";
    ASSERT_TRUE(backup::continues(cluster.state(), goal->point.state.newest()))
        << "it has another site's log";
    EXPECT_TRUE(is_forced || goal->is_final());

    // A site that runs learns of it soon, and one that starts before it serves.
    run_all_for(1s);
    for (Site& site : sites_) start(site);
    for (int round = 0; round < 20; ++round) {
      for (const Site& site : sites_) EXPECT_TRUE(site.is_drill || !try_append(*site.cluster));
    }
    EXPECT_TRUE(!goal->is_final() || goal->point.state.tail() >= acknowledged_) << "it has lost a record";

    size_t started = 0;
    for (SimStandby& standby : standbys_) {
      const Result<backup::Goal> own = standby.goal_of_an_empty_host();
      if (!own || !standby.start_cluster()) continue;
      ++started;
      standby.expect_exact_log(*goal);
    }
    EXPECT_EQ(started, 1);
  }

  Random random_;
  std::deque<SimCluster> others_;
  std::deque<Site> sites_;
  std::deque<SimStandby> standbys_;
  uint64_t ids_ = 0;
  SeqNum acknowledged_;  // By the original.
};

TEST(RandomBackups, PromoteOneStandbyAmongDrillsAndClones) {
  const Seeds seeds = chosen_seeds({1, 10});
  for (uint64_t seed = seeds.first; seed < seeds.end() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    RandomSites(Random(seed)).run();
  }
}

}  // namespace
}  // namespace metalog::sim
