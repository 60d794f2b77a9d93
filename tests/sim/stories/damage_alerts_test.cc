// A file with wrong bytes is mended, and the operator still hears of it.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class DamageAlert : public Story {
 protected:
  DamageAlert()
      : Story({.shards = 1,
               .log = {.segment_bytes = 256 * kKiB},
               .index = {.table_postings = 256},
               .id_grace_records = 0}),
        node(*cluster.followers(0)[0]) {
    append("held", "id", {.data = std::string(5000, 'd'), .hold = wire::HoldChange::kHold});
    trim(cluster.state().tail() + 1);
    append_many(tag, 1000);
    cluster.run_for(20s);
  }

  void flip_in_each(Bytes prefix) {
    for (const auto& [name, inode] : node.disk().folder().files()) {
      if (name.starts_with(prefix) && inode->size() > 0) node.disk().flip_bit(name, inode->size() / 3);
    }
  }
  void expect_alert_after_restart(Bytes prefix) {
    node.crash();
    flip_in_each(prefix);
    node.boot();
    cluster.run_for(30s);
    EXPECT_TRUE(cluster.settle());
    EXPECT_TRUE(node.host().has_found_damage());
  }

  const Node& node;
};

TEST_F(DamageAlert, IsRaisedForARunOfTheIndex) { expect_alert_after_restart("index-"); }
TEST_F(DamageAlert, IsRaisedForTheManifestOfTheIndex) { expect_alert_after_restart("index.manifest"); }
TEST_F(DamageAlert, IsRaisedForAHeldFile) { expect_alert_after_restart("held-"); }
TEST_F(DamageAlert, IsRaisedForTheAnchor) { expect_alert_after_restart("anchor"); }

TEST_F(DamageAlert, IsNotRaisedByAPowerCutOrAnEmptyDisk) {
  node.power_loss();
  node.boot();
  ASSERT_TRUE(cluster.settle());
  node.wipe();
  node.boot();
  cluster.run_for(30s);
  ASSERT_TRUE(cluster.settle());
  for (const Host* host : cluster.hosts(Role::kStorage)) EXPECT_FALSE(host->has_found_damage());
}

}  // namespace
}  // namespace metalog::sim
