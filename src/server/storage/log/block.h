// The unit of checksums. Positions count only the blocks' payloads, so a position names its block.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "common/actor/block_memory.h"
#include "server/storage/lookup.h"

namespace metalog::wal {

inline constexpr size_t kPayloadBytes = kBlockBytes - sizeof(uint64_t);

// Part of a checksum's seed, so that one kind of block never passes for another.
enum class BlockKind : uint8_t {
  kLast = 0,  // A draft, or a boot's copy of one. Whatever follows it in the segment doesn't continue it.
  kData = 1,
  kPatch = 2,  // Repaired or packed. It has the live batches' entries, and zeros for all else.
  kTable = 3,
};

constexpr uint64_t block_of(uint64_t position) { return position / kPayloadBytes; }
// How many blocks hold the positions below `end`.
constexpr uint64_t blocks_for(uint64_t end) { return (end + kPayloadBytes - 1) / kPayloadBytes; }
constexpr uint64_t end_of(Location location) { return location.position + location.size_bytes; }

// The part of `location` that lies in `block`, which it must touch.
constexpr Location part_in(uint64_t block, Location location) {
  const uint64_t begin = std::max(location.position, block * kPayloadBytes);
  const uint64_t end = std::min(end_of(location), (block + 1) * kPayloadBytes);
  return {begin, static_cast<uint32_t>(end - begin)};
}

void sign_block(char* block, uint64_t salt, uint64_t number, BlockKind kind);
bool is_signed(const char* block, uint64_t salt, uint64_t number, BlockKind kind);
// Nothing unless entries may be read from it.
std::optional<BlockKind> readable_kind(const char* block, uint64_t salt, uint64_t number);
inline bool is_readable(const char* block, uint64_t salt, uint64_t number) {
  return readable_kind(block, salt, number).has_value();
}
// It blocks. What lies past the file's end comes back as zeros, which fail its checksum. A failure leaves
// zeros too.
Status read_block(File& file, uint64_t offset, char* block);

// Memory for direct reads and writes. Its bytes are unset at first.
class Blocks {
 public:
  Blocks() = default;
  explicit Blocks(size_t count);
  static Blocks zeros(size_t count);

  char* at(size_t index) const { return memory_.get() + index * kBlockBytes; }
  std::span<char> span(size_t first, size_t count) const { return {at(first), count * kBlockBytes}; }
  Bytes view(size_t first, size_t count) const { return {at(first), count * kBlockBytes}; }
  size_t count() const { return memory_ ? count_ : 0; }

  char* payload_at(uint64_t offset) const { return at(offset / kPayloadBytes) + offset % kPayloadBytes; }
  // Copies `bytes` into the payloads, from `offset` on.
  void put(uint64_t offset, Bytes bytes);
  // Zeroes the rest of the block that `offset` is in, unless it is at a block's start. Returns the new
  // offset.
  uint64_t pad(uint64_t offset);

 private:
  BlockMemory memory_;
  size_t count_ = 0;
};

}  // namespace metalog::wal
