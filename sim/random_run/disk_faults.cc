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

Node* Faults::node_to_damage() {
  Node& node = any_node_with_disk();
  return (beyond_f_ && node.role() == Role::kStorage) || budget_.allows(node) ? &node : nullptr;
}

void Faults::wipe() {
  const Node* node = node_to_damage();
  if (node == nullptr) return;
  trace("wipe", *node);
  node->crash();
  node->each([&](Host* loop) { budget_.restore(*loop, {}); });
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
