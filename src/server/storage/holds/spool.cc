#include "server/storage/holds/spool.h"

#include "common/base/hash.h"
#include "server/storage/index/upkeep/job.h"

namespace metalog::storage {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr size_t kLeastWriteBytes = 256 * kKiB;

uint64_t checksum(Bytes bytes, uint64_t number, uint64_t position) {
  return hash64(bytes, number + position);
}

}  // namespace

Spool::~Spool() {
  if (file_) context_.request_checkpoint();  // Unused files go after one.
}

void Spool::take_number() {
  if (file_) return;
  file_ = std::make_shared<HeldFileState>(HeldFileState{{.number = context_.env.random.next() | 1}});
  context_.held_disk.track(file_);
}

// A purge that begins later finds the file by itself.
void Spool::expect_records() {
  take_number();
  if (context_.log.is_sweeping()) context_.held_disk.mark_stale(file_->number);
}

void Spool::start(Job job, bool creates, std::function<bool(Disk&, File&, Job&)> work) {
  job_ = std::make_shared<Job>(std::move(job));
  tag_index::start_job(
      context_.env.disk(),
      [disk = &context_.env.disk(), number = file_->number, job = job_, creates, work = std::move(work)] {
        const auto file = disk->open(held_file_name(number), {.create = creates});
        return file && work(*disk, **file, *job);
      },
      // Holding the file keeps it from being removed, and then made again by this job.
      [job = job_, file = file_](bool worked) { job->state = worked ? Lookup::kReady : Lookup::kDamaged; });
}

Lookup Spool::spill(uint64_t spare_bytes) {
  const Lookup last = job_ ? job_->state : Lookup::kReady;
  if (last == Lookup::kDamaged) return last;
  if (tail_bytes_ < memory_bytes_ || is_loading_) return Lookup::kReady;
  if (last == Lookup::kWait) return last;
  take_number();
  const uint64_t begin = file_->size_bytes;
  Job job;
  for (auto& [number, bin] : bins_) {
    if (bin.tail.empty()) continue;
    bin.written.push_back({file_->size_bytes, bin.tail.size()});
    file_->size_bytes += bin.tail.size() + kChecksumBytes;
    job.bins.push_back({{}, std::exchange(bin.tail, {})});
  }
  tail_bytes_ = 0;
  context_.held_disk.count_spilled(file_->size_bytes - begin);
  const uint64_t needed_bytes = file_->size_bytes - begin + spare_bytes;
  start(std::move(job), begin == 0, [=, number = file_->number](Disk& disk, File& file, Job& started) {
    const Result<uint64_t> free = disk.free_bytes();
    return free && *free >= needed_bytes && write(file, number, begin, std::move(started.bins));
  });
  return Lookup::kReady;
}

bool Spool::write(File& file, uint64_t number, uint64_t position, std::vector<Bin> bins) {
  std::string bytes;
  for (const Bin& bin : bins) {
    const uint64_t sum = checksum(bin.tail, number, position + bytes.size());
    bytes.append(bin.tail).append(encoded(sum));
    if (bytes.size() < kLeastWriteBytes && &bin != &bins.back()) continue;
    if (!file.write(position, bytes)) return false;
    position += bytes.size();
    bytes.clear();
  }
  return true;
}

Lookup Spool::take(uint64_t first, uint64_t end, std::string& bytes) {
  if (job_ && job_->state != Lookup::kReady) return job_->state;
  if (std::exchange(is_loading_, false)) {
    bytes = std::move(std::exchange(job_, nullptr)->loaded);
    return Lookup::kReady;
  }
  Job job;
  for (auto bin = bins_.lower_bound(first); bin != bins_.end() && bin->first < end; bin = bins_.erase(bin)) {
    tail_bytes_ -= bin->second.tail.size();
    is_loading_ |= !bin->second.written.empty();
    job.bins.push_back(std::move(bin->second));
  }
  if (!is_loading_) {
    bytes.clear();
    for (Bin& bin : job.bins) bytes.empty() ? bytes = std::move(bin.tail) : bytes += bin.tail;
    return Lookup::kReady;
  }
  start(std::move(job), false, [number = file_->number](Disk& /*disk*/, File& file, Job& started) {
    return load(file, number, std::exchange(started.bins, {}), started.loaded);
  });
  return Lookup::kWait;
}

bool Spool::load(File& file, uint64_t number, const std::vector<Bin>& bins, std::string& bytes) {
  size_t all_bytes = kChecksumBytes;
  for (const Bin& bin : bins) {
    for (const Extent& extent : bin.written) all_bytes += extent.size_bytes;
    all_bytes += bin.tail.size();
  }
  bytes.resize(all_bytes);
  char* at = bytes.data();
  for (const Bin& bin : bins) {
    for (const auto [position, size_bytes] : bin.written) {
      if (!file.read(position, {at, size_bytes + kChecksumBytes}) ||
          metalog::load<uint64_t>(at + size_bytes) != checksum({at, size_bytes}, number, position))
        return false;
      at += size_bytes;
    }
    at += bin.tail.copy(at, bin.tail.size());
  }
  bytes.resize(all_bytes - kChecksumBytes);
  return true;
}

}  // namespace metalog::storage
