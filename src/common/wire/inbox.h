// A page of memory through which a client hands requests to a busy engine on its machine, with no system
// call on either side. docs/formats/wire.md has the rules, and journal/shared-memory.md the measurements.
//
// The socket and the inbox carry one stream. The client uses the inbox only once the engine has read all that
// went through the socket, and the engine empties the inbox before it reads the socket again.
#pragma once

#include <atomic>
#include <memory>

#include "common/wire/message.h"

namespace metalog::wire {

// The answer is a Done. If the engine grants an inbox, its descriptor comes with the answer's first byte.
struct AskInbox {
  static constexpr uint8_t kType = 13;
  uint64_t request = 0;
};

class Inbox {
 public:
  static constexpr size_t kFileBytes = 4096;
  static constexpr size_t kCapacityBytes = kFileBytes - sizeof(uint64_t);
  // In one process. Each takes one of the 65,530 mappings that Linux allows by default.
  static constexpr size_t kMaxInboxes = 16'384;

  // Null if it can't be mapped, or there are too many. The descriptor can be closed afterwards.
  static std::shared_ptr<Inbox> map(int descriptor);
  explicit Inbox(char* memory) : memory_(memory) {}
  Inbox(const Inbox&) = delete;
  ~Inbox();

  // For the client, which has written so many bytes to the socket. If it fails, these must go there too.
  [[nodiscard]] bool put(Bytes bytes, uint64_t socket_bytes);

  // The rest is for the engine, and is safe whatever the client does to the page. Nothing wakes the engine
  // for an open inbox, so it must look at it in every turn.
  void open(uint64_t socket_bytes);
  bool is_open() const { return opened_as_ != 0; }
  void prefetch() const { __builtin_prefetch(memory_); }
  bool is_untouched() const { return state().load(std::memory_order_relaxed) == opened_as_; }
  // Closes it, unless something has been put in.
  [[nodiscard]] bool close_untouched();
  // Closes it, and copies what it held, since the client could still change that.
  void close(Buffer& into);

 private:
  std::atomic_ref<uint64_t> state() const { return std::atomic_ref(*reinterpret_cast<uint64_t*>(memory_)); }
  char* data() const { return memory_ + sizeof(uint64_t); }

  char* const memory_;
  uint64_t opened_as_ = 0;
  bool was_opened_ = false;
};

}  // namespace metalog::wire
