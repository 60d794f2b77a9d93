// Decides when the index goes to disk, with the replicas' settled state. A restart reads the log from there.
#pragma once

#include <functional>

#include "server/storage/custody/anchor.h"
#include "server/storage/replica/replica.h"
#include "server/storage/trim/ballast.h"

namespace metalog::storage {

class Checkpointer {
 public:
  using Save = std::function<std::vector<SavedReplica>()>;

  // There is a checkpoint at least every `interval_bytes` of log.
  Checkpointer(Context& context, Anchor& anchor, uint64_t interval_bytes, Save save)
      : context_(context), anchor_(anchor), interval_bytes_(interval_bytes), save_(std::move(save)) {}

  // What the newest durable checkpoint holds.
  std::vector<SavedReplica> saved() const;
  // Call these before and after the replicas' part of a turn.
  void note_progress();
  void poll();

 private:
  bool is_due();
  void keep_room();

  Context& context_;
  Anchor& anchor_;
  const uint64_t interval_bytes_;
  const Save save_;
  uint64_t frozen_at_ = 0;     // The log's end at the newest checkpoint,
  uint64_t frozen_bytes_ = 0;  // and how much this boot had logged by then.
  MetaIndex frozen_index_;
  Time frozen_time_{};
  Time begin_at_ = kNever;
  bool awaits_disk_ = false;
  Ballast ballast_{context_.env};
  bool ballast_released_ = false;
  bool ballast_lent_ = false;  // To a segment's rewrite.
};

}  // namespace metalog::storage
