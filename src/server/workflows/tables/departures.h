// The workflows of one partition that have lately stopped waiting at a limit, or were lost. A step that one
// has dropped may still use its place, even after the workflow has ended and left the table. So a search for
// a lost dispatcher's calls needs them, and they are saved with the table.
#pragma once

#include <deque>

#include "metalog/types.h"
#include "server/workflows/history/table.h"

namespace metalog::dispatcher {

class Departures {
 public:
  struct Entry {
    std::string id;
    uint64_t time_ms = 0;
  };

  // Call it before the table gets that note.
  void take(const Table& table, const client::Record& note);
  void add(Bytes id, uint64_t time_ms);
  void forget_before(uint64_t time_ms);
  // Oldest first. A workflow may be there more than once.
  const std::deque<Entry>& entries() const { return entries_; }
  size_t size_bytes() const { return size_bytes_; }

 private:
  std::deque<Entry> entries_;
  size_t size_bytes_ = 0;
};

}  // namespace metalog::dispatcher
