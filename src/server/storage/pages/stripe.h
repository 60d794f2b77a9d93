// The bytes of a file of pages. docs/formats/files.md has the layout.
#pragma once

#include <span>

#include "common/actor/disk.h"
#include "common/base/types.h"

namespace metalog::storage {

struct StripeFormat {
  static size_t piece_bytes(size_t content_bytes, size_t home_keys);
  // The last block of a stripe is its filter.
  size_t room_bytes() const { return stripe_bytes - kBlockBytes; }

  // Returns the check for its address.
  uint32_t write_piece(char* to, Bytes content, std::span<const uint64_t> home_keys) const;
  // Empty unless it is sound, and has that check.
  Bytes content_of(Bytes piece, uint32_t check) const;
  void write_filter(char* block, uint64_t stripe_offset, std::span<const uint64_t> home_keys) const;

  // Blocks. Zeroes the pieces that have one of the sorted `home_keys` in the stripe at `offset`, and whatever
  // is unsound there. It leaves the file alone from `end` on. True if it had to read the pieces, and then the
  // file needs a sync.
  Result<bool> sweep(File& file, uint64_t offset, uint64_t end, std::span<const uint64_t> home_keys) const;
  // The same for whole blocks in memory, which begin between two pieces, at `offset` of their file.
  void sweep(std::span<char> blocks, uint64_t offset, std::span<const uint64_t> home_keys) const;

  ClusterId cluster{};
  size_t stripe_bytes = 0;
};

}  // namespace metalog::storage
