// Remembers how the names of a replica's held tags begin. The index knows only keys, so a name costs a read
// of the disk. But the quotas' census and a list with a prefix come again and again, and mostly need no more
// than this. It takes 12 bytes for each tag that they have met.
#pragma once

#include <map>
#include <set>

#include "common/wire/tag.h"
#include "server/ordering/quotas.h"

namespace metalog::storage {

class NameStems {
 public:
  // It begins with every prefix of a quota that the name begins with.
  struct Stem {
    std::string text;
    bool is_charged = false;  // The census counts such tags.
  };

  // Call it before the others. A new prefix makes it forget all.
  void follow(const Quotas& quotas);
  // These stay valid until the next `add` or `follow`.
  const Stem* find(const TagKey& tag) const;
  const Stem& add(const TagKey& tag, Bytes name);
  // Forgets the tags in [from, end) that a scan hasn't found. A census's scan leaves out the tags that no
  // trim has reached, so it forgets only what an earlier one has found.
  void keep_only(std::span<const TagKey> found, const TagKey& from, const std::optional<TagKey>& end,
                 bool is_census);

 private:
  // With its slice, it has 92 bits of the key.
  using Fingerprint = std::array<uint16_t, 5>;
  struct Entry {
    Fingerprint fingerprint;
    uint16_t stem : 15;
    uint16_t is_trimmed : 1;
  };

  static uint16_t slice_of(const TagKey& tag) { return static_cast<uint16_t>(tag.high >> 52); }
  static Fingerprint fingerprint_of(const TagKey& tag);
  uint16_t number_of(Bytes name);

  std::optional<MetaIndex> version_;  // Of the quotas.
  std::set<std::string, std::less<>> prefixes_;
  std::set<size_t> prefix_sizes_;
  std::vector<Stem> stems_;
  std::map<std::string, uint16_t, std::less<>> numbers_;
  std::map<uint16_t, std::vector<Entry>> slices_;  // Each is sorted.
};

}  // namespace metalog::storage
