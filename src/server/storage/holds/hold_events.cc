#include "server/storage/holds/hold_events.h"

namespace metalog::storage {
namespace {

// Of two postings with one number the higher position stays. So any other kind takes a reminder's place.
constexpr int kKindBits = 2;

Posting pack(const HoldEvent& event) {
  const uint64_t position = event.forgotten_before.value << kKindBits | static_cast<uint64_t>(event.kind);
  return {event.seq, event.floor.value, {position, 1}};
}
HoldEvent unpack_event(const Posting& posting) {
  const uint64_t position = posting.location.position;
  return {static_cast<HoldEvent::Kind>(position % (1 << kKindBits)), posting.seq, SeqNum(posting.time_ms),
          SeqNum(position >> kKindBits)};
}

TagKey command_key(TagKey tag, HoldCommand::Kind kind) {
  return {kind == HoldCommand::Kind::kGiveUp ? ~tag.high : tag.high, tag.low};
}
Posting pack(const HoldCommand& command) { return {command.point, 0, {command.value.value, 1}}; }
HoldCommand unpack_command(const Posting& posting) {
  return {posting.seq, SeqNum(posting.location.position)};
}

TagKey crossing_key(TagKey tag, SeqNum hold) { return {tag.high, tag.low ^ hold.value}; }
Posting pack(const Forgetting& forgetting, SeqNum seq) {
  return {seq, forgetting.at.value, {forgetting.before.value, 1}};
}
Forgetting unpack_forgetting(const Posting& posting) {
  return {SeqNum(posting.time_ms), SeqNum(posting.location.position)};
}

constexpr TagKey kSamplesKey{0, 1};
Posting pack(const Sample& sample) {
  return {sample.seq, sample.tag.high, {sample.tag.low, static_cast<uint32_t>(sample.size_bytes / kKiB)}};
}
Sample unpack_sample(const Posting& posting) {
  return {{posting.time_ms, posting.location.position}, posting.seq, posting.location.size_bytes * kKiB};
}

PostingRange all_from(SeqNum from) { return {.after = std::max(from, SeqNum(1)) - 1, .limit = UINT32_MAX}; }
// It leaves no markers.
Trims all_below(SeqNum before) { return {.before = before, .forgettings = {{SeqNum(), before}}}; }

}  // namespace

void HoldEvents::add(const TagKey& tag, const HoldEvent& event) { index_.add(events_, tag, pack(event)); }

void HoldEvents::add(const TagKey& tag, HoldCommand::Kind kind, const HoldCommand& command) {
  index_.add(commands_, command_key(tag, kind), pack(command));
}

void HoldEvents::add(const Sample& sample) { index_.add(commands_, kSamplesKey, pack(sample)); }

void HoldEvents::add_crossed(const TagKey& tag, SeqNum hold, std::span<const Forgetting> forgettings) {
  for (size_t i = 0; i < forgettings.size(); ++i)
    index_.add(commands_, crossing_key(tag, hold), pack(forgettings[i], hold + i));
}

template <class T>
Lookup HoldEvents::find(ShardId space, const TagKey& key, SeqNum from, T (*unpack)(const Posting&),
                        std::vector<T>& found) const {
  const Lookup lookup = index_.find(space, key, all_from(from), postings_);
  found.clear();
  std::ranges::transform(postings_, std::back_inserter(found), unpack);
  return lookup;
}

Lookup HoldEvents::find(const TagKey& tag, SeqNum from, std::vector<HoldEvent>& found) const {
  return find(events_, tag, from, unpack_event, found);
}

Lookup HoldEvents::find(const TagKey& tag, HoldCommand::Kind kind, SeqNum from,
                        std::vector<HoldCommand>& found) const {
  return find(commands_, command_key(tag, kind), from, unpack_command, found);
}

Lookup HoldEvents::find(SeqNum from, std::vector<Sample>& found) const {
  return find(commands_, kSamplesKey, from, unpack_sample, found);
}

Lookup HoldEvents::find_crossed(const TagKey& tag, SeqNum hold, std::vector<Forgetting>& found) const {
  return find(commands_, crossing_key(tag, hold), hold, unpack_forgetting, found);
}

void HoldEvents::prefetch(const TagKey& tag, SeqNum from) const {
  index_.prefetch(events_, tag, all_from(from));
}

Lookup HoldEvents::tags(SeqNum before, std::optional<TagKey>& cursor, std::vector<Marker>& found) const {
  return index_.markers(events_, before, cursor, found);
}

void HoldEvents::reclaim_events(SeqNum before) { index_.reclaim(events_, all_below(before)); }

void HoldEvents::reclaim_commands(SeqNum before) { index_.reclaim(commands_, all_below(before)); }

}  // namespace metalog::storage
