// What storage loops send each other. Each message opens with the shard that it is for, and ends with a
// Stamp.
#pragma once

#include "common/wire/batch.h"
#include "server/storage/holds/holds.h"
#include "server/storage/links/link_router.h"
#include "server/storage/log/log.h"
#include "server/storage/replica/entry.h"
#include "server/storage/replica/stamp.h"

namespace metalog::storage {

// A point in a shard's log at which it may be cut off: every link below it has its outcome, and no entry
// below it belongs to a record above `max_seq`.
struct TruncationPoint {
  Extent extent;
  SeqNum max_seq;
};

// Attempts in a row, whose records have numbers in a row. Some of them have a link in `shard`.
struct OutcomeRun {
  ShardId shard = 0;
  Attempt attempt;  // The first.
  uint32_t count = 0;
  Outcome outcome;  // The first's.
};

// The outcomes that a home shard's replica no longer keeps.
struct Dropped {
  SeqNum through;       // None is of a later record.
  MetaIndex closed_by;  // Their links' outcomes were ordered by this entry.
};

// See links/unlisted_outcomes.h.
struct SavedOutcomes {
  Dropped dropped;
  SeqNum lacking_through;  // Versions up to 0.2.0 kept none. This is how far they settled.
  std::vector<OutcomeRun> runs;
};

// From a primary to its followers, unasked and unanswered. An empty batch only says how long the log is.
struct Replicate {
  static constexpr uint8_t kType = 48;
  Batch batch;
  uint64_t erasures = 0;  // How many the sender knows of.
  Bytes home_keys;        // The TagKey of each record's home tag, which spares the followers the hashing.
  Stamp stamp{};
};

struct Pull {
  static constexpr uint8_t kType = 49;
  ShardId shard = 0;
  Offset from;
  // The answer ends at the first batch that takes it past this. A backup gets none for zero.
  uint32_t limit_bytes = 0;
  Stamp stamp{};
};

struct Pulled {
  static constexpr uint8_t kType = 50;
  ShardId shard = 0;
  Offset from;
  Offset settled;                       // The sender knows the batches below this to be ordered.
  std::optional<TruncationPoint> base;  // Where the log now begins, if what was asked for is deleted.
  bool more = false;
  std::vector<Batch> batches;
  SeqNum unheld_before;   // No hold keeps a record below this.
  uint64_t erasures = 0;  // How many the sender knows of.
  Offset begin;           // Of the sender's log.
  Stamp stamp{};
};

// From a follower to its primary. See catch_up/paused_streams.h.
struct PauseStream {
  static constexpr uint8_t kType = 146;
  ShardId shard = 0;
  bool is_paused = false;
  Stamp stamp{};
};

// Markers stand in for the deleted part of a log.
struct PullMarkers {
  static constexpr uint8_t kType = 51;
  ShardId shard = 0;
  Offset base;
  TagKey cursor;
  SeqNum after;      // The asker has the markers up to this.
  SeqNum ids_after;  // And the IDs of the cursor's tag up to this.
  SeqNum ids_upto;   // Later IDs come with the log from `base`.
  Stamp stamp{};
};

struct TrimmedId {
  TagKey tag;
  SeqNum seq;
  uint32_t id_hash = 0;
  uint32_t id_check = 0;
};

struct PulledMarkers {
  static constexpr uint8_t kType = 52;
  ShardId shard = 0;
  Offset base;
  TagKey cursor;
  SeqNum before;  // Every marker is below this.
  std::optional<TagKey> next;
  std::vector<Marker> markers;
  SeqNum forgotten_before;  // The sender may lack forgotten tags' markers below this.
  SeqNum after;
  uint32_t left_out = 0;  // How many of the page's markers aren't after that.
  // Only for a replica. Records from this number on are in `ids`, and the markers lie below it.
  SeqNum ids_from;
  SeqNum ids_after;            // The request's.
  std::vector<TrimmedId> ids;  // By tag and number. If they end with the tag `next`, it may have more.
  Stamp stamp{};
};

// How far the shard's tags were erased. Sent from the second cluster version on.
struct PullErased {
  static constexpr uint8_t kType = 122;
  ShardId shard = 0;
  TagKey cursor;
  uint64_t purged = 0;  // Only a peer that has purged so many erasures answers.
  Stamp stamp{};
};

struct PulledErased {
  static constexpr uint8_t kType = 123;
  ShardId shard = 0;
  TagKey cursor;
  std::optional<TagKey> next;
  uint64_t purged = 0;      // It reflects at least so many erasures,
  uint64_t erasures = 0;    // and at most so many.
  bool lacks_none = false;  // The sender isn't still copying them itself.
  std::vector<Marker> tags;
  Stamp stamp{};
};

// The held file stands in for the held records of that part. It is copied after the markers.
struct PullHeld {
  static constexpr uint8_t kType = 57;
  ShardId shard = 0;
  Offset base;
  uint64_t file = 0;  // The number that the last page gave,
  uint64_t from = 0;  // and how many of that file's bytes the asker has.
  Stamp stamp{};
};

struct PulledHeld {
  static constexpr uint8_t kType = 58;
  bool is_last() const { return from + chunks.size() == holds.file.size_bytes; }

  ShardId shard = 0;
  Offset base;
  SavedHolds holds;   // Its points go with all of its file.
  uint64_t from = 0;  // Zero if that isn't the file that was asked for.
  Bytes chunks;
  SavedOutcomes outcomes;  // On the last page, those of the records below the base.
  uint64_t erasures = 0;   // How many the sender knows of.
  Stamp stamp{};
};

// For a held record that the asker's own disk has lost. A peer that lacks it too doesn't answer.
struct PullCopy {
  static constexpr uint8_t kType = 59;
  ShardId shard = 0;
  TagKey tag;
  SeqNum seq;  // Zero asks for the tag's name.
  Stamp stamp{};
};

struct PulledCopy {
  static constexpr uint8_t kType = 60;
  ShardId shard = 0;
  TagKey tag;
  SeqNum seq;
  Bytes content;          // The record's entry, or the name.
  uint64_t erasures = 0;  // How many the sender knows of.
  Stamp stamp{};
};

struct AddLink {
  static constexpr uint8_t kType = 53;
  ShardId shard = 0;
  LinkHeader header;
  Bytes record;
  Way way = Way::kDirect;
  uint64_t erasures = 0;  // How many its sender knew of. None of those covers it.
  wire::Timestamp sent;
  TenantId tenant{};
  Stamp stamp{};
};

struct LinkAdded {
  static constexpr uint8_t kType = 54;
  ShardId home = 0;
  ShardId shard = 0;
  Attempt attempt;
  // kAppended, kOverloaded, kDiskFull, kNotPrimary or kForeignKey. From the second cluster version on also
  // kTrimmed: a hold keeps an earlier record with that home tag and ID, whose number stands in place of the
  // offset.
  wire::AppendStatus status{};
  EpochOffset epoch_offset;  // If it was appended. The link is the last entry that this covers.
  Way way = Way::kDirect;    // The request's two fields.
  wire::Timestamp sent;
  Stamp stamp{};
};

// To a home's primary, from a shard with links that have been open for long.
struct AskEnded {
  static constexpr uint8_t kType = 61;
  ShardId home = 0;
  ShardId shard = 0;
  Way way = Way::kDirect;
  Stamp stamp{};
};

struct AttemptRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Those of these attempts that have a link in the shard were given up, or have a record up to `latest`.
struct TellEnded {
  static constexpr uint8_t kType = 62;
  ShardId shard = 0;
  ShardId home = 0;
  Epoch epoch;
  std::vector<AttemptRange> ended;
  SeqNum latest;
  Stamp stamp{};
};

// For a link that a version before 0.3.0 left open: whether its record is among those that no cut has listed.
struct AskOutcome {
  static constexpr uint8_t kType = 55;
  ShardId home = 0;
  ShardId shard = 0;
  Offset link;
  Attempt attempt;
  TagKey home_tag;
  uint32_t id_hash = 0;
  Stamp stamp{};
};

struct TellOutcome {
  static constexpr uint8_t kType = 56;
  ShardId shard = 0;
  Offset link;
  Attempt attempt;
  Outcome outcome;       // Without a number if it isn't,
  MetaIndex dropped_by;  // or if the link was closed by this entry of the metalog.
  Stamp stamp{};
};

// From a backup, which copies a shard as a new replica would. It is no member, so it may have outlived a
// restore, and says which history it follows.
struct BackupPull {
  static constexpr uint8_t kType = 63;
  ShardId shard = 0;
  uint32_t incarnation = 0;
  std::variant<Pull, PullMarkers, PullHeld> request;
};

// The same, from the second cluster version on.
struct BackupPullErased {
  static constexpr uint8_t kType = 152;
  ShardId shard = 0;
  uint32_t incarnation = 0;
  PullErased request;
};

// From a loop that is about to delete these entries. See read_back.h.
struct Verify {
  static constexpr uint8_t kType = 144;
  ShardId shard = 0;
  uint64_t check = 0;  // A repeat has the same, and doesn't begin the reading anew.
  Span range;
  Stamp stamp{};
};

struct Verified {
  static constexpr uint8_t kType = 145;
  ShardId shard = 0;
  uint64_t check = 0;
  Span read;  // So far. These entries are ordered, and the sender has synced them.
  bool goes_on = false;
  Stamp stamp{};
};

}  // namespace metalog::storage
