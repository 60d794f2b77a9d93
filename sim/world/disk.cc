#include "sim/world/disk.h"

#include <cerrno>

#include "common/base/text.h"

namespace metalog::sim {
namespace {

Failure io_error() { return {"input/output error", EIO}; }
Failure no_space() { return {"no space left on device", ENOSPC}; }
Failure missing(const std::string& name) { return {text(name, ": no such file"), ENOENT}; }

// Takes one from a count of faults to come, if any is left.
bool take_fault(size_t& faults) {
  if (faults == 0) return false;
  --faults;
  return true;
}

}  // namespace

class SimDisk::OpenFile final : public File {
 public:
  OpenFile(SimDisk& disk, std::string name, std::shared_ptr<Inode> inode, bool direct)
      : disk_(disk), name_(std::move(name)), inode_(std::move(inode)), boot_(disk.boot_), direct_(direct) {}

  Status read(uint64_t offset, std::span<char> into) override {
    check_alignment(offset, into.data(), into.size());
    if (!usable()) return io_error();
    if (Status status = disk_.admit_read(name_, offset, into.size()); !status) return status;
    if (offset > inode_->size() || into.size() > inode_->size() - offset) {
      return Failure{"the file ends too soon", ENODATA};
    }
    ++disk_.counts_.reads;
    disk_.counts_.read_bytes += into.size();
    inode_->read(offset, into);
    return {};
  }

  Status write(uint64_t offset, Bytes bytes) override {
    check_alignment(offset, bytes.data(), bytes.size());
    std::optional<Unreadable>& fault = disk_.options.unreadable;
    if (!fault || !fault->ends_when_overwritten || !name_.starts_with(fault->name))
      return store(offset, bytes);
    // The kernel reads a block before it changes a part of it.
    for (const uint64_t edge : {offset, offset + bytes.size()}) {
      const uint64_t block = edge / kBlockBytes * kBlockBytes;
      if (edge == block || block >= inode_->size()) continue;
      if (Status status = disk_.admit_read(name_, block, kBlockBytes); !status) return status;
    }
    if (offset <= fault->begin && offset + bytes.size() >= fault->end) fault.reset();
    return store(offset, bytes);
  }

  Status sync() override {
    Status status = admit_sync();
    if (status) inode_->sync();
    return status;
  }

  Status resize(uint64_t size_bytes) override {
    if (!usable()) return io_error();
    Status status = disk_.admit_growth(*inode_, size_bytes);
    if (status) inode_->resize(size_bytes);
    return status;
  }

  // As on XFS, a full disk refuses even what the file has.
  Status allocate(uint64_t size_bytes) override {
    return usable() && disk_.room_bytes() == 0 ? no_space() : resize(std::max(size_bytes, inode_->size()));
  }

  Status discard_below(uint64_t offset) override {
    CHECK(offset > 0 && offset % kBlockBytes == 0);
    Status status = usable() ? disk_.admit_change() : io_error();
    if (status) inode_->discard_below(offset);
    return status;
  }

  Result<uint64_t> size() override { return inode_->size(); }

  void start_read(uint64_t offset, std::span<char> into, Callback done) override {
    check_alignment(offset, into.data(), into.size());
    if (name_ == disk_.options.hung_file) return;
    disk_.start(
        {[=, this, done = std::move(done)]() mutable { report(std::move(done), read(offset, into)); }});
  }

  void start_durable_write(uint64_t offset, Bytes bytes, Callback done) override {
    check_alignment(offset, bytes.data(), bytes.size());
    // A real disk may take the bytes at any time while the write is in flight.
    const auto early = std::make_shared<std::string>(bytes);
    disk_.start({.finish =
                     [=, this, done = std::move(done)]() mutable {
                       report(std::move(done),
                              store_durably(offset, disk_.random_.chance(0.5) ? bytes : *early));
                     },
                 .abandon = [=, inode = inode_] { inode->write(offset, *early); }});
  }

 private:
  bool usable() const { return boot_ == disk_.boot_ && !disk_.dead_; }

  void check_alignment(uint64_t offset, const char* memory, size_t size) const {
    CHECK(!direct_ || (offset | reinterpret_cast<uintptr_t>(memory) | size) % kBlockBytes == 0);
  }

  void report(Callback done, Status status) {
    disk_.owner_.post([done = std::move(done), status = std::move(status)] { done(status); });
  }

  Status store(uint64_t offset, Bytes bytes) {
    if (!usable()) return io_error();
    if (disk_.options.copies_on_write && disk_.room_bytes() == 0) return no_space();
    Status status = disk_.admit_growth(*inode_, offset + bytes.size());
    if (!status) {
      // A write that fills the disk leaves the part that fitted.
      const uint64_t end = (inode_->size() + disk_.room_bytes()) / kBlockBytes * kBlockBytes;
      if (!usable() || end <= offset) return status;
      bytes = bytes.substr(0, end - offset);
    }
    ++disk_.counts_.writes;
    disk_.counts_.written_bytes += bytes.size();
    inode_->write(offset, bytes);
    return status;
  }

  Status store_durably(uint64_t offset, Bytes bytes) {
    if (Status status = store(offset, bytes); !status) return status;
    Status status = admit_sync();
    if (status) inode_->sync_range(offset, bytes.size());
    return status;
  }

  Status admit_sync() {
    if (!usable()) return io_error();
    Status status = disk_.admit_sync();
    if (!status && usable()) {
      inode_->fail_sync(disk_.random_);
      if (direct_) inode_->drop_cache();
    }
    return status;
  }

  SimDisk& disk_;
  std::string name_;
  std::shared_ptr<Inode> inode_;
  uint64_t boot_;
  bool direct_;
};

Result<std::shared_ptr<File>> SimDisk::open(const std::string& name, OpenMode mode) {
  if (!options.unopenable.empty() && name.starts_with(options.unopenable))
    return Failure{"too many open files", EMFILE};
  std::shared_ptr<Inode> inode = folder_.find(name);
  if (!inode) {
    if (!mode.create) return missing(name);
    if (Status status = admit_change(); !status) return status.failure();
    if (folder_.files().size() >= options.most_files) return Failure{"no inode is left", ENOSPC};
    inode = folder_.create(name);
  }
  return std::shared_ptr<File>(std::make_shared<OpenFile>(*this, name, std::move(inode), mode.direct));
}

Result<std::vector<std::string>> SimDisk::list() {
  std::vector<std::string> names;
  for (const auto& [name, inode] : folder_.files()) names.push_back(name);
  return names;
}

Status SimDisk::rename(const std::string& from, const std::string& to) {
  if (!folder_.find(from)) return missing(from);
  Status status = admit_change();
  if (status) folder_.rename(from, to);
  return status;
}

Status SimDisk::exchange(const std::string& from, const std::string& to) {
  if (!folder_.find(from) || !folder_.find(to)) return rename(from, to);
  Status status = admit_change();
  if (status) folder_.exchange(from, to);
  return status;
}

Status SimDisk::remove(const std::string& name) {
  if (!folder_.find(name)) return missing(name);
  Status status = admit_change();
  if (status) folder_.remove(name);
  return status;
}

Status SimDisk::sync_folder() {
  Status status = admit_sync();
  if (status) folder_.sync();
  return status;
}

Result<uint64_t> SimDisk::free_bytes() { return room_bytes(); }

void SimDisk::start_job(std::function<void()> job, std::function<void()> done) {
  start({[this, job = std::move(job), done = std::move(done)]() mutable {
    job();
    // Time passes between a job's last effect and the loop's hearing of it.
    start({[this, job = std::move(job), done = std::move(done)]() mutable {
      owner_.post([job = std::move(job), done = std::move(done)] { done(); });
    }});
  }});
}

AsideFile SimDisk::set_aside(const std::string& name) {
  AsideFile file{name, folder_.find(name)};
  CHECK(file.inode != nullptr);
  folder_.remove(name);
  folder_.sync();
  return file;
}

void SimDisk::put_back(const AsideFile& file) {
  if (folder_.find(file.name) == nullptr) folder_.create(file.name, file.inode);
  folder_.sync();
}

void SimDisk::flip_bit(const std::string& name, uint64_t offset, unsigned bit) {
  const std::shared_ptr<Inode> inode = folder_.find(name);
  CHECK(inode && offset < inode->size());
  inode->flip_bit(offset, bit);
}

std::optional<Flip> SimDisk::flip_random_bit(const std::string& name_part) {
  return folder_.flip_random_bit(random_, name_part);
}

void SimDisk::finish_work() {
  while (!in_flight_.empty()) finish(in_flight_.begin()->first);
}

void SimDisk::abandon_work() {
  ++boot_;
  for (const auto& [id, work] : std::exchange(in_flight_, {})) {
    if (work.abandon && random_.chance(0.7)) work.abandon();
  }
  fuse_.reset();
  dead_ = false;
}

void SimDisk::start(Work work) {
  Duration latency = random_.between(options.min_latency, options.max_latency);
  if (random_.chance(options.stall_chance)) latency += random_.between(0ms, options.max_stall);
  busy_until_ = std::max(busy_until_, scheduler_.now()) + options.cost;
  latency += busy_until_ - scheduler_.now();
  in_flight_[++started_] = std::move(work);
  scheduler_.after(latency, [this, id = started_] { finish(id); });
}

void SimDisk::finish(uint64_t id) {
  if (auto node = in_flight_.extract(id)) node.mapped().finish();
}

Status SimDisk::admit_read(const std::string& name, uint64_t offset, size_t size_bytes) {
  std::optional<Unreadable>& fault = options.unreadable;
  const bool is_hit = fault && name.starts_with(fault->name) && offset < fault->end &&
                      offset + size_bytes > fault->begin && !take_fault(fault->after) &&
                      take_fault(fault->times);
  if (!is_hit && !take_fault(options.failing_reads)) return {};
  ++counts_.failed_reads;
  return Failure{text("can't read ", name, ": input/output error"), EIO, name};
}

Status SimDisk::admit_change() {
  if (!dead_ && fuse_ && !take_fault(*fuse_)) {
    dead_ = true;
    owner_.fuse_blew();
  }
  return dead_ ? Status(io_error()) : Status();
}

Status SimDisk::admit_growth(const Inode& inode, uint64_t size_bytes) {
  if (Status status = admit_change(); !status) return status;
  if (size_bytes <= inode.size() || size_bytes - inode.size() <= room_bytes()) return {};
  return no_space();
}

Status SimDisk::admit_sync() {
  if (Status status = admit_change(); !status) return status;
  ++counts_.syncs;
  return take_fault(options.failing_syncs) ? Status(io_error()) : Status();
}

uint64_t SimDisk::room_bytes() const {
  return options.capacity_bytes - std::min(options.capacity_bytes, folder_.used_bytes());
}

}  // namespace metalog::sim
