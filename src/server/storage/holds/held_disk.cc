#include "server/storage/holds/held_disk.h"

#include <algorithm>
#include <cerrno>

#include "common/actor/file_format.h"
#include "server/storage/index/upkeep/job.h"

namespace metalog::storage {
namespace {

using tag_index::start_job;

constexpr Bytes kPrefix = "held-";
// A tag's copies lie in a row, so one read mostly brings them all.
constexpr uint64_t kLeastLoadBytes = 16 * kKiB;
constexpr size_t kMaxLoading = 64;
constexpr size_t kCacheBytes = 16 * kMiB;
constexpr Duration kCrowdedLoadLifetime = 100ms;
constexpr Duration kMeasureInterval = 1s;
constexpr Duration kDiscardRetryDelay = 10s;
// No loop writes so many bytes in so short a time.
constexpr uint64_t kAmpleRoomBytes = 256 * kMiB;
constexpr Duration kRoomyLifetime = 20ms;

// Nothing if the bytes are lost. A file that is there and can't be opened may well be sound, so that fails.
using Loaded = Result<std::optional<std::string>>;

Loaded read_range(Disk& disk, uint64_t number, uint64_t position, uint64_t size_bytes) {
  const auto file = disk.open(held_file_name(number), {});
  if (!file && file.failure().error_number != ENOENT) return file.failure();
  std::string bytes(size_bytes, '\0');
  for (int attempt = 0; file && attempt < kReadAttempts; ++attempt) {
    if ((*file)->read(position, bytes)) return std::optional(std::move(bytes));
  }
  return std::optional<std::string>();
}

Status write_range(Disk& disk, const HeldFileInfo& info, Bytes bytes, uint64_t spare_bytes) {
  if (const auto free = disk.free_bytes(); free && *free < bytes.size() + spare_bytes)
    return Failure{"the disk has no room", ENOSPC};
  const bool first = info.size_bytes == 0;
  const auto file = disk.open(held_file_name(info.number), {.create = first});
  if (!file) return file.failure();
  if (Status status = (*file)->write(info.size_bytes, bytes); !status) {
    // The kernel reads the last block before it adds to it.
    const uint64_t shared_bytes = info.size_bytes % kBlockBytes;
    const Loaded last = read_range(disk, info.number, info.size_bytes - shared_bytes, shared_bytes);
    return shared_bytes > 0 && last && !*last ? Failure{"its last block is unreadable", EBADMSG} : status;
  }
  // An earlier boot may have written further, and no purge would find that.
  if (Status status = (*file)->resize(info.size_bytes + bytes.size()); !status) return status;
  if (Status status = (*file)->sync(); !status) return status;
  return first ? disk.sync_folder() : Status();
}

}  // namespace

std::string held_file_name(uint64_t number) { return text(kPrefix, number); }

HeldDisk::HeldDisk(Env& env, uint64_t capacity_bytes, std::shared_ptr<std::atomic<uint64_t>> owed_on_disk)
    : env_(env), capacity_bytes_(capacity_bytes), owed_on_disk_(std::move(owed_on_disk)) {
  // Without a list, a purge would miss the unused files.
  const auto names = env.disk().list();
  if (!names) {
    env.reboot(text("can't list the held files: ", names.failure().message));
    return;
  }
  for (const std::string& name : *names) {
    const std::optional<uint64_t> number = number_of_file(name, kPrefix);
    if (!number) continue;
    files_[*number];
    add_orphan(*number);
  }
}

void HeldDisk::track(const std::shared_ptr<const HeldFileState>& file) {
  files_[file->number] = file;
  orphans_.erase(file->number);
}

Lookup HeldDisk::read(const HeldFileInfo& file, Location location, Bytes& bytes) {
  const uint64_t end = location.position + location.size_bytes;
  CHECK(end <= file.size_bytes);
  if (const auto later = loads_.upper_bound({file.number, location.position, UINT64_MAX});
      later != loads_.begin()) {
    auto& [range, load] = *std::prev(later);
    const auto [number, position, size_bytes] = range;
    if (number == file.number && end <= position + size_bytes) {
      if (load.state != Lookup::kDamaged) load.used_at = env_.now;
      if (load.state == Lookup::kReady)
        bytes = Bytes(load.bytes).substr(location.position - position, location.size_bytes);
      return load.state;
    }
  }
  const uint64_t load_end = std::clamp(location.position + kLeastLoadBytes, end, file.size_bytes);
  if (reads_.size() < kMaxLoading) start_load({file.number, location.position, load_end - location.position});
  return Lookup::kWait;
}

void HeldDisk::start_load(const Range& range) {
  CHECK(loads_.try_emplace(range).second);
  start_job(
      env_.disk(),
      [disk = &env_.disk(), range] {
        return std::optional(std::apply(std::bind_front(read_range, std::ref(*disk)), range));
      },
      [this, range, id = reads_.begin()](std::optional<Loaded> loaded) {
        // All replicas may run out of descriptors at once, and would take their files for damaged.
        if (!*loaded) return env_.reboot(text("can't open held records: ", loaded->failure().message));
        std::optional<std::string>& bytes = **loaded;
        Load& load = loads_.at(range);
        load.state = bytes ? Lookup::kReady : Lookup::kDamaged;
        load.used_at = env_.now;
        if (bytes) load.bytes = std::move(*bytes);
        loaded_bytes_ += load.bytes.size();
        reads_.end(id);
        ++loads_finished_;
      });
}

HeldDisk::Outcome HeldDisk::start_pause() {
  auto outcome = std::make_shared<std::optional<Status>>();
  env_.disk().start_job([] {},
                        [this, outcome] {
                          outcome->emplace();
                          ++loads_finished_;
                        });
  return outcome;
}

HeldDisk::Outcome HeldDisk::start_write(const std::shared_ptr<const HeldFileInfo>& file,
                                        std::shared_ptr<const std::string> bytes, uint64_t spare_bytes) {
  auto outcome = std::make_shared<std::optional<Status>>();
  const size_t size_bytes = bytes->size();
  start_job(
      env_.disk(),
      [disk = &env_.disk(), info = *file, bytes = std::move(bytes), spare_bytes] {
        return write_range(*disk, info, *bytes, spare_bytes);
      },
      // Holding `file` keeps it from being removed, and then made again by this write.
      [this, outcome, file, size_bytes](const Status& status) {
        *outcome = status;
        written_bytes_ += status ? size_bytes : 0;
        measure_at_ = {};
      });
  return outcome;
}

// A block that also has bytes which are in use is never written to.
bool HeldDisk::discard_front(const std::shared_ptr<HeldFileState>& file) {
  const uint64_t end = file->begin_bytes / kBlockBytes * kBlockBytes;
  if (file->discarded_bytes == end) return true;
  if (env_.now < file->discard_at) return false;
  file->discard_at = kNever;
  start_job(
      env_.disk(),
      [disk = &env_.disk(), number = file->number, end] {
        const auto opened = disk->open(held_file_name(number), {});
        const Status status = opened ? (*opened)->discard_below(end) : opened.failure();
        return status ? (*opened)->sync() : status;
      },
      [this, file, end](const Status& status) {
        file->discard_at = status ? env_.now : env_.now + kDiscardRetryDelay;
        if (!status) return env_.log(Severity::kWarning, status.failure().message);
        file->discarded_bytes = end;
        measure_at_ = {};
      });
  return false;
}

bool HeldDisk::has_unused() const {
  return std::ranges::any_of(files_, [this](const auto& file) { return is_unused(file.first); });
}

void HeldDisk::remove_unused(std::span<const uint64_t> checkpointed) {
  std::erase_if(files_, [&](const auto& file) {
    if (!is_unused(file.first) || std::ranges::count(checkpointed, file.first) > 0) return false;
    start_removal(file.first);
    return true;
  });
}

void HeldDisk::start_removal(uint64_t number) {
  removing_.insert(number);
  start_job(
      env_.disk(), [disk = &env_.disk(), number] { return disk->remove(held_file_name(number)); },
      [this, number](const Status& status) {
        measure_at_ = {};
        removing_.erase(number);
        if (status || status.failure().error_number == ENOENT) {
          stale_.erase(number);
        } else {
          files_.try_emplace(number);  // It is tried again after the next checkpoint.
        }
      });
}

void HeldDisk::mark_all_stale(std::optional<std::vector<TagKey>> erased_tags) {
  erased_tags_ = std::move(erased_tags);
  stale_ = removing_;
  for (const auto& [number, file] : files_) stale_.insert(number);
}

uint64_t HeldDisk::sum(uint64_t HeldFileState::*field) const {
  uint64_t total = 0;
  for (const auto& [number, tracked] : files_) {
    if (const auto file = tracked.lock()) total += (*file).*field;
  }
  return total;
}

uint64_t HeldDisk::live_bytes() const { return sum(&HeldFileState::live_bytes); }

void HeldDisk::revise_estimate(const HeldCost& old, const HeldCost& fresh) {
  cost_.uncopied_bytes += fresh.uncopied_bytes - old.uncopied_bytes;
  cost_.owed_bytes += fresh.owed_bytes - old.owed_bytes;
  if (owed_on_disk_) *owed_on_disk_ += fresh.owed_bytes - old.owed_bytes;
}

// Every new hold asks this, and the sums visit every shard's file. So a clear "no" is kept for a moment.
bool HeldDisk::is_crowded(uint64_t log_bytes) const {
  if (env_.now < roomy_until_) return false;
  const uint64_t room = freeable_bytes() + log_bytes + used_bytes();
  const uint64_t held_bytes = live_bytes() + cost_.uncopied_bytes;
  const auto exceeds_half = [&](uint64_t size_bytes) {
    return size_bytes + all_owed_bytes() > room / 2 ||
           (capacity_bytes_ != 0 && size_bytes + cost_.owed_bytes > capacity_bytes_ / 2);
  };
  if (free_bytes_ != kUnmeasured && !exceeds_half(held_bytes + kAmpleRoomBytes))
    roomy_until_ = env_.now + kRoomyLifetime;
  return exceeds_half(held_bytes);
}

void HeldDisk::drop_loads() {
  const Duration lifetime = loaded_bytes_ > kCacheBytes ? kCrowdedLoadLifetime : kLoadLifetime;
  std::erase_if(loads_, [&](const auto& item) {
    const Load& load = item.second;
    if (load.state == Lookup::kWait || env_.now < load.used_at + lifetime) return false;
    loaded_bytes_ -= load.bytes.size();
    return true;
  });
  drop_at_ = env_.now + kCrowdedLoadLifetime;
}

Time HeldDisk::measure() {
  if (env_.now < measure_at_) return measure_at_;
  start_job(
      env_.disk(), [disk = &env_.disk()] { return std::optional(disk->free_bytes()); },
      [this](const std::optional<Result<uint64_t>>& free) {
        if (*free) free_bytes_ = std::min(**free, kUnmeasured);
      });
  return measure_at_ = env_.now + kMeasureInterval;
}

Time HeldDisk::poll() {
  if (!loads_.empty() && env_.now >= drop_at_) drop_loads();
  return std::min(loads_.empty() ? kNever : drop_at_,
                  files_.empty() && cost_.uncopied_bytes == 0 ? kNever : measure());
}

void HeldDisk::describe(Health& health) const {
  health.gauge("storage_held_bytes", "Held records that trims have passed.", live_bytes());
  health.gauge("storage_held_file_bytes", "Size of the files with those, and with released ones.",
               used_bytes());
  health.counter("storage_held_written_bytes_total", "Bytes written to those files.", written_bytes_);
  health.counter("storage_held_spilled_bytes_total",
                 "Bytes that were sorted in scratch files on their way there.", spilled_bytes_);
}

}  // namespace metalog::storage
