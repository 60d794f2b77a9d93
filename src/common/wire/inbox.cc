// The page has a u64 state, and then the bytes. A client loads the state, which must count all that it has
// written to the socket, copies its piece behind the bytes that are there, and adds the piece's size to the
// state by compare-and-swap. If any of that fails, it writes the piece to the socket.
#include "common/wire/inbox.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/base/check.h"

namespace metalog::wire {
namespace {

// The state is zero while the inbox is closed. Otherwise its low bits count the bytes in the inbox, and the
// others those that the engine has read from the socket.
constexpr int kSizeBits = 16;

size_t size_in(uint64_t state) { return state % (uint64_t{1} << kSizeBits); }

std::atomic<size_t> inboxes = 0;

}  // namespace

std::shared_ptr<Inbox> Inbox::map(int descriptor) {
  void* memory = ++inboxes > kMaxInboxes
                     ? MAP_FAILED
                     : mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory != MAP_FAILED) return std::make_shared<Inbox>(static_cast<char*>(memory));
  --inboxes;
  return nullptr;
}

Inbox::~Inbox() {
  // The page counts as the engine's memory, and a client could keep it for ever.
  if (was_opened_) madvise(memory_, kFileBytes, MADV_REMOVE);
  munmap(memory_, kFileBytes);
  --inboxes;
}

bool Inbox::put(Bytes bytes, uint64_t socket_bytes) {
  uint64_t seen = state().load();
  const size_t size = size_in(seen);
  if (seen == 0 || seen - size != socket_bytes << kSizeBits || size + bytes.size() > kCapacityBytes)
    return false;
  bytes.copy(data() + size, bytes.size());
  return state().compare_exchange_strong(seen, seen + bytes.size());
}

void Inbox::open(uint64_t socket_bytes) {
  CHECK(!is_open());
  was_opened_ = true;
  state().store(opened_as_ = socket_bytes << kSizeBits, std::memory_order_release);
}

bool Inbox::close_untouched() {
  uint64_t expected = opened_as_;
  if (is_open() && !state().compare_exchange_strong(expected, 0)) return false;
  opened_as_ = 0;
  return true;
}

void Inbox::close(Buffer& into) {
  if (std::exchange(opened_as_, 0) == 0) return;
  into.append({data(), std::min(size_in(state().exchange(0)), kCapacityBytes)});
}

}  // namespace metalog::wire
