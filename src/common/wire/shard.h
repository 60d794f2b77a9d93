// What engines ask of a shard's replicas, directly or through a relay. Every request is idempotent.
// These four messages travel in bundles.
#pragma once

#include "common/wire/address.h"
#include "common/wire/hold_change.h"
#include "common/wire/message.h"
#include "common/wire/share.h"
#include "common/wire/tag.h"
#include "common/wire/tenant.h"
#include "common/wire/timestamp.h"

namespace metalog {

// "This epoch's log is at least this long." The metalog confirms it or kills it.
struct EpochOffset {
  Epoch epoch;
  Offset length;
};

}  // namespace metalog

namespace metalog::wire {

// A relay passes each item on by this, and a replica echoes it to the sender.
struct Route {
  Address engine{};
  Address replica{};
  uint64_t token = 0;
  Timestamp sent;
  bool congested = false;  // Set by a loop on the way whose queue is too long because of this sender.
  // A gateway that passes a fetch on names its asker here, for the way back. Release 0.5.0 names a second
  // relay, and the echo lets its engines take that one for sound.
  Address partner{};
};

// What a tenant's quota of stored bytes has left. The primary applies it, so that a repeat is still answered.
enum class QuotaRoom : uint8_t { kSome, kReserve, kNone };

struct ShardAppend {
  static constexpr uint8_t kType = 32;
  Route route;
  Address primary{};  // If the route ends at another replica, that one passes this on, and the answer back.
  ShardId shard = 0;
  Epoch epoch;  // As the engine knows it. A primary that hasn't seen this epoch yet keeps the request.
  // The call's date: a trim point from before its first attempt. The primary refuses this if the tag may have
  // lost a record since then whose ID it no longer knows.
  SeqNum since;
  // How far the engine knew tags to be forgotten. A later forgetting can remove the reason why another copy
  // was refused, so `if_last=0` must hold without it too. The primary waits until it knows of both points.
  SeqNum forgotten_before;
  // The shard's length as the engine knew it. A release that is ordered later can make a tag new too.
  Offset ordered;
  // The primary judges this once it has applied that sequence number, which must be ordered already.
  // SeqNum::max() is a condition that can't hold, so only the request ID is looked up.
  std::optional<SeqNum> if_last;
  Bytes records;  // Within the limits.
  // The engine's, in short. A replica in another incarnation of the log refuses the request.
  uint32_t incarnation = 0;
  // A command has one record that is never appended, whose data is a kGiveUp's point. It is answered with
  // kAppended and an epoch and offset.
  HoldChange hold{};
  // For a command, or a release without a condition: the tail at some moment before it began.
  SeqNum upto;
  TenantId tenant{};
  QuotaRoom room{};
  Holder holder{};       // Of a kHold.
  bool guarded = false;  // A Guard precedes the records in `records`.
  TagKey tag;            // Of the records' home tag.
};

// Keeps an append out of a tag that belongs to someone else. That is so if a program isn't the tag's holder,
// or if one of two kept records has `text` in its data.
struct Guard {
  ShortBytes id;              // The first is the one with this ID.
  ShortBytes holding_suffix;  // The second last asked for the hold, and counts if its ID ends with this.
  ShortBytes text;
};

// Other tags may use the IDs of a workflow's input and checkpoints too, so this goes by a field of their
// data.
inline constexpr Guard kUnlessWorkflow{Bytes("input"), Bytes("checkpoint"), Bytes(R"("workflow_format":)")};

enum class AppendStatus : uint8_t {
  kAppended,
  kDuplicate,
  kIdReused,
  // Only a hint. Once its offset is settled, a strong read decides. `seq` is the tag's last record as the
  // primary saw it, or SeqNum::max() if that has no number yet.
  kConflict,
  kNotPrimary,
  kOverloaded,
  kDiskFull,
  kTrimmed,  // The ID's record has gone, or the start of the batch. `seq` is a record with an ID of it.
  kTooOld,   // The primary no longer knows all IDs that the tag has had since the call's date.
  kTooMuchHeld,
  kErased,       // `seq` is the erased record that had one of the IDs.
  kEnded,        // As ErrorCode::kEnded. `epoch_offset` only names the primary's epoch.
  kLate,         // The release would touch a hold or a record past `upto`. `seq` is such a record.
  kOvertaken,    // The same, but it would have changed nothing by coming before that hold.
  kForeignKey,   // One of the tags has the key of another.
  kLinkStalled,  // The shard of a further tag orders nothing. The engine sends the append again later.
  kOverQuota,
  kGuarded,  // The Guard applies.
  // As kTrimmed, for a chosen ID whose tag has been forgotten since. Sent from the third cluster version on.
  kForgotten,
};

struct ShardAppendReply {
  static constexpr uint8_t kType = 33;
  Route route;
  AppendStatus status{};
  SeqNum seq;                // The record's, if it is ordered already. That is a fact, and needs no verdict.
  EpochOffset epoch_offset;  // Otherwise the status holds if this gets ordered,
  Ordinal ordinal;           // and this is the record.
  // With kTrimmed, kTooOld and kEnded: how far the primary knew the log to be trimmed, and tags forgotten.
  SeqNum trimmed_before;
  SeqNum forgotten_before;
};

// As a fetch's `min_through`, only toward a relay: it takes a barrier, and puts that here.
inline constexpr SeqNum kThroughNextBarrier = SeqNum::max();

struct ShardScan {
  Share share;
  bool batches = false;  // As in wire::Scan.
};

struct Fetch {
  static constexpr uint8_t kType = 34;
  Route route;
  ShardId shard = 0;
  TagKey tag;  // Or kWholeShard.
  SeqNum after;
  SeqNum upto = SeqNum::max();
  SeqNum min_through;  // The replica waits, for a while, until it can answer at least this far.
  uint32_t limit = 0;
  uint32_t limit_bytes = 0;  // The answer ends at the first record that takes it past this.
  bool backward = false;
  bool follows = false;  // It goes on from a position, and must miss no forgotten record.
  ShortBytes id;         // If not empty, `id_seq` is wanted. With a limit of 0, `items` is then that record.
  uint32_t incarnation = 0;  // As an append's.
  bool lists_held = false;   // Then `tag` is a cursor, `id` a prefix, and `items` will be a HeldPage.
  // Only with kWholeShard. Then `limit` is unused, and `id` is a prefix that one of a record's tags must
  // have.
  std::optional<ShardScan> scan;
  TenantId tenant{};
  // A follower that would have to read its disk passes it to the primary. From the third cluster version on.
  bool may_pass = false;
};

enum class FetchStatus : uint8_t {
  kOk,
  kTrimmed,      // The answer would have included a trimmed record.
  kUnavailable,  // Catching up, damaged or overloaded: ask another replica.
  kTooLarge,     // The tag's first record alone exceeds `limit_bytes`.
  kQueued,       // It waits for the disk, and another reply will follow.
};

// The exact answer at the snapshot min(upto, through). It holds only ordered records.
struct FetchReply {
  static constexpr uint8_t kType = 35;
  Route route;
  FetchStatus status{};
  SeqNum through;
  // Unless `open_links`, the tag gains no record past `through` from the entries below this length. So
  // the answer also holds at any later cut that the part of this log that isn't dead reaches.
  EpochOffset clear;
  bool open_links = false;  // The tag may gain a record by another shard's cut, with no fingerprint here.
  MetaIndex trim_index;     // The newest trim that the answer reflects,
  SeqNum trimmed_before;    // and its point.
  SeqNum kept_from;         // For a tag: the same, or lower if a hold keeps trimmed records.
  // The tag's newest trimmed record, if a backward fetch got that far, or the status is kTrimmed. Then it may
  // also be the newest erased one that the answer would have had.
  SeqNum last_trimmed;
  SeqNum id_seq;           // The kept record with the request ID, or zero.
  bool more = false;       // Forward: the snapshot has more. Backward: it may have.
  bool from_disk = false;  // It waited for the disk, so its delay says nothing of the load.
  // For kWholeShard and lists of held tags, in place of `more`: the next fetch's `after`, or going backward
  // its `upto`.
  std::optional<SeqNum> cut_at;
  Bytes items;
};

}  // namespace metalog::wire
