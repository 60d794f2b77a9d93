#include "server/storage/holds/forward_copier.h"

#include <cerrno>

#include "server/storage/trim/spare_room.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxListedTags = 1 << 18;
constexpr size_t kListedPagesPerTurn = 2;
// The tags whose reads are in flight together.
constexpr size_t kWindowTags = 32;
constexpr size_t kPagePostings = 256;
constexpr size_t kPageBytes = 256 * kKiB;
// The more tags are sorted by their place in the log, the more of their records share a read.
constexpr size_t kMaxParkedBytes = 4 * kMiB;
constexpr size_t kLoopGatheredBytes = 32 * kMiB;
// Appends and fetches wait while a turn copies.
constexpr size_t kLoopTurnBytes = 128 * kKiB;
constexpr size_t kCostOfATagBytes = 512;
// Every pass looks at every held tag. This keeps that to a few hundredths of the loop's time.
constexpr Duration kRestPerUnchangedTag = 100us;
constexpr Duration kRetryDelay = 200ms;
// Each write is synced, which costs as much as the bytes of a large one.
constexpr size_t kLeastWriteBytes = 512 * kKiB;
constexpr uint64_t kLeastRewriteBytes = 64 * kKiB;
// A record that no peer has fails every rewrite, so those take only a share of the time.
constexpr int kRestsPerAbandonedPass = 2;
constexpr Duration kScrubInterval = 250ms;

bool is_short_of_room(const Context& context) {
  return context.held_disk.free_bytes() < context.log.stored_bytes() || context.log.full();
}

}  // namespace

bool ForwardCopier::copy_forward_to(SeqNum before, const std::vector<TruncationPoint>& truncation_points) {
  if (!holds_.any() && stage_ == Stage::kResting) holds_.skip_to(before, replica_log_.settled().length);
  if (holds_.copied_forward() >= before) return true;
  if (stage_ != Stage::kResting) return false;
  const bool hurried = context_.log.full() && !starved_;
  if (!hurried && !context_.due(rest_until_)) return false;

  settled_trim_ = std::max(settled_trim_, before);
  // Copies take room before the log gives any back, so a disk that is short of it goes in small steps.
  if (is_short_of_room(context_)) {
    const auto step =
        std::ranges::lower_bound(truncation_points, holds_.copied_forward(), {}, &TruncationPoint::max_seq);
    if (step != truncation_points.end()) before = std::min(before, step->max_seq + 1);
  }
  // Without room, IDs get no grace. Those of the newest trim point's commands must stay all the same, since a
  // late attempt has the date of a new call.
  holds_.begin_copying_forward(before, settled_trim_, starved_ ? settled_trim_ : before);
  length_ = replica_log_.settled().length;
  begin_pass(before);
  return false;
}

void ForwardCopier::begin_pass(SeqNum before) {
  CHECK(listed_.empty() && window_.empty() && parked_.empty() && !records_);
  stage_ = Stage::kListing;
  before_ = before;
  began_at_ = context_.env.now;
  cursor_ = TagKey{};
  loop_shards_ = std::max<size_t>(context_.log.shards().size(), 1);
  live_bytes_ = unchanged_tags_ = 0;
  awaited_loads_.reset();
  context_.wake_at(context_.env.now);
}

void ForwardCopier::poll() {
  const State& state = context_.state();
  if (replica_log_.through() >= state.trims().at) settled_trim_ = state.trims().before;
  if (stage_ == Stage::kResting) {
    const bool unfit = holds_.file().damaged() || holds_.file().is_stale();
    if (unfit && has_room_to_rewrite() && context_.due(mend_at_)) return begin_rewrite();
    if (holds_.any()) return only_a_rewrite_helps() && context_.due(mend_at_) ? begin_rewrite() : scrub();
    // A hold that has yet to settle may reach below any trim that this replica hasn't caught up with.
    if (replica_log_.through() >= state.trims().at)
      holds_.skip_to(state.trims().before, replica_log_.settled().length);
    return;
  }
  if (stage_ == Stage::kListing) list();
  if (stage_ == Stage::kCopying) copy();
  const bool was_congested = output().congested();
  const size_t least_bytes = stage_ >= Stage::kFlushing ? 1 : kLeastWriteBytes;
  if (const Status status = output().poll(room_spared_by_copies(context_, has_commands()), least_bytes);
      !status)
    return give_up(status.failure());
  if (was_congested && !output().congested()) context_.wake_at(context_.env.now);
  if (stage_ == Stage::kFlushing && output().flushed()) end_pass();
  if (stage_ == Stage::kAbandoning && output().flushed())
    stop_pass(kRestsPerAbandonedPass * (context_.env.now - began_at_));
}

void ForwardCopier::on_copy(const PulledCopy& copy) {
  if (borrower_.on_copy(copy)) awaited_loads_.reset();
}

void ForwardCopier::list() {
  std::vector<ListedTag> page;
  for (size_t pages = 0; cursor_ && listed_.size() < kMaxListedTags; ++pages) {
    if (pages == kListedPagesPerTurn) return context_.wake_at(context_.env.now);
    if (holds_.tags(before_, cursor_, page) != Lookup::kReady) return;
    listed_.insert(listed_.end(), page.begin(), page.end());
  }
  stage_ = Stage::kCopying;
}

void ForwardCopier::copy() {
  // A damaged batch is repaired without a load, so that is waited for by the clock.
  if (is_gathering() || output().congested() ||
      (awaited_loads_ == context_.loads_finished() && !context_.due(rest_until_))) {
    return;
  }
  turn_bytes_ = 0;
  bool goes_on = true;
  while (goes_on && !turn_is_over() && fill_window()) goes_on = advance_window();
  // The next pass may go by a later trim, which the peers have followed already.
  if (borrower_.has_timed_out()) stage_ = Stage::kAbandoning;
  if (window_.empty() && gathered_.empty()) {
    const bool was_gathering = std::exchange(records_, nullptr) != nullptr;
    if (!parked_.empty() && (was_gathering || listed_.empty() || parked_bytes_ >= kMaxParkedBytes))
      begin_gathering();
    if (!records_ && listed_.empty()) stage_ = cursor_ ? Stage::kListing : Stage::kFlushing;
  }
  goes_on |= turn_is_over();
  awaited_loads_ = goes_on ? std::nullopt : std::optional(context_.loads_finished());
  context_.wake_at(rest_until_ = context_.env.now + (goes_on ? 0ms : kRetryDelay));
}

bool ForwardCopier::turn_is_over() const { return turn_bytes_ * loop_shards_ >= kLoopTurnBytes; }

bool ForwardCopier::is_gathering() {
  if (!records_ || records_->done()) return false;
  if (context_.bulk_reader.poll()) context_.wake_at(context_.env.now);
  return !records_->done();
}

// False if it stays empty.
bool ForwardCopier::fill_window() {
  for (; window_.size() < kWindowTags && !gathered_.empty(); gathered_.pop_front()) {
    window_.push_back(std::move(gathered_.front()));
  }
  if (records_ || parked_bytes_ >= kMaxParkedBytes) return !window_.empty();
  for (; window_.size() < kWindowTags && !listed_.empty(); listed_.pop_front()) {
    window_.push_back({listed_.front()});
    holds_.prefetch_events(listed_.front().tag);
    if (listed_.front().is_stored) holds_.file().prefetch_hold(listed_.front().tag);
  }
  return !window_.empty();
}

// False if no tag has left it.
bool ForwardCopier::advance_window() {
  std::vector<Work> waiting;
  for (Work& work : window_) {
    if (advance(work) == Lookup::kReady) continue;
    if (!work.needs_gathering()) {
      waiting.push_back(std::move(work));
      continue;
    }
    parked_bytes_ += work.memory_bytes();
    parked_.emplace(std::exchange(work.gather_at, UINT64_MAX), std::move(work));
  }
  const bool progressed = waiting.size() < window_.size();
  window_.clear();
  std::ranges::move(waiting, std::back_inserter(window_));
  return progressed;
}

// Tags that began at about one time have their records in one stretch of the log.
void ForwardCopier::begin_gathering() {
  const size_t most_bytes = kLoopGatheredBytes / loop_shards_;
  std::vector<Location> locations;
  for (size_t size_bytes = 0; !parked_.empty() && size_bytes < most_bytes; parked_.erase(parked_.begin())) {
    const Work& work = gathered_.emplace_back(std::move(parked_.begin()->second));
    parked_bytes_ -= work.memory_bytes();
    for (const Posting& posting : work.page) {
      if (!work.must_read(posting.seq) || is_copy(posting.location)) continue;
      locations.push_back(posting.location);
      size_bytes += posting.location.size_bytes;
    }
  }
  records_ = context_.bulk_reader.start(std::move(locations));
}

Lookup ForwardCopier::advance(Work& work) {
  if (turn_is_over()) return Lookup::kWait;
  if (!work.next) {
    if (const Lookup lookup = plan(work); lookup != Lookup::kReady) return lookup;
    turn_bytes_ += kCostOfATagBytes;
  }
  StoredHold& next = *work.next;
  while (next.in_use() && work.cursor < before_) {
    if (turn_is_over()) return Lookup::kWait;
    if (const Lookup lookup = copy_page(work); lookup != Lookup::kReady) return lookup;
  }
  if (work.changed) {
    Bytes name = next.floor != SeqNum() ? work.name : Bytes();
    if (next.floor != SeqNum() && name.empty()) {
      Lookup lookup = history_.name_of(work.tag, next, name);
      if (lookup == Lookup::kDamaged) lookup = borrower_.get(work.tag, SeqNum(), name);
      if (lookup != Lookup::kReady) return lookup;
    }
    // It follows the copies, so a restart that has it has them too.
    next.copied_before = next.in_use() ? std::max(work.copy_from, before_) : SeqNum();
    output().add_hold(work.tag, next, name);
  }
  borrower_.forget(work.tag);
  unchanged_tags_ += !work.changed && next.in_use() ? 1 : 0;
  live_bytes_ += next.in_use() ? next.bytes + HeldFile::kHoldChunkBytes : 0;
  return Lookup::kReady;
}

Lookup ForwardCopier::plan(Work& work) {
  Hold hold;
  Location chunk;
  const SeqNum decided = holds_.points().decided;
  Lookup lookup = work.is_stored ? holds_.file().find_hold(work.tag, hold, chunk) : Lookup::kReady;
  const StoredHold stored = hold;
  if (lookup == Lookup::kReady) lookup = history_.add_events(work.tag, decided, hold);
  if (lookup != Lookup::kReady) return lookup;
  // A link that is still open may show that the tag was not forgotten, and the file's word is final.
  if (hold.assumes_through != SeqNum() && history_.coverage(work.tag).through < hold.assumes_through)
    return Lookup::kWait;

  StoredHold next = hold;
  if (!hold.keeps(decided)) next.floor = {};
  if (hold.commanded < holds_.points().ids_lost_before) next.copied_from = next.floor;
  if (!next.in_use()) {
    work.next = StoredHold{.newest = next.newest};
    work.changed = stored.in_use() && !next_file_;
    return lookup;
  }
  const bool moved = next.copied_from != stored.copied_from;
  if (moved || next.copied_from >= holds_.copied_forward()) {
    lookup = history_.newest_below(work.tag, hold, std::min(next.copied_from, before_), next.marker);
    if (lookup != Lookup::kReady) return lookup;
  }
  work.copy_from = next_file_ ? next.copied_from
                              : std::max({next.copied_from, stored.copied_before, holds_.copied_forward()});
  const bool recounts = moved || next.floor != stored.floor || next_file_;
  work.cursor = recounts ? next.copied_from : work.copy_from;
  if (recounts) next.bytes = 0;
  work.changed = next != stored || next_file_;
  work.next = next;
  return lookup;
}

// Starts the loads of the page's copies, so that they overlap.
Lookup ForwardCopier::find_page(Work& work) {
  std::vector<Posting>& page = work.page;
  const Lookup lookup = history_.find_held(work.tag, {work.cursor - 1, before_ - 1, kPagePostings}, page);
  if (lookup != Lookup::kReady) page.clear();
  work.loaded = 0;
  work.is_last_page = page.size() < kPagePostings;
  size_t count = 0;
  for (size_t size_bytes = 0; count < page.size() && size_bytes < kPageBytes; ++count) {
    const Location location = page[count].location;
    if (!work.must_read(page[count].seq)) continue;
    size_bytes += location.size_bytes;
    if (Bytes bytes; is_copy(location)) {
      history_.read(location, bytes);
    } else {
      work.gather_at = std::min(work.gather_at, location.position);
    }
  }
  work.is_last_page &= count == page.size();
  page.resize(count);
  return work.needs_gathering() ? Lookup::kWait : lookup;
}

Lookup ForwardCopier::read(const Work& work, const Posting& posting, Bytes& entry) {
  if (!work.must_read(posting.seq)) return Lookup::kReady;
  if (const auto gathered = records_ ? records_->find(posting.location) : std::nullopt) {
    entry = *gathered;
    return Lookup::kReady;
  }
  const Lookup lookup = history_.read(posting.location, entry);
  return lookup == Lookup::kDamaged ? borrower_.get(work.tag, posting.seq, entry) : lookup;
}

Lookup ForwardCopier::copy_page(Work& work) {
  const std::vector<Posting>& page = work.page;
  Lookup lookup = page.empty() ? find_page(work) : Lookup::kReady;
  // This is called after every load of the loop, so it asks only for the first copy that was missing.
  for (Bytes bytes; lookup == Lookup::kReady && work.loaded < page.size();) {
    if (is_copy(page[work.loaded].location)) lookup = read(work, page[work.loaded], bytes);
    work.loaded += lookup == Lookup::kReady ? 1 : 0;
  }
  if (lookup != Lookup::kReady) return lookup;
  entries_.clear();
  for (const Posting& posting : page) lookup = std::max(lookup, read(work, posting, entries_.emplace_back()));
  if (lookup != Lookup::kReady) return lookup;

  for (size_t i = 0; i < page.size(); ++i) {
    if (page[i].seq < work.cursor) continue;
    const bool keeps_data = work.keeps_data(page[i].seq);
    uint64_t size_bytes = keeps_data ? page[i].location.size_bytes : HeldFile::kIdChunkBytes;
    if (page[i].seq >= work.copy_from) {
      entry_.clear();
      if (Entry entry; keeps_data) {
        if (!take_entry(entries_[i], entry)) return Lookup::kDamaged;
        // Only a record's home tag has its ID's hash.
        if (page[i].id_hash != 0 && work.name.empty()) work.name = entry.record.tag;
        append_copy(entry_, entry.record, context_.redactor().is_erased(entry, page[i].seq));
      }
      size_bytes = output().add_copy(work.tag, page[i], entry_.view());
      turn_bytes_ += size_bytes;
      work.changed = true;
    }
    work.next->bytes += size_bytes;
    work.cursor = page[i].seq + 1;
  }
  turn_bytes_ += page.size();
  if (work.is_last_page) work.cursor = before_;
  work.page.clear();
  borrower_.forget(work.tag);
  return lookup;
}

void ForwardCopier::end_pass() {
  stage_ = Stage::kResting;
  output().set_live_bytes(live_bytes_);
  context_.wake_at(context_.env.now);
  if (next_file_) {
    holds_.replace_file(std::move(next_file_));
    scrubbed_bytes_ = 0;
    rewritten_at_ = length_;
    context_.request_checkpoint();  // The old file goes after it.
    return;
  }
  starved_ = false;
  // A disk that goes in small steps needs many passes to keep up with the log.
  const size_t sharers = is_short_of_room(context_) ? 1 : loop_shards_;
  rest_until_ = context_.env.now + static_cast<int64_t>(unchanged_tags_ * sharers) * kRestPerUnchangedTag;
  holds_.end_copying_forward(before_, length_);

  // A rewrite copies no more than has been released since the last one.
  const uint64_t size_bytes = holds_.file().info().size_bytes;
  const bool worthwhile = size_bytes > (live_bytes_ == 0 ? 0 : std::max(2 * live_bytes_, kLeastRewriteBytes));
  if (worthwhile && has_room_to_rewrite()) begin_rewrite();
}

// A full disk takes no record, so no later trim may ever come for the copies that commands have released.
bool ForwardCopier::only_a_rewrite_helps() const {
  return context_.log.full() && (starved_ || holds_.copied_forward() >= context_.state().trims().before) &&
         !holds_.file().empty() && has_commands() && rewritten_at_ < replica_log_.settled().length;
}

bool ForwardCopier::has_room_to_rewrite() const {
  const uint64_t live_bytes = holds_.file().info().live_bytes;
  return live_bytes == 0 || live_bytes + context_.log.reserve_bytes() / 2 < context_.held_disk.free_bytes();
}

// The old file stays in use until the new one is whole, so it can lend what it still has.
void ForwardCopier::begin_rewrite() {
  next_file_ = holds_.next_file();
  length_ = replica_log_.settled().length;
  begin_pass(holds_.copied_forward());
}

void ForwardCopier::give_up(const Failure& failure) {
  if (failure.error_number == ENOENT && !next_file_) {
    holds_.file().note_lost();
  } else if (failure.error_number != ENOSPC) {
    return context_.env.reboot(text("can't write held records: ", failure.message));
  } else if (!next_file_ && !std::exchange(starved_, true)) {
    context_.env.log(Severity::kWarning,
                     text("shard ", replica_log_.shard(), " has no room to copy held records to, ",
                          "so its log can't be freed: release tags, or add disk space"));
  }
  stop_pass(kRetryDelay + kRestsPerAbandonedPass * (context_.env.now - began_at_));
}

// What has reached the present file stays valid, and the next pass goes on from there.
void ForwardCopier::stop_pass(Duration rest) {
  rest_until_ = context_.env.now + kRetryDelay;
  if (next_file_) {
    std::exchange(next_file_, nullptr)->drop_postings();
    context_.request_checkpoint();
    mend_at_ = rest_until_ + rest;
  }
  stage_ = Stage::kResting;
  listed_.clear();
  window_.clear();
  parked_.clear();
  parked_bytes_ = 0;
  gathered_.clear();
  records_.reset();
  borrower_.clear();
  context_.wake_at(rest_until_);
}

// Held records may lie unread for weeks, and damage must be found while the other replicas are sound.
void ForwardCopier::scrub() {
  HeldFile& file = holds_.file();
  if (file.empty() || file.damaged() || !context_.due(scrub_at_)) return;
  if (scrubbed_bytes_ == file.info().size_bytes) scrubbed_bytes_ = 0;
  Bytes chunks;
  if (file.read_chunks(scrubbed_bytes_, chunks) == Lookup::kWait) return;
  scrubbed_bytes_ += chunks.size();
  // The next round begins once the cache has let go of this one.
  const bool whole = scrubbed_bytes_ == file.info().size_bytes;
  context_.wake_at(scrub_at_ = context_.env.now + (whole ? 2 * HeldDisk::kLoadLifetime : kScrubInterval));
}

}  // namespace metalog::storage
