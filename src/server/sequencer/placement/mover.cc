#include "server/sequencer/placement/mover.h"

#include <algorithm>

namespace metalog {
namespace {

// A loop paces its copies together, and its peers read shared blocks once for all of them.
constexpr int kMaxCopiesPerLoop = 32;
constexpr Duration kSteady = 500ms;
static_assert(kSteady > 2 * wire::kRoomInterval,
              "a new leader hears a loop's room before it gives it replicas");
constexpr Duration kLongestFullCopy = 5s;
// A copy runs at several times its shard's rate, so all at once would overload the nodes at either end. But
// shards share blocks, so each round reads the sources' whole logs.
constexpr size_t kRoundsToMoveAll = 4;
// Each begins an epoch, so its shard's pending appends are sent again.
constexpr size_t kMostRemovalsAtOnce = 8;

std::vector<Address> without(std::vector<Address> replicas, Address replica) {
  std::erase(replicas, replica);
  return replicas;
}

}  // namespace

Mover::Mover(const AwakeClock& clock, const State& tip, const Progress& progress)
    : clock_(clock), tip_(tip), progress_(progress), placement_(tip.members(), tip.policy().pins) {
  for (ShardId shard = 0; shard < tip.shard_count(); ++shard) {
    for (const Address replica : tip.shard(shard).replicas) {
      placement_.add(replica, weight_of(shard));
      if (!progress.grade(shard, replica).is_healthy()) ++copying_[with_loop(replica, 0)];
    }
  }
}

entry::ShardChanges Mover::plan(const Failover& failover, Readings& readings) {
  entry::ShardChanges entry = removals(failover, readings);
  if (!entry.changes.empty()) return entry;
  size_t filling = 0;
  for (ShardId shard = 0; shard < tip_.shard_count(); ++shard) filling += is_filling(shard) ? 1 : 0;
  bool calm = progress_.replica_weights().are_measured();
  for (ShardId shard = 0; shard < tip_.shard_count(); ++shard) {
    if (whole(shard)) continue;
    calm &= !holds_up_balance(shard);
    const size_t wanted = wanted_count(shard);
    const bool begins = !is_filling(shard);
    // A repair can't wait, but a drain can.
    if (begins && filling >= shards_in_a_round() && count_spread(shard, healthy(shard)) >= wanted) continue;
    const Address replica = replacement(shard, open_nodes(kSteady));
    if (replica == Address{}) continue;
    filling += begins ? 1 : 0;
    begin_copy(shard, replica);
    entry.changes.push_back(addition(shard, {&replica, 1}));
  }
  return calm && entry.changes.empty() ? moves_for_balance(open_nodes(kSteady)) : entry;
}

bool Mover::holds_up_balance(ShardId shard) const {
  if (whole(shard)) return false;
  const std::span<const Address> replicas = tip_.shard(shard).replicas;
  const size_t wanted = wanted_count(shard);
  // A newcomer that has filled its disk may get room only through further moves.
  if (replicas.size() > wanted) return full_laggard(shard, replicas.subspan(wanted)) == Address{};
  return placement_.pinned_count(shard) == 0 || replacement(shard, nodes_for(shard), Fit::kNone) != Address{};
}

void Mover::begin_copy(ShardId shard, Address replica) {
  placement_.add(replica, weight_of(shard));
  rooms_.reserve(shard, replica);
  ++copying_[with_loop(replica, 0)];
}

bool Mover::lacks_room(ShardId shard) const {
  std::vector<const Member*> nodes = nodes_for(shard);
  std::erase_if(nodes, [&](const Member* node) { return !progress_.live(node->address()); });
  return replacement(shard, nodes, Fit::kNone) != Address{} && replacement(shard, nodes) == Address{};
}

std::optional<ShardId> Mover::first_without_room(Address node, Fit least) const {
  Mover trial = *this;
  const auto is_on_it = [&](Address replica) { return with_loop(replica, 0) == node; };
  for (ShardId shard = 0; shard < tip_.shard_count(); ++shard) {
    if (std::ranges::none_of(tip_.shard(shard).replicas, is_on_it)) continue;
    const std::vector<const Member*> nodes = nodes_for(shard);
    if (replacement(shard, nodes, Fit::kNone) == Address{}) continue;
    const Address replica = trial.replacement(shard, nodes, least);
    if (replica == Address{}) return shard;
    trial.begin_copy(shard, replica);
  }
  return std::nullopt;
}

entry::ShardChanges Mover::removals(const Failover& failover, Readings& readings) {
  entry::ShardChanges entry;
  for (ShardId shard = 0; shard < tip_.shard_count() && entry.changes.size() < kMostRemovalsAtOnce; ++shard) {
    if (auto change = removal(shard, failover, readings)) entry.changes.push_back(std::move(*change));
  }
  return entry;
}

size_t Mover::shards_in_a_round() const {
  return (tip_.shard_count() + kRoundsToMoveAll - 1) / kRoundsToMoveAll;
}

bool Mover::is_filling(ShardId shard) const {
  return progress_.count(shard, [](const Grade& grade) { return !grade.is_healthy() && !grade.is_stuck(); }) >
         0;
}

std::vector<Address> Mover::healthy(ShardId shard) const {
  std::vector<Address> replicas = tip_.shard(shard).replicas;
  std::erase_if(replicas, [&](Address replica) { return !progress_.grade(shard, replica).is_healthy(); });
  return replicas;
}

bool Mover::moving() const {
  for (ShardId shard = 0; shard < tip_.shard_count(); ++shard) {
    if (!whole(shard)) return true;
  }
  return false;
}

bool Mover::settled() const {
  const std::vector<const Member*> open = open_nodes(0ms);
  bool is_held_up = false;
  for (ShardId shard = 0; shard < tip_.shard_count(); ++shard) {
    if (!settled(shard, open)) return false;
    is_held_up |= holds_up_balance(shard);
  }
  return is_held_up || Mover(*this).moves_for_balance(open).changes.empty();
}

Address Mover::full_laggard(ShardId shard, std::span<const Address> replicas) const {
  const auto found = std::ranges::find_if(
      replicas, [&](Address replica) { return progress_.grade(shard, replica).is_full_laggard(); });
  return found == replicas.end() ? Address{} : *found;
}

bool Mover::settled(ShardId shard, const std::vector<const Member*>& open) const {
  const std::vector<Address>& replicas = tip_.shard(shard).replicas;
  const size_t stuck = progress_.count(shard, &Grade::is_stuck);
  if (progress_.count(shard, &Grade::is_healthy) + stuck < replicas.size()) return false;
  if (stuck == 0 && replicas.size() > wanted_count(shard)) return false;
  // A node that is stuck may stay so: the one that is being added may be there to replace it.
  return replacement(shard, open) == Address{};
}

std::vector<const Member*> Mover::nodes_for(ShardId shard) const {
  std::vector<const Member*> nodes = placement_.nodes_for(shard);
  if (!tip_.draining().empty())
    std::erase_if(nodes, [&](const Member* node) { return tip_.is_draining(node->address()); });
  return nodes;
}

// A pin may name nodes that are still to be added. Until then, the shard keeps the replicas that it has.
size_t Mover::wanted_count(ShardId shard) const {
  const size_t nodes = nodes_for(shard).size();
  size_t awaited = placement_.pinned_count(shard);
  if (awaited > 0) awaited -= placement_.nodes_for(shard).size();
  const size_t kept = std::min(nodes + awaited, tip_.shard(shard).replicas.size());
  return std::clamp(std::max(nodes, kept), tip_.f() + 1, full_replica_count(tip_.f()));
}

size_t Mover::count_spread(ShardId shard, std::span<const Address> replicas) const {
  if (!placement_.share_a_domain(replicas)) return replicas.size();
  return placement_.count_within(replicas,
                                 placement_.domain_limit(nodes_for(shard), wanted_count(shard), tip_.f()));
}

std::vector<Address> Mover::staying(ShardId shard) const {
  std::vector<Address> replicas = tip_.shard(shard).replicas;
  std::erase_if(replicas, [&](Address replica) {
    const bool waits = progress_.grade(shard, replica).waits_for_its_disk();
    const Time since = waits ? progress_.loop(replica).writable_at : progress_.away_since(replica);
    return tip_.is_draining(replica) || !placement_.may_hold(replica, shard) ||
           clock_.now() - since >= tip_.policy().rebuild_after;
  });
  return replicas;
}

bool Mover::is_dispensable(ShardId shard, std::vector<Address> replicas, Address replica) const {
  const size_t needed = std::min(count_spread(shard, replicas), wanted_count(shard));
  std::erase(replicas, replica);
  return count_spread(shard, replicas) >= needed;
}

std::vector<Address> Mover::going(ShardId shard) const {
  const std::vector<Address>& all = tip_.shard(shard).replicas;
  const std::vector<Address> kept = staying(shard);
  std::vector<Address> replicas = all;
  std::erase_if(replicas, [&](Address replica) {
    return std::ranges::count(kept, replica) > 0 || !is_dispensable(shard, all, replica);
  });
  return replicas;
}

bool Mover::whole(ShardId shard) const {
  const size_t count = tip_.shard(shard).replicas.size();
  return count == wanted_count(shard) && count_spread(shard, staying(shard)) == count;
}

bool Mover::may_copy_more(const Member& node) const {
  const auto copying = copying_.find(node.address());
  return copying == copying_.end() || copying->second < kMaxCopiesPerLoop * node.loops;
}

// Nodes that can take a replica now. One that has none gets few frames, so its news may often be stale.
std::vector<const Member*> Mover::open_nodes(Duration steady_for) const {
  std::vector<const Member*> nodes;
  for (const Member& member : tip_.members()) {
    bool open = member.role == Role::kStorage && may_copy_more(member);
    for (uint8_t i = 0; open && i < member.loops; ++i) {
      const LoopProgress& loop = progress_.loop(member.address(i));
      open = progress_.live(member.address(i)) && !loop.leaving && !loop.disk_full && !loop.disk_hangs &&
             clock_.now() - loop.heard_since >= steady_for;
    }
    if (open) nodes.push_back(&member);
  }
  return nodes;
}

Address Mover::newcomer(ShardId shard, const std::vector<const Member*>& open,
                        std::span<const Address> others, Fit least) const {
  const std::vector<Address>& replicas = tip_.shard(shard).replicas;
  std::vector<const Member*> nodes = nodes_for(shard);
  std::erase_if(nodes, [&](const Member* node) {
    const auto on_it = [address = node->address()](Address stored) {
      return with_loop(stored, 0) == address;
    };
    return !std::ranges::binary_search(open, node) || std::ranges::any_of(replicas, on_it);
  });
  for (;;) {
    const Address best = placement_.best_addition(others, nodes);
    if (best == Address{}) return best;
    // Weights say nothing of bytes, so another of the node's loops may have the room that this one lacks.
    const Member* node = tip_.member_at(best);
    for (uint8_t i = 0; i < node->loops; ++i) {
      const Address loop = node->address(static_cast<uint8_t>((loop_of(best) + i) % node->loops));
      if (rooms_.fit(shard, loop) >= least) return loop;
    }
    std::erase(nodes, node);
  }
}

Address Mover::relief_for(ShardId shard, Address laggard, const std::vector<const Member*>& open) const {
  std::vector<Address> replicas = tip_.shard(shard).replicas;
  if (progress_.count(shard, &Grade::is_healthy) + 1 < replicas.size()) return {};
  const Address replica = newcomer(shard, open, without(staying(shard), laggard));
  if (replica == Address{} || !placement_.improves({&laggard, 1}, laggard, replica, weight_of(shard)))
    return {};
  replicas.push_back(replica);
  return is_dispensable(shard, replicas, laggard) ? replica : Address{};
}

Address Mover::replacement(ShardId shard, const std::vector<const Member*>& open) const {
  const Address roomy = replacement(shard, open, Fit::kEasy);
  // An operator must be able to replace a node that is nearly full by one of the same size.
  const auto is_draining = [&](Address replica) { return tip_.is_draining(replica); };
  if (roomy != Address{} || std::ranges::none_of(tip_.shard(shard).replicas, is_draining)) return roomy;
  return replacement(shard, open, Fit::kTight);
}

Address Mover::replacement(ShardId shard, const std::vector<const Member*>& open, Fit least) const {
  std::vector<Address> replicas = staying(shard);
  const size_t before = count_spread(shard, replicas);
  const Address replica = before < wanted_count(shard) ? newcomer(shard, open, replicas, least) : Address{};
  if (replica == Address{}) return {};
  replicas.push_back(replica);
  return count_spread(shard, replicas) > before ? replica : Address{};
}

entry::ShardChanges Mover::moves_for_balance(std::vector<const Member*> open) {
  entry::ShardChanges entry;
  for (ShardId shard = 0; shard < tip_.shard_count() && entry.changes.size() < shards_in_a_round(); ++shard) {
    const std::vector<Address> newcomers = newcomers_for_balance(shard, open);
    if (!newcomers.empty()) entry.changes.push_back(addition(shard, newcomers));
  }
  return entry;
}

// All of a shard's replicas move in one round, so that new nodes fall into groups as the first did. No node
// both gives and takes in a round, or the removals, which go by the loads alone, could undo it.
std::vector<Address> Mover::newcomers_for_balance(ShardId shard, std::vector<const Member*>& open) {
  std::vector<Address> replicas = tip_.shard(shard).replicas;
  std::vector<Address> newcomers;
  const auto move = [&](Address from, Address to) {
    placement_.add(from, -weight_of(shard));
    begin_copy(shard, to);
    takers_.insert(with_loop(to, 0));
    std::erase_if(open, [&](const Member* node) {
      return node->address() == with_loop(from, 0) || !may_copy_more(*node);
    });
    std::ranges::replace(replicas, from, to);
    newcomers.push_back(to);
  };
  const std::vector<Address> candidates = placement_.worth_moving(replicas);
  if (candidates.empty()) return {};
  // It can't catch up before some of its shards have left it.
  if (const Address laggard = full_laggard(shard, replicas); laggard != Address{}) {
    if (const Address relief = relief_for(shard, laggard, open); relief != Address{}) move(laggard, relief);
  }
  if (progress_.count(shard, &Grade::is_healthy) < replicas.size()) return newcomers;
  for (const Address old : candidates) {
    if (takers_.contains(with_loop(old, 0))) continue;
    const Address replica = newcomer(shard, open, without(replicas, old));
    if (replica != Address{} && placement_.improves(replicas, old, replica, weight_of(shard)))
      move(old, replica);
  }
  return newcomers;
}

entry::ShardChange Mover::addition(ShardId shard, std::span<const Address> newcomers) const {
  entry::ShardChange change{.shard = shard, .replicas = tip_.shard(shard).replicas};
  change.replicas.insert(change.replicas.end(), newcomers.begin(), newcomers.end());
  return change;
}

Address Mover::surplus(ShardId shard) const {
  const std::vector<Address>& replicas = tip_.shard(shard).replicas;
  // The last is the newcomer, which would only be added again.
  const Address laggard = full_laggard(shard, std::span(replicas).first(replicas.size() - 1));
  if (laggard != Address{} && is_dispensable(shard, replicas, laggard)) return laggard;
  return best_removal(shard, replicas);
}

Address Mover::best_removal(ShardId shard, std::span<const Address> replicas) const {
  return placement_.best_removal(replicas, [&](Address replica) {
    const Grade grade = progress_.grade(shard, replica);
    return grade.is_healthy() && !grade.is_writable();
  });
}

bool Mover::stands_for_a_domain(ShardId shard, Address replica) const {
  const size_t others = count_across_domains(tip_, shard, [&](Address other) { return other != replica; });
  return others >= full_replica_count(tip_.f()) && spans_domains(tip_, shard) &&
         !spans_domains(tip_, shard, replica);
}

std::optional<entry::ShardChange> Mover::removal(ShardId shard, const Failover& failover,
                                                 Readings& readings) {
  const ShardState& state = tip_.shard(shard);
  if (state.replicas.size() <= wanted_count(shard)) return std::nullopt;
  // Its part of the log would keep the loop's other replicas full.
  if (const Address full = full_laggard(shard, state.newcomers);
      full != Address{} && clock_.now() - progress_.loop(full).writable_at >= kLongestFullCopy &&
      is_dispensable(shard, state.replicas, full))
    return removal_of(shard, full, failover);
  const std::vector<Address> going = this->going(shard);
  const std::vector<Address> healthy = this->healthy(shard);
  if (healthy.empty()) return std::nullopt;
  const auto is_needed = [&](Address replica) { return !is_dispensable(shard, healthy, replica); };
  const auto worth = [&](Address replica) {
    return std::pair(progress_.grade(shard, replica).is_healthy(), is_needed(replica));
  };
  Address victim = going.empty() ? surplus(shard) : std::ranges::min(going, {}, worth);
  // Of several newcomers, the one in its domain may be the last to catch up. The other domains don't wait for
  // that, since their old and new replicas together could be a cut's whole quorum.
  const auto must_stay = [&](Address replica) {
    return is_needed(replica) || stands_for_a_domain(shard, replica);
  };
  if (must_stay(victim)) victim = best_removal(shard, healthy);
  if (must_stay(victim)) return std::nullopt;
  if (progress_.count(shard, &Grade::is_healthy, victim) < wanted_count(shard)) return std::nullopt;
  // One that is to go stays while its successor has no room.
  if (!going.empty() && progress_.grade(shard, victim).is_writable() &&
      progress_.count(shard, &Grade::is_writable) <= wanted_count(shard))
    return std::nullopt;
  if (!readings.require(shard, without(healthy, victim))) return std::nullopt;
  if (progress_.is_handing_pages_on(shard, victim)) return std::nullopt;
  std::optional<entry::ShardChange> change = removal_of(shard, victim, failover);
  if (!change) outrunning_.push_back({shard, victim});
  return change;
}

std::optional<entry::ShardChange> Mover::removal_of(ShardId shard, Address victim, const Failover& failover) {
  // Otherwise the newest ordered entries would be left with too few copies.
  if (!progress_.has_quorum(shard, &Grade::is_sound_copy, victim)) return std::nullopt;
  const ShardState& state = tip_.shard(shard);
  entry::ShardChange change{.shard = shard, .replicas = without(state.replicas, victim)};
  // The new epoch makes the removed replica's reports useless, should it ever be added again.
  const bool keeps_primary = state.primary != victim && state.primary != Address{};
  change.primary = failover.choose(shard, keeps_primary ? std::span(&state.primary, 1) : change.replicas);
  if (!change.primary) return std::nullopt;
  placement_.add(victim, -weight_of(shard));
  return change;
}

}  // namespace metalog
