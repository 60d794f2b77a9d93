// A client's request for a part of the whole log.
#pragma once

#include "common/wire/client.h"
#include "common/wire/share.h"

namespace metalog::wire {

// It is answered with a Page. With a prefix or a share, that may be empty though it has `more`.
struct Scan {
  static constexpr uint8_t kType = 24;
  Read read;             // With no tag and no ID.
  ShortBytes prefix;     // Only the records that carry a tag which begins with this,
  Share share;           // and whose home tag is in this share.
  bool batches = false;  // Whether the items say where atomic batches go on.
};

// Why it is refused, apart from what holds for any Read.
std::optional<BrokenLimit> broken_limit(const Read& read, Bytes prefix, Share share);

}  // namespace metalog::wire
