// The files of runs that are gone, kept for the next runs to write over. Freeing blocks makes some disks stop
// for milliseconds, and every log's sync would wait for that. Only a busy index keeps any.
#pragma once

#include <deque>

#include "common/actor/env.h"
#include "server/storage/index/files/run.h"

namespace metalog::tag_index {

class SpareFiles {
 public:
  SpareFiles(Env& env, size_t table_postings) : env_(env), table_postings_(table_postings) {}

  void on_flush(uint64_t postings);
  // No manifest names these, and nothing else uses them. Each is kept or removed.
  void retire(Runs runs);
  // The run number of a file that suits about so many bytes, which is the caller's now. Zero if there is
  // none.
  uint64_t take(uint64_t size_bytes);
  // Gives their room back, and keeps no more until the next large flush.
  void clear();
  // For a run that no sound manifest names.
  void remove(uint64_t number);
  Time poll();

 private:
  struct Spare {
    uint64_t number = 0;
    uint64_t size_bytes = 0;
  };

  void remove_oldest(size_t count);

  Env& env_;
  const size_t table_postings_;
  std::deque<Spare> spares_;  // Oldest first.
  Time busy_until_{};
};

}  // namespace metalog::tag_index
