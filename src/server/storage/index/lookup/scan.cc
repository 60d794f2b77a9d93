#include "server/storage/index/lookup/scan.h"

#include "server/storage/index/memory/key_sort.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kPageTags = 4096;
// A page is made in one turn, so the parts share a number of blocks.
constexpr size_t kPageBlocks = 64;
constexpr size_t kLeastPartBlocks = 4;
constexpr size_t kMostPartBlocks = 16;
constexpr size_t kTagsAhead = 16;

std::optional<TagKey> successor(TagKey tag) {
  if (++tag.low == 0 && ++tag.high == 0) return std::nullopt;
  return tag;
}

// Leaves each tag's newest, in key order.
void cut_to_page(std::vector<Marker>& markers, std::optional<TagKey>& end) {
  std::ranges::sort(markers, [](const Marker& a, const Marker& b) {
    return std::tie(a.tag, b.seq) < std::tie(b.tag, a.seq);
  });
  const auto same_tag = [](const Marker& a, const Marker& b) { return a.tag == b.tag; };
  markers.erase(std::unique(markers.begin(), markers.end(), same_tag), markers.end());
  if (markers.size() <= kPageTags) return;
  end = markers[kPageTags].tag;
  markers.resize(kPageTags);
}

}  // namespace

bool Scan::next_page(const ShardView& shard, const Goal& goal, std::optional<TagKey>& cursor, TagPage& page) {
  page.places.clear();
  page.postings.clear();
  const TagKey from = std::max(cursor.value_or(kWholeShard), *successor(kWholeShard));
  const auto is_early = [&](const Part* part) { return part->stats.min_seq < goal.before; };
  std::vector<Part*> parts = shard.parts;
  std::erase_if(parts, [&](const Part* part) { return part->stats.max_seq < goal.from; });
  const auto late = std::stable_partition(parts.begin(), parts.end(), is_early);
  if (!goal.with_postings || late == parts.begin()) parts.erase(late, parts.end());

  std::optional<TagKey> end;
  bool ready = true;
  for (Part* part : parts) {
    const size_t blocks = std::clamp(kPageBlocks / parts.size(), kLeastPartBlocks, kMostPartBlocks);
    ready = parts_.limit_page(*part, from, blocks, end) && ready;
  }
  if (!ready) return false;
  if (end && *end <= from) {
    if (!add_lone_tag(shard, goal, from, page)) return false;
    cursor = successor(from);
    return true;
  }
  groups_.clear();
  early_groups_ = 0;
  for (Part* part : parts) {
    ready = parts_.groups(*part, from, end, groups_) && ready;
    if (is_early(part)) early_groups_ = groups_.size();
  }
  if (!ready) return false;
  unwritten_.clear();
  if (shard.unfrozen.reaches(from, goal.before) || shard.unwritten.reaches(from, goal.before))
    find_unwritten(shard.space, goal, from, end);

  sort_sources();
  for (auto first = sources_.begin(); first != sources_.end() && (!end || first->key < *end);) {
    if (page.tags.size() == kPageTags) {
      end = first->key;
      break;
    }
    const auto last = std::find_if(first + 1, sources_.end(),
                                   [&](const Source& source) { return source.key != first->key; });
    add_tag(goal, {&*first, static_cast<size_t>(last - first)}, page);
    first = last;
  }
  if (goal.with_postings) drop_outdated_postings(shard.space, page);
  cursor = end;
  return true;
}

// For a tag that fills a page by itself.
bool Scan::add_lone_tag(const ShardView& shard, const Goal& goal, const TagKey& tag, TagPage& page) {
  std::vector<Posting> newest;
  if (!search_.find(shard, tag, {.upto = goal.before - 1, .limit = 1, .backward = true}, newest))
    return false;
  if (newest.empty() || newest.front().seq < goal.from) return true;
  page.tags.push_back({tag, newest.front().seq});
  page.places.emplace_back();
  return true;
}

// It narrows the range as it goes, or each page would sort all that lies past it.
void Scan::find_unwritten(Space space, const Goal& goal, const TagKey& from, std::optional<TagKey>& end) {
  recent_.for_each_unwritten([&](const Node& node) {
    if (node.space != space || node.seq < goal.from || node.seq >= goal.before) return;
    if (node.tag >= from && (!end || node.tag < *end)) unwritten_.push_back({node.tag, node.seq});
    if (unwritten_.size() >= 2 * kPageTags) cut_to_page(unwritten_, end);
  });
}

void Scan::sort_sources() {
  unsorted_.clear();
  for (const Group& group : groups_) unsorted_.push_back({group.tag, unsorted_.size()});
  for (const Marker& marker : unwritten_) unsorted_.push_back({marker.tag, unsorted_.size()});
  sources_.resize(unsorted_.size());
  sort_by_key(std::span(unsorted_), std::span(sources_));
}

void Scan::add_tag(const Goal& goal, std::span<const Source> sources, TagPage& page) const {
  const auto is_late = [&](const Source& source) {
    return source.index >= early_groups_ && source.index < groups_.size();
  };
  if (std::ranges::all_of(sources, is_late)) return;
  std::vector<Posting>& postings = page.postings;
  const size_t first = postings.size();
  SeqNum newest;
  for (const Source& source : sources) {
    if (source.index < groups_.size()) {
      groups_[source.index].decode(postings);
    } else {
      newest = std::max(newest, unwritten_[source.index - groups_.size()].seq);
    }
  }
  if (sources.size() > 1) sort_by_seq(postings, first);
  size_t wanted = first;
  for (size_t at = first; at < postings.size() && postings[at].seq < goal.before; ++at) {
    postings[at].seq < goal.from ? void(++wanted) : void(newest = std::max(newest, postings[at].seq));
  }
  if (newest == SeqNum() || !goal.with_postings) postings.resize(wanted = first);
  if (newest == SeqNum()) return;
  page.tags.push_back({sources.front().key, newest});
  page.places.push_back({static_cast<uint32_t>(wanted), static_cast<uint32_t>(postings.size() - wanted)});
}

void Scan::drop_outdated_postings(Space space, TagPage& page) {
  const std::vector<Marker>& tags = page.tags;
  for (size_t i = 0; i < tags.size(); ++i) {
    recent_.chains().prefetch_newest(space, tags[std::min(i + kTagsAhead, tags.size() - 1)].tag);
    if (recent_.has_unwritten(space, tags[i].tag)) page.places[i].count = 0;
  }
}

}  // namespace metalog::tag_index
