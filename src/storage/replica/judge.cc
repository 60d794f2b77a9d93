#include "storage/replica/judge.h"

namespace metalog::storage {

using wire::AppendStatus;

constexpr Duration kDiskPatience = 500ms;

bool Proposal::parse(const Context& context, ShardId shard, Bytes packed, const Conditions& wanted) {
  conditions = wanted;
  bytes = packed;
  records.clear();
  if (packed.empty() || packed.size() > kMaxAppendBytes) return false;
  while (!packed.empty()) {
    if (records.size() == kMaxAppendRecords || !take_record(packed, records.emplace_back())) return false;
    if (records.size() > 1 && records.back().tag != records.front().tag) return false;
  }
  tag = context.key_of(records.front().tag);
  return context.state().home_of(tag) == shard;
}

Ruling Judge::rule(const Proposal& proposal) {
  const auto& [trim_index, if_last] = proposal.conditions;
  if (const MetaIndex applied = context_.state().trims().index; trim_index != wire::kAnyTrim) {
    if (applied < trim_index) return {Ruling::Kind::kWait};
    if (applied > trim_index) return {Ruling::Kind::kAnswer, {.status = AppendStatus::kOutdated}};
  }
  const Ruling ruling = rule_on_ids(proposal);
  if (ruling.kind != Ruling::Kind::kAdmit || !if_last) return ruling;
  return rule_on_condition(proposal.tag, *if_last);
}

Ruling Judge::wait_for(Lookup lookup) {
  if (lookup == Lookup::kWait && loads_at_wait_ != context_.loads_finished()) {
    loads_at_wait_ = context_.loads_finished();
    waiting_since_ = context_.env.now;
  }
  return {Ruling::Kind::kWait};
}

bool Judge::stuck() const {
  return loads_at_wait_ == context_.loads_finished() && context_.env.now - waiting_since_ > kDiskPatience;
}

// Several records are a duplicate only as a whole: each is there, unchanged, and they stand in a row.
Ruling Judge::rule_on_ids(const Proposal& proposal) {
  std::optional<wire::ShardAppendReply> first;
  bool duplicate = true;
  for (size_t i = 0; i < proposal.records.size(); ++i) {
    std::optional<wire::ShardAppendReply> earlier;
    const Lookup lookup = find_id(proposal.tag, proposal.records[i], earlier);
    if (lookup != Lookup::kReady) return wait_for(lookup);
    // Neighbours in this log may be ordered by different cuts, so only their numbers can tell.
    if (earlier && earlier->seq == SeqNum() && proposal.records.size() > 1) return {Ruling::Kind::kWait};
    if (!first) first = earlier;
    duplicate =
        duplicate && earlier && earlier->status == AppendStatus::kDuplicate && earlier->seq == first->seq + i;
  }
  if (!first) return {Ruling::Kind::kAdmit};
  first->status = duplicate ? AppendStatus::kDuplicate : AppendStatus::kIdReused;
  return {Ruling::Kind::kAnswer, *first};
}

Lookup Judge::find_id(const TagKey& tag, const RecordView& record,
                      std::optional<wire::ShardAppendReply>& earlier) {
  const uint32_t hash = id_hash(context_.env.cluster, record.id);
  const auto status_of = [&](const Entry& entry) {
    return same_content(entry.record, record) ? AppendStatus::kDuplicate : AppendStatus::kIdReused;
  };

  Lookup lookup = Lookup::kReady;
  ledger_.mentions().for_each_with_id(tag, hash, [&](const Mention& mention) {
    if (earlier || lookup != Lookup::kReady) return;
    if (ledger_.staged(mention.offset)) writer_.flush();
    Entry entry;
    lookup = history_.read(mention.location, entry);
    if (lookup != Lookup::kReady || entry.record.id != record.id) return;
    earlier = {.status = status_of(entry),
               .claim = {writer_.epoch(), mention.offset + 1},
               .ordinal = mention.ordinal};
  });
  if (earlier || lookup != Lookup::kReady) return lookup;

  std::optional<Identified> found;
  lookup = history_.identify(
      tag, hash, context_.state().trims().before,
      [&](const Entry& entry) { return entry.record.id == record.id; }, found);
  if (found) earlier = {.status = status_of(found->entry), .seq = found->posting.seq};
  return lookup;
}

Ruling Judge::rule_on_condition(const TagKey& tag, SeqNum if_last) {
  Ruling conflict{Ruling::Kind::kAnswer,
                  {.status = AppendStatus::kConflict, .seq = SeqNum::max(), .claim = writer_.claim()}};
  if (if_last == SeqNum::max()) return conflict;
  // The caller may have seen a cut that is still on its way here.
  if (ledger_.through() < std::max(if_last, context_.state().trims().at)) return {Ruling::Kind::kWait};

  if (ledger_.mentions().has(tag)) return conflict;
  SeqNum last;
  if (const Lookup lookup = history_.last(tag, last); lookup != Lookup::kReady) return wait_for(lookup);
  conflict.reply.seq = last;
  if (last > if_last) return conflict;

  Ruling ruling;
  ledger_.links().for_each(tag, [&](const OpenLink& link) {
    if (link.fate) return;
    ruling.kind = Ruling::Kind::kWait;
    if (link.header.conditional && (!ruling.rival || link.header.age < *ruling.rival))
      ruling.rival = link.header.age;
  });
  return ruling.kind == Ruling::Kind::kWait || last == if_last ? ruling : conflict;
}

}  // namespace metalog::storage
