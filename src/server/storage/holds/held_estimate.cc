#include "server/storage/holds/held_estimate.h"

#include <bit>

namespace metalog::storage {
namespace {

// A loop's log has at least so many, which leaves an error of about 5% of it.
constexpr uint64_t kSamples = 64;
constexpr uint64_t kLeastSpacingBytes = 64 * kKiB;
// Releases show in the estimate after this long.
constexpr Duration kInterval = 2s;
constexpr size_t kSampledStoredTags = 64;

// These include the postings. With small records they are most of what a hold costs.
constexpr uint64_t kCopyBytes = HeldFile::kIdChunkBytes + 40;  // Beyond the record itself.
constexpr uint64_t kStoredHoldBytes =
    260;  // A pass writes one for a new hold, and another after its release.
constexpr uint64_t kReleaseEntryBytes = 160;
constexpr uint64_t kReleaseBytes = kReleaseEntryBytes + kStoredHoldBytes;
constexpr uint64_t kTagBytes = kStoredHoldBytes + kReleaseBytes;

int spacing_bits(uint64_t all_bytes) {
  return std::countr_zero(std::bit_floor(std::max(all_bytes / kSamples, kLeastSpacingBytes)));
}

// A record is a sample if it covers a multiple of the spacing, and then stands for that much of the log. Each
// of its tags may need a copy, and the index keeps one sample for a number, so one tag stands for them all.
void sample_record(const Log& log, Holds& holds, std::span<const TaggedPosting> of_record) {
  const Posting& posting = of_record.front().posting;
  const uint64_t begin = posting.location.position;
  const uint64_t end = begin + posting.location.size_bytes;
  if (begin / kLeastSpacingBytes == end / kLeastSpacingBytes) return;
  const int bits = spacing_bits(log.stored_bytes());
  const uint64_t covered = (end >> bits) - (begin >> bits);
  const TagKey& tag = of_record[hash64(encoded(posting.seq), 0) % of_record.size()].tag;
  if (covered > 0) holds.add_sample({tag, posting.seq, (covered << bits) * of_record.size()});
}

}  // namespace

void sample_for_holds(const Log& log, Holds& holds, std::span<const TaggedPosting> settled) {
  if (!holds.any()) return;
  for (auto first = settled.begin(); first != settled.end();) {
    const auto is_of_another = [&](const TaggedPosting& next) {
      return next.posting.seq != first->posting.seq;
    };
    const auto last = std::find_if(first + 1, settled.end(), is_of_another);
    sample_record(log, holds, {std::exchange(first, last), last});
  }
}

// Multiples of the golden ratio are spread more evenly than a hash's values.
void sample_hold(const Context& context, Holds& holds, const TagKey& tag, SeqNum seq) {
  const int bits = spacing_bits(std::max(context.log.stored_bytes(), context.held_disk.cost().owed_bytes));
  if ((seq.value * 0x9E3779B97F4A7C15) >> (64 - bits) < kTagBytes)
    holds.add_sample({tag, seq, uint64_t{1} << bits, Sample::Of::kHolds});
}

Lookup HeldEstimate::add_sample(const Sample& sample, const Hold& hold, HeldCost& cost) {
  const bool is_held = hold.state() == HoldState::kHeld && sample.seq >= hold.floor();
  if (sample.kind == Sample::Of::kHolds) {
    const uint64_t owed_bytes = is_held ? kTagBytes : hold.ended_at() != SeqNum() ? kStoredHoldBytes : 0;
    if (sample.seq == hold.newest()) cost.owed_bytes += sample.size_bytes / kTagBytes * owed_bytes;
    return Lookup::kReady;
  }
  if (!is_held) return Lookup::kReady;
  cost.uncopied_bytes += sample.size_bytes;
  std::vector<Posting> found;
  const Lookup lookup = history_.find(sample.tag, {sample.seq - 1, sample.seq, 1}, found);
  if (lookup == Lookup::kReady && !found.empty() && found.front().location.size_bytes > 0)
    cost.owed_bytes += kCopyBytes * sample.size_bytes / found.front().location.size_bytes;
  return lookup;
}

// Keys are hashes, so the first few show how densely the rest lie.
Lookup HeldEstimate::count_stored_tags() {
  HeldFile& file = history_.holds().file();
  // While a pass goes on, the samples still count the tags that it has stored.
  const std::array pass{file.info().number, file.info().live_bytes,
                        history_.holds().points().copied_forward_length.value};
  if (pass == counted_pass_) return Lookup::kReady;
  std::optional<TagKey> cursor = TagKey();
  size_t seen = 0;
  double held = 0;
  for (TagPage page; cursor && seen < kSampledStoredTags;) {
    if (const Lookup lookup = file.scan(cursor, page); lookup != Lookup::kReady) return lookup;
    for (size_t i = 0; i < page.tags.size(); ++i, ++seen) {
      if (seen == kSampledStoredTags) {
        cursor = page.tags[i].tag;
        break;
      }
      StoredHold hold;
      Location chunk;
      const Lookup lookup = file.find_hold(page.tags[i].tag, hold, chunk, page.postings_of(i));
      if (lookup != Lookup::kReady) return lookup;
      held += hold.state() == HoldState::kHeld ? 1 : 0;
    }
  }
  const double part = cursor ? (static_cast<double>(cursor->high) + 1) / 0x1p64 : 1;
  // Where keys can be forged, they may all lie at the front.
  const uint64_t most_tags = file.info().size_bytes / sizeof(StoredHold);
  stored_tags_ = static_cast<uint64_t>(std::min(held / part, static_cast<double>(most_tags)));
  counted_pass_ = pass;
  return Lookup::kReady;
}

void HeldEstimate::poll() {
  const Holds& holds = history_.holds();
  if (!holds.any()) return set({}, {});
  const uint64_t position = context_.log.end_position();
  if (position < due_position_ && holds.copied_forward() < due_copied_forward_ &&
      context_.env.now < due_time_)
    return;
  std::vector<Sample> samples;
  Lookup lookup = std::max(holds.samples(samples), count_stored_tags());
  HeldCost cost{.owed_bytes = stored_tags_ * kReleaseBytes};
  std::vector<PassPlan::Sample> judged;
  // It goes on after a lookup that must wait, so that the next poll finds all of them loaded.
  for (const Sample& sample : samples) {
    Hold hold;
    lookup = std::max(lookup, history_.hold(sample.tag, hold));
    lookup = std::max(lookup, add_sample(sample, hold, cost));
    if (sample.kind == Sample::Of::kHolds) continue;
    // A released tag is copied too, until a trim has passed its last record.
    judged.push_back({sample.seq, sample.size_bytes, hold.keeps_records() && sample.seq >= hold.floor()});
  }
  if (lookup != Lookup::kReady) return;
  set(cost, std::move(judged));
  due_time_ = context_.env.now + kInterval;
  due_position_ = position + (uint64_t{1} << spacing_bits(context_.log.stored_bytes()));
  due_copied_forward_ = holds.copied_forward() + 1;
}

}  // namespace metalog::storage
