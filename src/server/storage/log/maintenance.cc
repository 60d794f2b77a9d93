#include "server/storage/log/maintenance.h"

#include <algorithm>
#include <cerrno>

#include "server/storage/log/inventory.h"
#include "server/storage/log/manifest.h"
#include "server/storage/log/table_copy.h"

namespace metalog::wal {
namespace {

// A larger manifest is saved less often. The longest gap bounds what a boot has to scan.
constexpr Duration kSaveGapPerSegment = 100us;
constexpr Duration kMinSaveGap = 50ms;
constexpr Duration kMaxSaveGap = 5s;
constexpr Duration kMinCountGap = 1s;
constexpr size_t kMaxWantedTables = 64;
constexpr Duration kRereadGap = 1s;
constexpr uint64_t kRereadBlocks = 256;
constexpr Duration kCopyGap = 10ms;
constexpr size_t kScrubStepBlocks = 64;
constexpr size_t kMostScrubStepsPerSecond = 100;
constexpr size_t kLargestScrubStepBlocks = 1024;
constexpr Duration kScrubRest = 10s;
constexpr Duration kScrubSaveGap = 1min;

// Counts those that are durable, or in `still_bad`.
Status write_all(Disk& disk, ClusterId cluster, std::span<const Patch> patches, size_t& written,
                 std::set<uint64_t>& still_bad) {
  while (written < patches.size()) {
    const auto is_elsewhere = [&](const Patch& patch) {
      return patch.segment.id != patches[written].segment.id;
    };
    const std::span<const Patch> rest = patches.subspan(written);
    const std::span same(rest.begin(), std::ranges::find_if(rest, is_elsewhere));
    if (Status status = write_patches(disk, cluster, same, still_bad); !status) return status;
    written += same.size();
  }
  return {};
}

}  // namespace

Maintenance::Maintenance(Shared& shared, DiskSpace& space, Writer& writer, BlockCache& cache,
                         Repairs& repairs, Sweeper& sweeper, uint64_t scrub_block)
    : shared_(shared),
      space_(space),
      writer_(writer),
      cache_(cache),
      repairs_(repairs),
      sweeper_(sweeper),
      count_at_(shared.env.now + kMinCountGap),
      scrub_block_(scrub_block),
      save_scrub_at_(shared.env.now + kScrubSaveGap) {}

const BatchTable* Maintenance::table(SegmentId segment) {
  if (const auto found = shared_.tables.find(segment); found != shared_.tables.end()) {
    found->second.used_round = shared_.rounds.current;
    return found->second.table.get();
  }
  if (wanted_tables_.size() < kMaxWantedTables && std::ranges::count(wanted_tables_, segment) == 0) {
    wanted_tables_.push_back(segment);
  }
  return nullptr;
}

void Maintenance::drop_tables(size_t capacity_bytes) {
  std::vector<std::pair<uint64_t, SegmentId>> by_use;
  for (const auto& [id, loaded] : shared_.tables) {
    if (id >= std::min(sealed_below_, writer_.first_recent())) break;
    by_use.emplace_back(loaded.used_round, id);
  }
  std::ranges::sort(by_use, std::greater());
  size_t bytes = 0;
  for (const auto& [round, id] : by_use) {
    bytes += shared_.tables[id].table->memory_bytes() + 64 * kKiB;  // Which also keeps this list short.
    if (bytes > capacity_bytes && !shared_.rounds.is_recent(round)) shared_.tables.erase(id);
  }
}

Time Maintenance::poll(bool may_write) {
  if (!read_ && reading_ && *reading_) read_ = shared_.pending_reads.begin();
  Time wake = repairs_.poll();
  const std::optional<SegmentId> damaged = repairs_.table_needed();
  if (const BatchTable* loaded = damaged ? table(*damaged) : nullptr) {
    repairs_.admit(*loaded);
    wake = shared_.env.now;
  }
  const auto try_each = [&](std::initializer_list<Time (Maintenance::*)()> tasks) {
    for (const auto task : tasks) {
      if (!running_) wake = std::min(wake, (this->*task)());
    }
  };
  // A mended file shrinks when it is finished, so that goes before further patches, unless it lacked room.
  if (may_write && !has_unfinished_try_) try_each({&Maintenance::finish_mending});
  if (may_write) try_each({&Maintenance::seal, &Maintenance::save});
  try_each({&Maintenance::count_files, &Maintenance::load_table, &Maintenance::finish_mending,
            &Maintenance::reread, &Maintenance::read_afresh});
  if (may_write) try_each({&Maintenance::sweep, &Maintenance::copy_table, &Maintenance::scrub});
  return wake;
}

void Maintenance::start(std::function<Status()> job, std::function<void()> on_success) {
  CHECK(!running_);  // A second job could write to a file that the first has recycled.
  running_ = true;
  auto status = std::make_shared<Status>();
  shared_.env.disk().start_job([job = std::move(job), status] { *status = job(); },
                               [this, on_success = std::move(on_success), status] {
                                 running_ = false;
                                 reading_.reset();
                                 if (read_) shared_.pending_reads.end(*std::exchange(read_, std::nullopt));
                                 if (*status) return on_success();
                                 if (status->failure().error_number != ENOSPC)
                                   return shared_.fail(status->failure());
                                 on_no_space();
                               });
}

void Maintenance::on_no_space() {
  space_.on_no_space();
  retry_at_ = shared_.env.now + kRetryDelay;
}

void Maintenance::start_on(const Segment& segment, std::function<Status(SegmentFile&)> job,
                           std::function<void()> on_success) {
  start(
      [&disk = shared_.env.disk(), id = segment.file, job = std::move(job), reading = reading_]() -> Status {
        if (reading) *reading = true;
        auto file = SegmentFile::open(disk, id);
        if (!file) return file.failure();
        return job(*file);
      },
      std::move(on_success));
}

// Its wait for a thread says nothing about the disk, so the read is pending only from when it has one.
void Maintenance::start_reading(const Segment& segment, std::function<Status(SegmentFile&)> job,
                                std::function<void()> on_success) {
  reading_ = std::make_shared<std::atomic<bool>>(false);
  start_on(segment, std::move(job), std::move(on_success));
}

Time Maintenance::seal() {
  if (sealed_below_ == writer_.first_open()) return kNever;
  const Segment* next = shared_.catalog.at_or_after(sealed_below_);
  while (next != nullptr && next->sealed()) next = shared_.catalog.at_or_after(next->end_block());
  sealed_below_ = std::min(next != nullptr ? next->id : UINT64_MAX, writer_.first_open());
  if (sealed_below_ == writer_.first_open()) return kNever;
  if (shared_.env.now < retry_at_) return retry_at_;

  auto segment = std::make_shared<Segment>(*next);
  start_on(
      *segment,
      [segment, table = shared_.tables.at(segment->id).table, keys = shared_.keys[segment->id],
       &disk = shared_.env.disk(), cluster = shared_.env.cluster](SegmentFile& file) {
        Status status = file.seal(*segment, *table);
        if (!status) return status;
        return save_table_copy(disk, cluster, *segment, *table, {keys ? key_filter_of(*segment, *keys) : ""},
                               keys ? key_list_of(*keys) : "");
      },
      [this, segment] {
        shared_.catalog.put(*segment);
        shared_.keys.erase(segment->id);
        ++changes_;
      });
  return kNever;
}

Duration Maintenance::save_gap() const {
  return std::clamp(std::ssize(shared_.catalog.all()) * kSaveGapPerSegment, kMinSaveGap, kMaxSaveGap);
}

Time Maintenance::save() {
  // A boot misses only the files that the manifest lists.
  if (const std::vector<Segment>& all = shared_.catalog.all();
      !all.empty() && newest_segment_ < all.back().id) {
    newest_segment_ = all.back().id;
    ++changes_;
  }
  const uint64_t changes = this->changes();
  if (changes == saved_changes_ && !repairs_.has_patches() && shared_.replaced_files.empty() &&
      is_purge_mark_durable())
    return kNever;
  // A purge that has swept all waits only for this.
  const bool ends_purge =
      sweeper_.is_finishing() ? !shared_.replaced_files.empty() : !is_purge_mark_durable();
  const Time due = ends_purge || repairs_.has_many_patches() ? retry_at_ : next_save_;
  if (shared_.env.now < due) return due;
  next_save_ = shared_.env.now + save_gap();

  struct Work {
    Manifest manifest;
    std::vector<Patch> patches;
    std::vector<Segment> unused;
    size_t patched = 0;
    std::set<uint64_t> still_bad;
  };
  auto work = std::make_shared<Work>(
      Work{{shared_.durable_position, shared_.catalog.all(), shared_.layout.durable_part().shards(),
            shared_.purge_mark, repairs_.next_bad(0).value_or(scrub_block_), shared_.notes},
           repairs_.patches()});
  start(
      [&disk = shared_.env.disk(), cluster = shared_.env.cluster, open = writer_.first_open(),
       work]() -> Status {
        work->unused = take_unused(work->manifest, open);
        if (Status status = save_manifest(disk, cluster, work->manifest); !status) return status;
        // Patches leave dropped batches out, so they follow the manifest that keeps those from coming back.
        const Status status = write_all(disk, cluster, work->patches, work->patched, work->still_bad);
        // A lost file needs room, which the unused segments may be about to give.
        return status || status.failure().error_number != ENOSPC ? status : Status();
      },
      [this, work, changes] {
        saved_changes_ = changes;
        saved_purge_mark_ = work->manifest.purge_mark;
        // No other job ran meanwhile, so the manifest names none of them.
        for (const FileId file : std::exchange(shared_.replaced_files, {})) space_.recycle(file);
        const bool lacked_room = work->patched < work->patches.size();
        work->patches.resize(work->patched);
        std::erase_if(work->patches,
                      [&](const Patch& patch) { return work->still_bad.contains(patch.block); });
        for (const uint64_t block : work->still_bad) repairs_.report(block);
        if (!work->still_bad.empty()) retry_at_ = shared_.env.now + kRetryDelay;
        on_saved(work->unused, work->patches);
        if (lacked_room) on_no_space();
      });
  return kNever;
}

// The block may now be in another file than the one that the cache has open.
void Maintenance::forget_damage(SegmentId segment, uint64_t block) {
  cache_.close(segment);
  cache_.forget_damage(block);
}

void Maintenance::on_saved(const std::vector<Segment>& unused, std::span<const Patch> patches) {
  for (const Patch& patch : patches) {
    repairs_.on_patched(patch.block);
    forget_damage(patch.segment.id, patch.block);
    // The patch may be redacted, and a sweep changes in memory only what it changes on disk.
    writer_.overwrite(patch.block, *patch.payload);
  }
  shared_.catalog.remove(unused);
  for (const Segment& segment : unused) {
    CHECK(segment.id < writer_.first_open());
    shared_.tables.erase(segment.id);
    shared_.keys.erase(segment.id);
    repairs_.forget(segment);
    fresh_reads_.forget(segment.id);
    cache_.close(segment.id);
    space_.recycle(segment.file);
  }
  if (std::erase_if(wanted_tables_, [&](SegmentId id) { return shared_.catalog.find(id) == nullptr; }) > 0) {
    ++shared_.rounds.loads_finished;
  }
}

// The scrub may not get to a missing file for days, and meanwhile a peer could count on this copy.
Time Maintenance::count_files() {
  if (shared_.env.now < count_at_) return count_at_;
  auto found = std::make_shared<std::optional<Inventory>>();
  start(
      [&disk = shared_.env.disk(), segments = shared_.catalog.all(), found]() -> Status {
        const auto names = disk.list();
        if (!names) return {};  // That says nothing against any file.
        const Inventory& inventory = found->emplace(take_inventory(*names, segments));
        for (const Segment& segment : inventory.missing) {
          if (!segment.sealed()) return missing(file_name(segment.file));
        }
        return remove_strays(disk, inventory);
      },
      [this, found, had_drafts = writer_.has_draft_file()] {
        count_at_ = shared_.env.now + std::max(save_gap(), kMinCountGap);
        if (!*found) return;
        uncopied_tables_ = std::move((*found)->uncopied);
        if (const std::optional<SegmentId> back = repairs_.set_lost((*found)->missing)) {
          reread_block_ = *back;
          next_reread_ = shared_.env.now;
        }
        if (had_drafts && !(*found)->has_drafts && writer_.drop_draft_file()) replace_drafts();
      });
  return kNever;
}

void Maintenance::replace_drafts() {
  shared_.env.note_damage();
  shared_.env.log(Severity::kWarning, text(kDraftsFile, " is missing, and is made anew"));
  auto drafts = std::make_shared<Result<DraftFile>>(DraftFile());
  start(
      [&disk = shared_.env.disk(), drafts] {
        *drafts = DraftFile::reset(disk);
        return *drafts ? Status() : drafts->failure();
      },
      [this, drafts] { writer_.set_draft_file(std::move(**drafts)); });
}

// Those of an earlier version's segments, and those that were lost or had no room.
Time Maintenance::copy_table() {
  if (uncopied_tables_.empty() || space_.full(0)) return kNever;
  if (shared_.env.now < next_copy_) return next_copy_;
  const Segment* segment = shared_.catalog.find(uncopied_tables_.back());
  uncopied_tables_.pop_back();
  if (segment == nullptr) return shared_.env.now;
  start_reading(
      *segment,
      [segment = *segment, cluster = shared_.env.cluster](SegmentFile& file) {
        return file.check_tables(segment, cluster);
      },
      [this] { next_copy_ = shared_.env.now + kCopyGap; });
  return kNever;
}

// The mended part may itself have been lost meanwhile, so it is read once more.
Time Maintenance::finish_mending() {
  const std::optional<SegmentId> id = repairs_.mended();
  if (!id) return kNever;
  if (shared_.env.now < retry_at_) return retry_at_;
  const Segment segment = shared_.catalog.at(*id);
  auto bad = std::make_shared<std::vector<uint64_t>>();
  if (is_packed(segment.file)) sweeper_.rewind();
  has_unfinished_try_ = true;
  start_on(
      segment,
      [&disk = shared_.env.disk(), segment, bad, cluster = shared_.env.cluster](SegmentFile& file) {
        const auto pack = [&] { return SegmentCopy::pack_mended(disk, cluster, segment, file); };
        *bad = file.bad_blocks(segment, segment.id + 1, segment.end_block() - segment.id - 1);
        return bad->empty() ? file.finish_mending(segment, cluster, pack) : Status();
      },
      [this, segment, bad] {
        has_unfinished_try_ = false;
        for (const uint64_t block : *bad) repairs_.report(block);
        if (!bad->empty()) return;
        repairs_.on_file_restored(segment.id);
        cache_.close(segment.id);
        shared_.env.log(Severity::kInfo, text(file_name(segment.file), " is whole again"));
      });
  return kNever;
}

Time Maintenance::load_table() {
  if (wanted_tables_.empty()) return kNever;
  const Segment segment = shared_.catalog.at(wanted_tables_.front());
  auto table = std::make_shared<BatchTable>();
  start_reading(
      segment,
      [segment, cluster = shared_.env.cluster, table](SegmentFile& file) {
        return file.load_table(segment, cluster, *table);
      },
      [this, id = segment.id, table] {
        shared_.tables[id] = {table, shared_.rounds.current};
        wanted_tables_.pop_front();
        ++shared_.rounds.loads_finished;
      });
  return kNever;
}

// A read may have failed for a passing reason, and no peer may have the block's batches.
Time Maintenance::reread() {
  std::optional<uint64_t> block = repairs_.next_bad(reread_block_);
  if (!block) block = repairs_.next_bad(0);
  if (!block) return next_reread_ = kNever;
  next_reread_ = std::min(next_reread_, shared_.env.now + kRereadGap);
  if (shared_.env.now < next_reread_) return next_reread_;

  const uint64_t first = *block;
  reread_block_ = first + 1;
  while (reread_block_ < first + kRereadBlocks && repairs_.is_bad(reread_block_)) ++reread_block_;
  const Segment segment = shared_.catalog.at(first);
  auto bad = std::make_shared<std::vector<uint64_t>>();
  start_on(
      segment,
      [segment, first, end = reread_block_, bad](SegmentFile& file) {
        *bad = file.bad_blocks(segment, first, end - first);
        return Status();
      },
      [this, id = segment.id, first, end = reread_block_, bad] {
        next_reread_ = bad->size() < end - first ? shared_.env.now : kNever;
        for (uint64_t read = first; read < end; ++read) {
          if (std::ranges::binary_search(*bad, read)) continue;
          repairs_.withdraw(read);
          forget_damage(id, read);
        }
      });
  return kNever;
}

Time Maintenance::read_afresh() {
  std::optional<FreshReads::Blocks> step = fresh_reads_.wanted();
  if (!step) return kNever;
  step->end = std::min(step->end, step->first + kRereadBlocks);
  const Segment& segment = shared_.catalog.at(step->segment);
  const uint64_t end = std::min(step->end, written_end(segment));
  const uint64_t first = std::min(step->first, end);
  check_blocks(segment, first, end - first,
               [this, step, started = shared_.env.now] { fresh_reads_.on_read(*step, started); });
  return kNever;
}

void Maintenance::start_sweep(Log::Redactor redactor, std::vector<Log::Target> targets) {
  changes_at_sweep_ = changes();
  sweeper_.start(std::move(redactor), std::move(targets));
}

Time Maintenance::sweep() {
  // A boot can't scan a packed segment, so a manifest must first list it as sealed.
  if (sweeper_.start_packing()) changes_at_sweep_ = changes();
  // What was dropped before the sweep must not be back after a restart.
  if (saved_changes_ < changes_at_sweep_) return kNever;
  Time wake = kNever;
  std::optional<Sweeper::Step> step = sweeper_.next_step(wake);
  if (step && step->segment) {
    start_on(
        *step->segment, [job = std::move(step->job)](SegmentFile& file) { return job(&file); },
        std::move(step->on_success));
  } else if (step) {
    start([job = std::move(step->job)] { return job(nullptr); }, std::move(step->on_success));
  }
  return wake;
}

Time Maintenance::scrub() {
  const LogOptions& options = shared_.options;
  if (options.scrub_bytes_per_second == 0) return kNever;
  if (shared_.env.now < next_scrub_) return next_scrub_;
  const Segment* next = shared_.catalog.at_or_after(scrub_block_);
  scrub_end_ = scrub_end_.value_or(blocks_for(shared_.durable_position));
  if (next == nullptr || scrub_block_ >= *scrub_end_) return end_scrub_round();
  const uint64_t first = std::max(scrub_block_, image_of(*next).empty() ? next->id + 1 : next->id);
  const uint64_t end = written_end(*next);
  if (first >= end) return end_scrub_round();

  const size_t rate =
      std::max(options.scrub_bytes_per_second, shared_.catalog.size_bytes() / (options.scrub_period / 1s));
  const size_t step_blocks =
      std::clamp(rate / kBlockBytes / kMostScrubStepsPerSecond, kScrubStepBlocks, kLargestScrubStepBlocks);
  const size_t count = std::min(step_blocks, end - first);
  scrub_block_ = first + count;
  next_scrub_ =
      shared_.env.now + Duration(1s) * static_cast<int64_t>(count * kBlockBytes) / static_cast<int64_t>(rate);
  if (shared_.env.now >= save_scrub_at_) {
    save_scrub_at_ = shared_.env.now + kScrubSaveGap;
    ++changes_;
  }
  check_blocks(*next, first, count, [] {});
  return kNever;
}

Time Maintenance::end_scrub_round() {
  scrub_block_ = 0;
  scrub_end_.reset();
  return next_scrub_ = shared_.env.now + kScrubRest;
}

uint64_t Maintenance::written_end(const Segment& segment) const {
  const Bytes image = image_of(segment);
  return image.empty() ? segment.end_block() : segment.id + image.size() / kBlockBytes;
}

void Maintenance::check_closed(const Segment& segment, uint64_t first, size_t count,
                               std::function<void()> done) {
  auto bad = std::make_shared<std::vector<uint64_t>>();
  start_reading(
      segment,
      [segment, first, count, bad, cluster = shared_.env.cluster](SegmentFile& file) {
        *bad = file.bad_blocks(segment, first, count);
        const bool has_table = segment.sealed() && first + count == segment.end_block();
        return has_table ? file.check_tables(segment, cluster) : Status();
      },
      [this, bad, done = std::move(done)] {
        if (!bad->empty() && !repairs_.is_bad(bad->front())) ++changes_;  // A restart must find them again.
        for (const uint64_t block : *bad) repairs_.report(block);
        done();
      });
}

void Maintenance::check_blocks(const Segment& segment, uint64_t first, size_t count,
                               std::function<void()> done) {
  const Bytes image = image_of(segment);
  if (image.empty()) return check_closed(segment, first, count, std::move(done));
  const Bytes blocks = image.substr(segment.file_offset(first), count * kBlockBytes);
  auto rewritten = std::make_shared<std::vector<uint64_t>>();
  start_on(
      segment,
      [segment, first, rewritten, blocks = std::string(blocks)](SegmentFile& file) {
        return file.restore_blocks(segment, first, blocks, *rewritten);
      },
      [this, segment, rewritten, done = std::move(done)] {
        for (const uint64_t block : *rewritten) repairs_.on_restored_from_memory(segment, block);
        done();
      });
}

}  // namespace metalog::wal
