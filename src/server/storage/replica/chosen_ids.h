// Remembers the IDs that callers have chosen, as in common/wire/chosen_ids.h, past the trims that take their
// records. Each is a marker in a space of the index that only its age empties. So a release writes nothing
// for it, and it goes wherever the shard's markers go: to new replicas and into backups.
#pragma once

#include <deque>

#include "server/storage/replica/context.h"
#include "server/storage/replica/entry.h"

namespace metalog::storage {

// Whether a marker with this key is an ID's.
bool is_key_of_id(const TagKey& key);
// Indexes one of a peer's or a backup's markers, which may be a tag's or an ID's.
void add_marker(Index& index, ShardId shard, const Marker& marker);

class ChosenIds {
 public:
  ChosenIds(Context& context, ShardId shard) : context_(context), shard_(shard) {}

  // For each record of the log in turn. It is pending until `settle` or `truncate` reaches it.
  void add(const TagKey& tag, const Entry& entry, Ordinal ordinal);
  void settle(Ordinal end, const SeqRange& numbers);
  void truncate(Ordinal end);
  // Lets the index drop those that are old enough.
  void expire();

  // `used` rises to the number of a settled record that had this one's ID, if that is still remembered.
  Lookup find(const TagKey& tag, const RecordView& record, SeqNum& used) const;
  // As Index::markers.
  Lookup markers(SeqNum before, std::optional<TagKey>& cursor, std::vector<Marker>& found) const;

 private:
  struct Pending {
    Ordinal ordinal;
    TagKey key;
  };

  // The IDs of the records below this are free.
  SeqNum expired_before() const;

  Context& context_;
  const ShardId shard_;
  std::deque<Pending> pending_;
};

}  // namespace metalog::storage
