#include "server/storage/replica/batch_writer.h"

namespace metalog::storage {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kMaxHeldBytes = 64 * kMiB;
constexpr uint64_t kMaxHeldEntries = 50'000;
// The metalog keeps a shard's streaks until they are in its log.
constexpr Duration kNumberingInterval = 100ms;
constexpr Duration kReminderInterval = 15ms;

}  // namespace

bool BatchWriter::holds_more_than(double share_of_limit) const {
  const auto exceeds = [&](uint64_t held, double limit) {
    return static_cast<double>(held) > share_of_limit * limit;
  };
  return exceeds(ledger_.held_bytes(), kMaxHeldBytes) ||
         exceeds(ledger_.end().length - ledger_.settled().length, kMaxHeldEntries) ||
         context_.log.congested() || context_.index.congested();
}

void BatchWriter::make_room(size_t size_bytes) {
  if (entries_.size() + size_bytes > kBatchBytes) flush();
}

void BatchWriter::add(const Entry& entry) {
  if (count_++ == 0) hints_.begin(ledger_.shard(), epoch_, ledger_.end().length);
  const size_t at = entries_.size();
  append_entry(entries_, entry);
  ledger_.add_entry(entry, {at, static_cast<uint32_t>(entries_.size() - at)}, hints_);
}

void BatchWriter::flush() {
  if (count_ == 0) return;
  CHECK(entries_.size() <= kMaxBatchBytes);  // Otherwise no follower would take it.
  const Batch batch{ledger_.shard(), epoch_, ledger_.end().length - count_, count_, entries_.view()};
  ledger_.close_batch(batch);
  replicate(batch);
  context_.feed.send_hints(hints_);
  entries_.clear();
  count_ = 0;
}

void BatchWriter::replicate(const Batch& batch) {
  for (const Address replica : ledger_.ordering().replicas) {
    if (replica != context_.env.self) context_.env.send(replica, Replicate{batch});
  }
}

void BatchWriter::poll() {
  log_outcomes();
  log_numbers();
  flush();
  remind_followers();
}

void BatchWriter::log_outcomes() {
  for (const Outcome& outcome : ledger_.links().take_outcomes()) {
    make_room(sizeof(Outcome));
    add({.kind = EntryKind::kOutcome, .outcome = outcome});
  }
}

void BatchWriter::log_numbers() {
  if (ledger_.end().numbered >= ledger_.ordering().ordered.records) return;
  number_at_ = std::min(number_at_, context_.env.now + kNumberingInterval);
  if (!context_.due(number_at_)) return;
  Buffer packed;
  auto numbering = pack_streaks(ledger_.ordering().streaks, ledger_.end().numbered, packed);
  // An earlier primary's bytes say how far the log is numbered.
  if (!numbering) {
    return context_.env.halt(
        text("shard ", ledger_.shard(), "'s log and the metalog disagree on its records' numbers"));
  }
  for (const Forgetting& forgetting : ledger_.hold_changes().unlogged_forgettings()) {
    make_room(sizeof(Forgetting));
    add({.kind = EntryKind::kForgetting, .forgetting = forgetting});
  }
  Buffer points;
  for (TrimPoint point{numbering->first}; point.end < numbering->end;) {
    encode(points, point = context_.state().trim_point_of(ledger_.shard(), point.end));
  }
  numbering->trim_points = points.view();
  make_room(packed.size() + points.size());
  add({.kind = EntryKind::kNumbering, .numbering = *numbering});
  number_at_ = kNever;
}

// Followers don't acknowledge. One that lost the last batch only finds out from the next, so send one.
void BatchWriter::remind_followers() {
  const Offset ordered = ledger_.ordering().ordered.length;
  if (std::exchange(seen_ordered_, ordered) != ordered) remind_at_ = kNever;
  if (ordered == ledger_.end().length) return;
  if (remind_at_ <= context_.env.now) {
    replicate({ledger_.shard(), epoch_, ledger_.end().length});
    remind_at_ = kNever;
  }
  remind_at_ = std::min(remind_at_, context_.env.now + kReminderInterval);
  context_.wake_at(remind_at_);
}

}  // namespace metalog::storage
