#include "server/sequencer/health/progress.h"

#include <algorithm>
#include <tuple>

#include "server/ordering/tree.h"

namespace metalog {
namespace {

// A loop that has deleted no segment for so long has freed what it can.
constexpr Duration kLongestDeletionGap = 3s;
// Storage loops need a moment to find a new leader.
constexpr Duration kNewLeaderGrace = 50ms;
// After a broken connection, a live loop is heard again within this.
constexpr Duration kReconnectGrace = 40ms;
// Shorter than kSilence, so that replicas that fall silent together don't replace each other.
constexpr Duration kLiveWithin = 100ms;
// A loop that is away for longer is down, and says nothing of how late the others may be.
constexpr Duration kLongestUsualAbsence = 1s;
constexpr Duration kSampleInterval = 250ms;
constexpr Duration kCommitGrain = 5ms;
constexpr Duration kWarmUp = 5s;
// Any cluster that gets fewer has capacity to spare.
constexpr uint64_t kBusyRecordsPerMs = 10;
constexpr size_t kMaxCommits = 2000;
// So few are soon made again.
constexpr uint64_t kFewPages = 100;
// Once their reports' lists have this size, further shards wait for the next cut.
constexpr size_t kEnoughLinkedBytes = 256 * kKiB;

// Whether a log could have both points, in this order.
bool leads_to(const Extent& from, const Extent& to) {
  constexpr uint64_t kMaxStep = uint64_t{1} << 40;
  return to.length > from.length && to.length - from.length < kMaxStep && to.records >= from.records &&
         to.records - from.records <= to.length - from.length && to.numbered >= from.numbered &&
         to.numbered <= to.records;
}

}  // namespace

Progress::Progress(const AwakeClock& clock, const State& tip, const Tuning& tuning)
    : clock_(clock),
      tip_(tip),
      fan_out_(tuning.fan_out),
      unheard_{.heard = clock.now() + kNewLeaderGrace},
      delays_(clock, tuning.tolerable_queue),
      shards_(tip.shard_count()) {
  for (ShardId id = 0; id < tip_.shard_count(); ++id) {
    std::ranges::fill(shards_[id].lately_ordered, tip.shard(id).ordered.length);
  }
}

void Progress::on_report(const wire::Report& report, Address relay) {
  CHECK(report.boot != BootId{} && report.boot == tip_.boot_of(report.replica));
  const bool was_live = live(report.replica);
  const bool was_heard = heard(report.replica);
  LoopProgress& loop = loops_[report.replica];
  if (loop.boot != report.boot) loop = {.boot = report.boot, .writable_at = clock_.now()};
  if (!was_live) loop.steady_since = clock_.now();
  if (!was_heard || loop.heard_since == Time()) loop.heard_since = clock_.now();
  if (!was_live || report.leaving || report.disk_full != loop.disk_full) ++news_;
  loop.heard = clock_.now();
  loop.disconnected = false;
  loop.applied = std::max(loop.applied, report.applied);
  loop.interval = report.busy ? wire::kBusyReportInterval : wire::kReportInterval;
  const Time due = std::exchange(loop.next_report, loop.heard + loop.interval);
  delays_.note(report.replica, std::max(loop.heard - std::min(due, loop.heard), absence(report.replica)));
  if (relay != Address()) std::tie(loop.relayed_at, loop.relay) = std::tie(loop.heard, relay);
  loop.leaving |= report.leaving;
  loop.disk_full = report.disk_full;
  loop.would_fit = report.would_fit;
  loop.anchored = std::max(loop.anchored, report.anchored);
  loop.disk_hangs = report.disk_hangs;
  if (!report.disk_full && !report.disk_hangs) loop.writable_at = loop.heard;
  loop.stored_bytes = report.stored_bytes;
  loop.untrimmable = report.untrimmable.value_or(loop.untrimmable);
  loop.purged = std::max(loop.purged, report.purged.value_or(0));
  loop.has_replaced_data = report.has_replaced_data;
  if (report.kept) std::tie(loop.kept, loop.kept_as_of) = std::tie(*report.kept, report.kept_as_of);
  for (const wire::ShardReport& shard : report.shards) on_shard_report(report, shard);
  if (restarts_.contains(report.replica)) {
    const auto is_behind = [&](const wire::ShardReport& one) {
      return one.shard < shards_.size() && grade(one.shard, report.replica).copy == Copy::kBehind;
    };
    if (std::ranges::any_of(report.shards, is_behind)) note_restart(report.replica);
  }
  // That holds for good, whichever replica says it.
  for (const wire::ClosedLinks& closed : report.closed) {
    if (closed.shard >= shards_.size() || closed.through > tip_.tail()) continue;
    wire::ClosedLinks& known = shards_[closed.shard].closed;
    known = {closed.shard, std::max(known.through, closed.through), known.unlisted || closed.unlisted};
  }
}

void Progress::on_warmth(wire::Warmth warmth) {
  const auto found = loops_.find(warmth.loop);
  if (found == loops_.end() || found->second.boot != warmth.boot) return;
  found->second.pages = std::move(warmth.shards);
  found->second.page_bytes = warmth.size_bytes;
}

void Progress::on_strain(const wire::Strain& strain) {
  if (strain.boot == BootId{} || loop(strain.loop).boot != strain.boot) return;
  strains_.note(strain);
}

wire::ShardPages Progress::pages(ShardId shard, Address replica) const {
  const std::vector<wire::ShardPages>& all = loop(replica).pages;
  const auto found = std::ranges::find(all, shard, &wire::ShardPages::shard);
  return found == all.end() ? wire::ShardPages() : *found;
}

bool Progress::is_cold(ShardId shard, Address replica) const {
  const uint64_t enough = std::max(2 * pages(shard, replica).count, kFewPages);
  return std::ranges::any_of(tip_.shard(shard).replicas, [&](Address other) {
    return pages(shard, other).count > enough && heard(other);
  });
}

bool Progress::is_warm(ShardId shard, Address replica) const {
  return pages(shard, replica).count > kFewPages && !is_cold(shard, replica);
}

bool Progress::is_handing_pages_on(ShardId shard, Address replica) const {
  bool is_copied = false;
  for (const Address other : tip_.shard(shard).replicas) {
    if (other == replica || !live(other)) continue;
    if (!is_cold(shard, other)) return false;
    is_copied |= pages(shard, other).is_copying;
  }
  return is_copied;
}

void Progress::on_room(wire::Room room) {
  const auto found = loops_.find(room.loop);
  if (found == loops_.end() || found->second.boot != room.boot) return;
  LoopProgress& loop = found->second;
  const bool has_lost_one =
      loop.room && !std::ranges::includes(room.shards, loop.room->shards, {}, &wire::ShardBytes::shard,
                                          &wire::ShardBytes::shard);
  if (has_lost_one || (clock_.now() < loop.frees_room_until && room.stored_bytes < loop.least_stored_bytes)) {
    loop.frees_room_until = clock_.now() + kLongestDeletionGap;
    loop.least_stored_bytes = room.stored_bytes;
  }
  loop.room = std::move(room);
}

bool Progress::is_freeing_room() const {
  return std::ranges::any_of(loops_, [&](const auto& it) {
    const LoopProgress& loop = it.second;
    const auto has_left = [&](const wire::ShardBytes& one) {
      return one.shard < tip_.shard_count() && !tip_.shard(one.shard).has_replica(it.first);
    };
    return loop.room && live(it.first) &&
           (clock_.now() < loop.frees_room_until || std::ranges::any_of(loop.room->shards, has_left));
  });
}

void Progress::on_shard_report(const wire::Report& sender, const wire::ShardReport& report) {
  if (report.shard >= shards_.size()) return;
  Shard& shard = shards_[report.shard];
  auto replica = std::ranges::find(shard.replicas, sender.replica, &Replica::address);
  if (replica != shard.replicas.end() && replica->boot == sender.boot && replica->report == report) return;

  const ShardState& state = tip_.shard(report.shard);
  // A report from before a removal may describe a copy that has been deleted since.
  if (report.epoch > state.epoch || report.epoch < state.last_removal) return;
  if (!state.has_replica(sender.replica)) return;
  ++news_;
  if (replica == shard.replicas.end()) {
    std::erase_if(shard.replicas, [&](const Replica& old) { return !state.has_replica(old.address); });
    replica = shard.replicas.insert(shard.replicas.end(), {sender.replica, sender.boot, report});
  } else if (replica->boot == sender.boot) {
    const wire::ShardReport& known = replica->report;
    if (std::tie(report.epoch, report.durable.length) < std::tie(known.epoch, known.durable.length)) {
      // Late, or else the replica has found damage, which mustn't be missed.
      replica->report.damaged |= report.damaged;
      return;
    }
  }
  replica->boot = sender.boot;
  replica->report = report;
  check_for_advance(report.shard);
}

void Progress::check_for_advance(ShardId id) {
  if (shards_[id].advanced || report_of_quorum(id) == nullptr) return;
  shards_[id].advanced = true;
  advanced_.push_back(id);
}

void Progress::cut_without(ShardId shard, Address replica) {
  shards_[shard].left_out = replica;
  shards_[shard].left_out_until = clock_.now() + kSampleInterval;
}

entry::CaughtUp Progress::caught_up() const {
  entry::CaughtUp entry;
  for (ShardId id = 0; id < tip_.shard_count(); ++id) {
    for (const Address replica : tip_.shard(id).newcomers) {
      if (grade_as_reported(id, replica).is_healthy()) entry.replicas.push_back({id, replica});
    }
  }
  return entry;
}

void Progress::note_restart(Address loop) { restarts_[loop] = {clock_.now(), tip_.tail()}; }

bool Progress::warms_up(Address loop) const {
  const auto found = restarts_.find(loop);
  if (found == restarts_.end()) return false;
  const auto passed_ms = static_cast<uint64_t>((clock_.now() - found->second.behind_at) / 1ms);
  return tip_.tail() - found->second.tail > kBusyRecordsPerMs * (passed_ms + 1);
}

void Progress::lost(Address loop, bool relayed) {
  attendance_.forget(loop);
  const auto found = loops_.find(loop);
  if (found == loops_.end()) return;
  found->second.disconnected = true;
  // Its next heartbeat through the other relay may be a whole interval away, and take a slower way.
  const Duration grace = std::max(kReconnectGrace, relayed ? found->second.interval * 3 / 2 : Duration());
  found->second.heard = std::min(found->second.heard, clock_.now() - kSilence + grace);
}

void Progress::observe(MetaIndex commit) {
  CHECK(commit <= tip_.index() && (commits_.empty() || commit >= commits_.back().index));
  const Time now = clock_.now();
  if (commits_.empty() || (commit > commits_.back().index && now - commits_.back().at >= kCommitGrain)) {
    commits_.push_back({commit, now});
    if (commits_.size() > kMaxCommits) commits_.pop_front();
  }
  delays_.advance();
  if (now - weighed_at_ >= 2 * kCommitGrain) weigh_absences();
  if (now < sample_at_) return;
  sample_at_ = now + kSampleInterval;
  attendance_.expire();
  std::erase_if(restarts_, [&](const auto& item) { return now - item.second.behind_at > kWarmUp; });
  primary_weights_.observe(now);
  replica_weights_.observe(now);
  for (ShardId id = 0; id < tip_.shard_count(); ++id) {
    auto& samples = shards_[id].lately_ordered;
    samples[0] = std::exchange(samples[1], tip_.shard(id).ordered.length);
    if (now >= shards_[id].left_out_until && std::exchange(shards_[id].left_out, {}) != Address())
      check_for_advance(id);
  }
}

// After a stall that all have shared, the loops are heard again one by one. So the figure falls only
// gradually.
void Progress::weigh_absences() {
  usual_absence_ =
      std::max(usual_absence_ - (clock_.now() - std::exchange(weighed_at_, clock_.now())), Duration());
  std::vector<Duration> absences;
  for (const Member& member : tip_.members()) {
    for (uint8_t loop = 0; member.role == Role::kStorage && loop < member.loops; ++loop) {
      if (const Duration away = absence(member.address(loop)); away < kLongestUsualAbsence)
        absences.push_back(
            std::max(away, std::min(delays_.repeated(member.address(loop)), kLongestUsualAbsence)));
    }
  }
  if (absences.empty()) return;
  const auto quartile = absences.begin() + std::ssize(absences) / 4;
  std::ranges::nth_element(absences, quartile);
  usual_absence_ = std::max(usual_absence_, *quartile);
}

const wire::ShardReport* Progress::report_of_quorum(ShardId shard) const {
  const ShardState& state = tip_.shard(shard);
  if (state.epoch == Epoch()) return nullptr;
  const wire::ShardReport* best = nullptr;
  const std::vector<Replica>& replicas = shards_[shard].replicas;
  const Address left_out = shards_[shard].left_out;
  for (const Replica& candidate : replicas) {
    const Extent& durable = candidate.report.durable;
    if (candidate.report.epoch != state.epoch ||
        !leads_to(best != nullptr ? best->durable : state.ordered, durable))
      continue;
    const auto has_copy = [&](Address address) {
      const auto replica = std::ranges::find(replicas, address, &Replica::address);
      return address != left_out && replica != replicas.end() && replica->report.epoch == state.epoch &&
             replica->report.durable.length >= durable.length && replica->boot == tip_.boot_of(address);
    };
    if (left_out != Address() && left_out != state.primary && !has_copy(state.primary)) continue;
    if (is_quorum(tip_, shard, has_copy)) best = &candidate.report;
  }
  return best;
}

Extent Progress::durable_on_quorum(ShardId shard) const {
  const wire::ShardReport* report = report_of_quorum(shard);
  return report != nullptr ? report->durable : tip_.shard(shard).ordered;
}

void Progress::fill_cut(entry::Cut& cut) {
  cut.advances.clear();
  cut.linked.clear();
  std::vector<const wire::ShardReport*> reports;
  reports.reserve(advanced_.size());
  auto next = advanced_.begin();
  for (size_t linked_bytes = 0; next != advanced_.end() && linked_bytes < kEnoughLinkedBytes; ++next) {
    CHECK(shards_[*next].advanced);  // So no shard is in the cut twice.
    shards_[*next].advanced = false;
    if (const wire::ShardReport* report = report_of_quorum(*next))
      linked_bytes += reports.emplace_back(report)->linked.size();
  }
  advanced_.erase(advanced_.begin(), next);
  std::ranges::sort(reports, {}, &wire::ShardReport::shard);
  uint64_t records = 0;
  for (const wire::ShardReport* report : reports) {
    const Extent& from = tip_.shard(report->shard).ordered;
    const Extent& to = report->durable;
    CHECK(to.length > from.length && to.numbered <= to.records);
    if (!list_linked(*report, records, cut)) continue;
    cut.advances.push_back(
        {report->shard, to.length - from.length, to.records - from.records, to.numbered - from.numbered});
    records += to.records - from.records;
  }
}

bool Progress::list_linked(const wire::ShardReport& report, uint64_t records_before, entry::Cut& cut) {
  linked_.clear();
  const auto fits = [&](const LinkedRecords& linked) {
    return linked.first + linked.count <= report.durable.records.value && linked.shard < tip_.shard_count();
  };
  if (!take_linked_records(report.linked, linked_) || !std::ranges::all_of(linked_, fits)) return false;
  // The replica may not have known of the last cuts, which have listed the earlier ones.
  const uint64_t ordered = tip_.shard(report.shard).ordered.records.value;
  for (const LinkedRecords& linked : linked_) {
    if (linked.first >= ordered)
      cut.linked.emplace_back(linked).first = records_before + (linked.first - ordered);
  }
  return true;
}

entry::LinksClosed Progress::closed_links() const {
  entry::LinksClosed entry;
  for (ShardId id = 0; id < tip_.shard_count(); ++id) {
    if (tip_.shard(id).links.is_advanced_by(shards_[id].closed)) entry.shards.push_back(shards_[id].closed);
  }
  return entry;
}

const LoopProgress& Progress::loop(Address address) const {
  const auto found = loops_.find(address);
  return found == loops_.end() ? unheard_ : found->second;
}

Duration Progress::absence(Address address) const {
  const LoopProgress& progress = loop(address);
  Time since = progress.heard;
  if (progress.applied != MetaIndex()) {
    const auto missed = std::ranges::upper_bound(commits_, progress.applied, {}, &Commit::index);
    if (missed != commits_.end()) since = std::min(since, missed->at);
  }
  return clock_.now() - since;
}

std::optional<Duration> Progress::lag(Address address) const {
  const Duration silence = clock_.now() - loop(address).heard;
  if (silence >= kSilence) return std::nullopt;
  return absence(address) - silence;
}

Contact Progress::contact(Address address) const {
  const LoopProgress& progress = loop(address);
  const Duration silence = clock_.now() - progress.heard;
  if (progress.boot == BootId{} || silence >= kSilence) return Contact::kSilent;
  const bool is_live = progress.boot == tip_.boot_of(address) && silence < kLiveWithin &&
                       absence(address) < patience() - (kSilence - kLiveWithin);
  return is_live ? Contact::kLive : Contact::kHeard;
}

bool Progress::seems_up(Address address) const {
  if (live(address)) return true;
  const LoopProgress& progress = loop(address);
  return progress.boot != BootId{} && progress.boot == tip_.boot_of(address) && !progress.disconnected &&
         absence(address) < kLongestUsualAbsence && Tree(tip_.members(), fan_out_).is_large();
}

Time Progress::away_since(Address address) const {
  const LoopProgress& progress = loop(address);
  const auto found = progress.boot == BootId{} ? inherited_.find(address) : inherited_.end();
  return found == inherited_.end() ? progress.heard : found->second;
}

std::map<Address, Time> Progress::absences() const {
  std::map<Address, Time> away;
  for (ShardId id = 0; id < tip_.shard_count(); ++id) {
    for (const Address replica : tip_.shard(id).replicas) {
      if (!live(replica)) away[replica] = away_since(replica);
    }
  }
  return away;
}

const wire::ShardReport* Progress::report(ShardId shard, Address replica) const {
  const std::vector<Replica>& replicas = shards_[shard].replicas;
  const auto found = std::ranges::find(replicas, replica, &Replica::address);
  if (found == replicas.end() || found->boot != tip_.boot_of(replica)) return nullptr;
  return found->report.epoch < tip_.shard(shard).last_removal ? nullptr : &found->report;
}

Offset Progress::stored(ShardId shard, Address replica) const {
  const wire::ShardReport* known = report(shard, replica);
  return known == nullptr ? Offset()
                          : std::min(known->durable.length, tip_.shard(shard).end_of(known->epoch));
}

Grade Progress::grade(ShardId shard, Address replica) const {
  Grade grade = grade_as_reported(shard, replica);
  if (tip_.shard(shard).is_newcomer(replica)) grade.copy = std::min(grade.copy, Copy::kBehind);
  return grade;
}

Grade Progress::grade_as_reported(ShardId shard, Address replica) const {
  const LoopProgress& progress = loop(replica);
  Grade grade{
      .contact = contact(replica), .disk_full = progress.disk_full, .disk_hangs = progress.disk_hangs};
  if (const wire::ShardReport* known = report(shard, replica)) {
    const Offset length = stored(shard, replica);
    grade.copy = length >= tip_.shard(shard).ordered.length   ? Copy::kComplete
                 : length >= shards_[shard].lately_ordered[0] ? Copy::kRecent
                                                              : Copy::kBehind;
    grade.damaged = known->damaged;
  }
  return grade;
}

bool Progress::has_quorum(ShardId shard, const std::function<bool(const Grade&)>& test,
                          Address except) const {
  return is_quorum(tip_, shard,
                   [&](Address replica) { return replica != except && test(grade(shard, replica)); });
}

bool Progress::serves(ShardId shard) const {
  const ShardState& state = tip_.shard(shard);
  const auto works = [&](Address replica) {
    return grade(shard, replica).is_working() && !attendance_.complains(state.primary, replica);
  };
  return is_quorum(tip_, shard, works) && state.primary_boot == tip_.boot_of(state.primary) &&
         works(state.primary) && attendance_.gets_requests(state.primary);
}

}  // namespace metalog
