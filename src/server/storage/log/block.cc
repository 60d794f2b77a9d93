#include "server/storage/log/block.h"

#include <cerrno>

#include "common/base/hash.h"
#include "common/base/types.h"

namespace metalog::wal {
namespace {

uint64_t checksum(const char* block, uint64_t salt, uint64_t number, BlockKind kind) {
  return hash64({block, kPayloadBytes}, salt + number * 4 + static_cast<uint64_t>(kind));
}

}  // namespace

void sign_block(char* block, uint64_t salt, uint64_t number, BlockKind kind) {
  store(block + kPayloadBytes, checksum(block, salt, number, kind));
}

bool is_signed(const char* block, uint64_t salt, uint64_t number, BlockKind kind) {
  return load<uint64_t>(block + kPayloadBytes) == checksum(block, salt, number, kind);
}

std::optional<BlockKind> readable_kind(const char* block, uint64_t salt, uint64_t number) {
  for (const BlockKind kind : {BlockKind::kData, BlockKind::kPatch, BlockKind::kLast}) {
    if (is_signed(block, salt, number, kind)) return kind;
  }
  return std::nullopt;
}

Status read_block(File& file, uint64_t offset, char* block) {
  Status status;
  for (int attempt = 0; attempt < kReadAttempts; ++attempt) {
    status = file.read(offset, {block, kBlockBytes});
    if (status) return status;
  }
  std::memset(block, 0, kBlockBytes);
  return status.failure().error_number == ENODATA ? Status() : status;
}

Blocks::Blocks(size_t count) : memory_(allocate_block_memory(count * kBlockBytes)), count_(count) {}

Blocks Blocks::zeros(size_t count) {
  Blocks blocks(count);
  std::memset(blocks.at(0), 0, count * kBlockBytes);
  return blocks;
}

void Blocks::put(uint64_t offset, Bytes bytes) {
  while (!bytes.empty()) {
    const size_t copied = bytes.copy(payload_at(offset), kPayloadBytes - offset % kPayloadBytes);
    bytes.remove_prefix(copied);
    offset += copied;
  }
}

uint64_t Blocks::pad(uint64_t offset) {
  const uint64_t end = blocks_for(offset) * kPayloadBytes;
  std::memset(payload_at(offset), 0, end - offset);
  return end;
}

}  // namespace metalog::wal
