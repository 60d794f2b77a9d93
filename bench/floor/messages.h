// The messages, which are all parsed in place.
#pragma once

#include <xxhash.h>

#include <bit>
#include <span>

#include "basics.h"

namespace yardstick {

#pragma pack(push, 1)
struct Key {
  static Key of(Bytes tag) { return std::bit_cast<Key>(XXH3_128bits(tag.data(), tag.size())); }
  bool operator==(const Key&) const = default;
  u64 place, route;  // Choose the slot in an index, and the stream.
};

// The engine writes these bytes once. The log and the answers to reads have them unchanged.
struct Record {
  Bytes tag() const { return {reinterpret_cast<const char*>(this + 1), tag_size}; }
  Bytes id() const { return {tag().end(), id_size}; }
  Bytes data() const { return {id().end(), data_size}; }
  Bytes bytes() const { return {reinterpret_cast<const char*>(this), data().end()}; }
  u32 id_hash(Key key) const { return XXH3_64bits_withSeed(id().data(), id_size, key.place); }
  u32 checksum;  // Lets a read from disk check one record alone.
  u32 data_size;
  u8 tag_size, id_size;
};
struct Item {  // Of a page. The record follows.
  u64 seq, time_ms;
};

enum Kind : u8 { kLatest, kAfter, kAppend, kAppendIf };
enum Status : u8 { kOk, kDuplicate, kIdReused, kConflict, kTrimmed };

struct Request {  // From a client. The tag, the request ID and the data follow.
  u32 size, call;
  u64 seq;  // `after`, or `if_last`.
  Kind kind;
  u8 tag_size, id_size;
};
struct Reply {  // To a client. Items follow. A primary writes a page in this form, and the engine fills in
                // two fields.
  u32 size;
  union {
    u32 call;
    u32 unordered;  // From a primary: the tag's first record that it doesn't know to be ordered, or 0.
  };
  u64 seq;  // The record's, or the page's snapshot.
  Status status;
};

// Between nodes. Each frame of fetches or appends gets one frame back, with the answers in the same order.
enum FrameKind : u32 { kFetches, kPages, kAppends, kVerdicts, kReport, kCut, kBarrier };
struct Frame {
  template <class T>
  std::span<T> items() {
    return {reinterpret_cast<T*>(this + 1), count};
  }
  u32 size;
  FrameKind kind;
  u32 count = 0;
  u32 length = 0;  // In an answer: the stream's last record. In a barrier: the leader's last committed cut.
  u64 mark =
      0;  // To a primary: the tail that it must know first. From it: its last cut. In a barrier: the round.
};
struct Fetch {
  Key key;
  u64 after;
  Kind kind;
};
struct Intent {  // All that a primary needs to rule on a record. The records follow the intents.
  Key key;
  u64 if_last;
  u32 id_hash, size;
  Kind kind;
};
struct Verdict {
  u64 seq;     // If it is known already.
  u32 number;  // Otherwise, the record's place in its stream, from 1.
  Status status;
};
struct Report {
  u16 stream, replica;
  u32 length;
};
struct Cut {
  u64 tail, time_ms;
  u32 length[kMaxStreams];
};
struct Chunk {  // Whole blocks: this, records, a piece of the index's current run, and zeros.
  u64 checksum;
  u32 size, stream, epoch, length, record_bytes, run_bytes;
  u64 position;
};
#pragma pack(pop)

}  // namespace yardstick
