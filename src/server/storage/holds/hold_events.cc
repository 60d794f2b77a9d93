#include "server/storage/holds/hold_events.h"

#include <array>
#include <bit>

namespace metalog::storage {
namespace {

// Of two postings with one number the higher position stays. So any other kind takes a reminder's place.
constexpr int kKindBits = 2;

Posting pack(const HoldEvent& event) {
  const uint64_t position = event.forgotten_before.value << kKindBits | static_cast<uint64_t>(event.kind);
  return {event.seq, event.floor.value, {position, 1 + static_cast<uint32_t>(event.holder)}};
}
HoldEvent unpack_event(const Posting& posting) {
  const uint64_t position = posting.location.position;
  return {static_cast<HoldEvent::Kind>(position % (1 << kKindBits)), posting.seq, SeqNum(posting.time_ms),
          SeqNum(position >> kKindBits), static_cast<wire::Holder>(posting.location.size_bytes - 1)};
}

// The index keeps one posting for a key and a number, the one with the highest position. So what may share a
// point, and isn't said by the other, needs a key of its own.
enum class Filing : uint8_t {
  kEnd,
  kPassedEnd,  // It stands above its value, where a later hold's end may stand too.
  kGiveUp,
  kDate,
  kCrossing,
  kPlaceOfEnd,
};

// No client can make a tag whose keys are another's, even if it can choose the tag's own.
class Keys {
 public:
  explicit Keys(const TagKey& tag, SeqNum hold = {}) {
    const auto bytes = std::bit_cast<std::array<char, sizeof(TagKey)>>(tag);
    base_ = secure_hash128({bytes.data(), bytes.size()}, hold.value);
  }
  TagKey of(Filing filing) const { return {base_.high + static_cast<uint64_t>(filing), base_.low}; }

 private:
  Hash128 base_;
};

// Where the formats up to 2 filed them. Those have no dates.
TagKey old_end_key(const TagKey& tag) { return tag; }
TagKey old_give_up_key(const TagKey& tag) { return {~tag.high, tag.low}; }
TagKey old_crossing_key(const TagKey& tag, SeqNum hold) { return {tag.high, tag.low ^ hold.value}; }

Posting pack(const HoldCommand& command) {
  return {command.point, command.ended_at.value, {command.value.value, 1}};
}
SeqNum unpack_value(const Posting& posting) { return SeqNum(posting.location.position); }

// One tag's commands under one key. Their values rise with their points.
struct CommandKey {
  // Where it stands among the tag's records.
  SeqNum place_of(const Posting& posting) const {
    return kind == HoldCommand::Kind::kEnd ? unpack_value(posting) : posting.seq;
  }
  void unpack(const Posting& posting, HoldPage& page) const {
    if (kind == HoldCommand::Kind::kGiveUp)
      return page.give_ups.push_back({posting.seq, unpack_value(posting), SeqNum(posting.time_ms)});
    page.ends.push_back(unpack_value(posting));
    if (posting.time_ms != 0) page.dated_ends.push_back({SeqNum(posting.time_ms), unpack_value(posting)});
  }

  TagKey key;
  HoldCommand::Kind kind;
};

constexpr size_t kCommandKeys = std::tuple_size_v<decltype(HoldCursor::commands)>;

std::array<CommandKey, kCommandKeys> command_keys(const TagKey& tag) {
  using enum HoldCommand::Kind;
  const Keys keys(tag);
  return {{{keys.of(Filing::kEnd), kEnd},
           {keys.of(Filing::kPassedEnd), kEnd},
           {old_end_key(tag), kEnd},
           {keys.of(Filing::kGiveUp), kGiveUp},
           {old_give_up_key(tag), kGiveUp}}};
}

Posting pack(const Forgetting& forgetting, SeqNum seq) {
  return {seq, forgetting.at.value, {forgetting.before.value, 1}};
}
Forgetting unpack_forgetting(const Posting& posting) {
  return {SeqNum(posting.time_ms), SeqNum(posting.location.position)};
}

constexpr TagKey kSamplesKey{0, 1};
constexpr TagKey kHoldSamplesKey{0, 2};
Posting pack(const Sample& sample) {
  return {sample.seq, sample.tag.high, {sample.tag.low, static_cast<uint32_t>(sample.size_bytes / kKiB)}};
}
Sample unpack_sample(const Posting& posting) {
  return {{posting.time_ms, posting.location.position}, posting.seq, posting.location.size_bytes * kKiB};
}

PostingRange first_from(SeqNum from, size_t count) {
  return {.after = std::max(from, SeqNum(1)) - 1, .limit = count};
}
PostingRange all_from(SeqNum from) { return first_from(from, UINT32_MAX); }
// It leaves no markers.
Trims all_below(SeqNum before) { return {.before = before, .forgettings = {{SeqNum(), before}}}; }

}  // namespace

void HoldPage::clear() {
  events.clear();
  ends.clear();
  give_ups.clear();
  dated_ends.clear();
}

void HoldEvents::add(const TagKey& tag, const HoldEvent& event) { index_.add(events_, tag, pack(event)); }

void HoldEvents::add(const TagKey& tag, const HoldCommand& command) {
  const Filing end = command.value < command.point ? Filing::kPassedEnd : Filing::kEnd;
  index_.add(commands_, Keys(tag).of(command.kind == HoldCommand::Kind::kEnd ? end : Filing::kGiveUp),
             pack(command));
}

void HoldEvents::add_date(const TagKey& tag, SeqNum date) {
  index_.add(commands_, Keys(tag).of(Filing::kDate), {date, 0, {0, 1}});
}

void HoldEvents::add_passed_end(const TagKey& tag, SeqNum date, Offset offset) {
  index_.add(commands_, Keys(tag).of(Filing::kPlaceOfEnd), {date, 0, {offset.value + 1, 1}});
}

void HoldEvents::add(const Sample& sample) {
  index_.add(commands_, sample.kind == Sample::Of::kHolds ? kHoldSamplesKey : kSamplesKey, pack(sample));
}

void HoldEvents::add_crossed(const TagKey& tag, SeqNum hold, std::span<const Forgetting> forgettings) {
  for (size_t i = 0; i < forgettings.size(); ++i)
    index_.add(commands_, Keys(tag, hold).of(Filing::kCrossing), pack(forgettings[i], hold + i));
}

template <class T>
Lookup HoldEvents::append(ShardId space, const TagKey& key, SeqNum from, T (*unpack)(const Posting&),
                          std::vector<T>& found) const {
  const Lookup lookup = index_.find(space, key, all_from(from), postings_);
  std::ranges::transform(postings_, std::back_inserter(found), unpack);
  return lookup;
}

Lookup HoldEvents::next_page(const TagKey& tag, bool with_commands, HoldCursor& cursor,
                             HoldPage& page) const {
  constexpr size_t kLimit = HoldPage::kMaxOfAKind;
  Lookup lookup = index_.find(events_, tag, first_from(cursor.events, kLimit), postings_);
  // The page ends where the first of its lists is cut short.
  SeqNum upto = postings_.size() == kLimit ? postings_.back().seq : SeqNum::max();
  const auto keys = with_commands ? command_keys(tag) : decltype(command_keys(tag))();
  std::array<std::vector<Posting>, kCommandKeys> commands;
  for (size_t i = 0; with_commands && i < kCommandKeys; ++i) {
    const PostingRange range = first_from(cursor.commands[i], kLimit);
    lookup = std::max(lookup, index_.find(commands_, keys[i].key, range, commands[i]));
    if (commands[i].size() == kLimit) upto = std::min(upto, keys[i].place_of(commands[i].back()));
  }
  if (lookup != Lookup::kReady) return lookup;

  page.clear();
  unpack({postings_.begin(), std::ranges::upper_bound(postings_, upto, {}, &Posting::seq)}, page.events);
  if (!page.events.empty()) cursor.events = page.events.back().seq + 1;
  cursor.passed += page.events.size();
  for (size_t i = 0; i < kCommandKeys; ++i) {
    for (const Posting& posting : commands[i]) {
      if (keys[i].place_of(posting) > upto) continue;
      keys[i].unpack(posting, page);
      if (std::exchange(cursor.commands[i], posting.seq) != posting.seq) ++cursor.passed;
    }
  }
  std::ranges::sort(page.ends);
  std::ranges::sort(page.give_ups);
  page.is_last = upto == SeqNum::max();
  return lookup;
}

Lookup HoldEvents::has_command(const TagKey& tag, SeqNum from, bool& found) const {
  Lookup lookup = index_.find(commands_, Keys(tag).of(Filing::kDate), first_from(from, 1), postings_);
  found = !postings_.empty();
  for (const CommandKey& filed : command_keys(tag)) {
    lookup = std::max(lookup, index_.find(commands_, filed.key, first_from(from, 1), postings_));
    found |= !postings_.empty();
  }
  return lookup;
}

Lookup HoldEvents::find(SeqNum from, std::vector<Sample>& found) const {
  found.clear();
  const Lookup lookup = append(commands_, kHoldSamplesKey, from, unpack_sample, found);
  for (Sample& sample : found) sample.kind = Sample::Of::kHolds;
  return std::max(lookup, append(commands_, kSamplesKey, from, unpack_sample, found));
}

Lookup HoldEvents::find_crossed(const TagKey& tag, SeqNum hold, std::vector<Forgetting>& found) const {
  found.clear();
  const Lookup lookup =
      append(commands_, Keys(tag, hold).of(Filing::kCrossing), hold, unpack_forgetting, found);
  if (lookup != Lookup::kReady || !found.empty()) return lookup;
  return append(commands_, old_crossing_key(tag, hold), hold, unpack_forgetting, found);
}

Lookup HoldEvents::find_passed_end(const TagKey& tag, SeqNum from, Offset& length) const {
  const Lookup lookup = index_.find(commands_, Keys(tag).of(Filing::kPlaceOfEnd), all_from(from), postings_);
  for (const Posting& posting : postings_) length = std::max(length, Offset(posting.location.position));
  return lookup;
}

void HoldEvents::unpack(std::span<const Posting> scanned, std::vector<HoldEvent>& found) {
  found.resize(scanned.size());
  std::ranges::transform(scanned, found.begin(), unpack_event);
}

void HoldEvents::reclaim_events(SeqNum before) { index_.reclaim(events_, all_below(before)); }

void HoldEvents::reclaim_commands(SeqNum before) { index_.reclaim(commands_, all_below(before)); }

}  // namespace metalog::storage
