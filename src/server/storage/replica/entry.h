// The entries of a shard's log. Each is a kind byte and its fields, and tells its own size.
#pragma once

#include <deque>
#include <span>

#include "common/wire/hold_change.h"
#include "common/wire/record.h"
#include "common/wire/tag.h"
#include "server/ordering/completions.h"
#include "server/ordering/seq_range.h"
#include "server/ordering/trims.h"

namespace metalog::storage {

enum class EntryKind : uint8_t {
  kRecord = 1,     // A record.
  kLinkedRecord,   // An Attempt, and a record that has links on other shards.
  kLink,           // A LinkHeader, and a copy of a record whose home is another shard.
  kOutcome,        // An Outcome.
  kOldNumbering,   // A Numbering without its trim points, as versions up to 0.2.0 wrote it.
  kNumbering,      // A Numbering.
  kHold,           // A HoldEntry.
  kOldForgetting,  // A Forgetting, as versions up to 0.3.0 wrote it.
  kForgetting,     // A ForgettingEntry. It precedes the numbering of every record that was ordered after it.
};

// Orders conditional appends that wait for each other's links. It stays the same over a record's attempts.
struct Age {
  auto operator<=>(const Age&) const = default;

  SeqNum tail;  // When the record arrived, so its own number is higher.
  Attempt first_attempt;
};

struct LinkHeader {
  Attempt attempt;
  Offset home_from;  // The home shard's length when the attempt began. Only older versions used it.
  Age age;
  bool conditional = false;
};

// What became of a link's record. It is final.
struct Outcome {
  bool given_up() const { return seq == SeqNum(); }

  SeqNum seq;
  uint64_t time_ms = 0;
};

struct OutcomeEntry {
  Offset link;
  Outcome outcome;
};

// The sequence numbers of the shard's records in [first, end).
struct Numbering {
  Ordinal first;
  Ordinal end;
  Bytes seq_ranges;   // As `append_seq_range` writes them.
  Bytes trim_points;  // Those records' TrimPoints, in a row.
};

// A change of a tag's hold. Unless it is a command, it belongs to the batch's next record.
struct HoldEntry {
  wire::HoldChange change{};
  TagKey tag;
  // kHold and kEnd: the tag's last record, or for kHold SeqNum::max() if one is on its way.
  // kGiveUp: the first number to keep.
  // kHoldIfNew: it is a hold only if a forgetting reaches past this before its cut.
  SeqNum seq;
  // kHold: the tag's records below this were forgotten. A command: the trim point that the primary knew.
  SeqNum point;
  // kHold: how far the newest forgetting reached that `point` takes into account.
  SeqNum known;
  wire::Holder holder{};  // Of a kHold, and from the third cluster version on of a kRelease.
  // A hold: the tag's Hold::ended_at. kEnd: `point`, or zero if a version up to 0.3.0 gave it no window.
  // From the second cluster version on it may be higher. Then the entry only gives an earlier one's date.
  SeqNum ended_at;
};

struct ForgettingEntry {
  Forgetting event;
  SeqNum ids_before;  // The ID point then.
};

// A view. Only the fields of its kind are set.
struct Entry {
  bool is_record() const { return kind == EntryKind::kRecord || kind == EntryKind::kLinkedRecord; }

  EntryKind kind{};
  RecordView record;
  bool continues = false;  // The next record is of the same atomic append.
  bool erased = false;     // The data of its record is zeros, or is left out.
  LinkHeader link;         // A linked record has only the attempt.
  OutcomeEntry outcome_entry;
  Numbering numbering;
  HoldEntry hold;
  ForgettingEntry forgetting;
  const TagKey* home_key = nullptr;  // Of the record's tag, if it has been computed already. It isn't stored.
};

[[nodiscard]] bool take_entry(Bytes& in, Entry& entry);
// The record in a whole entry. Empty if it has none, or is erased or malformed.
Bytes intact_record_in(Bytes entry);
void append_entry(Buffer& out, const Entry& entry);
// The entry that a held file keeps of a record.
void append_copy(Buffer& out, const RecordView& record, bool erased);
// Marks a whole record or link as erased, and zeroes its data.
void erase_entry(std::span<char> bytes);

// Packs the sequence ranges that begin at `first` or later, as many as suit one entry, into `packed`. Nothing
// if `first` is in the middle of one.
std::optional<Numbering> pack_seq_ranges(const std::deque<SeqRange>& seq_ranges, Ordinal first,
                                         Buffer& packed);
// Adds the sequence ranges that lie beyond the last of `seq_ranges`.
[[nodiscard]] bool unpack_seq_ranges(const Numbering& numbering, std::deque<SeqRange>& seq_ranges);

// The halves of a request ID's hash, as a posting has them. Neither is ever zero. The first only narrows a
// search, and both together stand for the ID once its record has left the log.
struct IdHashes {
  static IdHashes of(uint64_t both);

  uint32_t hash = 0;
  uint32_t check = 0;
};
IdHashes id_hashes(ClusterId cluster, Bytes id);
inline uint32_t id_hash(ClusterId cluster, Bytes id) { return id_hashes(cluster, id).hash; }
// For the record's posting under a further tag. It stands for the home tag and the ID together. Its halves
// are equal.
IdHashes further_id_hashes(const TagKey& home_tag, uint32_t id_hash);
// If not, the posting is under its record's home tag.
inline bool may_be_further(IdHashes posted) { return posted.hash == 0 || posted.hash == posted.check; }
// Stands for the ID in a held file's copy that has no entry. Its highest bit is set, which tells it from a
// time.
uint64_t id_digest(ClusterId cluster, Bytes id);
inline bool is_id_digest(uint64_t number) { return number >> 63 != 0; }

}  // namespace metalog::storage
