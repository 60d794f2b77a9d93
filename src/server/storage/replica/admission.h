// Decides whether an append may enter the log: by its request IDs first, and then by its condition.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "common/wire/shard.h"
#include "server/storage/holds/unhashed_ids.h"
#include "server/storage/replica/batch_writer.h"
#include "server/storage/replica/key_owners.h"
#include "server/storage/replica/pending_conditions.h"

namespace metalog::storage {

// What must hold for an append to be admitted, as in wire::ShardAppend.
struct Conditions {
  bool operator==(const Conditions&) const = default;

  SeqNum since;
  SeqNum forgotten_before;
  Offset ordered;
  std::optional<SeqNum> if_last;
  wire::HoldChange hold{};
  SeqNum upto;
  wire::QuotaRoom room{};
  wire::Holder holder{};
  bool guarded = false;
};

// Views of a request's records, which share a home tag.
struct Proposal {
  // Takes the records, once the fields before `bytes` are set. False if they are malformed, or not at home on
  // this shard.
  [[nodiscard]] bool parse(const Context& context, ShardId shard, Bytes packed);
  // Whether it begins a workflow that the cluster runs.
  bool is_start() const;
  bool is_inner_start() const;  // By another workflow.
  // Whether it has a signal, and isn't marked as meant for a workflow.
  bool has_plain_signal() const;

  TagKey tag;
  TenantId tenant{};
  Conditions conditions;
  Bytes bytes;
  uint32_t first_id_hash = 0;
  wire::Guard guard;  // If it is guarded.
  boost::container::small_vector<RecordView, 1> records;
};

struct Ruling {
  enum class Kind {
    kAdmit,
    kAnswer,  // With `reply`.
    kWait,    // For a cut, the disk or an open link.
  };

  Kind kind = Kind::kAdmit;
  wire::ShardAppendReply reply;
  std::optional<Age> rival;  // The oldest conditional append whose link it waits for.
  HoldEntry hold;            // To be written with what is admitted, unless its change is kNone.
  uint64_t ticket = 0;       // As in KeyOwners::Finding.
};

class Admission {
 public:
  Admission(Context& context, const ReplicaLog& replica_log, BatchWriter& writer, KeyOwners& owners)
      : context_(context),
        replica_log_(replica_log),
        writer_(writer),
        history_(context, replica_log),
        owners_(owners) {}

  // It holds only until the next entry is added.
  Ruling rule(const Proposal& proposal);
  // Whether it is the usual append, which `rule` would admit: one record with one tag and a new ID, whose
  // date and condition no trim has reached. That is much cheaper to tell.
  bool admits_as_usual(const Proposal& proposal);
  // A further tag's hold may keep a record after its home tag has dropped the ID. `kept` rises to such a
  // record
  // that this one would repeat, under the further tags that are at home here.
  Lookup find_held_repeat(const RecordView& record, SeqNum& kept);
  Ruling refuse_for_trim(wire::AppendStatus status, SeqNum seq) const;
  // A ruling has waited long for a disk that has finished no read since.
  bool stuck() const;
  // Whether a ruling since `begin_review` has waited for something that a new record could bring, too.
  bool awaits_records() const { return awaits_records_; }
  // All that wait are about to be ruled on again.
  void begin_review() { awaits_records_ = false; }
  // Whether the record should wait a moment, so that one of its tags' releases finds none on its way.
  bool holds_back(const RecordView& record);
  // Only this ends that wait. An append with links is admitted twice, and no hold may come between.
  void note_release_written(const TagKey& tag) { ending_.erase(tag); }
  // The append that was just admitted is about to be written.
  void note_condition(const Conditions& conditions) {
    if (!conditions.if_last || *conditions.if_last == SeqNum() || is_held_) return;
    pending_conditions_.add(*conditions.if_last, replica_log_.end().length, replica_log_.settled().length);
  }
  bool delays_forgetting() const {
    return pending_conditions_.has_one_below(context_.state().coming_forgetting(),
                                             replica_log_.ordering().ordered.length);
  }

 private:
  // These two are false if that can't be told cheaply.
  bool ends_with(const TagKey& tag, SeqNum seq);
  bool is_new_id(const TagKey& tag, uint32_t id_hash);
  // If the ID is taken, `earlier` says by which record, and whether its content is the same.
  // Otherwise `trimmed` rises to the newest trimmed record that may have had it, if the index still knows
  // one.
  Lookup find_id(const TagKey& tag, Bytes id, const RecordView& record,
                 std::optional<wire::ShardAppendReply>& earlier, SeqNum& trimmed);
  Lookup find_held_repeat(const TagKey& tag, const RecordView& record, uint32_t further_hash, SeqNum& kept);
  Ruling wait_for(Lookup lookup);
  std::optional<Ruling> rule_on_keys(const Proposal& proposal);
  // Goes by `hold_`.
  Ruling rule_on_records(const Proposal& proposal);
  Ruling rule_on_ids(const Proposal& proposal);
  Ruling rule_on_further_tags(const Proposal& proposal);
  Ruling answer_question(const Proposal& question);
  // For IDs that no kept record has. `trimmed` is the newest record that had one, or zero.
  Ruling rule_on_window(const Proposal& proposal, SeqNum trimmed);
  Ruling rule_on_chosen_ids(const Proposal& proposal);
  // The replica has every ID that a call with this date or a later one may repeat.
  SeqNum ids_lost_before() const;
  Ruling rule_on_date(const TagKey& tag, SeqNum since);
  // `lost` is false if no command has taken a record from the tag since this date.
  Lookup find_loss_by_command(const TagKey& tag, SeqNum since, bool& lost);
  Ruling rule_on_condition(const TagKey& tag, SeqNum if_last, const Conditions& conditions);
  Ruling rule_on_guard(const TagKey& tag, const wire::Guard& guard);

  // For an append that may otherwise be admitted.
  Ruling rule_on_hold(const Proposal& proposal, wire::HoldChange change);
  // The same, for one that is meant for a workflow which goes on.
  Ruling rule_on_signal(const Proposal& proposal);
  Ruling rule_on_plain_signal(const Proposal& proposal);
  // Refuses the record if its tag, taken for a workflow's, has ended.
  Ruling rule_on_ending(const TagKey& tag, const RecordView& record);
  // The same, for one that holds its tag, and may begin a workflow or hand it to the cluster.
  Ruling rule_on_inner_start(const Proposal& proposal);
  Ruling rule_on_unknown_past(const Proposal& proposal);
  // `lost` is the tag's marker, unless that is zero or the tag has been a workflow's.
  Lookup find_plain_loss(const TagKey& tag, SeqNum& lost);
  Ruling rule_on_start(const Proposal& proposal);
  Ruling rule_on_hand_over(const Proposal& proposal);
  std::optional<Ruling> rule_on_quota(const Proposal& proposal);
  Ruling refuse_as_ended(SeqNum result) const;
  Ruling rule_on_release(const Proposal& proposal);
  Ruling rule_on_command(const Proposal& proposal);
  Ruling wait_for_quiet(const TagKey& tag);
  Ruling rule_on_end(const TagKey& tag, const Hold& hold, SeqNum last);
  Ruling rule_on_overtaken_end(const TagKey& tag, const Hold& hold, SeqNum upto, SeqNum last);
  // Whether a release may have let a forgetting make the tag new since this copy was sent.
  Lookup find_renewal(const TagKey& tag, const Conditions& conditions, bool& renewed);
  bool may_gain_records(const TagKey& tag) const;
  SeqNum kept_from() const { return hold_.kept_from(context_.state().trims().before); }

  Context& context_;
  const ReplicaLog& replica_log_;
  BatchWriter& writer_;
  TagHistory history_;
  KeyOwners& owners_;
  UnhashedIds unhashed_ids_{context_, replica_log_};
  std::vector<PendingPosting> pending_;
  // Of the tag that is being ruled on. Most rulings meet nothing below the trim point, and so go without it.
  Hold hold_;
  bool met_trimmed_ = false;
  bool is_held_ = false;  // The last ruling found its tag held, so no forgetting can take it.
  PendingConditions pending_conditions_;
  bool awaits_records_ = false;
  std::optional<uint64_t> loads_at_wait_;
  Time waiting_since_;
  bool awaits_cut_ = false;        // The lookup that has just said kWait has started no load.
  std::map<TagKey, Time> ending_;  // Tags whose release waits, and until when their records do.
};

}  // namespace metalog::storage
