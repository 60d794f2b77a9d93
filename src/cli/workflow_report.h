// Workflows as `metalog workflows list` and `show` print them.
#pragma once

#include "common/base/result.h"
#include "metalog/client.h"
#include "server/workflows/table.h"

namespace metalog::cli {

// `until_ms` may be Workflow::kNoTime.
std::string line_for(Bytes id, Bytes state, uint64_t until_ms, bool as_json);
// It needs only the workflow's own records.
Result<std::string> report_on_workflow(client::Client& client, const std::string& id, bool as_json);

}  // namespace metalog::cli
