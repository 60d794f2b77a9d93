// Spares a held file the rewrite of a purge, if it has no copy of an erased tag's records. The index knows
// the copies under that tag itself. Only reading the file tells the homes of those under further tags, so
// they are remembered for later purges.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "server/storage/holds/held_file.h"
#include "server/storage/replica/context.h"

namespace metalog::storage {

class PurgeCheck {
 public:
  explicit PurgeCheck(Context& context) : context_(context) {}

  // Whether the file is stale, and may yet turn out to be fresh. Nothing may be added to it meanwhile.
  bool is_open(const HeldFile& file) const {
    return file.is_stale() && (file.info().number != number_ || !has_failed_) && file.can_be_checked();
  }
  // That must end before the next write, even if the file is meanwhile found to be damaged.
  bool is_cutting() const { return cut_ && !*cut_; }
  // Call it in every turn while it is open. It ends with the file fresh, or still stale.
  void poll(HeldFile& file);

 private:
  // kDamaged if the file may have erased data.
  Lookup check(HeldFile& file);
  Lookup read_homes(HeldFile& file);
  Lookup look_up_tags(HeldFile& file, std::span<const TagKey> erased);

  Context& context_;
  uint64_t number_ = 0;  // Of the file that the rest is about.
  // Only a rewrite or a shift ends that, and a shifted file can't be checked.
  bool has_failed_ = false;
  uint64_t read_bytes_ = 0;
  boost::unordered_flat_set<uint32_t> homes_;  // Parts of their keys.
  size_t cleared_tags_ = 0;
  HeldDisk::Outcome cut_;
};

}  // namespace metalog::storage
