#include "server/http/monitoring.h"

#include <openssl/sha.h>

#include <array>
#include <charconv>
#include <cmath>
#include <map>

#include "client/json/answers.h"
#include "common/base/hex.h"
#include "server/runtime/system.h"

namespace metalog::http {
namespace {

// The samples of each name, which must stand together.
using Families = std::map<std::string, std::string>;

std::string number(double value) {
  std::array<char, 32> digits{};
  return std::isinf(value)
             ? "+Inf"
             : std::string(digits.data(), std::to_chars(digits.begin(), digits.end(), value).ptr);
}

std::string escaped_label(Bytes value) {
  std::string out;
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') out += '\\';
    out += letter == '\n' ? 'n' : letter;
  }
  return out;
}

void add_sample(Families& families, const std::string& name, std::string labels, const Metric& metric) {
  // By Metric::Kind.
  constexpr std::array kTypes{"counter", "gauge", "histogram", "histogram", "histogram"};
  constexpr std::array kSuffixes{"", "", "_bucket", "_sum", "_count"};
  const auto kind = static_cast<size_t>(metric.kind);
  std::string& out = families[name];
  if (out.empty())
    out = "# HELP " + name + " " + metric.help + "\n# TYPE " + name + " " + kTypes[kind] + "\n";
  if (!metric.tenant.empty()) labels += ",tenant=\"" + escaped_label(metric.tenant) + "\"";
  if (metric.kind == Metric::Kind::kBucket) labels += ",le=\"" + number(metric.bound) + "\"";
  out +=
      name + kSuffixes[kind] + (labels.empty() ? "" : "{" + labels + "}") + " " + number(metric.value) + "\n";
}

std::string hashed_label(Bytes value) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(value.data()), value.size(), digest.data());
  return to_hex(std::string(digest.begin(), digest.begin() + 8));
}

std::string label_for(Bytes name, bool has_tenants) {
  return has_tenants && !name.empty() ? hashed_label(name) : escaped_label(name);
}

}  // namespace

void add_queue_metrics(NodeHealth& health, const objects::QueueSizes& sizes, bool has_tenants) {
  for (const auto& [name, size] : sizes.all()) {
    const std::string labels = "queue=\"" + label_for(name, has_tenants) + "\"";
    const auto add = [&](const char* metric, const char* help, double value) {
      health.labelled.push_back({labels, {metric, help, Metric::Kind::kGauge, value}});
    };
    add("metalog_queue_depth", "A queue's jobs that aren't done.", static_cast<double>(size.depth));
    add("metalog_queue_oldest_age_seconds", "How long ago the oldest of them was first due.",
        static_cast<double>(size.oldest_age_ms(unix_time_ms())) / 1e3);
  }
}

void add_function_metrics(NodeHealth& health, Bytes prefix, Bytes version, const std::vector<Metric>& metrics,
                          bool has_tenants) {
  const std::string labels = "function=\"" + label_for(prefix, has_tenants) + "\",version=\"" +
                             label_for(version, has_tenants) + "\"";
  for (const Metric& metric : metrics) health.labelled.push_back({labels, metric});
}

Response render_health(const NodeHealth& health) {
  if (health.problem.empty()) return {200, R"({"status":"ok"})"};
  return {503, json::of(client::Error{.retry = true, .message = health.problem})};
}

Response render_metrics(const NodeHealth& health) {
  Families families;
  const double healthy = health.problem.empty() ? 1 : 0;
  add_sample(families, "metalog_healthy", "",
             {"", "1 if the node can do its job.", Metric::Kind::kGauge, healthy});
  for (const Metric& metric : health.process) add_sample(families, metric.name, "", metric);
  for (const Metric& metric : health.dispatcher)
    add_sample(families, std::string("metalog_") + metric.name, "", metric);
  for (const auto& [labels, metric] : health.labelled) add_sample(families, metric.name, labels, metric);
  for (size_t loop = 0; loop < health.loops.size(); ++loop) {
    const std::string labels = "loop=\"" + std::to_string(loop) + "\"";
    for (const Metric& metric : health.loops[loop]) {
      add_sample(families, std::string("metalog_") + metric.name, labels, metric);
    }
  }
  Response response{.content_type = "text/plain; version=0.0.4; charset=utf-8"};
  for (const auto& [name, samples] : families) response.body += samples;
  return response;
}

Response render_trace(const NodeHealth& health) {
  const Duration to_unix = std::chrono::system_clock::now().time_since_epoch() -
                           std::chrono::steady_clock::now().time_since_epoch();
  Response response{.content_type = "text/plain; charset=utf-8"};
  for (const TraceEvent& event : health.trace) {
    const int64_t unix_us = (event.at.time_since_epoch() + to_unix) / 1us;
    response.body += std::to_string(event.key) + " " + std::to_string(unix_us) + " " + event.point + "\n";
  }
  return response;
}

}  // namespace metalog::http
