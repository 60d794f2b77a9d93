// Takes erased data off this loop's disk, and remembers across boots how many erasures that has been done
// for. Whatever is written after the loop has learned of an erasure is redacted already.
#pragma once

#include "server/storage/custody/anchor.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

// It blocks, and is durable on success.
Status save_purged(Disk& disk, ClusterId cluster, uint64_t erasures);
// It blocks. A missing or damaged file vouches for nothing, and one that can't be read is a failure unless
// the other is sound.
Result<uint64_t> load_purged(Env& env);

class Purger {
 public:
  // It keeps `context.purged`. `loaded` is from load_purged.
  Purger(Context& context, Anchor& anchor, uint64_t loaded);

  // Whether the disk may have data of erasures that the metalog no longer lists, and so can't be purged.
  bool has_missed_erasures() const { return context_.purged < context_.state().erasures().compacted(); }
  // Call it after the replicas' turn, when none has staged entries. No purge ends while the folder
  // `has_unswept` files.
  void poll(bool has_unswept);
  void describe(Health& health) const;

 private:
  enum class Stage : uint8_t { kIdle, kAnchoring, kPurging, kMarking, kSaving };

  void begin();
  void start_purging();
  bool held_files_are_purged();
  void mark();
  void save();

  Context& context_;
  Anchor& anchor_;
  Stage stage_ = Stage::kIdle;
  std::shared_ptr<const Erasures> erasures_;  // While it waits for the anchor.
  uint64_t goal_ = 0;
  MetaIndex goal_index_;  // The metalog had so many erasures by this entry.
  uint64_t checkpoint_ = 0;
  Time save_at_{};
  std::string problem_;
};

}  // namespace metalog::storage
