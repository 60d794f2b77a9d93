// What the metalog says, up to some entry. Every node that has applied the same entries has the same State.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/actor/actor.h"
#include "common/actor/trace.h"
#include "common/base/result.h"
#include "common/wire/consent.h"
#include "common/wire/member.h"
#include "common/wire/report.h"
#include "common/wire/shard.h"
#include "server/ordering/entry.h"
#include "server/ordering/erasures.h"
#include "server/ordering/id_window.h"
#include "server/ordering/incarnations.h"
#include "server/ordering/policies.h"
#include "server/ordering/quotas.h"
#include "server/ordering/seq_range.h"
#include "server/ordering/timeline.h"
#include "server/ordering/trims.h"

namespace metalog {

// With f+2, one slow replica delays no one. With 2f+1, f+1 are left after f failures, and can order.
inline size_t full_replica_count(size_t f) { return std::max(f + 2, 2 * f + 1); }

struct EpochStart {
  Epoch epoch;
  Offset start;
};

// How the log was trimmed when a shard's records below `end` were ordered, back to the point before this one.
struct TrimPoint {
  Ordinal end;
  SeqNum before;
};

inline constexpr const char* kAwaitsSecondVersion =
    "the cluster has version 1, and serves once every node of its file is up with release 0.5.0 or later";

inline constexpr const char* kHandedOver = "the cluster has stopped, to hand over to its standby";

enum class Verdict { kPending, kOrdered, kDead };

struct ShardState {
  // Below this offset the epochs are compacted. An ordered batch begins here, unless it is zero.
  Offset known_from() const { return epochs.empty() ? Offset() : epochs.front().start; }
  bool has_compacted(Epoch old) const { return known_from() > Offset() && old < epochs.front().epoch; }
  // The length at which an epoch ended: Offset::max() for the current and later ones, zero for a compacted
  // one.
  Offset end_of(Epoch ended) const;
  // The epoch of the entry at this offset, from `known_from` on. Past the ordered length, the current one.
  Epoch epoch_at(Offset offset) const;
  // An offset of an epoch that hasn't begun yet is pending. One of a compacted epoch counts as dead.
  Verdict judge(const EpochOffset& epoch_offset) const;
  // The sequence range with this record. Null if it isn't ordered, or was ordered too long ago.
  const SeqRange* seq_range_of(Ordinal record) const;
  bool has_replica(Address replica) const;
  bool is_newcomer(Address replica) const { return std::ranges::count(newcomers, replica) > 0; }
  // Whether anything may rely on this replica's copy.
  bool counts_on(Address replica) const { return has_replica(replica) && !is_newcomer(replica); }
  // It takes the place of the last one, if that ordered nothing.
  void add_epoch(EpochStart next);

  Epoch epoch;
  Address primary{};
  BootId primary_boot{};
  std::vector<Address> replicas;
  // Those of them that have never caught up since they were added. The first cluster version lists none.
  std::vector<Address> newcomers;
  Epoch last_removal;  // The epoch that began when a replica was last removed, or zero.
  Extent ordered;
  std::vector<EpochStart> epochs;  // Rising in both fields.
  // Every sequence range from `ordered.numbered` on, and some before, for answers that are still on their
  // way.
  std::deque<SeqRange> seq_ranges;
  // For those of the sequence ranges that a later trim has followed. A hold begins at the trim point of its
  // cut.
  std::vector<TrimPoint> trim_points;
  ShardLinks links;
};

// What one entry did, for those who react to it.
struct Change {
  std::span<const entry::Advance> advances;
  std::span<const LinkedRecords> linked;  // Empty unless the State keeps completions.
  SeqNum tail_before;
  // No epoch, replica, boot, member or trim changed. Erasures, closed links and quotas' use count as cuts,
  // since they come often too.
  bool only_cut = false;
};

class State {
 public:
  // Applies the encoded entry at index() + 1. Fails, changing nothing, if it is malformed or doesn't
  // continue the hash chain. The Change is valid until the next call.
  Result<Change> apply(Bytes entry);
  // Makes cuts much cheaper, for a node that takes what it needs from each Change. It has no completions
  // then, takes abridged entries too, and can make no snapshot.
  void stop_keeping_seq_ranges();
  // For a standby's storage loops, which follow snapshots of another cluster. The State gets these members
  // and replicas, and names this boot. The first of the members is every shard's primary, and stands for the
  // backup. No entry may follow.
  void stand_by(const entry::Founding& site, const entry::Boot& boot);
  std::string snapshot() const;
  // Fails with EPROTO if the release is too old for it.
  static Result<State> from_snapshot(Bytes snapshot, const SoftwareRelease& reader = this_release());

  // Whoever applies an entry that raises it past its own release's must halt.
  ClusterVersion version() const { return version_; }
  // Nothing is served at the first version, so no writer needs its formats. The leader raises it by itself.
  bool may_serve() const { return version_ >= kSecondClusterVersion; }

  // Zero until the first entry, which founds the cluster. Until then there are no shards and no members.
  MetaIndex index() const { return index_; }
  uint64_t hash() const { return hash_; }
  // The first entry's hash. It differs between two foundings.
  uint64_t origin() const { return origin_; }
  // The founding begins the first, whose ID is the origin.
  const Incarnations& incarnations() const { return incarnations_; }
  Lineage lineage() const;
  wire::SeenEntry newest() const { return {incarnations_.current(), index_}; }
  bool has(const wire::SeenEntry& entry) const {
    return entry.index <= index_ && !incarnations_.contradicts(entry.incarnation, entry.index);
  }
  // Whether the other is certainly of another history. If its incarnation began after this State's last
  // entry, only the other can tell.
  bool has_parted_from(const Lineage& other) const {
    return other.first <= index_ &&
           incarnations_.contradicts(other.incarnation, std::min(index_, other.newest));
  }
  Term term() const { return term_; }
  SeqNum tail() const { return tail_; }
  // Versions before 0.3.0 ordered the records up to this one, in cuts that had no completions.
  SeqNum unlisted_through() const { return unlisted_through_; }
  // Whether every input has left its posting under `wire::input_key`. The first cluster version made none,
  // and a forgetting can take one whose tag lives on. Once it is false, it stays so.
  bool indexes_all_inputs() const {
    return trims_.forgettings.empty() &&
           (version_ >= kSecondClusterVersion ? !has_first_versions_records_ : tail_ == SeqNum());
  }
  // It tells this cluster from every other, also from one that is founded again with the same ID, and a
  // restore keeps it. Zero if the cluster was founded before the third version: its steps' keys must not
  // change.
  uint64_t name() const { return is_named_ ? origin_ | 1 : 0; }
  // No later record has an earlier time.
  uint64_t time_ms() const { return time_ms_; }
  // A clock that runs only while the cluster serves, as of the newest tick. Empty before the first.
  std::optional<uint64_t> served_ms() const { return served_ms_; }
  // A record that was there when that clock read `served_ms`, and nearly the newest such. Zero if none is
  // known.
  SeqNum last_by(uint64_t served_ms) const { return timeline_.last_by(served_ms); }

  const ObjectTerms& object_terms() const { return object_terms_; }
  // No lock has had a higher fence in this history, and every later one is higher.
  uint64_t last_fence() const { return object_terms_.fence_offset + tail_.value; }
  const Policy& policy() const { return policies_.in_effect; }
  const Policies& policies() const { return policies_; }
  // At most one for each sequencer that is a member.
  const std::vector<entry::WindowDeclaration>& declared_windows() const { return declared_windows_; }
  const Quotas& quotas() const { return quotas_; }
  const ReportReceipts& receipts() const { return receipts_; }

  // Whether some shard has had a primary since the founding or the last restore. Sequencers that have all
  // lost their disks found a second metalog. Until storage nodes have accepted it, a barrier could pass a log
  // that has records off as empty. After a restore, it could miss what the hosts carry.
  bool in_use() const {
    return std::ranges::any_of(shards_,
                               [](const ShardState& shard) { return shard.primary_boot != BootId{}; });
  }
  bool is_newly_restored() const { return !in_use() && incarnations_.last_restore(); }
  // How many replicas of a shard may fail.
  size_t f() const { return f_; }
  ShardId shard_count() const { return static_cast<ShardId>(shards_.size()); }
  const ShardState& shard(ShardId id) const { return shards_[id]; }
  const std::vector<ShardId>& slot_pattern() const { return slot_pattern_; }
  ShardId home_of_slot(size_t slot) const {
    return slot_pattern_[static_cast<uint32_t>(slot) % static_cast<uint32_t>(slot_pattern_.size())];
  }
  ShardId home_of(const TagKey& tag) const { return home_of_slot(tag.slot()); }
  // Only the founding says which it is.
  TagHasher hasher(ClusterId cluster) const {
    CHECK(tag_hash_version_ != 0);
    return {cluster, tag_hash_version_};
  }

  const std::vector<Member>& members() const { return members_; }
  // The entry that last changed them.
  MetaIndex members_index() const { return members_index_; }
  // The node that has this loop, or null.
  const Member* member_at(Address loop) const;
  // Storage nodes whose replicas are being moved away.
  const std::vector<Address>& draining() const { return draining_; }
  bool is_draining(Address loop) const { return std::ranges::count(draining_, with_loop(loop, 0)) > 0; }
  // A storage loop's registered boot or a sequencer's admitted one, or zero.
  BootId boot_of(Address replica) const;
  Tenure tenure(Address loop) const { return {boot_of(loop), index_}; }

  const entry::Handover& handover() const { return handover_; }
  const WitnessPanel& panel() const { return panel_; }
  const Trims& trims() const { return trims_; }
  const IdWindow& id_window() const { return id_window_; }
  SeqNum ids_before() const { return id_window_.ids_before; }
  // How far the forgetting reaches that is announced and not yet ordered, or zero.
  SeqNum coming_forgetting() const { return coming_forgetting_; }
  bool is_forgetting() const { return coming_forgetting_ != SeqNum(); }
  // A forgetting spares a tag until the ID point has passed its release. This is how far those reach that
  // spare one which was released at this trim point, or zero.
  SeqNum spared_before(SeqNum released_at) const;
  const Erasures& erasures() const { return erasures_; }
  // For an ordered record whose sequence range the shard still has.
  TrimPoint trim_point_of(ShardId id, Ordinal record) const;
  // The trim point at the cut that ordered this entry, or a later one that no ID point separates from it,
  // unless it is IdWindow::is_vague.
  SeqNum trim_point_of(ShardId id, Offset entry) const;
  // What was ordered when the trim point last moved. Zero if only an old snapshot could have told.
  Offset length_at_trim(ShardId id) const {
    return id_window_.past_trims.empty() ? Offset() : id_window_.past_trims.back().lengths[id];
  }

 private:
  struct Image;
  struct Additions;

  // Each is false, and changes nothing, if the entry doesn't fit this state.
  bool take_in(const entry::Cut& cut);
  bool take_in(const entry::Founding& founding);
  bool take_in(const entry::Registration& registration);
  bool take_in(const entry::ShardChanges& entry);
  bool take_in(const entry::CaughtUp& entry);
  bool take_in(const entry::Membership& membership);
  bool take_in(const entry::Trim& trim);
  static bool take_in(const entry::Reclaim& /*reclaim*/) { return true; }
  bool take_in(const entry::TermStart& start);
  bool take_in(const entry::EpochLimit& limit);
  bool take_in(const entry::Tick& tick);
  bool take_in(const entry::Declaration& declaration);
  bool take_in(const entry::WindowDeclaration& declaration);
  bool take_in(const entry::FiledReports& filed);
  bool take_in(const entry::NewIncarnation& incarnation);
  bool take_in(const entry::OldErase& erase);
  bool take_in(const entry::Erase& erase);
  bool take_in(const entry::LinksClosed& entry);
  bool take_in(const entry::WindowTick& tick);
  bool take_in(const entry::ComingForgetting& coming);
  bool take_in(const entry::SetQuota& entry);
  bool take_in(const entry::QuotaUse& use);
  bool take_in(const entry::Upgrade& upgrade);
  bool take_in(const entry::SetObjectTerms& entry);
  bool take_in(const entry::SetWitnesses& entry);
  bool take_in(const entry::Handover& handover);

  bool trims_are_in_order() const;
  void note_past_trim();
  bool fits(const entry::Cut& cut) const;
  void add_completions(const entry::Cut& cut);
  bool set_slots(const std::vector<ShardId>& pattern, size_t shard_count);
  void set_boot(const entry::Boot& boot);

  ClusterVersion version_ = kFirstClusterVersion;
  bool has_first_versions_records_ = false;  // From the second on.
  bool is_named_ = false;
  MetaIndex index_;
  uint64_t hash_ = 0;
  uint64_t origin_ = 0;
  Incarnations incarnations_;
  Term term_;
  SeqNum tail_;
  SeqNum unlisted_through_;
  uint64_t time_ms_ = 0;
  std::optional<uint64_t> served_ms_;
  Timeline timeline_;
  Policies policies_;
  std::vector<entry::WindowDeclaration> declared_windows_;
  Quotas quotas_;
  ReportReceipts receipts_;
  ObjectTerms object_terms_;
  uint8_t f_ = 0;
  uint8_t tag_hash_version_ = 0;
  std::vector<ShardState> shards_;
  std::vector<ShardId> slot_pattern_;  // It repeats. A table of all slots would miss the cache.
  std::vector<Member> members_;
  MetaIndex members_index_;
  std::vector<Address> draining_;
  std::vector<entry::Boot> boots_;  // By rising address.
  WitnessPanel panel_;
  entry::Handover handover_;
  Trims trims_;
  IdWindow id_window_;
  SeqNum coming_forgetting_;
  Erasures erasures_;
  bool keeps_seq_ranges_ = true;

  // Kept between calls, so that applying a cut allocates nothing.
  entry::Cut cut_;
};

// For a cut that `state` has just applied.
void trace_cut(Trace& trace, const char* point, const State& state, std::span<const entry::Advance> advances,
               Time now);

}  // namespace metalog
