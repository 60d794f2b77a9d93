// Copies what is still held out of the log before that is freed, and rewrites the held file once most of it
// is released, or some of it is damaged or erased. Either is one *pass* over the held tags.
#pragma once

#include <deque>
#include <map>

#include "server/storage/holds/borrower.h"
#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

class ForwardCopier {
 public:
  ForwardCopier(Context& context, ReplicaLog& replica_log)
      : context_(context),
        replica_log_(replica_log),
        holds_(replica_log.holds()),
        history_(context, replica_log) {}

  // Whether the log below this trim point may go. If not, it works toward that. Every entry that was ordered
  // when the trim was must be settled, and every link among them closed.
  bool copy_forward_to(SeqNum before, const std::vector<TruncationPoint>& truncation_points);
  bool is_busy() const { return stage_ != Stage::kResting; }
  void on_copy(const PulledCopy& copy);
  void poll();

 private:
  enum class Stage : uint8_t {
    kResting,
    kListing,  // The index is slow to list while it is added to, so the two take turns.
    kCopying,
    kFlushing,
    kAbandoning,  // It lacks a record, and only finishes its writes.
  };

  struct Work : ListedTag {
    // A record below the floor stays only for its ID's hash, which its posting has.
    bool keeps_data(SeqNum seq) const { return next->floor != SeqNum() && seq >= next->floor; }
    bool must_read(SeqNum seq) const { return seq >= copy_from && keeps_data(seq); }

    // The page has records that the log must give, and that haven't been asked for.
    bool needs_gathering() const { return gather_at != UINT64_MAX; }
    size_t memory_bytes() const { return sizeof(Work) + page.size() * sizeof(Posting); }

    std::optional<StoredHold> next;  // What the file will say, once the tag has been looked at.
    bool changed = false;
    SeqNum cursor;              // Records from here on have yet to be counted,
    SeqNum copy_from;           // and from here on copied.
    std::vector<Posting> page;  // The next ones.
    size_t loaded = 0;          // So many of them have been in memory.
    bool is_last_page = false;
    uint64_t gather_at = UINT64_MAX;  // The first one's position.
    std::string name;                 // Once a record has shown it.
  };

  HeldFile& output() { return next_file_ ? *next_file_ : holds_.file(); }
  void begin_pass(SeqNum before);
  void list();
  void copy();
  bool turn_is_over() const;
  bool is_gathering();
  bool fill_window();
  void begin_gathering();
  bool advance_window();
  void end_pass();
  bool has_commands() const { return holds_.points().newest_command >= holds_.copied_forward(); }
  bool only_a_rewrite_helps() const;
  bool has_room_to_rewrite() const;
  void begin_rewrite();
  void give_up(const Failure& failure);
  void stop_pass(Duration rest);
  void scrub();
  Lookup advance(Work& work);
  Lookup plan(Work& work);
  Lookup find_page(Work& work);
  Lookup copy_page(Work& work);
  Lookup read(const Work& work, const Posting& posting, Bytes& entry);

  Context& context_;
  ReplicaLog& replica_log_;
  Holds& holds_;
  TagHistory history_;
  Borrower borrower_{context_, replica_log_.shard()};
  Stage stage_ = Stage::kResting;
  Time rest_until_{};
  Offset rewritten_at_;   // The log's settled length when the last whole rewrite began.
  bool starved_ = false;  // The last pass found no room.
  SeqNum settled_trim_;   // The newest trim point that no unsettled hold reaches below.

  // The pass.
  SeqNum before_;
  Offset length_;
  size_t loop_shards_ = 1;  // A trim starts all their passes, so each gets a share of the loop's limits.
  std::unique_ptr<HeldFile> next_file_;  // If it rewrites.
  std::optional<TagKey> cursor_;
  // A tag goes from `listed_` to `window_`. For each page of the log's records it then goes through
  // `parked_`, which is in the log's order, and `gathered_` back to `window_`.
  std::deque<ListedTag> listed_;
  std::vector<Work> window_;
  std::multimap<uint64_t, Work> parked_;
  size_t parked_bytes_ = 0;
  std::deque<Work> gathered_;
  std::shared_ptr<const BulkReader::Request> records_;  // Theirs. No listed tag begins while there are any.
  std::optional<uint64_t> awaited_loads_;
  uint64_t live_bytes_ = 0;
  uint64_t unchanged_tags_ = 0;
  size_t turn_bytes_ = 0;
  Time began_at_{};

  uint64_t scrubbed_bytes_ = 0;
  Time scrub_at_{};
  Time mend_at_{};  // No rewrite of a damaged file begins before this.
  std::vector<Bytes> entries_;
  Buffer entry_;
};

}  // namespace metalog::storage
