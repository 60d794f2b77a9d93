#include "server/storage/pages/page_folder.h"

#include <cerrno>
#include <cinttypes>
#include <cstdio>

#include "common/base/text.h"

namespace metalog::storage {
namespace {

constexpr Bytes kPrefix = "pages-";
// A hint for the cache that releases up to 0.5.0 had in place of pages.
constexpr Bytes kOldHint = "live-places";
// New files wait for the errand, so it reads only so much.
constexpr int kFiltersPerErrand = 256;
constexpr int kFiltersPerStripe = 16;

std::optional<PageFileName> parse(const std::string& text) {
  PageFileName name;
  unsigned shard = 0;
  unsigned stream = 0;
  // NOLINTNEXTLINE(cert-err34-c): the name must spell these numbers exactly.
  std::sscanf(text.c_str(), "pages-%u-%" SCNu32 "-%u-%" SCNu64 "-%" SCNu64, &shard, &name.file.number,
              &stream, &name.file.id, &name.purged);
  name.shard = static_cast<ShardId>(shard);
  name.file.stream = stream == 0 ? PageStream::kBrief : PageStream::kLasting;
  return name.file.number != 0 && name.text() == text ? std::optional(name) : std::nullopt;
}

Status remove_others(Disk& disk, const std::set<std::string>& kept) {
  const auto names = disk.list();
  if (!names) return names.failure();
  for (const std::string& name : *names) {
    if ((!name.starts_with(kPrefix) && name != kOldHint) || kept.contains(name)) continue;
    if (Status status = disk.remove(name); !status && status.failure().error_number != ENOENT) return status;
  }
  return {};
}

Status go_on(Disk& disk, const PageErrand& errand, PageErrand::Sweep& sweep, int& budget) {
  bool needs_sync = false;
  for (; sweep.offset < sweep.end && budget > 0; sweep.offset += errand.format.stripe_bytes) {
    const Result<bool> has_read =
        errand.format.sweep(*sweep.file.handle, sweep.offset, sweep.end, *errand.erased_keys);
    if (!has_read) return has_read.failure();
    // An earlier boot may have written the zeros, and died before its sync.
    needs_sync |= *has_read;
    budget -= *has_read ? kFiltersPerStripe : 1;
  }
  if (Status status = needs_sync ? sweep.file.handle->sync() : Status(); !status) return status;
  if (sweep.offset < sweep.end || sweep.file.name.purged == errand.purged) return {};
  const std::string old_name = sweep.file.name.text();
  sweep.file.name.purged = errand.purged;
  return disk.rename(old_name, sweep.file.name.text());
}

}  // namespace

std::string PageFileName::text() const {
  return metalog::text(kPrefix, shard, '-', file.number, '-', static_cast<int>(file.stream), '-', file.id,
                       '-', purged);
}

std::vector<OpenPageFile> open_page_files(Disk& disk, bool& has_any) {
  std::vector<OpenPageFile> files;
  const auto names = disk.list();
  has_any = !names;
  if (!names) return files;
  for (const std::string& text : *names) {
    has_any |= text.starts_with(kPrefix) || text == kOldHint;
    std::optional<PageFileName> name = parse(text);
    if (!name) continue;
    const auto handle = disk.open(text, {.direct = true});
    const Result<uint64_t> size = handle ? (*handle)->size() : handle.failure();
    // A sweep could not reach part of a block.
    if (!size || *size % kBlockBytes != 0) continue;
    name->file.size_bytes = *size;
    files.push_back({*name, *handle});
  }
  return files;
}

void PageErrand::run(Disk& disk) {
  to_close.clear();
  if (to_keep) removal = remove_others(disk, *to_keep);
  for (OpenPageFile& file : to_create) {
    if (const auto handle = disk.open(file.name.text(), {.create = true, .direct = true}))
      file.handle = *handle;
  }
  if (!to_create.empty()) std::ignore = disk.sync_folder();
  int budget = kFiltersPerErrand;
  for (Sweep& sweep : sweeps) sweep.has_failed = !go_on(disk, *this, sweep, budget);
  if (const Result<uint64_t> free = disk.free_bytes()) free_bytes = *free;
}

}  // namespace metalog::storage
