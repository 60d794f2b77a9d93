// A costly pass waits until it frees more than it copies.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class CostlyPasses : public Story {
 protected:
  static constexpr size_t kTags = 300;
  static constexpr size_t kRecordBytes = 20'000;

  CostlyPasses()
      : Story({.shards = 2,
               .log = {.segment_bytes = 128 * kKiB},
               .id_grace_records = 0,
               .cheap_pass_bytes = 256 * kKiB}) {
    for (size_t i = 0; i < kTags; ++i) {
      seqs.push_back(append(name_of(i), "only",
                            {.data = std::string(kRecordBytes, 'h'), .hold = wire::HoldChange::kHold}));
    }
    trim_and_wait();
  }

  static std::string name_of(size_t index) { return text("held/", index); }
  void trim_and_wait() {
    trim(cluster.state().tail() + 1);
    cluster.run_for(20s);
  }
  void release(size_t from, size_t end) {
    for (size_t i = from; i < end; ++i) EXPECT_TRUE(engine(0).insist(Release{name_of(i)}).ok());
    cluster.run_for(5s);
  }
  // In records.
  double amount(Bytes metric) { return replicas_of(0)[0]->metric(metric) / kRecordBytes; }
  double copied() { return amount("storage_held_written_bytes_total"); }
  double stored() { return amount("log_stored_bytes"); }

  std::vector<SeqNum> seqs;
};

TEST_F(CostlyPasses, TakeOnlyTheStretchThatIsMostlyReleased) {
  EXPECT_EQ(copied(), 0);
  release(5, kTags / 3);
  EXPECT_LT(stored(), 0.8 * kTags);
  EXPECT_LT(copied(), 0.1 * kTags);
  cluster.power_cycle_all();
  for (const size_t i : {size_t{0}, kTags - 1}) expect_on_every_replica(name_of(i), {seqs[i]});
  release(kTags / 3, kTags);
  cluster.run_for(20s);
  EXPECT_LT(stored(), 0.1 * kTags);
}

TEST_F(CostlyPasses, CopyAllOnceMostOfTheLogIsGarbage) {
  append_many(tag, 3 * kTags / 2, kRecordBytes);
  trim_and_wait();
  EXPECT_LT(stored(), 0.2 * kTags);
}

TEST_F(CostlyPasses, DoNotWaitOnADiskThatIsHalfFull) {
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.capacity_bytes = host->disk().folder().used_bytes() + kTags * kRecordBytes / 2;
  cluster.run_for(20s);
  EXPECT_GT(copied(), 0);
}

}  // namespace
}  // namespace metalog::sim
