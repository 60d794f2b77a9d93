#include "bench/load/report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#define FMT_HEADER_ONLY
#include <fmt/format.h>

#include "bench/load/settings.h"

namespace metalog::bench {
namespace {

using Json = nlohmann::ordered_json;

double rounded(double value) { return std::round(value * 1000) / 1000; }
double seconds_of(uint64_t ns) { return to_seconds(Duration(ns)); }
double ms_of(uint64_t us) { return static_cast<double>(us) / 1000; }

// Null if there is nothing to divide by.
Json ratio(uint64_t amount, double per) {
  return per > 0 ? Json(rounded(static_cast<double>(amount) / per)) : Json();
}

struct Limits {
  explicit Limits(double round_trip_ms)
      : append_p99_ms(10 + 4 * round_trip_ms), read_p99_ms(5 + 2 * round_trip_ms) {}

  bool hold_for(const Latencies& latencies) const {
    const auto within = [](const Histogram& histogram, double p99_ms, double factor) {
      return histogram.quantile_ms(0.99) <= factor * p99_ms &&
             histogram.quantile_ms(0.999) <= factor * kP999Ms;
    };
    return within(latencies.append, append_p99_ms, 1) && within(latencies.read, read_p99_ms, 1) &&
           within(latencies.spanning_append, append_p99_ms, kSpanningFactor);
  }

  static constexpr double kP999Ms = 50;
  static constexpr double kSpanningFactor = 2.2;
  double append_p99_ms;
  double read_p99_ms;
};

Json json_of(const Histogram& histogram) {
  return {{"count", histogram.count()},
          {"mean", rounded(histogram.mean_ms())},
          {"p50", rounded(histogram.quantile_ms(0.5))},
          {"p90", rounded(histogram.quantile_ms(0.9))},
          {"p99", rounded(histogram.quantile_ms(0.99))},
          {"p999", rounded(histogram.quantile_ms(0.999))},
          {"max", rounded(histogram.max_ms())}};
}

Json json_of(const Latencies& latencies) {
  return {{"append_ms", json_of(latencies.append)},
          {"spanning_append_ms", json_of(latencies.spanning_append)},
          {"read_ms", json_of(latencies.read)},
          {"step_ms", json_of(latencies.step)},
          {"cold_resume_ms", json_of(latencies.cold_resume)}};
}

Json json_of(const Window& window, bool has_focus) {
  Json json = json_of(window.all());
  if (has_focus) json.update({{"focus", json_of(window.focus)}, {"rest", json_of(window.rest)}});
  return json;
}

// An array for each column.
Json timeline_of(const Results& results) {
  Json json = {{"tick_ms", kTick / 1ms}};
  for (const TickCounts& tick : results.timeline) {
    json["steps_per_s"].push_back(tick.steps * (1s / kTick));
    json["errors"].push_back(tick.errors);
    json["worst_append_ms"].push_back(ms_of(tick.worst_append_us));
    json["worst_read_ms"].push_back(ms_of(tick.worst_read_us));
    if (results.totals.offered_per_s > 0) {
      json["arrivals"].push_back(tick.arrivals);
      json["timely"].push_back(tick.timely);
    }
    if (!results.identity.has_focus) continue;
    json["worst_focus_ms"].push_back(ms_of(tick.worst_focus_us));
    json["worst_rest_ms"].push_back(ms_of(tick.worst_rest_us));
  }
  return json;
}

void add_cpu(Json& json, const Results& results) {
  const auto steps = static_cast<double>(results.totals.steps);
  Json by_role = Json::object();
  uint64_t total_us = 0;
  for (const NamedCount& role : results.server_cpu_us) {
    by_role[role.name] = ratio(role.value, steps);
    total_us += role.value;
  }
  const bool measured = results.totals.nodes_measured > 0;
  json["server_cpu_us_per_step"] = measured ? ratio(total_us, steps) : Json();
  json["server_cpu_us_per_step_by_role"] = by_role;
  json["server_cores"] = measured ? ratio(total_us, seconds_of(results.duration_ns) * 1e6) : Json();
  json["nodes_measured"] = results.totals.nodes_measured;
  json["nodes_unmeasured"] = results.totals.nodes_unmeasured;
  json["generator_cpu_us_per_step"] = ratio(results.totals.generator_cpu_us, steps);
}

// One of these two usually bounds a result.
void add_disk_and_loop(Json& json, const Results& results) {
  const double seconds = seconds_of(results.duration_ns);
  const auto steps = static_cast<double>(results.totals.steps);
  json["disk"] = Json();
  if (const auto& disk = results.disk) {
    json["disk"] = {{"reads_per_s", ratio(disk->reads, seconds)},
                    {"read_bytes_per_s", ratio(disk->read_bytes, seconds)},
                    {"writes_per_s", ratio(disk->writes, seconds)},
                    {"written_bytes_per_s", ratio(disk->written_bytes, seconds)},
                    {"reads_per_step", ratio(disk->reads, steps)},
                    {"read_bytes_per_step", ratio(disk->read_bytes, steps)},
                    {"written_bytes_per_step", ratio(disk->written_bytes, steps)}};
  }
  json["counted_disk_reads_per_step"] = json["busiest_loop"] = Json();
  if (results.loop_busy_us.empty()) return;
  const NamedCount busiest = std::ranges::max(results.loop_busy_us, {}, &NamedCount::value);
  json["busiest_loop"] = {{"name", busiest.name}, {"busy", ratio(busiest.value, seconds * 1e6)}};
  json["counted_disk_reads_per_step"] = ratio(results.totals.counted_disk_reads, steps);
}

void add_counts(Json& json, const Results& results) {
  const Totals& totals = results.totals;
  Json errors = Json::object();
  for (const NamedCount& error : results.errors) errors[error.name] = error.value;
  json.update({{"wrong_answers", totals.wrong_answers},
               {"wrong_examples", results.wrong_examples},
               {"errors", results.error_count()},
               {"errors_by_name", errors},
               {"first_error", results.first_error},
               {"shed", totals.shed},
               {"slow_cold_resumes", totals.slow_cold_resumes},
               {"retries", totals.retries},
               {"resends", totals.resends},
               {"stale_conditions", totals.stale_conditions},
               {"duplicates_on_first_send", totals.duplicates_on_first_send},
               {"shipments_retired", totals.shipments_retired},
               {"unchecked_steps", totals.unchecked_steps},
               {"handoffs", totals.handoffs}});
}

void add_windows(Json& json, const Results& results) {
  const Limits limits(ms_of(results.identity.round_trip_us));
  Json windows = Json::array();
  size_t missed = 0;
  for (const Window& window : results.windows) {
    const bool within = limits.hold_for(window.all());
    missed += within ? 0 : 1;
    Json entry = {{"start_s", seconds_of(windows.size() * results.identity.window_ns)},
                  {"within_limits", within}};
    entry.update(json_of(window, results.identity.has_focus));
    windows.push_back(entry);
  }
  const Totals& totals = results.totals;
  json["within_limits"] = missed == 0 && totals.steps > 0 && totals.shed == 0 && results.error_count() == 0;
  json["limits_ms"] = {{"append_p99", rounded(limits.append_p99_ms)},
                       {"spanning_append_p99", rounded(limits.append_p99_ms * Limits::kSpanningFactor)},
                       {"read_p99", rounded(limits.read_p99_ms)},
                       {"p999", Limits::kP999Ms}};
  json["windows_over_limits"] = missed;
  json["windows"] = windows;
}

Json summary_of(const Results& results) {
  const Totals& totals = results.totals;
  const double seconds = seconds_of(results.duration_ns);
  Json json = {{"job", results.identity.job},
               {"start_unix_ms", results.identity.start_unix_ms},
               {"seconds", rounded(seconds)},
               {"processes", totals.processes},
               {"processes_missing", results.identity.processes - totals.processes},
               {"threads", totals.threads},
               {"functions", totals.functions},
               {"offered_per_s", totals.offered_per_s > 0 ? Json(totals.offered_per_s) : Json()},
               {"steps", totals.steps},
               {"steps_per_s", ratio(totals.steps, seconds)},
               {"records_read_per_s", ratio(totals.records, seconds)}};
  Window whole;
  for (const Window& window : results.windows) whole.merge(window);
  json.update(json_of(whole, results.identity.has_focus));
  add_cpu(json, results);
  add_disk_and_loop(json, results);
  add_counts(json, results);
  add_windows(json, results);
  json["timeline"] = timeline_of(results);
  return json;
}

double number(const Json& value) { return value.is_number() ? value.get<double>() : 0; }

std::string latency_rows(const Json& latencies, const std::string& prefix) {
  std::string out;
  for (std::string kind : {"append", "spanning_append", "read", "step", "cold_resume"}) {
    const Json& row = latencies[kind + "_ms"];
    if (row["count"] == 0) continue;
    std::ranges::replace(kind, '_', ' ');
    out += fmt::format("  {:<22}", prefix + kind);
    for (const char* column : {"mean", "p50", "p99", "p999", "max"}) {
      out += fmt::format("{:>10.2f}", number(row[column]));
    }
    out += '\n';
  }
  return out;
}

std::string cpu_line(const Json& json) {
  std::string out = "CPU a step: ";
  if (!json["server_cpu_us_per_step"].is_null()) {
    out += fmt::format("servers {:.1f} us (", number(json["server_cpu_us_per_step"]));
    for (const auto& role : json["server_cpu_us_per_step_by_role"].items()) {
      out += fmt::format("{}{} {:.1f}", out.back() == '(' ? "" : ", ", role.key(), number(role.value()));
    }
    out += "), ";
  }
  return out + fmt::format("generator {:.1f} us\n", number(json["generator_cpu_us_per_step"]));
}

std::string disk_and_loop_lines(const Json& json) {
  std::string out;
  if (const Json& disk = json["disk"]; !disk.is_null()) {
    out += fmt::format(
        "disk: {:.0f} reads/s of {:.0f} MB/s, {:.0f} writes/s of {:.0f} MB/s; a step: {:.2f} reads of {:.1f} "
        "kB, "
        "{:.1f} kB written\n",
        number(disk["reads_per_s"]), number(disk["read_bytes_per_s"]) / 1e6, number(disk["writes_per_s"]),
        number(disk["written_bytes_per_s"]) / 1e6, number(disk["reads_per_step"]),
        number(disk["read_bytes_per_step"]) / 1e3, number(disk["written_bytes_per_step"]) / 1e3);
  }
  if (const Json& loop = json["busiest_loop"]; !loop.is_null()) {
    out += fmt::format("busiest loop: {}, {:.0f}% of the time\n", loop["name"].get<std::string>(),
                       100 * number(loop["busy"]));
  }
  return out;
}

std::string trouble_lines(const Json& json, const Results& results) {
  std::string out;
  const auto count = [&](const char* field, const char* what) {
    if (json[field] != 0) out += fmt::format("{}: {}\n", what, json[field].dump());
  };
  count("processes_missing", "processes whose results are not included");
  count("nodes_unmeasured", "nodes whose CPU could not be measured");
  count("retries", "retries");
  count("shed", "arrivals shed for want of a function");
  count("unchecked_steps", "steps that trimming may have overtaken");
  count("errors", "errors");
  if (!results.first_error.empty()) out += fmt::format("  the first: {}\n", results.first_error);
  out += fmt::format("wrong answers: {}\n", results.totals.wrong_answers);
  for (const std::string& example : results.wrong_examples) out += fmt::format("  {}\n", example);
  return out;
}

}  // namespace

std::string json_report(const Results& results) {
  return summary_of(results).dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string text_report(const Results& results) {
  const Json json = summary_of(results);
  std::string out =
      fmt::format("{}: {:.0f} steps/s for {:.2f} s with {} functions, {:.0f} records read a second\n",
                  results.identity.job, number(json["steps_per_s"]), number(json["seconds"]),
                  results.totals.functions, number(json["records_read_per_s"]));
  out += fmt::format("  {:<22}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "ms", "mean", "p50", "p99", "p99.9", "max");
  out += latency_rows(json, "");
  if (results.identity.has_focus)
    out += latency_rows(json["focus"], "focus ") + latency_rows(json["rest"], "rest ");
  out +=
      fmt::format("windows within the latency limits: {} of {}\n",
                  results.windows.size() - json["windows_over_limits"].get<size_t>(), results.windows.size());
  return out + cpu_line(json) + disk_and_loop_lines(json) + trouble_lines(json, results);
}

}  // namespace metalog::bench
