// The benchmark against a fake cluster: it passes a truthful one, and catches each kind of lie.
#include "bench/load/run.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <future>

#include "bench/load/contents.h"
#include "bench/load/report.h"
#include "client/fake/fake_cluster.h"
#include "common/base/text.h"

namespace metalog::bench {
namespace {

using fake::FakeCluster;
using fake::Lie;

Settings settings_for(const FakeCluster& cluster, JobKind job = JobKind::kSteps) {
  // A retry would change which answers are lies.
  return {.job = job,
          .client = {.endpoints = cluster.endpoints(), .silence_limit = 60s},
          .functions = 16,
          .seconds = 0.3,
          .warmup_seconds = 0,
          .threads = 2,
          .several_tag_fraction = 0.2,
          .stale_fraction = 0.01,
          .records = 2000};
}

// How much a run gets done depends on the machine, so it is lengthened until it has done enough.
Results run_until(Settings settings, const std::function<bool(const Results&)>& is_enough) {
  for (;; settings.seconds *= 2) {
    Results results = *run(settings);
    if (is_enough(results) || settings.seconds > 30) return results;
  }
}

Results run_steps(const Settings& settings, uint64_t steps) {
  return run_until(settings, [&](const Results& results) { return results.totals.steps >= steps; });
}

void expect_flawless(const Results& results) {
  EXPECT_GT(results.totals.steps, 0U);
  EXPECT_EQ(results.totals.wrong_answers + results.error_count(), 0U) << text_report(results);
}

// A data set that an earlier release wrote must still pass.
TEST(Data, IsTheRandomNumbersOfItsSeedAndSize) {
  Buffer data;
  for (size_t size = kLeastDataBytes; size < 300; ++size) {
    Random random(7 + size);
    std::string expected;
    while (expected.size() < size) expected += encoded(random.next());
    EXPECT_EQ(make_data(data, 7, size), expected.substr(0, size));
  }
}

TEST(MainJob, HasTheStatedMix) {
  const FakeCluster cluster(2);
  const Results results = run_steps(settings_for(cluster), 10'000);
  expect_flawless(results);
  const Latencies all = results.windows.at(0).all();
  const auto share = [&](uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(all.step.count());
  };
  EXPECT_NEAR(share(all.read.count()), 2.5, 0.05);
  EXPECT_NEAR(share(all.append.count()), 0.8, 0.03);
  EXPECT_NEAR(share(all.spanning_append.count()), 0.2, 0.03);
  EXPECT_NEAR(static_cast<double>(results.totals.resends) / static_cast<double>(results.totals.steps), 0.01,
              0.005);
}

TEST(MainJob, PassesInEveryMode) {
  const std::vector<std::function<void(Settings&)>> modes = {
      [](Settings& settings) { settings.rate = 5000; },
      [](Settings& settings) { settings.sticky = true; },
      [](Settings& settings) { settings.overlap = true; },
      [](Settings& settings) { settings.connection_per_function = true; },
      [](Settings& settings) { settings.connections = 9; },
      [](Settings& settings) { settings.functions = 1; },
  };
  for (const auto& mode : modes) {
    const FakeCluster cluster(3);
    Settings settings = settings_for(cluster);
    mode(settings);
    expect_flawless(run_steps(settings, 100));
  }
}

TEST(MainJob, RidesOutAnEngineThatLosesAnswers) {
  FakeCluster cluster(2);
  cluster.set_mood(1, fake::Mood::kAppliesAndHangsUp);
  const Results results = run_steps(settings_for(cluster), 100);
  expect_flawless(results);
  EXPECT_GT(results.totals.retries, 0U);
}

TEST(MainJob, TrimsNoLiveShipment) {
  const FakeCluster cluster(2);
  Settings settings = settings_for(cluster);
  settings.trim_keep_seconds = 0.1;
  settings.rate = 2000;
  const Results results = run_until(settings, [&](const Results& sofar) {
    return cluster.trimmed_before() > 100 && sofar.totals.shipments_retired > 0;
  });
  expect_flawless(results);
  EXPECT_GT(cluster.trimmed_before(), 100U);
  EXPECT_GT(results.totals.shipments_retired, 0U);
}

TEST(MainJob, HandsShipmentsBetweenProcesses) {
  const FakeCluster cluster(2);
  const std::array<fake::ClosedPort, 2> ports;
  Settings settings = settings_for(cluster);
  settings.generators = {ports[0].endpoint(), ports[1].endpoint()};
  settings.warmup_seconds = 1;
  settings.rate = 2000;
  const auto run_part = [&](size_t index) {
    Settings own = settings;
    own.index = index;
    own.client.endpoints = {cluster.endpoints()[index]};
    return run(own);
  };
  // A process must start within the warm-up, and hand something over within the run.
  for (;; settings.warmup_seconds *= 2, settings.seconds *= 2) {
    ASSERT_LT(settings.warmup_seconds, 100);
    settings.start_at_unix_seconds = to_seconds(std::chrono::system_clock::now().time_since_epoch());
    auto running = std::async(std::launch::async, run_part, 1);
    Result<Results> merged = run_part(0);
    const Result<Results> second = running.get();
    const auto is_late = [](const Result<Results>& part) {
      return !part && part.failure().message.starts_with("--start-at passed");
    };
    if (is_late(merged) || is_late(second)) continue;
    ASSERT_TRUE(merged && second) << (merged ? second : merged).failure().message;
    const bool has_handed_over = merged->totals.handoffs > 0 && merged->totals.steps > 0;
    ASSERT_TRUE(merged->merge(*second));
    EXPECT_EQ(merged->totals.wrong_answers + merged->error_count(), 0U) << text_report(*merged);
    EXPECT_EQ(merged->totals.processes, 2U);
    if (has_handed_over) return;
  }
}

// An aged log's file, which is removed at the end.
class DeepJob : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  Settings deep(const FakeCluster& cluster, JobKind job) const {
    Settings settings = settings_for(cluster, job);
    settings.shipments_path = path_;
    settings.live = 200;
    settings.cold_after_records = 100;
    settings.lengths = settings.paces = settings.sizes = Spread::kPareto;
    return settings;
  }

  static uint64_t cold_resumes(const Results& results) {
    uint64_t count = 0;
    for (const Window& window : results.windows) count += window.all().cold_resume.count();
    return count;
  }

  const std::string path_ = text(testing::TempDir(), "metalog-shipments-", getpid());
};

TEST_F(DeepJob, GoesOnWithAnAgeingsShipments) {
  const FakeCluster cluster(2);
  const Results aged = *run(deep(cluster, JobKind::kAge));
  expect_flawless(aged);
  EXPECT_EQ(aged.totals.steps, 2000U);
  EXPECT_EQ(aged.totals.records, 0U);

  Settings resume = deep(cluster, JobKind::kResume);
  resume.least_records = resume.most_records = 3;
  resume.replays = 2;
  const Results resumed = *run(resume);
  expect_flawless(resumed);
  EXPECT_EQ(cold_resumes(resumed), 2U);
  EXPECT_EQ(resumed.totals.records, 6U);

  // A resume leaves its shipment warm.
  resume = deep(cluster, JobKind::kResume);
  expect_flawless(*run(resume));
  EXPECT_EQ(run(resume).failure().message, "no such shipment is cold");
}

TEST_F(DeepJob, AgesWithOneReadInAStepIfAsked) {
  const FakeCluster cluster(2);
  Settings settings = deep(cluster, JobKind::kAge);
  settings.ages_with_reads = true;
  settings.window_seconds = 1e6;
  const Results results = *run(settings);
  expect_flawless(results);
  EXPECT_EQ(results.windows.at(0).all().read.count(), 2000U);
}

TEST_F(DeepJob, HasTheStatedSharesOfColdResumes) {
  const FakeCluster cluster(2);
  expect_flawless(*run(deep(cluster, JobKind::kAge)));
  const auto share_of = [](const Settings& settings) {
    const Results results = run_steps(settings, 10'000);
    expect_flawless(results);
    return static_cast<double>(cold_resumes(results)) / static_cast<double>(results.totals.steps);
  };
  Settings settings = deep(cluster, JobKind::kSteps);
  for (const double fraction : {0.02, 0.3}) {
    settings.cold_fraction = fraction;
    EXPECT_NEAR(share_of(settings), fraction, 0.01 + fraction / 10);
  }
  // A shipment's first wake has nothing to resume, and its last may be short.
  settings.cold_fraction.reset();
  settings.cold_after_records = 0;
  settings.wake_steps = 4;
  settings.lengths = Spread::kFixed;
  EXPECT_NEAR(share_of(settings), 0.2, 0.03);
}

TEST_F(DeepJob, MissesARecordThatAnEarlierRunWrote) {
  const FakeCluster cluster(1, Lie::kMissingRecord);
  ASSERT_TRUE(run(deep(cluster, JobKind::kAge)));
  EXPECT_THAT(run(deep(cluster, JobKind::kResume))->wrong_examples,
              testing::Contains(testing::HasSubstr("record is missing")));
}

TEST_F(DeepJob, RefusesAFileThatIsNotThisLogs) {
  const FakeCluster cluster(1);
  const auto refusal = [](const Settings& settings) { return run(settings).failure().message; };
  Settings settings = deep(cluster, JobKind::kSteps);
  EXPECT_THAT(refusal(settings), testing::HasSubstr("`bench age` makes it"));
  ASSERT_TRUE(run(deep(cluster, JobKind::kAge)));
  const FakeCluster other(1, Lie::kNone, 2);
  EXPECT_THAT(refusal(deep(other, JobKind::kSteps)), testing::HasSubstr("another cluster's"));
  settings.several_tag_fraction = 0.1;
  EXPECT_THAT(refusal(settings), testing::HasSubstr("need --several-tags 0.2"));
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 1);
  EXPECT_THAT(refusal(settings), testing::HasSubstr("is damaged"));
  std::filesystem::resize_file(path_, 0);
  EXPECT_THAT(refusal(settings), testing::HasSubstr("cut short"));
}

TEST(Spreads, HaveAMeanOfOneAndTheirTails) {
  constexpr int kDraws = 2'000'000;
  for (const auto& [spread, over_33] :
       {std::pair(Spread::kFixed, 0.0), {Spread::kLogNormal, 0.00003}, {Spread::kPareto, 0.001}}) {
    Random random(1);
    double sum = 0;
    double large = 0;
    for (int i = 0; i < kDraws; ++i) {
      const double factor = draw(spread, random);
      sum += factor;
      large += factor > 33 ? 1 : 0;
    }
    EXPECT_NEAR(sum / kDraws, 1, 0.01);
    EXPECT_NEAR(large / kDraws, over_33, 0.0001);
  }
}

TEST(OtherJobs, PassATruthfulCluster) {
  const FakeCluster cluster(2);
  for (const JobKind job : {JobKind::kFill, JobKind::kReplay, JobKind::kHotTag, JobKind::kSimple,
                            JobKind::kWaiters, JobKind::kScan}) {
    expect_flawless(run_steps(settings_for(cluster, job), 1));
  }
}

// A fast machine's timed jobs leave such a log.
TEST(OtherJobs, ScanALogThatNoMessageCouldHold) {
  const FakeCluster cluster(1);
  Settings fill = settings_for(cluster, JobKind::kFill);
  fill.records = 70'000;
  expect_flawless(*run(fill));
  Settings scan = settings_for(cluster, JobKind::kScan);
  scan.functions = 1;
  expect_flawless(*run(scan));
}

TEST(OtherJobs, ReplayAndScanMissARecord) {
  const FakeCluster cluster(1, Lie::kMissingRecord);
  EXPECT_EQ(run(settings_for(cluster, JobKind::kFill))->totals.steps, 2000U);
  EXPECT_EQ(run(settings_for(cluster, JobKind::kReplay))->totals.wrong_answers, 2U);
  Settings scans = settings_for(cluster, JobKind::kScan);
  scans.functions = 50;
  EXPECT_EQ(run(scans)->totals.wrong_answers, 1U);
}

struct PlantedLie {
  Lie lie{};
  const char* complaint = "";
  JobKind job = JobKind::kSteps;
};

TEST(PlantedLies, AreEachCaught) {
  const std::vector<PlantedLie> planted = {
      {Lie::kStaleLatest, "isn't the last acknowledged"},
      {Lie::kStaleLatest, "latest is older", JobKind::kSimple},
      {Lie::kStaleLatest, "latest is older", JobKind::kHotTag},
      {Lie::kStaleSharedTag, "latest is older"},
      {Lie::kStaleSnapshot, "snapshot is older"},
      {Lie::kMissingRecord, "record is missing"},
      {Lie::kFlippedBit, "wrong data"},
      {Lie::kRenumbering, "number isn't the acknowledged"},
      {Lie::kNoDeduplication, "sent again"},
      {Lie::kIgnoredCondition, "stale condition"},
      {Lie::kFalseConflict, "error can't be right"},
  };
  for (const PlantedLie& plant : planted) {
    for (const bool overlap : {false, true}) {
      if (overlap && plant.job != JobKind::kSteps) continue;
      const FakeCluster cluster(2, plant.lie);
      Settings settings = settings_for(cluster, plant.job);
      settings.overlap = overlap;
      const Results results = run_until(
          settings, [&](const Results& sofar) { return sofar.totals.wrong_answers >= (overlap ? 1U : 10U); });
      // Beside an append, a lie may show as a disagreement with the new record's number.
      EXPECT_THAT(results.wrong_examples,
                  testing::Contains(testing::HasSubstr(overlap ? "" : plant.complaint)))
          << plant.complaint;
    }
  }
}

}  // namespace
}  // namespace metalog::bench
