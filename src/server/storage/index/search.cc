#include "server/storage/index/search.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kPageMarkers = 4096;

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

std::optional<TagKey> successor(TagKey tag) {
  if (++tag.low == 0 && ++tag.high == 0) return std::nullopt;
  return tag;
}

// Leaves each tag's newest, in key order.
void keep_newest(std::vector<Marker>& markers) {
  std::ranges::sort(markers, [](const Marker& a, const Marker& b) {
    return std::tie(a.tag, b.seq) < std::tie(b.tag, a.seq);
  });
  const auto same_tag = [](const Marker& a, const Marker& b) { return a.tag == b.tag; };
  markers.erase(std::unique(markers.begin(), markers.end(), same_tag), markers.end());
}

void cut_to_page(std::vector<Marker>& markers, std::optional<TagKey>& end) {
  keep_newest(markers);
  if (markers.size() <= kPageMarkers) return;
  end = markers[kPageMarkers].tag;
  markers.resize(kPageMarkers);
}

}  // namespace

bool Search::ask_filters(const ShardView& shard, const TagKey& tag, Number newest, SeqNum after) {
  candidates_.clear();
  // A tag that isn't in memory is mostly new, and asking all the parts now spares its later lookups.
  if (newest == 0) after = {};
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

// The ring isn't in key order, so this goes by the runs, also those that aren't cold.
bool Search::markers(const ShardView& shard, SeqNum before, std::optional<TagKey>& cursor,
                     std::vector<Marker>& found) {
  const TagKey from = std::max(cursor.value_or(kWholeShard), *successor(kWholeShard));
  std::vector<Part*> parts = shard.parts;
  std::erase_if(parts, [&](const Part* part) { return part->stats.min_seq >= before; });

  std::optional<TagKey> end;
  bool ready = true;
  for (Part* part : parts) ready = parts_.limit_page(*part, from, end) && ready;
  if (!ready) return false;
  if (end && *end <= from) {
    std::optional<TagKey> next = from;
    if (!lone_marker(shard, before, next, found)) return false;
    cursor = next;
    return true;
  }
  for (Part* part : parts) ready = parts_.markers(*part, from, end, before, found) && ready;
  if (!ready) return false;
  if (std::min(shard.min_unfrozen, shard.min_unwritten) < before) {
    unwritten_markers(shard.space, from, end, before, found);
  }
  cut_to_page(found, end);
  cursor = end;
  return true;
}

// For a tag that fills a page by itself.
bool Search::lone_marker(const ShardView& shard, SeqNum before, std::optional<TagKey>& cursor,
                         std::vector<Marker>& found) {
  std::vector<Posting> newest;
  if (!find(shard, *cursor, {.upto = before - 1, .limit = 1, .backward = true}, newest)) return false;
  if (!newest.empty()) found.push_back({*cursor, newest.front().seq});
  cursor = successor(*cursor);
  return true;
}

// It narrows the range as it goes, or each page would sort all that lies past it.
void Search::unwritten_markers(Space space, const TagKey& from, std::optional<TagKey>& end, SeqNum before,
                               std::vector<Marker>& found) const {
  recent_.for_each_unwritten([&](const Node& node) {
    if (node.space == space && node.seq < before && node.tag >= from && (!end || node.tag < *end))
      found.push_back({node.tag, node.seq});
    if (found.size() >= 2 * kPageMarkers) cut_to_page(found, end);
  });
}

}  // namespace metalog::tag_index
