#include "server/storage/replica/chosen_ids.h"

#include "common/wire/chosen_ids.h"
#include "common/wire/workflow.h"
#include "server/storage/holds/spaces.h"

namespace metalog::storage {
namespace {

// An ID's key has this in the 52 highest bits of its low half, which tells its marker from a tag's in a
// peer's page or a backup. The other 76 bits are a hash.
constexpr uint64_t kIdKeyMark = 0xc405'e21d'5eed'1000;
constexpr uint64_t kIdKeyHashBits = 0xfff;

TagKey key_of_id(const TagKey& tag, Bytes id) {
  const Hash128 hash = secure_hash128(encoded(tag).append(id), kIdKeyMark);
  return {hash.high, kIdKeyMark | (hash.low & kIdKeyHashBits)};
}

// An erased input no longer says which key its start had, so it counts for every key. No key is empty.
TagKey key_of_any_start(const TagKey& tag) { return key_of_id(tag, std::string(wire::kInputId) + '\n'); }

// Most shards have no such ID, and their index needs no space for them.
bool is_in_use(const Index& index, ShardId space) { return !index.reclaimed(space).forgettings.empty(); }

// The index takes each ID for a tag that is trimmed with its record, and forgotten when it expires.
Trims as_trims(SeqNum trimmed_before, SeqNum expired_before) {
  return {.before = std::max(trimmed_before, expired_before), .forgettings = {{SeqNum(), expired_before}}};
}

}  // namespace

bool is_key_of_id(const TagKey& key) { return (key.low & ~kIdKeyHashBits) == kIdKeyMark; }

void add_marker(Index& index, ShardId shard, const Marker& marker) {
  if (!is_key_of_id(marker.tag)) return index.add(shard, marker.tag, {marker.seq});
  const ShardId space = chosen_ids_space_of(shard);
  if (!is_in_use(index, space)) index.reclaim(space, as_trims({}, SeqNum(1)));
  index.add(space, marker.tag, {marker.seq});
}

void ChosenIds::add(const TagKey& tag, const Entry& entry, Ordinal ordinal) {
  if (context_.chosen_ids_age == 0s) return;
  if (const auto id = wire::chosen_id_of(entry.record, entry.erased))
    pending_.push_back({ordinal, key_of_id(tag, *id)});
  if (entry.erased && entry.record.id == wire::kInputId) pending_.push_back({ordinal, key_of_any_start(tag)});
}

// A replica has applied every upgrade that precedes the cut which it settles.
void ChosenIds::settle(Ordinal end, const SeqRange& numbers) {
  for (; !pending_.empty() && pending_.front().ordinal < end; pending_.pop_front()) {
    if (context_.state().version() >= kThirdClusterVersion)
      add_marker(context_.index, shard_, {pending_.front().key, numbers.seq_of(pending_.front().ordinal)});
  }
}

void ChosenIds::truncate(Ordinal end) {
  while (!pending_.empty() && pending_.back().ordinal >= end) pending_.pop_back();
}

// It goes by the time for which the cluster has served, so no wrong clock frees an ID.
SeqNum ChosenIds::expired_before() const {
  const State& state = context_.state();
  const auto age_ms = static_cast<uint64_t>(context_.chosen_ids_age / 1ms);
  if (age_ms == 0) return state.tail() + 1;
  const uint64_t served_ms = state.served_ms().value_or(0);
  return (served_ms < age_ms ? SeqNum() : state.last_by(served_ms - age_ms)) + 1;
}

void ChosenIds::expire() {
  Index& index = context_.index;
  const ShardId space = chosen_ids_space_of(shard_);
  if (!is_in_use(index, space)) return;
  const Trims& known = index.reclaimed(space);
  const Trims trims = as_trims(std::max(known.before, context_.state().trims().before),
                               std::max(known.forgotten_before(), expired_before()));
  if (trims == known) return;
  index.reclaim(space, trims);
  // Merges go by the durable checkpoint, and a full disk takes no records that would bring the next.
  if (context_.log.full()) context_.request_checkpoint();
}

Lookup ChosenIds::find(const TagKey& tag, const RecordView& record, SeqNum& used) const {
  const ShardId space = chosen_ids_space_of(shard_);
  const auto id = is_in_use(context_.index, space) ? wire::chosen_id_of(record) : std::nullopt;
  if (!id) return Lookup::kReady;
  const auto look_up = [&](const TagKey& key) {
    std::vector<Posting> found;
    const Lookup lookup =
        context_.index.find(space, key, {expired_before() - 1, SeqNum::max(), 1, true}, found);
    if (!found.empty()) used = std::max(used, found.front().seq);
    return lookup;
  };
  const Lookup lookup = look_up(key_of_id(tag, *id));
  const bool has_key = record.id == wire::kInputId && *id != wire::kInputId;
  return has_key ? std::max(lookup, look_up(key_of_any_start(tag))) : lookup;
}

Lookup ChosenIds::markers(SeqNum before, std::optional<TagKey>& cursor, std::vector<Marker>& found) const {
  const Lookup lookup = context_.index.markers(chosen_ids_space_of(shard_), before, cursor, found);
  std::erase_if(found, [expired = expired_before()](const Marker& marker) { return marker.seq < expired; });
  return lookup;
}

}  // namespace metalog::storage
