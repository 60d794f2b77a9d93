// One attempt at putting an append's links in other shards' logs. Record i's attempt is the first's plus i.
#pragma once

#include "common/base/backoff.h"
#include "server/storage/links/waitlist.h"
#include "server/storage/replica/admission.h"

namespace metalog::storage {

// In place of AddLink::erasures, if the record has no data and the attempt will be given up. Such a link may
// be answered without an entry, with the length zero. Release 0.6.0 writes it like any other.
inline constexpr uint64_t kLinkOnlyAsks = UINT64_MAX;

// Whether the record has a tag whose home is another shard.
bool needs_links(const Context& context, ShardId home, const RecordView& record);
// Whether one link could write data while another's shard refuses the append.
bool spreads_data(const Context& context, ShardId home, const Proposal& proposal);

class Linking {
 public:
  enum class Purpose {
    kAppend,
    // The links have no data, and only find out whether a further tag's hold keeps an earlier record with one
    // of these IDs. Such an attempt is always given up.
    kAsk,
  };

  // The proposal's bytes must outlive this.
  Linking(Context& context, const Proposal& proposal, const LinkHeader& first, Purpose purpose);

  bool only_asks() const { return purpose_ == Purpose::kAsk; }

  Attempt attempt(size_t record) const;
  bool covers(const Attempt& attempt) const;
  AttemptRange attempts() const { return {first_.attempt.counter, first_.attempt.counter + records_}; }
  bool has_link_in(ShardId shard) const {
    return std::ranges::find(links_, shard, &Link::shard) != links_.end();
  }

  // It must cover the attempt.
  void on_added(const LinkAdded& added);
  // Sends the links that are missing or dead, once it is their turn. True once all are ordered.
  bool poll();
  // After a poll: a link that must be decided before all can be ordered. Nothing if they are, or if it has a
  // place in the line of links, to which it must give back each one at once.
  std::optional<Waitlist::Wait> wait() const;
  // Why a shard did not take its link, if one didn't, or not in time.
  std::optional<wire::AppendStatus> refusal() const { return refusal_; }
  // With a refusal: the held record that one of these would repeat, or zero.
  SeqNum repeated() const { return repeated_; }
  // Tells the shards that the records will never be appended under this attempt.
  void give_up();

 private:
  struct Link {
    bool is_taken() const { return epoch_offset.has_value(); }

    size_t record = 0;
    Bytes bytes;
    ShardId shard = 0;
    Epoch sent_in;
    Time first_sent_at = kNever;
    std::optional<EpochOffset> epoch_offset;
    bool unanswered = false;  // The last copy has had no answer that asks for another.
    bool met_overload = false;
    bool ordered = false;
    // Its shard's log has had this length since then, or since the link was first sent.
    Offset still_length;
    Time still_since = kNever;
    bool has_seen_movement = false;
    // Each copy carries the whole record, so a shard that is only slow should not get many.
    Backoff sending{200ms, 1s};
  };

  // A large batch's links fill frames of their own.
  Way first_way() const { return links_.size() <= kMaxAlsoTags ? Way::kRiding : Way::kDirect; }
  bool is_in_transit(const Link& link) const;
  bool meets_stall();
  void watch_for_stall(Link& link);
  void send(Link& link);

  Context& context_;
  const LinkHeader first_;
  const Purpose purpose_;
  const TenantId tenant_;
  LinkLine::Place place_{context_.link_line};
  const size_t records_;
  std::vector<Buffer> blanks_;      // If it only asks: the records without their data.
  std::vector<Link> links_;         // By rising record.
  size_t begun_ = 0;                // The later ones wait until enough of these are ordered.
  std::optional<Time> ordered_at_;  // When a link last was.
  size_t refused_for_load_ = 0;     // The links that have met overload.
  std::optional<wire::AppendStatus> refusal_;
  SeqNum repeated_;
};

}  // namespace metalog::storage
