#include "server/storage/erase/narrow_boundary.h"

namespace metalog::storage {
namespace {

// A repeat that raced with an erased record has links with the same data, and a slightly higher attempt.
constexpr size_t kSlackAttempts = 4096;

}  // namespace

// Of that many appends after a record, one began its attempt after the record was written.
void NarrowBoundary::note_gap() {
  if (has_later_) return;
  *this = {};
  doubtful_appends_ = kMaxPendingAppends;
}

// An attempt is of the epoch that orders its record, and a boundary follows all that is of earlier epochs.
void NarrowBoundary::add(const Entry& record, const Batch& batch, bool is_erased) {
  epoch_is_over_ |= has_later_ && batch.epoch != epoch_;
  if (is_final()) return;
  if (epoch_ != Epoch() && batch.epoch != epoch_) *this = {};
  epoch_ = batch.epoch;
  if (!has_later_) offset_ = batch.end();  // The first later record's batch may begin with trimmed ones.
  has_later_ |= !is_erased;
  if (record.kind != EntryKind::kLinkedRecord) return;
  attempts_ = std::max(attempts_, record.link.attempt.counter + 1);
  if (!is_erased) ++later_attempts_;
  if (!record.continues && doubtful_appends_ > 0) --doubtful_appends_;
}

bool NarrowBoundary::knows_attempts() const {
  return doubtful_appends_ == 0 && later_attempts_ >= kSlackAttempts;
}

// If it doesn't know them, the epoch has few later records with links, and all those are spared.
std::optional<Boundary> NarrowBoundary::boundary() const {
  if (!has_later_) return std::nullopt;
  return Boundary{epoch_, offset_, knows_attempts() ? attempts_ : UINT64_MAX};
}

}  // namespace metalog::storage
