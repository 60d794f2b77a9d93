// A completion says that an attempt's record is ordered, and under which number. Cuts carry them, and the
// State keeps each until the shard with the link has it in its own log. So a link needs nothing from its
// home.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/wire/report.h"

namespace metalog {

// One try at appending a record that has links. Its home shard's primary counts them within its epoch.
struct Attempt {
  auto operator<=>(const Attempt&) const = default;

  ShardId home = 0;
  Epoch epoch;
  uint64_t counter = 0;
};

// Records of one atomic append, whose attempts are in a row too. The first and the last have a link in
// `shard`.
struct LinkedRecords {
  bool operator==(const LinkedRecords&) const = default;

  uint64_t first = 0;    // In a report its ordinal, and in a cut its place among the cut's records.
  uint64_t attempt = 0;  // The first's counter.
  uint16_t count = 0;
  ShardId shard = 0;
};

// Four varints each: the growth of `first`, the change of `attempt`, the count and the shard.
void append_linked_records(std::string& out, std::span<const LinkedRecords> list);
// Adds them to `list`. False if they are malformed.
[[nodiscard]] bool take_linked_records(Bytes in, std::vector<LinkedRecords>& list);

// Of `count` attempts in a row, whose records have numbers in a row.
struct Completion {
  Attempt attempt() const { return {home, epoch, counter}; }
  SeqNum last() const { return seq + (count - 1); }

  uint64_t counter = 0;
  SeqNum seq;
  uint64_t time_ms = 0;
  Epoch epoch;
  ShardId home = 0;
  uint16_t count = 0;
};

// What the metalog knows of the links in one shard.
struct ShardLinks {
  // Whether these would spare the State or a home some memory.
  bool is_advanced_by(const wire::ClosedLinks& closed) const;
  void close(const wire::ClosedLinks& closed);
  // Those that reach past this number.
  std::span<const Completion> completions_after(SeqNum seq) const;

  SeqNum closed_through;
  bool unlisted_closed = false;
  std::vector<Completion> completions;  // All that reach past `closed_through`, rising.
};

}  // namespace metalog
