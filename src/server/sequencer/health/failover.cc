#include "server/sequencer/health/failover.h"

#include <algorithm>
#include <tuple>

#include "common/base/backoff.h"

namespace metalog {
namespace {

constexpr int kMaxDoublings = 5;
constexpr Duration kDiskGrace = 50ms;
constexpr Duration kMaxAllowance = 2s;
constexpr Duration kAllowanceForRequests = 300ms;
constexpr Duration kRestfulInterval = 250ms;
// How long a new shard waits for the primary that the placement meant it to have.
constexpr Duration kFirstPrimaryWait = 1s;
// Primaries move for balance a few at a time, and only to a loop that has been live for a while. Its peers
// carry its load until then, so with many shards more go at once.
constexpr Duration kSpreadInterval = 100ms;
constexpr size_t kShardsPerSpreadMove = 12;
constexpr size_t kMostSpreadMoves = 8;
constexpr size_t kRoundsToSpreadAll = 32;  // Thousands of shards would otherwise take minutes.
// Under load, a loop takes another's primaries at such a pace that it shows in time when it is full.
constexpr Duration kTimeToTakeAll = 3s;
constexpr Duration kSteady = 2s;
constexpr Duration kMaxProbation = 64s;
// A weak loop loses one primary at a time, and shows what that has done before it loses the next.
constexpr Duration kReliefInterval = 500ms;
constexpr Duration kFullForRelief = 1s;
// How much stronger an heir must be for that, and how much if it is full too, or all are to go at once.
// Equal machines differ by nearly the first from one second to the next.
constexpr double kClearlyStronger = 1.4;
constexpr double kFarStronger = 2.5;
constexpr Duration kMemoryOfMisses = 60s;
// A new epoch and its first append take about half as many writes in a row.
constexpr int kSlowWritesWithoutProgress = 8;
constexpr Duration kWaitForWarm = 40ms;
// A shard that is only paused for a moment keeps its pending entries.
constexpr Duration kLongestWithoutQuorum = 3s;

Duration timeout_after(int doublings) { return doubled(Progress::kSilence, doublings, kMaxDoublings); }

}  // namespace

Failover::Failover(Env& env, const AwakeClock& clock, const State& tip, const Progress& progress)
    : env_(env), clock_(clock), tip_(tip), progress_(progress) {
  for (ShardId id = 0; id < tip.shard_count(); ++id) {
    watches_.push_back({.epoch = tip.shard(id).epoch, .since = clock.now(), .moving = clock.now()});
  }
}

// Going through all the shards at every review would be most of an idle leader's work.
bool Failover::nothing_new() const {
  if (!restful_ || news_ != progress_.news() || index_ != tip_.index()) return false;
  return clock_.now() < reviewed_ + kRestfulInterval &&
         std::ranges::all_of(loop_primaries_, [&](const auto& item) {
           return progress_.absence(item.first) < Progress::kSilence;
         });
}

entry::ShardChanges Failover::review(MetaIndex commit, Duration slow_write) {
  if (nothing_new()) return {};
  // No shard was waiting in the reviews that were skipped.
  if (restful_) {
    for (Watch& watch : watches_) watch.moving = clock_.now();
  }
  restful_ = commit == tip_.index();
  news_ = progress_.news();
  index_ = tip_.index();
  reviewed_ = clock_.now();
  loop_primaries_.clear();
  node_primaries_.clear();
  for (ShardId id = 0; id < tip_.shard_count(); ++id) add_load(tip_.shard(id).primary, weight_of(id));
  find_cut_off_loops();

  entry::ShardChanges entry;
  for (ShardId id = 0; id < tip_.shard_count(); ++id) {
    watch(id, commit);
    Fault fault = diagnose(id);
    restful_ &= fault == Fault::kNone;
    // If all disks are slow, each primary in turn would look faulty, and each failover take more slow writes.
    if (clock_.now() - watches_[id].moving < kSlowWritesWithoutProgress * slow_write &&
        may_be_slow_writes(id, fault))
      fault = Fault::kNone;
    std::optional<entry::Boot> primary = fault == Fault::kNone ? std::nullopt : remedy(id, fault);
    if (!primary) primary = end_hopeless_epoch(id);
    if (primary) move_primary(id, *primary, entry);
  }
  if (entry.changes.empty() && clock_.now() >= spread_at_) {
    spread_at_ = clock_.now() + kSpreadInterval;
    spread(entry);
  }
  return entry;
}

// Only a record's home dials the shards of its further tags, so nobody complains of a loop that can't. If it
// misses all of a shard's live replicas, no other primary there would help.
void Failover::find_cut_off_loops() {
  const Attendance& attendance = progress_.attendance();
  cut_off_.clear();
  std::erase_if(missed_at_, [&](const auto& item) { return clock_.now() - item.second >= kMemoryOfMisses; });
  for (ShardId id = 0; id < tip_.shard_count(); ++id) {
    const ShardState& shard = tip_.shard(id);
    if (attendance.complaints(shard.primary) == 0 || !progress_.live(shard.primary) ||
        !is_steady(shard.primary))
      continue;
    for (const Address loop : attendance.storage_loops_that_miss(shard.primary)) {
      missed_at_[{loop, shard.primary}] = clock_.now();
      const auto reaches = [&](Address replica) {
        return progress_.live(replica) && !attendance.complains(loop, replica);
      };
      if (std::ranges::none_of(shard.replicas, reaches)) cut_off_.insert(loop);
    }
  }
}

// A follower that gets no large packets misses whoever sends it entries, so its complaint moves along.
// While it leads no shard, no link waits for it.
bool Failover::would_be_missed_too(Address other, Address primary) const {
  const std::vector<Address> loops = progress_.attendance().storage_loops_that_miss(primary);
  return loops.size() == complaints(primary) && std::ranges::all_of(loops, [&](Address loop) {
           return !loop_primaries_.contains(loop) && missed_at_.contains({loop, other});
         });
}

void Failover::move_primary(ShardId shard, const entry::Boot& primary, entry::ShardChanges& entry) {
  add_load(tip_.shard(shard).primary, -weight_of(shard));
  add_load(primary.address, weight_of(shard));
  entry.changes.push_back({.shard = shard, .primary = primary});
}

void Failover::watch(ShardId shard, MetaIndex commit) {
  const ShardState& state = tip_.shard(shard);
  const Time now = clock_.now();
  Watch& watch = watches_[shard];
  const bool new_epoch = std::exchange(watch.epoch, state.epoch) != state.epoch;
  if (new_epoch) watch.started = tip_.index();
  if (new_epoch || commit < watch.started) watch.since = watch.moving = now;

  const bool advanced = std::exchange(watch.length, state.ordered.length) != state.ordered.length;
  const wire::ShardReport* primary = progress_.report(shard, state.primary);
  const bool idle = primary == nullptr || primary->epoch != state.epoch || primary->written <= watch.length;
  if (advanced || idle || excused(shard)) watch.moving = now;
  const Offset stored = progress_.stored(shard, state.primary);
  if (new_epoch || primary == nullptr || stored >= watch.owed) {
    watch.owed = watch.length;
    watch.owed_at = now;
  }
  restful_ &= idle && stored >= watch.length;
  const bool rested = idle && now - watch.since > 4 * timeout_after(watch.doublings);
  if (advanced || rested) watch.doublings = 0;
  if (watch.heavy && now - watch.since >= Delays::kMemory) watch.heavy = !keeps_up(shard, state.primary);
}

// Other shards' links stay open while the home's record might still be ordered, and an open link keeps its
// shard from freeing space. So a shard that can order nothing gets a new epoch, with the same primary.
std::optional<entry::Boot> Failover::end_hopeless_epoch(ShardId shard) {
  const ShardState& state = tip_.shard(shard);
  Watch& watch = watches_[shard];
  const auto is_in_step = [](const Grade& grade) {
    return grade.contact >= Contact::kHeard && grade.copy >= Copy::kRecent;
  };
  if (progress_.has_quorum(shard, is_in_step)) watch.quorate_at = clock_.now();
  if (state.epoch == Epoch() ||
      clock_.now() - std::max(watch.since, watch.quorate_at) < kLongestWithoutQuorum)
    return std::nullopt;
  const wire::ShardReport* report = progress_.report(shard, state.primary);
  const bool in_this_epoch = report != nullptr && report->epoch == state.epoch;
  const bool may_have_written = progress_.heard(state.primary)
                                    ? in_this_epoch && report->written > state.ordered.length
                                    : in_this_epoch || state.epoch != watch.hopeless;
  if (!may_have_written) return std::nullopt;
  watch.hopeless = state.epoch + 1;
  return entry::Boot{state.primary, state.primary_boot};
}

Failover::Fault Failover::diagnose(ShardId shard) const {
  const ShardState& state = tip_.shard(shard);
  const Watch& watch = watches_[shard];
  if (state.primary == Address{}) return Fault::kNoPrimary;
  if (state.primary_boot != tip_.boot_of(state.primary)) return Fault::kRestarted;
  if (unfit(shard, state.primary) && progress_.live(state.primary)) return Fault::kUnfit;
  const Duration base = timeout_after(watch.doublings);
  if (clock_.now() - watch.since < base - Progress::kSilence) return Fault::kNone;
  const Duration timeout = std::max(base, progress_.patience()) + allowance_for_load(state);
  if (progress_.absence(state.primary) >= timeout) return Fault::kSilent;
  // Followers hide this from the cuts, until the primary needs to read its disk or runs out of memory.
  if (clock_.now() - watch.owed_at >= timeout + kDiskGrace) return Fault::kSlowDisk;
  if (stalled(shard, timeout)) return Fault::kStalled;
  if (is_steady(state.primary) && complaints(state.primary) > 0) return Fault::kUnreachable;
  // A move gains nothing unless the others can order entries without it.
  const bool slow =
      !watch.heavy && progress_.delays().count_quicker(state.primary, state.replicas) > tip_.f();
  return slow ? Fault::kSlow : Fault::kNone;
}

bool Failover::may_be_slow_writes(ShardId shard, Fault fault) const {
  if (fault != Fault::kUnfit)
    return fault == Fault::kSlowDisk || fault == Fault::kStalled || fault == Fault::kSlow;
  // A loop whose disk hangs reports damage too.
  const Address primary = tip_.shard(shard).primary;
  return progress_.grade(shard, primary).damaged && !progress_.loop(primary).leaving;
}

// When the other replicas trail too, all are overloaded. A failover would bring every pending append again,
// to a loop that then falls behind in its turn. And a primary whose requests queue gets its cuts behind
// them, so it may trail without having gone deaf.
Duration Failover::allowance_for_load(const ShardState& shard) const {
  if (!progress_.lag(shard.primary)) return {};
  Duration most{};
  for (const Address replica : shard.replicas) {
    if (replica != shard.primary) most = std::max(most, progress_.lag(replica).value_or(Duration()));
  }
  const Duration least = progress_.strains().is_strained(shard.primary) ? kAllowanceForRequests : 0s;
  return std::clamp(4 * most, least, kMaxAllowance);
}

// The primary has entries that aren't getting ordered, and another primary might do better.
bool Failover::stalled(ShardId shard, Duration timeout) const {
  const Duration waited = clock_.now() - watches_[shard].moving;
  if (waited < timeout) return false;
  const ShardState& state = tip_.shard(shard);
  const bool written = is_quorum(tip_, shard, [&](Address replica) {
    const wire::ShardReport* report = progress_.report(shard, replica);
    return able(shard, replica) && report->epoch == state.epoch && report->written > state.ordered.length;
  });
  // If enough replicas have the entries, they only wait for their disks, and a failover would add to that.
  return !written || waited >= 16 * timeout;
}

// Whether the replica could take the shard's next entries. A full primary adds only the small ones that a
// trim needs, which full disks take too. If those are stuck behind its last record, only a new epoch frees
// them.
bool Failover::able(ShardId shard, Address replica) const {
  const Grade grade = progress_.grade(shard, replica);
  return grade.may_lead() && (!grade.disk_full || progress_.loop(tip_.shard(shard).primary).disk_full);
}

// No primary is to blame for a wait while a cut is due, or too few replicas could make one.
bool Failover::excused(ShardId shard) const {
  return !is_quorum(tip_, shard, [&](Address replica) { return able(shard, replica); }) ||
         progress_.durable_on_quorum(shard) != tip_.shard(shard).ordered;
}

bool Failover::is_only_behind(ShardId shard, Fault fault) const {
  const bool behind = fault == Fault::kSilent || fault == Fault::kSlow || fault == Fault::kSlowDisk;
  return behind && progress_.heard(tip_.shard(shard).primary);
}

// Whether it has its part already of what the shard's other replicas would carry without the primary.
bool Failover::has_enough_primaries(ShardId shard, Address replica) const {
  const ShardState& state = tip_.shard(shard);
  int primaries = 0;
  int heirs = 0;
  for (const Address other : state.replicas) {
    primaries += load_of(other).loop;
    heirs += other != state.primary && progress_.heard(other) && !unfit(shard, other) ? 1 : 0;
  }
  return load_of(replica).loop * heirs >= primaries;
}

// A loop may be behind only because it has more than its share of primaries. If it lost them all, the next
// would have more still. So it first sheds its surplus, and gets time to show what that has done.
std::optional<entry::Boot> Failover::remedy(ShardId shard, Fault fault) {
  const ShardState& state = tip_.shard(shard);
  if (is_only_behind(shard, fault)) {
    std::vector<Address> lighter = state.replicas;
    std::erase_if(lighter, [&](Address replica) {
      // One that was behind a moment ago would otherwise get not just the surplus, but all.
      const bool fit =
          !unfit(shard, replica) && complaints(replica) <= complaints(state.primary) &&
          !progress_.is_cold(shard, replica) &&
          (fault != Fault::kSlow || (!is_known_as_weak(replica) &&
                                     progress_.delays().count_quicker(state.primary, {&replica, 1}) > 0));
      return load_of(replica).loop + weight_of(shard) >= load_of(state.primary).loop || !fit;
    });
    Time& shed_at = shed_at_[state.primary];
    if (const auto other = watches_[shard].heavy ? std::nullopt : choose(shard, lighter)) {
      shed_at = clock_.now();
      tell_of_move(shard, "is behind, and has more than its share");
      return other;
    }
    // A sound follower's report often lags the newest cut, so a lighter one gets some more chances.
    if (fault == Fault::kSlow && !lighter.empty() && clock_.now() - shed_at > 2 * Delays::kMemory)
      shed_at = clock_.now();
    if (clock_.now() - shed_at < Delays::kMemory) return std::nullopt;
  }
  const std::optional<entry::Boot> other = replace(shard, fault);
  if (other && fault != Fault::kNoPrimary) blame(shard, fault);
  return other;
}

std::optional<entry::Boot> Failover::replace(ShardId shard, Fault fault) {
  if (fault == Fault::kNoPrimary) return first_primary(shard);
  const ShardState& state = tip_.shard(shard);
  std::vector<Address> others = state.replicas;
  std::erase(others, state.primary);
  if (fault == Fault::kUnfit) std::erase_if(others, [&](Address other) { return unfit(shard, other); });
  // Under overload, whichever loop keeps up for the moment would get all the primaries.
  if (is_only_behind(shard, fault))
    std::erase_if(others, [&](Address other) { return has_enough_primaries(shard, other); });
  // An engine that can reach none of them must not chase the primary round.
  if (fault == Fault::kUnreachable) {
    std::erase_if(others, [&](Address other) {
      return unfit(shard, other) || complaints(other) >= complaints(state.primary) ||
             would_be_missed_too(other, state.primary);
    });
  }
  if (fault == Fault::kSlow) {
    std::erase_if(others, [&](Address other) { return !may_take_over(shard, other) || on_probation(other); });
  }
  // A full loop is late because it is full, and so would an heir be that is no stronger. One that has no
  // requests can show its strength only by being tried.
  if (is_only_behind(shard, fault) && fault != Fault::kSlowDisk && is_full(state.primary) &&
      progress_.absence(state.primary) < kMaxAllowance) {
    std::erase_if(others, [&](Address other) {
      return progress_.strains().capacity(other) > 0 && !is_stronger(shard, other, kFarStronger);
    });
  }
  const std::optional<entry::Boot> other = choose(shard, others);
  const std::optional<entry::Boot> same =
      fault == Fault::kRestarted ? choose(shard, {&state.primary, 1}) : std::nullopt;
  if (!other) return same;
  // One that has just restarted has cold caches, so it is the last resort. But it has the newest pages, which
  // counts for more if the other has none, or has restarted too.
  const bool is_better = fault == Fault::kRestarted && !unfit(shard, state.primary) &&
                         progress_.is_warm(shard, state.primary) &&
                         (progress_.is_cold(shard, other->address) || !is_steady(other->address));
  if (same && is_better) return same;
  return awaits_warm_replica(shard, other->address, is_better) ? std::nullopt : other;
}

// When all nodes restart, the first that is up would get every shard, whether or not it has the pages. It
// could order nothing yet, so that wait costs nothing. And a successor often lacks the last cut for a moment.
bool Failover::awaits_warm_replica(ShardId shard, Address candidate, bool is_primary_better) {
  Watch& watch = watches_[shard];
  const Time now = clock_.now();
  if (!progress_.heard(tip_.shard(shard).primary) && !progress_.has_quorum(shard, &Grade::is_live))
    return now - std::max(watch.since, watch.quorate_at) < kLongestWithoutQuorum;
  // A boot says how many pages it has only when it begins to report its shards.
  const auto has_reported = [](const Grade& grade) {
    return grade.is_live() && grade.copy != Copy::kUnreported;
  };
  const bool may_be_cold = !is_steady(candidate) && !progress_.has_quorum(shard, has_reported);
  if (!is_primary_better && !may_be_cold && !progress_.is_cold(shard, candidate)) return false;
  if (now - watch.cold_at > kSteady) watch.cold_at = now;
  return now - watch.cold_at < (is_steady(candidate) ? kWaitForWarm : kFirstPrimaryWait);
}

std::optional<entry::Boot> Failover::first_primary(ShardId shard) const {
  const std::span<const Address> replicas = tip_.shard(shard).replicas;
  // Replicas that hold another metalog's records halt and never report, so they keep this one out of use.
  const size_t reporting = std::ranges::count_if(
      replicas, [&](Address replica) { return progress_.report(shard, replica) != nullptr; });
  if (reporting <= tip_.f()) return std::nullopt;
  const bool patient = clock_.now() - watches_[shard].since < kFirstPrimaryWait;
  return choose(shard, patient ? replicas.first(1) : replicas);
}

std::optional<entry::Boot> Failover::choose(ShardId shard, std::span<const Address> among) const {
  const auto cost = [&](Address replica) {
    const Load load = load_of(replica);
    // Among those on probation, the one that failed longest ago.
    const Time probation = on_probation(replica) ? probations_.at(replica).until : Time{};
    return std::tuple(unfit(shard, replica), complaints(replica), !keeps_up(shard, replica), probation,
                      progress_.is_cold(shard, replica), load.loop, load.node);
  };
  std::optional<entry::Boot> best;
  for (const Address replica : among) {
    if (!progress_.grade(shard, replica).may_lead()) continue;
    if (!best || cost(replica) < cost(best->address)) best = {replica, tip_.boot_of(replica)};
  }
  return best;
}

// Each moment under a cold primary is one of slow reads, so this waits neither until the other is steady, nor
// for the end of an earlier boot's probation.
std::optional<entry::Boot> Failover::warmer_primary(ShardId shard) const {
  const ShardState& state = tip_.shard(shard);
  if (!progress_.is_cold(shard, state.primary) || watches_[shard].heavy) return std::nullopt;
  std::vector<Address> warm = state.replicas;
  std::erase_if(warm, [&](Address replica) {
    return !may_take_over(shard, replica) ||
           (on_probation(replica) && probations_.at(replica).boot == tip_.boot_of(replica));
  });
  return choose(shard, warm);
}

std::optional<entry::Boot> Failover::relieve(ShardId shard) {
  const ShardState& state = tip_.shard(shard);
  if (progress_.strains().full_for(state.primary) < kFullForRelief) return std::nullopt;
  const Time now = clock_.now();
  Time& shed_at = shed_at_[state.primary];
  if (now - shed_at < kReliefInterval) return std::nullopt;
  std::vector<Address> stronger = state.replicas;
  std::erase_if(stronger, [&](Address replica) {
    return !is_stronger(shard, replica, is_full(replica) ? kFarStronger : kClearlyStronger) ||
           !may_take_over(shard, replica) || on_probation(replica);
  });
  const std::optional<entry::Boot> heir = choose(shard, stronger);
  if (!heir) return std::nullopt;
  shed_at = now;
  put_on_probation(shard, true);
  return heir;
}

// Each move evens out two loops, or leaves the loops as even and evens out two nodes, or goes from a cold
// replica to a warm one, or from a weak loop to a strong one. None goes to a cold or a weak one, so the moves
// end.
void Failover::spread(entry::ShardChanges& entry) {
  const Time now = clock_.now();
  const size_t shards = tip_.shard_count();
  const size_t most = std::max(std::clamp<size_t>(shards / kShardsPerSpreadMove, 1, kMostSpreadMoves),
                               shards / kRoundsToSpreadAll);
  for (ShardId id = 0; id < tip_.shard_count() && entry.changes.size() < most; ++id) {
    const ShardState& state = tip_.shard(id);
    const Load from = load_of(state.primary);
    if (const auto warm = warmer_primary(id)) {
      tell_of_move(id, "lacks the tag pages that a follower has");
      move_primary(id, *warm, entry);
      continue;
    }
    if (state.primary == Address{} || watches_[id].heavy) continue;
    if (const auto heir = relieve(id)) {
      tell_of_move(id, "is full, and weaker than a follower that has room");
      move_primary(id, *heir, entry);
      continue;
    }
    if (now - watches_[id].since < kSteady) continue;
    std::vector<Address> lighter = state.replicas;
    std::erase_if(lighter, [&](Address replica) {
      const Load to = load_of(replica);
      const int weight = weight_of(id);
      const bool evens = std::pair(to.loop + weight, to.node + weight) < std::pair(from.loop, from.node);
      return !evens || !may_take_over(id, replica) || on_probation(replica) || !is_steady(replica) ||
             is_full(replica) || now < gains_at_[replica];
    });
    if (const auto primary = choose(id, lighter)) {
      tell_of_move(id, "has more than its share");
      if (progress_.strains().capacity(state.primary) > 0) {
        Time& gains_at = gains_at_[primary->address];
        gains_at = std::max(gains_at, now - kSpreadInterval) + kTimeToTakeAll * weight_of(id) / from.loop;
      }
      move_primary(id, *primary, entry);
    }
  }
}

const char* Failover::reason(ShardId shard, Fault fault) const {
  switch (fault) {
    case Fault::kRestarted:
      return "has restarted";
    case Fault::kSilent:
      return "is silent or slow";
    case Fault::kStalled:
      return "gets nothing ordered";
    case Fault::kSlowDisk:
      return "has a slow disk";
    case Fault::kUnreachable:
      return "can't be connected to, or can't connect to another shard";
    case Fault::kSlow:
      return "is slower than its followers";
    default:
      break;
  }
  const Address primary = tip_.shard(shard).primary;
  if (progress_.loop(primary).leaving) return "is stopping";
  if (tip_.is_draining(primary)) return "is draining";
  if (out_of_room(shard)) return "has too few followers with room";
  return progress_.loop(primary).disk_full ? "has a full disk" : "reports damage";
}

void Failover::tell(ShardId shard, const char* what, const char* why) const {
  const Member* member = tip_.member_at(tip_.shard(shard).primary);
  env_.log(Severity::kInfo, text("shard ", shard, " ", what, ": ",
                                 member != nullptr ? member->name : "its primary", " ", why));
}

void Failover::blame(ShardId shard, Fault fault) {
  const Address primary = tip_.shard(shard).primary;
  tell(shard, "fails over", reason(shard, fault));
  ++count_;
  watches_[shard].heavy = fault == Fault::kSlow;
  if (fault == Fault::kRestarted || fault == Fault::kUnfit) return;

  watches_[shard].doublings = std::min(watches_[shard].doublings + 1, kMaxDoublings);
  put_on_probation(shard, fault == Fault::kSlow || (is_only_behind(shard, fault) && is_full(primary)));
}

void Failover::put_on_probation(ShardId shard, bool is_weak) {
  Probation& probation = probations_[tip_.shard(shard).primary];
  const Time now = clock_.now();
  if (now >= probation.until) {
    const bool relapse = now - probation.until < kMaxProbation;
    // A weak machine looks sound as long as it has few primaries, and each further try costs a bad second.
    const Duration longer = is_weak ? kMaxProbation : std::min(2 * probation.length, kMaxProbation);
    probation.length = relapse ? longer : kSteady;
  }
  probation.until = now + probation.length;
  probation.boot = tip_.shard(shard).primary_boot;
}

// Full disks keep records from getting f+1 copies. A full primary is then the right one: it refuses them, so
// nothing gets stuck in the log ahead of the entries that a trim needs.
bool Failover::out_of_room(ShardId shard) const {
  const auto is_full = [&](Address replica) {
    return progress_.loop(replica).disk_full && progress_.live(replica);
  };
  // One that is behind may have room only because its copy never fits.
  const auto has_room = [](const Grade& grade) {
    return grade.is_live() && !grade.disk_full && grade.copy != Copy::kBehind;
  };
  return std::ranges::any_of(tip_.shard(shard).replicas, is_full) && !progress_.has_quorum(shard, has_room);
}

bool Failover::unfit(ShardId shard, Address replica) const {
  const Grade grade = progress_.grade(shard, replica);
  return grade.damaged || grade.disk_hangs || grade.disk_full != out_of_room(shard) ||
         progress_.loop(replica).leaving || tip_.is_draining(replica);
}

bool Failover::keeps_up(ShardId shard, Address replica) const {
  return progress_.delays().keeps_up(replica, tip_.shard(shard).replicas);
}

// From a primary that still works.
bool Failover::may_take_over(ShardId shard, Address replica) const {
  return !unfit(shard, replica) && complaints(replica) <= complaints(tip_.shard(shard).primary) &&
         keeps_up(shard, replica) && !progress_.is_cold(shard, replica);
}

// Whether it could do so many times as much as the primary, and more by as much as this shard would add.
bool Failover::is_stronger(ShardId shard, Address replica, double times) const {
  const Strains& strains = progress_.strains();
  const double growth = 1 + 1.0 * weight_of(shard) / std::max(load_of(replica).loop, 1);
  return strains.capacity(replica) > std::max(times, growth) * strains.capacity(tip_.shard(shard).primary);
}

bool Failover::is_known_as_weak(Address loop) const {
  return on_probation(loop) && probations_.at(loop).length == kMaxProbation;
}

// Complaints about a loop that was away a moment ago may be about that absence.
bool Failover::is_steady(Address loop) const {
  return clock_.now() - progress_.loop(loop).steady_since >= kSteady;
}

bool Failover::on_probation(Address loop) const {
  const auto found = probations_.find(loop);
  return found != probations_.end() && clock_.now() < found->second.until;
}

Failover::Load Failover::load_of(Address loop) const {
  const auto on_loop = loop_primaries_.find(loop);
  const auto on_node = node_primaries_.find(with_loop(loop, 0));
  return {on_loop == loop_primaries_.end() ? 0 : on_loop->second,
          on_node == node_primaries_.end() ? 0 : on_node->second};
}

void Failover::add_load(Address loop, int weight) {
  loop_primaries_[loop] += weight;
  node_primaries_[with_loop(loop, 0)] += weight;
}

}  // namespace metalog
