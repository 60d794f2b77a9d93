#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "server/node/config_file.h"
#include "server/node/storage_memory.h"

namespace metalog {
namespace {

constexpr int64_t kGiB = 1024 * kMiB;

class MachinesFiles : public testing::Test {
 protected:
  MachinesFiles() {
    CHECK(mkdtemp(root_.data()) != nullptr);
    put("/proc/meminfo", "MemTotal: 67108864 kB\nMemFree: 1024 kB\nMemAvailable: 50331648 kB\n");
  }
  ~MachinesFiles() override { std::filesystem::remove_all(root_); }

  void put(const std::string& path, const auto& content) {
    std::filesystem::create_directories(std::filesystem::path(root_ + path).parent_path());
    std::ofstream(root_ + path) << content << '\n';
  }
  std::pair<int64_t, int64_t> total_and_spare_gib() const {
    const MachineMemory memory = read_machine_memory(root_);
    return {memory.total_bytes / kGiB, memory.spare_bytes / kGiB};
  }

  std::string root_ = testing::TempDir() + "memory-XXXXXX";
};

TEST_F(MachinesFiles, AQuarterIsNeverSpare) { EXPECT_EQ(total_and_spare_gib(), std::pair(64L, 32L)); }

TEST_F(MachinesFiles, AGroupAboveLimitsTooAndItsCacheOfFilesIsLeft) {
  put("/proc/self/cgroup", "0::/pods/one");
  put("/sys/fs/cgroup/pods/one/memory.max", "max");
  put("/sys/fs/cgroup/pods/memory.max", 8 * kGiB);
  put("/sys/fs/cgroup/pods/memory.current", 8 * kGiB);
  EXPECT_EQ(total_and_spare_gib(), std::pair(8L, -2L));
  put("/sys/fs/cgroup/pods/memory.stat", text("anon 1\ninactive_file ", 4 * kGiB, "\nactive_file ", kGiB));
  EXPECT_EQ(total_and_spare_gib(), std::pair(8L, 3L));
}

TEST_F(MachinesFiles, AContainerOfTheFirstVersionSeesItsGroupAtTheTop) {
  put("/proc/self/cgroup", "5:cpu:/docker/a\n4:memory:/docker/a\n0::/");
  put("/sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  EXPECT_EQ(total_and_spare_gib(), std::pair(64L, 32L));
  put("/sys/fs/cgroup/memory/memory.limit_in_bytes", 4 * kGiB);
  put("/sys/fs/cgroup/memory/memory.usage_in_bytes", 2 * kGiB);
  EXPECT_EQ(total_and_spare_gib(), std::pair(4L, 1L));
}

// Four loops share the first node's host.
Config two_hosts() {
  return {.nodes = {{.role = Role::kStorage, .address = {"127.0.0.1", 1}, .loops = 3},
                    {.role = Role::kStorage, .address = {"localhost", 2}},
                    {.role = Role::kEngine, .address = {"localhost", 3}},
                    {.role = Role::kStorage, .address = {"db.example.com", 1}}}};
}

StorageMemory on_idle_machine(const Config& config, int64_t total_gib, std::optional<uint64_t> chosen = {}) {
  return {
      config, config.nodes[0], {static_cast<uint64_t>(total_gib * kGiB), total_gib * kGiB * 3 / 4}, chosen};
}

TEST(StorageMemory, TheLoopsOfAHostShareHalfOfIt) {
  const Config config = two_hosts();
  EXPECT_EQ(on_idle_machine(config, 2).options().log.recent_bytes, 64 * kMiB);
  EXPECT_EQ(on_idle_machine(config, 2).options().index.table_postings, 1 << 18);
  EXPECT_EQ(on_idle_machine(config, 8).options().log.recent_bytes, 256 * kMiB);
  EXPECT_FALSE(on_idle_machine(config, 8).may_borrow());
  EXPECT_EQ(on_idle_machine(config, 16).lent_bytes(), 512 * kMiB);
  EXPECT_EQ(on_idle_machine(config, 1024).options().log.recent_bytes, 256 * kMiB);
  EXPECT_EQ(on_idle_machine(config, 1024).lent_bytes(), 1792 * kMiB);
}

TEST(StorageMemory, AChoiceWins) {
  Config config = two_hosts();
  EXPECT_FALSE(on_idle_machine(config, 1024, kGiB).may_borrow());
  EXPECT_EQ(on_idle_machine(config, 1, kGiB).options().log.recent_bytes, 256 * kMiB);
  ASSERT_TRUE(assign_setting(config, "storage.recent=256MiB") && assign_setting(config, "storage.live=0"));
  EXPECT_NE(format_config(config).find("\nrecent = \"256MiB\""), std::string::npos);
  EXPECT_FALSE(on_idle_machine(config, 1024).may_borrow());
  EXPECT_EQ(on_idle_machine(config, 1).options().log.recent_bytes, 256 * kMiB);
  EXPECT_EQ(on_idle_machine(config, 1).options().pages.memory_bytes, 0);
  ASSERT_TRUE(assign_setting(config, "storage.recent=auto"));
  EXPECT_TRUE(on_idle_machine(config, 1024).may_borrow());
  EXPECT_FALSE(assign_setting(config, "storage.segment=auto"));
}

// Each counts on half of the machine, and together they write 1 GiB a second.
TEST(StorageMemory, ManyClustersNeverTakeTheWholeMachine) {
  constexpr int64_t kTotalBytes = 64 * kGiB;
  constexpr int64_t kLoops = 32;
  StorageMemory each = on_idle_machine(two_hosts(), 64);
  int64_t borrowed_bytes = 0;
  int64_t most_bytes = 0;
  for (int second = 0; second < 600; ++second) {
    borrowed_bytes =
        std::min<int64_t>(borrowed_bytes + kGiB / kLoops, static_cast<int64_t>(each.lent_bytes()));
    const int64_t used_bytes = kLoops * (kGiB + borrowed_bytes);
    most_bytes = std::max(most_bytes, used_bytes);
    each.follow({kTotalBytes, kTotalBytes * 3 / 4 - used_bytes});
  }
  EXPECT_GT(most_bytes, 47 * kGiB);
  EXPECT_LT(most_bytes, 54 * kGiB);
}

}  // namespace
}  // namespace metalog
