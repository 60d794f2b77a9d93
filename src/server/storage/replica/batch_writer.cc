#include "server/storage/replica/batch_writer.h"

namespace metalog::storage {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kMaxHeldBytes = 64 * kMiB;
constexpr uint64_t kMaxHeldEntries = 50'000;
// The metalog keeps a shard's sequence ranges until they are in its log.
constexpr Duration kNumberingInterval = 100ms;
constexpr Duration kReminderInterval = 15ms;

}  // namespace

bool BatchWriter::holds_more_than(double part_of_limit) const {
  const auto exceeds = [&](uint64_t pending, double limit) {
    return static_cast<double>(pending) > part_of_limit * limit;
  };
  return exceeds(replica_log_.pending_bytes(), kMaxHeldBytes) ||
         exceeds(replica_log_.end().length - replica_log_.settled().length, kMaxHeldEntries) ||
         context_.log.congested() || context_.index.congested();
}

void BatchWriter::make_room(size_t size_bytes) {
  if (entries_.size() + size_bytes > kBatchBytes) flush();
}

void BatchWriter::add(const Entry& entry) {
  if (count_++ == 0) hints_.begin(replica_log_.shard(), epoch_, replica_log_.end().length);
  const size_t at = entries_.size();
  append_entry(entries_, entry);
  if (entry.is_record()) encode(home_keys_, *entry.home_key);
  replica_log_.add_entry(entry, {at, static_cast<uint32_t>(entries_.size() - at)}, hints_);
}

void BatchWriter::flush() {
  if (count_ == 0) return;
  CHECK(entries_.size() <= kMaxBatchBytes);  // Otherwise no follower would take it.
  const Batch batch{replica_log_.shard(), epoch_, replica_log_.end().length - count_, count_,
                    entries_.view()};
  replica_log_.close_batch(batch);
  replicate(batch);
  context_.feed.send_hints(hints_);
  entries_.clear_and_shrink();
  home_keys_.clear_and_shrink();
  count_ = 0;
}

void BatchWriter::replicate(const Batch& batch) {
  for (const Address replica : replica_log_.ordering().replicas) {
    if (replica == context_.env.self) continue;
    const bool is_paused = context_.paused_streams.is_paused(batch.shard, replica, context_.env.now);
    context_.send(replica,
                  Replicate{is_paused ? Batch{batch.shard, batch.epoch, batch.end()} : batch,
                            context_.state().erasures().count(), is_paused ? Bytes() : home_keys_.view()});
  }
}

void BatchWriter::poll() {
  log_outcomes();
  log_dates();
  log_numbers();
  flush();
  remind_followers();
}

void BatchWriter::log_outcomes() {
  for (const OutcomeEntry& outcome_entry : replica_log_.links().take_outcomes()) {
    make_room(sizeof(OutcomeEntry));
    add({.kind = EntryKind::kOutcome, .outcome_entry = outcome_entry});
  }
}

void BatchWriter::log_dates() {
  for (const HoldEntry& date : replica_log_.hold_changes().take_unlogged_dates()) {
    make_room(sizeof date);
    add({.kind = EntryKind::kHold, .hold = date});
  }
}

void BatchWriter::log_numbers() {
  if (replica_log_.end().numbered >= replica_log_.ordering().ordered.records) return;
  number_at_ = std::min(number_at_, context_.env.now + kNumberingInterval);
  if (!context_.due(number_at_)) return;
  Buffer packed;
  auto numbering = pack_seq_ranges(replica_log_.ordering().seq_ranges, replica_log_.end().numbered, packed);
  // An earlier primary's bytes say how far the log is numbered.
  if (!numbering) {
    return context_.env.halt(
        text("shard ", replica_log_.shard(), "'s log and the metalog disagree on its records' numbers"));
  }
  for (const ForgettingEntry& forgetting : replica_log_.hold_changes().unlogged_forgettings()) {
    make_room(sizeof forgetting);
    add({.kind = EntryKind::kForgetting, .forgetting = forgetting});
  }
  Buffer points;
  for (TrimPoint point{numbering->first}; point.end < numbering->end;) {
    encode(points, point = context_.state().trim_point_of(replica_log_.shard(), point.end));
  }
  numbering->trim_points = points.view();
  make_room(packed.size() + points.size());
  add({.kind = EntryKind::kNumbering, .numbering = *numbering});
  number_at_ = kNever;
}

// Followers don't acknowledge. One that lost the last batch only finds out from the next, so send one.
void BatchWriter::remind_followers() {
  const Offset ordered = replica_log_.ordering().ordered.length;
  if (std::exchange(seen_ordered_, ordered) != ordered) remind_at_ = kNever;
  if (ordered == replica_log_.end().length) return;
  if (remind_at_ <= context_.env.now) {
    replicate({replica_log_.shard(), epoch_, replica_log_.end().length});
    remind_at_ = kNever;
  }
  if (remind_at_ == kNever) {
    const Duration cuts_way = context_.env.frames.timeout(context_.feed.upstream().current());
    remind_at_ = context_.env.now + std::max(kReminderInterval, cuts_way);
  }
  context_.wake_at(remind_at_);
}

}  // namespace metalog::storage
