// What the index has of one shard's holds. Only this class knows how that is packed into postings.
#pragma once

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
  SeqNum ended_at;  // As Hold::ended_at.
};

// What a tag's commands have done.
struct Commands {
  bool empty() const { return ends.empty() && give_ups.empty() && !has_date; }

  std::vector<SeqNum> ends;                         // Their values, rising.
  std::vector<std::pair<SeqNum, SeqNum>> give_ups;  // Each one's point and value, rising.
  bool has_date = false;
  std::vector<std::pair<SeqNum, SeqNum>> dated_ends;  // Each one's `ended_at`, and its value.
};

// A tag of one record, which stands for so many bytes of the log.
struct Sample {
  TagKey tag;
  SeqNum seq;
  uint64_t size_bytes = 0;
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

  // These replace the content of `found` with all that stand at `from` or higher, rising.
  Lookup find(const TagKey& tag, SeqNum from, std::vector<HoldEvent>& found) const;
  Lookup find(const TagKey& tag, SeqNum from, Commands& found) const;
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
