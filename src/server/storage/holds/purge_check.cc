#include "server/storage/holds/purge_check.h"

namespace metalog::storage {
namespace {

constexpr size_t kTagsOfATurn = 256;

uint32_t part_of(const TagKey& tag) { return static_cast<uint32_t>(tag.low); }

}  // namespace

void PurgeCheck::poll(HeldFile& file) {
  CHECK(is_open(file));
  if (std::exchange(number_, file.info().number) != number_) {
    has_failed_ = false;
    read_bytes_ = cleared_tags_ = 0;
    homes_ = {};
    cut_.reset();
  }
  Lookup lookup = Lookup::kWait;
  if (context_.may_work_in_background()) context_.in_background([&] { lookup = check(file); });
  if (lookup == Lookup::kWait) return;
  has_failed_ = lookup == Lookup::kDamaged;
  if (!has_failed_) file.mark_fresh();
  cleared_tags_ = 0;
  cut_.reset();
  context_.wake_at(context_.env.now);
}

Lookup PurgeCheck::check(HeldFile& file) {
  const std::optional<std::vector<TagKey>>& erased = context_.held_disk.erased_tags();
  if (!erased) return Lookup::kDamaged;
  if (const Lookup lookup = look_up_tags(file, *erased); lookup != Lookup::kReady) return lookup;
  if (const Lookup lookup = read_homes(file); lookup != Lookup::kReady) return lookup;
  // An earlier boot, or a write that failed, may have left anything past the file's end.
  if (!cut_) {
    const auto has_further_copy = [&](const TagKey& tag) { return homes_.contains(part_of(tag)); };
    if (std::ranges::any_of(*erased, has_further_copy)) return Lookup::kDamaged;
    cut_ = file.cut_off_rest();
  }
  return !*cut_ ? Lookup::kWait : **cut_ ? Lookup::kReady : Lookup::kDamaged;
}

Lookup PurgeCheck::look_up_tags(HeldFile& file, std::span<const TagKey> erased) {
  for (size_t count = 0; cleared_tags_ < erased.size(); ++cleared_tags_) {
    if (++count > kTagsOfATurn) {
      context_.wake_at(context_.env.now);
      return Lookup::kWait;
    }
    bool may_have = true;
    const Lookup lookup = file.may_have_copies(erased[cleared_tags_], may_have);
    if (lookup != Lookup::kReady) return lookup;
    if (may_have) return Lookup::kDamaged;
  }
  return Lookup::kReady;
}

Lookup PurgeCheck::read_homes(HeldFile& file) {
  Bytes chunks;
  const Lookup lookup = file.read_chunks(read_bytes_, chunks);
  if (lookup != Lookup::kReady || chunks.empty()) return lookup;
  read_bytes_ += chunks.size();
  for_each_record(chunks, [&](const TagKey& tag, const RecordView& record) {
    if (const TagKey home = context_.key_of(record.tag); home != tag) homes_.insert(part_of(home));
  });
  context_.wake_at(context_.env.now);
  return Lookup::kWait;
}

}  // namespace metalog::storage
