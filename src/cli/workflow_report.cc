#include "cli/workflow_report.h"

#include <iomanip>

#include "cli/streams.h"
#include "cli/target.h"
#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "common/base/text.h"
#include "common/wire/workflow.h"
#include "server/workflows/listing.h"
#include "server/workflows/notes.h"
#include "server/workflows/standing.h"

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

// The signals that were accepted, and that the workflow ended without taking.
struct Untaken {
  static constexpr size_t kMostListed = 100;

  void add(std::string id, std::string event) {
    if (signals.size() < kMostListed) signals.emplace_back(std::move(id), std::move(event));
  }

  uint64_t count = 0;
  std::vector<std::pair<std::string, std::string>> signals;  // Each one's ID and event.
};

// The last run lists those that it has seen, and any later one is untaken too.
Untaken untaken_of(Bytes id, const std::vector<client::Record>& records) {
  Untaken untaken;
  const auto is_own = [&](const client::Record& record, Bytes name) {
    return record.tag == id && record.id == name;
  };
  const auto result =
      std::ranges::find_if(records, [&](const auto& it) { return is_own(it, wire::kResultId); });
  const auto listing = std::find_if(records.begin(), result,
                                    [&](const auto& it) { return is_own(it, dispatcher::kUntakenId); });
  if (result == records.end() || listing == result) return untaken;
  const auto list = json::View::of(listing->data);
  untaken.count = list["count"].count();
  list["signals"].for_each_element(
      [&](const json::View& signal) { untaken.add(signal["id"].text(), signal["event"].text()); });
  const uint64_t seen = list["seen"].count();
  for (const client::Record& record : std::span(records.begin(), result)) {
    if (record.seq <= seen || record.tag != id || !record.id.starts_with(wire::kSignalPrefix)) continue;
    ++untaken.count;
    untaken.add(std::string(record.id.substr(wire::kSignalPrefix.size())),
                json::View::of(record.data)["event"].text());
  }
  return untaken;
}

struct Summary {
  void add(const client::Record& record) {
    begun |= dispatcher::begins_round(record);
    if (!wire::is_note(record.id) || phase == Phase::kEnded) return;
    suspension = {};
    events.clear();
    phase = dispatcher::phase_after(record.id);
    cancelled |= record.id == dispatcher::kCancelId;
    // Either shows that a run has got past the failure.
    if (phase == Phase::kWaiting || phase == Phase::kEnded) failure.reset();
    if (phase == Phase::kWaiting) {
      suspension = dispatcher::Suspension::parse(record.data);
      json::View::of(record.data)["events"].for_each_element(
          [&](const json::View& event) { events.push_back(event.text()); });
    }
    if (phase == Phase::kRetrying) {
      failure = dispatcher::FailedCall::parse(record.data);
      failed_at_ms = record.time_ms;
    }
  }
  Bytes state() const { return begun || phase != Phase::kRunning ? name_of(phase) : dispatcher::kUnstarted; }
  bool has_timer() const { return suspension.until_ms != Workflow::kNoTime; }

  bool begun = false;
  bool cancelled = false;
  Phase phase = Phase::kRunning;
  dispatcher::Suspension suspension;
  std::vector<std::string> events;  // That it waits for.
  std::optional<dispatcher::FailedCall> failure;
  uint64_t failed_at_ms = 0;
  Untaken untaken;
};

std::string as_text(Bytes id, const Summary& summary, const std::vector<client::Record>& records) {
  std::string out = text(escaped(id), summary.phase == Phase::kEnded ? " has " : " is ", summary.state(),
                         summary.cancelled ? ", and was cancelled\n" : "\n");
  for (const std::string& event : summary.events) out += text("waits for the event ", escaped(event), '\n');
  if (summary.has_timer()) out += text("waits until ", date_of(summary.suspension.until_ms), '\n');
  if (summary.failure) {
    out += text("last error (attempt ", summary.failure->attempt, ", ", date_of(summary.failed_at_ms),
                "): ", escaped(summary.failure->error), '\n');
  }
  for (const auto& [signal, event] : summary.untaken.signals)
    out += text("never took the signal ", escaped(signal), ", of the event ", escaped(event), '\n');
  if (summary.untaken.count > summary.untaken.signals.size())
    out += text("never took ", summary.untaken.count - summary.untaken.signals.size(), " further signals\n");
  out += '\n';
  for (const client::Record& record : records) {
    out += text(record.seq, '\t', date_of(record.time_ms), '\t',
                record.tag == id ? "" : "to " + escaped(record.tag) + ": ", escaped(record.id), '\t',
                escaped(record.data), '\n');
  }
  return out;
}

std::string as_json_text(Bytes id, const Summary& summary, const std::vector<client::Record>& records) {
  std::string events;
  for (const std::string& event : summary.events) events += (events.empty() ? "" : ",") + json::quoted(event);
  std::string out =
      text(R"({"id":)", json::quoted(id), R"(,"state":)", json::quoted(summary.state()), R"(,"cancelled":)",
           std::boolalpha, summary.cancelled, R"(,"events":[)", events, R"(],"until":)",
           summary.has_timer() ? std::to_string(summary.suspension.until_ms) : "null", R"(,"last_error":)",
           summary.failure ? summary.failure->data() : "null", R"(,"untaken_count":)", summary.untaken.count,
           R"(,"untaken":[)");
  for (const auto& [signal, event] : summary.untaken.signals)
    out += text(out.ends_with('[') ? "" : ",", R"({"id":)", json::quoted(signal), R"(,"event":)",
                json::quoted(event), '}');
  out += R"(],"history":[)";
  for (const client::Record& record : records)
    json::append_record(out += out.ends_with('[') ? "" : ",", record);
  return out + "]}\n";
}

}  // namespace

std::string line_for(Bytes id, Bytes state, uint64_t until_ms, bool as_json) {
  const bool has_timer = until_ms != Workflow::kNoTime;
  if (as_json) {
    return R"({"id":)" + json::quoted(id) + R"(,"state":)" + json::quoted(state) +
           (has_timer ? R"(,"until":)" + std::to_string(until_ms) : "") + "}\n";
  }
  return (escaped(id) + '\t').append(state) + (has_timer ? "\tuntil " + date_of(until_ms) : "") + '\n';
}

Result<std::string> report_on_workflow(client::Client& client, const std::string& id, bool as_json) {
  const auto records = kept_records(client, id);
  if (!records) return records.failure();
  if (records->empty()) return Failure{"no workflow has this ID"};
  Summary summary{.untaken = untaken_of(id, *records)};
  for (const client::Record& record : *records) {
    if (record.tag == id) summary.add(record);
  }
  return (as_json ? as_json_text : as_text)(id, summary, *records);
}

}  // namespace metalog::cli
