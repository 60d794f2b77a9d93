#include "sim/stories/story.h"

#include "support/seeds.h"

namespace metalog::sim {
namespace {

ClusterOptions with_other_seed(ClusterOptions options) {
  options.seed = story_seed(options.seed);
  return options;
}

}  // namespace

void carry_out(SimCluster& cluster, const wire::Command& command) {
  for (int tries = 0; tries < 200; ++tries, cluster.run_for(50ms)) {
    const auto completion = decode<wire::Completion>(cluster.engine(0).insist(command).text);
    if (completion && completion->done) return;
  }
  ADD_FAILURE() << "a command didn't finish";
}

void put_firewall(Network& network, const std::vector<Host*>& side, const std::vector<Host*>& other_side) {
  for (Host* host : side) {
    for (const Host* other : other_side) {
      network.refuse_dials(*host, *other);
      network.refuse_dials(*other, *host);
    }
    host->crash();
    host->boot();
  }
}

Story::Story(const ClusterOptions& options) : cluster(with_other_seed(options)) {
  CHECK(cluster.settle());
  tag = cluster.tag_on(0);
  other_tag = cluster.tag_on(options.shards - 1, "other");
}

SeqNum Story::append(const std::string& to_tag, const std::string& id, AppendOptions options) {
  const Answer answer = engine(0).insist(append_of(to_tag, id, std::move(options)));
  EXPECT_TRUE(answer.ok()) << answer;
  return answer.seq;
}

std::vector<SeqNum> Story::append_many(const std::string& to_tag, size_t count, size_t data_bytes) {
  std::vector<SeqNum> seqs;
  while (seqs.size() < count && !HasFailure()) {
    seqs.push_back(append(to_tag, text("many", ++ids_), {.data = std::string(data_bytes, 'd')}));
  }
  return seqs;
}

void Story::trim(SeqNum before, bool forget) {
  if (forget) return engine(0).forget(before);
  EXPECT_TRUE(engine(0).insist(Trim{before}).ok());
}

void Story::restart_engine(size_t index) {
  engine(index).host().crash();
  engine(index).host().boot();
}

void Story::fail_over(ShardId id) {
  const Node& primary = cluster.primary(id);
  const size_t filter = cluster.drop({.from = primary.loops});
  cluster.run_until("another primary", [&] { return &cluster.primary(id) != &primary; });
  network().remove_filter(filter);
}

void Story::make_primary(ShardId id, const Node& node) {
  // The sequencers choose among the replicas that they hear from.
  std::vector<Host*> others;
  for (Host* host : cluster.hosts(Role::kStorage)) {
    if (&cluster.node_at(host->address()) != &node) others.push_back(host);
  }
  const size_t filter = cluster.drop({.types = {wire::Report::kType}, .from = others});
  cluster.run_until("the chosen primary", [&] { return &cluster.primary(id) == &node; });
  network().remove_filter(filter);
}

void Story::await_new_leader(const Node& old_leader) {
  cluster.run_until("a new leader", [&] {
    return std::ranges::any_of(cluster.nodes(Role::kSequencer), [&](const Node* node) {
      return node != &old_leader && node->host().metric("sequencer_leader") == 1;
    });
  });
}

Answer Story::read_from(const Node& node, const std::string& of_tag) {
  restart_engine(1);
  const size_t filter = network().add_filter([&](const Host&, const Host& to, const Message& message) {
    const bool elsewhere = role_of(to.address()) == Role::kStorage && &cluster.node_at(to.address()) != &node;
    return message.type == wire::Fetch::kType && elsewhere ? Treatment::kDrop : Treatment::kDeliver;
  });
  Answer answer = engine(1).read(of_tag);
  network().remove_filter(filter);
  return answer;
}

void Story::expect_on_every_replica(const std::string& of_tag, const std::vector<SeqNum>& seqs) {
  cluster.settle();
  for (const Address replica : std::vector(shard(cluster.home_of(of_tag)).replicas)) {
    const Node& node = cluster.node_at(replica);
    const Answer answer = read_from(node, of_tag);
    EXPECT_TRUE(answer.ok()) << node.member.name << ": " << answer;
    EXPECT_EQ(answer.seqs(), seqs) << node.member.name;
  }
}

void Story::corrupt(const Node& node, Bytes bytes) {
  for (const auto& [name, inode] : node.disk().folder().files()) {
    std::string content(inode->size(), '\0');
    inode->read(0, content);
    if (const size_t at = content.find(bytes); at != std::string::npos) return node.disk().flip_bit(name, at);
  }
  ADD_FAILURE() << node.member.name << " doesn't hold " << bytes;
}

}  // namespace metalog::sim
