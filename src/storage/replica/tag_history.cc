#include "storage/replica/tag_history.h"

namespace metalog::storage {

Reach TagHistory::reach(const TagKey& tag) const {
  Reach reach{ledger_.through(), ledger_.end().length};
  if (tag == kWholeShard) return {reach.through, ledger_.settled().length};
  reach.clear = ledger_.mentions().none_below(tag, reach.clear);

  SeqNum newest = ledger_.max_seq();
  if (const LinkSummary* links = ledger_.links().summary(tag)) {
    if (!links->postings.empty()) newest = std::max(newest, links->postings.back().seq);
    reach.clear = std::min(reach.clear, links->first_unordered);
    reach.through = std::min(reach.through, links->not_through);
    reach.open_links = links->not_through != SeqNum::max();
  }
  if (newest > reach.through) reach.open_links = true;
  return reach;
}

Lookup TagHistory::find(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found) {
  if (range.after >= range.upto || range.limit == 0) {
    found.clear();
    return Lookup::kReady;
  }
  const Lookup lookup = context_.index.find(ledger_.shard(), tag, range, found);
  const LinkSummary* links = ledger_.links().summary(tag);
  if (lookup != Lookup::kReady || links == nullptr) return lookup;

  // A link stands at its record's number, wherever it lies in this log.
  const auto low = std::ranges::upper_bound(links->postings, range.after, {}, &Posting::seq);
  const auto high = std::ranges::upper_bound(links->postings, range.upto, {}, &Posting::seq);
  const auto count = static_cast<ptrdiff_t>(std::min<size_t>(high - low, range.limit));
  if (count == 0) return Lookup::kReady;
  found.insert(found.end(), range.backward ? high - count : low, range.backward ? high : low + count);
  std::sort(found.begin(), found.end(), [&](const Posting& a, const Posting& b) {
    return range.backward ? a.seq > b.seq : a.seq < b.seq;
  });
  const auto same_record = [](const Posting& a, const Posting& b) { return a.seq == b.seq; };
  found.erase(std::unique(found.begin(), found.end(), same_record), found.end());
  found.resize(std::min(range.limit, found.size()));
  return Lookup::kReady;
}

Lookup TagHistory::find_one(const TagKey& tag, const PostingRange& range, SeqNum& seq) {
  const Lookup lookup = find(tag, range, scratch_);
  seq = lookup == Lookup::kReady && !scratch_.empty() ? scratch_.front().seq : SeqNum();
  return lookup;
}

Lookup TagHistory::marker(const TagKey& tag, SeqNum after, SeqNum& marker) {
  const Trims& trims = context_.state().trims();
  Lookup lookup = find_one(tag, {after, trims.before - 1, 1, true}, marker);
  if (marker == SeqNum() || !trims.forgotten(marker, SeqNum::max())) return lookup;
  SeqNum next;
  lookup = find_one(tag, {trims.before - 1, SeqNum::max(), 1, false}, next);
  if (next == SeqNum() || trims.forgotten(marker, next)) marker = {};
  return lookup;
}

Lookup TagHistory::last(const TagKey& tag, SeqNum& last) {
  const Lookup lookup = find_one(tag, {{}, SeqNum::max(), 1, true}, last);
  if (context_.state().trims().forgotten(last, SeqNum::max())) last = {};
  return lookup;
}

Lookup TagHistory::newest_in(const TagKey& tag, SeqNum begin, SeqNum end, SeqNum& seq) {
  return find_one(tag, {std::max(begin, SeqNum(1)) - 1, end - 1, 1, true}, seq);
}

Lookup TagHistory::read(Location location, Entry& entry) {
  Bytes bytes;
  const Lookup lookup = context_.log.read(location, bytes);
  if (lookup != Lookup::kReady) return lookup;
  return take_entry(bytes, entry) ? Lookup::kReady : Lookup::kDamaged;
}

}  // namespace metalog::storage
