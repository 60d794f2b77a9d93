#include "http/monitoring.h"

#include <array>
#include <charconv>
#include <map>

#include "json/answers.h"

namespace metalog::http {
namespace {

// The samples of each name, which must stand together.
using Families = std::map<std::string, std::string>;

void add_sample(Families& families, const std::string& name, const std::string& labels,
                const Metric& metric) {
  std::string& out = families[name];
  if (out.empty()) {
    const char* type = metric.kind == Metric::Kind::kCounter ? "counter" : "gauge";
    out = "# HELP " + name + " " + metric.help + "\n# TYPE " + name + " " + type + "\n";
  }
  std::array<char, 32> digits{};
  char* end = std::to_chars(digits.begin(), digits.end(), metric.value).ptr;
  out += name + labels + " " + std::string(digits.data(), end) + "\n";
}

}  // namespace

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
  for (size_t loop = 0; loop < health.loops.size(); ++loop) {
    const std::string labels = "{loop=\"" + std::to_string(loop) + "\"}";
    for (const Metric& metric : health.loops[loop]) {
      add_sample(families, std::string("metalog_") + metric.name, labels, metric);
    }
  }
  Response response{.content_type = "text/plain; version=0.0.4; charset=utf-8"};
  for (const auto& [name, samples] : families) response.body += samples;
  return response;
}

}  // namespace metalog::http
