// A bad page of the index is mended where it is found, and costs nothing else.
#include "index/rig.h"

namespace metalog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kRun = "index-1";

struct OneRun : IndexRig {
  explicit OneRun(uint64_t postings) : IndexRig({.table_postings = 2 * postings}) {
    fill(postings, std::identity());
    checkpoint();
    settle();
  }

  void expect_postings(uint64_t step = 1) {
    for (uint64_t seq = 1; seq <= tail; seq += step)
      ASSERT_THAT(find(tag_number(seq), kEverything), ElementsAre(record(seq)));
    EXPECT_THAT(host.reboot_reasons(), IsEmpty());
  }
  uint64_t size_of(const std::string& name) { return host.disk().folder().find(name)->size(); }
  bool await_mended(double pages) {
    return world.run_until([&] { return metric("index_mended_pages_total") == pages; }, 60s);
  }
};

TEST(IndexMending, NoFlippedBitLosesAPosting) {
  for (const char* name : {kRun, "index.manifest"}) {
    for (uint64_t offset = 0, size_bytes = 1; offset < size_bytes; offset += offset < 64 ? 7 : 97) {
      OneRun rig(200);
      size_bytes = rig.size_of(name);
      rig.end(sim::Ending::kCrash);
      rig.host.disk().flip_bit(name, offset, offset % 8);
      ASSERT_TRUE(rig.boot());
      ASSERT_NO_FATAL_FAILURE(rig.expect_postings()) << name << " at " << offset;
    }
  }
}

TEST(IndexMending, ALookupMendsItsPage) {
  OneRun rig(200);
  rig.host.disk().flip_bit(kRun, 2000);
  rig.restart();
  rig.expect_postings();
  EXPECT_TRUE(rig.await_mended(1));
  EXPECT_TRUE(rig.host.has_found_damage());
}

TEST(IndexMending, AMergeMendsWhatItReads) {
  OneRun rig(200);
  rig.host.disk().flip_bit(kRun, 2000);
  rig.index->reclaim(0, {.before = SeqNum(201), .at = SeqNum(200)});
  rig.checkpoint();
  rig.settle();
  EXPECT_EQ(rig.metric("index_mended_pages_total"), 1);
  rig.restart();
  EXPECT_EQ(rig.markers(SeqNum(201)).size(), 200);
}

// The run has a whole group of pages, and a part of another.
TEST(IndexMending, TheScrubMendsBursts) {
  OneRun rig(150'000);
  ASSERT_GT(rig.size_of(kRun), 1200 * kBlockBytes);
  for (uint64_t page = 1016; page < 1026; ++page) rig.host.disk().flip_bit(kRun, page * kBlockBytes + 9);
  ASSERT_TRUE(rig.await_mended(10));
  rig.restart();
  rig.expect_postings(11);
  rig.world.run_for(60s);
  EXPECT_EQ(rig.metric("index_mended_pages_total"), 0);
}

}  // namespace
}  // namespace metalog
