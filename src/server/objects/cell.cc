// The records of an object's tag, by their request IDs:
//
//   $state/RANDOM/BYTES  {"version", "state"}, and perhaps a transaction's "offer". Empty if it has no value.
//   $queue/, $lock/, $position/  The same, with a queue's, a lock's or a position's value, encoded.
//   $op/ID               {"op", "answer"}, in one batch with the state that follows.
//   $lease/DIGEST        Of a call's ID and `upto`, in one batch with the value that gives that call a lease.
//   $mark/RANDOM         It commits a transaction's offers.
//   $fence/RANDOM        It breaks another writer's condition.
//   $priority/RANDOM     A writer that keeps losing races asks the others to give way.
#include "server/objects/cell.h"

#include <charconv>

#include "common/base/joined.h"
#include "common/base/text.h"
#include "common/wire/record.h"

namespace metalog::objects {
namespace {

using client::Page;

constexpr uint32_t kLongestStep = 256;
constexpr Milliseconds kReservationTime{500};
constexpr size_t kMostPassedOver = 10'000;
// A release costs as much as an append, so there is one for this many bytes written. Any engine may have
// written them, so each value's request ID ends with the count.
constexpr size_t kBytesForATidying = 8 * kKiB;
constexpr size_t kRecordOverheadBytes = 100;

}  // namespace

// Others may append to the tag, or name it as a further one. Their records are passed over, unless the tag
// has nothing else: then the caller has probably taken a name that is in use. The object's own notes never
// count against it, however many its callers have left.
Task<Reply<Snapshot>> Cell::walk_back(std::optional<uint64_t> upto) {
  Snapshot snapshot;
  size_t foreign = 0;
  for (uint32_t step = 1;;) {
    client::Read read{.tag = tag_, .upto = upto, .limit = step, .backward = true, .follows = false};
    if (deadline_ != kNever)
      read.timeout =
          std::chrono::ceil<Milliseconds>(std::max<Duration>(deadline_ - world_.timers.now(), 1ms));
    const Reply<Page> page = co_await world_.read(read);
    if (failed_with(page, ErrorCode::kTrimmed)) {
      if (std::exchange(step, 1) > 1) continue;
      snapshot.is_lost = true;
      if (snapshot.last == 0) snapshot.last = page.error().seq - 1;
      if (snapshot.changed == 0) snapshot.changed = page.error().seq - 1;
      co_return snapshot;
    }
    if (!page) co_return page.error();
    snapshot.tail = std::max(snapshot.tail, page->upto);
    for (const client::Record& record : *page) {
      const bool is_own = record.tag == tag_;
      if (snapshot.last == 0) {
        snapshot.last = record.seq;
        if (is_own && record.id.starts_with(kPriorityKind))
          snapshot.courtesy = record.id.starts_with(kReservationKind) ? kReservationTime : kCourtesy;
      }
      if (!is_note_of_an_object(record.id)) snapshot.changed = std::max(snapshot.changed, record.seq);
      if (is_own && record.id.starts_with(kind_)) {
        snapshot.seq = record.seq;
        snapshot.value = record.data;
        snapshot.has_other_use = false;
        const Bytes count = record.id.substr(record.id.rfind('/') + 1);
        std::from_chars(count.begin(), count.end(), untidy_bytes_);
        co_return snapshot;
      }
      if (!is_own && (record.id.starts_with(kMarkKind) || record.id == kErasedId))
        snapshot.marks.push_back({std::string(record.tag), std::string(record.id)});
      else if (!is_own || !is_note_of_an_object(record.id))
        snapshot.has_other_use |= ++foreign > kMostPassedOver || is_own;
    }
    if (!page->more || foreign > kMostPassedOver) co_return snapshot;
    upto = page->next;
    step = std::min(2 * step, kLongestStep);
  }
}

// A trim may have taken the value only because a newer one has been written since the walk began, and an
// erasure may be later than the snapshot.
Task<Reply<bool>> Cell::confirm_loss(const Snapshot& lost, std::optional<uint64_t> upto) {
  const Reply<Page> latest = co_await world_.read(client::Read::latest(tag_));
  if (failed_with(latest, ErrorCode::kTrimmed)) co_return !upto || latest.error().seq <= *upto + 1;
  if (!latest) co_return latest.error();
  co_return !latest->empty() && latest->begin()->seq == lost.last && lost.tail != 0;
}

Task<Reply<Snapshot>> Cell::look(std::optional<uint64_t> upto) {
  for (;;) {
    Reply<Snapshot> snapshot = co_await walk_back(upto);
    if (!snapshot) co_return snapshot;
    if (snapshot->is_lost) {
      const Reply<bool> confirmed = co_await confirm_loss(*snapshot, upto);
      if (!confirmed) co_return confirmed.error();
      if (!*confirmed && !upto) continue;
      if (!*confirmed)
        co_return Error{.code = ErrorCode::kTrimmed, .retry = true, .message = "the snapshot is too old"};
    }
    if (!snapshot->has_other_use) co_return snapshot;
    co_return invalid(
        text("the tag '", tag_, "' is in use, and not as a ", kind_.substr(1, kind_.size() - 2)));
  }
}

Task<Reply<Snapshot>> Cell::open(bool asks_priority) {
  for (uint64_t own_priority = 0;;) {
    Reply<Snapshot> snapshot = co_await look();
    if (!snapshot) co_return snapshot;
    if (snapshot->is_lost) {
      // A new value gives the tag a last record that can be read, and keeps out what was made of the lost
      // one.
      uint64_t last = snapshot->last;
      Reply<uint64_t> written = co_await write(last, "");
      if (failed_with(written, ErrorCode::kConflict) && written.error().seq < last) {
        last = written.error().seq;
        written = co_await write(last, "");
      }
      if (written) lost_upto_ = last;
      if (!written && !failed_with(written, ErrorCode::kConflict)) co_return written.error();
    } else if (snapshot->courtesy > 0ms && snapshot->last != own_priority) {
      const Reply<bool> changed = co_await await_change(snapshot->last, snapshot->courtesy);
      if (!changed) co_return changed.error();
      if (!*changed) co_return snapshot;
    } else if (std::exchange(asks_priority, false) && world_.asking_priority.insert(tag_).second) {
      const Reply<client::Appended> priority = co_await note(kPriorityKind, std::nullopt);
      world_.asking_priority.erase(tag_);
      if (!priority) co_return priority.error();
      own_priority = priority->seq;
    } else {
      co_return snapshot;
    }
  }
}

Task<Reply<bool>> Cell::await_change(uint64_t last, Milliseconds wait) {
  const client::Read read{.tag = tag_, .after = last, .limit = 1, .wait = wait};
  const Reply<Page> page = co_await world_.read(read);
  if (!page && !failed_with(page, ErrorCode::kTrimmed)) co_return page.error();
  co_return !page || !page->empty();
}

Task<Reply<uint64_t>> Cell::write(uint64_t if_last, std::string value, std::vector<Companion> companions,
                                  WriteOptions options) {
  size_t untidy_bytes = untidy_bytes_ + value.size() + kRecordOverheadBytes;
  for (const Companion& record : companions) untidy_bytes += record.data.size() + kRecordOverheadBytes;
  if (untidy_bytes >= kBytesForATidying) untidy_bytes = 0;
  companions.push_back({joined(new_id(kind_), "/", untidy_bytes), std::move(value)});
  std::vector<client::Batch::Entry> entries;
  entries.reserve(companions.size());
  for (const Companion& record : companions) entries.push_back({record.data, record.id, record.also});
  client::Batch batch{.tag = tag_, .entries = entries, .if_last = if_last, .hold = options.hold};
  if (options.since) batch.passed = client::Passed{world_.timers.now(), options.since};
  const Reply<client::Appended> appended = co_await world_.append(batch);
  if (!appended) co_return appended.error();
  written_ = appended->seq + entries.size() - 1;
  owes_tidying_ |= untidy_bytes == 0;
  co_return written_;
}

Task<Reply<Done>> Cell::fence(uint64_t if_last) {
  const Reply<client::Appended> appended = co_await note(kFenceKind, if_last);
  if (!appended && !failed_with(appended, ErrorCode::kConflict)) co_return appended.error();
  co_return Done();
}

// If it fails, the next one makes up for it.
Task<Done> Cell::tidy() {
  if (std::exchange(owes_tidying_, false)) std::ignore = co_await world_.give_up(tag_, written_, written_);
  co_return Done();
}

void Cell::tidy_meanwhile() {
  if (!owes_tidying_ || tidying_.is_running() || world_.timers.now() < next_tidying_) return;
  next_tidying_ = world_.timers.now() + kTidyingGap;
  tidying_ = tidy();
}

// Two writers with one ID and the same value would both be told that they had written it. The time keeps that
// from happening if two engines' generators ever meet.
std::string Cell::new_id(Bytes kind) const {
  Timers& timers = world_.timers;
  return joined(kind, timers.random.next(), "-", timers.unix_ms());
}

Task<Reply<client::Appended>> Cell::note(Bytes kind, std::optional<uint64_t> if_last) {
  const std::string id = new_id(kind);
  const client::Batch::Entry entry{.id = id};
  // It begins no hold, since the object may have been released.
  return world_.append({.tag = tag_, .entries = {&entry, 1}, .if_last = if_last});
}

}  // namespace metalog::objects
