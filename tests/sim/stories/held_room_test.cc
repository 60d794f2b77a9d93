// Disks that held records have filled work again once some of those are released, however that is paced.
#include "sim/stories/story.h"
#include "support/seeds.h"

namespace metalog::sim {
namespace {

constexpr size_t kTags = 40;

// Any twelve seeds in a row have every kind. METALOG_SEEDS=FIRST,COUNT runs others.
struct Shape {
  explicit Shape(uint64_t seed)
      : shards(std::array<ShardId, 3>{1, 3, 16}[seed % 3]),
        is_copied(seed / 3 % 2 == 0),
        loses_power(seed / 6 % 2 == 0),
        released_tags(seed % 5 == 0 ? kTags / 4 : kTags / 2) {}

  ShardId shards;
  bool is_copied;  // Trims come while the disks fill, so the records end up in the held files.
  bool loses_power;
  size_t released_tags;
};

class HeldRoom : public Story, public testing::WithParamInterface<uint64_t> {
 protected:
  HeldRoom()
      : Story({.seed = GetParam(),
               .shards = Shape(GetParam()).shards,
               .log = {.segment_bytes = kMiB},
               .index = {.table_postings = 1024},
               .id_grace_records = 0}) {
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 16 * kMiB;
  }

  static std::string name_of(size_t index) { return text("held/", index % kTags); }
  static Append large_append(size_t index) {
    return append_of(name_of(index), text(index), {.data = std::string(20'000, static_cast<char>(index))});
  }
  void trim_all() { trim(cluster.state().tail() + 1); }

  // The tag `person` gets its data now and then, so that it lies all over its file.
  void fill(const std::string& persons_data = {}) {
    for (size_t i = 0; i < kTags; ++i)
      seqs[name_of(i)].push_back(append(name_of(i), "hold", {.hold = wire::HoldChange::kHold}));
    for (size_t i = 0, refusals = 0; refusals < 3;) {
      const Answer answer = engine(0).call(large_append(i), 2s);
      refusals = answer.ok() ? 0 : refusals + 1;
      if (answer.ok() && !persons_data.empty() && i % 20 == 0)
        engine(0).append("person", text(i), {.data = persons_data});
      if (answer.ok()) seqs[name_of(i++)].push_back(answer.seq);
      if (!shape.is_copied || (answer.ok() && i % 20 != 0)) continue;
      trim_all();
      cluster.run_for(answer.ok() ? 300ms : 2s);
    }
    ASSERT_FALSE(has_room());
  }

  // The power goes at any moment of the passes.
  void pass_time(Duration duration) {
    if (shape.loses_power) {
      cluster.run_for(random.between(0ms, 150ms));
      cluster.storage(random.below(3)).power_loss();
      for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
    }
    cluster.run_for(duration);
  }

  bool has_room() {
    return std::ranges::all_of(cluster.hosts(Role::kStorage),
                               [](Host* host) { return host->health().problem.empty(); });
  }

  const Shape shape{GetParam()};
  Random random{GetParam()};
  std::map<std::string, std::vector<SeqNum>> seqs;
};

TEST_P(HeldRoom, ComesBackWhenTagsAreReleasedOneByOne) {
  ASSERT_NO_FATAL_FAILURE(fill());
  const size_t released = shape.released_tags;
  for (size_t i = 0; i < released; ++i, pass_time(500ms)) {
    ASSERT_TRUE(engine(0).insist(Release{name_of(i)}).ok());
    trim_all();
  }
  cluster.run_for(10s);
  ASSERT_TRUE(has_room());
  for (size_t i = released; i < kTags; ++i)
    seqs[name_of(i)].push_back(append(name_of(i), "again", {.data = std::string(30'000, 'd')}));

  // A new replica gets the files from one that may have lost their fronts.
  cluster.storage(0).wipe();
  cluster.storage(0).disk().options = {};
  cluster.storage(0).boot();
  ASSERT_TRUE(cluster.settle());
  for (size_t i = released; i < kTags; ++i) {
    EXPECT_TRUE(engine(1).insist(large_append(i)).duplicate) << i;
    if (i % 5 == 0) expect_on_every_replica(name_of(i), seqs[name_of(i)]);
  }
}

// Nothing is released, so a file may never have the room for a copy of itself.
TEST_P(HeldRoom, IsNotNeededForAPurge) {
  constexpr const char* kSecret = "a person's address";
  append("person", "address", {.data = kSecret, .hold = wire::HoldChange::kHold});
  ASSERT_NO_FATAL_FAILURE(fill(kSecret));
  ASSERT_NE(cluster.find_on_disks(kSecret), "");
  const wire::EraseCommand call{"person", cluster.state().tail()};
  for (int cuts = 0; cuts < 3 && !engine(0).erase(call); ++cuts) pass_time(500ms);
  for (int seconds = 0; !engine(0).erase(call); cluster.run_for(1s)) ASSERT_LT(++seconds, 60);
  cluster.power_cycle_all();
  EXPECT_EQ(cluster.find_on_disks(kSecret), "");
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes *= 2;
  for (size_t i = 0; i < kTags; i += 5) expect_on_every_replica(name_of(i), seqs[name_of(i)]);
}

const Seeds kSeeds = chosen_seeds({.count = 12});
INSTANTIATE_TEST_SUITE_P(Seeds, HeldRoom, testing::Range(kSeeds.first, kSeeds.end()));

// No peer can make up for what a shift loses.
class OnlyHeldCopy : public Story {
 protected:
  OnlyHeldCopy()
      : Story({.f = 0,
               .storage_nodes = 1,
               .shards = 1,
               .log = {.segment_bytes = 4 * kMiB},
               .id_grace_records = 0}) {}

  SeqNum hold(const std::string& name, size_t size_bytes) {
    return append(name, text(++ids_),
                  {.data = std::string(size_bytes, 'd'), .hold = wire::HoldChange::kHold});
  }
  void copy_forward() {
    trim(cluster.state().tail() + 1);
    cluster.run_for(15s);
  }
  void leave_room(uint64_t size_bytes) { node.disk().options.capacity_bytes = used_bytes() + size_bytes; }
  uint64_t used_bytes() { return node.disk().folder().used_bytes(); }

  const Node& node = cluster.storage(0);

 private:
  size_t ids_ = 0;
};

TEST_F(OnlyHeldCopy, OutlastsAPowerCutWheneverItsFileHasLostItsFront) {
  std::vector<SeqNum> kept;
  for (int i = 0; i < 40; ++i) {
    kept.push_back(hold("stays", 100'000));
    hold("goes", 100'000);
    if (i % 4 == 3) copy_forward();
  }
  // It gives its spare files back first.
  for (int i = 0; i < 3; ++i, cluster.run_for(2s)) leave_room(kMiB);
  EXPECT_TRUE(engine(0).insist(Release{"goes"}).ok());
  // A checkpoint then takes longer than a heartbeat.
  node.disk().options.min_latency = node.disk().options.max_latency = 40ms;
  for (int cuts = 0; cuts < 3; ++cuts) {
    const auto held_bytes = [&] { return node.host().metric("storage_held_file_bytes"); };
    auto before = held_bytes();
    ASSERT_TRUE(
        cluster.run_until("room", [&] { return std::exchange(before, held_bytes()) > held_bytes(); }));
    node.power_loss();
    node.boot();
  }
  for (const SeqNum seq : kept)
    EXPECT_THAT(engine(0).insist(Read{.tag = "stays", .after = seq - 1, .limit = 1}).seqs(),
                ElementsAre(seq));
}

// The file shifts past the copies that a pass made before it ran out of room.
TEST_F(OnlyHeldCopy, OutlastsAShiftAfterAPassWasGivenUp) {
  const wire::EraseCommand erasure{"person", hold("person", 100)};
  for (int i = 0; i < 40; ++i) hold("old", 100'000);
  copy_forward();
  // The first of its records keeps later passes from getting anywhere.
  hold("large", kMaxDataBytes);
  std::vector<SeqNum> kept(20);
  for (size_t i = 0; i < kept.size(); ++i) kept[i] = hold(text("new/", i), 35'000);
  for (int i = 0; i < 8; ++i) hold("large", kMaxDataBytes);
  const auto held_bytes = [&] { return node.host().metric("storage_held_file_bytes"); };
  const double before = held_bytes();
  engine(0).start(Trim{cluster.state().tail() + 1});
  ASSERT_TRUE(cluster.run_until("some copies", [&] { return held_bytes() > before + 2.5 * kMiB; }));
  leave_room(0);
  cluster.run_for(1s);
  for (int i = 0; i < 3; ++i, cluster.run_for(2s)) leave_room(kMiB);
  engine(0).erase(erasure);
  cluster.run_for(5s);
  leave_room(100 * kMiB);
  cluster.run_for(15s);
  cluster.power_cycle_all();
  for (size_t i = 0; i < kept.size(); ++i)
    ASSERT_THAT(engine(0).insist(Read{.tag = text("new/", i)}).seqs(), ElementsAre(kept[i]));
}

// One disk fills while the others go on. The trim leaves little, but doesn't reach that disk's last record.
struct CrowdedByHolds : Story {
  CrowdedByHolds()
      : Story({.shards = 1,
               .log = {.segment_bytes = 64 * kKiB, .capacity_bytes = 4 * kMiB},
               .id_grace_records = 0}) {}

  Answer hold(size_t number) {
    return engine(0).append(text("case/", number), "first",
                            {.data = std::string(50'000, 'd'), .hold = wire::HoldChange::kHold});
  }
};

TEST_F(CrowdedByHolds, TakesNewOnesAfterReleasesThoughTheTrimPointCannotRise) {
  size_t count = 0;
  for (; hold(count).ok(); ++count) {
    trim(cluster.state().tail() + 1);
    cluster.run_for(200ms);
  }
  ASSERT_EQ(hold(count).error, ErrorCode::kDiskFull);
  for (size_t i = 0; i < count; ++i) EXPECT_TRUE(engine(0).insist(Release{text("case/", i)}).ok());
  cluster.run_for(3s);
  EXPECT_TRUE(hold(count).ok());
}

TEST_F(CrowdedByHolds, TakesTheFirstValueOfAQueue) {
  for (size_t count = 0; hold(count).ok(); ++count) {
    trim(cluster.state().tail() + 1);
    cluster.run_for(200ms);
  }
  const auto hold_value = [&](const std::string& id) {
    return engine(0).append("jobs", id, {.data = "{}", .hold = wire::HoldChange::kHold});
  };
  EXPECT_EQ(hold_value("$state/1").error, ErrorCode::kDiskFull);
  EXPECT_TRUE(hold_value("$queue/1").ok());
  const auto hold_items = [&](const std::string& tag) {
    return engine(0).append(tag, "1", {.data = "{}", .hold = wire::HoldChange::kHold});
  };
  EXPECT_EQ(hold_items("jobs/$items").error, ErrorCode::kDiskFull);
  EXPECT_TRUE(hold_items("jobs/$dead/$items").ok());
}

struct CrowdedByFurtherTags : Story {
  CrowdedByFurtherTags() : Story({.log = {.segment_bytes = 64 * kKiB, .capacity_bytes = 8 * kMiB}}) {}
};

TEST_F(CrowdedByFurtherTags, TakesNoNewHold) {
  std::vector<std::string> held;
  for (size_t i = 0; i < 8; ++i)
    append(held.emplace_back(cluster.tag_on(1, text("depot", i))), "first",
           {.hold = wire::HoldChange::kHold});
  for (size_t i = 0; i < 24; ++i) append(tag, text(i), {.data = std::string(40'000, 'd'), .also = held});
  cluster.run_for(5s);
  EXPECT_EQ(engine(0).append("one more", "first", {.hold = wire::HoldChange::kHold}).error,
            ErrorCode::kDiskFull);
}

}  // namespace
}  // namespace metalog::sim
