// Turns a listing's candidates into rows. Each is read from its workflow's own tag with the caller's rights,
// so a row never shows another tenant's workflow, an erased one, or what a stale table says.
#pragma once

#include "server/workflows/history/summary.h"
#include "server/workflows/lists/query.h"

namespace metalog::dispatcher {

struct Rows {
  std::vector<Summary> workflows;
  std::string cursor;
  std::map<std::string, client::Error> unreached;  // By ID, the actions that have failed for good.
};

// Its value is false if the workflow had ended. After a conflict, the row is read again. In a move, the
// row has the version that it is to get.
using RowAction = std::function<void(const Summary&, const Callback<bool>& done)>;

// Does `action`, if there is one, with each workflow that matches both now and at the query's date. The rows
// include those that an earlier attempt has reached.
void read_rows(Log& log, const Query& query, const Candidates& candidates, const RowAction& action,
               const Callback<Rows>& done);

}  // namespace metalog::dispatcher
