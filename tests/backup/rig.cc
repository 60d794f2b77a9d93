#include "backup/rig.h"

#include "server/backup/restore.h"

namespace metalog::sim {
namespace {

// A machine with a copy of the folder, in a world of its own.
struct Workshop {
  explicit Workshop(const SimCluster& cluster, ClusterId id, const Folder& folder)
      : world(cluster.options().seed, id) {
    shelf.disk().restore(folder);
  }

  World world;
  Host& shelf = world.add_host("shelf", make_address(Role::kEngine, 1));
};

}  // namespace

std::vector<Member> members_of(SimCluster& cluster) {
  std::vector<Member> members;
  for (const Node& node : cluster.nodes()) {
    if (node.role() != Role::kEngine) members.push_back(node.member);
  }
  return members;
}

SequencerOptions sequencer_options_of(SimCluster& cluster) {
  return {.members = members_of(cluster), .shards = cluster.options().shards, .f = cluster.options().f};
}

Rig::Rig(const ClusterOptions& cluster_options) : cluster(cluster_options) {
  CHECK(cluster.settle());
  back_up_from(cluster);
}

void Rig::back_up_from(SimCluster& other) {
  const Folder earlier = machine != nullptr ? folder().backup() : Folder();
  source_ = &other;
  const auto make = [this, &other](Env& env) {
    BackupOptions own = options;
    own.seeds = members_of(other);
    own.on_end = [this](Result<BackupSummary> result) { outcome = std::move(result); };
    return make_backup(env, own);
  };
  machine = &other.world().add_host("backup", make_address(Role::kEngine, 1), make, {.fresh_address = true});
  machine->crash();
  folder().restore(earlier);
}

void Rig::start_backup() {
  machine->crash();
  outcome.reset();
  machine->boot();
}

Result<BackupSummary> Rig::await_backup() {
  if (!source_->world().run_until([this] { return outcome || !machine->up(); }, 120s))
    return Failure{"it never ends"};
  machine->crash();
  return outcome.value_or(Failure{machine->halt_reason().value_or("it was ended")});
}

BackupSummary Rig::back_up() {
  start_backup();
  const Result<BackupSummary> summary = await_backup();
  EXPECT_TRUE(summary) << summary.failure().message;
  return summary ? *summary : BackupSummary();
}

Result<backup::Manifest> Rig::manifest() {
  return backup::read_finished(Workshop(cluster, cluster.world().cluster(), folder().backup()).shelf.disk());
}

void Rig::put_file(const std::string& name, Bytes content) {
  World world(1, cluster.world().cluster());
  SimDisk& disk = world.add_host("shelf", make_address(Role::kEngine, 1)).disk();
  disk.restore(folder().backup());
  std::ignore = disk.remove(name);
  ASSERT_TRUE((*disk.open(name, {.create = true}))->write(0, content));
  folder().restore(disk.backup());
}

ClusterOptions Rig::with_same_id(ClusterOptions shape) {
  shape.seed = hash64(encoded(++restores_), cluster.options().seed);
  shape.id = cluster.world().cluster();
  return shape;
}

Status Rig::restore(SimCluster& target, const std::vector<const Node*>& except) {
  drawn_bits_ = hash64(encoded(drawn_bits_), cluster.options().seed);
  complete_metalogs = 0;
  std::vector<const Node*> nodes;
  for (const Node& node : target.nodes()) {
    const bool is_left_out = std::ranges::count(except, &node) > 0;
    if (node.role() <= Role::kStorage || !is_left_out) node.crash();
    if (node.role() <= Role::kStorage && !is_left_out) nodes.push_back(&node);
  }
  if (Status status = join_restore(target, nodes); !status) return status;
  target.run_for(10ms);  // No message of the old history is still on its way when a real restore ends.
  for (const Node& node : target.nodes()) node.boot();
  return {};
}

backup::OldMetalogs Rig::read_old_folders(const backup::Manifest& finished,
                                          const std::vector<const Node*>& nodes) const {
  backup::OldMetalogs old(finished, cluster.options().metalog_file_bytes, machine->wall_clock_ms());
  for (const Node* node : nodes) {
    Workshop reader(cluster, finished.cluster, node->host().disk().backup());
    old.read(reader.shelf.disk(), node->member.address(), true);
  }
  if (add_later_history) add_later_history(old);
  return old;
}

Status Rig::join_restore(SimCluster& target, const std::vector<const Node*>& nodes) {
  const Result<backup::Manifest> finished = manifest();
  if (!finished) return finished.failure();
  CHECK(finished->cluster == target.world().cluster());
  const Result<State> state = restored_state(*finished, sequencer_options_of(target), drawn_bits_);
  if (!state) return state.failure();
  for (const Node* node : nodes) {
    node->crash();
    const backup::OldMetalogs old = read_old_folders(*finished, {node});
    complete_metalogs += old.complete_count();
    for (Host* loop : node->loops) {
      if (Status done = restore_loop(*loop, target.options(), *finished, *state, old.carried_to(*state));
          !done)
        return done;
    }
  }
  return {};
}

Status Rig::restore_loop(Host& loop, const ClusterOptions& shape, const backup::Manifest& finished,
                         const State& state, const wire::Carried& carried) {
  std::optional<Status> ending;
  Workshop workshop(cluster, finished.cluster, folder().backup());
  const RestoreOptions restoring{workshop.shelf.disk(),
                                 finished,
                                 state,
                                 carried,
                                 {.file_bytes = shape.metalog_file_bytes},
                                 {.log = shape.log, .index = shape.index},
                                 nullptr,
                                 [&](Status status) { ending = std::move(status); }};
  Host& host = workshop.world.add_host(loop.name(), loop.address(),
                                       [&](Env& env) { return make_restore(env, restoring); });
  host.disk().options.capacity_bytes = loop.disk().options.capacity_bytes;
  if (!workshop.world.run_until([&] { return ending.has_value(); })) return Failure{"it never ends"};
  // What it has reported as done must be durable.
  host.power_loss();
  if (*ending) loop.disk().restore(host.disk().backup());
  return *ending;
}

void Rig::expect_exact_restore(ClusterOptions shape) {
  shape.retention = {};
  SimCluster restored(with_same_id(shape));
  const Status status = restore(restored);
  ASSERT_TRUE(status) << status.failure().message;
  ASSERT_TRUE(restored.settle()) << restored.unsettled();
  expect_log_of(*manifest(), truth, restored);
}

std::vector<SeqNum> Rig::append(const std::string& tag, size_t count, size_t data_bytes) {
  std::vector<SeqNum> seqs;
  while (seqs.size() < count) {
    const Answer answer =
        source_->engine(0).insist(append_of(tag, text("id", ++ids_), {.data = std::string(data_bytes, 'd')}));
    EXPECT_TRUE(answer.ok()) << answer;
    seqs.push_back(answer.seq);
  }
  return seqs;
}

void Rig::trim(SeqNum before, bool forget) {
  EXPECT_TRUE(source_->engine(0).insist(Trim{before, forget}).ok());
  source_->run_for(500ms);
}

}  // namespace metalog::sim
