#include "sim/world/inode.h"

#include <algorithm>

namespace metalog::sim {
namespace {

constexpr size_t kSectorBytes = 512;
constexpr std::array<char, kBlockBytes> kZeros{};

// Calls `visit(block index, offset in the block, offset in the range, size)` for each block of a range.
template <class Visit>
void for_each_block(uint64_t offset, size_t size_bytes, Visit visit) {
  for (size_t done = 0; done < size_bytes;) {
    const size_t within = (offset + done) % kBlockBytes;
    const size_t size = std::min(kBlockBytes - within, size_bytes - done);
    visit((offset + done) / kBlockBytes, within, done, size);
    done += size;
  }
}

}  // namespace

void Inode::Image::resize(uint64_t size_bytes) {
  blocks.resize((size_bytes + kBlockBytes - 1) / kBlockBytes);
  const size_t within = size_bytes % kBlockBytes;
  if (size_bytes < size && within != 0 && blocks.back()) {
    std::memset(edit(blocks.size() - 1).data() + within, 0, kBlockBytes - within);
  }
  size = size_bytes;
}

Inode::Block& Inode::Image::edit(size_t index) {
  SharedBlock& block = blocks[index];
  if (block.use_count() != 1) block = std::make_shared<Block>(block ? *block : kZeros);
  return *block;
}

void Inode::read(uint64_t offset, std::span<char> into) const {
  for_each_block(offset, into.size(), [&](size_t index, size_t within, size_t done, size_t size) {
    const SharedBlock& block = visible_.blocks[index];
    std::memcpy(into.data() + done, (block ? *block : kZeros).data() + within, size);
  });
}

void Inode::write(uint64_t offset, Bytes bytes) {
  if (!bytes.empty()) visible_.grow_to(offset + bytes.size());
  for_each_block(offset, bytes.size(), [&](size_t index, size_t within, size_t done, size_t size) {
    if (size == kBlockBytes && std::memcmp(bytes.data() + done, kZeros.data(), size) == 0) {
      visible_.blocks[index] = nullptr;
    } else {
      std::memcpy(visible_.edit(index).data() + within, bytes.data() + done, size);
    }
    unsynced_.push_back({index, visible_.blocks[index], offset + done + size});
  });
}

void Inode::resize(uint64_t size_bytes) {
  visible_.resize(size_bytes);
  unsynced_.push_back({Change::kResize, nullptr, size_bytes});
}

void Inode::discard_below(uint64_t offset) {
  const size_t count = offset / kBlockBytes;
  for (Image* image : {&visible_, &durable_})
    std::fill_n(image->blocks.begin(), std::min(count, image->blocks.size()), nullptr);
  std::erase_if(unsynced_, [&](const Change& change) { return change.index < count; });
  discarded_bytes_ = std::max(discarded_bytes_, offset);
}

void Inode::sync() {
  for (Change& change : unsynced_) {
    if (change.index == Change::kResize) {
      durable_.resize(change.size_bytes);
    } else {
      durable_.grow_to(change.size_bytes);
      durable_.blocks[change.index] = std::move(change.block);
    }
  }
  unsynced_.clear();
}

void Inode::sync_range(uint64_t offset, size_t size_bytes) {
  // A resize that stayed unsynced could later cut these bytes off.
  if (std::ranges::any_of(unsynced_, [](const Change& change) { return change.index == Change::kResize; })) {
    return sync();
  }
  if (size_bytes == 0) return;
  const size_t first = offset / kBlockBytes;
  const size_t last = (offset + size_bytes - 1) / kBlockBytes;
  durable_.grow_to(visible_.size);
  for (size_t index = first; index <= last; ++index) durable_.blocks[index] = visible_.blocks[index];
  std::erase_if(unsynced_,
                [&](const Change& change) { return first <= change.index && change.index <= last; });
}

void Inode::fail_sync(Random& random) {
  constexpr std::array kShares{0.0, 0.5, 0.9, 0.99, 1.0};
  const double share = kShares[random.below(kShares.size())];
  for (const Change& change : unsynced_) {
    if (change.index != Change::kResize) {
      keep_sectors(change, share, random);
    } else if (random.chance(share)) {
      durable_.resize(change.size_bytes);
    }
  }
  unsynced_.clear();
}

void Inode::keep_sectors(const Change& change, double share, Random& random) {
  if (random.chance(share)) durable_.grow_to(change.size_bytes);
  const uint64_t begin = change.index * kBlockBytes;
  for (size_t within = 0; within < kBlockBytes && begin + within < durable_.size; within += kSectorBytes) {
    if (!random.chance(share) || durable_.blocks[change.index] == change.block) continue;
    std::memcpy(durable_.edit(change.index).data() + within,
                (change.block ? *change.block : kZeros).data() + within,
                std::min(kSectorBytes, durable_.size - begin - within));
  }
}

void Inode::flip_bit(uint64_t offset, unsigned bit) {
  for (Image* image : {&visible_, &durable_}) {
    if (offset >= image->size) continue;
    char& byte = image->edit(offset / kBlockBytes)[offset % kBlockBytes];
    byte = static_cast<char>(byte ^ (1 << bit));
  }
}

std::vector<uint64_t> Inode::written_blocks() const {
  std::vector<uint64_t> offsets;
  for (size_t index = 0; index < visible_.blocks.size(); ++index) {
    if (visible_.blocks[index] && *visible_.blocks[index] != kZeros) offsets.push_back(index * kBlockBytes);
  }
  return offsets;
}

}  // namespace metalog::sim
