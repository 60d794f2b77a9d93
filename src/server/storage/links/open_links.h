// The links in a replica's log whose outcomes aren't ordered yet, and what is known of their records.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "common/base/backoff.h"
#include "server/storage/replica/context.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

// What the log says of a link. A checkpoint keeps this much.
struct StoredLink {
  Offset offset;
  Extent batch_start;
  Location location;
  LinkHeader header;
  TagKey home_tag;
  uint32_t id_hash = 0;
  std::vector<TagKey> tags;  // Those of this shard.
};

struct OpenLink : StoredLink {
  std::optional<Outcome> outcome;
  SeqNum not_through;                 // Without an outcome: the record has no number up to this one.
  Offset outcome_at = Offset::max();  // Where the log has its outcome.
  Offset home_searched;               // The record is not in its home shard below this.
  size_t place = SIZE_MAX;            // In OpenLinks::undecided_.
  Time quiet_since = kNever;          // When it was ordered, or last asked.
  Time unknown_since = kNever;        // While hints of its home shard are missing.
  Backoff asking{5ms, 200ms};
  uint32_t questions = 0;
  OutcomeLine::Ticket question;
};

// What all the open links of one tag say together.
struct LinkSummary {
  std::vector<Posting> postings;           // Of the records that have a number, rising.
  SeqNum not_through = SeqNum::max();      // The lowest among the ordered links without an outcome.
  Offset first_unordered = Offset::max();  // Among those without an outcome.
  bool undecided = false;                  // A link has no outcome.
  std::optional<Age> oldest_condition;     // Among those without an outcome.
};

class OpenLinks {
 public:
  OpenLinks(Context& context, ShardId shard) : context_(context), shard_(shard) {}

  void add(StoredLink stored);
  // The log has this entry at `offset`. A link that isn't open lay below the log's base.
  void add_outcome(const OutcomeEntry& outcome_entry, Offset offset);
  // The entries from `end` on are dead.
  void truncate(Offset end);
  // The link's outcome is ordered: indexes its record, and returns that's number, or zero.
  SeqNum close(Offset link);

  // Learns what the hints show, and asks home shards for the rest.
  void poll(bool primary);
  // Whether any shard's cut may tell it more.
  bool follows_cuts() const { return !undecided_.empty(); }
  // `complete`: this replica has settled all that is ordered.
  void on_outcome(const TellOutcome& told, bool complete);

  // For a primary: outcomes that the log lacks, each given once. A new one must call recall_outcomes first.
  std::vector<OutcomeEntry> take_outcomes();
  void recall_outcomes();

  // The attempt's link, or null.
  const OpenLink* find(const Attempt& attempt) const;
  // None of these links belongs to a record up to the result, of this shard or else of any.
  SeqNum closed_through(std::optional<ShardId> home = std::nullopt) const;
  // Oldest first.
  std::map<Offset, OpenLink>& all() { return links_; }
  const std::map<Offset, OpenLink>& all() const { return links_; }
  // Null if the tag has no open link. Only the first call after news walks the tag's links.
  const LinkSummary* summary(const TagKey& tag) const { return links_.empty() ? nullptr : summarize(tag); }
  // Grows whenever more is known.
  uint64_t news() const { return news_; }

 private:
  struct AttemptHash {
    size_t operator()(const Attempt& attempt) const {
      return attempt.counter ^ uint64_t { attempt.home } << 48 ^ uint64_t { attempt.epoch.value } << 32;
    }
  };

  struct TagLinks {
    boost::container::small_vector<OpenLink*, 2> links;
    LinkSummary summary;
    std::optional<uint64_t> summarized_at;  // By `version`.
  };

  // Changes whenever a link does, or becomes ordered.
  uint64_t version() const { return news_ + ordered().value; }
  Offset ordered() const { return context_.state().shard(shard_).ordered.length; }
  const LinkSummary* summarize(const TagKey& tag) const;
  void count_undecided(const OpenLink& link, LinkSummary& summary) const;
  void learn(OpenLink& link, bool primary);
  // Whether they show where the record stands.
  bool read_hints(OpenLink& link);
  void ask(OpenLink& link);
  void erase(std::map<Offset, OpenLink>::iterator link);

  Context& context_;
  const ShardId shard_;
  std::map<Offset, OpenLink> links_;
  mutable boost::unordered_flat_map<TagKey, TagLinks> by_tag_;
  // A log from an earlier version may have several links of one attempt. This has the first.
  boost::unordered_flat_map<Attempt, const OpenLink*, AttemptHash> by_attempt_;
  // These two spare a turn the walk over all links. Either may name links that no longer belong in it.
  std::vector<OpenLink*> undecided_;  // Null for one that is erased.
  std::vector<Offset> unlogged_;
  boost::unordered_flat_set<Attempt, AttemptHash> asking_;  // The appends that have a link to ask for them.
  Age given_up_;                                            // Of the last link that was.
  uint64_t news_ = 0;
  MetaIndex learned_at_;
  Time next_ask_{};
};

}  // namespace metalog::storage
