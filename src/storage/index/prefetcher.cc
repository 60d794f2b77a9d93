#include "storage/index/prefetcher.h"

namespace metalog::tag_index {
namespace {

// More would leave the processor's cache before they were used.
constexpr size_t kMaxHints = 2048;

}  // namespace

void Prefetcher::save(std::vector<Hint>& hints, const Hint& hint) {
  if (hints.size() == kMaxHints) return;
  hints.push_back(hint);
  recent_.active().prefetch_slot(hint.space, hint.tag);
}

// Goes from the newest table to the oldest, with the hints that no entry has settled yet.
template <class Settles>
void Prefetcher::fetch_entries(std::vector<Hint>& hints, Settles settles) {
  for (const Recent::Held& held : recent_.tables()) {
    const Table& table = *held.table;
    if (&table != &recent_.active()) {
      std::erase_if(hints, [&](const Hint& hint) { return table.max_seq() <= hint.range.after; });
      for (const Hint& hint : hints) table.prefetch_slot(hint.space, hint.tag);
    }
    for (const Hint& hint : hints) table.prefetch_entry(hint.space, hint.tag);
    std::erase_if(hints, [&](const Hint& hint) {
      const Table::Entry* entry = table.find(hint.space, hint.tag);
      return entry != nullptr && (settles(table, *entry, hint.range) || entry->born_here);
    });
  }
  hints.clear();
}

void Prefetcher::fetch_for_adds() {
  for (const Hint& hint : tags_) recent_.active().prefetch_entry(hint.space, hint.tag);
  tags_.clear();
}

void Prefetcher::fetch_for_ids() {
  fetch_entries(tags_, [](const Table&, const Table::Entry&, const PostingRange&) { return false; });
}

void Prefetcher::fetch_for_ranges() {
  fetch_entries(ranges_, [&](const Table& table, const Table::Entry& entry, const PostingRange& range) {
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
