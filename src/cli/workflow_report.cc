#include "cli/workflow_report.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <iomanip>

#include "cli/streams.h"
#include "cli/target.h"
#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "common/base/text.h"
#include "common/wire/workflow.h"
#include "server/workflows/history/summary.h"

namespace metalog::cli {
namespace {

using dispatcher::Phase;
using dispatcher::Summary;
using dispatcher::Workflow;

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

std::string indented(Bytes message) {
  std::string out;
  std::vector<std::string> lines;
  for (const std::string& line : boost::split(lines, message, boost::is_any_of("\n")))
    out += "  " + escaped(line) + '\n';
  return out;
}

std::string in_step(Bytes step) { return step.empty() ? "" : " in the step " + escaped(step); }

std::string lines_on_errors(const Summary& summary) {
  std::string out;
  if (summary.phase == Phase::kEnded && summary.outcome != dispatcher::Outcome::kCompleted)
    out += text("its error", in_step(summary.failed_step), ":\n", indented(summary.error));
  if (summary.failure) {
    out += text("last error", in_step(summary.failure->step), " (attempt ", summary.failure->attempt, ", ",
                format_time(summary.failed_at_ms), "):\n", indented(summary.failure->error));
  }
  for (const auto& [end, step] : summary.blocking_claims)
    out += text("halts at a claim: the step ", escaped(step),
                " may have had its effect, and this code doesn't reach it\n");
  if (summary.is_halted())
    out += "deploy code that does, or check that effect and run `metalog workflows retry --abandon-claims`\n";
  return out;
}

std::string lines_on_ending(const Summary& summary) {
  if (summary.phase == Phase::kEnded) return "";
  std::string signals = summary.has_closed_signals ? "refuses further signals\n" : "";
  if (summary.stops_steps) return signals + "its cancel also stops plain steps and waits\n";
  if (!summary.was_cancelled) return signals;
  return signals + "its cancel spares plain steps and later waits, which `--stop-steps` would stop\n";
}

std::string as_text(const Summary& summary, bool is_unserved, const std::vector<client::Record>& records) {
  const Bytes id = summary.id;
  std::string out =
      text(escaped(id), summary.phase == Phase::kEnded ? " has ended" : text(" is ", summary.state()),
           summary.was_cancelled ? ", and was cancelled\n" : "\n");
  const Bytes version = dispatcher::unqualified(summary.traits.version);
  if (is_unserved)
    out += text("no function serves it: none has its ", version.empty() ? "prefix" : "version",
                ", or that one is paused\n");
  if (!version.empty()) out += text("version ", version, '\n');
  for (const auto& [name, value] : summary.traits.labels)
    out += text("label ", escaped(name), '=', escaped(value), '\n');
  if (!summary.traits.fair_key.empty()) out += text("fair key ", escaped(summary.traits.fair_key), '\n');
  if (!summary.traits.traceparent.empty()) out += text("traceparent ", summary.traits.traceparent, '\n');
  for (const std::string& event : summary.events) out += text("waits for the event ", escaped(event), '\n');
  for (const std::string& child : summary.children) out += text("waits for the child ", escaped(child), '\n');
  if (summary.until_ms != Workflow::kNoTime) out += text("waits until ", format_time(summary.until_ms), '\n');
  if (!summary.limit.empty()) out += text("waits for the limit ", escaped(summary.limit), '\n');
  if (!summary.restarted_as.empty()) out += text("was restarted as ", escaped(summary.restarted_as), '\n');
  for (const std::string& step : summary.pending_steps)
    out += text(summary.was_cancelled ? "the cancel waits for the step " : "is in the step ", escaped(step),
                '\n');
  for (const std::string& step : summary.plain_steps_after_cancel)
    out += text("the plain step ", escaped(step), " was called after the cancel\n");
  out += lines_on_ending(summary) + lines_on_errors(summary);
  for (const auto& [signal, event] : summary.untaken)
    out += text("never took the signal ", escaped(signal), ", of the event ", escaped(event), '\n');
  if (summary.untaken_count > summary.untaken.size())
    out += text("never took ", summary.untaken_count - summary.untaken.size(), " further signals\n");
  out += '\n';
  for (const client::Record& record : records) {
    out += text(record.seq, '\t', format_time(record.time_ms), '\t',
                record.tag == id ? "" : "to " + escaped(record.tag) + ": ", escaped(record.id), '\t',
                escaped(record.data), '\n');
  }
  return out;
}

std::string as_json_text(const Summary& summary, bool is_unserved,
                         const std::vector<client::Record>& records) {
  const bool has_ended = summary.phase == Phase::kEnded;
  std::string out =
      text(R"({"id":)", json::quoted(summary.id), R"(,"state":")", has_ended ? "ended" : summary.state(),
           R"(","outcome":)", has_ended ? json::quoted(summary.state()) : "null", ',', full_fields(summary),
           R"(,"unserved":)", std::boolalpha, is_unserved, R"(,"history":[)");
  for (const client::Record& record : records)
    json::append_record(out += out.ends_with('[') ? "" : ",", record);
  return out + "]}\n";
}

}  // namespace

std::string format_time(uint64_t time_ms) {
  const auto seconds = static_cast<time_t>(time_ms / 1000);
  tm parts{};
  gmtime_r(&seconds, &parts);
  return text(std::put_time(&parts, "%FT%T."), std::setfill('0'), std::setw(3), time_ms % 1000, 'Z');
}

std::string line_for(Bytes id, Bytes state, uint64_t until_ms, bool as_json) {
  const bool has_timer = until_ms != Workflow::kNoTime;
  if (as_json) {
    return R"({"id":)" + json::quoted(id) + R"(,"state":)" + json::quoted(state) +
           (has_timer ? R"(,"until":)" + std::to_string(until_ms) : "") + "}\n";
  }
  return (escaped(id) + '\t').append(state) + (has_timer ? "\tuntil " + format_time(until_ms) : "") + '\n';
}

std::string line_for(const json::View& row, bool as_json) {
  if (as_json) return text(row.spelling(), '\n');
  std::string out = text(escaped(row["id"].text()), '\t',
                         row["halted"].spelling() == "true" ? "halted" : row["state"].text(), "\tactive ",
                         format_time(row["active"].count()));
  if (const std::string version = row["version"].text(); !version.empty())
    out += "\tversion " + escaped(version);
  row["labels"].for_each_member([&](const json::View& name, const json::View& value) {
    out += text('\t', escaped(name.text()), '=', escaped(value.text()));
  });
  row["events"].for_each_element([&](const json::View& event) { out += "\tevent " + escaped(event.text()); });
  row["children"].for_each_element(
      [&](const json::View& child) { out += "\tchild " + escaped(child.text()); });
  if (row["until"].number()) out += "\tuntil " + format_time(row["until"].count());
  if (const std::string limit = row["limit"].text(); !limit.empty()) out += "\tlimit " + escaped(limit);
  if (const std::string id = row["restarted_as"].text(); !id.empty()) out += "\trestarted as " + escaped(id);
  if (const std::string step = row["step"].text(); !step.empty()) out += "\tstep " + escaped(step);
  if (const std::string error = row["error"].text(); !error.empty())
    out += '\t' + escaped(error.substr(0, error.find('\n')));
  return out + '\n';
}

std::string parameter(Bytes name, Bytes value) {
  return value.empty() ? "" : text('&', name, '=', boost::urls::encode(value, boost::urls::unreserved_chars));
}

Result<std::string> report_on_workflow(client::Client& client, const std::string& id, bool as_json) {
  const auto records = kept_records(client, id);
  if (!records) return records.failure();
  if (records->empty()) return Failure{"no workflow has this ID"};
  dispatcher::Summarizer summarizer(id);
  std::for_each(records->rbegin(), records->rend(),
                [&](const client::Record& record) { summarizer.take(record); });
  const Summary& summary = summarizer.summary();
  bool is_unserved = false;
  if (summary.needs_function()) {
    const auto shown = client.api({"GET", "/v1/workflows/show?" + parameter("id", id)});
    is_unserved = shown && json::View::of(shown->body)["unserved"].spelling() == "true";
  }
  return (as_json ? as_json_text : as_text)(summary, is_unserved, *records);
}

}  // namespace metalog::cli
