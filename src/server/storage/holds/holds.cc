#include "server/storage/holds/holds.h"

#include <numeric>

namespace metalog::storage {
namespace {

constexpr size_t kChangesOfABusyTag = 64;
constexpr size_t kMaxNewBusyTags = 1024;
// Its fold takes less than a byte for each of them, so it stays however many such tags there are.
constexpr size_t kChangesOfAVeryBusyTag = 1024;
static_assert(kChangesOfAVeryBusyTag < HoldPage::kMaxOfAKind);

}  // namespace

Holds::Holds(Env& env, Index& index, HeldDisk& disk, ShardId shard, const SavedHolds& saved)
    : env_(env),
      index_(index),
      disk_(disk),
      shard_(shard),
      points_(saved.points),
      copying_forward_(saved.points.copied_forward),
      commands_lost_before_(saved.points.newest_command + 1),  // The points may be a peer's.
      file_(std::make_unique<HeldFile>(env, index, disk, shard, saved.generation, saved.file)),
      events_(index, shard) {
  next_file();  // The checkpoint may have postings of one that was never finished.
}

void Holds::add_hold(const TagKey& tag, wire::Holder holder, SeqNum seq, SeqNum trimmed_before,
                     SeqNum forgotten_before, bool has_older, std::span<const Forgetting> crossed) {
  using enum HoldEvent::Kind;
  if (has_older) events_.add(tag, {kReminder, trimmed_before});
  events_.add(tag, {crossed.empty() ? kHold : kCrossedHold, seq, trimmed_before, forgotten_before, holder});
  events_.add_crossed(tag, seq, crossed);
  ++holds_by_key_[slice_of(tag)];
  points_.newest_event = std::max(points_.newest_event, seq);
}

void Holds::add_release(const TagKey& tag, SeqNum seq) {
  events_.add(tag, {HoldEvent::Kind::kRelease, seq});
  points_.newest_event = std::max(points_.newest_event, seq);
}

// A command has no number. It stands at a point that no pass has reached, so the next pass finds it.
void Holds::add_command(const TagKey& tag, HoldCommand command, SeqNum cut_point, Offset offset,
                        SeqNum through) {
  // Readers see the records until its cut, and an end's until a trim passes the last of them.
  const SeqNum seen_until = command.kind == HoldCommand::Kind::kEnd ? command.value : SeqNum();
  const SeqNum date = std::max({seen_until, command.point, cut_point, copying_forward_});
  const bool gives_up = command.kind == HoldCommand::Kind::kGiveUp;
  command.point = std::max({command.value, command.point, gives_up ? through + 1 : SeqNum()});
  // A peer's file may reflect a give-up already, and a later hold too.
  if (!gives_up || offset >= points_.copied_forward_length)
    command.point = std::max(command.point, copying_forward_);
  events_.add(tag, command);
  events_.add_date(tag, date);
  if (command.kind == HoldCommand::Kind::kEnd && command.value < date)
    events_.add_passed_end(tag, date, offset);
  points_.newest_command = std::max({points_.newest_command, command.point, date});
  points_.newest_event = std::max(points_.newest_event, points_.newest_command);
}

// Another end of the tag may have come since, and then this one doesn't stand last.
void Holds::add_date_of_end(const TagKey& tag, SeqNum last, SeqNum ended_at) {
  if (ended_at < copying_forward_) return;
  events_.add(tag, HoldCommand{HoldCommand::Kind::kEnd, last, ended_at, ended_at});
  busy_tags_.erase(tag);
}

Lookup Holds::fold_page(const TagKey& tag, HoldFold& fold, HoldCursor& cursor) const {
  const Lookup lookup = events_.next_page(tag, points_.newest_command >= copied_forward(), cursor, page_);
  if (lookup == Lookup::kReady) fold.add(page_);
  return lookup;
}

Lookup Holds::catch_up(const TagKey& tag, BusyTag& busy) const {
  if ((busy.pause && !*busy.pause) || busy.awaited_loads == index_.loads_finished()) return Lookup::kWait;
  const Lookup lookup = fold_page(tag, busy.fold, busy.cursor);
  if (lookup == Lookup::kWait && index_.pending_reads().size() > 0)
    busy.awaited_loads = index_.loads_finished();
  return lookup == Lookup::kReady ? pause_if_behind(busy) : lookup;
}

Lookup Holds::pause_if_behind(BusyTag& busy) const {
  busy.pause = page_.is_last ? nullptr : disk_.start_pause();
  return busy.pause ? Lookup::kWait : Lookup::kReady;
}

Holds::BusyTag& Holds::remember(const TagKey& tag, BusyTag busy) const {
  if (++new_busy_tags_ > std::max(kMaxNewBusyTags, busy_tags_.size() / 2)) {
    erase_if(busy_tags_, [](const auto& item) { return item.second.cursor.passed < kChangesOfAVeryBusyTag; });
    new_busy_tags_ = 0;
  }
  return busy_tags_.insert_or_assign(tag, std::move(busy)).first->second;
}

Lookup Holds::add_events(const ListedTag& listed, SeqNum trimmed_before, Hold& hold,
                         std::vector<Forgetting>& crossed) const {
  if (points_.newest_event < copied_forward()) return Lookup::kReady;
  const TagKey& tag = listed.tag;
  const auto finish = [&](Lookup lookup, const HoldFold& fold) {
    if (lookup != Lookup::kReady) return lookup;
    hold = fold.at_trim(trimmed_before);
    const SeqNum beginning = fold.crossed_beginning();
    return beginning == SeqNum() ? lookup : events_.find_crossed(tag, beginning, crossed);
  };
  if (const auto busy = busy_tags_.find(tag); busy != busy_tags_.end() && busy->second.stored == hold)
    return finish(catch_up(tag, busy->second), busy->second.fold);

  HoldFold fold(hold);
  // A command may be younger than the list, and follow a hold that it lacks.
  bool has_command = false;
  if (!listed.events.empty() && find_command(tag, copied_forward(), has_command) == Lookup::kReady &&
      !has_command) {
    page_.clear();
    HoldEvents::unpack(listed.events, page_.events);
    fold.add(page_);
    return finish(Lookup::kReady, fold);
  }
  HoldCursor cursor(std::max(copied_forward(), hold.newest()), copied_forward());
  Lookup lookup = fold_page(tag, fold, cursor);
  if (cursor.passed >= kChangesOfABusyTag) lookup = pause_if_behind(remember(tag, {hold, fold, cursor}));
  return finish(lookup, fold);
}

Lookup Holds::tags(SeqNum before, ListedTags& list) const {
  ListedTags::Scan& stored = list.stored;
  ListedTags::Scan& events = list.events;
  const auto needs_page = [](const ListedTags::Scan& scan) { return scan.is_used_up() && scan.cursor; };
  list.tags.clear();
  Lookup lookup = Lookup::kReady;
  if (needs_page(stored)) {
    stored.next = 0;
    lookup = file_->scan(stored.cursor, stored.page);
  }
  if (needs_page(events)) {
    events.next = 0;
    lookup = std::max(lookup, events_.scan(copied_forward(), before, events.cursor, events.page));
  }
  if (lookup != Lookup::kReady) return lookup;
  list.cursor = stored.cursor && events.cursor ? std::min(stored.cursor, events.cursor)
                                               : std::max(stored.cursor, events.cursor);
  while (!stored.is_used_up() || !events.is_used_up()) {
    const bool is_stored =
        events.is_used_up() || (!stored.is_used_up() && stored.next_tag() <= events.next_tag());
    const TagKey& tag = (is_stored ? stored : events).next_tag();
    if (list.cursor && tag >= *list.cursor) break;
    ListedTag& listed = list.tags.emplace_back(ListedTag{tag, is_stored});
    if (is_stored) listed.stored = stored.page.postings_of(stored.next++);
    if (!events.is_used_up() && events.next_tag() == tag)
      listed.events = events.page.postings_of(events.next++);
  }
  return lookup;
}

Holds::Stamp Holds::stamp(const TagKey& from, const std::optional<TagKey>& end) const {
  const auto last = end ? holds_by_key_.begin() + slice_of(*end) + 1 : holds_by_key_.end();
  return {std::accumulate(holds_by_key_.begin() + slice_of(from), last, uint64_t{0}), file_->info().number,
          file_->info().size_bytes};
}

Lookup Holds::find_command(const TagKey& tag, SeqNum from, bool& found) const {
  found = false;
  return points_.newest_command >= from ? events_.has_command(tag, from, found) : Lookup::kReady;
}

Lookup Holds::find_command_since(const TagKey& tag, SeqNum since, bool& maybe) const {
  const Lookup lookup = find_command(tag, since, maybe);
  maybe |= since < commands_lost_before_;
  return lookup;
}

Lookup Holds::find_passed_end(const TagKey& tag, SeqNum since, Offset& length) const {
  length = {};
  if (points_.newest_command < since) return Lookup::kReady;
  const Lookup lookup = events_.find_passed_end(tag, since, length);
  if (since < commands_lost_before_) length = std::max(length, points_.copied_forward_length);
  return lookup;
}

void Holds::reclaim_commands(SeqNum before) {
  CHECK(before <= copied_forward());
  if (points_.newest_event == SeqNum()) return;
  commands_lost_before_ = std::max(commands_lost_before_, std::min(before, points_.newest_command + 1));
  events_.reclaim_commands(before);
}

void Holds::begin_copying_forward(SeqNum before, SeqNum decided) {
  CHECK(copied_forward() <= before && before <= decided);
  copying_forward_ = std::max(copying_forward_, before);
  points_.decided = std::max(points_.decided, decided);
}

void Holds::end_copying_forward(SeqNum before, Offset length) {
  CHECK(before <= copying_forward_ && file_->flushed());
  points_.copied_forward = before;
  points_.copied_forward_length = length;
  events_.reclaim_events(before);
  busy_tags_.clear();
}

void Holds::skip_to(SeqNum before, Offset length) {
  CHECK(!any());
  if (!busy_tags_.empty()) busy_tags_.clear();
  copying_forward_ = points_.copied_forward = std::max(points_.copied_forward, before);
  points_.copied_forward_length = std::max(points_.copied_forward_length, length);
}

std::unique_ptr<HeldFile> Holds::next_file() const {
  return std::make_unique<HeldFile>(env_, index_, disk_, shard_, file_->generation() ^ 1, HeldFileInfo());
}

void Holds::replace_file(std::unique_ptr<HeldFile> next) {
  CHECK(next->flushed() && next->generation() != file_->generation());
  file_->drop_postings();
  file_->set_live_bytes(0);
  file_ = std::move(next);
}

}  // namespace metalog::storage
