#include "server/storage/erase/spared.h"

#include <algorithm>
#include <span>

#include "common/base/hash.h"

namespace metalog::storage {
namespace {

constexpr uint64_t kDetailed = UINT64_MAX;
constexpr size_t kColumns = 3;

// Only the first is filled for a plain list.
struct Columns {
  std::span<const uint64_t> digests;
  std::span<const uint64_t> numbers;
  std::span<const uint64_t> further_tags;
};

Columns columns_of(const Erasure& erasure) {
  const std::span<const uint64_t> words = erasure.spared;
  if (!has_details(erasure)) return {words};
  const size_t count = words.size() / kColumns;
  return {words.subspan(1, count), words.subspan(1 + count, count), words.last(count)};
}

}  // namespace

uint64_t hash_of_further_tags(const RecordView& record) { return hash64(record.also); }

std::vector<uint64_t> pack_spared(std::vector<SparedRecord> records, bool detailed) {
  if (records.empty()) return {};
  std::ranges::stable_sort(records, {}, &SparedRecord::digest);
  std::vector<uint64_t> words;
  if (detailed) words.push_back(kDetailed);
  for (const SparedRecord& record : records) words.push_back(record.digest);
  if (!detailed) return words;
  for (const SparedRecord& record : records) words.push_back(record.seq.value);
  for (const SparedRecord& record : records) words.push_back(record.further_tags);
  return words;
}

// A plain list that began so would have no other digest.
bool has_details(const Erasure& erasure) {
  const std::vector<uint64_t>& words = erasure.spared;
  return words.size() > kColumns && words[0] == kDetailed && words[1 + words.size() / kColumns] != kDetailed;
}

bool is_spared(const Erasure& erasure, uint64_t digest, const RecordView& record) {
  const Columns list = columns_of(erasure);
  const auto [first, end] = std::equal_range(list.digests.begin(), list.digests.end(), digest);
  if (first == end || list.further_tags.empty()) return first != end;
  const auto theirs = list.further_tags.subspan(first - list.digests.begin(), end - first);
  return std::ranges::count(theirs, hash_of_further_tags(record)) > 0;
}

std::vector<uint64_t> spared_through(const Erasure& erasure, SeqNum tail, bool wants_details) {
  if (erasure.upto >= tail) return {};
  if (!has_details(erasure)) return erasure.spared;
  const Columns list = columns_of(erasure);
  std::vector<SparedRecord> records;
  for (size_t at = 0; at < list.digests.size(); ++at) {
    if (const SeqNum seq(list.numbers[at]); seq <= tail)
      records.push_back({list.digests[at], seq, list.further_tags[at]});
  }
  return pack_spared(std::move(records), wants_details);
}

}  // namespace metalog::storage
