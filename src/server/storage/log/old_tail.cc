#include "server/storage/log/old_tail.h"

#include <cerrno>

#include "server/storage/log/inventory.h"
#include "server/storage/log/manifest.h"
#include "server/storage/log/table_copy.h"

namespace metalog::wal {
namespace {

// On a full disk the segment stays unsealed.
Status close(Disk& disk, ClusterId cluster, ScannedSegment& scanned) {
  auto& [segment, table, draft, first_unsynced] = scanned;
  auto file = SegmentFile::open(disk, segment.file);
  if (!file) return file.failure();
  if (Status status = draft ? file->write_draft(segment, *draft) : Status(); !status) return status;
  Status status = file->seal(segment, *table);
  if (status) status = file->shrink(segment);
  if (status) status = save_table_copy(disk, cluster, segment, *table);
  return status || status.failure().error_number == ENOSPC ? Status() : status;
}

Result<DraftFile> cut_files(Disk& disk, ClusterId cluster, FoundTail& tail) {
  if (!tail.is_hardened) {
    if (const auto manifest = load_manifest(disk, cluster); !manifest) return manifest.failure();
  }
  for (ScannedSegment& scanned : tail.segments) {
    if (Status status = tail.is_hardened ? Status() : harden_blocks(disk, scanned); !status)
      return status.failure();
    if (Status status = close(disk, cluster, scanned); !status) return status.failure();
  }
  for (const FileId file : tail.stale_files) {
    if (Status status = remove_if_present(disk, file_name(file)); !status) return status.failure();
  }
  return DraftFile::reset(disk);
}

}  // namespace

Status harden_blocks(Disk& disk, const ScannedSegment& scanned) {
  Segment written = scanned.segment;
  if (scanned.draft) written.end = std::min(written.end, scanned.draft->block * kPayloadBytes);
  auto file = SegmentFile::open(disk, written.file);
  return file ? file->harden(written, scanned.first_unsynced) : file.failure();
}

const char* OldTail::draft_of(uint64_t block) const {
  for (const ScannedSegment& scanned : found_.segments) {
    if (scanned.draft && scanned.draft->block == block) return scanned.draft->payload.data();
  }
  return nullptr;
}

void OldTail::cut(std::function<void(DraftFile)> done) {
  CHECK(stage_ == Stage::kKept);
  stage_ = Stage::kCutting;
  done_ = std::move(done);
  start_cutting();
}

Time OldTail::poll() {
  if (shared_.env.now >= retry_at_) start_cutting();
  return retry_at_;
}

void OldTail::start_cutting() {
  retry_at_ = kNever;
  struct Work {
    FoundTail tail;
    Result<DraftFile> drafts = DraftFile();
  };
  const auto work = std::make_shared<Work>(Work{found_});
  Disk& disk = shared_.env.disk();
  disk.start_job(
      [&disk, cluster = shared_.env.cluster, work] { work->drafts = cut_files(disk, cluster, work->tail); },
      [this, work] {
        lacks_room_ = !work->drafts && work->drafts.failure().error_number == ENOSPC;
        if (lacks_room_) {
          retry_at_ = shared_.env.now + 4 * kRetryDelay;
          return;
        }
        if (!work->drafts) return shared_.fail(work->drafts.failure());
        for (const ScannedSegment& scanned : work->tail.segments) shared_.catalog.put(scanned.segment);
        found_ = {};
        stage_ = Stage::kCut;
        done_(std::move(*work->drafts));
      });
}

}  // namespace metalog::wal
