#include "server/storage/index/table.h"

#include <bit>

namespace metalog::tag_index {
namespace {

// A chain is closed at this length, and split if late postings double it.
constexpr uint32_t kChainLength = 32;
constexpr size_t kLeastPostings = 4;
constexpr size_t kMostPostings = 1 << 23;

uint64_t id_bit(uint32_t id_hash, size_t word) { return uint64_t{1} << ((id_hash >> (6 * word)) % 64); }

bool may_have_id(const Table::Entry& entry, uint32_t id_hash) {
  for (size_t word = 0; word < entry.ids.size(); ++word) {
    if ((entry.ids[word] & id_bit(id_hash, word)) == 0) return false;
  }
  return true;
}

}  // namespace

Table::Table(size_t postings)
    : target_(static_cast<uint32_t>(std::clamp(postings, kLeastPostings, kMostPostings))),
      capacity_(target_ + target_ / 8),
      tag_capacity_((capacity_ + 1) / 2),
      slot_mask_(std::bit_ceil(target_) - 1),
      id_mask_(2 * std::bit_ceil(target_) - 1),
      nodes_(capacity_ + 1),
      entries_(tag_capacity_ + 1),
      slots_(slot_mask_ + 1),
      id_slots_(id_mask_ + 1),
      older_(1) {
  older_.reserve(capacity_ / kChainLength + 1);
}

void Table::prepare(uint32_t expected_tags) {
  entries_.populate(size_t{expected_tags} * sizeof(Entry));
  nodes_.populate();
  slots_.populate();
  id_slots_.populate();
  slots_.zero();
  id_slots_.zero();
  older_.resize(1);
  size_ = 0;
  tags_ = 0;
  max_seq_ = {};
}

void Table::add(Space space, const TagKey& tag, const Posting& posting) {
  CHECK(size_ < capacity_);
  const uint32_t tag_number = enter(space, tag);
  const uint32_t number = ++size_;
  const Location& location = posting.location;
  nodes_[number] = {
      posting.seq, posting.time_ms, location.position, location.size_bytes, posting.id_hash, tag_number, 0};
  max_seq_ = std::max(max_seq_, posting.seq);

  Entry& entry = entries_[tag_number];
  if (posting.seq > entry.newest.last) {
    link_last(entry, number);
  } else {
    link_late(entry, number);
  }
  note_id(entry, number);
}

uint32_t Table::enter(Space space, const TagKey& tag) {
  uint32_t& slot = slots_[slot_of(space, tag)];
  if (slot == 0) {
    CHECK(tags_ < tag_capacity_);
    entries_[++tags_] = Entry{.tag = tag, .space = space};
    slot = check_bits(hash_of(space, tag)) | tags_;
  }
  return slot & kNumberMask;
}

void Table::link_last(Entry& entry, uint32_t number) {
  if (entry.newest.length >= kChainLength) {
    older_chains(entry).push_back(entry.newest);
    entry.newest = {};
  }
  nodes_[number].previous = entry.newest.head;
  entry.newest = {nodes_[number].seq, number, entry.newest.length + 1};
}

void Table::link_late(Entry& entry, uint32_t number) {
  CHECK(number == size_);
  Node& node = nodes_[number];
  const size_t at = chain_reaching(entry, node.seq);
  Chain& chain = at < older_[entry.older].size() ? older_[entry.older][at] : entry.newest;
  uint32_t* link = &chain.head;
  while (*link != 0 && nodes_[*link].seq > node.seq) link = &nodes_[*link].previous;

  if (*link != 0 && nodes_[*link].seq == node.seq) {
    if (!supersedes(posting(number), posting(*link))) return;
    node.previous = nodes_[*link].previous;
    *link = number;
    return;
  }
  node.previous = std::exchange(*link, number);
  if (++chain.length < 2 * kChainLength) return;

  older_chains(entry);
  uint32_t middle = chain.head;
  for (uint32_t i = 1; i < kChainLength; ++i) middle = nodes_[middle].previous;
  const uint32_t lower = std::exchange(nodes_[middle].previous, 0);
  chain.length = kChainLength;
  std::vector<Chain>& older = older_[entry.older];
  older.insert(older.begin() + static_cast<ptrdiff_t>(at), {nodes_[lower].seq, lower, kChainLength});
}

// The first call for a tag moves its request IDs from its own small filter to the table's.
std::vector<Table::Chain>& Table::older_chains(Entry& entry) {
  if (entry.older == 0) {
    entry.older = older_.size();
    older_.emplace_back();
    // The posting that is being added is noted afterwards.
    for (uint32_t at = entry.newest.head; at != 0; at = nodes_[at].previous) {
      if (at != size_) note_id(entry, at);
    }
  }
  return older_[entry.older];
}

// The first chain that ends at or above `seq`. The newest comes after the older ones, and reaches all.
size_t Table::chain_reaching(const Entry& entry, SeqNum seq) const {
  if (entry.older == 0) return 0;
  const std::vector<Chain>& older = older_[entry.older];
  return std::ranges::lower_bound(older, seq, {}, &Chain::last) - older.begin();
}

void Table::note_id(Entry& entry, uint32_t number) {
  if (!has_id(entry.tag, posting(number))) return;
  const Node& node = nodes_[number];
  if (entry.older == 0) {
    if (may_have_id(entry, node.id_hash)) entry.ids_may_repeat = 1;
    for (size_t word = 0; word < entry.ids.size(); ++word) entry.ids[word] |= id_bit(node.id_hash, word);
    return;
  }
  const uint64_t hash = hash_of_id(entry, node.id_hash);
  size_t at = hash & id_mask_;
  while (id_slots_[at] != 0) at = (at + 1) & id_mask_;
  id_slots_[at] = check_bits(hash) | number;
}

void Table::collect_id(const Entry& entry, uint32_t id_hash, std::vector<Posting>& found) const {
  if (entry.older == 0) {
    if (!may_have_id(entry, id_hash)) return;
    for (uint32_t at = entry.newest.head; at != 0; at = nodes_[at].previous) {
      if (nodes_[at].id_hash != id_hash) continue;
      found.push_back(posting(at));
      // A retry mostly finds the newest posting, and each older one would be another miss of the cache.
      if (entry.ids_may_repeat == 0) return;
    }
    return;
  }
  const uint64_t hash = hash_of_id(entry, id_hash);
  for (size_t at = hash & id_mask_; id_slots_[at] != 0; at = (at + 1) & id_mask_) {
    if ((id_slots_[at] & ~kNumberMask) != check_bits(hash)) continue;
    const uint32_t number = id_slots_[at] & kNumberMask;
    const Node& node = nodes_[number];
    if (node.id_hash == id_hash && &entries_[node.tag] == &entry) found.push_back(posting(number));
  }
}

// Appends the chain's postings in the range, falling, until `found` has `stop_at`.
void Table::walk(const Chain& chain, const PostingRange& range, size_t stop_at,
                 std::vector<Posting>& found) const {
  for (uint32_t at = chain.head; at != 0 && found.size() < stop_at; at = nodes_[at].previous) {
    const SeqNum seq = nodes_[at].seq;
    if (seq <= range.after) return;
    if (seq <= range.upto) found.push_back(posting(at));
  }
}

void Table::collect(const Entry& entry, const PostingRange& range, std::vector<Posting>& found) const {
  if (entry.newest.last <= range.after) return;
  const size_t stop_at = found.size() + std::min<size_t>(range.limit, size_);
  const std::vector<Chain>& older = older_[entry.older];
  const auto chain = [&](size_t at) -> const Chain& { return at < older.size() ? older[at] : entry.newest; };
  const size_t low = range.after == SeqNum() ? 0 : chain_reaching(entry, range.after + 1);
  const size_t high = range.upto >= entry.newest.last ? older.size() : chain_reaching(entry, range.upto);

  if (range.backward) {
    for (size_t at = high + 1; at-- > low && found.size() < stop_at;) walk(chain(at), range, stop_at, found);
    return;
  }
  for (size_t at = low; at <= high && found.size() < stop_at; ++at) {
    const auto begin = static_cast<ptrdiff_t>(found.size());
    walk(chain(at), range, SIZE_MAX, found);
    std::reverse(found.begin() + begin, found.end());
  }
  if (found.size() > stop_at) found.resize(stop_at);
}

}  // namespace metalog::tag_index
