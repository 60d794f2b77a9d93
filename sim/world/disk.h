// The simulated Disk. It outlives its host's boots. Blocking calls take no simulated time.
#pragma once

#include <map>
#include <optional>

#include "common/actor/disk.h"
#include "sim/world/folder.h"
#include "sim/world/scheduler.h"

namespace metalog::sim {

// Reads that fail with EIO, though the bytes are sound. By default, all of them.
struct Unreadable {
  std::string name;    // Of the files whose names began with this when they were opened,
  uint64_t begin = 0;  // those that touch these bytes.
  uint64_t end = UINT64_MAX;
  size_t after = 0;                    // So many of them still succeed,
  size_t times = SIZE_MAX;             // and then so many fail. Both count down.
  bool ends_when_overwritten = false;  // As a bad sector does.
};

// May be changed at any time.
struct DiskOptions {
  // For each job, and each read or write that doesn't block.
  Duration min_latency = 50us;
  Duration max_latency = 400us;
  Duration cost{};          // The disk is busy for so long with each, one at a time.
  double stall_chance = 0;  // Of up to `max_stall` more.
  Duration max_stall = 50ms;
  uint64_t capacity_bytes = uint64_t{1} << 40;  // A file takes up its whole size.
  bool copies_on_write = false;                 // Then a disk with no room refuses to overwrite too.
  size_t failing_syncs = 0;                     // So many of the next syncs and durable writes fail with EIO.
  size_t failing_reads = 0;
  std::optional<Unreadable> unreadable;
  std::string hung_file;  // A read of this file that doesn't block never ends.
  size_t most_files = SIZE_MAX;
  std::string unopenable;  // Opening a file whose name begins with this fails for want of a descriptor.
};

struct DiskCounts {
  uint64_t reads = 0;
  uint64_t read_bytes = 0;
  uint64_t failed_reads = 0;
  uint64_t writes = 0;
  uint64_t written_bytes = 0;
  uint64_t syncs = 0;  // With durable writes.
};

class SimDisk final : public Disk {
 public:
  // What the disk needs from its host.
  struct Owner {
    virtual ~Owner() = default;
    virtual void post(std::function<void()> callback) = 0;  // Runs it in a later turn.
    virtual void fuse_blew() = 0;
  };

  SimDisk(Scheduler& scheduler, Owner& owner, uint64_t seed)
      : scheduler_(scheduler), owner_(owner), random_(seed) {}

  Result<std::shared_ptr<File>> open(const std::string& name, OpenMode mode) override;
  Result<std::vector<std::string>> list() override;
  Status rename(const std::string& from, const std::string& to) override;
  Status exchange(const std::string& from, const std::string& to) override;
  Status remove(const std::string& name) override;
  Status sync_folder() override;
  Result<uint64_t> free_bytes() override;
  void start_job(std::function<void()> job, std::function<void()> done) override;

  // Faults. Wipe or restore a disk only while its host is down.
  void wipe() { folder_ = {}; }
  Folder backup() const { return folder_.copy(); }
  void restore(const Folder& backup) { folder_ = backup.copy(); }
  AsideFile set_aside(const std::string& name);
  // Unless another file has that name by now.
  void put_back(const AsideFile& file);
  void flip_bit(const std::string& name, uint64_t offset, unsigned bit = 0);
  // As Folder::flip_random_bit.
  std::optional<Flip> flip_random_bit(const std::string& name_part = "");

  const Folder& folder() const { return folder_; }
  const DiskCounts& counts() const { return counts_; }
  bool idle() const { return in_flight_.empty(); }

  // For the host. After so many more changes to the disk, every call fails until the next boot.
  void set_fuse(std::optional<size_t> changes) { fuse_ = changes; }
  void finish_work();
  // Ends a boot: some of the writes in flight land, unsynced, and open files stop working.
  void abandon_work();
  void lose_power() { folder_.lose_power(random_); }

  DiskOptions options;

 private:
  class OpenFile;

  struct Work {
    std::function<void()> finish;
    std::function<void()> abandon;
  };

  void start(Work work);
  void finish(uint64_t id);
  Status admit_read(const std::string& name, uint64_t offset, size_t size_bytes);
  Status admit_change();
  Status admit_growth(const Inode& inode, uint64_t size_bytes);
  Status admit_sync();
  uint64_t room_bytes() const;

  Scheduler& scheduler_;
  Owner& owner_;
  Random random_;
  Folder folder_;
  DiskCounts counts_;
  std::map<uint64_t, Work> in_flight_;
  Time busy_until_{};
  uint64_t started_ = 0;
  uint64_t boot_ = 0;
  std::optional<size_t> fuse_;
  bool dead_ = false;
};

}  // namespace metalog::sim
