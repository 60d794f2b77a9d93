// A loss among a log's newest writes looks like a torn write. A loop writes nothing until it knows that no
// ordered entry depends on what it would overwrite.
#include "server/storage/custody/permit.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

constexpr const char* kReadOnly = "so it writes nothing";

class LostTail : public Story {
 protected:
  explicit LostTail(const ClusterOptions& options = {}) : Story(options) {
    kept.push_back(append(tag, "of an earlier boot"));
    cluster.power_cycle_all();
    EXPECT_TRUE(cluster.settle());
    for (Host* host : hosts) earlier.push_back(host->disk().backup());
  }

  void append_mark(const std::string& mark) {
    const std::string padding(kBlockBytes, 'd');
    kept.push_back(append(tag, text("id ", kept.size()), {.data = padding + mark + padding}));
  }
  void crash_all() {
    for (Host* host : hosts) host->crash();
  }
  void boot_all() {
    for (Host* host : hosts) host->boot();
  }
  // As if the crash had come before these files were written again.
  void forget_the_newest_writes() {
    for (size_t i = 0; i < hosts.size(); ++i) {
      for (const std::string name : {"manifest-a", "manifest-b", "anchor"}) {
        hosts[i]->disk().set_aside(name);
        hosts[i]->disk().put_back({name, earlier[i].find(name)});
      }
    }
  }
  void set_aside(Host& host, const std::string& name) {
    aside.emplace_back(&host, host.disk().set_aside(name));
  }
  // The second boot shows that the first has not written its loss down as the truth.
  void run_without_the_tail() {
    for (int boot = 0; boot < 2; ++boot) {
      boot_all();
      cluster.run_for(3s);
      for (Host* host : hosts) EXPECT_THAT(host->health().problem, HasSubstr(kReadOnly));
      crash_all();
    }
  }
  void expect_all_once_put_back() {
    for (const auto& [host, file] : aside) host->disk().put_back(file);
    boot_all();
    ASSERT_TRUE(cluster.settle());
    expect_on_every_replica(tag, kept);
  }

  const std::vector<Host*> hosts = cluster.hosts(Role::kStorage);
  std::vector<Folder> earlier;
  std::vector<SeqNum> kept;
  std::vector<std::pair<Host*, AsideFile>> aside;
};

TEST_F(LostTail, ASegmentThatNoManifestListsYetCanBePutBack) {
  append_mark("fresh mark");
  cluster.run_for(20ms);
  crash_all();
  forget_the_newest_writes();
  for (Host* host : hosts) set_aside(*host, host->disk().folder().file_with("fresh mark"));
  run_without_the_tail();
  expect_all_once_put_back();
}

TEST_F(LostTail, ASegmentThatIsPutBackNeedsNoRestart) {
  append_mark("fresh mark");
  cluster.run_for(20ms);
  crash_all();
  forget_the_newest_writes();
  for (Host* host : hosts) set_aside(*host, host->disk().folder().file_with("fresh mark"));
  boot_all();
  cluster.run_for(5s);
  for (Host* host : hosts) EXPECT_THAT(host->reboot_reasons(), IsEmpty());
  expect_all_once_put_back();
}

TEST_F(LostTail, TheDraftsCanBePutBackThoughTheAnchorWentWithThem) {
  append_mark("in a segment");
  cluster.run_for(2s);
  kept.push_back(append(tag, "in a draft"));
  cluster.run_for(2s);
  crash_all();
  forget_the_newest_writes();
  for (Host* host : hosts) {
    for (const std::string name : {"anchor", "drafts"}) set_aside(*host, name);
  }
  run_without_the_tail();
  expect_all_once_put_back();
}

TEST_F(LostTail, ABadBlockAmongTheNewestWritesCostsNoLaterRecord) {
  for (const std::string mark : {"early mark", "middle mark", "late mark"}) append_mark(mark);
  const auto flip = [&](const std::string& bytes) {
    for (const Node* node : cluster.nodes(Role::kStorage)) corrupt(*node, bytes);
  };
  cluster.run_for(20ms);
  crash_all();
  forget_the_newest_writes();
  flip("middle mark");
  run_without_the_tail();
  flip("liddle mark");
  expect_all_once_put_back();
}

TEST_F(LostTail, DeadBatchesDoNotMakeUpForTheirLostSuccessors) {
  Host& victim = cluster.primary(0).host();
  const size_t filter = cluster.drop({.types = kEntries});
  for (int i = 0; i < 20; ++i) engine(1).start(append_of(cluster.tag_on(0, "dead"), text(i)));
  cluster.run_for(20ms);
  cluster.power_cycle_all();
  cluster.run_until("the new boots",
                    [&] { return shard(0).primary_boot == cluster.primary(0).host().env().boot; });
  network().remove_filter(filter);
  append_mark("fresh mark");
  cluster.run_for(20ms);
  crash_all();
  forget_the_newest_writes();
  set_aside(victim, victim.disk().folder().file_with("fresh mark"));
  victim.boot();
  cluster.run_for(3s);
  EXPECT_THAT(victim.health().problem, HasSubstr(kReadOnly));
  victim.crash();
  expect_all_once_put_back();
}

struct UnscrubbedPeer : LostTail {
  static ClusterOptions without_a_scrub() {
    ClusterOptions options{.storage_nodes = 2};
    options.log.scrub_bytes_per_second = 0;
    return options;
  }
  UnscrubbedPeer() : LostTail(without_a_scrub()) {}
};

TEST_F(UnscrubbedPeer, IsNoCopyOfWhatFollowsABadBlockOfTheOpenSegment) {
  for (const std::string mark : {"early mark", "middle mark", "late mark"}) {
    append_mark(mark);
    cluster.run_for(200ms);
  }
  append_many(cluster.tag_on(0, "for a checkpoint"), 200, 1);
  cluster.run_for(2s);
  cluster.storage(1).restart();
  ASSERT_TRUE(cluster.settle());
  cluster.run_for(1s);
  crash_all();
  corrupt(cluster.storage(0), "early mark");
  corrupt(cluster.storage(1), "late mark");
  for (int boot = 0; boot < 2; ++boot) {
    boot_all();
    cluster.run_for(15s);
    crash_all();
  }
  EXPECT_NE(hosts[0]->disk().folder().file_with("late mark"), "");
  corrupt(cluster.storage(1), "mate mark");
  expect_all_once_put_back();
  for (const auto& [name, inode] : hosts[0]->disk().folder().files())
    EXPECT_FALSE(name.starts_with("given-up-"));
}

// The first node lacks the end of the first shard, and the second that of the other. All are down.
struct CrossedLaggards : LostTail {
  CrossedLaggards() {
    for (size_t i = 0; i < laggards.size(); ++i) {
      append_mark(text("old mark ", i));
      cluster.run_for(20ms);
      cluster.power_cycle_all();
      EXPECT_TRUE(cluster.settle());
    }
    const size_t filter = network().add_filter([&](const Host&, const Host& to, const Message& message) {
      ShardId id = 0;
      Bytes body = message.body;
      const bool withheld =
          std::ranges::count(kEntries, message.type) > 0 && take(body, id) && &to == laggards[id];
      return withheld ? Treatment::kDrop : Treatment::kDeliver;
    });
    for (size_t id = 0; id < laggards.size(); ++id) {
      laggards[id] = *std::ranges::find_if(hosts, [&](const Host* host) {
        return host != &cluster.primary(id).host() && host != laggards[0];
      });
    }
    kept.push_back(append(tag, "on two replicas"));
    other = append(other_tag, "on two others");
    crash_all();
    network().remove_filter(filter);
  }

  std::array<Host*, 2> laggards{};
  SeqNum other;
};

TEST_F(CrossedLaggards, TheyDoNotWaitForEachOtherOrForTheThird) {
  for (Host* host : laggards) host->boot();
  const Time booted = cluster.world().now();
  kept.push_back(append(tag, "after"));
  const SeqNum later = append(other_tag, "after");
  EXPECT_LT(cluster.world().now() - booted, 1s);
  EXPECT_EQ(engine(1).read(tag).seqs(), kept);
  EXPECT_THAT(engine(1).read(other_tag).seqs(), ElementsAre(other, later));
}

TEST_F(CrossedLaggards, OneThatIsAloneWritesNothingAndGoesOnWhenAPeerComes) {
  laggards[0]->boot();
  cluster.run_for(3s);
  EXPECT_THAT(laggards[0]->health().problem, HasSubstr(kReadOnly));
  EXPECT_THAT(read_from(cluster.node_at(laggards[0]->address()), other_tag).seqs(), ElementsAre(other));
  laggards[1]->boot();
  append(tag, "after");
  EXPECT_EQ(laggards[0]->health().problem, "");
}

TEST_F(CrossedLaggards, TheyGoOnThoughEachHasAlsoLostAnOlderSegment) {
  for (size_t i = 0; i < laggards.size(); ++i) {
    set_aside(*laggards[i], laggards[i]->disk().folder().file_with(text("old mark ", i)));
    laggards[i]->boot();
  }
  kept.push_back(append(tag, "after"));
  EXPECT_EQ(engine(1).read(tag).seqs(), kept);
}

TEST_F(CrossedLaggards, AnOperatorCanLetOneGoOn) {
  ASSERT_TRUE(storage::write_permit(laggards[0]->disk(), storage::Permit::kCutLog));
  laggards[0]->boot();
  cluster.run_for(3s);
  EXPECT_EQ(laggards[0]->health().problem, "");
}

}  // namespace
}  // namespace metalog::sim
