// A write that covers only part of a bad sector fails, however often it is tried. No file depends on one.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class BadSectors : public Story {
 protected:
  BadSectors() : Story({.shards = 1, .id_grace_records = 0}) {}

  void spoil(const std::string& name, uint64_t offset) {
    const uint64_t begin = offset / kBlockBytes * kBlockBytes;
    node.disk().options.unreadable =
        Unreadable{.name = name, .begin = begin, .end = begin + kBlockBytes, .ends_when_overwritten = true};
  }
  void copy_forward() {
    trim(append_many(tag, 20, 4000).back() + 1);
    cluster.run_for(20s);
  }

  const Node& node = cluster.storage(0);
};

TEST_F(BadSectors, UnderTheSpareAnchorStopNoPurge) {
  constexpr const char* kSecret = "a person's address";
  const wire::EraseCommand call{tag, append(tag, "address", {.data = kSecret})};
  cluster.run_for(5s);
  ASSERT_TRUE(node.disk().folder().find("anchor.new"));
  spoil("anchor.new", 0);
  for (int seconds = 0; !engine(0).erase(call); cluster.run_for(1s)) ASSERT_LT(++seconds, 30);
  EXPECT_EQ(cluster.find_on_disks(kSecret), "");
}

TEST_F(BadSectors, UnderAManifestAreOverwritten) {
  copy_forward();
  const uint64_t boots = node.host().boots();
  spoil("manifest-a", 0);
  copy_forward();
  EXPECT_EQ(node.host().boots(), boots);
  EXPECT_FALSE(node.disk().options.unreadable);
}

// The file is too large for the scrub to get there first.
TEST_F(BadSectors, AtTheEndOfAHeldFileAreMendedWithoutARestart) {
  std::vector<SeqNum> held;
  const auto hold = [&](size_t size_bytes) {
    held.push_back(append("case", text(held.size()),
                          {.data = std::string(size_bytes, 'd'), .hold = wire::HoldChange::kHold}));
  };
  for (int i = 0; i < 40; ++i) hold(200'000);
  copy_forward();
  const auto file = std::ranges::find_if(node.disk().folder().files(),
                                         [](const auto& one) { return one.first.starts_with("held-"); });
  const std::string name = file->first;
  const uint64_t size_bytes = file->second->size();
  node.crash();
  node.boot();
  ASSERT_TRUE(cluster.settle());

  const uint64_t boots = node.host().boots();
  spoil(name, size_bytes - 1);
  hold(100);
  copy_forward();
  EXPECT_EQ(node.host().boots(), boots);
  EXPECT_FALSE(node.disk().folder().find(name));
  EXPECT_THAT(engine(0).read("case", held[38]).seqs(), ElementsAre(held[39], held[40]));
}

}  // namespace
}  // namespace metalog::sim
