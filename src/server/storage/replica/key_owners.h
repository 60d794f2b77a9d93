// Where a client can make a tag that has another's key, the primary lets a key have only one text: that of
// the records or the hold which it has already. See docs/protocol/shards.md.
#pragma once

#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

// For the primary of one epoch.
class KeyOwners {
 public:
  // Ordered so that the greatest speaks for several tags.
  enum class Finding { kOwn, kWait, kForeign };

  KeyOwners(Context& context, const ReplicaLog& replica_log)
      : context_(context), replica_log_(replica_log), history_(context, replica_log) {}

  // A key that has no text yet gets this one. The finding holds until the turn ends.
  Finding claim(Bytes tag);
  // The same for those of the record's tags that are at home on this shard.
  Finding claim(const RecordView& record);

 private:
  // `owner` stays empty if the key has no text.
  Lookup find_owner(const TagKey& key, std::optional<Bytes>& owner);
  Lookup owner_in(Location location, const TagKey& key, std::optional<Bytes>& owner);
  uint64_t digest_of(Bytes tag) const;

  Context& context_;
  const ReplicaLog& replica_log_;
  TagHistory history_;
  std::vector<Posting> postings_;
};

}  // namespace metalog::storage
