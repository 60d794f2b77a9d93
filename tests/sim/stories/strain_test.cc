// A search for collapses. Each seed draws a cluster with costs, a kind of work and a fault. It measures the
// peak, offers 70% of that throughout, and requires calm to return. METALOG_SEEDS=FIRST,COUNT runs others.
#include "sim/random_run/draw.h"
#include "sim/stories/load.h"
#include "sim/stories/story.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

constexpr std::array kRequests{wire::ShardAppend::kType, wire::Fetch::kType, storage::AddLink::kType,
                               storage::AskEnded::kType};
constexpr Duration kRow = 200ms;

ClusterOptions draw_cluster(uint64_t seed) {
  Random random(seed);
  const auto engines = one_of<size_t>(random, {3, 6, 30});
  ClusterOptions options = large_cluster(engines, one_of<size_t>(random, {0, 0, 2, 6}));
  options.seed = random.next();
  options.sequencers = one_of<size_t>(random, {3, 5});
  options.storage_nodes = one_of<size_t>(random, {3, 4, 6});
  options.shards = one_of<ShardId>(random, {6, 12, 60});
  options.engine_memory_bytes = 256 * kMiB;
  options.network_repeats = false;
  return options;
}

class Strain : public Story, public testing::WithParamInterface<uint64_t> {
 protected:
  Strain() : Story(draw_cluster(GetParam())) {
    const ClusterOptions& options = cluster.options();
    note(options.engines, " engines, ", options.relays, " relays, ", options.storage_nodes,
         " storage nodes, ", options.shards, " shards");
    draw_costs();
    draw_work();
    network().add_filter([this](const Host&, const Host&, const Message& message) {
      ++sent_[message.type];
      return Treatment::kDeliver;
    });
  }

  template <class... Parts>
  void note(const Parts&... parts) {
    drawn += text(parts..., "; ");
  }

  // A request costs storage far more than it really does, so that the peak takes few steps.
  void draw_costs() {
    network().options.max_delay = one_of<Duration>(random, {100us, 1ms});
    const auto set = [&](Role role, Duration message, Duration packet) {
      for (Host* host : cluster.hosts(role)) {
        host->options.message_cost = message;
        host->options.packet_cost = packet;
      }
      note(message / 1us, "+", packet / 1us, " us");
    };
    const Duration request = random.between(60us, 200us);
    note(request / 1us, " us for a request");
    for (Host* host : cluster.hosts(Role::kStorage)) {
      for (const uint8_t type : kRequests) host->options.cost_by_type[type] = request;
    }
    for (const Role role : {Role::kStorage, Role::kSequencer, Role::kRelay, Role::kEngine})
      set(role, random.between(2us, 20us), random.between(5us, 40us));
    const Duration disk = random.between(20us, 300us);
    for (Node& node : cluster.nodes()) node.disk().options.cost = disk;
  }

  void draw_work() {
    const auto records = one_of<size_t>(random, {1, 1, 1, 10, 200});
    const size_t tags = std::min(one_of<size_t>(random, {0, 0, 1, 3, 31}), 600 / records);
    const size_t one_in = one_of<size_t>(random, {1, 50}) * (records * (1 + tags) > 100 ? 10 : 1);
    const auto hot_tags = one_of<size_t>(random, {0, 0, 10});
    note("one step in ", one_in, " has ", records, " records with ", tags, " further tags, ", hot_tags,
         " hot tags");
    load.shape = [=](size_t step) {
      const bool hot = hot_tags > 0 && step % 7 == 0;
      Append append = append_of(hot ? text("hot/", step % hot_tags) : text("step/", step), text(step));
      if (step % one_in != 0) return append;
      while (append.records.size() < records)
        append.records.push_back({text(step, '/', append.records.size())});
      for (NewRecord& record : append.records) {
        while (record.also.size() < tags)
          record.also.push_back(text("also/", record.id, '/', record.also.size()));
      }
      return append;
    };
  }

  Node& draw_victim() {
    std::vector<Node*> victims{cluster.leader(), &cluster.sequencer(0), &cluster.storage(0),
                               &cluster.storage(1)};
    if (cluster.options().relays > 0) victims.push_back(&cluster.relay(0));
    Node& victim = *victims[random.below(victims.size())];
    note(victim.member.name, &victim == cluster.leader() ? ", the leader" : "");
    return victim;
  }

  void strike(double rate) {
    const auto during = [&](const char* fault, double load_factor = 1) {
      note(fault, " for ", lasting / 1ms, " ms");
      load.run_for(lasting, load_factor * rate);
    };
    const Node& victim = draw_victim();
    switch (random.below(9)) {
      case 0:
        victim.crash();
        during("is killed");
        return victim.boot();
      case 1:
        victim.power_loss();
        during("loses power");
        return victim.boot();
      case 2:
        victim.pause();
        during("is paused");
        return victim.resume();
      case 3:
        network().isolate(victim.loops);
        during("is cut off");
        return network().heal();
      case 4:
        victim.host().options.link = {.delay = 20ms, .loss = 0.01};
        during("has a poor network");
        victim.host().options.link = {};
        return;
      case 5: {
        const Duration cost = std::exchange(victim.disk().options.cost, 30ms);
        during("has a slow disk");
        victim.disk().options.cost = cost;
        return;
      }
      case 6: {
        const size_t filter = cluster.drop({.types = {wire::HintsUp::kType}});
        during("is spared, and all hints are lost");
        return network().remove_filter(filter);
      }
      case 7:
        for (size_t i = 0; i < 5000; ++i)
          engine(i % cluster.options().engines).start(Read{.tag = "news", .wait = 5s});
        during("is spared, and 5,000 readers wait");
        engine(0).start(append_of("news", "wakes them"));
        return;
      default:
        return during("is spared, and the load is twice the peak", 3);
    }
  }

  // Keeps a row of figures for each period from now on.
  void watch() {
    std::string row;
    for (const uint8_t type : kRequests) row += text(' ', std::exchange(sent_[type], 0));
    uint64_t epochs = 0;
    std::map<Address, int> primaries;
    for (ShardId id = 0; id < cluster.options().shards; ++id) {
      epochs += shard(id).epoch.value;
      ++primaries[shard(id).primary];
    }
    row += text("; ", cluster.state().term(), ' ', epochs, ';');
    for (const Host* host : cluster.hosts(Role::kStorage)) row += text(' ', primaries[host->address()]);
    rows_.emplace_back(cluster.world().now(), row);
    cluster.world().scheduler().after(kRow, [this] { watch(); });
  }

  std::string timeline(Time to) const {
    std::string lines =
        "\nms, p99; appends, fetches, links and questions sent; term, epochs; each node's primaries\n";
    for (const auto& [end, row] : std::span(rows_).subspan(1)) {
      if (end <= to)
        lines += text(end.time_since_epoch() / 1ms, ' ', load.p99(end - kRow, end) / 1ms, ';', row, '\n');
    }
    return lines;
  }

  Random random{~GetParam()};
  const Duration lasting = one_of<Duration>(random, {100ms, 300ms, 1500ms});
  Load load{cluster};
  std::string drawn;

 private:
  std::array<size_t, 256> sent_{};
  std::vector<std::pair<Time, std::string>> rows_;
};

TEST_P(Strain, CalmReturnsWhileTheLoadGoesOn) {
  const auto now = [&] { return cluster.world().now(); };
  const double rate = 0.7 * load.measure_peak(1s, 300);
  watch();
  load.run_for(500ms, rate);
  const Time calm_from = now();
  load.run_for(1s, rate);
  const Time calm_to = now();
  load.run_for(300ms, rate);
  strike(rate);
  // The backlog of the fault has only the spare 30% to drain with.
  load.run_for(3s + 6 * lasting, rate);
  const Time late = now() - 1s;
  load.finish();
  ASSERT_EQ(load.unfinished(), 0) << drawn;

  const Duration calm = load.p99(calm_from, calm_to);
  EXPECT_LE(load.p99(late) / 1ms, 2 * calm / 1ms + 5)
      << drawn << rate << " steps a ms" << timeline(late + 1s);
}

const Seeds kSeeds = chosen_seeds({1, 4});
INSTANTIATE_TEST_SUITE_P(Seeds, Strain, testing::Range(kSeeds.first, kSeeds.end()));

}  // namespace
}  // namespace metalog::sim
