#include "server/storage/holds/unhashed_ids.h"

namespace metalog::storage {
namespace {

constexpr size_t kPagePostings = 256;
constexpr size_t kPageBytes = kMiB;

}  // namespace

bool UnhashedIds::any() const {
  const SeqNum first = replica_log_.holds().copied_forward();
  return first <= replica_log_.unhashed_through() && first < context_.state().ids_before();
}

Lookup UnhashedIds::find(const TagKey& tag, uint32_t further_hash, std::vector<Posting>& found) {
  if (!any()) return Lookup::kReady;
  const SeqNum first = replica_log_.holds().copied_forward();
  if (std::exchange(copied_forward_, first) != first) tags_.clear();
  OfTag& known = tags_.try_emplace(tag, OfTag{first - 1}).first->second;
  const Lookup lookup = read_page(tag, known);
  for (auto [next, end] = known.by_hash.equal_range(further_hash); next != end; ++next)
    found.push_back(next->second);
  return lookup;
}

// It waits unless that was the last.
Lookup UnhashedIds::read_page(const TagKey& tag, OfTag& known) {
  std::vector<Posting> page;
  Lookup lookup =
      history_.find(tag, {known.read_through, context_.state().trims().before - 1, kPagePostings}, page);
  size_t size_bytes = 0;
  for (const Posting& posting : page) {
    if (size_bytes >= kPageBytes) break;
    if (Entry entry; posting.id_hash == 0) {
      size_bytes += posting.location.size_bytes;
      lookup = std::max(lookup, history_.read(tag, posting, entry));
      if (lookup == Lookup::kReady) known.by_hash.emplace(context_.further_hash(entry.record), posting);
    }
    if (lookup == Lookup::kReady) known.read_through = posting.seq;
  }
  if (lookup != Lookup::kReady || (page.size() < kPagePostings && size_bytes < kPageBytes)) return lookup;
  context_.held_disk.start_pause();
  return Lookup::kWait;
}

}  // namespace metalog::storage
