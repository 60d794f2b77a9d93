#include "server/storage/holds/held_estimate.h"

#include <bit>

namespace metalog::storage {
namespace {

// A loop's log has at least so many, which leaves an error of about 5% of it.
constexpr uint64_t kSamples = 64;
constexpr uint64_t kLeastSpacingBytes = 64 * kKiB;
// Releases show in the estimate after this long.
constexpr Duration kInterval = 2s;

int spacing_bits(const Log& log) {
  return std::countr_zero(std::bit_floor(std::max(log.stored_bytes() / kSamples, kLeastSpacingBytes)));
}

// A record is a sample if it covers a multiple of the spacing, and then stands for that much of the log. Each
// of its tags may need a copy, and the index keeps one sample for a number, so one tag stands for them all.
void sample_record(const Log& log, Holds& holds, std::span<const TaggedPosting> of_record) {
  const Posting& posting = of_record.front().posting;
  const uint64_t begin = posting.location.position;
  const uint64_t end = begin + posting.location.size_bytes;
  if (begin / kLeastSpacingBytes == end / kLeastSpacingBytes) return;
  const int bits = spacing_bits(log);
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

void HeldEstimate::poll() {
  const Holds& holds = history_.holds();
  if (!holds.any()) return set(0, {});
  const uint64_t position = context_.log.end_position();
  if (position < due_position_ && holds.copied_forward() < due_copied_forward_ &&
      context_.env.now < due_time_)
    return;
  std::vector<Sample> samples;
  Lookup lookup = holds.samples(samples);
  uint64_t bytes = 0;
  std::vector<PassPlan::Sample> judged;
  // It goes on after a lookup that must wait, so that the next poll finds all of them loaded.
  for (const auto& [tag, seq, size_bytes] : samples) {
    Hold hold;
    lookup = std::max(lookup, history_.hold(tag, hold));
    bytes += hold.state() == HoldState::kHeld && seq >= hold.floor() ? size_bytes : 0;
    // A released tag is copied too, until a trim has passed its last record.
    judged.push_back({seq, size_bytes, hold.keeps_records() && seq >= hold.floor()});
  }
  if (lookup != Lookup::kReady) return;
  set(bytes, std::move(judged));
  due_time_ = context_.env.now + kInterval;
  due_position_ = position + (uint64_t{1} << spacing_bits(context_.log));
  due_copied_forward_ = holds.copied_forward() + 1;
}

}  // namespace metalog::storage
