// Workflows as `metalog workflows list` and `show` print them.
#pragma once

#include "common/base/json_view.h"
#include "common/base/result.h"
#include "metalog/client.h"
#include "server/workflows/history/table.h"

namespace metalog::cli {

// In UTC.
std::string format_time(uint64_t time_ms);

// `until_ms` may be Workflow::kNoTime.
std::string line_for(Bytes id, Bytes state, uint64_t until_ms, bool as_json);
// For a row of the API's list.
std::string line_for(const json::View& row, bool as_json);
// It needs only the right to read the workflow's own records.
Result<std::string> report_on_workflow(client::Client& client, const std::string& id, bool as_json);

// "&NAME=VALUE" for a request of the API. Nothing if the value is empty.
std::string parameter(Bytes name, Bytes value);

}  // namespace metalog::cli
