// Erasures that the metalog no longer lists.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr const char* kSecret = "a person's address";

class OldErasure : public Story {
 protected:
  OldErasure() : Story({.kept_erasures = 1, .id_grace_records = 10}) {}

  void push_it_off_the_list() {
    const uint64_t number = cluster.state().erasures().count();
    for (int i = 0; i < 3; ++i) engine(0).erase_and_wait({text("other/", i), engine(0).tail()});
    cluster.run_until("a compaction", [&] { return cluster.state().erasures().compacted() >= number; });
  }

  // Erases the tag, and then puts back the node's earlier files that begin with one of the prefixes.
  void erase_and_put_back(const std::vector<std::string>& prefixes) {
    node.restart();
    cluster.settle();
    cluster.run_for(1s);
    const Folder old = node.disk().backup();
    engine(0).erase_and_wait({tag, engine(0).tail()});
    push_it_off_the_list();
    ASSERT_EQ(cluster.find_on_disks(kSecret), "");
    node.crash();
    for (const auto& entry : old.files()) {
      const std::string& name = entry.first;
      const auto& inode = entry.second;
      if (std::ranges::none_of(prefixes, [&](const std::string& prefix) { return name.starts_with(prefix); }))
        continue;
      std::string content(inode->size(), '\0');
      inode->read(0, content);
      // Only those with the data, and what names them.
      if (name.starts_with("segment-") && content.find(kSecret) == std::string::npos) continue;
      const auto file = *node.disk().open(name, {.create = true});
      ASSERT_TRUE(file->resize(content.size()) && file->write(0, content));
    }
    ASSERT_NE(cluster.find_on_disks(kSecret), "");
    node.boot();
    cluster.settle();
    cluster.run_for(15s);
    EXPECT_EQ(read_from(node, tag).error, ErrorCode::kTrimmed);
    EXPECT_EQ(cluster.find_on_disks(kSecret), "");
  }

  void append_secret() { append(tag, "secret", {.data = kSecret}); }
  void hold_secret_below_a_trim() {
    append(tag, "secret", {.data = kSecret, .hold = wire::HoldChange::kHold});
    append_many(cluster.tag_on(0, "filler"), 60, 4000);
    trim(cluster.state().tail() + 1);
    cluster.run_for(17s);
  }

  const Node& node = cluster.storage(0);
};

TEST_F(OldErasure, IsStillToldAsPurgedAfterALaterRecordWasTrimmed) {
  append_secret();
  const wire::EraseCommand call{tag, engine(0).tail()};
  engine(0).erase_and_wait(call);
  trim(append(tag, "later") + 1);
  push_it_off_the_list();
  cluster.run_for(17s);
  cluster.power_cycle_all();
  cluster.settle();
  const SeqNum newest = append(tag, "newest");
  EXPECT_TRUE(engine(0).erase(call));
  EXPECT_THAT(engine(0).read(tag, newest - 1).seqs(), ElementsAre(newest));
}

TEST_F(OldErasure, IsStillToldAsPurgedAfterEveryReplicaWasRebuilt) {
  append_secret();
  const wire::EraseCommand call{tag, engine(0).tail()};
  engine(0).erase_and_wait(call);
  trim(append(tag, "later") + 1);
  push_it_off_the_list();
  for (const Node* one : cluster.nodes(Role::kStorage)) {
    const size_t lost = cluster.drop({.types = {storage::PulledErased::kType}});
    one->wipe();
    one->boot();
    cluster.run_for(17s);
    one->restart();
    network().remove_filter(lost);
    cluster.settle();
    cluster.run_for(1s);
  }
  EXPECT_TRUE(engine(0).erase(call));
}

TEST_F(OldErasure, IsNotRefusedByAPrimaryThatStillCopiesTheErasedTags) {
  append_secret();
  const wire::EraseCommand call{tag, engine(0).tail()};
  engine(0).erase_and_wait(call);
  trim(append(tag, "later") + 1);
  push_it_off_the_list();
  const size_t lost = cluster.drop({.types = {storage::PulledErased::kType}});
  node.wipe();
  node.boot();
  cluster.run_for(17s);
  make_primary(0, node);
  const Pending repeat = engine(0).start(wire::Command(call), 10s);
  cluster.run_for(1s);
  network().remove_filter(lost);
  const Answer answer = engine(0).await(repeat);
  EXPECT_TRUE(answer.ok()) << answer;
}

TEST_F(OldErasure, IsNotOrderedAgainByARepeatButByALaterCall) {
  append_secret();
  const wire::EraseCommand call{tag, engine(0).tail()};
  engine(0).erase_and_wait(call);
  push_it_off_the_list();
  const uint64_t count = cluster.state().erasures().count();
  EXPECT_TRUE(engine(0).erase(call));
  EXPECT_EQ(cluster.state().erasures().count(), count);

  engine(0).erase_and_wait({tag, append(tag, "again", {.data = kSecret})});
  EXPECT_EQ(cluster.find_on_disks(kSecret), "");
}

TEST_F(OldErasure, IsNotUndoneByAnOldSegment) {
  append_secret();
  erase_and_put_back({"segment-"});
}

TEST_F(OldErasure, IsNotUndoneByAnOldSegmentWithItsManifests) {
  append_secret();
  erase_and_put_back({"segment-", "manifest-"});
}

TEST_F(OldErasure, IsNotUndoneByAnOldHeldFile) {
  hold_secret_below_a_trim();
  erase_and_put_back({"held-"});
}

TEST_F(OldErasure, IsNotUndoneByAnOldHeldFileWithItsIndex) {
  hold_secret_below_a_trim();
  erase_and_put_back({"held-", "index"});
}

}  // namespace
}  // namespace metalog::sim
