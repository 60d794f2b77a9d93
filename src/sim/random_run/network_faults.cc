#include "sim/random_run/faults.h"

namespace metalog::sim {
namespace {

void add_loops(std::vector<Host*>& hosts, const Node& node) {
  hosts.insert(hosts.end(), node.loops.begin(), node.loops.end());
}

// No client is among them.
std::vector<Host*> loops_except(SimCluster& cluster, const Node* left_out) {
  std::vector<Host*> hosts;
  for (const Node& node : cluster.nodes()) {
    if (&node != left_out) add_loops(hosts, node);
  }
  return hosts;
}

// Both ways, or only one.
std::vector<Match> between(Random& random, const std::vector<Host*>& side, const std::vector<Host*>& other) {
  std::vector<Match> ways{{.from = side, .to = other}, {.from = other, .to = side}};
  if (random.chance(0.4)) return {pick(random, ways)};
  return ways;
}

}  // namespace

// The messages are lost, or else they all arrive at the end, as when TCP outlasts a partition.
void Faults::obstruct(std::vector<Match> matches) {
  const bool hold = random_.chance(0.4);
  std::vector<size_t> filters;
  for (Match& match : matches)
    filters.push_back(hold ? cluster_.hold(std::move(match)) : cluster_.drop(std::move(match)));
  later([this, filters, hold] {
    cluster_.world().trace("FAULT", "an obstruction ends");
    for (const size_t filter : filters) cluster_.network().remove_filter(filter);
    if (hold) cluster_.network().release_held();
  });
}

void Faults::isolate() {
  const Node& node = any_node();
  trace("isolate", node);
  obstruct(between(random_, node.loops, loops_except(cluster_, &node)));
}

void Faults::split() {
  std::vector<Host*> side;
  std::vector<Host*> other;
  for (const Node& node : cluster_.nodes()) {
    const bool away = random_.chance(0.4);
    if (away) trace("split off", node);
    add_loops(away ? side : other, node);
  }
  if (!side.empty() && !other.empty()) obstruct(between(random_, side, other));
}

void Faults::cut_one_link() {
  const Node& one = any_node();
  const Node& other = any_node();
  trace("cut the link between", one);
  trace("and", other);
  if (&one != &other) obstruct(between(random_, one.loops, other.loops));
}

void Faults::cut_off_engine() {
  if (std::exchange(engine_cut_off_, true)) return;
  Host& engine = cluster_.engine(random_.below(cluster_.options().engines)).host();
  cluster_.world().trace("FAULT", "cut off ", engine.name());
  cluster_.network().isolate({&engine});
  later([this, &engine, start = cluster_.evidence().tick(), nodes = cluster_.nodes().size()] {
    // A node that was added meanwhile could reach it.
    if (cluster_.nodes().size() == nodes) {
      cluster_.evidence().history.cut_off({start, cluster_.evidence().tick(), engine.name()});
    }
    cluster_.network().heal();
    engine_cut_off_ = false;
  });
}

void Faults::lose_one_type() {
  const std::vector<Host*> everyone = loops_except(cluster_, nullptr);
  Match match{.from = everyone, .to = everyone};
  const std::vector<uint8_t>& types = cluster_.watcher().types_seen();
  if (types.empty()) return;
  match.types = {pick(random_, types)};
  const Node& node = any_node();
  if (random_.chance(0.5)) (random_.chance(0.5) ? match.from : match.to) = node.loops;
  cluster_.world().trace("FAULT", "obstruct messages of type ", int{match.types[0]});
  obstruct({std::move(match)});
}

void Faults::degrade_network() {
  cluster_.world().trace("FAULT", "the network degrades");
  NetworkOptions& options = cluster_.network().options;
  const auto any_rate = [&] { return one_of(random_, {0.0, 0.01, 0.05, 0.2}); };
  options.loss = any_rate();
  options.duplication = any_rate();
  options.lateness = any_rate();
  options.max_lateness = any_scale(random_, 1ms, 2s);
  options.spurious_hints = any_rate() / 10;
  options.missing_hints = 4 * any_rate();
  // This one lasts for several of the others.
  const auto end = [&options] {
    options.loss = options.duplication = options.lateness = options.spurious_hints = options.missing_hints =
        0;
  };
  later([this, end] { healed_ ? end() : later(end); });
}

}  // namespace metalog::sim
