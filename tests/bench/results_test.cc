#include "bench/load/results.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "bench/load/report.h"
#include "common/base/random.h"
#include "common/base/text.h"

namespace metalog::bench {
namespace {

Results results_of_process(uint64_t index, Duration append_latency) {
  Results results{.identity = {.job = "steps", .window_ns = 1, .processes = 2}, .process_indexes = {index}};
  results.duration_ns = 2'000'000'000;
  results.totals = {.steps = 100, .processes = 1};
  results.windows.resize(index + 1);
  results.windows[index].rest.append.add(append_latency);
  return results;
}

TEST(Histogram, MergedPartsGiveTheQuantilesOfTheWhole) {
  Random random(1);
  std::vector<Duration> samples;
  std::array<Histogram, 3> parts;
  for (size_t i = 0; i < 30'000; ++i) {
    // Each part has another range, from microseconds to a minute.
    const double scale = std::pow(100.0, static_cast<double>(i % 3));
    samples.emplace_back(static_cast<int64_t>(scale * 1e4 * std::exp(6 * random.fraction())));
    parts.at(i % 3).add(samples.back());
  }
  Histogram whole;
  for (const Histogram& part : parts) whole.merge(part);
  std::sort(samples.begin(), samples.end());
  EXPECT_EQ(whole.count(), samples.size());
  EXPECT_EQ(whole.max_ns, samples.back().count());
  for (const double fraction : {0.01, 0.5, 0.99, 0.999, 1.0}) {
    const Duration exact = samples[static_cast<size_t>(std::ceil(fraction * 30'000)) - 1];
    const double exact_ms = static_cast<double>(exact.count()) / 1e6;
    EXPECT_GE(whole.quantile_ms(fraction), exact_ms);
    EXPECT_LE(whole.quantile_ms(fraction), exact_ms * (1 + 1.0 / 64));
  }
}

TEST(Results, OneSlowWindowBreaksTheLimits) {
  Results merged = results_of_process(0, 9ms);
  EXPECT_EQ(nlohmann::json::parse(json_report(merged))["within_limits"], true);
  ASSERT_TRUE(merged.merge(results_of_process(1, 11ms)));
  const auto report = nlohmann::json::parse(json_report(merged));
  EXPECT_EQ(report["steps_per_s"], 100);
  EXPECT_EQ(report["append_ms"]["mean"], 10);
  EXPECT_EQ(report["windows_over_limits"], 1);
  EXPECT_EQ(report["within_limits"], false);
  EXPECT_TRUE(report["server_cpu_us_per_step"].is_null());
}

TEST(Results, DoNotMergeWithThemselvesOrAnotherRuns) {
  Results results = results_of_process(0, 1ms);
  Results other = results_of_process(1, 1ms);
  other.identity.start_unix_ms = 5;
  EXPECT_FALSE(results.merge(results_of_process(0, 1ms)));
  EXPECT_FALSE(results.merge(other));
}

TEST(Results, SurviveAFileButNotATornOne) {
  const std::string path = text(testing::TempDir(), "metalog-results-", getpid());
  const Results results = results_of_process(1, 3ms);
  ASSERT_TRUE(results.save(path));
  EXPECT_EQ(json_report(*Results::load(path)), json_report(results));
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_FALSE(Results::load(path));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace metalog::bench
