#include "server/storage/replica/ledger.h"

#include "common/wire/workflow.h"
#include "server/ordering/note_tags.h"
#include "server/storage/holds/held_estimate.h"

namespace metalog::storage {
namespace {

// The processor prefetches a longer row by itself.
constexpr uint64_t kFirstMentions = 8;

}  // namespace

Ledger::Ledger(Context& context, ShardId shard, SavedLedger saved, const SavedHolds& holds,
               const SavedFates& fates)
    : context_(context),
      shard_(shard),
      end_(saved.settled),
      durable_(saved.settled),
      settled_(saved.settled),
      through_(saved.through),
      max_seq_(saved.max_seq),
      links_(context, shard),
      fates_(context, shard, fates),
      holds_(context.env, context.index, context.held_disk, shard, holds) {
  for (StoredLink& link : saved.links) links_.add(std::move(link));
}

SavedLedger Ledger::save() const {
  SavedLedger saved{settled_, through_, max_seq_};
  for (const auto& [offset, link] : links_.all()) {
    if (offset < settled_.length) saved.links.push_back(link);
  }
  return saved;
}

Landmark Ledger::landmark() const {
  const auto oldest = links_.all().begin();
  const bool open = oldest != links_.all().end() && oldest->first < settled_.length;
  return {open ? oldest->second.batch_start : settled_, max_seq_};
}

// (epoch, offset) names one entry for good, so it doesn't matter who sent it.
bool Ledger::is_alive(const Batch& batch, Offset vouched) const {
  const ShardState& shard = ordering();
  if (batch.first >= shard.ordered.length) return batch.epoch == shard.epoch;
  if (batch.first < shard.known_from()) {
    return shard.has_forgotten(batch.epoch) && batch.end() <= std::min(vouched, shard.known_from());
  }
  return batch.epoch == shard.epoch_at(batch.first) && batch.end() <= shard.end_of(batch.epoch);
}

bool Ledger::add_batch(const Batch& batch, Offset vouched, std::optional<uint64_t> position) {
  if (batch.first != end_.length || batch.count == 0 || batch.entries.size() > kMaxBatchBytes ||
      !is_alive(batch, vouched)) {
    return false;
  }
  if (!held_.empty()) prefetch_memory(&held_.back());
  Entry entry;
  bool sound = true;
  bool of_old_epoch = batch.epoch < ordering().epoch;
  for (Bytes rest = batch.entries; sound && !rest.empty();) {
    const size_t before = rest.size();
    sound =
        take_entry(rest, entry) &&
        note(entry, {batch.entries.size() - before, static_cast<uint32_t>(before - rest.size())}, nullptr);
    if (sound && entry.kind == EntryKind::kLink)
      of_old_epoch |= entry.link.attempt.epoch < context_.state().shard(entry.link.attempt.home).epoch;
  }
  if (!sound || end_.length != batch.end()) {
    drop_staged();
    return false;
  }
  // The batch may come after the purge, and only what is of an ended epoch can have been erased.
  std::string redacted;
  if (!position)
    position = context_.log.append(of_old_epoch ? context_.redactor().clean(batch, redacted) : batch);
  hold(batch, *position);
  return true;
}

void Ledger::add_entry(const Entry& entry, Location at, Stretch& hints) {
  hints.add_entry();
  if (entry.kind == EntryKind::kLinkedRecord) hints.add_attempt(entry.link.attempt.counter, end_.records);
  CHECK(note(entry, at, &hints));
}

void Ledger::close_batch(const Batch& batch) {
  CHECK(is_alive(batch, Offset()));
  hold(batch, context_.log.append(batch));
}

bool Ledger::note(const Entry& entry, Location at, Stretch* hints) {
  switch (entry.kind) {
    case EntryKind::kRecord:
    case EntryKind::kLinkedRecord:
      note_record(entry, at, hints);
      break;
    case EntryKind::kLink:
      if (!note_link(entry, at, hints)) return false;
      break;
    case EntryKind::kOutcome:
      if (entry.outcome.link >= end_.length) return false;
      links_.add_outcome(entry.outcome, end_.length);
      staged_outcomes_.push_back(entry.outcome.link);
      break;
    case EntryKind::kHold:
      if (!hold_changes_.add(entry.hold, end_)) return false;
      break;
    case EntryKind::kForgetting:
      hold_changes_.add_forgetting(entry.forgetting);
      break;
    case EntryKind::kOldNumbering:
    case EntryKind::kNumbering:
      if (entry.numbering.end > settled_.records && !unpack_streaks(entry.numbering, logged_streaks_))
        return false;
      if (!hold_changes_.add_trim_points(entry.numbering.trim_points, settled_.records)) return false;
      end_.numbered = entry.numbering.end;
      break;
  }
  ++end_.length;
  return true;
}

void Ledger::note_record(const Entry& entry, Location at, Stretch* hints) {
  const RecordView& record = entry.record;
  const auto mention = [&](const TagKey& tag, uint32_t id) {
    mentions_.push({tag, end_.length, end_.records, at, id});
    if (hints != nullptr) hints->add_tag(tag.fingerprint());
  };
  mention(context_.key_of(record.tag), id_hash(context_.env.cluster, record.id));
  record.for_each_also([&](Bytes also) {
    const TagKey tag = context_.key_of(also);
    const ShardId home = context_.state().home_of(tag);
    if (home == shard_ && also != record.tag) mention(tag, 0);
    if (home != shard_ && entry.kind == EntryKind::kLinkedRecord)
      fates_.add(end_.records, entry.link.attempt, home);
  });
  if (wire::is_note(record.id) && !carries_note_tag(record)) mention(note_key_, 0);
  ++end_.records;
}

bool Ledger::carries_note_tag(const RecordView& record) {
  if (note_tag_.empty()) {
    note_tag_ = note_tags(context_.env.cluster, context_.state()).at(shard_);
    note_key_ = context_.key_of(note_tag_);
  }
  bool found = record.tag == note_tag_;
  record.for_each_also([&](Bytes also) { found |= also == note_tag_; });
  return found;
}

bool Ledger::note_link(const Entry& entry, Location at, Stretch* hints) {
  if (entry.link.attempt.home >= context_.state().shard_count()) return false;
  StoredLink link{.offset = end_.length,
                  .batch_start = closed(),
                  .location = at,
                  .header = entry.link,
                  .home_tag = context_.key_of(entry.record.tag),
                  .id_hash = id_hash(context_.env.cluster, entry.record.id)};
  entry.record.for_each_also([&](Bytes also) {
    const TagKey tag = context_.key_of(also);
    if (context_.state().home_of(tag) != shard_ || std::ranges::count(link.tags, tag) > 0) return;
    link.tags.push_back(tag);
    if (hints != nullptr) hints->add_tag(tag.fingerprint());
  });
  links_.add(std::move(link));
  return true;
}

void Ledger::hold(const Batch& batch, uint64_t position) {
  CHECK(batch.first == closed().length && batch.end() == end_.length);
  for (uint64_t number = closed_mentions(); number < mentions_.end(); ++number) {
    mentions_[number].location.position += position;
  }
  for (auto link = links_.all().rbegin(); link != links_.all().rend() && link->first >= batch.first; ++link) {
    link->second.location.position += position;
  }
  const Location location{position, static_cast<uint32_t>(batch.entries.size())};
  held_.push_back({batch.epoch, end_, location, mentions_.end(), std::exchange(staged_outcomes_, {}),
                   end_.length <= ordering().ordered.length});
  held_bytes_ += location.size_bytes;
  Env& env = context_.env;
  env.trace.entries(ordering().primary == env.self ? "written" : "copied", shard_, batch.first, batch.end(),
                    env.now);
  context_.counters.logged_bytes += location.size_bytes;
  unsynced_.push_back({end_, position + location.size_bytes});
}

void Ledger::drop_staged() {
  end_ = closed();
  mentions_.drop_from(closed_mentions());
  links_.truncate(end_.length);
  fates_.truncate(end_.records);
  hold_changes_.truncate(end_.length);
  staged_outcomes_.clear();
}

void Ledger::drop_dead() {
  // Each batch is judged by its own epoch, which may have ended long before the newest began.
  const Offset logged = closed().length;
  while (!held_.empty() && !held_.back().came_ordered &&
         ordering().judge({held_.back().epoch, held_.back().end.length}) == Verdict::kDead) {
    held_bytes_ -= held_.back().location.size_bytes;
    held_.pop_back();
  }
  announced_ = std::min(announced_, held_.size());
  drop_staged();
  CHECK(settled_.length <= end_.length && end_.length <= logged);
  if (end_.length == logged) return;
  context_.log.truncate(shard_, end_.length);
  while (!unsynced_.empty() && unsynced_.back().end.length > end_.length) unsynced_.pop_back();
  if (durable_.length > end_.length) durable_ = end_;
}

void Ledger::prefetch() const {
  if (!unsynced_.empty()) prefetch_memory(&unsynced_.front());
  const ShardState& shard = ordering();
  if (held_.empty() || settled_.length >= shard.ordered.length) return;
  prefetch_memory(&held_.front(), sizeof(HeldBatch) + kCacheLineBytes);
  if (!shard.streaks.empty()) prefetch_memory(&shard.streaks.back());
  const uint64_t end = mentions_.begin() + std::min(shard.ordered.records - settled_.records, kFirstMentions);
  for (uint64_t number = mentions_.begin(); number < end; ++number) prefetch_memory(&mentions_[number]);
}

size_t Ledger::announce(size_t limit) {
  const Offset ordered = ordering().ordered.length;
  size_t postings = 0;
  for (; postings < limit && announced_ < held_.size() && held_[announced_].end.length <= ordered;
       ++announced_) {
    const uint64_t begin = announced_ == 0 ? mentions_.begin() : held_[announced_ - 1].mentions_end;
    const uint64_t end = held_[announced_].mentions_end;
    if (postings == 0) context_.index.prefetch(shard_, kWholeShard, 0);
    const bool read_here = is_read_here();
    for (uint64_t number = begin; number < end; ++number) {
      const Mention& mention = mentions_[number];
      context_.index.prefetch(shard_, mention.tag, mention.id_hash);
      if (read_here) context_.live.prefetch(mention.tag);
    }
    postings += 1 + end - begin;
  }
  return postings;
}

void Ledger::settle_announced() {
  for (; announced_ > 0 && settle(held_.front()); --announced_, held_.pop_front()) {
    held_bytes_ -= held_.front().location.size_bytes;
  }
}

void Ledger::poll() {
  if (next_sync_position() <= context_.log.durable_position()) {
    const Offset synced = context_.log.durable(shard_);
    for (; !unsynced_.empty() && unsynced_.front().end.length <= synced; unsynced_.pop_front()) {
      context_.env.trace.entries("synced", shard_, durable_.length, unsynced_.front().end.length,
                                 context_.env.now);
      durable_ = unsynced_.front().end;
    }
  }
  settle_announced();  // An earlier turn may have lacked their numbers.
  CHECK(durable_.length <= end_.length);
  CHECK(!held_.empty() || held_bytes_ == 0);
  if (complete()) through_ = std::max(through_, context_.state().tail());
}

bool Ledger::settle(const HeldBatch& batch) {
  CHECK(batch.end.length > settled_.length && batch.end.records >= settled_.records);
  Index& index = context_.index;
  const Streak* streak = nullptr;
  if (const uint64_t count = batch.end.records - settled_.records; count > 0) {
    // No cut splits a batch, so one streak numbers all of it.
    streak = streak_of(settled_.records);
    if (streak == nullptr) return false;
    // The streak may come from a peer's bytes, or the disk's.
    const SeqNum last = streak->seq_of(batch.end.records - 1);
    if (batch.end.records > streak->first + streak->count || last > context_.state().tail()) {
      context_.env.halt(text("shard ", shard_, "'s log and the metalog disagree on how many records it has"));
      return false;
    }
    const bool read_here = is_read_here();
    for (uint64_t number = mentions_.begin(); number < batch.mentions_end; ++number) {
      const Mention& mention = mentions_[number];
      if (mention.id_hash != 0) context_.live.on_settled(mention.tag, mention.location, read_here);
      index.add(shard_, mention.tag,
                {streak->seq_of(mention.ordinal), streak->time_ms, mention.location, mention.id_hash});
      if (holds_.any())
        sample_for_holds(context_.log, holds_, mention.tag, streak->seq_of(mention.ordinal),
                         mention.location);
    }
    index.add(shard_, kWholeShard, {last, streak->time_ms, batch.location, static_cast<uint32_t>(count)});
    fates_.settle(batch.end.records, *streak);
    // Whatever follows in this log, a link's record too, gets a higher number.
    through_ = std::max(through_, last);
    max_seq_ = std::max(max_seq_, last);
  }
  hold_changes_.settle(batch.end, streak);
  for (const Offset link : batch.outcomes) max_seq_ = std::max(max_seq_, links_.close(link));

  mentions_.drop_before(batch.mentions_end);
  settled_ = batch.end;
  return true;
}

const Streak* Ledger::streak_of(Ordinal record) {
  while (!logged_streaks_.empty() &&
         logged_streaks_.front().first + logged_streaks_.front().count <= record) {
    logged_streaks_.pop_front();
  }
  if (!logged_streaks_.empty() && logged_streaks_.front().first <= record) return &logged_streaks_.front();
  return ordering().streak_of(record);
}

}  // namespace metalog::storage
