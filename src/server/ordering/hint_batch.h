// The hints for one batch of a shard's entries, and their bytes:
//   varints       shard, epoch, first offset, and the entry count
//   fingerprints  a u16 for each entry (zero if it has no tag)
//   extras        their size as a varint, then (u32 entry, u16 fingerprint) for each further tag, by rising
//   entry
#pragma once

#include "common/base/buffer.h"
#include "common/base/types.h"
#include "common/wire/tag.h"

namespace metalog {

struct ExtraTag {
  uint32_t entry = 0;
  Fingerprint fingerprint = 0;
};

struct HintBatchView {
  Bytes bytes;  // All of it.
  ShardId shard = 0;
  Epoch epoch;
  Offset first;
  uint32_t count = 0;
  Bytes fingerprints;
  Bytes extras;
};

// Takes a hint batch off the front of `in`. False at the end, or if it is malformed.
[[nodiscard]] bool take_hint_batch(Bytes& in, HintBatchView& hint_batch);

// Gathers the hints for one batch.
class HintBatch {
 public:
  // Forgets what it held.
  void begin(ShardId shard, Epoch epoch, Offset first);
  // Starts the next entry. It may have no tags.
  void add_entry() {
    store(fingerprints_.extend(sizeof(Fingerprint)), Fingerprint{0});
    tagged_ = false;
  }
  void add_tag(Fingerprint fingerprint);

  // Adds nothing if it has no entries.
  void append_to(Buffer& out) const;

 private:
  uint32_t count() const { return static_cast<uint32_t>(fingerprints_.size() / sizeof(Fingerprint)); }

  ShardId shard_ = 0;
  Epoch epoch_;
  Offset first_;
  bool tagged_ = false;
  Buffer fingerprints_;
  Buffer extras_;
};

}  // namespace metalog
