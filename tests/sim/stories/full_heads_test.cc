// A head that is full is written as the chunk that it is about to become.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class FullHeads : public Story {
 protected:
  // No page stays in memory, and nothing reads in the background.
  FullHeads()
      : Story({.shards = 1,
               .log = {.segment_bytes = 64 * kKiB,
                       .recent_bytes = 32 * kKiB,
                       .cache_bytes = 16 * kKiB,
                       .scrub_bytes_per_second = 0},
               .pages = {.memory_bytes = 1}}) {}

  static std::string mark_of(size_t step) { return text("<step ", step, '>'); }

  // Six of these fill a head.
  void step() {
    const auto hold = seqs.empty() ? wire::HoldChange::kHold : wire::HoldChange::kNone;
    const std::string mark = mark_of(seqs.size());
    seqs.push_back(append("flow", text(seqs.size()), {.data = mark + std::string(320, 'd'), .hold = hold}));
    append_many("filler", 40, 4 * kKiB);
    cluster.run_for(3s);
  }
  size_t copies_in_pages(size_t step) {
    size_t copies = 0;
    for (const auto& [name, inode] : cluster.primary(0).disk().folder().files()) {
      if (!name.starts_with("pages-")) continue;
      std::string content(inode->size(), '\0');
      inode->read(0, content);
      for (size_t at = 0; (at = content.find(mark_of(step), at)) != std::string::npos; ++at) ++copies;
    }
    return copies;
  }
  uint64_t disk_reads_of(const Read& read, const std::vector<SeqNum>& expected) {
    const Host& primary = cluster.primary(0).host();
    const auto reads = [&] {
      return primary.metric("storage_page_reads_total") + primary.metric("log_disk_reads_total");
    };
    restart_engine(1);
    const double before = reads();
    EXPECT_EQ(engine(1).call(read).seqs(), expected);
    return static_cast<uint64_t>(reads() - before);
  }

  std::vector<SeqNum> seqs;
};

TEST_F(FullHeads, AreNotWrittenAgainAsChunks) {
  while (seqs.size() < 14) step();
  for (size_t i = 0; i < 12; ++i) EXPECT_EQ(copies_in_pages(i), 6 - i % 6) << i;
  EXPECT_EQ(disk_reads_of({.tag = "flow"}, seqs), 3);
}

TEST_F(FullHeads, TakeOneReadAsAnyOtherDoes) {
  while (seqs.size() < 12) {
    step();
    EXPECT_EQ(disk_reads_of({.tag = "flow", .limit = 1, .backward = true}, {seqs.back()}), 1) << seqs.size();
  }
  EXPECT_EQ(disk_reads_of({.tag = "flow"}, seqs), 2);
}

TEST_F(FullHeads, LoseTheirRecordsToAnErasure) {
  while (seqs.size() < 6) step();
  engine(0).erase_and_wait({"flow", seqs[2]});
  EXPECT_EQ(cluster.find_on_disks(mark_of(2)), "");
  step();
  EXPECT_EQ(engine(1).call(Read{.tag = "flow", .after = seqs[2]}).seqs(),
            std::vector(seqs.begin() + 3, seqs.end()));
  EXPECT_EQ(cluster.find_on_disks(mark_of(2)), "");
}

}  // namespace
}  // namespace metalog::sim
