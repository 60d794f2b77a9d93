// Finds a boundary that lies soon after an erasure's last record, for a tag that has too many later ones to
// spare them all. It is shown the tag's own records in the log, in order.
#pragma once

#include "common/wire/batch.h"
#include "common/wire/erasure.h"
#include "server/storage/replica/entry.h"

namespace metalog::storage {

// No primary of any release has had more under way.
inline constexpr size_t kMaxPendingAppends = 10'000;

class NarrowBoundary {
 public:
  // A trim may have taken records that it wasn't shown.
  void note_gap();
  void add(const Entry& record, const Batch& batch, bool is_erased);

  // No later record would change it.
  bool is_final() const { return epoch_is_over_ || knows_attempts(); }
  // Empty until it has been shown a record that stays.
  std::optional<Boundary> boundary() const;

 private:
  // Whether `attempts_` covers all those that the erasure must.
  bool knows_attempts() const;

  Epoch epoch_;
  Offset offset_;
  uint64_t attempts_ = 0;
  bool has_later_ = false;
  bool epoch_is_over_ = false;
  // Since a gap. The records in it may have higher attempts than so many more linked appends.
  size_t doubtful_appends_ = 0;
  size_t later_attempts_ = 0;
};

}  // namespace metalog::storage
