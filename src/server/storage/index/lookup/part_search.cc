#include "server/storage/index/lookup/part_search.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kBlocksAhead = 16;
constexpr Place kEndOfPart{{UINT64_MAX, UINT64_MAX}, UINT64_MAX};

// The stretches (sections or blocks) that may hold [low, high], given how many begin at or before each.
class Stretches {
 public:
  Stretches(size_t upto_low, size_t upto_high, bool backward)
      : begin_(std::max<size_t>(upto_low, 1) - 1), end_(std::max(upto_high, begin_)), backward_(backward) {}

  size_t size() const { return end_ - begin_; }
  size_t operator[](size_t step) const { return backward_ ? end_ - 1 - step : begin_ + step; }

 private:
  size_t begin_;
  size_t end_;
  bool backward_;
};

size_t blocks_upto(const std::vector<Signpost>& signposts, const Place& place) {
  return std::ranges::upper_bound(signposts, place, {}, &Signpost::first) - signposts.begin();
}

template <class Use>
void for_groups(Bytes block, const TagKey& tag, Use use) {
  BlockReader reader(block);
  for (Group group; reader.next(group) && group.tag <= tag;) {
    if (group.tag == tag) use(group);
  }
}

}  // namespace

// Calls `visit(summary, block, signpost)` for the blocks that may hold [low, high], until it returns false.
// False if it had to stop for a summary.
template <class Visit>
bool PartSearch::for_blocks(Part& part, const Place& low, const Place& high, bool backward, Visit visit) {
  const Stretches sections(part.sections_upto(low), part.sections_upto(high), backward);
  for (size_t i = 0; i < sections.size(); ++i) {
    Section& section = part.sections[sections[i]];
    const Summary* summary = cache_.summary(part, section);
    if (summary == nullptr) return false;
    const std::vector<Signpost>& signposts = summary->signposts;
    const Stretches blocks(blocks_upto(signposts, low), blocks_upto(signposts, high), backward);
    for (size_t j = 0; j < blocks.size(); ++j) {
      if (!visit(*summary, section.block(signposts, blocks[j]), signposts[blocks[j]])) return true;
    }
  }
  return true;
}

void PartSearch::take_range(Bytes block, const TagKey& tag, const PostingRange& range,
                            std::vector<Posting>& found) {
  const auto begin = std::ssize(found);
  for_groups(block, tag, [&](const Group& group) {
    if (group.kind != GroupKind::kById) group.decode(found);
  });
  const auto above = [&](SeqNum seq) {
    return std::ranges::upper_bound(found.begin() + begin, found.end(), seq, {}, &Posting::seq);
  };
  found.erase(above(range.upto), found.end());
  found.erase(found.begin() + begin, above(range.after));
  if (range.backward) std::reverse(found.begin() + begin, found.end());
}

bool PartSearch::find(Part& part, const TagKey& tag, const PostingRange& range, std::vector<Posting>& found) {
  const size_t begin = found.size();
  size_t awaited = 0;  // A guess at what the missing blocks hold, so as to read them all at once.
  const uint64_t hash = tag_hash(tag);
  if (const Section* section = part.summaries_on_disk ? part.section_with(tag) : nullptr;
      section != nullptr && section->loaded()) {
    const std::optional<bool> may_hold = cache_.may_hold(*part.run, section->summary.stored_tags, hash);
    if (may_hold != true) return may_hold.has_value();
  }
  const auto visit = [&](const Summary& summary, Region region, const Signpost& signpost) {
    if (!summary.tags.may_hold(hash)) return true;
    if (const std::string* block = cache_.block(*part.run, region)) {
      take_range(*block, tag, range, found);
    } else {
      awaited += awaited == 0 ? 1 : signpost.postings;
    }
    return found.size() - begin + awaited < range.limit;
  };
  const bool summarized = for_blocks(part, Place::of_seq(tag, range.after + 1),
                                     Place::of_seq(tag, range.upto), range.backward, visit);
  if (found.size() - begin > range.limit) found.resize(begin + range.limit);
  return summarized && awaited == 0;
}

bool PartSearch::find_id(Part& part, const TagKey& tag, uint32_t id_hash, std::vector<Posting>& found) {
  const uint64_t hash = tag_hash(tag);
  const uint64_t request = request_hash(hash, id_hash);
  // Nearly every search ends here, before it has touched a signpost.
  const Place low = Place::of_id(tag, id_hash, false);
  const Place high = Place::of_id(tag, id_hash, true);
  const size_t sections = part.sections_upto(high);
  if (sections == 0 || !part.sections[sections - 1].summary.ids.may_hold(request)) return true;

  bool ready = true;
  const auto use = [&](const Group& group) {
    if (group.kind == GroupKind::kBySeq) return;
    scratch_.clear();
    group.decode(scratch_);
    for (const Posting& posting : scratch_) {
      if (posting.id_hash != id_hash) continue;
      if (group.kind == GroupKind::kWhole) {
        found.push_back(posting);
      } else if (!find(part, tag, {posting.seq - 1, posting.seq, 1}, found)) {
        ready = false;
      }
    }
  };
  const auto visit = [&](const Summary& summary, Region region, const Signpost& /*signpost*/) {
    if (!summary.tags.may_hold(hash) || !summary.ids.may_hold(request)) return true;
    if (const std::string* block = cache_.block(*part.run, region)) {
      for_groups(*block, tag, use);
    } else {
      ready = false;
    }
    return true;
  };
  return for_blocks(part, low, high, false, visit) && ready;
}

// It stops at a multiple, so that the lookups which wait for these blocks don't each add another.
void PartSearch::read_ahead(Part& part, const TagKey& tag) {
  const Section& section = *part.section_with(tag);
  const std::vector<Signpost>& signposts = section.summary.signposts;
  size_t next = blocks_upto(signposts, Place::end_of(tag));
  if (next < 2 || !cache_.has(*part.run, section.block(signposts, next - 2))) return;
  for (; next < signposts.size() && next % kBlocksAhead != 0; ++next)
    cache_.block(*part.run, section.block(signposts, next));
}

bool PartSearch::limit_page(Part& part, const TagKey& from, size_t blocks, std::optional<TagKey>& end) {
  return for_blocks(part, Place::start_of(from), kEndOfPart, false,
                    [&](const Summary& /*summary*/, Region /*region*/, const Signpost& signpost) {
                      if (blocks-- > 0) return true;
                      const TagKey& tag = signpost.first.tag;
                      if (!end || tag < *end) end = tag;
                      return false;
                    });
}

bool PartSearch::groups(Part& part, const TagKey& from, const std::optional<TagKey>& end,
                        std::vector<Group>& found) {
  bool ready = true;
  const auto visit = [&](const Summary& /*summary*/, Region region, const Signpost& /*signpost*/) {
    const std::string* block = cache_.block(*part.run, region);
    ready = ready && block != nullptr;
    if (!ready) return true;
    BlockReader reader(*block);
    for (Group group; reader.next(group) && (!end || group.tag < *end);) {
      if (group.tag >= from && group.kind != GroupKind::kById) found.push_back(group);
    }
    return true;
  };
  return for_blocks(part, Place::start_of(from), end ? Place::start_of(*end) : kEndOfPart, false, visit) &&
         ready;
}

}  // namespace metalog::tag_index
