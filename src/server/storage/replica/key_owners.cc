#include "server/storage/replica/key_owners.h"

namespace metalog::storage {

KeyOwners::Finding KeyOwners::claim(const RecordView& record) {
  Finding finding = Finding::kOwn;
  if (!context_.hasher().is_forgeable()) return finding;
  // It goes on after a lookup that must wait, so that the loads overlap.
  const auto claim_if_here = [&](Bytes tag) {
    if (context_.home_of(tag) == replica_log_.shard()) finding = std::max(finding, claim(tag));
  };
  claim_if_here(record.tag);
  record.for_each_also(claim_if_here);
  return finding;
}

KeyOwners::Finding KeyOwners::claim(Bytes tag) {
  if (!context_.hasher().is_forgeable()) return Finding::kOwn;
  const TagKey key = context_.key_of(tag);
  // These two have postings of records that don't carry them.
  if (key == kWholeShard) return Finding::kForeign;
  if (const NoteTag& notes = context_.note_tag(replica_log_.shard()); key == notes.key)
    return tag == notes.text ? Finding::kOwn : Finding::kForeign;

  const Epoch epoch = replica_log_.ordering().epoch;
  std::optional<uint64_t> digest = context_.known_owners.find(key, epoch);
  if (!digest) {
    std::optional<Bytes> owner;
    if (find_owner(key, owner) != Lookup::kReady) return Finding::kWait;
    digest = digest_of(owner.value_or(tag));
    context_.known_owners.add(key, epoch, *digest);
  }
  return digest == digest_of(tag) ? Finding::kOwn : Finding::kForeign;
}

// All that a key has agrees on the text, so any one witness will do.
Lookup KeyOwners::find_owner(const TagKey& key, std::optional<Bytes>& owner) {
  const Trims& trims = context_.state().trims();
  Lookup lookup = history_.find(key, {trims.before - 1, SeqNum::max(), 1, true}, postings_);
  if (lookup != Lookup::kReady) return lookup;
  if (!postings_.empty()) return owner_in(postings_.front().location, key, owner);

  // These will soon have a number, or be gone.
  if (replica_log_.has_pending(key) || replica_log_.through() < trims.at) return Lookup::kWait;
  const TagLinks* links = replica_log_.links().of_tag(key);
  if (links != nullptr && links->has_undecided()) {
    // This one may stay undecided for as long as its home is down.
    const Offset link = links->first_undecided();
    if (replica_log_.staged(link)) return Lookup::kWait;
    return owner_in(replica_log_.links().all().at(link).location, key, owner);
  }

  Hold hold;
  lookup = history_.hold_at_trim(key, hold);
  if (lookup != Lookup::kReady || !hold.keeps_records()) return lookup;
  if (hold.state() == HoldState::kHeld) return history_.name_of(key, hold.newest(), owner.emplace());
  lookup = history_.find_held(key, {hold.kept_from(trims.before) - 1, SeqNum::max(), 1, true}, postings_);
  if (lookup != Lookup::kReady || postings_.empty()) return lookup;
  return owner_in(postings_.front().location, key, owner);
}

Lookup KeyOwners::owner_in(Location location, const TagKey& key, std::optional<Bytes>& owner) {
  Entry entry;
  if (const Lookup lookup = history_.read(location, entry); lookup != Lookup::kReady) return lookup;
  const auto take_if_owner = [&](Bytes tag) {
    if (!owner && context_.key_of(tag) == key) owner = tag;
  };
  take_if_owner(entry.record.tag);
  entry.record.for_each_also(take_if_owner);
  return Lookup::kReady;
}

uint64_t KeyOwners::digest_of(Bytes tag) const {
  return secure_hash128(tag, static_cast<uint64_t>(context_.env.cluster)).high;
}

}  // namespace metalog::storage
