#include "server/ordering/state.h"

#include <algorithm>
#include <numeric>

#include "common/base/check.h"
#include "common/base/memory.h"
#include "common/base/text.h"

namespace metalog {
namespace {

// Far beyond any real log, and low enough that no sum over all shards overflows.
constexpr uint64_t kMaxLength = uint64_t{1} << 47;
constexpr uint64_t kTimelineGrainMs = 100;

// Sequence ranges outlive their numbering by one step of `numbered`, for answers that are still on their way.
void drop_numbered_seq_ranges(ShardState& shard) {
  auto& seq_ranges = shard.seq_ranges;
  while (!seq_ranges.empty() && seq_ranges.front().first + seq_ranges.front().count <= shard.ordered.numbered)
    seq_ranges.pop_front();
  std::erase_if(shard.trim_points,
                [&](const TrimPoint& point) { return point.end <= shard.ordered.numbered; });
}

// A cut touches a few lines of each of hundreds of shards, and most have left the cache since the last one.
void prefetch_shards(const std::vector<ShardState>& shards, const entry::Cut& cut) {
  for (const entry::Advance& advance : cut.advances) {
    if (advance.shard >= shards.size()) return;
    prefetch_memory(&shards[advance.shard].ordered);
    prefetch_memory(&shards[advance.shard].seq_ranges, 2 * kCacheLineBytes);
  }
  for (const entry::Advance& advance : cut.advances) {
    const std::deque<SeqRange>& seq_ranges = shards[advance.shard].seq_ranges;
    if (seq_ranges.empty()) continue;
    prefetch_memory(&seq_ranges.back() + 1);
    if (advance.numbered > 0) prefetch_memory(&seq_ranges.front(), 4 * kCacheLineBytes);
  }
}

void change_shard(ShardState& shard, const entry::ShardChange& change, ClusterVersion version) {
  if (change.primary) {
    shard.add_epoch({shard.epoch + 1, shard.ordered.length});
    shard.primary = change.primary->address;
    shard.primary_boot = change.primary->id;
  }
  if (change.replicas.empty()) return;
  for (const Address replica : change.replicas) {
    if (version >= kSecondClusterVersion && !shard.has_replica(replica)) shard.newcomers.push_back(replica);
  }
  const std::vector<Address> before = std::exchange(shard.replicas, change.replicas);
  std::erase_if(shard.newcomers, [&](Address replica) { return !shard.has_replica(replica); });
  if (!std::ranges::all_of(before, [&](Address replica) { return shard.has_replica(replica); })) {
    shard.last_removal = shard.epoch;
  }
}

}  // namespace

Result<Change> State::apply(Bytes entry) {
  const std::optional<EntryHeader> header = verify_entry(entry, hash_);
  if (!header) return Failure{text("metalog entry ", index_ + 1, " doesn't continue the hash chain")};

  const SeqNum tail_before = tail_;
  bool only_cut = is_cut(entry);
  const bool first = index_ == MetaIndex(0);
  cut_.advances.clear();
  cut_.linked.clear();
  bool taken = false;
  if (only_cut) {
    taken = !first && !(keeps_seq_ranges_ && is_abridged(entry)) &&
            decode_cut(keeps_seq_ranges_ ? entry : abridged(entry), cut_) && take_in(cut_);
  } else if (const std::optional<Entry> decoded = decode_entry(entry)) {
    taken = first == std::holds_alternative<entry::Founding>(*decoded) &&
            std::visit([this](const auto& body) { return this->take_in(body); }, *decoded);
    only_cut = std::holds_alternative<entry::Erase>(*decoded) ||
               std::holds_alternative<entry::LinksClosed>(*decoded) ||
               std::holds_alternative<entry::QuotaUse>(*decoded) ||
               std::holds_alternative<entry::FiledReports>(*decoded);
  }
  if (!taken) return Failure{text("metalog entry ", index_ + 1, " is malformed")};

  CHECK(trims_are_in_order());
  ++index_;
  hash_ = header->hash;
  if (first) {
    origin_ = hash_;
    incarnations_.begin({IncarnationId{origin_}, index_, tail_});
  }
  if (std::exchange(term_, header->term) != header->term) coming_forgetting_ = {};
  return Change{cut_.advances, cut_.linked, tail_before, only_cut};
}

Lineage State::lineage() const {
  if (incarnations_.kept.empty()) return {};
  return {incarnations_.current(), incarnations_.kept.back().first, index_};
}

void State::stand_by(const entry::Founding& site, const entry::Boot& boot) {
  CHECK(site.replicas.size() == shards_.size());
  members_ = site.members;
  draining_.clear();
  boots_ = {boot};
  panel_ = {};
  for (ShardId id = 0; id < shard_count(); ++id) {
    ShardState& shard = shards_[id];
    shard.primary = members_.front().address();
    // No cut has counted on them, so they needn't ask whether they have lost ordered entries.
    shard.replicas = shard.newcomers = site.replicas[id];
    shard.replicas.insert(shard.replicas.begin(), shard.primary);
  }
}

void State::stop_keeping_seq_ranges() {
  keeps_seq_ranges_ = false;
  id_window_.past_trims = {};
  for (ShardState& shard : shards_) {
    shard.seq_ranges.clear();
    shard.links = {};
  }
}

// Nothing is trimmed before it is ordered.
bool State::trims_are_in_order() const {
  return trims_.before <= tail_ + 1 && std::max(ids_before(), id_window_.forget_wanted) <= trims_.before &&
         coming_forgetting_ <= tail_ + 1 && id_window_.at_forgettings.size() == trims_.forgettings.size();
}

SeqNum State::spared_before(SeqNum released_at) const {
  const std::vector<SeqNum>& points = id_window_.at_forgettings;
  const auto sparing = std::ranges::upper_bound(points, released_at) - points.begin();
  return sparing == 0 ? SeqNum() : trims_.forgettings.begin()[sparing - 1].before;
}

bool State::fits(const entry::Cut& cut) const {
  auto linked = cut.linked.begin();
  uint64_t records = 0;
  const bool advances_fit = std::ranges::all_of(cut.advances, [&](const entry::Advance& advance) {
    if (advance.shard >= shards_.size()) return false;
    for (records += advance.records; linked != cut.linked.end() && linked->first < records; ++linked) {
      if (linked->first + linked->count > records || linked->shard >= shards_.size()) return false;
    }
    const Extent& ordered = shards_[advance.shard].ordered;
    return advance.length > 0 && advance.length <= kMaxLength - std::min(kMaxLength, ordered.length.value) &&
           advance.records <= advance.length &&
           advance.numbered <= ordered.records + advance.records - ordered.numbered;
  });
  return advances_fit && linked == cut.linked.end();
}

// An attempt is of the epoch that orders its record, and a cut orders only entries of the current one.
void State::add_completions(const entry::Cut& cut) {
  auto advance = cut.advances.begin();
  uint64_t records_before = 0;
  for (const LinkedRecords& linked : cut.linked) {
    for (; linked.first >= records_before + advance->records; ++advance) records_before += advance->records;
    shards_[linked.shard].links.completions.push_back({linked.attempt, tail_ + 1 + linked.first, time_ms_,
                                                       shards_[advance->shard].epoch, advance->shard,
                                                       linked.count});
  }
}

bool State::take_in(const entry::Cut& cut) {
  if (keeps_seq_ranges_) prefetch_shards(shards_, cut);
  if (!fits(cut)) return false;
  // Metalogs of the formats 1 and 2 have no ticks. Until the first, the cuts give the records' ages.
  if (!served_ms_ && cut.time_ms / kTimelineGrainMs > time_ms_ / kTimelineGrainMs)
    timeline_.add({time_ms_, tail_});
  time_ms_ = std::max(time_ms_, cut.time_ms);
  add_completions(cut);
  for (const entry::Advance& advance : cut.advances) {
    ShardState& shard = shards_[advance.shard];
    if (keeps_seq_ranges_ && advance.numbered > 0) drop_numbered_seq_ranges(shard);
    if (keeps_seq_ranges_ && advance.records > 0)
      shard.seq_ranges.push_back({shard.ordered.records, advance.records, tail_ + 1, time_ms_});
    tail_ += advance.records;
    shard.ordered.length += advance.length;
    shard.ordered.records += advance.records;
    shard.ordered.numbered += advance.numbered;
    CHECK(shard.ordered.numbered <= shard.ordered.records);
  }
  if (!cut.lists_linked) unlisted_through_ = tail_;
  return true;
}

bool State::take_in(const entry::LinksClosed& entry) {
  const auto fits = [this](const wire::ClosedLinks& closed) {
    return closed.shard < shards_.size() && closed.through <= tail_;
  };
  if (!std::ranges::all_of(entry.shards, fits)) return false;
  for (const wire::ClosedLinks& closed : entry.shards) shards_[closed.shard].links.close(closed);
  return true;
}

bool State::take_in(const entry::Founding& founding) {
  const size_t count = founding.replicas.size();
  if (!is_tag_hash_version(founding.tag_hash_version) || count > kSlots) return false;
  std::vector<ShardId> pattern = founding.slots;
  if (pattern.empty()) {
    pattern.resize(count);
    std::iota(pattern.begin(), pattern.end(), ShardId{0});
  }
  if (!set_slots(pattern, count)) return false;
  f_ = founding.f;
  tag_hash_version_ = founding.tag_hash_version;
  for (const std::vector<Address>& replicas : founding.replicas) shards_.push_back({.replicas = replicas});
  return take_in(entry::Membership{.members = founding.members});
}

bool State::set_slots(const std::vector<ShardId>& pattern, size_t shard_count) {
  if (shard_count > kSlots || pattern.empty() || std::ranges::max(pattern) >= shard_count) return false;
  slot_pattern_ = pattern;
  return true;
}

bool State::take_in(const entry::Registration& registration) {
  set_boot(registration.boot);
  return true;
}

bool State::take_in(const entry::TermStart& start) {
  for (const entry::Boot& boot : start.admitted) set_boot(boot);
  return true;
}

bool State::take_in(const entry::ShardChanges& entry) {
  const auto known = [this](const entry::ShardChange& change) { return change.shard < shards_.size(); };
  if (!std::ranges::all_of(entry.changes, known)) return false;
  for (const entry::ShardChange& change : entry.changes)
    change_shard(shards_[change.shard], change, version_);
  return true;
}

bool State::take_in(const entry::CaughtUp& entry) {
  const auto known = [this](const entry::ShardReplica& one) { return one.shard < shards_.size(); };
  if (!std::ranges::all_of(entry.replicas, known)) return false;
  for (const auto& [shard, replica] : entry.replicas) std::erase(shards_[shard].newcomers, replica);
  return true;
}

bool State::take_in(const entry::EpochLimit& limit) {
  if (limit.count < 2) return false;
  for (ShardState& shard : shards_) {
    auto& epochs = shard.epochs;
    if (epochs.size() > limit.count) epochs.erase(epochs.begin(), epochs.end() - limit.count);
  }
  return true;
}

bool State::take_in(const entry::Tick& tick) {
  if (tick.served_ms < served_ms_.value_or(0)) return false;
  if (!served_ms_) timeline_.clamp(tick.served_ms);
  served_ms_ = tick.served_ms;
  timeline_.add({tick.served_ms, tail_});
  time_ms_ = std::max(time_ms_, tick.time_ms);
  return true;
}

bool State::take_in(const entry::SetQuota& entry) {
  quotas_.set(entry.quota, index_ + 1);
  return true;
}

bool State::take_in(const entry::QuotaUse& use) {
  if (use.held_before > trims_.before) return false;
  quotas_.add(use, tail_);
  return true;
}

bool State::take_in(const entry::FiledReports& filed) {
  if (version_ < kSecondClusterVersion) return false;
  for (const entry::ReportId& report : filed.reports) receipts_.add(report, index_ + 1);
  return take_in(entry::QuotaUse{filed.appended});
}

bool State::take_in(const entry::WindowTick& tick) {
  IdWindow& window = id_window_;
  if (tick.led_ms < window.led_ms || tick.ids_before < window.ids_before ||
      tick.forget_wanted < window.forget_wanted ||
      std::max(tick.ids_before, tick.forget_wanted) > trims_.before)
    return false;
  window.led_ms = tick.led_ms;
  window.ids_before = tick.ids_before;
  window.forget_wanted = tick.forget_wanted;
  window.trim_points.add({tick.led_ms, trims_.before});
  return true;
}

bool State::take_in(const entry::ComingForgetting& coming) {
  if (is_forgetting() || coming.before > tail_ + 1) return false;
  coming_forgetting_ = coming.before;
  return true;
}

bool State::take_in(const entry::Upgrade& upgrade) {
  if (upgrade.version <= version_) return false;
  if (version_ == kFirstClusterVersion) has_first_versions_records_ = tail_ != SeqNum();
  is_named_ |= index_ == MetaIndex(1) && upgrade.version >= kThirdClusterVersion;
  version_ = upgrade.version;
  return true;
}

bool State::take_in(const entry::SetObjectTerms& entry) {
  if (entry.terms.fence_offset < object_terms_.fence_offset) return false;
  object_terms_ = entry.terms;
  return true;
}

bool State::take_in(const entry::SetWitnesses& entry) {
  if (version_ < kThirdClusterVersion || entry.sets.empty() ||
      std::ranges::any_of(entry.sets, &WitnessSet::empty))
    return false;
  if (panel_.sets.empty()) panel_ = {hash_, tail_};
  panel_.sets = entry.sets;
  return true;
}

bool State::take_in(const entry::Handover& handover) {
  if (version_ < kThirdClusterVersion || handover.step <= handover_.step) return false;
  handover_ = handover;
  return true;
}

bool State::take_in(const entry::Declaration& declaration) {
  std::erase_if(policies_.declarations,
                [&](const entry::Declaration& old) { return old.boot.address == declaration.boot.address; });
  policies_.declarations.push_back(declaration);
  policies_.decide(members_);
  return true;
}

bool State::take_in(const entry::WindowDeclaration& declaration) {
  std::erase_if(declared_windows_,
                [&](const auto& old) { return old.boot.address == declaration.boot.address; });
  declared_windows_.push_back(declaration);
  return true;
}

bool State::take_in(const entry::NewIncarnation& incarnation) {
  if (incarnation.id == IncarnationId{} || incarnations_.knows(incarnation.id)) return false;
  incarnations_.begin({incarnation.id, index_ + 1, tail_});
  if (is_of_restore(incarnation.id)) {
    panel_ = {};
    handover_ = {};
  }
  return true;
}

bool State::take_in(const entry::OldErase& erase) {
  if (erase.compacted > erasures_.count()) return false;
  ShardState& shard = shards_[home_of(erase.tag)];
  if (shard.epoch != Epoch()) shard.add_epoch({shard.epoch + 1, shard.ordered.length});
  return take_in(entry::Erase{erase.compacted, {{erase.tag, tail_, {shard.epoch}}}});
}

bool State::take_in(const entry::Erase& erase) {
  const auto is_ordered = [&](const Erasure& erasure) { return erasure.upto <= tail_; };
  if (erase.compacted > erasures_.count() || !std::ranges::all_of(erase.erasures, is_ordered)) return false;
  erasures_.compact(erase.compacted);
  for (const Erasure& erasure : erase.erasures) erasures_.add(erasure, home_of(erasure.tag), tail_);
  return true;
}

bool State::take_in(const entry::Membership& membership) {
  members_ = membership.members;
  members_index_ = index_ + 1;
  draining_ = membership.draining;
  std::erase_if(boots_, [this](const entry::Boot& boot) { return member_at(boot.address) == nullptr; });
  std::erase_if(declared_windows_,
                [this](const auto& one) { return member_at(one.boot.address) == nullptr; });
  policies_.decide(members_);
  return true;
}

TrimPoint State::trim_point_of(ShardId id, Ordinal record) const {
  const ShardState& shard = shards_[id];
  const auto point = std::ranges::upper_bound(shard.trim_points, record, {}, &TrimPoint::end);
  if (point != shard.trim_points.end()) return *point;
  return {shard.ordered.records, trims_.before};
}

SeqNum State::trim_point_of(ShardId id, Offset entry) const {
  CHECK(keeps_seq_ranges_);
  const std::vector<PastTrim>& past = id_window_.past_trims;
  const auto next =
      std::ranges::upper_bound(past, entry, {}, [id](const PastTrim& trim) { return trim.lengths[id]; });
  return next != past.end() ? next->before : trims_.before;
}

void State::note_past_trim() {
  PastTrim past{trims_.before};
  past.lengths.reserve(shards_.size());
  for (const ShardState& shard : shards_) past.lengths.push_back(shard.ordered.length);
  id_window_.add_past_trim(std::move(past));
  if (version_ >= kSecondClusterVersion) id_window_.limit_past_trims();
}

bool State::take_in(const entry::Trim& trim) {
  const SeqNum before = std::max(trims_.before, trim.before);
  if (before > tail_ + 1 || trim.forget_before > before) return false;
  if (before > trims_.before && keeps_seq_ranges_) note_past_trim();
  // A hold needs the forgettings of its cut, so they stay until its shard's log has them.
  SeqNum needed_from = before;
  for (ShardState& shard : shards_) {
    const Ordinal end = shard.ordered.records;
    // No cut of an idle shard comes to drop these, and they would keep every later forgetting.
    if (!shard.trim_points.empty() && shard.trim_points.back().end <= shard.ordered.numbered &&
        shard.ordered.numbered == end)
      drop_numbered_seq_ranges(shard);
    if (!shard.seq_ranges.empty() && (shard.trim_points.empty() || shard.trim_points.back().end < end))
      shard.trim_points.push_back({end, trims_.before});
    if (!shard.trim_points.empty()) needed_from = std::min(needed_from, shard.trim_points.front().before);
  }
  trims_.before = before;
  trims_.index = index_ + 1;
  trims_.at = tail_;
  if (trim.forget_before >= coming_forgetting_) coming_forgetting_ = {};
  // Releases up to 0.3.0 forgot tags at once.
  id_window_.ids_before = std::max(id_window_.ids_before, trim.forget_before);

  std::vector<Forgetting>& events = trims_.forgettings;
  std::vector<SeqNum>& id_points = id_window_.at_forgettings;
  if (trim.forget_before > (events.empty() ? SeqNum(1) : events.back().before)) {
    if (!events.empty() && events.back().at == tail_) events.pop_back();
    id_points.resize(events.size());
    events.push_back({tail_, trim.forget_before});
    id_points.push_back(id_window_.ids_before);
  }
  const auto old = std::ranges::lower_bound(events, needed_from, {}, &Forgetting::at) - events.begin();
  if (old > 1) {
    events.erase(events.begin(), events.begin() + (old - 1));
    id_points.erase(id_points.begin(), id_points.begin() + (old - 1));
  }
  return true;
}

void State::set_boot(const entry::Boot& boot) {
  const auto place = std::ranges::lower_bound(boots_, boot.address, {}, &entry::Boot::address);
  if (place != boots_.end() && place->address == boot.address) {
    *place = boot;
  } else {
    boots_.insert(place, boot);
  }
}

BootId State::boot_of(Address replica) const {
  const auto place = std::ranges::lower_bound(boots_, replica, {}, &entry::Boot::address);
  return place != boots_.end() && place->address == replica ? place->id : BootId{};
}

void trace_cut(Trace& trace, const char* point, const State& state, std::span<const entry::Advance> advances,
               Time now) {
  for (const entry::Advance& advance : advances) {
    const Offset length = state.shard(advance.shard).ordered.length;
    trace.entries(point, advance.shard, length - advance.length, length, now);
  }
}

const Member* State::member_at(Address loop) const {
  const auto found = std::ranges::find_if(members_, [&](const Member& member) {
    return member.role == role_of(loop) && loop_of(loop) < member.loops &&
           member.address(loop_of(loop)) == loop;
  });
  return found == members_.end() ? nullptr : &*found;
}

}  // namespace metalog
