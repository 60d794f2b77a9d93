#include "server/storage/log/space.h"

#include <algorithm>
#include <cerrno>

namespace metalog::wal {
namespace {

constexpr size_t kFirstSegmentBytes = kMiB;
constexpr size_t kMinSegmentBytes = 4 * kBlockBytes;
constexpr size_t kMaxSpares = 16;
constexpr size_t kFilesPerErrand = 4;
// A log that has begun no segment for this long gives its extra spares back.
constexpr Duration kSpareLife = 10s;
constexpr Duration kRateWindow = 20ms;
// Above this rate writes are large, so growing a file costs less than writing it twice.
constexpr uint64_t kPrepareBelowBytesPerSecond = 16 * kMiB;
// Small paced steps, which a sync can't get stuck behind.
constexpr size_t kPrepareStepBytes = 32 * kKiB;
constexpr Duration kPrepareGap = 1ms;

}  // namespace

DiskSpace::DiskSpace(Shared& shared, const Recovered& recovered)
    : shared_(shared),
      next_file_(recovered.next_file),
      returned_(recovered.unused_files.begin(), recovered.unused_files.end()),
      ramp_bytes_(std::max<uint64_t>(kFirstSegmentBytes, shared.catalog.size_bytes() / 64)),
      last_taken_(shared.env.now),
      window_began_(shared.env.now) {
  if (const auto free = shared.env.disk().free_bytes()) measured_free_bytes_ = *free;
}

uint64_t DiskSpace::free_bytes() const {
  return measured_free_bytes_ - std::min(measured_free_bytes_, appended_bytes_ - appended_when_measured_);
}

// For the index, for trims, and for what the disk's other users write between two measurements.
uint64_t DiskSpace::reserve_bytes() const {
  const uint64_t largest = shared_.options.segment_bytes;
  const uint64_t room = free_bytes() + shared_.catalog.size_bytes();
  const uint64_t usual =
      std::clamp(room / 8, std::min(2 * largest, 4 * kMiB), std::max(8 * largest, room / 64));
  return usual * shared_.options.reserve_percent / 100;
}

uint64_t DiskSpace::room_bytes() const {
  const uint64_t all = free_bytes() + cached_bytes_ + shared_.catalog.size_bytes();
  const uint64_t room = all - std::min(all, reserve_bytes() + kept_bytes_);
  return shared_.options.capacity_bytes == 0 ? room : std::min(room, shared_.options.capacity_bytes);
}

bool DiskSpace::is_tight() const {
  return shared_.env.now < exhausted_until_ || free_bytes() < 2 * reserve_bytes() + kept_bytes_;
}

bool DiskSpace::full(uint64_t unsynced_bytes) const {
  const uint64_t capacity = shared_.options.capacity_bytes;
  return (capacity != 0 && shared_.catalog.size_bytes() + unsynced_bytes >= capacity) ||
         shared_.env.now < exhausted_until_ || free_bytes() < reserve_bytes() + kept_bytes_ + unsynced_bytes;
}

void DiskSpace::on_no_space() {
  exhausted_until_ = shared_.env.now + 4 * kRetryDelay;
  next_measure_ = shared_.env.now;
}

// The open segment can't be freed, so it must be a small part of the room.
size_t DiskSpace::segment_bytes() const {
  uint64_t room = free_bytes() + shared_.catalog.size_bytes();
  if (shared_.options.capacity_bytes != 0) room = std::min(room, shared_.options.capacity_bytes);
  const size_t bytes = std::min({ramp_bytes_, shared_.options.segment_bytes, limit_bytes_, room / 16});
  return std::max(kMinSegmentBytes, bytes / kBlockBytes * kBlockBytes);
}

size_t DiskSpace::begin_segment() {
  const size_t bytes = segment_bytes();
  ramp_bytes_ = 2 * bytes;
  return bytes;
}

std::optional<Spare> DiskSpace::take() {
  if (spares_.empty()) return std::nullopt;
  const auto largest = std::ranges::max_element(spares_, {}, &Spare::size_bytes);
  Spare spare = std::move(*largest);
  spares_.erase(largest);
  last_taken_ = shared_.env.now;
  return spare;
}

void DiskSpace::add_spare(Spare spare) {
  spare.is_used && !recycling_ ? recycle(spare.id) : spares_.push_back(std::move(spare));
}

void DiskSpace::set_recycling(bool recycling) {
  recycling_ = recycling;
  for (Spare& spare : std::exchange(spares_, {})) add_spare(std::move(spare));
}

bool DiskSpace::has_used_files() const {
  CHECK(!recycling_);
  return !returned_.empty() || errand_running_ || (preparing_ && preparing_->is_used);
}

size_t DiskSpace::spares_wanted() const { return std::max<size_t>(1, shared_.options.prepared_segments); }

size_t DiskSpace::spares_allowed() const {
  const bool in_demand = shared_.env.now < last_taken_ + kSpareLife;
  return in_demand ? std::max(kMaxSpares, spares_wanted()) : spares_wanted();
}

Time DiskSpace::poll() {
  measure_rate();
  return std::min(start_errand(), prepare());
}

void DiskSpace::measure_rate() {
  const Duration elapsed = shared_.env.now - window_began_;
  if (elapsed < kRateWindow) return;
  bytes_per_second_ = std::exchange(window_bytes_, 0) * 1000 / (elapsed / 1ms);
  window_began_ = shared_.env.now;
}

Time DiskSpace::start_errand() {
  if (errand_running_) return kNever;
  const Time now = shared_.env.now;
  const bool lacks_spare = spares_.size() + (preparing_ ? 1 : 0) < spares_wanted();
  const Time due = lacks_spare ? std::min(next_create_, next_measure_) : next_measure_;
  const bool measure_is_stale = appended_bytes_ - appended_when_measured_ > reserve_bytes() / 4;
  if (now < due && returned_.empty() && !measure_is_stale) return due;

  auto errand = std::make_shared<Errand>();
  errand->largest_bytes = std::max(kMinSegmentBytes, std::min(limit_bytes_, shared_.options.segment_bytes));
  // On a tight disk only empty spares stay, so that released room shows as free.
  const bool tight = is_tight();
  for (size_t i = spares_.size(); i-- > 0 && errand->to_remove.size() < kFilesPerErrand;) {
    if (spares_.size() <= spares_allowed() && !(tight && spares_[i].size_bytes > 0)) continue;
    errand->to_remove.push_back(spares_[i].id);
    spares_.erase(spares_.begin() + static_cast<ptrdiff_t>(i));
  }
  for (size_t i = 0; i < kFilesPerErrand && !returned_.empty(); ++i) {
    const bool keep = recycling_ && !tight && !is_packed(returned_.front()) &&
                      spares_.size() + errand->to_open.size() < spares_allowed();
    (keep ? errand->to_open : errand->to_remove).push_back(returned_.front());
    returned_.pop_front();
  }
  if (lacks_spare && errand->to_open.empty() && now >= next_create_) {
    errand->to_create = uncreated_ ? *uncreated_ : new_file_id();
    uncreated_.reset();
  }

  errand_running_ = true;
  auto status = std::make_shared<Status>();
  Disk& disk = shared_.env.disk();
  disk.start_job([&disk, errand, status] { *status = run(disk, *errand); },
                 [this, errand, status, appended = appended_bytes_] { finish(*errand, *status, appended); });
  return kNever;
}

Status DiskSpace::run(Disk& disk, Errand& errand) {
  for (const FileId id : errand.to_remove) {
    Status status = disk.remove(file_name(id));
    if (!status && status.failure().error_number != ENOENT) return status;
  }
  const auto free = disk.free_bytes();
  if (!free) return free.failure();
  errand.free_bytes = *free;

  if (errand.to_create) errand.to_open.push_back(*errand.to_create);
  for (const FileId id : errand.to_open) {
    const bool create = id == errand.to_create;
    auto file = disk.open(file_name(id), {.create = create, .direct = true});
    if (!file && !create && file.failure().error_number == ENOENT) continue;
    if (!file) return file.failure();
    auto size = (*file)->size();
    if (!size) return size.failure();
    // A file from a time of larger segments would keep all its room for ever.
    if (*size / 2 > errand.largest_bytes) {
      *size = errand.largest_bytes;
      if (Status status = (*file)->resize(*size); !status) return status;
    }
    if (Status status = create ? disk.sync_folder() : Status(); !status) return status;
    errand.opened.push_back({id, *file, *size / kBlockBytes * kBlockBytes, !create});
  }
  return {};
}

void DiskSpace::finish(Errand& errand, const Status& status, uint64_t appended_before) {
  CHECK(errand_running_);
  errand_running_ = false;
  if (!status) {
    if (status.failure().error_number != ENOSPC) return shared_.fail(status.failure());
    on_no_space();
    next_create_ = shared_.env.now + kRetryDelay;
    if (errand.to_create) uncreated_ = errand.to_create;
    for (const FileId id : errand.to_open) {
      if (id != errand.to_create && std::ranges::count(errand.opened, id, &Spare::id) == 0) recycle(id);
    }
    for (const FileId id : errand.to_remove) recycle(id);
  }
  for (Spare& spare : errand.opened) add_spare(std::move(spare));
  measured_free_bytes_ = errand.free_bytes;
  appended_when_measured_ = appended_before;
  next_measure_ = shared_.env.now + (is_tight() || !errand.to_remove.empty() ? 2 * kRetryDelay : 1s);
}

// Writes zeros into a spare, a step at a time.
Time DiskSpace::prepare() {
  if (preparing_ || bytes_per_second_ > kPrepareBelowBytesPerSecond) return kNever;
  const size_t goal = segment_bytes();
  const auto is_ready = [&](const Spare& spare) { return spare.size_bytes >= goal; };
  const auto ready = static_cast<size_t>(std::ranges::count_if(spares_, is_ready));
  if (ready >= std::min(spares_.size(), shared_.options.prepared_segments)) return kNever;
  if (is_tight() || free_bytes() < 4 * reserve_bytes()) return kNever;
  if (shared_.env.now < next_prepare_) return next_prepare_;

  const auto chosen = std::ranges::max_element(
      spares_, {}, [&](const Spare& spare) { return is_ready(spare) ? 0 : spare.size_bytes + 1; });
  preparing_ = std::move(*chosen);
  spares_.erase(chosen);
  if (zeros_.count() == 0) zeros_ = Blocks::zeros(kPrepareStepBytes / kBlockBytes);
  const Bytes step(zeros_.at(0), std::min(kPrepareStepBytes, goal - preparing_->size_bytes));
  preparing_->file->start_durable_write(preparing_->size_bytes, step, [this, step](const Status& status) {
    if (!status && status.failure().error_number != ENOSPC) return shared_.fail(status.failure());
    if (!status) on_no_space();
    if (status) preparing_->size_bytes += step.size();
    add_spare(*std::exchange(preparing_, std::nullopt));
    next_prepare_ = shared_.env.now + kPrepareGap;
  });
  return kNever;
}

}  // namespace metalog::wal
