#include "common/wire/rings.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/memory.h"

namespace metalog::wire {
namespace {

// The other side's words are cache misses, so a ring looks at them only once in so many bytes.
constexpr size_t kRestartAfterBytes = 32 * kKiB;
constexpr size_t kAnnounceAfterBytes = Rings::kCapacityBytes / 4;
constexpr size_t kPrefetchedBytes = 2 * kKiB;

}  // namespace

std::shared_ptr<Rings> Rings::map(int file, Side side, int socket) {
  struct stat facts {};
  const int seals = fcntl(file, F_GET_SEALS);
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || fstat(file, &facts) != 0 || facts.st_size != kFileBytes) {
    return nullptr;
  }
  void* memory = mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  return memory != MAP_FAILED ? std::make_shared<Rings>(static_cast<char*>(memory), side, socket) : nullptr;
}

Rings::Rings(char* memory, Side side, int socket)
    : memory_(memory),
      out_(reinterpret_cast<Head*>(memory)[side == Side::kMaker ? 0 : 1]),
      in_(reinterpret_cast<Head*>(memory)[side == Side::kMaker ? 1 : 0]),
      out_bytes_(memory + kHeadBytes + (side == Side::kMaker ? 0 : kCapacityBytes)),
      in_bytes_(memory + kHeadBytes + (side == Side::kMaker ? kCapacityBytes : 0)),
      socket_(socket) {
  static_assert(2 * sizeof(Head) <= kHeadBytes && std::atomic<uint64_t>::is_always_lock_free);
}

Rings::~Rings() { munmap(memory_, kFileBytes); }

void Rings::move_after(uint64_t socket_bytes) {
  CHECK(!std::exchange(moved_, true));
  out_.moved_after = socket_bytes + 1;
}

std::optional<uint64_t> Rings::peer_moved_after() const {
  const uint64_t stored = in_.moved_after;
  return stored != 0 ? std::optional(stored - 1) : std::nullopt;
}

size_t Rings::put(Bytes bytes) {
  if (end_ - freed_ + bytes.size() > kRestartAfterBytes) {
    freed_ = std::clamp(out_.read.load(), freed_, end_);
  }
  // An empty ring starts again at its front, so most of its memory is never touched.
  if (freed_ == end_) {
    end_ = freed_ = (end_ + kCapacityBytes - 1) / kCapacityBytes * kCapacityBytes;
    out_.restart.store(end_, std::memory_order_relaxed);
  }
  bytes = bytes.substr(0, kCapacityBytes - (end_ - freed_));
  const size_t at = end_ % kCapacityBytes;
  bytes.copy(out_bytes_, bytes.size(), bytes.copy(out_bytes_ + at, kCapacityBytes - at));
  out_.end.store(end_ += bytes.size(), std::memory_order_release);
  return bytes.size();
}

size_t Rings::write(Bytes bytes) {
  CHECK(moved_ && !bytes.empty());
  prefetch_memory(&out_.reader_is_awake);
  const size_t size_bytes = put(bytes);
  if (size_bytes == bytes.size()) return size_bytes;
  out_.writer_waits = 1;
  return size_bytes + put(bytes.substr(size_bytes));
}

// Each side stores its own word and then loads the other's, both in the one order of all such operations. So
// at least one sees the other's change. The same holds for `read` and `writer_waits`.
bool Rings::wake_reader() {
  out_.end = end_;
  const bool sleeps = out_.reader_is_awake == 0 && out_.reader_is_awake.exchange(1) == 0;
  if (sleeps) ring_bell();
  return sleeps;
}

bool Rings::may_await_bell() {
  in_.reader_is_awake = 0;
  return !has_input();
}

void Rings::want_bell(bool wanted) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  if ((in_.reader_is_awake.load(kRelaxed) == 0) != wanted)
    in_.reader_is_awake.store(wanted ? 0 : 1, kRelaxed);
}

// It fails only if the socket is full of bells, or broken, which its reader finds out.
void Rings::ring_bell() const {
  CHECK(moved_);  // Or it would land in the middle of this side's stream.
  if (!is_closed()) send(socket_, "", 1, MSG_NOSIGNAL);
}

void Rings::prefetch_input() const {
  const uint64_t begin = std::max(in_.restart.load(std::memory_order_relaxed), read_);
  prefetch_memory(in_bytes_ + begin % kCapacityBytes, std::min<uint64_t>(in_.end - begin, kPrefetchedBytes));
}

void Rings::read(Buffer& into, size_t limit_bytes) {
  const uint64_t end = in_.end;
  if (end <= read_) return;
  // The ring isn't empty, so it can't restart before this read has ended.
  const uint64_t begin = std::clamp(in_.restart.load(std::memory_order_relaxed), read_, end);
  const size_t size_bytes = std::min<uint64_t>(end - begin, std::min(limit_bytes, kCapacityBytes));
  const size_t at = begin % kCapacityBytes;
  const size_t before_wrap = std::min(size_bytes, kCapacityBytes - at);
  into.append({in_bytes_ + at, before_wrap});
  into.append({in_bytes_, size_bytes - before_wrap});
  in_.read.store(read_ = begin + size_bytes, std::memory_order_release);
  // A writer waits only for a full ring, which takes several of these to read.
  if ((unannounced_bytes_ += size_bytes) < kAnnounceAfterBytes) return;
  unannounced_bytes_ = 0;
  in_.read = read_;
  if (in_.writer_waits != 0 && in_.writer_waits.exchange(0) != 0) ring_bell();
}

}  // namespace metalog::wire
