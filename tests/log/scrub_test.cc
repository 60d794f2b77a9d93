// The scrub finds all damage, wherever it is and however much.
#include "log/rig.h"
#include "server/storage/log/block.h"

namespace metalog {
namespace {

// The file and the byte in it where these bytes are. The name is empty if no segment has them.
std::pair<std::string, uint64_t> find_on_disk(Rig& rig, Bytes bytes) {
  for (const std::string& name : rig.segment_files()) {
    const auto inode = rig.host.disk().folder().find(name);
    std::string content(inode->size(), '\0');
    inode->read(0, content);
    if (const size_t at = content.find(bytes); at != Bytes::npos) return {name, at};
  }
  return {};
}

Bytes start_of(const Written& batch) { return Bytes(batch.entries).substr(0, 12); }

TEST(Scrub, ForgetsNoneOfManyBadBlocks) {
  constexpr uint64_t kBadBlocks = 700;
  Rig rig(1, {.segment_bytes = 4 * kMiB, .recent_bytes = 32 * kKiB, .cache_bytes = kMiB});
  rig.fill(2500, 4000);
  rig.restart();
  const std::string name = find_on_disk(rig, start_of(rig.written[1200])).first;
  for (uint64_t block = 1; block <= kBadBlocks; ++block) rig.host.disk().flip_bit(name, block * kBlockBytes);
  rig.world.run_for(5s);
  while (rig.repair() > 0) rig.world.run_for(500ms);
  EXPECT_EQ(rig.metric("log_repaired_blocks_total"), kBadBlocks);
}

TEST(Scrub, MendsTheOpenSegmentWithoutAPeer) {
  Rig rig;
  rig.fill(4, 4000);
  const auto [name, offset] = find_on_disk(rig, start_of(rig.written[1]));
  rig.host.disk().flip_bit(name, offset);
  rig.host.disk().flip_bit(name, 20);  // In its header.
  rig.world.run_for(12s);
  EXPECT_EQ(rig.metric("log_repaired_blocks_total"), 2);
  rig.restart();
  EXPECT_TRUE(rig.holds_all());
}

TEST(Scrub, ReachesWhatAQuietLogHadOnlyInADraft) {
  Rig rig;
  rig.fill(1, 100);
  ASSERT_EQ(find_on_disk(rig, start_of(rig.written[0])).first, "");
  rig.world.run_for(11min);
  EXPECT_NE(find_on_disk(rig, start_of(rig.written[0])).first, "");
}

TEST(Scrub, KeepsToItsPeriodWhileTheLogGrows) {
  LogOptions options = tiny_options();
  options.scrub_bytes_per_second = 1;
  options.scrub_period = 20s;
  Rig rig(1, tiny_options());
  rig.fill(200, 4000);
  rig.options = options;
  rig.restart();
  rig.world.run_for(2s);
  const auto [name, offset] = find_on_disk(rig, start_of(rig.written[0]));
  rig.host.disk().flip_bit(name, offset);
  for (int second = 0; second < 30; ++second) {
    rig.fill(20, 4000);
    rig.world.run_for(800ms);
  }
  EXPECT_TRUE(rig.log->has_damage());
}

TEST(Scrub, GoesOnAfterARestart) {
  LogOptions options = tiny_options();
  options.scrub_bytes_per_second = kBlockBytes;
  Rig rig(1, options);
  rig.fill(200, 4000);
  const auto [name, offset] = find_on_disk(rig, start_of(rig.written[170]));
  rig.host.disk().flip_bit(name, offset);
  for (int boots = 0; boots < 4 && rig.damage().empty(); ++boots) {
    rig.restart();
    rig.world.run_for(90s);
  }
  ASSERT_FALSE(rig.damage().empty());
  rig.restart();
  rig.world.run_for(2s);
  EXPECT_FALSE(rig.damage().empty());
}

}  // namespace
}  // namespace metalog
