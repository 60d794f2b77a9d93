#include "server/storage/index/lookup/search.h"

namespace metalog::tag_index {
namespace {

// Joins what one source appended at `middle` to what came before. Once there is enough, narrows the
// range to what could still change the answer.
void absorb(std::vector<Posting>& found, size_t middle, PostingRange& range) {
  const auto precedes = [&](const Posting& a, const Posting& b) {
    return range.backward ? a.seq > b.seq : a.seq < b.seq;
  };
  if (middle > 0 && middle < found.size() && !precedes(found[middle - 1], found[middle])) {
    std::inplace_merge(found.begin(), found.begin() + static_cast<ptrdiff_t>(middle), found.end(), precedes);
    found.resize(drop_repeats(found));
  }
  if (found.size() < range.limit) return;
  found.resize(range.limit);
  if (range.backward) {
    range.after = found.back().seq - 1;
  } else {
    range.upto = found.back().seq;
  }
}

}  // namespace

bool Search::ask_filters(const ShardView& shard, const TagKey& tag, Number newest, SeqNum after) {
  candidates_.clear();
  // A tag that isn't in memory is mostly new, and asking all the parts now spares its later lookups.
  if (newest == 0 && !in_key_order_) after = {};
  // In two passes, so that the filters' cache misses overlap.
  const uint64_t hash = tag_hash(tag);
  for (Part* part : shard.cold) {
    const Section* section = part->stats.max_seq > after ? part->section_with(tag) : nullptr;
    if (section == nullptr) continue;
    section->summary.tags.prefetch(hash);
    candidates_.push_back({part, &section->summary});
  }
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    const auto [part, summary] = candidate;
    return part->summaries_on_disk ? cache_.rules_out(*part->run, summary->stored_tags, hash)
                                   : !summary->tags.may_hold(hash);
  });
  if (candidates_.empty() && after == SeqNum()) recent_.chains().mark_not_cold(shard.space, tag, newest);
  return !candidates_.empty();
}

// A tag that is both in memory and cold is in many runs, so their filters of tags would rule out few.
bool Search::ask_id_filters(const ShardView& shard, const TagKey& tag, Number newest, uint32_t id_hash) {
  if (newest == 0 && !ask_filters(shard, tag, newest, {})) return false;
  if (newest != 0) {
    candidates_.resize(shard.cold.size());
    for (size_t i = 0; i < candidates_.size(); ++i) candidates_[i].part = shard.cold[i];
  }
  const uint64_t hash = tag_hash(tag);
  const uint64_t request = request_hash(hash, id_hash);
  const Place place = Place::of_id(tag, id_hash, true);
  // Each pass leads to a cache miss for each part, and so they overlap.
  for (auto& [part, summary] : candidates_) {
    summary = &part->sections[std::max<size_t>(part->sections_upto(place), 1) - 1].summary;
    prefetch_memory(&summary->ids);
  }
  for (const Candidate& candidate : candidates_) candidate.summary->ids.prefetch(request);
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    return !candidate.summary->ids.may_hold(request) || !candidate.summary->tags.may_hold(hash);
  });
  return !candidates_.empty();
}

// The source that the page begins in comes first, since it may leave nothing for the others.
bool Search::find(const ShardView& shard, const TagKey& tag, PostingRange range,
                  std::vector<Posting>& found) {
  if (range.limit == 0 || range.after >= range.upto) return true;
  const Number newest = recent_.newest(shard.space, tag);
  if (range.backward) {
    recent_.collect(newest, range, found);
    absorb(found, 0, range);
  }
  if (locate_cold(shard, tag, newest, range.after) && !find_cold(tag, range, found)) return false;
  if (!range.backward) {
    const size_t middle = found.size();
    recent_.collect(newest, range, found);
    absorb(found, middle, range);
  }
  return true;
}

bool Search::find_cold(const TagKey& tag, PostingRange& range, std::vector<Posting>& found) {
  if (!range.backward) std::ranges::reverse(candidates_);
  bool ready = true;
  for (const auto& [part, summary] : candidates_) {
    if (part->stats.max_seq <= range.after || part->stats.min_seq > range.upto) continue;
    const size_t middle = found.size();
    if (!parts_.find(*part, tag, range, found)) {
      if (in_key_order_) parts_.read_ahead(*part, tag);
      // A single posting is most likely in a part whose filter has it. Otherwise the other parts load
      // meanwhile.
      if (range.limit == 1 && !part->summaries_on_disk) return false;
      ready = false;
      found.resize(middle);
    }
    absorb(found, middle, range);
  }
  return ready;
}

bool Search::find_id(const ShardView& shard, const TagKey& tag, uint32_t id_hash,
                     std::vector<Posting>& found) {
  if (!has_id(tag, {.id_hash = id_hash})) return true;
  const Number newest = recent_.newest(shard.space, tag);
  recent_.collect_id(newest, id_hash, found);
  if (!locate_cold_id(shard, tag, newest, id_hash)) candidates_.clear();
  bool ready = true;
  for (const auto& [part, summary] : candidates_) ready = parts_.find_id(*part, tag, id_hash, found) && ready;
  if (found.size() > 1) sort_by_seq(found);
  return ready;
}

}  // namespace metalog::tag_index
