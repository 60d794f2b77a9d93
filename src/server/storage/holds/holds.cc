#include "server/storage/holds/holds.h"

namespace metalog::storage {
namespace {

// An event's posting has its kind in the low bits of the position, so any other takes a reminder's place.
// A hold has the forgotten point in the rest of it, and the trim point as its time.
enum EventKind : uint8_t { kReminder, kHold, kRelease, kCrossedHold };
constexpr int kKindBits = 2;

Location event_location(EventKind kind, SeqNum value = {}) { return {value.value << kKindBits | kind, 1}; }
EventKind kind_of(const Posting& event) {
  return static_cast<EventKind>(event.location.position % (1 << kKindBits));
}

// A command's posting has its value as the position, so of two at one point the higher stays. That one says
// all that the other does.
SeqNum value_of(const Posting& command) { return SeqNum(command.location.position); }
TagKey give_up_key(TagKey tag) { return {~tag.high, tag.low}; }
// The forgettings that a hold crossed stand under a key of its own, from its number on.
TagKey crossing_key(TagKey tag, SeqNum hold) { return {tag.high, tag.low ^ hold.value}; }

// A sample has its tag as the time and the position, and its KiB as the size.
constexpr TagKey kSamplesKey{0, 1};

// It leaves no markers.
Trims all_below(SeqNum before) { return {.before = before, .forgettings = {{SeqNum(), before}}}; }

}  // namespace

Holds::Holds(Env& env, Index& index, HeldDisk& disk, ShardId shard, const SavedHolds& saved)
    : env_(env),
      index_(index),
      disk_(disk),
      shard_(shard),
      points_(saved.points),
      copying_forward_(saved.points.copied_forward),
      commands_lost_before_(saved.points.newest_command + 1),  // The points may be a peer's.
      file_(std::make_unique<HeldFile>(env, index, disk, shard, saved.generation, saved.file)) {
  next_file();  // The checkpoint may have postings of one that was never finished.
}

void Holds::add_hold(const TagKey& tag, SeqNum seq, SeqNum trimmed_before, SeqNum forgotten_before,
                     bool has_older, std::span<const Forgetting> crossed) {
  const ShardId events = space_of(shard_, HoldSpace::kEvents);
  // The trim that reaches the older records must find this tag, long before one reaches the hold.
  if (has_older) index_.add(events, tag, {trimmed_before, 0, event_location(kReminder)});
  const EventKind kind = crossed.empty() ? kHold : kCrossedHold;
  index_.add(events, tag, {seq, trimmed_before.value, event_location(kind, forgotten_before)});
  for (size_t i = 0; i < crossed.size(); ++i) {
    index_.add(space_of(shard_, HoldSpace::kCommands), crossing_key(tag, seq),
               {seq + i, crossed[i].at.value, {crossed[i].before.value, 1}});
  }
  points_.newest_event = std::max(points_.newest_event, seq);
}

void Holds::add_release(const TagKey& tag, SeqNum seq) {
  index_.add(space_of(shard_, HoldSpace::kEvents), tag, {seq, 0, event_location(kRelease)});
  points_.newest_event = std::max(points_.newest_event, seq);
}

void Holds::add_end(const TagKey& tag, SeqNum last, SeqNum trimmed_before) {
  add_command(tag, last, trimmed_before);
}

void Holds::add_give_up(const TagKey& tag, SeqNum before, SeqNum trimmed_before) {
  add_command(give_up_key(tag), before, trimmed_before);
}

// A command has no number. It stands at a point that no pass has reached, so the next pass finds it.
void Holds::add_command(const TagKey& key, SeqNum value, SeqNum trimmed_before) {
  const SeqNum point = std::max({value, trimmed_before, copying_forward_});
  index_.add(space_of(shard_, HoldSpace::kCommands), key, {point, 0, {value.value, 1}});
  points_.newest_event = std::max(points_.newest_event, point);
  points_.newest_command = std::max(points_.newest_command, point);
}

void Holds::add_sample(const Sample& sample) {
  const Location location{sample.tag.low, static_cast<uint32_t>(sample.size_bytes / kKiB)};
  index_.add(space_of(shard_, HoldSpace::kCommands), kSamplesKey, {sample.seq, sample.tag.high, location});
}

Lookup Holds::samples(std::vector<Sample>& found) const {
  std::vector<Posting> postings;
  const Lookup lookup = index_.find(space_of(shard_, HoldSpace::kCommands), kSamplesKey,
                                    {.after = copied_forward() - 1, .limit = UINT32_MAX}, postings);
  found.clear();
  for (const Posting& posting : postings) {
    found.push_back(
        {{posting.time_ms, posting.location.position}, posting.seq, posting.location.size_bytes * kKiB});
  }
  return lookup;
}

Lookup Holds::find_events(HoldSpace space, const TagKey& key, std::vector<Posting>& found) const {
  found.clear();
  const SeqNum newest = space == HoldSpace::kEvents ? points_.newest_event : points_.newest_command;
  if (newest < copied_forward()) return Lookup::kReady;
  return index_.find(space_of(shard_, space), key, {.after = copied_forward() - 1, .limit = UINT32_MAX},
                     found);
}

Lookup Holds::find_crossing(const TagKey& tag, const Posting& hold, Crossing& crossing) const {
  crossing = {.floor = SeqNum(hold.time_ms)};
  if (kind_of(hold) != kCrossedHold) return Lookup::kReady;
  std::vector<Posting> found;
  const Lookup lookup = index_.find(space_of(shard_, HoldSpace::kCommands), crossing_key(tag, hold.seq),
                                    {.limit = UINT32_MAX}, found);
  for (const Posting& posting : found)
    crossing.forgettings.push_back({SeqNum(posting.time_ms), value_of(posting)});
  return lookup;
}

Lookup Holds::add_events(const TagKey& tag, SeqNum trimmed_before, Hold& hold, Crossing& crossing) const {
  const Lookup lookup =
      std::max({find_events(HoldSpace::kEvents, tag, events_), find_events(HoldSpace::kCommands, tag, ends_),
                find_events(HoldSpace::kCommands, give_up_key(tag), give_ups_)});
  if (lookup != Lookup::kReady) return lookup;
  for (const auto* commands : {&ends_, &give_ups_}) {
    if (!commands->empty()) hold.commanded = std::max(hold.commanded, commands->back().seq);
  }
  std::ranges::sort(ends_, {}, value_of);
  auto end = ends_.begin();
  const Posting* beginning = nullptr;
  for (const Posting& event : events_) {
    for (; end != ends_.end() && value_of(*end) < event.seq; ++end) hold.release(value_of(*end));
    if (kind_of(event) == kHold || kind_of(event) == kCrossedHold) {
      if (hold.hold(event.seq, SeqNum(event.time_ms), SeqNum(event.location.position >> kKindBits)))
        beginning = &event;
    } else if (kind_of(event) == kRelease) {
      hold.release(event.seq);
      if (event.seq < trimmed_before) hold.passed_release = event.seq;
    }
  }
  for (; end != ends_.end(); ++end) hold.release(value_of(*end));
  for (const Posting& give_up : give_ups_) hold.give_up(value_of(give_up));
  return beginning != nullptr ? find_crossing(tag, *beginning, crossing) : Lookup::kReady;
}

void Holds::prefetch_events(const TagKey& tag) const {
  index_.prefetch(space_of(shard_, HoldSpace::kEvents), tag,
                  {.after = copied_forward() - 1, .limit = UINT32_MAX});
}

Lookup Holds::tags(SeqNum before, std::optional<TagKey>& cursor, std::vector<ListedTag>& found) const {
  found.clear();
  std::vector<Marker> stored;
  std::vector<Marker> events;
  std::optional<TagKey> stored_end = cursor;
  std::optional<TagKey> events_end = cursor;
  const Lookup lookup =
      std::max(file_->tags(stored_end, stored),
               index_.markers(space_of(shard_, HoldSpace::kEvents), before, events_end, events));
  if (lookup != Lookup::kReady) return lookup;
  cursor = stored_end && events_end ? std::min(stored_end, events_end) : std::max(stored_end, events_end);
  std::erase_if(events, [&](const Marker& event) { return event.seq < copied_forward(); });
  for (const auto* page : {&stored, &events}) {
    for (const Marker& marker : *page) {
      if (!cursor || marker.tag < *cursor) found.push_back({marker.tag, page == &stored});
    }
  }
  std::ranges::stable_sort(found, {}, &ListedTag::tag);
  const auto same_tag = [](const ListedTag& a, const ListedTag& b) { return a.tag == b.tag; };
  found.erase(std::unique(found.begin(), found.end(), same_tag), found.end());
  return lookup;
}

Lookup Holds::has_command_since(const TagKey& tag, SeqNum since, std::optional<bool>& found) const {
  found = false;
  if (points_.newest_command < since) return Lookup::kReady;
  const ShardId commands = space_of(shard_, HoldSpace::kCommands);
  const PostingRange range{.after = since - 1, .limit = 1};
  const Lookup lookup = std::max(index_.find(commands, tag, range, ends_),
                                 index_.find(commands, give_up_key(tag), range, give_ups_));
  found = !ends_.empty() || !give_ups_.empty();
  if (since < commands_lost_before_) found.reset();
  return lookup;
}

void Holds::reclaim_commands(SeqNum before) {
  CHECK(before <= copied_forward());
  if (points_.newest_event == SeqNum()) return;
  commands_lost_before_ = std::max(commands_lost_before_, std::min(before, points_.newest_command + 1));
  index_.reclaim(space_of(shard_, HoldSpace::kCommands), all_below(before));
}

void Holds::begin_copying_forward(SeqNum before, SeqNum decided, SeqNum ids_from) {
  CHECK(copied_forward() < before && before <= decided);
  copying_forward_ = std::max(copying_forward_, before);
  points_.decided = std::max(points_.decided, decided);
  points_.ids_lost_before = std::max(points_.ids_lost_before, ids_from);
}

void Holds::end_copying_forward(SeqNum before, Offset length) {
  CHECK(before <= copying_forward_ && file_->flushed());
  points_.copied_forward = before;
  points_.copied_forward_length = length;
  index_.reclaim(space_of(shard_, HoldSpace::kEvents), all_below(before));
}

void Holds::skip_to(SeqNum before, Offset length, SeqNum ids_lost_before) {
  CHECK(!any());
  points_.ids_lost_before = std::max(points_.ids_lost_before, ids_lost_before);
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
