// The faults of a random run. Each begins now and ends by itself, and they overlap freely.
#pragma once

#include "sim/cluster/cluster.h"
#include "sim/random_run/damage.h"
#include "sim/random_run/draw.h"

namespace metalog::sim {

class Faults {
 public:
  // With `beyond_f`, any number of a shard's replicas may lose their data.
  Faults(SimCluster& cluster, uint64_t seed, bool beyond_f);

  void inject();
  // Ends them all, and boots whatever is down.
  void heal();
  const DamageBudget& damage() const { return budget_; }

 private:
  using Fault = void (Faults::*)();

  // Processes and machines.
  void crash();
  void power_loss();
  void die_amid_disk_work();
  void power_cut();
  void stop();
  void pause();
  void slow_down();
  void skew_clocks();
  void disconnect_client();

  // The network.
  void isolate();
  void split();
  void cut_one_link();
  void leave_only_the_leader();
  void cut_off_engine();
  void lose_one_type();
  void degrade_network();
  void strand_entries();
  void haunt_next_boot();
  void make_types_flaky();

  // Disks.
  void slow_disk();
  void fail_sync();
  void fill_disk();
  void wipe();
  void roll_back();
  void flip_bits();
  void lose_file();
  void lose_newest_entries();
  void fail_reads();
  void interrupt_reads();

  // Tag pages.
  void garble_pages();
  void mix_up_pages();
  void lose_pages_on_the_way();

  std::vector<Node*> some_storage_nodes();
  Node& any_node();
  Node& any_node_with_disk();
  // `is_silent`: the node may not notice.
  Node* node_to_damage(bool is_silent = true);
  void lose_entries_at_a_cut(const std::map<Host*, Folder>& disks, MetaIndex since, Time give_up_at);
  void trace(const char* fault, const Node& node);
  void boot_later(const Node& node);
  void obstruct(std::vector<Match> matches);
  void later(std::function<void()> undo) {
    after(any_scale(random_, longest_ / 64, longest_), std::move(undo));
  }
  // Healing runs it at once.
  void after(Duration delay, std::function<void()> undo);
  void keep_house();

  SimCluster& cluster_;
  Random random_;
  const bool beyond_f_;
  const Duration longest_;
  Mix<Fault> mix_;
  Mix<Role> roles_;
  DamageBudget budget_;
  std::map<Address, DamageBudget::Backup> backups_;
  std::map<uint64_t, std::function<void()>> undos_;
  uint64_t begun_ = 0;
  bool engine_cut_off_ = false;
  bool healed_ = false;
};

}  // namespace metalog::sim
