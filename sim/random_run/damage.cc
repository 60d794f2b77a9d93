#include "sim/random_run/damage.h"

#include <algorithm>

namespace metalog::sim {

bool DamageBudget::failed(Address loop, const Node& next) const {
  return failed_.contains(loop) || with_loop(loop, 0) == next.member.address();
}

bool DamageBudget::allows(const Node& node, bool is_silent) {
  const State& state = cluster_.state();
  if (state.index() == MetaIndex()) return false;
  review();
  if (reliance_ && (is_silent || node.role() == Role::kSequencer)) return false;
  if (node.role() == Role::kSequencer) {
    const size_t lost = std::ranges::count_if(
        cluster_.hosts(Role::kSequencer), [&](const Host* host) { return failed(host->address(), node); });
    return 2 * lost < cluster_.options().sequencers;
  }
  for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
    const size_t lost = std::ranges::count_if(state.shard(shard).replicas,
                                              [&](Address replica) { return failed(replica, node); });
    if (lost > state.f()) return false;
  }
  return true;
}

bool DamageBudget::begin_relying_on_witnesses() {
  review();
  const auto matters = [](const auto& item) {
    return item.second.is_silent || role_of(item.first) == Role::kSequencer;
  };
  if (reliance_ || cluster_.state().panel().sets.empty() || std::ranges::any_of(failed_, matters))
    return false;
  reliance_ = IncarnationId{};
  return true;
}

void DamageBudget::wipe(Host& host) {
  restore(host, {});
  failed_[host.address()].is_silent = false;
}

void DamageBudget::note_loss(Host& host) {
  failed_[host.address()].targets.clear();
  failed_[host.address()].is_silent = true;
}

void DamageBudget::note_flip(Host& host, Flip flip) {
  if (is_file_of_pages(flip.file)) return;
  note_loss(host);
  failed_[host.address()].flips.push_back(std::move(flip));
}

DamageBudget::Backup DamageBudget::back_up(Host& host) {
  const auto loss = failed_.find(host.address());
  return {host.disk().backup(),
          loss != failed_.end() && (loss->second.tainted || !loss->second.flips.empty())};
}

void DamageBudget::restore(Host& host, const Backup& backup) {
  host.disk().restore(backup.folder);
  failed_[host.address()] = {.tainted = backup.tainted};
}

void DamageBudget::review() {
  if (reliance_ != IncarnationId{} && reliance_ != cluster_.state().incarnations().current())
    reliance_.reset();
  for (auto loss = failed_.begin(); loss != failed_.end();) {
    Host& host = cluster_.host_at(loss->first);
    if (recovered(host, loss->second)) {
      cluster_.world().trace(host.name(), "has made good its loss");
      loss = failed_.erase(loss);
    } else {
      ++loss;
    }
  }
}

std::set<Address> DamageBudget::corrupt_loops() const {
  std::set<Address> loops;
  for (const auto& [loop, loss] : failed_) {
    const Folder& folder = cluster_.host_at(loop).disk().folder();
    const auto remains = [&](const Flip& flip) { return folder.still_has(flip); };
    if (loss.tainted || std::ranges::any_of(loss.flips, remains)) loops.insert(loop);
  }
  return loops;
}

bool DamageBudget::recovered(Host& host, Loss& loss) const {
  const State& state = cluster_.state();
  std::erase_if(loss.flips, [&](const Flip& flip) { return !host.disk().folder().still_has(flip); });
  if (loss.tainted || !loss.flips.empty() || host.disk().options.failing_reads > 0) return false;
  if (!cluster_.watcher().registered(host)) return false;
  if (loss.targets.empty()) {
    for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
      loss.targets.push_back(state.shard(shard).ordered.length);
    }
    loss.targets_at = cluster_.world().now();
    return false;
  }
  for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
    if (!state.shard(shard).has_replica(host.address())) continue;
    // Earlier reports may be from before it noticed the damage, and it sends none while no one leads.
    if (!cluster_.watcher().reported_since(host, shard, loss.targets_at)) return false;
    if (!cluster_.watcher().holds(host, shard, loss.targets[shard])) return false;
  }
  return true;
}

}  // namespace metalog::sim
