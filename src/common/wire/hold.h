// The client's requests about holds. Trims pass over the records of a held tag.
#pragma once

#include "common/wire/client.h"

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
