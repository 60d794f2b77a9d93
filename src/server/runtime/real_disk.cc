#include "server/runtime/real_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <deque>

namespace metalog {
namespace {

// Through the page cache, the kernel reports a failed write-back once for each open file, to whichever sync
// asks first. Of two writes in flight the lost one could succeed, so they take turns.
class WriteLine : public std::enable_shared_from_this<WriteLine> {
 public:
  explicit WriteLine(DiskQueue& queue) : queue_(queue) {}

  // The write in flight keeps the line alive, so one that is abandoned takes the others with it.
  void add(const Transfer& transfer, File::Callback done) {
    waiting_.emplace_back(transfer, std::move(done));
    if (waiting_.size() == 1) start_first();
  }

 private:
  void start_first() {
    queue_.start_transfer(waiting_.front().first, [line = shared_from_this()](const Status& status) {
      const File::Callback done = std::move(line->waiting_.front().second);
      line->waiting_.pop_front();
      if (!line->waiting_.empty()) line->start_first();
      done(status);
    });
  }

  DiskQueue& queue_;
  std::deque<std::pair<Transfer, File::Callback>> waiting_;
};

class RealFile final : public File {
 public:
  RealFile(std::string path, Fd fd, DiskQueue& queue)
      : path_(std::move(path)),
        fd_(std::move(fd)),
        is_direct_((fcntl(fd_.get(), F_GETFL) & O_DIRECT) != 0),
        queue_(queue) {}

  Status read(uint64_t offset, std::span<char> into) override { return run(reading(offset, into)); }
  Status write(uint64_t offset, Bytes bytes) override {
    return run(writing(Transfer::Kind::kWrite, offset, bytes));
  }

  Status sync() override {
    if (fdatasync(fd_.get()) != 0) return system_failure("can't sync " + path_);
    return {};
  }

  Status resize(uint64_t size_bytes) override {
    if (ftruncate(fd_.get(), static_cast<off_t>(size_bytes)) != 0) {
      return system_failure("can't resize " + path_);
    }
    return {};
  }

  Status allocate(uint64_t size_bytes) override {
    errno = posix_fallocate(fd_.get(), 0, static_cast<off_t>(size_bytes));
    if (errno != 0) return system_failure("can't allocate room for " + path_);
    return {};
  }

  Status discard_below(uint64_t offset) override {
    if (fallocate(fd_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(offset)) != 0)
      return system_failure("can't free the front of " + path_);
    return {};
  }

  Result<uint64_t> size() override {
    struct stat facts {};
    if (fstat(fd_.get(), &facts) != 0) return system_failure("can't find the size of " + path_);
    return static_cast<uint64_t>(facts.st_size);
  }

  void start_read(uint64_t offset, std::span<char> into, Callback done) override {
    queue_.start_transfer(reading(offset, into), std::move(done));
  }
  void start_durable_write(uint64_t offset, Bytes bytes, Callback done) override {
    const Transfer transfer = writing(Transfer::Kind::kDurableWrite, offset, bytes);
    if (is_direct_) return queue_.start_transfer(transfer, std::move(done));
    std::shared_ptr<WriteLine> line = line_.lock();
    if (!line) line_ = line = std::make_shared<WriteLine>(queue_);
    line->add(transfer, std::move(done));
  }

 private:
  Transfer reading(uint64_t offset, std::span<char> into) const {
    return {Transfer::Kind::kRead, fd_.get(), &path_, offset, into.data(), into.size()};
  }
  Transfer writing(Transfer::Kind kind, uint64_t offset, Bytes bytes) const {
    return {kind, fd_.get(), &path_, offset, const_cast<char*>(bytes.data()), bytes.size()};
  }
  static Status run(Transfer transfer) {
    transfer.run();
    return transfer.status();
  }

  const std::string path_;
  const Fd fd_;
  const bool is_direct_;
  DiskQueue& queue_;
  std::weak_ptr<WriteLine> line_;
};

}  // namespace

Result<std::unique_ptr<RealDisk>> RealDisk::in_folder(const std::string& path, DiskBackend backend) {
  if (const Status made = make_folders(path); !made) return made.failure();
  Result<Fd> folder = lock_folder(path, 0s);
  if (!folder) return folder.failure();
  return std::make_unique<RealDisk>(path, std::move(*folder), backend);
}

Result<std::unique_ptr<RealDisk>> RealDisk::for_reading(const std::string& path) {
  Fd folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) return system_failure("can't open the folder " + path);
  return std::make_unique<RealDisk>(path, std::move(folder), DiskBackend::kUring, false);
}

Result<std::shared_ptr<File>> RealDisk::open(const std::string& name, OpenMode mode) {
  const int flags = (writable_ ? O_RDWR : O_RDONLY) | O_CLOEXEC | (mode.create && writable_ ? O_CREAT : 0);
  Fd fd(openat(folder_.get(), name.c_str(), flags | (mode.direct ? O_DIRECT : 0), 0640));
  // Some file systems have no direct I/O. Through the page cache it is slower.
  if (!fd && errno == EINVAL) fd = Fd(openat(folder_.get(), name.c_str(), flags, 0640));
  if (!fd) return system_failure("can't open " + path_of(name));
  return std::shared_ptr<File>(std::make_shared<RealFile>(path_of(name), std::move(fd), queue_));
}

Result<std::vector<std::string>> RealDisk::list() {
  dirent** entries = nullptr;
  const int count = scandirat(folder_.get(), ".", &entries, nullptr, nullptr);
  if (count < 0) return system_failure("can't list " + path_);
  std::vector<std::string> names;
  for (dirent* entry : std::span(entries, count)) {
    const Bytes name = entry->d_name;
    if (entry->d_type != DT_DIR && name != "." && name != "..") names.emplace_back(name);
    std::free(entry);
  }
  std::free(entries);
  std::ranges::sort(names);
  return names;
}

Status RealDisk::rename(const std::string& from, const std::string& to) {
  if (renameat(folder_.get(), from.c_str(), folder_.get(), to.c_str()) != 0) {
    return system_failure("can't rename " + path_of(from));
  }
  return {};
}

// It fails if there is no `to`.
Status RealDisk::exchange(const std::string& from, const std::string& to) {
  if (renameat2(folder_.get(), from.c_str(), folder_.get(), to.c_str(), RENAME_EXCHANGE) == 0) return {};
  return rename(from, to);
}

Status RealDisk::remove(const std::string& name) {
  if (unlinkat(folder_.get(), name.c_str(), 0) != 0) return system_failure("can't remove " + path_of(name));
  return {};
}

Status RealDisk::sync_folder() {
  if (fsync(folder_.get()) != 0) return system_failure("can't sync " + path_);
  return {};
}

Result<uint64_t> RealDisk::free_bytes() {
  struct statvfs facts {};
  if (fstatvfs(folder_.get(), &facts) != 0) return system_failure("can't find the free space of " + path_);
  // Such as ramfs, and some FUSE file systems. A write that doesn't fit still fails with ENOSPC.
  constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 60;
  if (facts.f_blocks == 0) return kUnlimitedBytes;
  return uint64_t{facts.f_bavail} * facts.f_frsize;
}

void RealDisk::start_job(std::function<void()> job, std::function<void()> done) {
  queue_.start_job(std::move(job), std::move(done));
}

}  // namespace metalog
