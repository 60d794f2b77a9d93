// The records of one shard that one cut ordered. They are numbered in a row.
#pragma once

#include "common/base/types.h"
#include "common/base/varint.h"

namespace metalog {

struct Streak {
  SeqNum seq_of(Ordinal record) const { return first_seq + (record - first); }

  Ordinal first;
  uint64_t count = 0;
  SeqNum first_seq;
  uint64_t time_ms = 0;
};

// Three varints: its count, and how far its first number and its time lie past those of the streak before.
inline void append_streak(Buffer& out, const Streak& streak, const Streak& previous) {
  append_varint(out, streak.count);
  append_varint(out, streak.first_seq - previous.first_seq);
  append_varint(out, streak.time_ms - previous.time_ms);
}

// Replaces `streak` by the one that follows it.
[[nodiscard]] inline bool take_streak(Bytes& in, Streak& streak) {
  uint64_t count = 0;
  uint64_t seq_growth = 0;
  uint64_t time_growth = 0;
  if (!take_varint(in, count) || !take_varint(in, seq_growth) || !take_varint(in, time_growth)) return false;
  streak = {streak.first + streak.count, count, streak.first_seq + seq_growth, streak.time_ms + time_growth};
  return true;
}

}  // namespace metalog
