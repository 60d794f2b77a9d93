// Before the second cluster version, a posting under a further tag had no hash of its record's ID. The held
// file adds one, but a short window of IDs may end before the record is copied. This covers that time.
#pragma once

#include <map>

#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

class UnhashedIds {
 public:
  UnhashedIds(Context& context, const ReplicaLog& replica_log)
      : context_(context), replica_log_(replica_log), history_(context, replica_log) {}

  bool any() const;
  // Adds to `found` the tag's trimmed postings that should have this hash.
  Lookup find(const TagKey& tag, uint32_t further_hash, std::vector<Posting>& found);

 private:
  struct OfTag {
    SeqNum read_through;
    std::multimap<uint32_t, Posting> by_hash;
  };

  Lookup read_page(const TagKey& tag, OfTag& known);

  Context& context_;
  const ReplicaLog& replica_log_;
  TagHistory history_;
  SeqNum copied_forward_;  // When `tags_` was last emptied.
  std::map<TagKey, OfTag> tags_;
};

}  // namespace metalog::storage
