#include "server/storage/holds/name_stems.h"

#include <algorithm>

#include "common/wire/workflow.h"

namespace metalog::storage {
namespace {

// A stem reaches to the name's first slash, as long as few are that long. The rest are the quotas' prefixes,
// and single bytes.
constexpr size_t kMostFolderBytes = 32;
constexpr size_t kMostFolders = 4096;
static_assert(kMostFolders + wire::kMaxQuotas * wire::kMaxQuotaPrefixes + 257 < 1 << 15);

}  // namespace

void NameStems::follow(const Quotas& quotas) {
  if (std::exchange(version_, quotas.version) == quotas.version) return;
  std::set<std::string, std::less<>> prefixes;
  for (const QuotaAccount& account : quotas.accounts)
    prefixes.insert(account.quota.prefixes.begin(), account.quota.prefixes.end());
  if (std::ranges::includes(prefixes_, prefixes)) return;
  *this = {};
  version_ = quotas.version;
  prefixes_ = std::move(prefixes);
  for (const std::string& prefix : prefixes_) prefix_sizes_.insert(prefix.size());
}

NameStems::Fingerprint NameStems::fingerprint_of(const TagKey& tag) {
  const auto part = [](uint64_t bits, int shift) { return static_cast<uint16_t>(bits >> shift); };
  return {part(tag.high, 36), part(tag.high, 20), part(tag.high, 4), part(tag.high << 12 | tag.low >> 52, 0),
          part(tag.low, 36)};
}

const NameStems::Stem* NameStems::find(const TagKey& tag) const {
  const auto slice = slices_.find(slice_of(tag));
  if (slice == slices_.end()) return nullptr;
  const Fingerprint fingerprint = fingerprint_of(tag);
  const auto entry = std::ranges::lower_bound(slice->second, fingerprint, {}, &Entry::fingerprint);
  return entry != slice->second.end() && entry->fingerprint == fingerprint ? &stems_[entry->stem] : nullptr;
}

uint16_t NameStems::number_of(Bytes name) {
  const bool is_dispatchers = wire::is_dispatchers(name);
  size_t least_size = is_dispatchers ? wire::kDispatchersPrefix.size() : 1;
  bool has_owner = false;
  for (const size_t size : prefix_sizes_) {
    if (size > name.size() || !prefixes_.contains(name.substr(0, size))) continue;
    has_owner = true;
    least_size = std::max(least_size, size);
  }
  const size_t slash = name.substr(0, kMostFolderBytes).find('/');
  Bytes text = name.substr(0, std::max(least_size, slash == Bytes::npos ? 0 : slash + 1));
  if (stems_.size() >= kMostFolders && !numbers_.contains(text)) text = name.substr(0, least_size);
  if (const auto known = numbers_.find(text); known != numbers_.end()) return known->second;
  stems_.push_back({std::string(text), has_owner && !is_dispatchers});
  return numbers_.emplace(text, stems_.size() - 1).first->second;
}

const NameStems::Stem& NameStems::add(const TagKey& tag, Bytes name) {
  if (const Stem* known = find(tag)) return *known;
  const Entry entry{fingerprint_of(tag), number_of(name), false};
  std::vector<Entry>& slice = slices_[slice_of(tag)];
  if (slice.size() == slice.capacity()) slice.reserve(slice.size() + slice.size() / 8 + 1);
  slice.insert(std::ranges::lower_bound(slice, entry.fingerprint, {}, &Entry::fingerprint), entry);
  return stems_[entry.stem];
}

void NameStems::keep_only(std::span<const TagKey> found, const TagKey& from, const std::optional<TagKey>& end,
                          bool is_census) {
  const auto place_of = [](const TagKey& tag) { return std::pair(slice_of(tag), fingerprint_of(tag)); };
  auto next = found.begin();
  for (auto slice = slices_.lower_bound(slice_of(from));
       slice != slices_.end() && (!end || slice->first <= slice_of(*end));) {
    std::vector<Entry>& entries = slice->second;
    size_t kept = 0;
    for (Entry entry : entries) {
      const std::pair place{slice->first, entry.fingerprint};
      while (next != found.end() && place_of(*next) < place) ++next;
      const bool is_found = next != found.end() && place_of(*next) == place;
      const bool was_sought =
          place >= place_of(from) && (!end || place < place_of(*end)) && (!is_census || entry.is_trimmed);
      if (is_found && is_census) entry.is_trimmed = true;
      if (is_found || !was_sought) entries[kept++] = entry;
    }
    entries.resize(kept);
    if (kept < entries.capacity() / 2) entries.shrink_to_fit();
    slice = kept == 0 ? slices_.erase(slice) : std::next(slice);
  }
}

}  // namespace metalog::storage
