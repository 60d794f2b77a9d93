// The records of one shard that one cut ordered. They are numbered in a row.
#pragma once

#include "common/base/types.h"
#include "common/base/varint.h"

namespace metalog {

struct SeqRange {
  SeqNum seq_of(Ordinal record) const { return first_seq + (record - first); }

  Ordinal first;
  uint64_t count = 0;
  SeqNum first_seq;
  uint64_t time_ms = 0;
};

// Three varints: its count, and how far its first number and its time lie past those of the sequence range
// before.
inline void append_seq_range(Buffer& out, const SeqRange& seq_range, const SeqRange& previous) {
  append_varint(out, seq_range.count);
  append_varint(out, seq_range.first_seq - previous.first_seq);
  append_varint(out, seq_range.time_ms - previous.time_ms);
}

// Replaces `seq_range` by the one that follows it.
[[nodiscard]] inline bool take_seq_range(Bytes& in, SeqRange& seq_range) {
  uint64_t count = 0;
  uint64_t seq_growth = 0;
  uint64_t time_growth = 0;
  if (!take_varint(in, count) || !take_varint(in, seq_growth) || !take_varint(in, time_growth)) return false;
  seq_range = {seq_range.first + seq_range.count, count, seq_range.first_seq + seq_growth,
               seq_range.time_ms + time_growth};
  return true;
}

}  // namespace metalog
