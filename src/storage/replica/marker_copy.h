// Starts a replica whose peers have deleted what it lacks: it copies one peer's markers, which stand in for
// the log below that peer's base.
#pragma once

#include "storage/replica/context.h"
#include "storage/replica/messages.h"

namespace metalog::storage {

// Call it once the index has a shard's copied markers. `lacking` is at least what their source had reclaimed.
void finish_copied_markers(Index& index, ShardId shard, const Trims& lacking);

class MarkerCopy {
 public:
  enum class Stage { kRunning, kDone, kFailed };

  MarkerCopy(Context& context, ShardId shard, Address source, const Landmark& base)
      : context_(context), shard_(shard), source_(source), base_(base), heard_at_(context.env.now) {}

  const Landmark& base() const { return base_; }
  void on_page(Address from, const PulledMarkers& page);
  Stage poll();

 private:
  Context& context_;
  const ShardId shard_;
  const Address source_;
  const Landmark base_;
  std::optional<TagKey> cursor_ = TagKey{};
  Time heard_at_;
  Time ask_at_{};
};

}  // namespace metalog::storage
