// Small held tags cost several times their records. Whatever their size, releases and trims free the disks.
#include "sim/stories/story.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

constexpr size_t kAtOnce = 200;

// METALOG_SEEDS=FIRST,COUNT draws other sizes.
struct Sizes {
  explicit Sizes(uint64_t seed) {
    Random random(seed);
    shards = std::array<ShardId, 3>{1, 3, 8}[random.below(3)];
    data_bytes = random.below(uint64_t{16} << random.below(6));
    disk_bytes = (8 + random.below(8)) * kMiB;
    is_copied = seed % 2 == 0;
  }

  ShardId shards = 0;
  size_t data_bytes = 0;
  uint64_t disk_bytes = 0;
  bool is_copied = false;  // Trims come while the tags are held.
};

class SmallHolds : public Story, public testing::WithParamInterface<uint64_t> {
 protected:
  SmallHolds()
      : Story({.seed = GetParam(),
               .shards = Sizes(GetParam()).shards,
               .id_window = 5s,
               .log = {.segment_bytes = kMiB},
               .index = {.table_postings = 4096},
               .id_grace_records = 0}) {
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = sizes.disk_bytes;
  }

  void trim_all() { trim(cluster.state().tail() + 1); }

  // Makes a call for each name at once. Returns the names whose call has succeeded.
  std::vector<std::string> for_each(std::span<const std::string> names,
                                    const std::function<Request(const std::string&)>& call) {
    std::vector<Pending> calls;
    for (const std::string& name : names) calls.push_back(engine(0).start(call(name)));
    std::vector<std::string> done;
    for (size_t i = 0; i < names.size(); ++i) {
      if (engine(0).await(calls[i]).ok()) done.push_back(names[i]);
    }
    return done;
  }

  // Until one is refused.
  std::vector<std::string> fill(const std::string& prefix, const AppendOptions& options, bool trims) {
    std::vector<std::string> all;
    for (size_t round = 0; all.size() == round * kAtOnce; ++round) {
      std::vector<std::string> names(kAtOnce);
      for (size_t i = 0; i < kAtOnce; ++i) names[i] = text(prefix, all.size() + i);
      for (const std::string& name :
           for_each(names, [&](const std::string& tag) { return append_of(tag, "only", options); }))
        all.push_back(name);
      if (trims && round % 8 == 7) trim_all();
      cluster.run_for(50ms);
    }
    return all;
  }

  std::vector<std::string> hold_all() {
    return fill("parcel/", {.data = std::string(sizes.data_bytes, 'd'), .hold = wire::HoldChange::kHold},
                sizes.is_copied);
  }

  testing::AssertionResult regains_room() {
    for (int tries = 0; tries < 12; ++tries) {
      engine(0).append(tag, text("probe ", ++probes_));
      trim_all();
      cluster.run_for(5s);
      const auto has_room = [](Host* host) { return host->health().problem.empty(); };
      if (std::ranges::all_of(cluster.hosts(Role::kStorage), has_room)) return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << sizes.data_bytes << " bytes on " << sizes.shards
                                       << " shards: " << cluster.storage(0).host().health().problem;
  }

  // The newest go first, which frees the least.
  void release_all(std::vector<std::string> held) {
    std::ranges::reverse(held);
    for (size_t first = 0; first < held.size(); first += kAtOnce) {
      const auto names = std::span(held).subspan(first, std::min(kAtOnce, held.size() - first));
      const auto release = [&](const std::string& name) { return Release{name, {}, cluster.state().tail()}; };
      ASSERT_EQ(for_each(names, release).size(), names.size()) << "after " << first << " of " << held.size();
    }
  }

  const Sizes sizes{GetParam()};

 private:
  size_t probes_ = 0;
};

TEST_P(SmallHolds, AreCopiedWithoutFillingTheDisks) {
  const std::vector<std::string> held = hold_all();
  ASSERT_GT(held.size(), sizes.disk_bytes / 4 / (sizes.data_bytes + 1000));
  for (int pass = 0; pass < 2; ++pass, cluster.run_for(20s)) trim_all();
  EXPECT_TRUE(engine(0).append(held.front(), "second").ok());
  EXPECT_EQ(engine(0).read(held.back()).records.size(), 1);
}

TEST_P(SmallHolds, CanAllBeReleasedOnDisksThatOtherRecordsHaveFilled) {
  const std::vector<std::string> held = hold_all();
  fill("plain/", {.data = std::string(1000, 'd')}, false);
  ASSERT_NO_FATAL_FAILURE(release_all(held));
  EXPECT_TRUE(regains_room());
}

TEST_P(SmallHolds, LetATrimReachTheRecordsThatHaveFilledTheDisksBehindThem) {
  hold_all();
  fill("plain/", {.data = std::string(1000, 'd')}, false);
  EXPECT_TRUE(regains_room());
}

const Seeds kSeeds = chosen_seeds({.count = 4});
INSTANTIATE_TEST_SUITE_P(Seeds, SmallHolds, testing::Range(kSeeds.first, kSeeds.end()));

}  // namespace
}  // namespace metalog::sim
