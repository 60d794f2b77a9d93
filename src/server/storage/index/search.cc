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
    drop_repeats(found);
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

}  // namespace

// Fills `sources_` with those that may have postings of the tag above `after`.
void Search::locate(const ShardView& shard, const TagKey& tag, SeqNum after) {
  sources_.clear();
  for (const Recent::Kept& held : recent_.tables()) {
    if (held.table->max_seq() <= after) continue;
    const Table::Entry* entry = held.table->find(shard.space, tag);
    if (entry == nullptr) continue;
    sources_.push_back({held.table.get(), entry});
    if (entry->born_here) return;
  }
  if (shard.cold_max_seq > after) locate_cold(shard, tag, after);
  if (after == SeqNum() && !sources_.empty() && sources_.back().entry != nullptr) {
    sources_.back().entry->born_here = 1;
  }
}

// In two passes, so that the filters' cache misses overlap.
void Search::locate_cold(const ShardView& shard, const TagKey& tag, SeqNum after) {
  const uint64_t hash = tag_hash(tag);
  for (Part* part : shard.cold) {
    const Section* section = part->stats.max_seq > after ? part->section_with(tag) : nullptr;
    if (section == nullptr) continue;
    section->summary.tags.prefetch(hash);
    sources_.push_back({.part = part, .filter = &section->summary.tags});
  }
  std::erase_if(sources_,
                [&](const Source& source) { return source.filter && !source.filter->may_hold(hash); });
}

// The usual way to a tag's last posting: the newest table with the tag has it, and all else is older.
bool Search::find_latest(const ShardView& shard, const TagKey& tag, const PostingRange& range,
                         std::vector<Posting>& found) const {
  SeqNum rival = shard.cold_max_seq;
  const Table::Entry* entry = nullptr;
  for (const Recent::Kept& held : recent_.tables()) {
    if (entry != nullptr) {
      rival = std::max(rival, held.table->max_seq());
    } else if (entry = held.table->find(shard.space, tag); entry != nullptr) {
      held.table->collect(*entry, range, found);
    }
  }
  if (entry != nullptr && (entry->born_here || (!found.empty() && found.front().seq > rival))) return true;
  found.clear();
  return false;
}

bool Search::find(const ShardView& shard, const TagKey& tag, PostingRange range,
                  std::vector<Posting>& found) {
  if (range.limit == 0 || range.after >= range.upto) return true;
  if (range.backward && range.limit == 1 && find_latest(shard, tag, range, found)) return true;
  locate(shard, tag, range.after);
  if (!range.backward) std::ranges::reverse(sources_);

  bool ready = true;
  for (const Source& source : sources_) {
    const size_t middle = found.size();
    if (source.table != nullptr) {
      if (ready) source.table->collect(*source.entry, range, found);
    } else if (source.part->stats.max_seq <= range.after || source.part->stats.min_seq > range.upto) {
      continue;
    } else if (!parts_.find(*source.part, tag, range, found)) {
      // A single posting is most likely in this part. For more, the other parts load meanwhile.
      if (range.limit == 1) return false;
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
  locate(shard, tag, {});
  bool ready = true;
  for (const Source& source : sources_) {
    if (source.table != nullptr) {
      source.table->collect_id(*source.entry, id_hash, found);
    } else if (!parts_.find_id(*source.part, tag, id_hash, found)) {
      ready = false;
    }
  }
  if (found.size() > 1) sort_by_seq(found);
  return ready;
}

// Tables aren't in key order, so this goes by the runs, also those whose table is still in memory.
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
  keep_newest(found);
  if (found.size() > kPageMarkers) {
    end = found[kPageMarkers].tag;
    found.resize(kPageMarkers);
  }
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

void Search::unwritten_markers(Space space, const TagKey& from, const std::optional<TagKey>& end,
                               SeqNum before, std::vector<Marker>& found) const {
  std::vector<Posting> newest;
  for (const Recent::Kept& held : recent_.tables()) {
    const Table& table = *held.table;
    if (held.written == table.size()) continue;
    for (uint32_t number = 1; number <= table.tags(); ++number) {
      const Table::Entry& entry = table.entry(number);
      if (entry.space != space || entry.tag < from || (end && entry.tag >= *end)) continue;
      newest.clear();
      table.collect(entry, {.upto = before - 1, .limit = 1, .backward = true}, newest);
      if (!newest.empty()) found.push_back({entry.tag, newest.front().seq});
    }
  }
}

}  // namespace metalog::tag_index
