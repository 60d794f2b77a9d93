#include "server/storage/index/prefetcher.h"

namespace metalog::tag_index {
namespace {

// More would leave the processor's cache before they were used.
constexpr size_t kMaxWishes = 2048;

}  // namespace

void Prefetcher::save(std::vector<Wish>& wishes, const Wish& wish) {
  if (wishes.size() == kMaxWishes) return;
  wishes.push_back(wish);
  recent_.active().prefetch_slot(wish.space, wish.tag);
}

// Goes from the newest table to the oldest, with the wishes that no entry has settled yet.
template <class Settles>
void Prefetcher::fetch_entries(std::vector<Wish>& wishes, Settles settles) {
  for (const Recent::Kept& held : recent_.tables()) {
    const Table& table = *held.table;
    if (&table != &recent_.active()) {
      std::erase_if(wishes, [&](const Wish& wish) { return table.max_seq() <= wish.range.after; });
      for (const Wish& wish : wishes) table.prefetch_slot(wish.space, wish.tag);
    }
    for (const Wish& wish : wishes) table.prefetch_entry(wish.space, wish.tag);
    std::erase_if(wishes, [&](const Wish& wish) {
      const Table::Entry* entry = table.find(wish.space, wish.tag);
      return entry != nullptr && (settles(table, *entry, wish) || entry->born_here);
    });
  }
  wishes.clear();
}

void Prefetcher::fetch_for_adds() {
  const Table& table = recent_.active();
  for (const Wish& wish : tags_) table.prefetch_entry(wish.space, wish.tag);
  for (const Wish& wish : tags_) {
    const Table::Entry* entry = wish.id_hash != 0 ? table.find(wish.space, wish.tag) : nullptr;
    if (entry != nullptr) table.prefetch_id(*entry, wish.id_hash);
  }
  tags_.clear();
}

void Prefetcher::fetch_for_ids() {
  fetch_entries(tags_, [](const Table& table, const Table::Entry& entry, const Wish& wish) {
    table.prefetch_id(entry, wish.id_hash);
    return false;
  });
}

void Prefetcher::fetch_for_ranges() {
  fetch_entries(ranges_, [&](const Table& table, const Table::Entry& entry, const Wish& wish) {
    const PostingRange& range = wish.range;
    if (entry.newest.last <= range.after) return false;
    table.prefetch_posting(entry.newest.head);
    const bool latest = range.backward && range.limit == 1;
    walks_.push_back({&table, entry.newest.head, range.after, latest});
    return latest;
  });
  while (!walks_.empty()) {
    size_t kept = 0;
    for (Walk walk : walks_) {
      const Posting posting = walk.table->posting(walk.posting);
      if (posting.seq <= walk.after) continue;
      upcoming_(posting.location);
      walk.posting = walk.only_one ? 0 : walk.table->previous(walk.posting);
      if (walk.posting == 0) continue;
      walk.table->prefetch_posting(walk.posting);
      walks_[kept++] = walk;
    }
    walks_.resize(kept);
  }
}

}  // namespace metalog::tag_index
