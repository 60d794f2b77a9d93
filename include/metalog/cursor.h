// Turns one long read into a series of pages that skip and repeat nothing, whichever engines serve them.
#pragma once

#include "metalog/types.h"

namespace metalog::client {

// Send `read()`, give its page to `advance`, and go on until `done()`. After an error, send the same read
// again. Nothing is read ahead, so a slow consumer holds the flow back.
class Cursor {
 public:
  static constexpr uint64_t kAll = UINT64_MAX;

  // Pages through the snapshot of the first page. `range.limit` is the size of a page.
  static Cursor snapshot(const Read& range, uint64_t max_records = kAll);
  // Reads forward, and then waits for new records. With `range.upto` it is the same as `snapshot`.
  static Cursor follow(const Read& range, uint64_t max_records = kAll);

  // Its views point into this cursor.
  Read read() const;
  void advance(const Page& page);
  bool done() const { return done_; }

 private:
  Cursor(const Read& range, uint64_t max_records, bool follows);

  std::string tag_;
  std::string id_;
  std::string prefix_;
  Read range_;
  uint64_t records_left_;
  bool follows_;
  bool started_ = false;
  bool done_ = false;
};

}  // namespace metalog::client
