// The hints for one batch of a shard's entries, and their bytes:
//   varints       shard, epoch, first offset, and twice the entry count, plus one if the tags are there
//   attempts      their size as a varint, then varints (entry, counter, ordinal) for each record that has
//   links
// and unless the tags were left out:
//   fingerprints  a u16 for each entry (zero if it has no tag)
//   extras        their size as a varint, then (u32 entry, u16 fingerprint) for each further tag of an entry
// Attempts and extras go by rising entry.
#pragma once

#include <string>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/types.h"
#include "common/wire/tag.h"

namespace metalog {

struct ExtraTag {
  uint32_t entry = 0;
  Fingerprint fingerprint = 0;
};

struct AttemptRecord {
  uint32_t entry = 0;
  uint64_t counter = 0;
  Ordinal record;
};

// Takes one off the front of a hint batch's attempts.
[[nodiscard]] bool take(Bytes& in, AttemptRecord& attempt);

struct HintBatchView {
  bool has_tags() const { return !fingerprints.empty(); }

  Bytes bytes;  // All of it.
  ShardId shard = 0;
  Epoch epoch;
  Offset first;
  uint32_t count = 0;
  Bytes fingerprints;
  Bytes extras;
  Bytes attempts;
};

// Takes a hint batch off the front of `in`. False at the end, or if it is malformed.
[[nodiscard]] bool take_hint_batch(Bytes& in, HintBatchView& hint_batch);

// Makes the hints for those who want only attempts. Most hint batches have none, and say only that no hint is
// missing. So it leaves out the tags, and joins the hint batches of a shard that follow each other.
class AttemptHintBatches {
 public:
  void add(const HintBatchView& hint_batch);
  // All that was added since `clear`. The bytes stay until the next change.
  Bytes finish();
  void clear();

 private:
  // Entries that the next hint batch may continue.
  struct Pending {
    Offset first;
    Epoch epoch;
    uint32_t count = 0;
    std::string attempts;
  };

  void flush(ShardId shard);

  std::vector<Pending> pending_;  // By shard.
  Buffer joined_;
};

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
  // The entry is the record of this attempt.
  void add_attempt(uint64_t counter, Ordinal record);

  // Adds nothing if it has no entries.
  void append_to(Buffer& out, bool with_tags = true) const;

 private:
  uint32_t count() const { return static_cast<uint32_t>(fingerprints_.size() / sizeof(Fingerprint)); }

  ShardId shard_ = 0;
  Epoch epoch_;
  Offset first_;
  bool tagged_ = false;
  Buffer fingerprints_;
  Buffer extras_;
  std::string attempts_;
};

}  // namespace metalog
