// Finds the waiting workflows whose histories a trim has taken, since someone had released them. Neither
// makes a note, and such a workflow refuses signals, so nothing else would ever show it to be lost.
#pragma once

#include "server/workflows/calls/calls.h"

namespace metalog::dispatcher {

class TrimSweep {
 public:
  TrimSweep(Context& context, const Partitions& partitions) : context_(context), partitions_(partitions) {}

  // Call it now and then. It looks at one workflow at a time, and rests between partitions, since retention
  // trims without end.
  void note_trim(uint64_t before);

 private:
  struct Suspect {
    std::string id;
    uint64_t started = 0;
  };

  void go_on();
  void check(const Suspect& suspect);
  void check_history(const Suspect& suspect);
  void try_again(const Suspect& suspect, const client::Error& error);
  // Null once it has been given up, or taken over anew.
  Partition* swept() const;

  Context& context_;
  const Partitions& partitions_;
  uint64_t trimmed_before_ = 0;
  bool under_way_ = false;
  Time rest_until_{};
  ShardId shard_ = 0;
  // Of the sweep of that partition.
  Time began_{};
  uint64_t point_ = 0;
  Table::Handle cursor_ = 0;
};

}  // namespace metalog::dispatcher
