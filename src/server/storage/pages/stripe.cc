#include "server/storage/pages/stripe.h"

#include <algorithm>

#include "common/actor/block_memory.h"
#include "server/storage/index/files/filter.h"

namespace metalog::storage {
namespace {

constexpr uint64_t kMagic = 0x014547504d;  // "MPGE", and the version.
constexpr size_t kAlignment = 16;
constexpr size_t kFilterBytes = kBlockBytes - kCacheLineBytes;

// The home keys follow, and then the content.
struct PieceHeader {
  uint64_t checksum = 0;  // Of all the rest, without the padding.
  uint32_t content_bytes = 0;
  uint32_t home_keys = 0;
};
static_assert(sizeof(PieceHeader) == kAlignment);

size_t unpadded_bytes(size_t content_bytes, size_t home_keys) {
  return sizeof(PieceHeader) + home_keys * sizeof(uint64_t) + content_bytes;
}

// It covers what follows the first word.
uint64_t checksum(Bytes bytes, ClusterId cluster, uint64_t place = 0) {
  return hash64(bytes.substr(sizeof(uint64_t)), (static_cast<uint64_t>(cluster) ^ kMagic) + place);
}

// The piece at the front, without its padding. Empty if it is unsound.
Bytes sound_piece(Bytes bytes, ClusterId cluster, PieceHeader& header) {
  if (bytes.size() < sizeof header) return {};
  header = load<PieceHeader>(bytes.data());
  const size_t size_bytes = unpadded_bytes(header.content_bytes, header.home_keys);
  const Bytes piece = bytes.substr(0, size_bytes);
  return piece.size() == size_bytes && checksum(piece, cluster) == header.checksum ? piece : Bytes();
}

uint32_t seal(char* piece, size_t content_bytes, size_t home_keys, ClusterId cluster) {
  store(piece, PieceHeader{0, static_cast<uint32_t>(content_bytes), static_cast<uint32_t>(home_keys)});
  const uint64_t sum = checksum({piece, unpadded_bytes(content_bytes, home_keys)}, cluster);
  store(piece, sum);
  return static_cast<uint32_t>(sum);
}

bool zero(std::span<char> bytes) {
  const bool has_some = std::ranges::any_of(bytes, [](char byte) { return byte != 0; });
  if (has_some) std::ranges::fill(bytes, 0);
  return has_some;
}

// True if it has changed anything.
bool zero_pieces(std::span<char> rest, std::span<const uint64_t> home_keys, ClusterId cluster) {
  bool has_changed = false;
  while (!rest.empty()) {
    PieceHeader header;
    const Bytes piece = sound_piece({rest.data(), rest.size()}, cluster, header);
    size_t size_bytes = StripeFormat::piece_bytes(header.content_bytes, header.home_keys);
    if (piece.empty()) {
      // A flush pads its last block with zeros. After anything else, no later piece can be found.
      size_bytes = header.checksum == 0 ? (rest.size() - 1) % kBlockBytes + 1 : rest.size();
      has_changed |= zero(rest.first(size_bytes));
    }
    for (size_t i = 0; i < header.home_keys && !piece.empty(); ++i) {
      const auto key = load<uint64_t>(piece.data() + sizeof header + i * sizeof(uint64_t));
      if (!std::ranges::binary_search(home_keys, key)) continue;
      has_changed |= zero(rest.first(size_bytes));
      seal(rest.data(), size_bytes - sizeof header, 0, cluster);
      break;
    }
    rest = rest.subspan(size_bytes);
  }
  return has_changed;
}

}  // namespace

size_t StripeFormat::piece_bytes(size_t content_bytes, size_t home_keys) {
  return (unpadded_bytes(content_bytes, home_keys) + kAlignment - 1) / kAlignment * kAlignment;
}

uint32_t StripeFormat::write_piece(char* to, Bytes content, std::span<const uint64_t> home_keys) const {
  std::memset(to + piece_bytes(content.size(), home_keys.size()) - kAlignment, 0, kAlignment);
  char* at = to + sizeof(PieceHeader);
  for (const uint64_t key : home_keys) store(std::exchange(at, at + sizeof key), key);
  content.copy(at, content.size());
  return seal(to, content.size(), home_keys.size(), cluster);
}

Bytes StripeFormat::content_of(Bytes piece, uint32_t check) const {
  PieceHeader header;
  const Bytes sound = sound_piece(piece, cluster, header);
  if (sound.empty() || static_cast<uint32_t>(header.checksum) != check) return {};
  return sound.substr(sound.size() - header.content_bytes);
}

void StripeFormat::write_filter(char* block, uint64_t stripe_offset,
                                std::span<const uint64_t> home_keys) const {
  std::memset(block, 0, kBlockBytes - kFilterBytes);
  tag_index::Filter(home_keys, 8 * kFilterBytes)
      .bytes()
      .copy(block + kBlockBytes - kFilterBytes, kFilterBytes);
  store(block, checksum({block, kBlockBytes}, cluster, stripe_offset << 24 | stripe_bytes / kBlockBytes));
}

Result<bool> StripeFormat::sweep(File& file, uint64_t offset, uint64_t end,
                                 std::span<const uint64_t> home_keys) const {
  CHECK(offset % stripe_bytes == 0 && offset < end && end % kBlockBytes == 0);
  const BlockMemory memory = allocate_block_memory(stripe_bytes);
  size_t size_bytes = std::min<uint64_t>(stripe_bytes, end - offset);
  if (size_bytes == stripe_bytes) {
    if (Status status = file.read(offset + room_bytes(), {memory.get(), kBlockBytes}); !status)
      return status.failure();
    const Bytes block(memory.get(), kBlockBytes);
    if (load<uint64_t>(block.data()) == checksum(block, cluster, offset << 24 | stripe_bytes / kBlockBytes)) {
      const tag_index::Filter filter(block.substr(kBlockBytes - kFilterBytes));
      if (std::ranges::none_of(home_keys, [&](uint64_t key) { return filter.may_hold(key); })) return false;
      size_bytes = room_bytes();
    }
  }
  const std::span<char> pieces(memory.get(), size_bytes);
  Status status = file.read(offset, pieces);
  if (status && zero_pieces(pieces, home_keys, cluster))
    status = file.write(offset, {pieces.data(), size_bytes});
  if (!status) return status.failure();
  return true;
}

void StripeFormat::sweep(std::span<char> blocks, uint64_t offset, std::span<const uint64_t> home_keys) const {
  CHECK(offset % kBlockBytes == 0 && blocks.size() % kBlockBytes == 0);
  for (size_t at = offset % stripe_bytes; !blocks.empty(); at = 0) {
    zero_pieces(blocks.first(std::min(blocks.size(), room_bytes() - at)), home_keys, cluster);
    blocks = blocks.subspan(std::min(blocks.size(), stripe_bytes - at));
  }
}

}  // namespace metalog::storage
