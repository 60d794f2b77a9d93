// Whatever the status calls safe to stop is stopped, and the cluster must go on. METALOG_SEEDS=FIRST,COUNT
// runs other seeds.
#include "server/sequencer/admin/host_checks.h"
#include "sim/random_run/draw.h"
#include "sim/stories/story.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

using Nodes = std::vector<Node*>;

std::optional<wire::ClusterStatus> status_of(SimCluster& cluster) {
  for (size_t engine = 0; engine < cluster.options().engines; ++engine) {
    const Answer answer = cluster.engine(engine).call(wire::StatusCommand{}, 1s);
    if (answer.ok()) return decode<wire::ClusterStatus>(answer.text);
  }
  return std::nullopt;
}

// As a file with other domains has them.
std::vector<Member> renamed(const Nodes& nodes) {
  std::vector<Member> members;
  for (const Node* node : nodes) members.emplace_back(node->member).domain = "renamed";
  return members;
}

void spoil_witness(Node& node) {
  node.each([](Host* loop) { loop->disk().options.unopenable = "witnessed-"; });
  node.restart();
}

class RandomStops {
 public:
  explicit RandomStops(Random random) : cluster_(draw_options(random)), random_(random) {}

  void run() {
    ASSERT_TRUE(cluster_.settle());
    for (size_t faults = random_.below(3); faults > 0; --faults) cause_trouble();
    for (int stops = 0; stops < 4; ++stops) {
      std::ignore = serving_shards();  // A fault shows only once there is something to write.
      cluster_.run_for(5s);
      const std::vector<ShardId> before = serving_shards();
      const auto status = status_of(cluster_);
      const std::vector<Nodes> safe = status ? called_safe(*status) : std::vector<Nodes>();
      if (safe.empty()) break;
      std::string names;
      for (const Node* node : pick(random_, safe)) {
        names += ' ' + node->member.name;
        node->crash();
      }
      cluster_.run_for(2s);
      ASSERT_THAT(serving_shards(), testing::IsSupersetOf(before)) << "without" << names;
    }
  }

 private:
  static ClusterOptions draw_options(Random& random) {
    const auto f = one_of<uint8_t>(random, {1, 1, 2});
    return {.seed = random.next(),
            .f = f,
            .sequencers = one_of<size_t>(random, {3, 5}),
            .storage_nodes = 2 * f + 1 + one_of<size_t>(random, {0, 0, 1, 3, 6}),
            .loops = one_of<uint8_t>(random, {1, 1, 2}),
            .domains = one_of<size_t>(random, {0, 0, 2, 3, 5}),
            .shards = one_of<ShardId>(random, {1, 2, 4}),
            .engines = 1 + random.below(3),
            .rebuild_after = one_of<Duration>(random, {2s, 60s})};
  }

  void cause_trouble() {
    Node& storage = cluster_.storage(random_.below(cluster_.options().storage_nodes));
    Node& any = pick(random_, cluster_.nodes());
    switch (random_.below(6)) {
      case 0:
        return any.crash();
      case 1:
        return any.pause();
      case 2:
        return cluster_.network().isolate(any.loops);
      case 3:
        return storage.loops.back()->pause();
      default:
        return spoil_witness(storage);
    }
  }

  std::vector<ShardId> serving_shards() {
    std::vector<ShardId> serving;
    for (ShardId shard = 0; shard < cluster_.options().shards; ++shard) {
      bool serves = false;
      for (size_t engine = 0; engine < cluster_.options().engines && !serves; ++engine)
        serves = cluster_.engine(engine).call(append_of(cluster_.tag_on(shard), text(++ids_)), 2s).ok();
      if (serves) serving.push_back(shard);
    }
    return serving;
  }

  Nodes nodes_where(const std::function<bool(const Member&)>& fits) {
    Nodes nodes;
    for (Node& node : cluster_.nodes()) {
      if (fits(node.member)) nodes.push_back(&node);
    }
    return nodes;
  }

  // Single nodes, domains, and hosts with any nodes.
  std::vector<Nodes> called_safe(const wire::ClusterStatus& status) {
    std::vector<Nodes> safe;
    for (const wire::NodeStatus& node : status.nodes) {
      if (node.safe_to_stop)
        safe.push_back(nodes_where([&](const Member& one) { return one == node.member; }));
    }
    for (const wire::DomainStatus& domain : status.supplement.domains) {
      if (domain.safe_to_stop)
        safe.push_back(nodes_where([&](const Member& one) { return one.domain == domain.name; }));
    }
    for (int hosts = 0; hosts < 20; ++hosts) {
      const Nodes host = nodes_where([this](const Member&) { return random_.chance(0.25); });
      if (check_safe_to_stop(status, renamed(host), {})) safe.push_back(host);
    }
    return safe;
  }

  SimCluster cluster_;
  Random random_;
  size_t ids_ = 0;
};

TEST(RandomStops, ThatTheStatusCallsSafeStopNoShard) {
  const Seeds seeds = chosen_seeds({1, 20});
  for (uint64_t seed = seeds.first; seed < seeds.end() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    RandomStops(Random(seed)).run();
  }
}

struct SafeStops : Story {
  wire::ClusterStatus status() {
    append(tag, text(cluster.state().index()));
    cluster.run_for(5s);
    return status_of(cluster).value();
  }
  bool is_safe(const Nodes& host) { return check_safe_to_stop(status(), renamed(host), {}).ok(); }
};

TEST_F(SafeStops, AreNoneBesideAFailingWitnessWhichTheStatusNames) {
  spoil_witness(cluster.storage(0));
  EXPECT_THAT(status().additions.mistakes, ElementsAre(testing::HasSubstr("store0 can't witness")));
  EXPECT_FALSE(is_safe({&cluster.storage(1)}));
  EXPECT_TRUE(is_safe({&cluster.storage(0)}));
  cluster.storage(0).disk().options.unopenable.clear();
  EXPECT_THAT(status().additions.mistakes, IsEmpty());
  EXPECT_TRUE(is_safe({&cluster.storage(1)}));
}

TEST_F(SafeStops, GoByTheMembersDomainsAndNotByTheFiles) {
  EXPECT_TRUE(is_safe({&cluster.sequencer(1), &cluster.storage(1), cluster.nodes(Role::kEngine)[1]}));
  EXPECT_FALSE(is_safe({&cluster.storage(0), &cluster.storage(1)}));
  cluster.storage(0).crash();
  EXPECT_FALSE(is_safe({&cluster.storage(1)}));
  EXPECT_TRUE(is_safe({&cluster.storage(0)}));
}

TEST_F(SafeStops, LeaveAnEngineAndAHostHasCaughtUpOnlyWithItsOwn) {
  const Nodes engines = cluster.nodes(Role::kEngine);
  EXPECT_FALSE(is_safe(engines));
  EXPECT_FALSE(check_safe_to_stop(status(), renamed({engines[0]}), {engines[0]->member.name}));
  EXPECT_TRUE(check_caught_up(status(), renamed({engines[1]})));
  engines[1]->crash();
  EXPECT_FALSE(is_safe({engines[0]}));
  EXPECT_FALSE(check_caught_up(status(), renamed({engines[1]})));
}

}  // namespace
}  // namespace metalog::sim
