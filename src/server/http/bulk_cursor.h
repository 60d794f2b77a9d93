// A bulk call goes on past the workflows that it can't reach, and fails only after its last page. Its pages
// may go to any engine, so the cursor remembers those workflows.
#pragma once

#include "server/workflows/lists/rows.h"

namespace metalog::http {

struct BulkCursor {
  static BulkCursor parse(Bytes cursor);
  // The next page's, as the caller gets it. Empty if all is done and nothing has failed.
  std::string spelling() const;
  void advance(const dispatcher::Rows& page);
  bool has_only_its_error_left() const { return unreached > 0 && after.empty(); }
  client::Error error() const;

  std::string after;  // The last ID of the page before.
  uint64_t unreached = 0;
  client::ErrorCode code = client::ErrorCode::kInvalid;  // Of the first of those,
  std::string example;                                   // and its ID and message.
};

}  // namespace metalog::http
