#include "sim/random_run/interrupted_moves.h"

#include "server/storage/replica/messages.h"
#include "sim/random_run/lasting_fault.h"

namespace metalog::sim {
namespace {

class InterruptedMoves {
 public:
  InterruptedMoves(SimCluster& cluster, Workload& workload, Random& random)
      : cluster_(cluster), workload_(workload), random_(random) {}

  void run() {
    fill();
    if (!sound() || !cluster_.settle()) return;
    if (random_.chance(0.5)) kill_during_a_rebuild();
    const std::optional<size_t> stall = random_.chance(0.3) ? std::optional(stall_copies()) : std::nullopt;
    lose_nodes();
    begin_moves();
    for (size_t rounds = any_scale(random_, 1, 3); rounds > 0 && sound(); --rounds) {
      interrupt();
      append_to_every_shard(1, 100);
    }
    if (stall) cluster_.network().remove_filter(*stall);
    away_.clear();
    boot_all();
    for (const Member& member : changed_) await(wire::AddCommand{member});
  }

 private:
  bool sound() { return cluster_.evidence().problems().empty(); }
  Client& client() { return cluster_.engine(0); }

  // It is a problem if one gets no final answer.
  void append_to_every_shard(size_t count, size_t size_bytes,
                             wire::HoldChange hold = wire::HoldChange::kNone) {
    const std::string stem = text("moved", ++stems_);
    for (size_t i = 0; i < count * cluster_.options().shards && sound(); ++i) {
      Append append = append_of(cluster_.tag_on(i % cluster_.options().shards, stem), text(i),
                                {.data = std::string(size_bytes, 'm'), .hold = hold});
      append.since = cluster_.state().trims().before;
      client().insist(append, wire::ErrorCode::kTrimmed);
    }
  }

  // The copy of a trimmed log has more steps, since markers and a held file come first.
  void fill() {
    append_to_every_shard(random_.below(3), 2000, wire::HoldChange::kHold);
    append_to_every_shard(4, cluster_.options().log.segment_bytes / 8);
    const bool trims = random_.chance(0.7);
    if (trims) client().insist(Trim{cluster_.state().tail() + 1});
    append_to_every_shard(4 + cluster_.options().id_grace_records / cluster_.options().shards, 2000);
    // An idle replica may take that long to copy its held records forward, and then to free its log.
    if (trims) cluster_.run_for(one_of<Duration>(random_, {100ms, 3s, 18s}));
  }

  // A long log takes longer to copy, or to read back, than any caller waits.
  size_t stall_copies() {
    cluster_.world().trace("FAULT", "copies to new replicas never end");
    return cluster_.network().add_filter(
        [before = cluster_.state()](const Host& /*from*/, const Host& to, const Message& message) {
          const auto is_for_new = [&](const auto& reply) {
            return reply && !before.shard(reply->shard).has_replica(to.address());
          };
          return is_for_new(message.as<storage::Pulled>()) || is_for_new(message.as<storage::Verified>())
                     ? Treatment::kDrop
                     : Treatment::kDeliver;
        });
  }

  Member any_member() {
    std::vector<Member> members = cluster_.state().members();
    std::erase_if(members, [](const Member& member) { return member.role != Role::kStorage; });
    return pick(random_, members);
  }

  // Equal nodes begin their copies together, so one fault meets them all at the same step.
  void kill_during_a_rebuild() {
    if (count_spare_replicas(cluster_.state()) == 0 || cluster_.options().rebuild_after > 1s) return;
    const Node& lost = cluster_.node_at(any_member().address());
    const auto type = one_of(random_, {storage::Pulled::kType, storage::PulledHeld::kType});
    const size_t changes = random_.below(32);
    cluster_.world().trace("FAULT", "power loss of ", lost.member.name, ", and the others end ", changes,
                           " changes into their copies");
    lost.power_loss();
    away_.insert(lost.member.name);
    std::set<Address> copying;
    const size_t trap =
        cluster_.network().add_filter([&](const Host& /*from*/, const Host& to, const Message& message) {
          if (message.type == type && has_newcomers() && copying.insert(to.address()).second)
            cluster_.host_at(to.address()).end_after_disk_changes(changes, any_ending());
          return Treatment::kDeliver;
        });
    cluster_.run_for(3s);
    cluster_.network().remove_filter(trap);
    kill_all();
    for (Host* host : cluster_.hosts(Role::kStorage)) host->disk().set_fuse(std::nullopt);
    boot_all();
    append_to_every_shard(1, 100);
    away_.clear();
    boot_all();
    cluster_.settle();
  }

  void lose_nodes() {
    for (size_t left = random_.below(count_spare_replicas(cluster_.state()) + 1); left > 0; --left) {
      const Node& node = cluster_.node_at(any_member().address());
      const bool is_wiped = random_.chance(0.3);
      cluster_.world().trace("FAULT", is_wiped ? "wipe " : "lasting power loss of ", node.member.name);
      is_wiped ? node.wipe() : node.power_loss();
      if (!is_wiped) away_.insert(node.member.name);
    }
    append_to_every_shard(random_.below(3), 2000);
    boot_all();
  }

  // With neither a new node nor a drain, the lost nodes' replicas may still be rebuilt.
  void begin_moves() {
    if (random_.chance(0.4)) client().insist(wire::DrainCommand{changed_.emplace_back(any_member()).name});
    const bool adds_domains = random_.chance(0.8);
    for (size_t left = one_of<size_t>(random_, {0, 0, 1, 2, 2}); left > 0; --left) {
      Member& fresh = changed_.emplace_back(cluster_.add_node(Role::kStorage).member);
      if (adds_domains) fresh.domain = fresh.name;
      client().insist(wire::AddCommand{fresh});
    }
    std::ignore = cluster_.world().run_until([this] { return has_newcomers(); }, 1500ms);
  }

  bool has_newcomers() const {
    for (ShardId shard = 0; shard < cluster_.state().shard_count(); ++shard) {
      if (!cluster_.state().shard(shard).newcomers.empty()) return true;
    }
    return false;
  }

  void interrupt() {
    const std::vector<Host*> hosts = cluster_.hosts(Role::kStorage);
    for (size_t strike = 0, strikes = any_scale(random_, 1, 3); strike < strikes; ++strike) {
      const auto fault = random_.chance(0.7) ? &InterruptedMoves::set_fuses : &InterruptedMoves::fill_disks;
      (this->*fault)(hosts);
      boot_all();  // So each strike but the first meets the boots.
      const Duration period = any_scale(random_, 5ms, 500ms);
      workload_.start(random_.below(8), period);
      cluster_.run_for(period);
      kill_all();
      for (Host* host : hosts) host->disk().set_fuse(std::nullopt);
    }
    for (Host* host : hosts) host->disk().options.capacity_bytes = DiskOptions().capacity_bytes;
    boot_all();
  }

  void set_fuses(const std::vector<Host*>& hosts) {
    const size_t changes = random_.below(one_of(random_, {16, 64}));
    const auto spread = one_of<size_t>(random_, {1, 8});
    cluster_.world().trace("FAULT", "all storage nodes end after about ", changes, " changes to their disks");
    for (Host* host : hosts) host->end_after_disk_changes(changes + random_.below(spread), any_ending());
  }

  void fill_disks(const std::vector<Host*>& hosts) {
    cluster_.world().trace("FAULT", "all storage disks are nearly full");
    for (Host* host : hosts) {
      SimDisk& disk = host->disk();
      disk.options.capacity_bytes = disk.folder().used_bytes() + any_scale(random_, 256, kMiB) - 256;
    }
  }

  Ending any_ending() { return one_of(random_, {Ending::kCrash, Ending::kPowerLoss}); }

  void kill_all() {
    const bool only_storage = random_.chance(0.6);
    cluster_.world().trace("FAULT", only_storage ? "all storage nodes end" : "all nodes end");
    for (const Node& node : cluster_.nodes()) {
      if (!only_storage || node.role() == Role::kStorage)
        node.each([ending = any_ending()](Host* loop) { loop->end(ending); });
    }
    cluster_.run_for(1ms);
  }

  void boot_all() {
    for (const Node& node : cluster_.nodes()) {
      for (const Host* loop : node.loops) {
        if (loop->halt_reason()) cluster_.evidence().problem(loop->name(), " halted: ", *loop->halt_reason());
      }
      if (!away_.contains(node.member.name)) node.boot();
    }
  }

  void await(const wire::Command& command) {
    for (const Time deadline = cluster_.world().now() + 30s; sound(); cluster_.run_for(50ms)) {
      const Answer answer = client().insist(command);
      const auto progress = decode<wire::Completion>(answer.text);
      if (answer.ok() && progress && progress->done) return;
      if (cluster_.world().now() > deadline)
        cluster_.evidence().problem(Request(command),
                                    " still waits for: ", progress ? progress->waiting_for : answer.text);
    }
  }

  SimCluster& cluster_;
  Workload& workload_;
  Random& random_;
  std::set<std::string> away_;
  std::vector<Member> changed_;  // Those that were added or drained.
  size_t stems_ = 0;
};

}  // namespace

void shape_for_moves(ClusterOptions& options, Random& random) {
  if (random.chance(0.3)) options.domains = 1;
  if (random.chance(0.3)) return;
  options.storage_nodes = full_replica_count(options.f) + 1;
  options.shards = 4 + random.below(5);
  options.rebuild_after = 1s;
}

void interrupt_moves(SimCluster& cluster, Workload& workload, Random& random) {
  if (cluster.settle()) InterruptedMoves(cluster, workload, random).run();
}

}  // namespace metalog::sim
