// Where a client can make a tag that has another's key, the primary lets a key have only one text: that of
// the records or the hold which it has already. See docs/protocol/shards.md.
#pragma once

#include <deque>

#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

// For the primary of one epoch.
class KeyOwners {
 public:
  struct Finding {
    // Ordered so that the greatest speaks for several tags.
    enum class Kind { kOwn, kWait, kForeign };

    void add(const Finding& other) { *this = {std::max(kind, other.kind), std::max(ticket, other.ticket)}; }

    Kind kind = Kind::kOwn;
    uint64_t ticket = 0;  // Asking again is of no use until so many are `served`.
  };

  KeyOwners(Context& context, const ReplicaLog& replica_log)
      : context_(context), replica_log_(replica_log), history_(context, replica_log) {}

  // A key that has no text yet gets this one. The finding holds until the turn ends.
  Finding bind(Bytes tag);
  // The same for those of the record's tags that are at home on this shard.
  Finding bind(const RecordView& record);

  // Keys whose text is on the disk wait in line, so that no burst of them loses its loads from the cache.
  void poll();
  uint64_t served() const { return served_; }
  bool is_idle() const { return line_.empty(); }
  // The line has waited long for a disk that has finished no read since.
  bool stuck() const;

 private:
  enum class Search { kDone, kNeedsDisk, kLater };

  struct Waiting {
    TagKey key;
    bool done = false;
  };

  // `owner` is the digest of the key's text, and stays empty if it has none.
  Search find_owner(const TagKey& key, bool may_load, std::optional<uint64_t>& owner);
  Search find_held_owner(const TagKey& key, bool may_load, std::optional<uint64_t>& owner);
  Search owner_in(const Posting& posting, const TagKey& key, bool may_load, std::optional<uint64_t>& owner);
  Lookup read_names(const TagKey& key, const Posting& posting, bool may_load, Entry& entry);
  static Search search_of(Lookup lookup);
  uint64_t digest_of(Bytes tag) const;

  Context& context_;
  const ReplicaLog& replica_log_;
  TagHistory history_;
  std::deque<Waiting> line_;
  boost::unordered_flat_map<TagKey, uint64_t> tickets_;  // Of the keys in the line that aren't done.
  uint64_t served_ = 0;                                  // How many have left it.
  uint64_t seen_loads_ = 0;
  Time loaded_at_;
  std::vector<Posting> postings_;
  std::string padded_;
};

}  // namespace metalog::storage
