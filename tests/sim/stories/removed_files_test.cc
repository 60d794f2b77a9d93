// Files are removed, damaged or replaced behind a node's back.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class OpenFiles : public Story {
 protected:
  explicit OpenFiles(size_t storage_nodes = 3)
      : Story({.storage_nodes = storage_nodes, .shards = 1, .id_grace_records = 0}) {}
};

TEST_F(OpenFiles, ThatAreRemovedEverywhereAreWrittenAgain) {
  const SeqNum held = append(tag, "held", {.hold = wire::HoldChange::kHold});
  trim(append_many(other_tag, 100, 4000).back());
  cluster.run_for(20s);
  const SeqNum newest = append(tag, "in a draft");
  for (const Node& node : cluster.nodes()) {
    for (const auto& [name, inode] : Folder::Files(node.disk().folder().files())) {
      if (name == "drafts" || name.starts_with("index-") || name.starts_with("metalog-"))
        node.disk().set_aside(name);
    }
  }
  cluster.run_for(30s);
  cluster.power_cycle_all();
  expect_on_every_replica(tag, {held, newest});
}

TEST_F(OpenFiles, ThatOldManifestsMisnameCostOneRefill) {
  const std::vector<SeqNum> seqs = append_many(tag, 100, 20'000);
  cluster.run_for(2s);
  const Node& node = *cluster.followers(0)[0];
  const Folder earlier = node.disk().backup();
  node.wipe();
  node.boot();
  cluster.run_for(5s);
  node.crash();
  for (const std::string name : {"manifest-a", "manifest-b"}) {
    node.disk().set_aside(name);
    node.disk().put_back({name, earlier.find(name)});
  }
  node.boot();
  cluster.run_for(20s);
  expect_on_every_replica(tag, seqs);
  EXPECT_LE(node.host().reboot_reasons().size(), 3);
}

struct OpenFilesOfTwoNodes : OpenFiles {
  OpenFilesOfTwoNodes() : OpenFiles(2) {}
};

TEST_F(OpenFilesOfTwoNodes, VouchForNothingThatIsOnlyInADraft) {
  const SeqNum seq = append(tag, "id", {.data = "precious"});
  cluster.run_for(2s);
  const Node& refiller = cluster.storage(0);
  const Node& peer = cluster.storage(1);
  refiller.crash();
  refiller.disk().flip_bit("anchor", 30);
  while (!peer.disk().folder().file_with("precious").empty()) corrupt(peer, "precious");
  const size_t no_copies = cluster.drop({.types = kEntries});
  refiller.boot();
  cluster.run_until("the refill", [&] { return refiller.disk().folder().file_with("precious").empty(); });
  peer.restart();
  network().remove_filter(no_copies);
  expect_on_every_replica(tag, {seq});
}

}  // namespace
}  // namespace metalog::sim
