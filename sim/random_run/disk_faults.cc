#include "common/wire/panel.h"
#include "server/sequencer/raft/consent.h"
#include "sim/random_run/faults.h"

namespace metalog::sim {

void Faults::slow_disk() {
  const Node& node = any_node_with_disk();
  trace("slow disk", node);
  DiskOptions& options = pick(random_, node.loops)->disk().options;
  options.stall_chance = one_of(random_, {0.1, 1.0});
  options.max_stall = any_scale(random_, 2ms, 500ms);
  later([&options] { options.stall_chance = 0; });
}

void Faults::fail_sync() {
  const Node& node = any_node_with_disk();
  trace("failing sync", node);
  DiskOptions& options = pick(random_, node.loops)->disk().options;
  options.failing_syncs = any_scale(random_, 1, 4);
  later([&options] { options.failing_syncs = 0; });
}

void Faults::fill_disk() {
  const Node& one = any_node_with_disk();
  const bool all_storage = random_.chance(0.3);
  for (const Node& node : cluster_.nodes()) {
    if (all_storage ? node.role() != Role::kStorage : &node != &one) continue;
    trace("full disk", node);
    SimDisk& disk = pick(random_, node.loops)->disk();
    disk.options.capacity_bytes = disk.folder().used_bytes() + any_scale(random_, 1, kMiB) - 1;
    later([&disk] { disk.options.capacity_bytes = DiskOptions().capacity_bytes; });
  }
}

Node* Faults::node_to_damage(bool is_silent) {
  Node& node = any_node_with_disk();
  return (beyond_f_ && node.role() == Role::kStorage) || budget_.allows(node, is_silent) ? &node : nullptr;
}

void Faults::wipe() {
  const Node* node = node_to_damage(false);
  if (node == nullptr) return;
  trace("wipe", *node);
  node->crash();
  node->each([&](Host* loop) { budget_.wipe(*loop); });
  boot_later(*node);
}

void Faults::roll_back() {
  const Node* node = node_to_damage();
  if (node == nullptr || !backups_.contains(node->member.address())) return;
  trace("roll back", *node);
  node->crash();
  node->each([&](Host* loop) { budget_.restore(*loop, backups_[loop->address()]); });
  boot_later(*node);
}

void Faults::flip_bits() {
  const Node* node = node_to_damage();
  if (node == nullptr) return;
  Host& host = *pick(random_, node->loops);
  for (size_t left = any_scale(random_, 1, 8); left > 0; --left) {
    const std::optional<Flip> flip = host.disk().flip_random_bit();
    if (!flip) return;
    cluster_.world().trace("FAULT", "flip ", host.name(), " ", flip->file, " at ", flip->offset);
    budget_.note_flip(host, *flip);
  }
  if (random_.chance(0.5)) return;
  node->crash();
  boot_later(*node);
}

void Faults::lose_file() {
  const Node* node = node_to_damage();
  if (node == nullptr) return;
  Host& host = *pick(random_, node->loops);
  node->crash();
  DamageBudget::Backup rest = budget_.back_up(host);
  if (const std::string name = rest.folder.random_name(random_, ""); !name.empty()) {
    cluster_.world().trace("FAULT", "lose ", host.name(), " ", name);
    rest.folder.remove(name);
    rest.tainted |= name.starts_with("held-");  // Only a read would notice.
    budget_.restore(host, rest);
  }
  boot_later(*node);
}

// From now on no sequencer's disk keeps what it syncs, and just after a cut they all lose power.
void Faults::lose_newest_entries() {
  // The operator of so few excuses nodes that are only late.
  if (cluster_.options().sequencers <= raft::kMostThatNeedConsent || !budget_.begin_relying_on_witnesses())
    return;
  cluster_.world().trace("FAULT", "the sequencers' disks begin to lie");
  std::map<Host*, Folder> disks;
  for (Host* host : cluster_.hosts(Role::kSequencer)) disks[host] = host->disk().backup();
  std::vector<Host*> late;
  const double share = one_of(random_, {0.0, 0.3, 1.0});
  std::ranges::copy_if(cluster_.hosts(Role::kStorage), std::back_inserter(late),
                       [&](const Host* /*any*/) { return random_.chance(share); });
  if (!late.empty()) obstruct({{.types = {wire::Keep::kType}, .to = late}});
  lose_entries_at_a_cut(disks, cluster_.state().index(), cluster_.world().now() + longest_);
}

// A command after the last cut could be lost, and so could more entries than witnesses keep.
void Faults::lose_entries_at_a_cut(const std::map<Host*, Folder>& disks, MetaIndex since, Time give_up_at) {
  const uint64_t most_entries = std::min<uint64_t>(40, cluster_.options().snapshot_every_entries);
  const MetaIndex newest = cluster_.state().index();
  if (healed_ || cluster_.world().now() >= give_up_at || newest > since + most_entries)
    return budget_.stop_relying_on_witnesses();
  const auto is_ahead = [&](const Host* host) {
    return host->up() && host->metric("sequencer_commit_index") > static_cast<double>(newest.value);
  };
  if (newest == since || newest != cluster_.watcher().last_cut() || random_.chance(0.5) ||
      std::ranges::any_of(cluster_.hosts(Role::kSequencer), is_ahead)) {
    return cluster_.world().scheduler().after(any_scale(random_, 50us, 1ms),
                                              [=, this] { lose_entries_at_a_cut(disks, since, give_up_at); });
  }
  const double share = one_of(random_, {0.0, 0.5, 1.0, 1.0});
  for (const Node& node : cluster_.nodes()) {
    if (node.role() != Role::kSequencer && !random_.chance(share)) continue;
    trace(node.role() == Role::kSequencer ? "newest entries lost on" : "power cut", node);
    node.power_loss();
    boot_later(node);
  }
  for (const auto& [host, folder] : disks) host->disk().restore(folder);
  budget_.note_lost_entries();
}

void Faults::fail_reads() {
  const Node* node = node_to_damage();
  if (node == nullptr) return;
  trace("failing reads", *node);
  Host& host = *pick(random_, node->loops);
  host.disk().options.failing_reads = any_scale(random_, 1, 4);
  budget_.note_loss(host);
  later([&host] { host.disk().options.failing_reads = 0; });
}

// No byte is lost, so it may strike any number of replicas.
void Faults::interrupt_reads() {
  const double share = one_of(random_, {0.3, 1.0});
  const Unreadable fault{.name = one_of(random_, {"", "", "segment-", "index", "held-", "drafts"}),
                         .after = any_scale(random_, 1, 40) - 1,
                         .times = one_of<size_t>(random_, {1, 5, SIZE_MAX})};
  const bool restarts = random_.chance(0.6);
  for (const Node* node : cluster_.nodes(Role::kStorage)) {
    if (!random_.chance(share)) continue;
    trace("interrupted reads", *node);
    node->each([&](Host* loop) {
      loop->disk().options.unreadable = fault;
      later([loop] { loop->disk().options.unreadable.reset(); });
    });
    if (!restarts) continue;
    node->crash();
    boot_later(*node);
  }
}

}  // namespace metalog::sim
