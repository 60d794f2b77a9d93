// The binary protocol between a client and an engine. Requests are pipelined, and each gets exactly one
// answer, in any order, with the `request` number that the client chose.
#pragma once

#include <vector>

#include "common/wire/hold_change.h"
#include "common/wire/message.h"
#include "common/wire/record.h"

namespace metalog::wire {

inline constexpr uint32_t kClientMagic = 0x474f4c4d;  // "MLOG"
inline constexpr uint16_t kClientVersion = 1;
// For the key exchange, cheapest first. Some systems would prefer P-384, which costs twenty times as much.
inline constexpr const char* kTlsGroups = "X25519:P-256:P-384:P-521";
// A page ends at the first record that takes it past this.
inline constexpr size_t kPageBytes = 4 * kMiB;
inline constexpr uint32_t kMaxPageRecords = 100'000;

// A connection's first message. Requests may follow at once. A refusal is an Error for request 0.
struct Hello {
  static constexpr uint8_t kType = 1;
  uint32_t magic = kClientMagic;
  uint16_t version = kClientVersion;
  Bytes token;
};

struct Welcome {
  static constexpr uint8_t kType = 2;
  uint16_t version = kClientVersion;
  ClusterId cluster{};
};

// Appends one record, or several with one home tag and different IDs: all or none, numbered in a row.
struct Append {
  static constexpr uint8_t kType = 3;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  std::optional<SeqNum> if_last;
  Bytes records;
};

struct Appended {
  static constexpr uint8_t kType = 4;
  uint64_t request = 0;
  SeqNum seq;  // The first record's.
  bool duplicate = false;
};

// An Append that makes no second record, however late it comes and whatever has been trimmed.
struct DatedAppend {
  static constexpr uint8_t kType = 16;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  // The newest trim point that the client knew when the call began.
  // Zero only asks for one: the rest is ignored, and the answer is the error kTrimmed.
  SeqNum since;
  std::optional<SeqNum> if_last;
  Bytes records;
  HoldChange hold{};
};

// An append that releases its tag and has no condition. If the tag was held after `upto`, it does nothing and
// gets kConflict, with that hold's record.
struct ReleasingAppend {
  static constexpr uint8_t kType = 22;
  DatedAppend append;
  SeqNum upto;  // The tail at some moment of the call.
};

struct DatedAppended {
  static constexpr uint8_t kType = 17;
  uint64_t request = 0;
  SeqNum seq;
  bool duplicate = false;
  SeqNum trimmed_before;  // For the client's next calls.
};

// If a client's Resume has asked for it, this comes ahead of the first answer that may show a new trim. It
// answers no request.
struct NewTrimPoint {
  static constexpr uint8_t kType = 23;
  uint64_t request = 0;
  uint32_t count =
      1;  // Clients of 0.3.0 read a list of points and their ages, and date no call by a young one.
  SeqNum before;
  uint64_t age_us = uint64_t{1} << 50;
};

// An Append that the engine's own HTTP server passes on. The two share a clock.
struct PassedAppend {
  static constexpr uint8_t kType = 18;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  int64_t arrived_after_ns = 0;  // When the caller's socket was last seen empty.
  std::optional<SeqNum> since;   // The caller's own date. Without it, the append is dated by its arrival.
  std::optional<SeqNum> upto;    // The same for a release, as in ReleasingAppend.
  std::optional<SeqNum> if_last;
  Bytes records;
  HoldChange hold{};
};

// Reads the records in (after, upto]. The latest record is `backward` with a limit of 1, and the tail is
// the `upto` of a read with a limit of 0. A tag's reader has a position if it gives `after`, or goes backward
// from `upto`. It then gets kTrimmed if a forgetting may have taken a record of the tag past that.
struct Read {
  static constexpr uint8_t kType = 5;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;  // On top of wait_ms.
  SeqNum after;
  std::optional<SeqNum> upto;  // Without it the read is strong.
  uint32_t limit = 0;
  bool backward = false;
  uint32_t wait_ms = 0;  // How long to wait for a record, if there is none. Not with `upto`.
  ShortBytes tag;        // Empty for the whole log.
  ShortBytes id;         // If not empty: only the record with this request ID and `tag` as its home tag.
};

// A Read whose `after` is a position even if it is zero, as when a follower has found the log empty.
struct Follow {
  static constexpr uint8_t kType = 25;
  Read read;
};

struct Page {
  static constexpr uint8_t kType = 6;
  uint64_t request = 0;
  SeqNum upto;        // The snapshot.
  SeqNum next;        // The next page's `after`, or going backward its `upto`.
  bool more = false;  // Forward: the snapshot has more. Backward: it may have.
  Bytes items;        // In the order of reading.
};

struct Trim {
  static constexpr uint8_t kType = 7;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  SeqNum before;
  bool forget = false;
};

// Passes a command of common/wire/admin.h to the leading sequencer.
struct Admin {
  static constexpr uint8_t kType = 8;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  Bytes command;
};

// Answers Trim and Admin.
struct Done {
  static constexpr uint8_t kType = 9;
  uint64_t request = 0;
  Bytes result;
};

// Asks for Progress on this connection from now on. It is answered with Done.
struct AskProgress {
  static constexpr uint8_t kType = 11;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
};

// Part of a request has arrived. On a slow link, nothing else would tell the client that the engine is alive.
// It answers no request, so its number is 0.
struct Progress {
  static constexpr uint8_t kType = 12;
  uint64_t request = 0;
};

// Many of this connection's requests queue, so its client should have fewer under way, and should not repeat
// a refused one before `queued_ms` have passed. If its Resume has asked for that, this comes again and again
// while the queue lasts. It answers no request.
struct Crowded {
  static constexpr uint8_t kType = 26;
  uint64_t request = 0;
  uint16_t queued_ms = 0;
};

enum class ErrorCode : uint8_t {
  kInvalid = 1,
  kTooLarge,
  kConflict,    // `seq` is the tag's actual last record.
  kIdReused,    // `seq` is the ID's first record.
  kTrimmed,     // `seq` is trimmed_before.
  kBeyondTail,  // `seq` is the tail.
  kUnauthenticated,
  kForbidden,
  kOverloaded,
  kUnavailable,
  kDiskFull,
  kRestored,  // See common/wire/watermark.h.
  kEnded,     // A signal came too late. `seq` is its workflow's result, or zero if the history is gone.
};

struct Error {
  static constexpr uint8_t kType = 10;
  uint64_t request = 0;
  ErrorCode code{};
  bool maybe_applied = false;  // The outcome: unknown, or else not applied.
  bool retry = false;
  SeqNum seq;
  Bytes message;
};

}  // namespace metalog::wire
