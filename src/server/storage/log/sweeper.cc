#include "server/storage/log/sweeper.h"

#include <cerrno>

#include "server/storage/log/inventory.h"
#include "server/storage/log/table_copy.h"

namespace metalog::wal {
namespace {

// While a segment waits for a repair, or for room.
constexpr Duration kRetryPause = 500ms;
// A sweep may take hours, so it leaves a busy log most of the disk's time.
constexpr uint64_t kBusyBytesPerSecond = kMiB;
constexpr int kRestsBesideBusyLog = 7;
// A step that took longer has met a stall, which says nothing of its cost.
constexpr Duration kLongestRest = 500ms;

// `clean_file` has the segment without what the sweep takes out. A packing has no `last` target.
Status mark_swept(Disk& disk, ClusterId cluster, Segment segment, FileId clean_file,
                  const std::optional<Log::Target>& last) {
  SweepHints hints = load_sweep_hints(disk, cluster, segment);
  if (last) hints.swept_for = last->id;
  const std::string key_list = load_key_list(disk, cluster, segment);
  segment.file = clean_file;
  auto file = SegmentFile::open(disk, clean_file);
  BatchTable table;
  const Status status = file ? file->load_table(segment, cluster, table) : file.failure();
  return status ? save_table_copy(disk, cluster, segment, table, hints, key_list) : status;
}

}  // namespace

// A recycled file has old bytes beyond its new segment's end, so none may be taken from now on.
void Sweeper::start(Log::Redactor redactor, std::vector<Log::Target> targets) {
  CHECK(!is_running() && redactor);
  start_packing();
  packs_first_ = is_packing_;
  targets_ = std::make_shared<const std::vector<Log::Target>>(std::move(targets));
  redactor_ = std::move(redactor);
  space_.set_recycling(false);
  end_ = writer_.close_segment();
}

bool Sweeper::start_packing() {
  if (is_running() || is_packing_) return false;
  if (wanted_resets_ && std::exchange(packed_resets_, wanted_resets_) != wanted_resets_) unpacked_from_ = 0;
  if (!unpacked_from_) return false;
  const std::vector<Segment>& all = shared_.catalog.all();
  const auto unsealed = std::ranges::find_if_not(all, &Segment::sealed);
  packing_end_ = unsealed == all.begin() ? 0 : unsealed[-1].id + 1;
  begin_at(*std::exchange(unpacked_from_, std::nullopt));
  return is_packing_ = true;
}

void Sweeper::begin_at(uint64_t block) {
  if (copy_) drop_copy();
  layout_.reset();
  next_block_ = block;
  stage_ = Stage::kChoosing;
}

const std::shared_ptr<const Layout>& Sweeper::layout() {
  if (!layout_) layout_ = std::make_shared<const Layout>(shared_.layout);
  return layout_;
}

std::optional<Sweeper::Step> Sweeper::next_step(Time& wake) {
  if (copy_ && shared_.catalog.find(copy_->segment().id) == nullptr) drop_copy();
  if (is_running() && (is_packing_ ? !packs_first_ : stage_ == Stage::kIdle)) {
    if (std::exchange(is_packing_, false)) unpacked_from_ = next_block_;
    begin_at(0);
  }
  if (stage_ == Stage::kIdle || writer_.first_open() < end_) return std::nullopt;
  if (stage_ == Stage::kChoosing && shared_.env.now >= step_at_) choose_segment();
  if (shared_.env.now < step_at_) {
    wake = std::min(wake, step_at_);
    return std::nullopt;
  }
  step_began_ = shared_.env.now;
  if (stage_ == Stage::kProbing) return is_packing_ ? weigh() : probe();
  if (stage_ == Stage::kReading) return read();
  if (stage_ == Stage::kRedacting) return is_packing_ ? pack() : redact();
  if (stage_ == Stage::kWriting) return write();
  if (stage_ == Stage::kFinishing && is_packing_) return finish_packing();
  if (stage_ == Stage::kFinishing && shared_.replaced_files.empty() && !space_.has_used_files() &&
      !writer_.has_old_drafts())
    return finish();
  return std::nullopt;
}

void Sweeper::choose_segment() {
  const Segment* segment = shared_.catalog.at_or_after(next_block_);
  if (segment == nullptr || segment->id >= (is_packing_ ? packing_end_ : end_)) {
    stage_ = Stage::kFinishing;
  } else if (repairs_.next_bad(segment->id).value_or(UINT64_MAX) < segment->end_block()) {
    // A bad block still has most of its bytes, and its patch may be older than the erasure.
    pause();
  } else if (segment->sealed()) {
    copy_ = std::make_shared<SegmentCopy>(*segment);
    stage_ = Stage::kProbing;
  }
}

void Sweeper::rest() {
  const int rests = space_.bytes_per_second() < kBusyBytesPerSecond ? 1 : kRestsBesideBusyLog;
  step_at_ = shared_.env.now + std::min(rests * (shared_.env.now - step_began_), kLongestRest);
}

void Sweeper::pause() {
  step_at_ = shared_.env.now + kRetryPause;
  packs_first_ = false;
}

void Sweeper::drop_copy() {
  lacked_bytes_ = 0;
  packs_first_ = false;
  // Giving many pages back is slow.
  shared_.env.disk().start_job([copy = std::move(copy_)] { copy->release_memory(); }, [] {});
  stage_ = Stage::kChoosing;
}

void Sweeper::go_on() {
  next_block_ = copy_->segment().end_block();
  drop_copy();
}

Sweeper::Step Sweeper::probe() {
  return decide([&disk = shared_.env.disk(), cluster = shared_.env.cluster, segment = copy_->segment(),
                 targets = targets_](SegmentFile& file) -> Result<bool> {
    if (may_have_any(disk, cluster, segment, *targets)) return true;
    if (const Status status = file.shrink(segment); !status) return status.failure();
    return false;
  });
}

Sweeper::Step Sweeper::weigh() {
  return decide([&disk = shared_.env.disk(), cluster = shared_.env.cluster, copy = copy_,
                 layout = layout()](SegmentFile& file) -> Result<bool> {
    BatchTable table;
    if (const Status status = file.load_table(copy->segment(), cluster, table); !status)
      return status.failure();
    return copy->is_worth_packing(disk, table, *layout);
  });
}

Sweeper::Step Sweeper::decide(std::function<Result<bool>(SegmentFile&)> is_needed) {
  const auto needed = std::make_shared<bool>();
  const auto job = [is_needed = std::move(is_needed), needed](SegmentFile* file) {
    const Result<bool> result = is_needed(*file);
    *needed = result && *result;
    return result ? Status() : result.failure();
  };
  return {copy_->segment(), job, [this, needed] {
            rest();
            stage_ = Stage::kReading;
            if (!*needed) go_on();
          }};
}

Sweeper::Step Sweeper::read() {
  const auto job = [copy = copy_](SegmentFile* file) {
    copy->read_more(*file);
    return Status();
  };
  return {copy_->segment(), job, [this] {
            rest();
            if (!copy_->is_read()) return;
            if (!is_packing_) read_bytes_total_ += copy_->segment().size_bytes();
            stage_ = Stage::kRedacting;
            for (const uint64_t block : copy_->bad_blocks()) repairs_.report(block);
            if (copy_->bad_blocks().empty()) return;
            drop_copy();
            pause();
          }};
}

Sweeper::Step Sweeper::redact() {
  const auto job = [&disk = shared_.env.disk(), copy = copy_, redactor = redactor_, last = targets_->back(),
                    cluster = shared_.env.cluster,
                    layout = is_packed(copy_->segment().file) ? layout() : nullptr](SegmentFile* file) {
    BatchTable table;
    if (Status status = file->load_table(copy->segment(), cluster, table); !status) return status;
    copy->redact(table, redactor);
    if (layout) copy->pack(table, *layout);
    if (copy->needs_new_file()) return Status();
    const Status status = file->shrink(copy->segment());
    return status ? mark_swept(disk, cluster, copy->segment(), copy->segment().file, last) : status;
  };
  return {copy_->segment(), job, [this] {
            rest();
            copy_->needs_new_file() ? begin_writing() : go_on();
          }};
}

Sweeper::Step Sweeper::pack() {
  const auto job = [cluster = shared_.env.cluster, copy = copy_, layout = layout()](SegmentFile* file) {
    BatchTable table;
    Status status = file->load_table(copy->segment(), cluster, table);
    if (status) copy->pack(table, *layout);
    return status;
  };
  return {copy_->segment(), job, [this] {
            rest();
            begin_writing();
          }};
}

void Sweeper::begin_writing() {
  stage_ = Stage::kWriting;
  new_file_ = copy_->file_id(space_.new_file_id());
}

// The copy must not take the room that a trim needs.
Sweeper::Step Sweeper::write() {
  const auto lacked = std::make_shared<std::optional<uint64_t>>();
  const auto job = [&disk = shared_.env.disk(), copy = copy_, new_file = new_file_,
                    last = is_packing_ ? std::nullopt : std::optional(targets_->back()),
                    cluster = shared_.env.cluster, spare_bytes = space_.reserve_bytes() / 4,
                    lacked](SegmentFile* file) {
    const auto free = disk.free_bytes();
    const uint64_t wanted = copy->needed_bytes() + spare_bytes;
    const bool fits = !free || *free >= wanted;
    Status status =
        !fits ? Failure{"the disk has no room", ENOSPC} : copy->write_more(disk, cluster, *file, new_file);
    if (status && copy->unwritten_bytes() == 0)
      return mark_swept(disk, cluster, copy->segment(), new_file, last);
    if (status || status.failure().error_number != ENOSPC) return status;
    // Appends never leave less than the spare bytes, so then another program is filling the disk.
    *lacked = !fits && *free >= spare_bytes ? wanted - *free : 0;
    copy->rewind();
    return SegmentCopy::remove_unfinished(disk);
  };
  return {copy_->segment(), job, [this, lacked] {
            rest();
            if (*lacked) {
              lacked_bytes_ = **lacked;
              pause();
            }
            if (copy_->unwritten_bytes() == 0) on_replaced();
          }};
}

void Sweeper::on_replaced() {
  for (const uint64_t block : copy_->changed_blocks()) writer_.overwrite(block, copy_->payload(block));
  Segment segment = copy_->segment();
  shared_.replaced_files.push_back(std::exchange(segment.file, new_file_));
  shared_.catalog.put(segment);
  cache_.close(segment.id);
  ++(is_packing_ ? packed_total_ : replaced_total_);
  go_on();
}

Sweeper::Step Sweeper::finish_packing() {
  return {
      std::nullopt,
      [&disk = shared_.env.disk()](SegmentFile* /*file*/) { return SegmentCopy::remove_unfinished(disk); },
      [this] {
        is_packing_ = false;
        stage_ = Stage::kIdle;
      }};
}

Sweeper::Step Sweeper::finish() {
  const auto job = [&disk = shared_.env.disk(), cluster = shared_.env.cluster,
                    segments = shared_.catalog.all(), end = end_](SegmentFile* /*file*/) -> Status {
    const auto names = disk.list();
    if (!names) return names.failure();
    const Inventory inventory = take_inventory(*names, segments);
    Status status = remove_strays(disk, inventory);
    if (status) status = remove_unlisted_below(disk, cluster, inventory, end);
    if (status) status = SegmentCopy::remove_unfinished(disk);
    return status ? disk.sync_folder() : status;
  };
  return {std::nullopt, job, [this] {
            // Even if no segment has changed: a repair may have redacted the disk, and not these.
            cache_.clear();
            warm_tail_.clear();
            space_.set_recycling(true);
            redactor_ = nullptr;
            stage_ = Stage::kIdle;
          }};
}

void Sweeper::describe(Health& health) const {
  health.counter("log_swept_bytes_total", "Bytes of the log that were searched for erased data.",
                 read_bytes_total_);
  health.counter("log_redacted_segments_total", "Segments that were written anew without it.",
                 replaced_total_);
  health.counter("log_packed_segments_total",
                 "Segments that were written anew without shards that have left.", packed_total_);
}

}  // namespace metalog::wal
