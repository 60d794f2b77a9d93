#include "server/storage/replica/key_owners.h"

namespace metalog::storage {
namespace {

constexpr size_t kLoadsInFlight = 16;
constexpr size_t kServedInATurn = 1024;
// Most entries have all their tags in so many bytes.
constexpr uint32_t kHeadBytes = 512;
constexpr Duration kDiskPatience = 500ms;

}  // namespace

KeyOwners::Finding KeyOwners::bind(const RecordView& record) {
  Finding finding;
  if (!context_.hasher().is_forgeable()) return finding;
  const auto bind_if_here = [&](Bytes tag) {
    if (context_.home_of(tag) == replica_log_.shard()) finding.add(bind(tag));
  };
  bind_if_here(record.tag);
  record.for_each_also(bind_if_here);
  return finding;
}

KeyOwners::Finding KeyOwners::bind(Bytes tag) {
  using enum Finding::Kind;
  if (!context_.hasher().is_forgeable()) return {kOwn};
  const TagKey key = context_.key_of(tag);
  // These two have postings of records that don't carry them.
  if (key == kWholeShard) return {kForeign};
  if (const NoteTag& notes = context_.note_tag(replica_log_.shard()); key == notes.key)
    return {tag == notes.text ? kOwn : kForeign};
  if (const auto waiting = tickets_.find(key); waiting != tickets_.end()) return {kWait, waiting->second};

  const Epoch epoch = replica_log_.ordering().epoch;
  const uint64_t digest = digest_of(tag);
  std::optional<uint64_t> owner = context_.known_owners.find(key, epoch);
  if (!owner) {
    const Search search = find_owner(key, line_.size() < kLoadsInFlight, owner);
    if (search == Search::kLater) return {kWait};
    if (search == Search::kNeedsDisk) {
      if (line_.empty()) loaded_at_ = context_.env.now;
      line_.push_back({key});
      return {kWait, tickets_[key] = served_ + line_.size()};
    }
    context_.known_owners.add(key, epoch, owner.value_or(digest));
  }
  return {owner.value_or(digest) == digest ? kOwn : kForeign};
}

void KeyOwners::poll() {
  if (std::exchange(seen_loads_, context_.loads_finished()) != seen_loads_) loaded_at_ = context_.env.now;
  size_t loading = 0;
  size_t looked_at = 0;
  for (auto next = line_.begin(); next != line_.end() && loading < kLoadsInFlight; ++next) {
    if (next->done) continue;
    if (++looked_at > kServedInATurn) {
      context_.wake_at(context_.env.now);
      break;
    }
    std::optional<uint64_t> owner;
    if (find_owner(next->key, true, owner) == Search::kNeedsDisk) {
      ++loading;
      continue;
    }
    // Without an owner, whoever waits for the key will look again, and find that out without the disk.
    if (owner) context_.known_owners.add(next->key, replica_log_.ordering().epoch, *owner);
    next->done = true;
    tickets_.erase(next->key);
  }
  for (; !line_.empty() && line_.front().done; line_.pop_front()) ++served_;
}

bool KeyOwners::stuck() const {
  return !line_.empty() && seen_loads_ == context_.loads_finished() &&
         context_.env.now - loaded_at_ > kDiskPatience;
}

KeyOwners::Search KeyOwners::search_of(Lookup lookup) {
  if (lookup == Lookup::kReady) return Search::kDone;
  return lookup == Lookup::kWait ? Search::kNeedsDisk : Search::kLater;
}

// All that a key has agrees on the text, so any one witness will do.
KeyOwners::Search KeyOwners::find_owner(const TagKey& key, bool may_load, std::optional<uint64_t>& owner) {
  const Trims& trims = context_.state().trims();
  const Lookup lookup = history_.find(key, {trims.before - 1, SeqNum::max(), 1, true}, postings_);
  if (lookup != Lookup::kReady) return search_of(lookup);
  if (!postings_.empty()) return owner_in(postings_.front(), key, may_load, owner);

  // These will soon have a number, or be gone.
  if (replica_log_.has_pending(key) || replica_log_.through() < trims.at) return Search::kLater;
  const TagLinks* links = replica_log_.links().of_tag(key);
  if (links == nullptr || !links->has_undecided()) return find_held_owner(key, may_load, owner);
  // This one may stay undecided for as long as its home is down.
  const Offset link = links->first_undecided();
  if (replica_log_.staged(link)) return Search::kLater;
  return owner_in({.location = replica_log_.links().all().at(link).location}, key, may_load, owner);
}

KeyOwners::Search KeyOwners::find_held_owner(const TagKey& key, bool may_load,
                                             std::optional<uint64_t>& owner) {
  Hold hold;
  Lookup lookup = history_.hold_at_trim(key, hold);
  if (lookup != Lookup::kReady || !hold.keeps_records()) return search_of(lookup);
  if (!may_load) return Search::kNeedsDisk;
  if (Bytes name; hold.state() == HoldState::kHeld) {
    lookup = history_.name_of(key, hold.newest(), name);
    if (lookup == Lookup::kReady) owner = digest_of(name);
    return search_of(lookup);
  }
  const SeqNum kept_from = hold.kept_from(context_.state().trims().before);
  lookup = history_.find_held(key, {kept_from - 1, SeqNum::max(), 1, true}, postings_);
  if (lookup != Lookup::kReady || postings_.empty()) return search_of(lookup);
  return owner_in(postings_.front(), key, may_load, owner);
}

KeyOwners::Search KeyOwners::owner_in(const Posting& posting, const TagKey& key, bool may_load,
                                      std::optional<uint64_t>& owner) {
  Entry entry;
  if (const Lookup lookup = read_names(key, posting, may_load, entry); lookup != Lookup::kReady)
    return search_of(lookup);
  const auto take_if_owner = [&](Bytes tag) {
    if (!owner && context_.key_of(tag) == key) owner = digest_of(tag);
  };
  take_if_owner(entry.record.tag);
  entry.record.for_each_also(take_if_owner);
  return Search::kDone;
}

// The entry's data may be left out.
Lookup KeyOwners::read_names(const TagKey& key, const Posting& posting, bool may_load, Entry& entry) {
  const Location location = posting.location;
  if (is_copy(location)) return history_.read(key, posting, entry);
  if (Bytes recent = context_.log.read_recent(location); take_entry(recent, entry)) return Lookup::kReady;
  if (!may_load) return Lookup::kWait;
  if (location.size_bytes > kHeadBytes) {
    Bytes head;
    if (const Lookup lookup = context_.log.read({location.position, kHeadBytes}, head);
        lookup != Lookup::kReady)
      return lookup;
    padded_.assign(head).resize(location.size_bytes);
    Bytes whole = padded_;
    if (take_entry(whole, entry) && entry.record.data.data() <= padded_.data() + kHeadBytes)
      return Lookup::kReady;
  }
  return history_.read(key, posting, entry);
}

uint64_t KeyOwners::digest_of(Bytes tag) const {
  return secure_hash128(tag, static_cast<uint64_t>(context_.env.cluster)).high;
}

}  // namespace metalog::storage
