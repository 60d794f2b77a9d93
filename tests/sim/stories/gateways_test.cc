// A relay of a large cluster reaches each group of replicas through one of its members.
#include <set>

#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr ShardId kShards = 6;

class Gateways : public Story {
 protected:
  Gateways()
      : Story({.storage_nodes = 6,
               .shards = kShards,
               .engines = 12,
               .relays = 3,
               .tuning = {.gateways_from_relays = 3}}) {
    cluster.run_for(3s);
  }

  // Appends to a shard, and reads that on another engine. Returns how long both took, in simulated time.
  Duration step(size_t index, ShardId id) {
    const std::string home = cluster.tag_on(id);
    const Time began = cluster.world().now();
    const SeqNum seq = append_on(index, home);
    EXPECT_THAT(engine((index + 1) % cluster.options().engines).latest(home).seqs(), ElementsAre(seq));
    return cluster.world().now() - began;
  }
  SeqNum append_on(size_t index, const std::string& home) {
    const Answer appended = engine(index).append(home, text("step", ++steps_));
    EXPECT_TRUE(appended.ok()) << appended;
    return appended.seq;
  }
  Duration step_everywhere() {
    Duration longest{};
    for (size_t i = 0; i < cluster.options().engines; ++i) {
      for (ShardId id = 0; id < kShards; ++id) longest = std::max(longest, step(i, id));
    }
    return longest;
  }
  double total(Role role, Bytes name) {
    double sum = 0;
    for (const Host* host : cluster.hosts(role)) sum += host->metric(name);
    return sum;
  }
  // An engine whose appends to shard 0 pass this follower.
  size_t engine_behind(const Node& follower) {
    for (size_t i = 0; i < cluster.options().engines; ++i) {
      const double before = follower.host().metric("storage_passed_appends_total");
      append_on(i, tag);
      if (follower.host().metric("storage_passed_appends_total") > before) return i;
    }
    ADD_FAILURE() << "it is no one's gateway";
    return 0;
  }

 private:
  size_t steps_ = 0;
};

TEST_F(Gateways, ARelayWritesToOneMemberOfEachGroupAndAllMembersAreUsed) {
  std::set<std::pair<const Host*, const Host*>> pairs;
  network().add_filter([&](const Host& from, const Host& to, const Message& message) {
    const bool request = message.type == wire::ShardAppend::kType || message.type == wire::Fetch::kType;
    if (request && role_of(from.address()) == Role::kRelay) pairs.emplace(&from, &to);
    return Treatment::kDeliver;
  });
  step_everywhere();
  EXPECT_EQ(pairs.size(), 3 * 2);
  for (const Host* host : cluster.hosts(Role::kStorage)) EXPECT_GT(host->metric("storage_fetches_total"), 0);
  EXPECT_EQ(total(Role::kEngine, "engine_resent_appends_total"), 0);
}

TEST_F(Gateways, APausedOneCostsLittleTime) {
  cluster.followers(0)[0]->pause();
  EXPECT_LT(step_everywhere(), 250ms);
  cluster.run_for(1s);
  EXPECT_LT(step_everywhere(), 250ms);
}

TEST_F(Gateways, OneThatCannotReachThePrimaryIsPassedBy) {
  const Node& gateway = *cluster.followers(0)[0];
  const size_t index = engine_behind(gateway);
  cluster.drop({.types = {wire::ShardAppend::kType}, .from = gateway.loops});
  for (int i = 0; i < 20; ++i) append_on(index, tag);
  EXPECT_EQ(engine(index).host().metric("engine_resent_appends_total"), 1);
}

TEST_F(Gateways, AnAppendThatOneHeldBackLandsOnce) {
  const Node& gateway = *cluster.followers(0)[0];
  const size_t index = engine_behind(gateway);
  const size_t before = engine(0).read(tag).seqs().size();
  const size_t filter = cluster.hold({.types = {wire::ShardAppend::kType}, .from = gateway.loops});
  append_on(index, tag);
  network().remove_filter(filter);
  cluster.run_for(1s);
  EXPECT_EQ(engine(0).read(tag).seqs().size(), before + 1);
}

TEST_F(Gateways, OneThatLacksTheShardIsPassedByForItsReads) {
  const Node& gateway = *cluster.followers(0)[0];
  const size_t index = engine_behind(gateway);
  cluster.drop({.types = kEntries, .to = gateway.loops});
  const SeqNum seq = append_on(index, tag);
  EXPECT_THAT(engine(index).latest(tag).seqs(), ElementsAre(seq));
  const Time began = cluster.world().now();
  for (int i = 0; i < 10; ++i) EXPECT_THAT(engine(index).latest(tag).seqs(), ElementsAre(seq));
  EXPECT_LT(cluster.world().now() - began, 50ms);
}

TEST_F(Gateways, AFollowerLeavesColdFetchesToThePrimaryUnlessThatIsSilent) {
  const std::array tags{cluster.tag_on(0, "old"), cluster.tag_on(0, "older")};
  std::vector<SeqNum> seqs;
  for (const std::string& old : tags) {
    seqs.push_back(append(old, "only"));
    append_many(tag, 8, 32 * kKiB);
  }
  cluster.run_for(1s);
  const Node& follower = *cluster.followers(0)[0];
  Client& reader = engine(engine_behind(follower));
  const auto reads_of = [](const Node& node) { return node.host().metric("log_disk_reads_total"); };
  const double before = reads_of(follower);
  EXPECT_THAT(reader.read(tags[0]).seqs(), ElementsAre(seqs[0]));
  EXPECT_EQ(follower.host().metric("storage_passed_fetches_total"), 1);
  EXPECT_EQ(reads_of(follower), before);

  const Address primary = shard(0).primary;
  cluster.drop({.types = {wire::Fetch::kType}, .to = cluster.primary(0).loops});
  EXPECT_THAT(reader.read(tags[1]).seqs(), ElementsAre(seqs[1]));
  EXPECT_EQ(shard(0).primary, primary);
}

}  // namespace
}  // namespace metalog::sim
