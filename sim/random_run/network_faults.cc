#include "server/storage/replica/messages.h"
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
  filters.reserve(matches.size());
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

void Faults::leave_only_the_leader() {
  const Node& node =
      *pick(random_, cluster_.nodes(cluster_.options().relays > 0 ? Role::kRelay : Role::kEngine));
  std::vector<Host*> followers = cluster_.hosts(Role::kSequencer);
  if (const Node* leader = cluster_.leader()) std::erase(followers, &leader->host());
  trace("cut the following sequencers off from", node);
  if (!followers.empty()) obstruct(between(random_, node.loops, followers));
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
  options.duplication = any_rate() * (cluster_.options().network_repeats ? 1 : 0);
  options.lateness = any_rate();
  options.max_lateness = any_scale(random_, 1ms, 2s);
  options.spurious_hints = any_rate() / 10;
  options.missing_hints = 4 * any_rate();

  const auto end = [&options] {
    options.loss = options.duplication = options.lateness = options.spurious_hints = options.missing_hints =
        0;
  };
  after(any_scale(random_, longest_ / 8, 2 * longest_), end);
}

// The node's entries get no second copy, so they will die, but its claims and hints get out.
void Faults::strand_entries() {
  const Node& node = *pick(random_, cluster_.nodes(Role::kStorage));
  trace("strand the entries of", node);
  obstruct({{.types = {storage::Replicate::kType, storage::Pulled::kType}, .from = node.loops}});
  if (random_.chance(0.5)) return;
  after(any_scale(random_, 500us, 10ms), [this, &node] {
    node.power_loss();
    boot_later(node);
  });
}

// What one boot of a node sent, or was sent, arrives in its next boot, for the first time or again.
void Faults::haunt_next_boot() {
  Node& node = any_node();
  trace("haunt", node);
  const std::vector<Host*> others = loops_except(cluster_, &node);
  const Match match =
      random_.chance(0.5) ? Match{.from = node.loops, .to = others} : Match{.from = others, .to = node.loops};
  const bool hold = random_.chance(0.5) || !cluster_.options().network_repeats;
  const size_t filter = cluster_.filter(match, hold ? Treatment::kHold : Treatment::kEcho);
  after(any_scale(random_, 1ms, 200ms), [this, &node, filter] {
    cluster_.network().remove_filter(filter);
    node.power_loss();
    node.boot();
    after(any_scale(random_, 100us, 200ms), [this] { cluster_.network().release_held(); });
  });
}

// Hints are among them more often than not, since nothing makes up for those.
void Faults::make_types_flaky() {
  const std::vector<Host*> everyone = loops_except(cluster_, nullptr);
  Match match{{one_of(random_, {wire::HintsUp::kType, wire::HintsDown::kType, wire::Update::kType})},
              everyone,
              everyone};
  for (const uint8_t type : cluster_.watcher().types_seen()) {
    if (random_.chance(0.15)) match.types.push_back(type);
  }
  cluster_.world().trace("FAULT", match.types.size(), " types of message become flaky");
  const size_t filter =
      cluster_.network().add_filter([this, match](const Host& from, const Host& to, const Message& message) {
        return match(from, to, message) && random_.chance(0.5) ? Treatment::kDrop : Treatment::kDeliver;
      });
  after(any_scale(random_, longest_ / 8, 2 * longest_),
        [this, filter] { cluster_.network().remove_filter(filter); });
}

}  // namespace metalog::sim
