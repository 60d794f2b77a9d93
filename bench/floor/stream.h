// A replicated log in memory.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

#include "link.h"
#include "messages.h"
#include "wires.h"

namespace yardstick {

// One replica of a stream: a ring of chunks. A chunk never wraps. The metalog is a stream too, whose records
// are cuts.
class Stream {
 public:
  struct Extent {
    u64 end;
    u32 length;
  };

  Stream(int id, int replica, size_t size)
      : id(id), replica(replica), size(size), ring_(allocate<char>(size)) {
    if (replica > 0) upstream_.fd = far_end(kStreamFollower, id, replica);
    for (int i = 0; i < 2 && replica == 0; ++i) followers_[i].fd = near_end(kStreamFollower, id, i + 1);
  }
  void join(Pacer& pacer) {
    if (replica > 0) return pacer.watch(upstream_);
    for (Socket& follower : followers_) pacer.watch(follower);
  }
  char* at(u64 position) const { return ring_ + position % size; }
  char* at_offset(u32 offset) const { return ring_ + offset; }
  size_t before_wrap(u64 from, u64 to) const { return std::min(to - from, size - from % size); }
  u64 end() const { return sealed_; }
  bool lags() const { return sealed_ - std::min({sent_[0], sent_[1], written.load()}) > kMaxLag; }

  // The primary's side. Makes sure that the open chunk can take this many bytes of records.
  void reserve(size_t bytes) {
    const size_t left = size - sealed_ % size;
    if (sizeof(Chunk) + open_ + bytes > left) close_chunk(left, 0);
  }
  u32 add(const void* record, size_t bytes) {
    char* to = at(sealed_) + sizeof(Chunk) + open_;
    memcpy(to, record, bytes);
    open_ += bytes;
    ++length;
    return to - ring_;
  }
  // The index's run fills what would be padding, and takes more blocks only when it falls behind.
  void seal(Buffer& run) {
    if (open_ == 0) return;
    const size_t used = sizeof(Chunk) + open_, extra = run.size() > 16 * kBlock ? open_ / 8 : 0;
    const size_t bytes = std::min((used + extra + kBlock - 1) / kBlock * kBlock, size - sealed_ % size);
    const size_t run_bytes = std::min(run.size(), bytes - used);
    std::copy_n(run.begin(), run_bytes, at(sealed_) + used);
    run.drop(run_bytes);
    close_chunk(bytes, run_bytes);
  }
  void replicate() {
    for (int i = 0; i < 2; ++i) sent_[i] += followers_[i].write(at(sent_[i]), before_wrap(sent_[i], sealed_));
  }

  // A follower's side. The socket fills the ring, from which the disk takes the same bytes.
  template <class Visit>
  void follow(Visit visit) {
    if (received_ - written > kMaxLag) return;
    received_ += upstream_.read(at(received_), before_wrap(received_, received_ + 4 * kMiB));
    while (received_ - sealed_ >= sizeof(Chunk)) {
      const auto& chunk = *reinterpret_cast<Chunk*>(at(sealed_));
      if (received_ - sealed_ < chunk.size) break;
      require(chunk.position == sealed_ && chunk.checksum == checksum(chunk), "a chunk is damaged");
      visit(chunk);
      length = chunk.length;
      publish(chunk.size);
    }
  }

  // The log's side. Goes on by whole chunks, until it has this many bytes or there are no more.
  void advance(Extent& extent, size_t bytes) const {
    for (const u64 limit = std::min(extent.end + bytes, published_.load()); extent.end < limit;) {
      const auto& chunk = *reinterpret_cast<Chunk*>(at(extent.end));
      extent = {extent.end + chunk.size, chunk.length};
    }
  }

  const int id, replica;
  const size_t size;
  u32 length = 0;
  std::atomic<u32>* bell = nullptr;  // The log's.
  alignas(64) std::atomic<u64> written = 0;

 private:
  static u64 checksum(const Chunk& chunk) {
    return XXH3_64bits(&chunk.size, chunk.size - sizeof chunk.checksum);
  }
  void close_chunk(size_t bytes, size_t run_bytes) {
    auto& chunk = *reinterpret_cast<Chunk*>(at(sealed_));
    const size_t used = sizeof(Chunk) + open_ + run_bytes;
    chunk = {0, u32(bytes), u32(id), 1, length, u32(std::exchange(open_, 0)), u32(run_bytes), sealed_};
    memset(at(sealed_) + used, 0, bytes - used);
    chunk.checksum = checksum(chunk);
    publish(bytes);
  }
  void publish(size_t bytes) {
    published_ = sealed_ += bytes;
    ++*bell;
    bell->notify_one();
  }

  std::atomic<u64> published_ = 0;
  alignas(64) char* ring_;
  u64 sealed_ = 0, open_ = 0, received_ = 0, sent_[2] = {};
  Socket upstream_, followers_[2];
};

}  // namespace yardstick
