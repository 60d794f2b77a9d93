#include "server/storage/log/recovery.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <set>

#include "server/storage/log/manifest.h"
#include "server/storage/log/outline.h"
#include "server/storage/log/segment_file.h"
#include "server/storage/log/table_copy.h"

namespace metalog::wal {
namespace {

// A boot skips this many block numbers, to pass any that were used in files that are now lost.
constexpr uint64_t kBootGapBlocks = uint64_t{1} << 20;

// A draft has only whole batches, so it has one whose header it has, or that began in an earlier block.
bool shows(const PlacedDraft& draft, const StoredBatch& batch) {
  std::array<char, kMaxBatchHeaderBytes> header;
  const uint64_t begin = batch.position - (write_batch_header(header.data(), batch) - header.data());
  return draft.block != block_of(begin) || draft.payload[begin % kPayloadBytes] == header[0];
}

class Recovery {
 public:
  Recovery(Shared& shared, const std::optional<SyncedLog>& expected)
      : shared_(shared), disk_(shared.env.disk()), expected_(expected) {}

  Result<Recovered> run() {
    if (Status status = list_files(); !status) return status.failure();
    auto manifest = load_manifest(disk_, shared_.env.cluster, &tail_.is_hardened);
    if (!manifest) return manifest.failure();
    Manifest start = manifest->value_or(Manifest{});
    if (Status status = read_headers(start); !status) return status.failure();
    if (!manifest->has_value() && unread_file_) return *unread_file_;
    if (!manifest->has_value() && !unlisted_.empty()) {
      warn("the log has no manifest, so all its segments are read");
      start.position = unlisted_.begin()->second.header.follows;
      // Only the manifest knew where a trimmed log's spans begin.
      if (expected_ && start.position > 0)
        return Failure{"both copies of the log's manifest are missing or damaged", EBADMSG};
    }

    auto found = FoundDrafts::read(disk_);
    if (!found) return found.failure();
    drafts_ = std::move(*found);
    shared_.layout = Layout(std::move(start.shards));
    shared_.durable_position = start.position;
    shared_.purge_mark = start.purge_mark;
    shared_.notes = start.notes;
    for (const Segment& segment : start.segments) {
      if (Status status = restore_listed(segment); !status) return status.failure();
    }
    if (Status status = follow_chain(); !status) return status.failure();
    if (!lost_.empty()) shared_.layout.lose(lost_, shared_.options.keeps_remnants);
    if (Status status = check_end(); !status) return unread_file_.value_or(status.failure());

    const bool is_new = !manifest->has_value() && files_.empty();
    // So no crash leaves segments without a manifest, which would look like a loss.
    if (const Status saved = is_new ? save_manifest(disk_, shared_.env.cluster, {}) : Status();
        !saved && saved.failure().error_number != ENOSPC)
      return saved.failure();
    SegmentId next = blocks_for(shared_.durable_position);
    if (!unlisted_.empty()) next = std::max(next, unlisted_.rbegin()->first);
    if (!is_new) next += kBootGapBlocks;
    for (const ScannedSegment& scanned : tail_.segments) {
      if (Status status = harden(scanned); !status) return status.failure();
      shared_.tables[scanned.segment.id] = {scanned.table};
      shared_.catalog.put(scanned.segment);
    }
    for (const Segment& segment : shared_.catalog.all()) files_.erase(segment.file);
    find_stale_files(start);
    return Recovered{next,
                     next_file_,
                     {files_.begin(), files_.end()},
                     std::move(tail_),
                     first_damaged_.value_or(start.scrub_block),
                     unread_file_,
                     is_new};
  }

 private:
  struct Unlisted {
    FileId file = 0;
    SegmentHeader header;
  };

  void warn(const std::string& line) { shared_.env.log(Severity::kWarning, line); }

  void note_serial(FileId file) { next_file_ = std::max(next_file_, file % kFileSerials + 1); }

  Status list_files() {
    // A killed process may have left names that a power loss would still take back.
    if (Status status = disk_.sync_folder(); !status) return status;
    const auto names = disk_.list();
    if (!names) return names.failure();
    for (const std::string& name : *names) {
      if (const auto file = parse_file_name(name)) files_.insert(*file);
    }
    tail_.has_draft_file = std::ranges::count(*names, kDraftsFile) > 0;
    for (const FileId file : files_) note_serial(file);
    return {};
  }

  Status read_headers(const Manifest& manifest) {
    std::set<FileId> others = files_;
    for (const Segment& segment : manifest.segments) {
      others.erase(segment.file);
      note_serial(segment.file);
    }
    for (const FileId id : others) {
      auto file = SegmentFile::open(disk_, id);
      const auto header = file ? file->header(shared_.env.cluster) : file.failure();
      if (header) unlisted_[header->id] = {id, *header};
      if (header && header->id < block_of(manifest.position)) passed_files_.push_back(id);
      if (header || header.failure().error_number == EBADMSG) continue;
      if (header.failure().file.empty()) return header.failure();
      if (!unread_file_) unread_file_ = header.failure();
      tail_.stale_files.push_back(id);
      files_.erase(id);
    }
    return {};
  }

  // One that was put back from before a purge has erased data, which would stay in it as a spare.
  void find_stale_files(const Manifest& manifest) {
    if (manifest.purge_mark == 0 || manifest.purge_mark == kNoPurgeMark) return;
    for (const FileId id : passed_files_) {
      if (files_.erase(id) > 0) tail_.stale_files.push_back(id);
    }
  }

  Status restore_listed(const Segment& segment) {
    if (files_.contains(segment.file)) {
      if (segment.sealed()) {
        // Otherwise each would cost a boot of its own.
        if (!expected_ && holds_another_segment(segment)) return lose(segment);
        shared_.catalog.put(segment);
        return {};
      }
      const Result<bool> whole = replay(segment);
      if (!whole) return whole.failure();
      return *whole ? Status() : beyond_repair(segment.file);
    }
    if (const auto table = load_table_copy(disk_, shared_.env.cluster, segment)) {
      Segment& lost = shared_.lost_at_boot.emplace_back(segment);
      lost.table_bytes = table->encode(segment).size();
      shared_.catalog.put(lost);
      return {};
    }
    return expected_ ? missing(file_name(segment.file)) : lose(segment);
  }

  // As when the manifest is from an earlier life of the folder.
  bool holds_another_segment(const Segment& segment) {
    auto file = SegmentFile::open(disk_, segment.file);
    if (!file) return false;
    const auto header = file->header(shared_.env.cluster);
    const bool is_other = header ? header->salt != segment.salt : header.failure().error_number == EBADMSG;
    if (!is_other || load_table_copy(disk_, shared_.env.cluster, segment)) return false;
    BatchTable table;
    const Status status = file->load_table(segment, shared_.env.cluster, table);
    return !status && status.failure().error_number == EBADMSG;
  }

  Status lose(const Segment& segment) {
    if (files_.erase(segment.file) > 0) tail_.stale_files.push_back(segment.file);
    warn(text(file_name(segment.file), " is lost: its shards fetch the rest of their logs from their peers"));
    lost_.push_back(segment.id);
    return {};
  }

  Status follow_chain() {
    // Of several that follow one position, all but the newest were found empty by earlier boots.
    std::map<uint64_t, Unlisted> successors;
    for (const auto& [id, found] : unlisted_) successors[found.header.follows] = found;
    while (successors.contains(shared_.durable_position)) {
      const auto& [file, header] = successors[shared_.durable_position];
      const Result<bool> whole = replay({.id = header.id, .file = file, .salt = header.salt});
      if (!whole) return whole.failure();
      if (!*whole) break;
    }
    return {};
  }

  // A bad block at the end is usually a torn write, but not below what was synced.
  Status check_end() const {
    if (!expected_ || shared_.durable_position >= expected_->position) return {};
    return Failure{"the log ends before what it had synced, so its newest files are damaged or missing",
                   EBADMSG};
  }

  // An earlier boot has ended the segment there.
  bool was_cut(const Scan& scan) const {
    const auto follows = [&](const auto& item) { return item.second.header.follows == scan.end(); };
    return scan.is_closed || (!scan.batches.empty() && std::ranges::any_of(unlisted_, follows));
  }

  // Replaces a scan that has ended before the outline does, and then returns the first block to harden.
  std::optional<uint64_t> read_past_damage(SegmentFile& file, const Segment& segment, uint64_t end_block,
                                           Result<Scan>& scan) {
    const Scan outline{read_outline(disk_, shared_.env.cluster, segment)};
    if (outline.batches.empty() || blocks_for(outline.end()) > end_block) return std::nullopt;
    if (scan && (scan->end() >= outline.end() || was_cut(*scan))) return std::nullopt;
    Result<Scan> rest = file.scan(segment, outline.end(), end_block, drafts_);
    if (!rest) return std::nullopt;
    // The cut erases the drafts, so a last block that is bad must pass the check of the log's end.
    const uint64_t last = block_of(outline.end() - 1);
    const bool is_draft = rest->draft && rest->draft->block == last;
    if (is_draft ? !shows(*rest->draft, outline.batches.back()) : !file.bad_blocks(segment, last, 1).empty())
      return std::nullopt;
    const uint64_t first_unsynced = rest->batches.empty() ? last + 1 : block_of(outline.end());
    rest->batches.insert(rest->batches.begin(), outline.batches.begin(), outline.batches.end());
    scan = std::move(rest);
    if (!first_damaged_) first_damaged_ = segment.id;
    return first_unsynced;
  }

  // False if it has no batch, or fewer than it is known to have had.
  Result<bool> replay(Segment segment) {
    if (expected_ && expected_->has_drafts && !tail_.has_draft_file) return missing(kDraftsFile);
    auto file = SegmentFile::open(disk_, segment.file);
    if (!file) return file.failure();
    const bool is_closed = segment.end != 0 && segment.end < shared_.durable_position;
    const uint64_t end_block = is_closed ? segment.end_block() : UINT64_MAX;
    Result<Scan> scan = file->scan(segment, segment.begin(), end_block, drafts_);
    const std::optional<uint64_t> first_unsynced = read_past_damage(*file, segment, end_block, scan);
    if (!scan) return scan.failure();
    if (scan->batches.empty() || scan->end() < segment.end) return false;

    auto table = std::make_shared<BatchTable>();
    for (const StoredBatch& batch : scan->batches) {
      table->add(batch);
      segment.end = end_of(batch.location());
      if (segment.end <= shared_.durable_position) continue;
      shared_.layout.replay(batch, segment.id);
      shared_.durable_position = segment.end;
    }
    tail_.segments.push_back({segment, table, scan->draft, first_unsynced.value_or(segment.id)});
    return true;
  }

  Status harden(const ScannedSegment& scanned) {
    Status status = harden_blocks(disk_, scanned);
    if (status && scanned.draft) status = drafts_.harden(disk_);
    if (status || status.failure().error_number != ENOSPC) return status;
    tail_.is_hardened = false;
    return {};
  }

  Shared& shared_;
  Disk& disk_;
  const std::optional<SyncedLog> expected_;
  std::set<FileId> files_;
  FileId next_file_ = 0;
  FoundDrafts drafts_;
  std::map<SegmentId, Unlisted> unlisted_;
  FoundTail tail_;
  std::vector<SegmentId> lost_;
  std::optional<Failure> unread_file_;
  std::optional<SegmentId> first_damaged_;  // The scrub begins there.
  std::vector<FileId> passed_files_;        // Their segments were freed or replaced before the manifest.
};

}  // namespace

Result<Recovered> recover(Shared& shared, const std::optional<SyncedLog>& expected) {
  return Recovery(shared, expected).run();
}

}  // namespace metalog::wal
