// Decides when a replica makes which pass over its held tags: to copy what is still held out of the log
// before that is freed, or to rid the held file of what is released, damaged or erased.
#pragma once

#include "server/storage/holds/pass.h"
#include "server/storage/holds/purge_check.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

class ForwardCopier {
 public:
  // How far a peer or a backup has got: whether it is past the markers, and where among those or in the file.
  using CopyProgress = std::pair<bool, uint64_t>;

  // It goes by the log's truncation points as they are at each call.
  ForwardCopier(Context& context, ReplicaLog& replica_log,
                const std::vector<TruncationPoint>& truncation_points);
  ForwardCopier(const ForwardCopier&) = delete;
  ~ForwardCopier();

  // Whether the log below this trim point may go. If not, it works toward that. Every entry that was ordered
  // when the trim was must be settled, and every link among them closed.
  bool copy_forward_to(SeqNum before);
  // Repeats the last pass unless the file reflects the log's entries below `length`, which are settled.
  void reflect(Offset length);
  bool is_busy() const { return is_occupied() || indexes_further_ids(); }
  void on_copy(const PulledCopy& copy);
  // A rewrite or a shift would make the copier begin again, so those wait for it.
  void note_copying(CopyProgress progress, bool is_done);
  void poll();

 private:
  enum class Kind : uint8_t {
    kForward,  // From the log to the file.
    kRewrite,  // From the file to a new one, which takes room for all that is live.
    kShift,    // From the file's front to its end, which takes as little room as there is.
  };

  HeldFile& file() const { return holds_.file(); }
  bool is_occupied() const { return pass_ || purge_check_.is_open(file()) || purge_check_.is_cutting(); }
  bool indexes_further_ids() const { return !file().has_further_ids() && !file().damaged(); }
  SeqNum next_step(SeqNum before, size_t steps = 1) const;
  size_t affordable_steps() const;
  bool is_ahead_of_others() const;
  bool has_commands() const { return holds_.points().newest_command >= holds_.copied_forward(); }
  bool log_has_reached_file() const;
  bool only_the_file_can_give_room() const;
  bool has_waste(uint64_t size_bytes) const;
  bool has_room_to_rewrite() const;
  void follow_purge();
  void follow_damage();
  bool waits_for_copier();
  void recount_if_crowded();
  void tend_file();
  void discard_front();
  void scrub();

  void begin_pass(Kind kind, Pass::Goal goal);
  void end_pass();
  void give_up(const Failure& failure);
  void abandon_pass(Duration rest);
  void drop_pass();

  Context& context_;
  ReplicaLog& replica_log_;
  Holds& holds_;
  const std::vector<TruncationPoint>& truncation_points_;
  SeqNum settled_trim_;                 // The newest trim point that no unsettled hold reaches below.
  bool starved_ = false;                // The last forward pass found no room.
  bool may_spill_ = true;               // After a scratch file has failed, one forward pass does without.
  Time forward_at_{};                   // No forward pass begins before this,
  Time move_at_{};                      // and no other before this.
  Offset counted_at_;                   // The log's settled length when the last finished move began.
  uint64_t rest_ends_at_ = UINT64_MAX;  // A forward pass is due once the log has reached this position.
  // Shifts end once the file's front has got here, so that they don't chase their own copies.
  uint64_t shift_until_ = UINT64_MAX;
  PurgeCheck purge_check_{context_};
  // While the file is stale: it has no erased data from this block on.
  std::optional<uint64_t> stale_below_;
  std::optional<uint64_t> damaged_below_;  // Likewise while it is damaged.
  // The file's front still takes room. Whether it does after a boot is unknown.
  std::optional<uint64_t> discard_after_checkpoint_ = 0;

  CopyProgress copied_to_;
  Time copied_until_{};
  bool move_is_put_off_ = false;

  Kind kind_{};
  Offset length_;                        // The log's settled length when the pass began.
  std::unique_ptr<HeldFile> next_file_;  // A rewrite's.
  std::optional<Pass> pass_;

  uint64_t scrubbed_bytes_ = 0;
  Time scrub_at_{};
  Time recount_at_{};
};

}  // namespace metalog::storage
