#include "server/storage/erase/spared.h"

#include <algorithm>
#include <span>

#include "common/base/hash.h"

namespace metalog::storage {
namespace {

constexpr uint64_t kDetailed = UINT32_MAX;
constexpr size_t kDetailWords = 3;

std::span<const uint64_t> digests_of(const Erasure& erasure) {
  const std::span<const uint64_t> words = erasure.spared;
  return has_details(erasure) ? words.last(words.size() / (kDetailWords + 1)) : words;
}

// Only for a detailed list.
SparedRecord record_at(const Erasure& erasure, size_t at) {
  const auto details = std::span(erasure.spared).subspan(1 + kDetailWords * at, kDetailWords);
  return {digests_of(erasure)[at], SeqNum(details[0] << 32 | details[1]), static_cast<uint32_t>(details[2])};
}

}  // namespace

uint32_t hash_of_further_tags(const RecordView& record) { return static_cast<uint32_t>(hash64(record.also)); }

std::vector<uint64_t> pack_spared(std::vector<SparedRecord> records, bool detailed) {
  std::ranges::stable_sort(records, {}, &SparedRecord::digest);
  std::vector<uint64_t> words;
  // One digest in four billion is so low that 0.5.0 would miss it behind the details, and erase its record.
  if (detailed && !records.empty() && records.front().digest > kDetailed) {
    words.push_back(kDetailed);
    for (const auto& [digest, seq, further_tags] : records)
      words.insert(words.end(), {seq.value >> 32, seq.value & UINT32_MAX, further_tags});
  }
  for (const SparedRecord& record : records) words.push_back(record.digest);
  return words;
}

// No plain list falls.
bool has_details(const Erasure& erasure) {
  const std::vector<uint64_t>& words = erasure.spared;
  return words.size() > kDetailWords && words[0] == kDetailed && words[1] < kDetailed;
}

bool is_spared(const Erasure& erasure, uint64_t digest, const RecordView& record) {
  const std::span<const uint64_t> digests = digests_of(erasure);
  for (size_t at = std::ranges::lower_bound(digests, digest) - digests.begin();
       at < digests.size() && digests[at] == digest; ++at) {
    if (!has_details(erasure) || record_at(erasure, at).further_tags == hash_of_further_tags(record))
      return true;
  }
  return false;
}

std::vector<uint64_t> spared_through(const Erasure& erasure, SeqNum tail) {
  if (erasure.upto >= tail) return {};
  if (!has_details(erasure)) return erasure.spared;
  std::vector<SparedRecord> records;
  for (size_t at = 0; at < digests_of(erasure).size(); ++at) {
    if (const SparedRecord record = record_at(erasure, at); record.seq <= tail) records.push_back(record);
  }
  return pack_spared(std::move(records), true);
}

}  // namespace metalog::storage
