// A whole cluster of the real roles in a simulated world, with a client beside each engine.
#pragma once

#include <deque>

#include "server/engine/engine.h"
#include "server/sequencer/sequencer.h"
#include "server/storage/storage.h"
#include "sim/cluster/client.h"
#include "sim/cluster/node.h"
#include "sim/cluster/watcher.h"

namespace metalog::sim {

// The sizes are tiny, so that a short run rolls segments, misses caches and compacts.
struct ClusterOptions {
  uint64_t seed = 1;
  std::optional<ClusterId> id;  // Otherwise the seed draws it.
  uint8_t f = 1;
  uint8_t tag_hash_version = kTagHashVersion;
  size_t sequencers = 3;
  size_t storage_nodes = 3;
  uint8_t loops = 1;   // Of each storage node.
  size_t domains = 0;  // Storage node N is in failure domain N modulo this. Zero: in one of its own.
  ShardId shards = 2;
  size_t engines = 2;
  size_t relays = 0;
  bool racks = false;  // Engine N then shares a failure domain with relay N modulo the relays.

  Retention retention;
  Duration id_window{};  // None, so that a trim forgets at once.
  Duration chosen_ids_age = StorageOptions().chosen_ids_age;
  Duration rebuild_after = 60s;
  uint32_t kept_epochs = SequencerOptions().kept_epochs;
  uint32_t kept_erasures = SequencerOptions().kept_erasures;
  Duration erasures_linger{};  // So that short runs compact some.
  bool has_backup = false;     // The test must then run its copiers.
  uint64_t snapshot_every_entries = 100;
  size_t metalog_file_bytes = 64 * kKiB;
  LogOptions log{.segment_bytes = 64 * kKiB, .recent_bytes = 64 * kKiB, .cache_bytes = 4 * kMiB};
  IndexOptions index{.table_postings = 64, .cache_bytes = 256 * kKiB};
  uint64_t id_grace_records = 1000;
  uint64_t cheap_pass_bytes = StorageOptions().cheap_pass_bytes;
  size_t turn_requests = StorageOptions().turn_requests;
  // No pages, so that stories about the disk reach the log.
  storage::PageOptions pages{.memory_bytes = 0, .stripe_bytes = 32 * kKiB};
  size_t engine_memory_bytes = 16 * kMiB;
  bool network_repeats = true;  // If not, engines rely on it, and random faults repeat no message.
  Tuning tuning;
  SoftwareRelease release = this_release();
};

// Empty lists match everything.
struct Match {
  bool operator()(const Host& sender, const Host& receiver, const Message& message) const;

  std::vector<uint8_t> types;
  std::vector<Host*> from;
  std::vector<Host*> to;
};

class SimCluster {
 public:
  // The nodes have booted, but no time has passed.
  explicit SimCluster(const ClusterOptions& options = {});

  const ClusterOptions& options() const { return options_; }
  World& world() { return world_; }
  Network& network() { return world_.network(); }
  Evidence& evidence() { return evidence_; }
  const Watcher& watcher() const { return watcher_; }
  const State& state() const { return watcher_.state(); }

  Client& engine(size_t index) { return clients_[index]; }
  Node& sequencer(size_t index) { return *nodes(Role::kSequencer)[index]; }
  Node& storage(size_t index) { return *nodes(Role::kStorage)[index]; }
  Node& relay(size_t index) { return *nodes(Role::kRelay)[index]; }
  std::deque<Node>& nodes() { return nodes_; }
  std::vector<Node*> nodes(Role role);
  std::vector<Host*> hosts(Role role);
  // Boots a node that the metalog doesn't name yet.
  Node& add_node(Role role);
  // On every node, also those that are added later. Each runs it from its next boot on.
  void install(const SoftwareRelease& release);
  // From their next boots on, all nodes' files name this node, though it is no member.
  void keep_in_files(const Member& member) { only_in_files_.push_back(member); }

  // As of the committed metalog.
  Node* leader();
  Node& node_at(Address loop);
  Host& host_at(Address loop) { return *node_at(loop).loops[loop_of(loop)]; }
  Node& primary(ShardId shard) { return node_at(state().shard(shard).primary); }
  std::vector<Node*> followers(ShardId shard);
  TagKey key_of(Bytes tag) const { return state().hasher(world_.cluster())(tag); }
  ShardId home_of(Bytes tag) const { return state().home_of(key_of(tag)); }
  // A tag of this shard that begins with `stem`.
  std::string tag_on(ShardId shard, Bytes stem = "tag") const;
  // Two request IDs that this cluster's index can't tell apart.
  std::pair<std::string, std::string> ids_with_one_hash();

  void run_for(Duration duration) { world_.run_for(duration); }
  // It is a problem if `done` doesn't come true in time.
  bool run_until(const char* what, const std::function<bool()>& done, Duration limit = 30s);
  // Runs until every member is up to date and every shard has a primary.
  bool settle(Duration limit = 30s);
  // Why it hasn't settled. Empty if it has.
  std::string unsettled();

  // These return a handle for Network::remove_filter.
  size_t filter(Match match, Treatment treatment);
  size_t drop(Match match) { return filter(std::move(match), Treatment::kDrop); }
  size_t hold(Match match) { return filter(std::move(match), Treatment::kHold); }
  void power_cycle_all();
  // A file of some member that has these bytes. Empty if there is none.
  std::string find_on_disks(Bytes bytes);

  // Ends the calls in flight, and returns the breaches in the history and the problems. Empty if none.
  std::string verdict();

 private:
  Member name_member(Role role);
  Node& boot_node(const Member& member);
  ActorFactory factory(const Member& member) const;
  std::vector<Member> configured_members(const Member& reader) const;
  std::string unsettled_shard(ShardId id);

  const ClusterOptions options_;
  World world_;
  Evidence evidence_;
  Watcher watcher_;
  std::array<size_t, kRoles> named_{};
  std::vector<Member> founders_;
  std::vector<Member> only_in_files_;
  SoftwareRelease release_ = options_.release;
  std::deque<Node> nodes_;
  std::deque<Client> clients_;
};

}  // namespace metalog::sim
