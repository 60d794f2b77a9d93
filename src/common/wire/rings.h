// Shared memory that takes the place of a Unix socket between two loops: a ring of bytes for each direction.
// A busy loop looks at its rings in every turn, so neither side makes a system call. docs/formats/wire.md has
// the rules, and journal/shared-memory.md the measurements.
//
// Each side's stream begins in the socket and *moves* to its ring. From then on that side writes only *bells*
// to the socket: single bytes, which wake the other side when it has asked for that.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog::wire {

// One side's view. Whatever the other side writes to the memory, this one stays within it and never waits.
class Rings {
 public:
  enum class Side : uint8_t { kMaker, kTaker };

  static constexpr size_t kCapacityBytes = 512 * kKiB;
  static constexpr size_t kHeadBytes = 4 * kKiB;
  static constexpr size_t kFileBytes = kHeadBytes + 2 * kCapacityBytes;

  // Null unless the file has that size, can't shrink, and can be mapped. It can be closed afterwards.
  static std::shared_ptr<Rings> map(int file, Side side, int socket);
  Rings(char* memory, Side side, int socket);
  Rings(const Rings&) = delete;
  ~Rings();

  // Before the socket is closed.
  void close() { socket_ = -1; }
  bool is_closed() const { return socket_ < 0; }

  // This side's stream goes on in its ring, after so many bytes in the socket.
  void move_after(uint64_t socket_bytes);
  bool has_moved() const { return moved_; }
  // The same of the other side. Ask after each read of the socket, since the answer precedes the first bell.
  std::optional<uint64_t> peer_moved_after() const;

  // Takes as much as fits. If that isn't all, a bell comes once there is room.
  size_t write(Bytes bytes);
  // It must follow, before this side sleeps. It waits for the writes, so it is cheaper after those to all
  // rings. Returns whether it rang the bell.
  bool wake_reader();

  void read(Buffer& into, size_t limit_bytes);
  bool has_input() const { return in_.end.load() > read_; }
  void prefetch_input() const;
  // Whether the next write should bring a bell, as at first it does.
  void want_bell(bool wanted);
  // After asking for one: whether there is no input, so that all later input will bring it.
  [[nodiscard]] bool may_await_bell();

  bool is_followed = false;  // For whoever looks at many.

 private:
  // Positions only grow. Each cache line has one side that writes it often.
  struct Head {
    alignas(64) std::atomic<uint64_t> end;
    std::atomic<uint64_t> restart;      // The positions between the last read and this were skipped.
    std::atomic<uint64_t> moved_after;  // Plus one, so that zero is not yet.
    alignas(64) std::atomic<uint64_t> read;
    alignas(64) std::atomic<uint32_t> reader_is_awake;
    std::atomic<uint32_t> writer_waits;
  };

  size_t put(Bytes bytes);
  void ring_bell() const;

  char* const memory_;
  Head& out_;
  Head& in_;
  char* const out_bytes_;
  const char* const in_bytes_;
  uint64_t end_ = 0;    // This side's own copies, which the other can't change.
  uint64_t freed_ = 0;  // The positions below this may be written over.
  uint64_t read_ = 0;
  size_t unannounced_bytes_ = 0;  // Read since the last look at `writer_waits`.
  int socket_;
  bool moved_ = false;
};

}  // namespace metalog::wire
