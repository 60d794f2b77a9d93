// A PageStore beside a made-up shard, whose log only touches and releases tags.
#include "server/storage/pages/page_store.h"

#include <gmock/gmock.h>

#include "server/storage/holds/held_disk.h"
#include "server/storage/log/log.h"
#include "sim/cluster/cluster.h"

namespace metalog::storage {
namespace {

using sim::Ending;

constexpr ShardId kShard = 1;

const State& some_state() {
  static const State state = [] {
    sim::SimCluster cluster;
    CHECK(cluster.settle() && cluster.state().version() >= kThirdClusterVersion);
    return *State::from_snapshot(cluster.state().snapshot());
  }();
  return state;
}

class StoreRig {
 public:
  struct Event {
    uint64_t tag = 0;
    bool releases = false;
  };

  explicit StoreRig(uint64_t seed = 1) : world(seed), host(world.add_host("pages", {})) {}
  ~StoreRig() { host.crash(); }

  static uint64_t key_of(uint64_t tag) { return Random(tag).next(); }
  static std::string secret_of(uint64_t tag) { return text("<secret of ", tag, '>'); }

  // The replica goes back to its checkpoint.
  void boot(const State& state = some_state()) {
    store.reset();
    log.reset();
    host.boot();
    log = std::move(*Log::open(host.env(), {.segment_bytes = 64 * kKiB, .recent_bytes = 64 * kKiB}));
    held_disk.emplace(host.env(), 0);
    store.emplace(host.env(), options, 0, *log, *held_disk, [this](ShardId /*shard*/) {
      return PagePosition{Offset(settled), SeqNum(settled)};
    });
    settled = checkpointed;
    store->take_over(state, 0);
    store->resume(kShard, Offset(settled));
    host.on_poll = [this] { return std::min(store->poll(), log->poll()); };
    world.run_for(10ms);
  }
  void restart(Ending ending = Ending::kPowerLoss) {
    host.end(ending);
    boot();
  }
  void settle(size_t count = SIZE_MAX) {
    for (; settled < events.size() && count > 0; --count) {
      const Event& event = events[settled++];
      event.releases ? store->revoke(kShard, key_of(event.tag), Offset(settled))
                     : void(store->mark_behind(kShard, key_of(event.tag), Offset(settled)));
    }
    world.run_for(30us);
  }
  void touch(uint64_t tag, bool releases = false) {
    events.push_back({tag, releases});
    settle();
  }
  void checkpoint() {
    const size_t frozen = settled;
    store->note_checkpoint();
    if (world.run_until([&] { return !host.up() || !store->delays_checkpoint(); }) && host.up())
      checkpointed = frozen;
  }

  // A page says how far the log was.
  bool write(uint64_t tag, size_t size_bytes = 500, PageStream stream = PageStream::kBrief) {
    const std::string content = text(settled, ' ', secret_of(tag), std::string(size_bytes, 'p'));
    const uint64_t key = key_of(tag);
    const std::optional<PageAddress> address = store->append(kShard, stream, content, {&key, 1});
    if (address) store->set(kShard, key, {*address});
    return address.has_value();
  }
  void write_many(uint64_t count) {
    for (uint64_t tag = 0; tag < count; ++tag, world.run_for(10us)) EXPECT_TRUE(write(tag));
  }
  std::string read(PageAddress address) {
    const auto content = std::make_shared<std::optional<std::string>>();
    store->start_read(kShard, address, [content](Bytes bytes) { *content = bytes; });
    EXPECT_TRUE(world.run_until([&] { return content->has_value() || !host.up(); }));
    return content->value_or("");
  }
  // Whether the tag has a page that can be read, which must then be true.
  bool check(uint64_t tag) {
    const std::optional<PageSlot> slot = store->find(kShard, key_of(tag));
    const std::string content = slot ? read(slot->head) : "";
    if (content.empty()) return false;
    EXPECT_THAT(content, testing::HasSubstr(secret_of(tag)));
    const size_t cut = std::stoull(content);
    EXPECT_LE(cut, settled);
    for (size_t i = cut; i < settled; ++i)
      EXPECT_TRUE(events[i].tag != tag || (slot->behind && !events[i].releases)) << tag << " at " << i;
    return true;
  }
  size_t count_readable(uint64_t tags) {
    size_t count = 0;
    for (uint64_t tag = 0; tag < tags; ++tag) count += check(tag) ? 1 : 0;
    return count;
  }
  bool sweep(uint64_t tag) {
    store->start_sweep({key_of(tag)}, 0);
    return world.run_until([&] { return !host.up() || !store->is_sweeping(); }) && host.up() &&
           host.disk().sync_folder();
  }
  uint64_t bytes_of(Bytes prefix) {
    uint64_t size_bytes = 0;
    for (const auto& [name, inode] : host.disk().folder().files())
      size_bytes += name.starts_with(prefix) ? inode->size() : 0;
    return size_bytes;
  }

  sim::World world;
  sim::Host& host;
  PageOptions options{.stripe_bytes = 32 * kKiB};
  std::unique_ptr<Log> log;
  std::optional<HeldDisk> held_disk;
  std::optional<PageStore> store;
  std::vector<Event> events;
  size_t settled = 0;
  size_t checkpointed = 0;
};

class APageStore : public testing::Test, protected StoreRig {
 protected:
  APageStore() { boot(); }
};

TEST_F(APageStore, KeepsAllButItsLastSecondThroughAPowerCutThoughTheCheckpointIsOld) {
  for (uint64_t tag = 0; tag < 1000; ++tag) {
    touch(tag);
    write(tag);
  }
  world.run_for(1100ms);
  touch(7);
  write(7);
  touch(8, true);
  restart();
  EXPECT_EQ(count_readable(1000), 0) << "they are ahead of the replica";
  EXPECT_THAT(store->closed_files(kShard), testing::IsEmpty());
  settle();
  const uint64_t reads = host.disk().counts().reads;
  EXPECT_EQ(count_readable(1000), 999);
  EXPECT_EQ(host.disk().counts().reads - reads, 999);
  EXPECT_EQ(store->slots_behind(kShard), 1);
}

TEST_F(APageStore, KeepsUpWithACheckpointOrElseForgetsAll) {
  write_many(10);
  touch(1);
  checkpoint();
  restart();
  EXPECT_EQ(count_readable(10), 10);

  touch(2);
  checkpointed = settled;
  restart();
  EXPECT_EQ(count_readable(10), 0);
  world.run_for(2s);
  EXPECT_EQ(bytes_of("page"), 0);
}

TEST_F(APageStore, ForgetsThePagesOfAnotherHistory) {
  write_many(10);
  checkpoint();
  host.crash();
  sim::SimCluster other({.seed = 99});
  ASSERT_TRUE(other.settle());
  boot(other.state());
  EXPECT_EQ(count_readable(10), 0);
}

TEST_F(APageStore, LeavesNothingOnceItIsSwitchedOff) {
  write_many(10);
  checkpoint();
  options.memory_bytes = 0;
  restart();
  world.run_for(2s);
  EXPECT_FALSE(write(1));
  EXPECT_EQ(bytes_of("page"), 0);
}

TEST_F(APageStore, BoundsItsJournalAndIsQuietWhenIdle) {
  write_many(1000);
  for (int second = 0; second < 60; ++second, world.run_for(1s)) {
    for (uint64_t tag = 0; tag < 300; ++tag)
      store->set(kShard, key_of(tag), *store->find(kShard, key_of(tag)));
    EXPECT_LT(bytes_of("page-table"), 250 * 1000);
  }
  world.run_for(5s);
  const uint64_t writes = host.disk().counts().writes;
  world.run_for(10s);
  EXPECT_EQ(host.disk().counts().writes, writes);
  restart();
  EXPECT_EQ(count_readable(1000), 1000);
}

TEST_F(APageStore, SweepsByReadingLittleAndSparesTheOtherPages) {
  write_many(2000);
  const uint64_t read_bytes = host.disk().counts().read_bytes;
  ASSERT_TRUE(sweep(1000));
  EXPECT_LT(host.disk().counts().read_bytes - read_bytes, store->size_bytes() / 4);
  ASSERT_TRUE(sweep(1999));
  checkpoint();
  restart();
  for (const uint64_t tag : {1000, 1999}) EXPECT_EQ(host.disk().folder().file_with(secret_of(tag)), "");
  EXPECT_EQ(count_readable(2000), 1998);
}

// A real disk may have taken the bytes before the sweep. The simulated one takes them last, so this counts.
TEST_F(APageStore, ReadsAgainWhatASweepHasOvertaken) {
  write_many(10);
  checkpoint();
  const sim::DiskOptions quick = host.disk().options;
  host.disk().options.min_latency = host.disk().options.max_latency = 500ms;
  std::optional<std::string> content;
  store->start_read(kShard, store->find(kShard, key_of(3))->head, [&](Bytes bytes) { content = bytes; });
  host.disk().options = quick;
  ASSERT_TRUE(sweep(3));
  ASSERT_FALSE(content.has_value());
  const uint64_t reads = host.disk().counts().reads;
  ASSERT_TRUE(world.run_until([&] { return content.has_value(); }));
  EXPECT_EQ(host.disk().counts().reads, reads + 2);
  EXPECT_EQ(content, "");
}

TEST_F(APageStore, GivesWayBeforeTheLogIsFullAndCountsAsItsRoom) {
  host.disk().options.capacity_bytes = 4 * kMiB;
  world.run_for(2s);
  const uint64_t room_bytes = log->room_bytes();
  write_many(10'000);
  world.run_for(2s);
  EXPECT_THAT(bytes_of("page"), testing::AllOf(testing::Gt(kMiB), testing::Lt(2 * kMiB)));
  EXPECT_GE(log->room_bytes(), room_bytes - 100 * kKiB);
  EXPECT_TRUE(check(9999));

  const auto other = *host.disk().open("another program's", {.create = true});
  for (uint64_t size_bytes = 0; bytes_of("page") > 0; world.run_for(300ms)) {
    ASSERT_TRUE(other->resize(size_bytes += 100 * kKiB));
    ASSERT_FALSE(log->full());
  }
  ASSERT_TRUE(other->resize(*other->size() + *host.disk().free_bytes() - 100 * kKiB));
  write(1);
  world.run_for(2s);
  EXPECT_EQ(bytes_of("page"), 0);
  EXPECT_FALSE(write(1));
}

TEST_F(APageStore, IsMirroredByItsBytes) {
  write_many(300);
  store->flush(kShard);
  world.run_for(10ms);
  StoreRig mirror(1);
  mirror.boot();
  for (PageFile file : store->files(kShard)) {
    const uint64_t size_bytes = std::exchange(file.size_bytes, 0);
    store->start_raw_read(kShard, file.number, 0, size_bytes, [&, file](Bytes blocks) {
      EXPECT_TRUE(mirror.store->append_raw(kShard, file, blocks));
    });
    world.run_for(10ms);
  }
  store->scan(kShard, 0, [&](uint64_t key, const PageSlot& slot) { mirror.store->set(kShard, key, slot); });
  const size_t slots = mirror.store->slots(kShard);
  EXPECT_GE(slots, 256);
  mirror.checkpoint();
  EXPECT_EQ(mirror.count_readable(300), slots);
  ASSERT_TRUE(mirror.sweep(5));
  EXPECT_EQ(mirror.host.disk().folder().file_with(secret_of(5)), "");
}

// A fault's aim is drawn among the store's files.
void harm(StoreRig& rig, Random& random, std::vector<std::pair<std::string, sim::Inode>>& copies) {
  sim::SimDisk& disk = rig.host.disk();
  const std::string name = disk.folder().random_name(random, "page");
  if (name.empty()) return;
  const uint64_t kind = random.below(4);
  if (kind == 0) disk.flip_random_bit(name);
  if (kind == 1) copies.emplace_back(name, *disk.folder().find(name));
  if (kind == 2 && !rig.host.up()) disk.set_aside(name);
  if (kind == 3 && !rig.host.up() && !copies.empty()) {
    const auto& [old_name, inode] = copies[random.below(copies.size())];
    if (disk.folder().find(old_name)) disk.set_aside(old_name);
    disk.put_back({old_name, std::make_shared<sim::Inode>(inode)});
  }
}

TEST(RandomPageStores, GiveOnlyTruePagesAndLoseWhatIsSwept) {
  constexpr uint64_t kTags = 40;
  size_t pages_read = 0;
  for (uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    StoreRig rig(seed);
    rig.options.stripe_bytes = (2 + random.below(4)) * kBlockBytes;
    rig.options.most_files = 4 + random.below(100);
    rig.boot();
    std::vector<std::pair<std::string, sim::Inode>> copies;
    for (int step = 0; step < 600; ++step) {
      const uint64_t tag = random.below(kTags);
      const Ending ending = random.chance(0.5) ? Ending::kCrash : Ending::kPowerLoss;
      if (random.chance(0.3)) rig.events.push_back({tag, random.chance(0.1)});
      rig.settle(random.below(4) + (random.chance(0.1) ? 100 : 0));
      if (rig.host.up() && random.chance(0.5))
        rig.write(tag, random.below(3000), static_cast<PageStream>(random.below(2)));
      if (rig.host.up() && random.chance(0.05)) rig.world.run_for(random.between(0ms, 2000ms));
      if (rig.host.up()) pages_read += rig.check(random.below(kTags)) ? 1 : 0;
      if (rig.host.up() && random.chance(0.01)) rig.checkpoint();
      if (random.chance(0.003)) rig.checkpointed = rig.settled;
      if (random.chance(0.02)) harm(rig, random, copies);
      if (rig.host.up() && random.chance(0.01) && rig.sweep(tag)) {
        if (random.chance(0.5)) rig.host.power_loss();
        EXPECT_EQ(rig.host.disk().folder().file_with(StoreRig::secret_of(tag)), "");
      }
      if (rig.host.up() && random.chance(0.01)) rig.host.end_after_disk_changes(random.below(8), ending);
      if (rig.host.up() && random.chance(0.005)) rig.host.end(ending);
      while (!rig.host.up()) {
        harm(rig, random, copies);
        rig.boot();
      }
    }
  }
  EXPECT_GT(pages_read, 10'000);
}

}  // namespace
}  // namespace metalog::storage
