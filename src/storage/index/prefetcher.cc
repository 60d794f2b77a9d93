#include "storage/index/prefetcher.h"

namespace metalog::tag_index {
namespace {

// More would leave the processor's cache before they were used.
constexpr size_t kMaxHints = 2048;

}  // namespace

void Prefetcher::hint(Space space, const TagKey& tag) {
  if (hints_.size() == kMaxHints) return;
  hints_.push_back({space, tag});
  recent_.active().prefetch_slot(space, tag);
}

void Prefetcher::fetch_for_adds() {
  const Table& table = recent_.active();
  for (const Hint& hint : hints_) table.prefetch_entry(hint.space, hint.tag);
  hints_.clear();
}

void Prefetcher::fetch_for_lookups(bool with_postings) {
  for (const Recent::Held& held : recent_.tables()) {
    const Table& table = *held.table;
    if (&table != &recent_.active()) {
      for (const Hint& hint : hints_) table.prefetch_slot(hint.space, hint.tag);
    }
    for (const Hint& hint : hints_) table.prefetch_entry(hint.space, hint.tag);
    std::erase_if(hints_, [&](const Hint& hint) {
      const Table::Entry* entry = table.find(hint.space, hint.tag);
      if (entry == nullptr) return false;
      if (with_postings) table.prefetch_posting(entry->newest.head);
      return with_postings || entry->born_here;
    });
  }
  hints_.clear();
}

}  // namespace metalog::tag_index
