// A storage node without replicas gets the fewest of the leader's frames, so its reports trail the metalog.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

struct AQuietNewcomer : Story {
  AQuietNewcomer()
      : Story({.storage_nodes = 9, .loops = 2, .shards = 6, .tuning = {.frames_of_reports = 1}}) {}
};

TEST_F(AQuietNewcomer, GetsReplicasThoughItsNewsIsOftenStale) {
  cluster.network().options.min_delay = 1ms;
  cluster.network().options.max_delay = 2ms;
  const Node& newcomer = cluster.add_node(Role::kStorage);
  carry_out(cluster, wire::AddCommand{newcomer.member});
  const auto hosts_it = [&](Address loop) { return with_loop(loop, 0) == newcomer.member.address(); };
  size_t replicas = 0;
  for (ShardId id = 0; id < 6; ++id)
    replicas += std::ranges::count_if(cluster.state().shard(id).replicas, hosts_it);
  EXPECT_GT(replicas, 0);
}

}  // namespace
}  // namespace metalog::sim
