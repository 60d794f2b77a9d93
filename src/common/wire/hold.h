// The client's requests about holds. Trims pass over the records of a held tag.
#pragma once

#include "common/base/hex.h"
#include "common/wire/client.h"
#include "common/wire/tag.h"

namespace metalog::wire {

// Ends a hold without a record, or with `before` gives up only the records below that. It is answered with
// Done, also if the tag isn't held.
struct Release {
  static constexpr uint8_t kType = 19;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  ShortBytes tag;
  // The tail when the call began, so that a late attempt doesn't end a later hold. Without it, the tail when
  // the engine takes the request.
  std::optional<SeqNum> upto;
  std::optional<SeqNum> before;
};

// It is answered with Done, whose result is a HeldPage.
struct ListHeld {
  static constexpr uint8_t kType = 20;
  uint64_t request = 0;
  uint32_t timeout_ms = 0;
  ShortBytes prefix;
  ShortBytes cursor;  // Empty for the first page.
};

// Where a list goes on. Its cursor is in hexadecimal, so that JSON and URLs can carry it.
struct HeldPlace {
  static std::optional<HeldPlace> of(Bytes cursor);
  std::string cursor() const;

  ShardId shard = 0;
  TagKey tag;
};

inline std::optional<HeldPlace> HeldPlace::of(Bytes cursor) {
  return cursor.empty() ? HeldPlace() : decode<HeldPlace>(from_hex(cursor).value_or(""));
}

inline std::string HeldPlace::cursor() const { return to_hex(encoded(*this)); }

// A list with such a cursor has the tags that a forgetting up to `before` has spared, though nobody holds
// them. It gives only their names, and an empty one if that is no longer stored. From the third cluster
// version on.
struct SparedPlace {
  static std::optional<SparedPlace> of(Bytes cursor) {
    return decode<SparedPlace>(from_hex(cursor).value_or(""));
  }
  std::string cursor() const { return to_hex(encoded(*this)); }

  HeldPlace place;
  SeqNum before;
};

struct HeldTag {
  std::string tag;
  SeqNum first;          // The oldest record that it keeps, or zero,
  uint64_t time_ms = 0;  // and its time.
  uint64_t records = 0;
  uint64_t bytes = 0;
};

// Tags come in no useful order, and a page may be empty.
struct HeldPage {
  std::string cursor;  // Empty after the last page.
  std::vector<HeldTag> tags;
};

}  // namespace metalog::wire
