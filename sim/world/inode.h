// One simulated file: what reads see, what a power loss would leave, and the changes between the two.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "common/actor/disk.h"
#include "common/base/random.h"

namespace metalog::sim {

// Copies share their blocks until one is written, and a block of zeros takes no memory.
class Inode {
 public:
  uint64_t size() const { return visible_.size; }
  void read(uint64_t offset, std::span<char> into) const;
  void write(uint64_t offset, Bytes bytes);
  void resize(uint64_t size_bytes);
  // It is durable at once, which is the worst that can happen to a caller that does it too early.
  void discard_below(uint64_t offset);
  uint64_t used_bytes() const { return size() - std::min(size(), discarded_bytes_); }

  void sync();
  void sync_range(uint64_t offset, size_t size_bytes);
  // Some of the unsynced sectors become durable. The rest never will, though they still read back.
  void fail_sync(Random& random);
  // Reads see only what is durable from now on.
  void drop_cache() { visible_ = durable_; }

  void flip_bit(uint64_t offset, unsigned bit);
  // The offsets of the blocks that hold anything but zeros.
  std::vector<uint64_t> written_blocks() const;

 private:
  using Block = std::array<char, kBlockBytes>;
  using SharedBlock = std::shared_ptr<Block>;

  struct Image {
    void resize(uint64_t size_bytes);
    void grow_to(uint64_t size_bytes) { resize(std::max(size, size_bytes)); }
    Block& edit(size_t index);

    uint64_t size = 0;
    std::vector<SharedBlock> blocks;
  };

  // A block as one write left it, or a resize.
  struct Change {
    static constexpr size_t kResize = -1;
    size_t index;
    SharedBlock block;
    uint64_t size_bytes;  // How far the write reached, or the new size.
  };

  void keep_sectors(const Change& change, double share, Random& random);

  Image visible_;
  Image durable_;
  std::vector<Change> unsynced_;
  uint64_t discarded_bytes_ = 0;
};

}  // namespace metalog::sim
