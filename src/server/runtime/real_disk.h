// The Disk of a real folder. Without an event loop, use it like this:
//   auto disk = RealDisk::in_folder(path);
//   file->start_read(...);
//   while ((*disk)->queue().in_flight() > 0) (*disk)->queue().wait();
#pragma once

#include "common/actor/disk.h"
#include "server/runtime/disk_queue.h"

namespace metalog {

class RealDisk final : public Disk {
 public:
  // Makes the folder if it is missing, and keeps others out of it for as long as the disk lives.
  static Result<std::unique_ptr<RealDisk>> in_folder(const std::string& path,
                                                     DiskBackend backend = DiskBackend::kUring);
  // For a folder that may be read-only, or shared with other readers. Writes to its files fail.
  static Result<std::unique_ptr<RealDisk>> for_reading(const std::string& path);
  RealDisk(std::string path, Fd folder, DiskBackend backend, bool writable = true,
           size_t job_threads = DiskQueue::kJobThreads)
      : path_(std::move(path)),
        folder_(std::move(folder)),
        writable_(writable),
        queue_(backend, job_threads) {}

  DiskQueue& queue() { return queue_; }

  Result<std::shared_ptr<File>> open(const std::string& name, OpenMode mode) override;
  Result<std::vector<std::string>> list() override;
  Status rename(const std::string& from, const std::string& to) override;
  Status exchange(const std::string& from, const std::string& to) override;
  Status remove(const std::string& name) override;
  Status sync_folder() override;
  Result<uint64_t> free_bytes() override;
  void start_job(std::function<void()> job, std::function<void()> done) override;

 private:
  std::string path_of(const std::string& name) const { return path_ + "/" + name; }

  const std::string path_;
  const Fd folder_;
  const bool writable_;
  DiskQueue queue_;
};

}  // namespace metalog
