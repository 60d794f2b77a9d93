#include "server/storage/holds/holds.h"

namespace metalog::storage {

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

void Holds::add_hold(const TagKey& tag, SeqNum seq, SeqNum trimmed_before, SeqNum forgotten_before,
                     bool has_older, std::span<const Forgetting> crossed) {
  using enum HoldEvent::Kind;
  if (has_older) events_.add(tag, {kReminder, trimmed_before});
  events_.add(tag, {crossed.empty() ? kHold : kCrossedHold, seq, trimmed_before, forgotten_before});
  events_.add_crossed(tag, seq, crossed);
  points_.newest_event = std::max(points_.newest_event, seq);
}

void Holds::add_release(const TagKey& tag, SeqNum seq) {
  events_.add(tag, {HoldEvent::Kind::kRelease, seq});
  points_.newest_event = std::max(points_.newest_event, seq);
}

void Holds::add_end(const TagKey& tag, SeqNum last, SeqNum trimmed_before) {
  add_command(tag, HoldCommand::Kind::kEnd, last, trimmed_before);
}

void Holds::add_give_up(const TagKey& tag, SeqNum before, SeqNum trimmed_before) {
  add_command(tag, HoldCommand::Kind::kGiveUp, before, trimmed_before);
}

// A command has no number. It stands at a point that no pass has reached, so the next pass finds it.
void Holds::add_command(const TagKey& tag, HoldCommand::Kind kind, SeqNum value, SeqNum trimmed_before) {
  const SeqNum point = std::max({value, trimmed_before, copying_forward_});
  events_.add(tag, kind, {point, value});
  points_.newest_event = std::max(points_.newest_event, point);
  points_.newest_command = std::max(points_.newest_command, point);
}

Lookup Holds::find_changes(const TagKey& tag) const {
  changes_.clear();
  if (points_.newest_event < copied_forward()) return Lookup::kReady;
  return events_.find(tag, copied_forward(), changes_);
}

Lookup Holds::find_commands(const TagKey& tag, SeqNum from) const {
  ends_.clear();
  give_ups_.clear();
  if (points_.newest_command < from) return Lookup::kReady;
  return std::max(events_.find(tag, HoldCommand::Kind::kEnd, from, ends_),
                  events_.find(tag, HoldCommand::Kind::kGiveUp, from, give_ups_));
}

Lookup Holds::add_events(const TagKey& tag, SeqNum trimmed_before, Hold& hold, Crossing& crossing) const {
  const Lookup lookup = std::max(find_changes(tag), find_commands(tag, copied_forward()));
  if (lookup != Lookup::kReady) return lookup;
  for (const auto* commands : {&ends_, &give_ups_}) {
    if (!commands->empty()) hold.on_command(commands->back().point);
  }
  std::ranges::sort(ends_, {}, &HoldCommand::value);
  auto end = ends_.begin();
  const HoldEvent* beginning = nullptr;
  for (const HoldEvent& event : changes_) {
    for (; end != ends_.end() && end->value < event.seq; ++end) hold.on_release(end->value);
    if (event.holds() && hold.on_hold(event.seq, event.floor, event.forgotten_before)) beginning = &event;
    if (event.kind != HoldEvent::Kind::kRelease) continue;
    hold.on_release(event.seq);
    if (event.seq < trimmed_before) hold.on_trimmed_release(event.seq);
  }
  for (; end != ends_.end(); ++end) hold.on_release(end->value);
  for (const HoldCommand& give_up : give_ups_) hold.on_give_up(give_up.value);
  hold.on_trim(trimmed_before);
  if (beginning == nullptr || beginning->kind != HoldEvent::Kind::kCrossedHold) return lookup;
  crossing.floor = beginning->floor;
  return events_.find_crossed(tag, beginning->seq, crossing.forgettings);
}

Lookup Holds::tags(SeqNum before, std::optional<TagKey>& cursor, std::vector<ListedTag>& found) const {
  found.clear();
  std::vector<Marker> stored;
  std::vector<Marker> events;
  std::optional<TagKey> stored_end = cursor;
  std::optional<TagKey> events_end = cursor;
  const Lookup lookup = std::max(file_->tags(stored_end, stored), events_.tags(before, events_end, events));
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

Lookup Holds::find_command_since(const TagKey& tag, SeqNum since, bool& maybe) const {
  const Lookup lookup = find_commands(tag, since);
  maybe = since < commands_lost_before_ || !ends_.empty() || !give_ups_.empty();
  return lookup;
}

void Holds::reclaim_commands(SeqNum before) {
  CHECK(before <= copied_forward());
  if (points_.newest_event == SeqNum()) return;
  commands_lost_before_ = std::max(commands_lost_before_, std::min(before, points_.newest_command + 1));
  events_.reclaim_commands(before);
}

void Holds::begin_copying_forward(SeqNum before, SeqNum decided, SeqNum ids_from) {
  CHECK(copied_forward() < before && before <= ids_from && ids_from <= decided);
  copying_forward_ = std::max(copying_forward_, before);
  points_.decided = std::max(points_.decided, decided);
  points_.ids_lost_before = std::max(points_.ids_lost_before, ids_from);
}

void Holds::end_copying_forward(SeqNum before, Offset length) {
  CHECK(before <= copying_forward_ && file_->flushed());
  points_.copied_forward = before;
  points_.copied_forward_length = length;
  events_.reclaim_events(before);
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
