// The links in a replica's log whose outcomes aren't ordered yet, and what is known of their records. The
// metalog's completions give the numbers. Only that an attempt was given up takes a word from its home, or
// the end of its epoch, and no read waits for that.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "server/storage/links/tag_links.h"
#include "server/storage/replica/context.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

class OpenLinks {
 public:
  OpenLinks(Context& context, ShardId shard) : context_(context), shard_(shard) {}

  void add(StoredLink stored);
  // The links from `first` on have locations within their batch, which now has this position.
  void place(Offset first, uint64_t position);
  // The log has this entry at `offset`. A link that isn't open lay below the log's base.
  void add_outcome(const OutcomeEntry& outcome_entry, Offset offset);
  // The entries from `end` on are dead.
  void truncate(Offset end);
  // The link's outcome is ordered: indexes its record, and returns that's number, or zero. Its postings
  // replace the content of `indexed`.
  SeqNum close(Offset link, std::vector<TaggedPosting>& indexed);

  // Takes the new completions. The log must have the links of all records up to `through`. It is `complete`
  // if it has settled all that is ordered.
  void learn(SeqNum through, bool complete);
  // No link without an outcome belongs to a record up to this number, unless that is unlisted.
  SeqNum known_through() const { return known_through_; }
  // For the leader. Nothing if the metalog says as much already.
  std::optional<wire::ClosedLinks> closed() const;

  // The rest of the outcomes are a primary's to find. A new one must call take_over first.
  void take_over();
  // Gives up the links whose attempts have ended, and asks about those that take long.
  void review();
  // A home may have a new epoch.
  void review_soon() { review_at_ = {}; }
  void on_ended(const TellEnded& told);
  void on_outcome(const TellOutcome& told);
  // Outcomes that the log lacks, each given once.
  std::vector<OutcomeEntry> take_outcomes();
  void forget_unlogged() { unlogged_.clear(); }

  // The attempt's first link, or null.
  const OpenLink* find(const Attempt& attempt) const;
  // Oldest first.
  const std::map<Offset, OpenLink>& all() const { return links_; }
  // Null if no open link has given the tag a record, or still may.
  const TagLinks* of_tag(const TagKey& tag) const { return by_tag_.empty() ? nullptr : find(tag); }
  // Grows whenever more is known.
  uint64_t news() const { return news_; }

 private:
  // A link that comes again after its outcome is logged is written again.
  using ByAttempt = std::multimap<Attempt, OpenLink*>;

  const TagLinks* find(const TagKey& tag) const;
  // A link changes only between these two.
  void uncount(const OpenLink& link);
  void count(const OpenLink& link);
  void set_outcome(OpenLink& link, const Outcome& outcome);
  // For an outcome that the log doesn't have.
  void decide(OpenLink& link, const Outcome& outcome);
  void take(const Completion& completion);
  void give_up_if_ended(OpenLink& link);
  // Takes all the links of one home.
  void review(ByAttempt::iterator begin, ByAttempt::iterator end);
  void erase(std::map<Offset, OpenLink>::iterator link);

  Context& context_;
  const ShardId shard_;
  std::map<Offset, OpenLink> links_;
  boost::unordered_flat_map<TagKey, TagLinks> by_tag_;
  std::vector<TagLinks> spares_;  // Empty ones, kept for their memory.
  ByAttempt by_attempt_;
  size_t undecided_ = 0;
  std::vector<Offset> unlogged_;  // It may name links that no longer belong in it.
  SeqNum known_through_;
  uint64_t news_ = 0;
  boost::container::flat_set<ShardId> unanswered_;  // Homes that were asked which attempts have ended.
  uint64_t reviews_ = 0;
  Time review_at_{};
};

}  // namespace metalog::storage
