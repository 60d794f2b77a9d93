#include "server/storage/log/drafts.h"

#include <cerrno>

namespace metalog::wal {
namespace {

constexpr size_t kSlots = 2;

Status make_empty(File& file) {
  const Status status = file.resize(0);
  return status ? file.sync() : status;
}

}  // namespace

Result<FoundDrafts> FoundDrafts::read(Disk& disk) {
  FoundDrafts found;
  const auto file = disk.open(kDraftsFile, {.direct = true});
  if (!file && file.failure().error_number == ENOENT) return found;
  if (!file) return file.failure();
  found.slots_ = Blocks(kSlots);
  for (size_t slot = 0; slot < kSlots; ++slot) {
    if (Status status = read_block(**file, slot * kBlockBytes, found.slots_.at(slot)); !status)
      return status.failure();
  }
  return found;
}

Bytes FoundDrafts::find(uint64_t salt, uint64_t block) const {
  Bytes newest;
  for (size_t slot = 0; slot < slots_.count(); ++slot) {
    if (!is_signed(slots_.at(slot), salt, block, BlockKind::kLast)) continue;
    // A later draft has a batch where an earlier one has zeros, and is the same up to there.
    newest = std::max(newest, Bytes(slots_.at(slot), kPayloadBytes));
  }
  return newest;
}

Status FoundDrafts::harden(Disk& disk) const {
  const auto file = disk.open(kDraftsFile, {.direct = true});
  if (!file) return file.failure();
  const Status status = (*file)->write(0, slots_.view(0, kSlots));
  return status ? (*file)->sync() : status;
}

Result<DraftFile> DraftFile::reset(Disk& disk) {
  DraftFile drafts;
  drafts.memory_ = Blocks::zeros(kSlots);
  const auto file = disk.open(kDraftsFile, {.create = true, .direct = true});
  Status status = file ? (*file)->write(0, drafts.memory_.view(0, kSlots)) : file.failure();
  if (status) status = (*file)->sync();
  if (status) status = disk.sync_folder();
  if (status) drafts.file_ = *file;
  // A purge blanks only a file that is in use, so the old drafts must not stay in one that isn't. The file
  // itself stays, or the next boot would take it for lost.
  if (!status && status.failure().error_number == ENOSPC) status = file ? make_empty(**file) : Status();
  if (!status) return status.failure();
  return drafts;
}

DraftFile::Draft DraftFile::blank() {
  memory_ = Blocks::zeros(kSlots);
  return {0, memory_.view(0, kSlots)};
}

DraftFile::Draft DraftFile::next(Bytes payload, uint64_t salt, uint64_t block) {
  CHECK(file_ && !payload.empty() && payload.size() < kPayloadBytes);
  memory_.put(0, payload);
  memory_.pad(payload.size());
  sign_block(memory_.at(0), salt, block, BlockKind::kLast);
  slot_ = (slot_ + 1) % kSlots;
  return {slot_ * kBlockBytes, memory_.view(0, 1)};
}

}  // namespace metalog::wal
