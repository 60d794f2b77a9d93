// What the index has of one shard's holds. Only this class knows how that is packed into postings.
#pragma once

#include <array>
#include <span>

#include "common/wire/hold_change.h"
#include "server/storage/holds/hold.h"
#include "server/storage/holds/spaces.h"

namespace metalog::storage {

// A change that rides on a record.
struct HoldEvent {
  enum class Kind : uint8_t {
    kReminder,  // Stands at a hold's floor, so that the pass that reaches the tag's older records lists it.
    kHold,
    kRelease,
    kCrossedHold,  // Forgettings were ordered while it was on its way.
  };

  bool holds() const { return kind == Kind::kHold || kind == Kind::kCrossedHold; }

  Kind kind{};
  SeqNum seq;
  SeqNum floor;             // A hold's: the trim point at its cut,
  SeqNum forgotten_before;  // and how far its tag was forgotten.
  wire::Holder holder{};
};

// A change without a record.
struct HoldCommand {
  enum class Kind : uint8_t { kEnd, kGiveUp };

  Kind kind{};
  SeqNum value;     // An end's is the tag's last record, and a give-up's the first to keep.
  SeqNum point;     // Where it stands among the trims, and a give-up among the holds. At least the value.
  SeqNum ended_at;  // An end's is as Hold::ended_at. A give-up's is as GiveUp::trimmed_before.
};

struct GiveUp {
  auto operator<=>(const GiveUp&) const = default;

  SeqNum point;
  SeqNum before;
  SeqNum trimmed_before;  // The trim point at its cut, or a later one. Zero before the second version.
};

struct DatedEnd {
  auto operator<=>(const DatedEnd&) const = default;

  SeqNum ended_at;
  SeqNum last;
};

// All that changed a tag's hold in one stretch of the log.
struct HoldPage {
  static constexpr size_t kMaxOfAKind = 4096;

  void clear();

  std::vector<HoldEvent> events;  // These three rise.
  std::vector<SeqNum> ends;       // Their values.
  std::vector<GiveUp> give_ups;
  std::vector<DatedEnd> dated_ends;
  bool is_last = true;
};

// Where a tag's next page begins, under each of the keys that it has in the index. A command may take the
// place of the one before it, so the last under each key is read again.
struct HoldCursor {
  HoldCursor(SeqNum events_from, SeqNum commands_from) : events(events_from) { commands.fill(commands_from); }

  SeqNum events;
  std::array<SeqNum, 5> commands;
  uint64_t passed = 0;  // Postings.
};

// A tag of one record, which stands for so many bytes of the log.
struct Sample {
  enum class Of : uint8_t {
    kRecords,  // It stands for so many bytes of the log,
    kHolds,    // or of what held tags cost beside their records.
  };

  TagKey tag;
  SeqNum seq;
  uint64_t size_bytes = 0;
  Of kind{};
};

class HoldEvents {
 public:
  HoldEvents(Index& index, ShardId shard)
      : index_(index),
        events_(space_of(shard, HoldSpace::kEvents)),
        commands_(space_of(shard, HoldSpace::kCommands)) {}

  void add(const TagKey& tag, const HoldEvent& event);
  void add(const TagKey& tag, const HoldCommand& command);
  // Calls that are dated up to a command's date may have found the records that it took.
  void add_date(const TagKey& tag, SeqNum date);
  void add(const Sample& sample);
  // Notes where the log has an end that took effect at once.
  void add_passed_end(const TagKey& tag, SeqNum date, Offset offset);
  void add_crossed(const TagKey& tag, SeqNum hold, std::span<const Forgetting> forgettings);

  // Advances the cursor if it is ready. After the last page, the next has what was added since.
  Lookup next_page(const TagKey& tag, bool with_commands, HoldCursor& cursor, HoldPage& page) const;
  Lookup has_command(const TagKey& tag, SeqNum from, bool& found) const;
  // These replace the content of `found` with all that stand at `from` or higher, rising.
  Lookup find(SeqNum from, std::vector<Sample>& found) const;
  Lookup find_crossed(const TagKey& tag, SeqNum hold, std::vector<Forgetting>& found) const;
  // The log's length just after the newest of those, or zero.
  Lookup find_passed_end(const TagKey& tag, SeqNum from, Offset& length) const;
  // As Index::scan, of the events.
  Lookup scan(SeqNum from, SeqNum before, std::optional<TagKey>& cursor, TagPage& page) const {
    return index_.scan(events_, from, before, cursor, page);
  }
  static void unpack(std::span<const Posting> scanned, std::vector<HoldEvent>& found);

  // These let the index drop what stands below the point. Samples and crossed forgettings go with commands.
  void reclaim_events(SeqNum before);
  void reclaim_commands(SeqNum before);

 private:
  template <class T>
  Lookup append(ShardId space, const TagKey& key, SeqNum from, T (*unpack)(const Posting&),
                std::vector<T>& found) const;

  Index& index_;
  const ShardId events_;
  const ShardId commands_;
  mutable std::vector<Posting> postings_;
};

}  // namespace metalog::storage
