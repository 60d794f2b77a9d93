#include "cli/workflow_report.h"

#include <iomanip>
#include <nlohmann/json.hpp>

#include "cli/streams.h"
#include "cli/target.h"
#include "client/json/answers.h"
#include "common/base/text.h"
#include "common/wire/workflow.h"
#include "server/workflows/notes.h"

namespace metalog::cli {
namespace {

using dispatcher::Phase;
using dispatcher::Workflow;

std::string date_of(uint64_t time_ms) {
  const auto seconds = static_cast<time_t>(time_ms / 1000);
  tm parts{};
  gmtime_r(&seconds, &parts);
  return text(std::put_time(&parts, "%FT%T."), std::setfill('0'), std::setw(3), time_ms % 1000, 'Z');
}

std::string escaped(Bytes bytes) {
  std::string out;
  append_escaped(out, bytes);
  return out;
}

std::string json_string(Bytes bytes) {
  std::string out;
  json::append_string(out, bytes);
  return out;
}

// Oldest first. A page that reaches what a checkpoint has released fails whole, so pages shrink toward that.
Result<std::vector<client::Record>> kept_records(client::Client& client, const std::string& id) {
  std::vector<client::Record> records;
  for (client::Read read{.tag = id, .backward = true}; read.limit > 0;) {
    const auto page = client.read(read);
    if (!page && (page.error().code != client::ErrorCode::kTrimmed || (read.limit == 1 && records.empty())))
      return failure_of(page.error());
    if (!page) {
      read.limit /= 2;
      continue;
    }
    for (const client::Record& record : *page) records.push_back(record);
    read.upto = page->next;
    if (!page->more) break;
  }
  std::ranges::reverse(records);
  return records;
}

struct Summary {
  void add(const client::Record& record) {
    if (!wire::is_note(record.id)) begun |= record.id == "input" || record.id.ends_with("checkpoint");
    if (!wire::is_note(record.id) || phase == Phase::kEnded) return;
    suspension = {};
    phase = Phase::kRunning;
    cancelled |= record.id == dispatcher::kCancelId;
    if (record.id == wire::kResultId) phase = Phase::kEnded;
    if (record.id.starts_with(dispatcher::kSuspendPrefix)) {
      phase = Phase::kWaiting;
      suspension = dispatcher::Suspension::parse(record.data);
    } else if (record.id.starts_with(dispatcher::kFailurePrefix)) {
      phase = Phase::kRetrying;
      failure = dispatcher::FailedCall::parse(record.data);
      failed_at_ms = record.time_ms;
    }
  }
  Bytes state() const { return begun || phase != Phase::kRunning ? name_of(phase) : "unstarted"; }
  bool has_timer() const { return suspension.until_ms != Workflow::kNoTime; }

  bool begun = false;
  bool cancelled = false;
  Phase phase = Phase::kRunning;
  dispatcher::Suspension suspension;
  std::optional<dispatcher::FailedCall> failure;
  uint64_t failed_at_ms = 0;
};

std::string as_text(Bytes id, const Summary& summary, const std::vector<client::Record>& records) {
  std::string out =
      text(escaped(id), " is ", summary.state(), summary.cancelled ? ", and was cancelled\n" : "\n");
  for (const std::string& event : summary.suspension.events)
    out += text("waits for the event ", escaped(event), '\n');
  if (summary.has_timer()) out += text("waits until ", date_of(summary.suspension.until_ms), '\n');
  if (summary.failure) {
    out += text("last error (attempt ", summary.failure->attempt, ", ", date_of(summary.failed_at_ms),
                "): ", escaped(summary.failure->error), '\n');
  }
  out += '\n';
  for (const client::Record& record : records) {
    out += text(record.seq, '\t', date_of(record.time_ms), '\t',
                record.tag == id ? "" : "to " + escaped(record.tag) + ": ", escaped(record.id), '\t',
                escaped(record.data), '\n');
  }
  return out;
}

std::string as_json_text(Bytes id, const Summary& summary, const std::vector<client::Record>& records) {
  std::string out =
      text(R"({"id":)", json_string(id), R"(,"state":)", json_string(summary.state()), R"(,"cancelled":)",
           std::boolalpha, summary.cancelled, R"(,"events":)", nlohmann::json(summary.suspension.events),
           R"(,"until":)", summary.has_timer() ? std::to_string(summary.suspension.until_ms) : "null",
           R"(,"last_error":)", summary.failure ? summary.failure->data() : "null", R"(,"history":[)");
  for (const client::Record& record : records)
    json::append_record(out += out.ends_with('[') ? "" : ",", record);
  return out + "]}\n";
}

}  // namespace

std::string line_for(const Workflow& workflow, bool as_json) {
  const Bytes state = name_of(workflow.phase);
  const bool has_timer = workflow.phase == Phase::kWaiting && workflow.due_ms != Workflow::kNoTime;
  if (as_json) {
    return R"({"id":)" + json_string(workflow.id()) + R"(,"state":)" + json_string(state) +
           (has_timer ? R"(,"until":)" + std::to_string(workflow.due_ms) : "") + "}\n";
  }
  return (escaped(workflow.id()) + '\t').append(state) +
         (has_timer ? "\tuntil " + date_of(workflow.due_ms) : "") + '\n';
}

Result<std::string> report_on_workflow(client::Client& client, const std::string& id, bool as_json) {
  const auto records = kept_records(client, id);
  if (!records) return records.failure();
  if (records->empty()) return Failure{"no workflow has this ID"};
  Summary summary;
  for (const client::Record& record : *records) {
    if (record.tag == id) summary.add(record);
  }
  return (as_json ? as_json_text : as_text)(id, summary, *records);
}

}  // namespace metalog::cli
