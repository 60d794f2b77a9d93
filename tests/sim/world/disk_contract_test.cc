// What common/actor/disk.h promises, asked of the real disk and of the simulated one.
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include <filesystem>
#include <thread>

#include "server/runtime/real_disk.h"
#include "sim/world/world.h"

namespace metalog {
namespace {

using testing::ElementsAre;

class Simulated {
 public:
  Disk& disk() { return host_.disk(); }
  void finish_work() { world_.run_for(1s); }

 private:
  sim::World world_{1};
  sim::Host& host_ = world_.add_host("disk", address_of(Role::kStorage, "disk"));
};

template <DiskBackend kBackend>
class Real {
 public:
  Real() : path_(testing::TempDir() + "metalog-disk-XXXXXX") {
    CHECK(mkdtemp(path_.data()) != nullptr);
    disk_ = std::move(*RealDisk::in_folder(path_, kBackend));
  }
  ~Real() {
    disk_.reset();
    std::filesystem::remove_all(path_);
  }

  Disk& disk() { return *disk_; }
  void finish_work() {
    while (disk_->queue().in_flight() > 0) disk_->queue().wait();
  }

 private:
  std::string path_;
  std::unique_ptr<RealDisk> disk_;
};

template <class Driver>
class DiskContract : public testing::Test {
 protected:
  Disk& disk() { return driver_.disk(); }
  void finish_work() { driver_.finish_work(); }

  std::shared_ptr<File> make(const std::string& name, Bytes content) {
    auto file = *disk().open(name, {.create = true});
    EXPECT_TRUE(file->write(0, content));
    return file;
  }

  static std::string content(File& file) {
    std::string bytes(*file.size(), '?');
    EXPECT_TRUE(file.read(0, bytes));
    return bytes;
  }

 private:
  Driver driver_;
};

using Drivers = testing::Types<Simulated, Real<DiskBackend::kUring>, Real<DiskBackend::kThreads>>;
TYPED_TEST_SUITE(DiskContract, Drivers, );

TYPED_TEST(DiskContract, AMissingFileIsEnoent) {
  EXPECT_EQ(this->disk().open("a", {}).failure().error_number, ENOENT);
  EXPECT_EQ(this->disk().rename("a", "b").failure().error_number, ENOENT);
  EXPECT_EQ(this->disk().remove("a").failure().error_number, ENOENT);
}

TYPED_TEST(DiskContract, CreateKeepsAFileThatIsThere) {
  this->make("a", "old");
  EXPECT_EQ(this->content(**this->disk().open("a", {.create = true})), "old");
}

TYPED_TEST(DiskContract, GapsReadAsZeros) {
  const auto file = this->make("a", "abcdef");
  ASSERT_TRUE(file->resize(2));
  ASSERT_TRUE(file->resize(4));
  ASSERT_TRUE(file->write(5000, "z"));
  ASSERT_TRUE(file->sync());
  EXPECT_EQ(this->content(*file), "ab" + std::string(4998, '\0') + "z");
}

TYPED_TEST(DiskContract, AllocateGrowsAFileAndNeverShrinksIt) {
  const auto file = this->make("a", "abc");
  ASSERT_TRUE(file->allocate(5));
  ASSERT_TRUE(file->allocate(1));
  EXPECT_EQ(this->content(*file), "abc" + std::string(2, '\0'));
}

TYPED_TEST(DiskContract, ADiscardedFrontReadsAsZerosAndTheRestStays) {
  const auto file = this->make("a", std::string(3 * kBlockBytes, 'a'));
  ASSERT_TRUE(file->discard_below(2 * kBlockBytes));
  EXPECT_EQ(this->content(*file), std::string(2 * kBlockBytes, '\0') + std::string(kBlockBytes, 'a'));
}

TYPED_TEST(DiskContract, AReadPastTheEndFails) {
  const auto file = this->make("a", "abc");
  std::string into(3, '?');
  EXPECT_EQ(file->read(1, into).failure().error_number, ENODATA);
  int error = 0;
  file->start_read(1, into, [&](const Status& status) { error = status.failure().error_number; });
  this->finish_work();
  EXPECT_EQ(error, ENODATA);
}

TYPED_TEST(DiskContract, TheListIsSorted) {
  for (const char* name : {"b", "c", "a"}) this->make(name, "");
  ASSERT_TRUE(this->disk().remove("c"));
  ASSERT_TRUE(this->disk().sync_folder());
  EXPECT_THAT(*this->disk().list(), ElementsAre("a", "b"));
  EXPECT_GT(*this->disk().free_bytes(), 0);
}

TYPED_TEST(DiskContract, AnOpenFileOutlivesItsName) {
  const auto moved = this->make("a", "moved");
  const auto replaced = this->make("b", "replaced");
  ASSERT_TRUE(this->disk().rename("a", "b"));
  ASSERT_TRUE(moved->write(0, "M"));
  EXPECT_THAT(*this->disk().list(), ElementsAre("b"));
  EXPECT_EQ(this->content(**this->disk().open("b", {})), "Moved");
  EXPECT_EQ(this->content(*replaced), "replaced");
}

TYPED_TEST(DiskContract, AnExchangeKeepsTheFileThatItReplaces) {
  this->make("a", "first");
  ASSERT_TRUE(this->disk().exchange("a", "b"));
  EXPECT_EQ(this->disk().exchange("a", "b").failure().error_number, ENOENT);
  this->make("a", "second");
  ASSERT_TRUE(this->disk().exchange("a", "b"));
  EXPECT_EQ(this->content(**this->disk().open("a", {})), "first");
  EXPECT_EQ(this->content(**this->disk().open("b", {})), "second");
}

TYPED_TEST(DiskContract, DirectWritesInFlightAllLand) {
  alignas(kBlockBytes) std::array<char, 4 * kBlockBytes> written{};
  alignas(kBlockBytes) std::array<char, 4 * kBlockBytes> read{};
  const auto file = *this->disk().open("a", {.create = true, .direct = true});
  size_t done = 0;
  const auto count = [&](const Status& status) { done += status.ok() ? 1 : 0; };
  for (size_t at = 0; at < written.size(); at += kBlockBytes) {
    std::memset(&written[at], static_cast<int>(1 + at / kBlockBytes), kBlockBytes);
    file->start_durable_write(at, {&written[at], kBlockBytes}, count);
  }
  EXPECT_EQ(done, 0);
  this->finish_work();
  file->start_read(0, read, count);
  this->finish_work();
  EXPECT_EQ(done, 5);
  EXPECT_EQ(read, written);
}

TYPED_TEST(DiskContract, AJobIsDoneAfterItHasRun) {
  std::string seen;
  this->disk().start_job([&] { this->make("a", "by a job"); },
                         [&] { seen = this->content(**this->disk().open("a", {})); });
  EXPECT_EQ(seen, "");
  this->finish_work();
  EXPECT_EQ(seen, "by a job");
}

TEST(RealDisk, AFileSystemWithoutASizeIsNotFull) {
  const std::string path = testing::TempDir();
  // Only this thread sees the mount, which ends with it.
  std::thread([&] {
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("none", path.c_str(), "ramfs", 0, nullptr) != 0) {
      GTEST_SKIP() << "mounting a ramfs needs root";
    }
    EXPECT_GT(*(*RealDisk::in_folder(path + "folder", DiskBackend::kThreads))->free_bytes(),
              uint64_t{1} << 40);
  }).join();
}

}  // namespace
}  // namespace metalog
