// Merges the shards' records into the order of the log, for one reader. It does no I/O.
//
//   position           horizon
//      |==================|       Every shard is asked for its records up to the horizon, each at its own
//      pace.
//      |=========|        |       One whose answer was cut short is asked for the rest,
//      |==|               |       and a slow one holds the reader up only when the position reaches it.
#pragma once

#include <list>
#include <queue>
#include <string>
#include <vector>

#include "common/wire/shard.h"
#include "server/engine/recent_seq_ranges.h"

namespace metalog::engine {

// Which records a scan wants, and in which order.
struct Selection {
  bool operator==(const Selection&) const = default;
  // Then the records are numbered without gaps.
  bool takes_all() const { return prefix.empty() && share.count == 1; }

  bool backward = false;
  std::string prefix;
  Share share;
  bool batches = false;
};

class ScanStream {
 public:
  // Positions lie between records: going forward just after `from`, and going backward just before the next.
  ScanStream(Selection selection, SeqNum from, ShardId shards, size_t usual_item_bytes);

  // What it takes for each shard.
  static constexpr size_t strand_bytes() { return sizeof(Strand); }

  const Selection& selection() const { return selection_; }
  SeqNum position() const { return position_of(position_); }
  // A span is a count of sequence numbers, from the position on.
  uint64_t span_to(SeqNum end) const { return rank_of(end) - position_; }
  uint64_t open_span() const { return horizon_ - position_; }
  uint64_t kept_span() const;
  // About the span that has this many of the selected records.
  uint64_t span_of(size_t records) const;
  size_t item_bytes() const;
  size_t taken_bytes() const { return taken_bytes_; }
  // What it has, and what it has asked for.
  size_t held_bytes() const { return held_bytes_; }

  SeqNum trimmed_before() const { return trimmed_before_; }
  void note_trim(SeqNum before);

  // Moves the horizon, to a span that is ordered and is expected to have `size_bytes`.
  void open(uint64_t span, size_t size_bytes);
  bool is_bulk() const;
  // Adds the shards that are to be asked now. True if some turned out to have nothing.
  bool choose_fetches(const RecentSeqRanges& seq_ranges, std::vector<ShardId>& chosen);
  // The same until it is answered.
  wire::Fetch fetch_for(ShardId shard) const;
  // About how much the replica reads for that. A filter may leave little of it.
  size_t read_bytes_for(ShardId shard) const;
  // False if it is of no use, and another replica should be asked.
  [[nodiscard]] bool on_answer(ShardId shard, const wire::FetchReply& reply);
  // The shard that is furthest behind, unless all have answered up to the horizon.
  std::optional<ShardId> awaited() const;

  // Moves on by at most `span`, as far as the answers allow. It stops at `most_records`, or once the page has
  // `full_bytes`. Returns how many records it added.
  uint32_t take(Buffer& page, uint64_t span, uint32_t most_records, size_t full_bytes);

 private:
  // Positions and records in the order of reading, so that both directions count upward. A position has the
  // rank of the last record behind it.
  using Rank = uint64_t;

  struct Strand {
    bool is_asked() const { return limit_bytes > 0; }

    Rank covered = 0;  // All of the shard's records up to here have come.
    Rank asked_upto = 0;
    SeqNum min_through;
    uint32_t limit_bytes = 0;
    double bytes_per_rank = 0;  // Lately.
    std::list<std::string> answers;
    size_t offset = 0;  // Of the next record, in the first answer.
  };

  // What was taken lately.
  struct Tally {
    double span = 0;
    double records = 0;
    double size_bytes = 0;
  };

  using Head = std::pair<Rank, ShardId>;

  Rank rank_of(SeqNum position) const;
  SeqNum position_of(Rank rank) const;
  Rank rank_of_record(SeqNum seq) const { return rank_of(selection_.backward ? seq - 1 : seq); }
  Strand& strand_of(ShardId shard) { return strands_.at(shard - first_shard_); }
  uint32_t limit_for(const Strand& strand) const;
  bool are_in_order(Bytes items, Rank after, Rank upto) const;
  void push_head(ShardId shard);
  Rank covered_by_all() const;
  uint32_t take_seq_range(Buffer& page, Rank end, uint32_t most_records, size_t full_bytes);
  void count_taken(uint64_t span, uint32_t records, size_t size_bytes);

  Selection selection_;
  ShardId first_shard_;
  ShardId end_shard_;
  size_t usual_item_bytes_;
  Rank position_;
  Rank horizon_;
  SeqNum trimmed_before_;
  std::vector<Strand> strands_;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads_;  // Each strand's next record.
  size_t planned_bytes_ = 0;
  size_t held_bytes_ = 0;
  size_t taken_bytes_ = 0;
  Tally lately_;
};

}  // namespace metalog::engine
