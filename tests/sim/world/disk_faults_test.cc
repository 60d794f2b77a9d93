// A simulator that is too kind finds nothing, so each fault must be seen to bite.
#include <gmock/gmock.h>

#include <set>

#include "common/actor/small_file.h"
#include "sim/world/world.h"

namespace metalog::sim {
namespace {

using testing::ElementsAre;

constexpr uint64_t kSeeds = 300;

struct Machine {
  explicit Machine(uint64_t seed) : world(seed) {}

  std::shared_ptr<File> synced_file(Bytes content) {
    auto file = *disk.open("a", {.create = true});
    EXPECT_TRUE(file->write(0, content) && file->sync() && disk.sync_folder());
    return file;
  }

  // The first byte of each sector.
  std::string sectors_after(Ending ending) {
    host.end(ending);
    host.boot();
    const auto file = *disk.open("a", {});
    std::string bytes(*file->size(), '?');
    EXPECT_TRUE(file->read(0, bytes));
    std::string firsts;
    for (size_t at = 0; at < bytes.size(); at += 512) firsts += bytes[at];
    return firsts;
  }

  World world;
  Host& host = world.add_host("disk", address_of(Role::kStorage, "disk"));
  SimDisk& disk = host.disk();
};

const std::string kOld(1024, 'o');
const std::string kNew(1024, 'n');

// What two sectors may hold after `write` and the ending.
std::set<std::string> outcomes(Ending ending, const std::function<void(Machine&, File&)>& write) {
  std::set<std::string> seen;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Machine machine(seed);
    const auto file = machine.synced_file(kOld);
    write(machine, *file);
    seen.insert(machine.sectors_after(ending));
  }
  return seen;
}

TEST(SimDisk, OnlyPowerLossTearsUnsyncedWrites) {
  const auto write = [](Machine&, File& file) { EXPECT_TRUE(file.write(0, kNew)); };
  EXPECT_THAT(outcomes(Ending::kPowerLoss, write), ElementsAre("nn", "no", "on", "oo"));
  EXPECT_THAT(outcomes(Ending::kCrash, write), ElementsAre("nn"));
}

TEST(SimDisk, ADurableWriteIsSafeOnlyOnceItIsDone) {
  const auto start = [](Machine&, File& file) { file.start_durable_write(0, kNew, [](const Status&) {}); };
  EXPECT_THAT(outcomes(Ending::kPowerLoss, start), ElementsAre("nn", "no", "on", "oo"));
  const auto finish = [&](Machine& machine, File& file) {
    EXPECT_TRUE(file.write(0, std::string(1024, 'x')));
    start(machine, file);
    machine.world.run_for(1s);
  };
  EXPECT_THAT(outcomes(Ending::kPowerLoss, finish), ElementsAre("nn"));
}

TEST(SimDisk, ASecondSyncDoesNotMakeUpForAFailedOne) {
  const auto write = [](Machine& machine, File& file) {
    machine.disk.options.failing_syncs = 1;
    EXPECT_TRUE(file.write(0, kNew) && !file.sync() && file.sync());
  };
  EXPECT_THAT(outcomes(Ending::kCrash, write), ElementsAre("nn"));
  EXPECT_THAT(outcomes(Ending::kPowerLoss, write), ElementsAre("nn", "no", "on", "oo"));
}

TEST(SimDisk, AnUnsyncedRenameMayBeUndone) {
  std::set<std::vector<std::string>> seen;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Machine machine(seed);
    machine.synced_file("");
    ASSERT_TRUE(machine.disk.rename("a", "b"));
    machine.host.power_loss();
    seen.insert(*machine.disk.list());
  }
  EXPECT_THAT(seen, ElementsAre(ElementsAre("a"), ElementsAre("b")));
}

TEST(SimDisk, ASmallFileSurvivesPowerLossAtEveryStepOfAJob) {
  std::set<std::string> seen;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Machine machine(seed);
    ASSERT_TRUE(replace_small_file(machine.disk, "a", {}, "old"));
    machine.host.end_after_disk_changes(seed % 6, Ending::kPowerLoss);
    machine.disk.start_job([&] { EXPECT_FALSE(replace_small_file(machine.disk, "a", {}, "new")); },
                           [] { ADD_FAILURE(); });
    machine.world.run_for(1s);
    ASSERT_FALSE(machine.host.up());
    machine.host.boot();
    seen.insert(*read_small_file(machine.disk, "a", {}));
  }
  EXPECT_THAT(seen, ElementsAre("new", "old"));
}

TEST(SimDisk, AFullDiskStillOverwrites) {
  Machine machine(1);
  const auto file = machine.synced_file(kOld);
  machine.disk.options.capacity_bytes = kOld.size();
  EXPECT_EQ(file->write(1, kNew).failure().error_number, ENOSPC);
  EXPECT_TRUE(file->write(0, kNew));
  EXPECT_EQ(*machine.disk.free_bytes(), 0);
}

TEST(SimDisk, ABackupIsUntouchedByLaterWritesAndFlips) {
  Machine machine(1);
  const auto file = machine.synced_file(kOld);
  const Folder backup = machine.disk.backup();
  ASSERT_TRUE(file->write(0, kNew.substr(512)));
  machine.disk.flip_bit("a", 512, 1);
  EXPECT_EQ(machine.sectors_after(Ending::kCrash), "nm");
  machine.disk.restore(backup);
  EXPECT_EQ(machine.sectors_after(Ending::kPowerLoss), "oo");
}

TEST(SimDisk, ChosenReadsFailAndTheBytesStay) {
  Machine machine(1);
  const auto file = machine.synced_file(kOld);
  std::string sector(512, '?');
  machine.disk.options.unreadable = Unreadable{.name = "b"};
  EXPECT_TRUE(file->read(512, sector));
  machine.disk.options.unreadable = Unreadable{.name = "a", .begin = 512, .after = 1, .times = 2};
  std::string outcomes;
  for (const uint64_t offset : {512, 0, 512, 0, 512, 512}) outcomes += file->read(offset, sector) ? '+' : '-';
  EXPECT_EQ(outcomes, "++-+-+");
  EXPECT_EQ(machine.disk.counts().failed_reads, 2);
  EXPECT_EQ(machine.sectors_after(Ending::kPowerLoss), "oo");
}

TEST(SimDiskDeathTest, ADirectFileRefusesAnUnalignedWrite) {
  Machine machine(1);
  const auto file = *machine.disk.open("a", {.create = true, .direct = true});
  EXPECT_DEATH(std::ignore = file->write(0, "x"), "CHECK failed");
}

}  // namespace
}  // namespace metalog::sim
