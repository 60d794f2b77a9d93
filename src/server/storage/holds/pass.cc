#include "server/storage/holds/pass.h"

#include "server/storage/trim/spare_room.h"

namespace metalog::storage {
namespace {

// The tags whose reads are in flight together.
constexpr size_t kWindowTags = 32;
constexpr size_t kPagePostings = 256;
constexpr size_t kPageBytes = 256 * kKiB;
// Appends and fetches wait while a turn copies.
constexpr size_t kLoopTurnBytes = 128 * kKiB;
constexpr size_t kCostOfAListedTagBytes = 64;
constexpr size_t kCostOfAStoredTagBytes = 256;
constexpr Duration kRetryDelay = 200ms;
// Each write is synced, which costs as much as the bytes of a large one.
constexpr size_t kLeastWriteBytes = 512 * kKiB;

template <class T>
void append_bytes(std::string& note, std::span<const T> items) {
  static_assert(std::is_trivially_copyable_v<T>);
  note.append(reinterpret_cast<const char*>(items.data()), items.size_bytes());
}

template <class T>
void take_bytes(Bytes& note, std::span<T> items) {
  note.remove_prefix(note.copy(reinterpret_cast<char*>(items.data()), items.size_bytes()));
}

}  // namespace

Pass::Pass(Context& context, ReplicaLog& replica_log, Goal goal, HeldFile& output)
    : context_(context),
      replica_log_(replica_log),
      holds_(replica_log.holds()),
      goal_(goal),
      output_(output),
      began_at_(context.env.now),
      began_through_(replica_log.through()),
      loop_shards_(std::max<size_t>(context.log.shards().size(), 1)),
      history_(context, replica_log),
      borrower_(context, replica_log.shard()),
      first_live_position_(output.end()) {
  CHECK(output.flushed() && (&output == &holds_.file() || goal.move_below >= holds_.file().end()));
  CHECK(is_moving() ? goal.before == holds_.copied_forward() : goal.before >= holds_.copied_forward());
  CHECK(is_moving() || goal.may_judge);  // Only the log tells of the holds that the file lacks.
  context.wake_at(context.env.now);
}

Result<Pass::Stage> Pass::poll(uint64_t spare_bytes) {
  CHECK(stage_ != Stage::kDone && stage_ != Stage::kAbandoned);
  if (stage_ == Stage::kCopying && (is_urgent() || context_.may_work_in_background()))
    context_.in_background([&] { copy(); });
  const bool was_congested = output_.congested();
  const bool adds_more = stage_ == Stage::kCopying;
  if (const Status status = output_.poll(spare_bytes, adds_more ? kLeastWriteBytes : 1); !status)
    return status.failure();
  if (was_congested && !output_.congested()) context_.wake_at(context_.env.now);
  if (adds_more || !output_.flushed()) return stage_;
  if (stage_ == Stage::kAbandoning) return stage_ = Stage::kAbandoned;
  CHECK(!has_more_tags() && window_.empty() && !gathering_ && unfinished_.empty());
  output_.set_live_bytes(live_bytes_);
  output_.set_tags(stored_tags_);
  return stage_ = Stage::kDone;
}

// Under a load that never relents, the log would otherwise grow for as long as the disk lasts.
bool Pass::is_urgent() const {
  const uint64_t kept = began_through_ + 1 - std::min(holds_.copied_forward(), began_through_);
  return is_short_of_room(context_) || replica_log_.through() > began_through_ + kept / 2;
}

void Pass::on_copy(const PulledCopy& copy) {
  if (borrower_.on_copy(copy)) awaited_loads_.reset();
}

void Pass::copy() {
  if (const Lookup lookup = gathering_ ? gathering_->poll() : Lookup::kReady; lookup != Lookup::kReady) {
    has_failed_to_spill_ = lookup == Lookup::kDamaged;
    if (has_failed_to_spill_) stage_ = Stage::kAbandoning;
    awaited_loads_.reset();
    return context_.wake_at(context_.env.now + kRetryDelay);
  }
  if (gathering_ && gathering_->is_done()) gathering_.reset();
  // A damaged batch is repaired without a load, so that is waited for by the clock.
  if (output_.congested() || (awaited_loads_ == context_.loads_finished() && !context_.due(look_at_))) return;
  turn_bytes_ = 0;
  context_.index.expect_key_order(true);
  const bool goes_on = gathering_ && gathering_->is_sealed() ? copy_gathered() : look_at_tags();
  context_.index.expect_key_order(false);
  // The next pass may go by a later trim, which the peers have followed already.
  if (borrower_.has_timed_out()) stage_ = Stage::kAbandoning;
  awaited_loads_ = goes_on ? std::nullopt : std::optional(context_.loads_finished());
  context_.wake_at(look_at_ = context_.env.now + (goes_on ? 0ms : kRetryDelay));
}

bool Pass::turn_is_over() const { return turn_bytes_ * loop_shards_ >= kLoopTurnBytes; }

// False if it waits for a load.
bool Pass::look_at_tags() {
  bool goes_on = true;
  while (goes_on && !turn_is_over() && fill_window()) goes_on = advance_window();
  const bool has_seen_all = window_.empty() && !has_more_tags();
  if (gathering_ && (has_seen_all || gathering_->is_full())) {
    gathering_->seal();
    return true;
  }
  if (has_seen_all) stage_ = Stage::kFlushing;
  return (goes_on && !awaits_list_) || turn_is_over();
}

// False if it stays empty.
bool Pass::fill_window() {
  // The tags in the window may still need the page that listed them.
  const size_t earlier = window_.size();
  while (window_.size() < kWindowTags && !turn_is_over() &&
         (window_.empty() ? list() : next_listed_ < listed_.tags.size())) {
    turn_bytes_ += kCostOfAListedTagBytes;
    Work work{listed_.tags[next_listed_++], {}};
    if (plan(work) != Lookup::kReady || work.is_stored || work.next->state() != HoldState::kUnheld)
      window_.push_back(std::make_unique<Work>(std::move(work)));
  }
  for (const auto& work : std::span(window_).subspan(earlier))
    context_.index.prefetch(replica_log_.shard(), work->tag,
                            {holds_.copied_forward() - 1, goal_.before, kPagePostings});
  return !window_.empty();
}

// False if no listed tag is ready.
bool Pass::list() {
  while (next_listed_ == listed_.tags.size()) {
    if (!listed_.cursor || turn_is_over()) return false;
    next_listed_ = 0;
    awaits_list_ = holds_.tags(goal_.before, listed_) != Lookup::kReady;
    if (awaits_list_) return false;
    if (listed_.cursor) turn_bytes_ += kLoopTurnBytes;
  }
  return true;
}

// False if no tag has left it.
bool Pass::advance_window() {
  for (std::unique_ptr<Work>& work : window_) {
    if (advance(*work) == Lookup::kReady) work.reset();
  }
  return std::erase(window_, nullptr) > 0;
}

Lookup Pass::advance(Work& work) {
  if (turn_is_over()) return Lookup::kWait;
  if (const Lookup lookup = work.next ? Lookup::kReady : plan(work); lookup != Lookup::kReady) return lookup;
  const bool stays = work.next->state() != HoldState::kUnheld;
  while (stays && work.cursor < goal_.before) {
    if (turn_is_over()) return Lookup::kWait;
    Lookup lookup = work.page.empty() ? find_page(work) : Lookup::kReady;
    if (lookup != Lookup::kReady) return lookup;
    const bool parks = work.is_parked || std::ranges::any_of(work.page, [&](const Posting& posting) {
                         return must_gather(work, posting);
                       });
    lookup = parks ? park(work) : copy_page(work, {});
    if (lookup != Lookup::kReady) return lookup;
  }
  return work.is_parked ? Lookup::kReady : finish(work);
}

Lookup Pass::park(Work& work) {
  CHECK(!is_moving());
  if (!gathering_) gathering_.emplace(context_, loop_shards_, goal_.may_spill);
  if (gathering_->is_full()) return Lookup::kWait;
  note_.clear();
  append_bytes<TagKey>(note_, {&work.tag, 1});
  append_bytes<Progress>(note_, {static_cast<const Progress*>(&work), 1});
  append_bytes<Posting>(note_, work.page);
  locations_.clear();
  for (const Posting& posting : work.page) {
    if (must_gather(work, posting)) locations_.push_back(posting.location);
  }
  gathering_->add(note_, locations_);
  turn_bytes_ += note_.size() / 2;
  work.is_parked = true;
  work.cursor = work.is_last_page ? goal_.before : work.page.back().seq + 1;
  work.page.clear();
  return Lookup::kReady;
}

// False if it waits for a load.
bool Pass::copy_gathered() {
  for (; gathering_->has_front() && !turn_is_over(); gathering_->pop()) {
    const auto [note, entries] = gathering_->front();
    const bool is_new = !std::exchange(has_resumed_, true);
    if (is_new) resume(note);
    if ((is_new || !resumed_.page.empty()) && copy_page(resumed_, entries) != Lookup::kReady) return false;
    if (resumed_.cursor < goal_.before) {
      unfinished_.emplace(resumed_.tag, resumed_);
    } else if (finish(resumed_) != Lookup::kReady) {
      return false;
    }
    has_resumed_ = false;
  }
  return true;
}

void Pass::resume(Bytes note) {
  take_bytes<TagKey>(note, {&resumed_.tag, 1});
  Progress progress;  // A base may share its padding with other members, so it isn't overwritten as bytes.
  take_bytes<Progress>(note, {&progress, 1});
  static_cast<Progress&>(resumed_) = progress;
  resumed_.page.resize(note.size() / sizeof(Posting));
  take_bytes<Posting>(note, resumed_.page);
  resumed_.loaded = 0;
  resumed_.name.clear();
  if (auto earlier = unfinished_.extract(resumed_.tag)) {
    CHECK(earlier.mapped().cursor == resumed_.cursor);
    resumed_.next = earlier.mapped().next;
    resumed_.changed = earlier.mapped().changed;
    resumed_.name = std::move(earlier.mapped().name);
  }
}

Lookup Pass::finish(Work& work) {
  if (const Lookup lookup = work.changed ? store_hold(work) : Lookup::kReady; lookup != Lookup::kReady)
    return lookup;
  borrower_.forget(work.tag);
  stored_tags_.push_back(HeldFile::hash_of(work.tag));
  turn_bytes_ += kCostOfAStoredTagBytes;
  if (work.next->state() == HoldState::kUnheld) return Lookup::kReady;
  note_staying(work.chunk);
  unchanged_tags_ += work.changed ? 0 : 1;
  live_bytes_ += work.next->bytes + work.chunk.size_bytes;
  return Lookup::kReady;
}

Lookup Pass::judge(Work& work, const StoredHold& stored, const Hold& hold, StoredHold& next) {
  std::vector<Posting> lost;
  if (stored.state() != HoldState::kUnheld && stored.copied_from < hold.lost_below()) {
    const PostingRange newest{stored.copied_from - 1, hold.lost_below() - 1, 1, true};
    if (const Lookup lookup = holds_.file().find_copies(work.tag, newest, lost); lookup != Lookup::kReady)
      return lookup;
  }
  SeqNum uncopied;
  if (const Lookup lookup = find_outlived(work, stored, hold, uncopied); lookup != Lookup::kReady)
    return lookup;
  work.digests_before = std::max(uncopied + 1, stored.drop_below);
  next = hold.to_store(std::max(uncopied, lost.empty() ? SeqNum() : lost.front().seq),
                       holds_.ids_due_at(context_.state().trims().before), holds_.points().ids_lost_before,
                       guards_marker(hold));
  return Lookup::kReady;
}

// A hold may keep a record past its trim, and lose it before a pass has copied it. Its home tag then frees
// the ID too soon. `newest` is no lower than any such record that has this as a further tag.
Lookup Pass::find_outlived(const Work& work, const StoredHold& stored, const Hold& hold, SeqNum& newest) {
  const State& state = context_.state();
  const SeqNum from = std::max(hold.ids_from(), holds_.copied_forward());
  // An earlier pass has stored a new hold in place of the one that lost them, and another drop was pending.
  const SeqNum held_again_by = stored.drop_below != SeqNum() ? stored.began_by : SeqNum();
  const SeqNum last_step = state.id_window().last_step_upto(hold.trimmed_release());
  const SeqNum before =
      std::min(hold.lost_below(), std::max({hold.outlived_before(), last_step, held_again_by}));
  // A hold that reaches older records has an event at its floor.
  const bool began_later = !work.is_stored && !work.events.empty() && work.events.front().seq >= before;
  if (from >= before || began_later) return Lookup::kReady;
  const Lookup lookup = history_.find(work.tag, {from - 1, before - 1, kPagePostings, true}, found_);
  if (lookup != Lookup::kReady) return lookup;
  if (const auto further = std::ranges::find_if(found_, has_short_id); further != found_.end()) {
    newest = further->seq;
  } else if (found_.size() == kPagePostings) {
    newest = found_.back().seq;
  }
  return lookup;
}

// The index spares no tag, so it can't be left with a marker that a sparing forgetting may pass or have
// passed.
bool Pass::guards_marker(const Hold& hold) const {
  const State& state = context_.state();
  if (hold.ended_at() >= state.ids_before()) return true;
  const Trims& reclaimed = context_.index.reclaimed(replica_log_.shard());
  return hold.ended_at() != SeqNum() && hold.marker() < state.trims().forgotten_before() &&
         !reclaimed.forgotten(hold.ended_at(), reclaimed.before);
}

Lookup Pass::plan(Work& work) {
  StoredHold stored;
  Lookup lookup =
      work.is_stored ? holds_.file().find_hold(work.tag, stored, work.chunk, work.stored) : Lookup::kReady;
  Hold hold(stored);
  // A peer's file may be ahead of this log, whose part of the events would drop what the rest keeps.
  // A log that began at a peer's base has passed what is copied forward, though `through` may be zero yet.
  const bool is_reached = stored.newest < holds_.copied_forward() || stored.newest <= replica_log_.through();
  const bool judges = goal_.may_judge && is_reached;
  if (stored.newest > began_through_) work.events = {};  // They may be from before the log had got there.
  if (lookup == Lookup::kReady && judges) lookup = history_.add_events(work, holds_.points().decided, hold);
  if (lookup != Lookup::kReady) return lookup;
  // A link that is still open may show that the tag was not forgotten, and the file's word is final.
  if (hold.assumes_through() != SeqNum() && history_.coverage(work.tag).through < hold.assumes_through())
    return Lookup::kWait;

  StoredHold next = stored;
  if (judges) lookup = judge(work, stored, hold, next);
  if (lookup != Lookup::kReady) return lookup;
  if (next.state() == HoldState::kUnheld) {
    work.next = next;
    work.changed = stored.state() != HoldState::kUnheld && &output_ == &holds_.file();
    return lookup;
  }
  // What the file has dropped never comes back.
  CHECK(next.copied_from >= std::min(stored.copied_from, holds_.copied_forward()));
  const bool gave_up = next.copied_from != stored.copied_from || next.floor != stored.floor;
  if (next.state() == HoldState::kHeld && (gave_up || next.floor >= holds_.copied_forward())) {
    lookup = history_.newest_below(work.tag, hold, std::min(next.floor, goal_.before), next.marker);
    if (lookup != Lookup::kReady) return lookup;
  }
  // A pass that was given up has left copies past the copied forward point. A move leaves those out.
  const SeqNum copied_before = is_moving() ? std::min(next.copied_before, goal_.before) : next.copied_before;
  work.copy_from = std::max({next.copied_from, copied_before, holds_.copied_forward()});
  const bool recounts = gave_up || is_moving();
  work.cursor = recounts ? next.copied_from : work.copy_from;
  work.changed = next != stored || copied_before != stored.copied_before || must_move(work.chunk);
  if (recounts) next.bytes = 0;
  work.next = next;
  return lookup;
}

// It follows the copies, so a restart that has it has them too.
Lookup Pass::store_hold(Work& work) {
  StoredHold& next = *work.next;
  // A forgetting that spares the tag can then name it.
  const bool may_be_spared = next.state() == HoldState::kEnded && next.ended_at != SeqNum() &&
                             context_.state().version() >= kThirdClusterVersion;
  const bool keeps_name = next.state() == HoldState::kHeld || may_be_spared;
  Bytes name = keeps_name ? work.name : Bytes();
  if (keeps_name && name.empty()) {
    Lookup lookup = history_.name_of(work.tag, next.newest, name);
    if (lookup == Lookup::kDamaged && may_be_spared) {
      name = {};
    } else {
      if (lookup == Lookup::kDamaged) lookup = borrower_.get(work.tag, SeqNum(), name);
      if (lookup != Lookup::kReady) return lookup;
    }
  }
  if (next.state() != HoldState::kUnheld) next.copied_before = std::max(work.copy_from, goal_.before);
  work.chunk = output_.add_hold(work.tag, next, name);
  return Lookup::kReady;
}

void Pass::note_staying(Location chunk) {
  if (!is_moving()) return;
  CHECK(is_copy(chunk));  // The log below the copied forward point may be gone.
  first_live_position_ = std::min(first_live_position_, position_of(chunk));
}

// Starts the loads of the page's copies, so that they overlap.
Lookup Pass::find_page(Work& work) {
  std::vector<Posting>& page = work.page;
  const Lookup lookup =
      history_.find_held(work.tag, {work.cursor - 1, goal_.before - 1, kPagePostings}, found_);
  if (lookup == Lookup::kReady) page = found_;
  work.loaded = 0;
  work.is_last_page = page.size() < kPagePostings;
  size_t count = 0;
  for (size_t size_bytes = 0; count < page.size() && size_bytes < kPageBytes; ++count) {
    const Location location = page[count].location;
    if (!must_read(work, page[count])) continue;
    size_bytes += location.size_bytes;
    if (Bytes bytes; is_copy(location)) history_.read(work.tag, page[count], bytes);
  }
  work.is_last_page &= count == page.size();
  page.resize(count);
  return lookup;
}

Lookup Pass::read(const Work& work, const Posting& posting, Bytes& entry) {
  if (!must_read(work, posting)) return Lookup::kReady;
  const Lookup lookup = history_.read(work.tag, posting, entry);
  if (lookup != Lookup::kDamaged) return lookup;
  if (work.keeps_data(posting)) return borrower_.get(work.tag, posting.seq, entry);
  entry = {};  // The peers may have dropped it, and its ID's hash will do.
  return Lookup::kReady;
}

Lookup Pass::copy_page(Work& work, std::span<const Bytes> gathered) {
  const std::vector<Posting>& page = work.page;
  Lookup lookup = Lookup::kReady;
  // This is called after every load of the loop, so it asks only for the first copy that was missing.
  for (Bytes bytes; lookup == Lookup::kReady && work.loaded < page.size();) {
    if (is_copy(page[work.loaded].location)) lookup = read(work, page[work.loaded], bytes);
    work.loaded += lookup == Lookup::kReady ? 1 : 0;
  }
  if (lookup != Lookup::kReady) return lookup;
  entries_.clear();
  for (auto next = gathered.begin(); const Posting& posting : page) {
    Bytes& entry = entries_.emplace_back(must_gather(work, posting) ? *next++ : Bytes());
    if (entry.empty()) lookup = std::max(lookup, read(work, posting, entry));
  }
  if (lookup != Lookup::kReady) return lookup;

  for (size_t i = 0; i < page.size(); ++i) {
    if (page[i].seq < work.cursor) continue;
    const bool keeps_data = work.keeps_data(page[i]);
    const uint64_t id_bytes = is_copy(page[i].location) ? HeldFile::kIdChunkBytes : 0;
    uint64_t size_bytes = keeps_data ? page[i].location.size_bytes : id_bytes;
    if (must_copy(work, page[i])) {
      entry_.clear();
      Posting copy = page[i];
      if (Entry entry; keeps_data) {
        if (!take_entry(entries_[i], entry)) return Lookup::kDamaged;
        if (work.name.empty() && context_.key_of(entry.record.tag) == work.tag) work.name = entry.record.tag;
        if (may_be_further({copy.id_hash, copy.id_check}) && context_.key_of(entry.record.tag) != work.tag)
          copy.id_hash = 0;
        append_copy(entry_, entry.record, context_.redactor().is_erased(entry, page[i].seq));
      } else if (take_entry(entries_[i], entry)) {
        if (context_.key_of(entry.record.tag) != work.tag) copy.id_hash = 0;
        copy.time_ms = copy.id_hash != 0 ? id_digest(context_.env.cluster, entry.record.id)
                                         : further_id_digest(context_.env.cluster, entry.record);
      }
      size_bytes = output_.add_copy(work.tag, copy, entry_.view()).size_bytes;
      turn_bytes_ += size_bytes;
      work.changed |= page[i].seq >= work.copy_from;
    } else {
      note_staying(page[i].location);
    }
    work.next->bytes += size_bytes;
    work.cursor = page[i].seq + 1;
  }
  turn_bytes_ += page.size();
  if (work.is_last_page) work.cursor = goal_.before;
  work.page.clear();
  borrower_.forget(work.tag);
  return lookup;
}

}  // namespace metalog::storage
