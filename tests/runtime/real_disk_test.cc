// What the real disk must do for durability, beyond the contract that it shares with the simulated one.
#include "server/runtime/real_disk.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime/scratch_folder.h"

namespace {

thread_local std::vector<std::string>* synced_paths = nullptr;

}  // namespace

// It stands in for the C library's in this program, since nothing else shows a sync.
extern "C" int fsync(int fd) {
  if (synced_paths != nullptr)
    synced_paths->push_back(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)));
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace metalog {
namespace {

TEST(RealDisk, SyncsTheNamesOfFoldersThatAKilledProcessMade) {
  const ScratchFolder scratch;
  const std::string root = std::filesystem::canonical(scratch.path);
  std::filesystem::create_directories(root + "/node/loop");
  std::vector<std::string> synced;
  synced_paths = &synced;
  EXPECT_TRUE(RealDisk::in_folder(root + "/node/loop").ok());
  synced_paths = nullptr;
  EXPECT_THAT(synced, testing::IsSupersetOf({root, root + "/node"}));
}

TEST(RealDisk, HasOneDurableWriteOfACachedFileInFlight) {
  const ScratchFolder scratch;
  const std::unique_ptr<RealDisk> disk = std::move(*RealDisk::in_folder(scratch.path));
  const std::shared_ptr<File> file = *disk->open("a", {.create = true});
  std::string finished;
  for (const Bytes letter : {"a", "b", "c"}) {
    file->start_durable_write(0, letter,
                              [&, letter](const Status& status) { finished += status ? letter : "!"; });
  }
  for (; disk->queue().in_flight() > 0; disk->queue().wait()) EXPECT_EQ(disk->queue().in_flight(), 1);
  EXPECT_EQ(finished, "abc");
}

}  // namespace
}  // namespace metalog
