// Starts a replica whose peers have deleted what it lacks, or whose trimmed log has no index: it copies one
// peer's markers, trimmed IDs and held file, which stand in for the log below a base.
#pragma once

#include "server/storage/replica/context.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

// Call it once the index has a shard's copied markers. It has no IDs below `ids_from`, and their source may
// have dropped forgotten ones below `forgotten_before`.
void finish_copied_markers(Index& index, ShardId shard, SeqNum ids_from, SeqNum forgotten_before);

class MarkerCopy {
 public:
  enum class Stage { kRunning, kDone, kFailed, kUnwritable };

  MarkerCopy(Context& context, ShardId shard, Address source, const TruncationPoint& base, Holds& holds)
      : context_(context),
        shard_(shard),
        source_(source),
        base_(base),
        holds_(holds),
        heard_at_(context.env.now) {}

  const TruncationPoint& base() const { return base_; }
  Address source() const { return source_; }
  void on_page(Address from, const PulledMarkers& page);
  void on_page(Address from, const PulledHeld& page);
  Stage poll(bool is_urgent);  // Otherwise it is background work.
  // Once it is done.
  SavedHolds holds() const;
  const SavedOutcomes& outcomes() const { return outcomes_; }

 private:
  void note_answer();

  Context& context_;
  const ShardId shard_;
  const Address source_;
  const TruncationPoint base_;
  Holds& holds_;  // They begin empty.
  SavedHolds source_holds_;
  SavedOutcomes outcomes_;
  SeqNum markers_before_;
  SeqNum forgotten_before_;
  SeqNum ids_from_;
  bool has_held_ = false;
  std::optional<TagKey> cursor_ = TagKey{};
  SeqNum ids_after_;
  Time heard_at_;
  Time ask_at_{};
  Duration page_time_{};  // How long the last page took.
};

}  // namespace metalog::storage
