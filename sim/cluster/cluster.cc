#include "sim/cluster/cluster.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "checker/history/checker.h"
#include "server/relay/relay.h"
#include "server/storage/replica/entry.h"
#include "sim/cluster/describe.h"

namespace metalog::sim {
namespace {

template <class List, class Item>
bool empty_or_has(const List& list, const Item& item) {
  return list.empty() || std::find(list.begin(), list.end(), item) != list.end();
}

}  // namespace

bool Match::operator()(const Host& sender, const Host& receiver, const Message& message) const {
  return empty_or_has(types, message.type) && empty_or_has(from, &sender) && empty_or_has(to, &receiver);
}

SimCluster::SimCluster(const ClusterOptions& options)
    : options_(options), world_(options.seed, options.id), evidence_(world_), watcher_(world_, evidence_) {
  world_.describe_message = [this](const Message& message) { return describe_message(world_, message); };
  network().options.needs_introductions = true;
  if (options.retention.age > 0s || options.retention.size_bytes > 0) watcher_.record_trims();
  for (size_t i = 0; i < options.sequencers; ++i) founders_.push_back(name_member(Role::kSequencer));
  for (size_t i = 0; i < options.storage_nodes; ++i) founders_.push_back(name_member(Role::kStorage));
  for (size_t i = 0; i < options.relays; ++i) founders_.push_back(name_member(Role::kRelay));
  for (const Member& member : founders_) boot_node(member);
  for (size_t i = 0; i < options.engines; ++i) {
    clients_.emplace_back(world_, evidence_, state(), add_node(Role::kEngine).host());
  }
}

Member SimCluster::name_member(Role role) {
  constexpr std::array kStems{"", "seq", "store", "engine", "relay"};
  const auto kind = static_cast<size_t>(role);
  const std::string name = text(kStems[kind], named_[kind]++);
  const bool racked = options_.racks && role == Role::kEngine;
  std::string domain = racked ? text("relay", (named_[kind] - 1) % options_.relays) : name;
  if (role == Role::kStorage && options_.domains > 0)
    domain = text("domain", (named_[kind] - 1) % options_.domains);
  return {name, role, name + ":1", domain, role == Role::kStorage ? options_.loops : uint8_t{1}};
}

Node& SimCluster::add_node(Role role) { return boot_node(name_member(role)); }

void SimCluster::install(const SoftwareRelease& release) {
  release_ = release;
  for (const Node& node : nodes_) node.install(release);
}

Node& SimCluster::boot_node(const Member& member) {
  Node& node = nodes_.emplace_back(Node{member, {}});
  for (uint8_t loop = 0; loop < member.loops; ++loop) {
    const std::string name = member.loops == 1 ? member.name : text(member.name, ".", int{loop});
    node.loops.push_back(&world_.add_host(
        name, member.address(loop), factory(member),
        {.tuning = options_.tuning, .release = release_, .fresh_address = member.role == Role::kEngine}));
  }
  return node;
}

// The configuration file follows the metalog, as a careful operator's would.
std::vector<Member> SimCluster::configured_members(const Member& reader) const {
  std::vector<Member> members = state().index() == MetaIndex() ? founders_ : state().members();
  members.insert(members.end(), only_in_files_.begin(), only_in_files_.end());
  if (reader.role != Role::kEngine && std::ranges::count(members, reader) == 0) members.push_back(reader);
  return members;
}

ActorFactory SimCluster::factory(const Member& member) const {
  return [this, member](Env& env) {
    const std::vector<Member> members = configured_members(member);
    switch (member.role) {
      case Role::kSequencer:
        return make_sequencer(env, {.members = members,
                                    .shards = options_.shards,
                                    .f = options_.f,
                                    .tag_hash_version = options_.tag_hash_version,
                                    .policy = {options_.retention, options_.rebuild_after},
                                    .id_window = options_.id_window,
                                    .kept_epochs = options_.kept_epochs,
                                    .kept_erasures = options_.kept_erasures,
                                    .erasures_linger = options_.erasures_linger,
                                    .has_backup = options_.has_backup,
                                    .snapshot_every_entries = options_.snapshot_every_entries,
                                    .file_bytes = options_.metalog_file_bytes});
      case Role::kStorage:
        return make_storage(env, {.seeds = members,
                                  .log = options_.log,
                                  .index = options_.index,
                                  .pages = options_.pages,
                                  .id_grace_records = options_.id_grace_records,
                                  .cheap_pass_bytes = options_.cheap_pass_bytes,
                                  .chosen_ids_age = options_.chosen_ids_age,
                                  .turn_requests = options_.turn_requests,
                                  .checks_short_paths = true});
      case Role::kRelay:
        return make_relay(env, {.seeds = members});
      default:
        return make_engine(env,
                           {.seeds = members,
                            .self = member,
                            .rack = {std::stoul(member.name.substr(member.name.find_first_of("0123456789"))),
                                     options_.engines},
                            .memory_bytes = options_.engine_memory_bytes,
                            .network_repeats = options_.network_repeats});
    }
  };
}

std::vector<Node*> SimCluster::nodes(Role role) {
  std::vector<Node*> found;
  for (Node& node : nodes_) {
    if (node.role() == role) found.push_back(&node);
  }
  return found;
}

std::vector<Host*> SimCluster::hosts(Role role) {
  std::vector<Host*> found;
  for (const Node* node : nodes(role)) found.insert(found.end(), node->loops.begin(), node->loops.end());
  return found;
}

Node* SimCluster::leader() {
  Node* found = nullptr;
  for (Node* node : nodes(Role::kSequencer)) {
    if (node->host().metric("sequencer_leader") == 1 && (found == nullptr || found->host().paused()))
      found = node;
  }
  return found;
}

Node& SimCluster::node_at(Address loop) {
  const auto found =
      std::ranges::find(nodes_, with_loop(loop, 0), [](const Node& node) { return node.host().address(); });
  CHECK(found != nodes_.end());
  return *found;
}

std::vector<Node*> SimCluster::followers(ShardId shard) {
  std::vector<Node*> found;
  for (const Address replica : state().shard(shard).replicas) {
    if (replica != state().shard(shard).primary) found.push_back(&node_at(replica));
  }
  return found;
}

std::string SimCluster::tag_on(ShardId shard, Bytes stem) const {
  for (size_t number = 0;; ++number) {
    std::string tag = text(stem, "/", number);
    if (home_of(tag) == shard) return tag;
  }
}

std::pair<std::string, std::string> SimCluster::ids_with_one_hash() {
  boost::unordered_flat_map<uint32_t, size_t> seen;
  const auto id = [](size_t number) { return "id-" + std::to_string(number); };
  for (size_t number = 0;; ++number) {
    const auto [first, is_new] = seen.emplace(storage::id_hash(world_.cluster(), id(number)), number);
    if (!is_new) return {id(first->second), id(number)};
  }
}

bool SimCluster::run_until(const char* what, const std::function<bool()>& done, Duration limit) {
  if (world_.run_until(done, limit)) return true;
  evidence_.problem("waited in vain for ", what);
  return false;
}

bool SimCluster::settle(Duration limit) {
  for (const Time end = world_.now() + limit; !unsettled().empty(); run_for(5ms)) {
    if (world_.now() < end) continue;
    evidence_.problem("the cluster doesn't settle: ", unsettled());
    return false;
  }
  return true;
}

std::string SimCluster::unsettled() {
  if (state().index() == MetaIndex()) return "it isn't founded";
  if (leader() == nullptr) return "no sequencer leads";
  for (const Member& member : state().members()) {
    for (Host* loop : node_at(member.address()).loops) {
      if (loop->halt_reason()) return text(loop->name(), " has halted: ", *loop->halt_reason());
      if (member.role != Role::kRelay && !watcher_.registered(*loop))
        return text(loop->name(), " isn't registered");
      if (const Health health = loop->health(); !health.problem.empty())
        return text(loop->name(), ": ", health.problem);
    }
  }
  for (ShardId shard = 0; shard < state().shard_count(); ++shard) {
    if (std::string why = unsettled_shard(shard); !why.empty()) return text("shard ", shard, ": ", why);
  }
  return "";
}

std::string SimCluster::find_on_disks(Bytes bytes) {
  for (const Member& member : state().members()) {
    for (Host* loop : node_at(member.address()).loops) {
      const std::string name = loop->disk().folder().file_with(bytes);
      if (!name.empty()) return text(loop->name(), "'s ", name);
    }
  }
  return "";
}

std::string SimCluster::unsettled_shard(ShardId id) {
  const ShardState& shard = state().shard(id);
  if (shard.epoch == Epoch() || shard.primary_boot != state().boot_of(shard.primary))
    return "it has no primary";
  for (const Address replica : shard.replicas) {
    Host& host = host_at(replica);
    if (!watcher_.holds(host, id, shard.ordered.length)) return text(host.name(), " is behind or damaged");
    if (watcher_.report(host, id)->epoch != shard.epoch) return text(host.name(), " is in an old epoch");
  }
  return "";
}

size_t SimCluster::filter(Match match, Treatment treatment) {
  return network().add_filter(
      [match = std::move(match), treatment](const Host& from, const Host& to, const Message& message) {
        return match(from, to, message) ? treatment : Treatment::kDeliver;
      });
}

void SimCluster::power_cycle_all() {
  for (const Node& node : nodes_) node.power_loss();
  run_for(1ms);
  for (const Node& node : nodes_) node.boot();
}

std::string SimCluster::verdict() {
  for (Client& client : clients_) client.disconnect();
  std::string report;
  const Duration id_window = evidence_.sequencers_keep_time ? options_.id_window : 0s;
  const history::Source source{"history", evidence_.history.text()};
  const auto checked = history::check({&source, 1}, {.id_window = static_cast<uint64_t>(id_window / 1ns)});
  if (!checked) report += text("the history is malformed: ", checked.failure().message, "\n");
  if (checked && !checked->ok()) report += history::describe(*checked);
  for (const std::string& problem : evidence_.problems()) report += problem + "\n";
  return report;
}

}  // namespace metalog::sim
