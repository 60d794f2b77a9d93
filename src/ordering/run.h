// The records of one shard that one cut ordered. They are numbered in a row.
#pragma once

#include "base/types.h"
#include "base/varint.h"

namespace metalog {

struct Run {
  SeqNum seq_of(Ordinal record) const { return first_seq + (record - first); }

  Ordinal first;
  uint64_t count = 0;
  SeqNum first_seq;
  uint64_t time_ms = 0;
};

// Three varints: its count, and how far its first number and its time lie past those of the run before.
inline void append_run(Buffer& out, const Run& run, const Run& previous) {
  append_varint(out, run.count);
  append_varint(out, run.first_seq - previous.first_seq);
  append_varint(out, run.time_ms - previous.time_ms);
}

// Replaces `run` by the one that follows it.
[[nodiscard]] inline bool take_run(Bytes& in, Run& run) {
  uint64_t count = 0;
  uint64_t seq_growth = 0;
  uint64_t time_growth = 0;
  if (!take_varint(in, count) || !take_varint(in, seq_growth) || !take_varint(in, time_growth)) return false;
  run = {run.first + run.count, count, run.first_seq + seq_growth, run.time_ms + time_growth};
  return true;
}

}  // namespace metalog
