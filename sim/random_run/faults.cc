#include "sim/random_run/faults.h"

namespace metalog::sim {

Faults::Faults(SimCluster& cluster, uint64_t seed, bool beyond_f)
    : cluster_(cluster),
      random_(seed),
      beyond_f_(beyond_f),
      longest_(one_of<Duration>(random_, {100ms, 500ms, 500ms, 2s})),
      budget_(cluster) {
  const uint64_t damage = beyond_f ? 20 : 4;
  const std::initializer_list<std::pair<Fault, uint64_t>> faults{
      {&Faults::crash, 6},
      {&Faults::power_loss, 6},
      {&Faults::die_amid_disk_work, 8},
      {&Faults::power_cut, 1},
      {&Faults::stop, 2},
      {&Faults::pause, 6},
      {&Faults::slow_down, 3},
      {&Faults::skew_clocks, 2},
      {&Faults::disconnect_client, 2},
      {&Faults::isolate, 5},
      {&Faults::split, 3},
      {&Faults::cut_one_link, 4},
      {&Faults::leave_only_the_leader, 3},
      {&Faults::cut_off_engine, 2},
      {&Faults::lose_one_type, 6},
      {&Faults::degrade_network, 4},
      {&Faults::strand_entries, 5},
      {&Faults::haunt_next_boot, 5},
      {&Faults::make_types_flaky, 4},
      {&Faults::slow_disk, 3},
      {&Faults::fail_sync, 3},
      {&Faults::fill_disk, 2},
      {&Faults::wipe, damage},
      {&Faults::roll_back, damage},
      {&Faults::flip_bits, damage},
      {&Faults::lose_file, damage / 2},
      {&Faults::lose_newest_entries, beyond_f ? 0 : 4},
      {&Faults::fail_reads, 1},
      {&Faults::interrupt_reads, 2}};
  while (mix_.empty()) {
    for (const auto& [fault, weight] : faults) mix_.maybe_add(random_, fault, weight);
  }
  if (cluster.options().pages.are_enabled()) {
    for (const Fault fault : {&Faults::garble_pages, &Faults::mix_up_pages, &Faults::lose_pages_on_the_way})
      mix_.maybe_add(random_, fault, 4);
  }
  roles_.add(Role::kStorage, one_of<uint64_t>(random_, {2, 8}));
  roles_.add(Role::kSequencer, one_of<uint64_t>(random_, {1, 3, 8}));
  roles_.add(Role::kEngine, 1);
  roles_.add(Role::kRelay, cluster.options().relays);
  keep_house();
}

void Faults::inject() {
  if (!healed_) (this->*mix_.draw(random_))();
}

void Faults::heal() {
  cluster_.world().trace("FAULT", "all faults end");
  healed_ = true;
  for (const auto& [number, undo] : std::exchange(undos_, {})) undo();
  // A host whose fuse has just blown is still up.
  cluster_.run_for(1us);
  for (const Node& node : cluster_.nodes()) {
    node.each([](Host* loop) {
      if (!loop->halt_reason()) loop->boot();
    });
  }
}

void Faults::keep_house() {
  if (healed_) return;
  budget_.review();
  std::ignore = any_node().host().health();  // A node must be able to describe itself in any state.
  if (random_.chance(0.3)) {
    any_node_with_disk().each([&](Host* loop) { backups_[loop->address()] = budget_.back_up(*loop); });
  }
  cluster_.world().scheduler().after(50ms, [this] { keep_house(); });
}

void Faults::after(Duration delay, std::function<void()> undo) {
  if (healed_) return undo();
  undos_[++begun_] = std::move(undo);
  cluster_.world().scheduler().after(delay, [this, number = begun_] {
    if (const auto due = undos_.extract(number)) due.mapped()();
  });
}

Node& Faults::any_node() {
  const Role role = roles_.draw(random_);
  Node* leader = role == Role::kSequencer && random_.chance(0.4) ? cluster_.leader() : nullptr;
  return leader != nullptr ? *leader : *pick(random_, cluster_.nodes(role));
}

Node& Faults::any_node_with_disk() {
  while (true) {
    Node& node = any_node();
    if (node.role() == Role::kSequencer || node.role() == Role::kStorage) return node;
  }
}

void Faults::trace(const char* fault, const Node& node) {
  cluster_.world().trace("FAULT", fault, " ", node.member.name);
}

void Faults::boot_later(const Node& node) {
  later([&node] {
    node.each([](Host* loop) {
      if (!loop->halt_reason()) loop->boot();
    });
  });
}

void Faults::crash() {
  const Node& node = any_node();
  trace("crash", node);
  node.crash();
  boot_later(node);
}

void Faults::power_loss() {
  const Node& node = any_node();
  trace("power loss", node);
  node.power_loss();
  boot_later(node);
}

void Faults::die_amid_disk_work() {
  const Node& node = any_node_with_disk();
  trace("fuse set on", node);
  Host& host = *pick(random_, node.loops);
  const bool at_boot = random_.chance(0.2) && !host.halt_reason();
  if (at_boot) host.crash();
  host.end_after_disk_changes(any_scale(random_, 1, 30) - 1,
                              random_.chance(0.7) ? Ending::kPowerLoss : Ending::kCrash);
  if (at_boot) host.boot();
  later([this, &node, &host] {
    host.disk().set_fuse(std::nullopt);
    boot_later(node);
  });
}

void Faults::power_cut() {
  const double share = one_of(random_, {0.6, 1.0});
  for (const Node& node : cluster_.nodes()) {
    if (!random_.chance(share)) continue;
    trace("power cut", node);
    node.power_loss();
    boot_later(node);
  }
}

void Faults::stop() {
  const Node& node = any_node();
  trace("stop", node);
  node.each([](Host* loop) { loop->stop(200ms); });
  later([this, &node] {
    node.crash();
    boot_later(node);
  });
}

void Faults::pause() {
  const Node& node = any_node();
  trace("pause", node);
  node.pause();
  later([this, &node] {
    trace("resume", node);
    node.resume();
  });
}

void Faults::slow_down() {
  const Node& node = any_node();
  trace("slow", node);
  const Duration delay = any_scale(random_, 500us, 100ms);
  node.each([&](Host* loop) { loop->options.max_turn_delay = delay; });
  later([&node] {
    node.each([](Host* loop) { loop->options.max_turn_delay = HostOptions().max_turn_delay; });
  });
}

void Faults::skew_clocks() {
  const Node& node = any_node();
  trace("clock skew", node);
  if (node.member.role == Role::kSequencer) cluster_.evidence().sequencers_keep_time = false;
  const double rate = one_of(random_, {0.1, 0.5, 1.0, 2.0, 10.0});
  const Duration jump = random_.chance(0.5) ? any_scale(random_, 1ms, 100s) : 0s;
  const std::chrono::milliseconds wall_jump(one_of<int64_t>(random_, {-3'600'000, -50, 0, 3'600'000}));
  node.each([&](Host* loop) {
    loop->set_clock_rate(rate);
    loop->jump_clock(jump);
    loop->jump_wall_clock(wall_jump);
  });
  later([&node] { node.each([](Host* loop) { loop->set_clock_rate(1); }); });
}

void Faults::disconnect_client() { cluster_.engine(random_.below(cluster_.options().engines)).disconnect(); }

}  // namespace metalog::sim
