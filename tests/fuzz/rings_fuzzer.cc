// The shared memory between two loops. The input is a row of steps, each of either side. Until a step spoils
// the memory, each stream must arrive unchanged and no side may sleep through a wake-up. After that, each
// side must only stay within the memory.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/base/random.h"
#include "common/wire/rings.h"
#include "fuzz.h"

namespace metalog::fuzz {
namespace {

using wire::Rings;

struct Step {
  enum class Kind : uint8_t { kWrite, kRead, kSleep, kSpoil, kCount };

  Kind kind{};
  uint8_t side = 0;
  uint8_t shift = 0;
  uint16_t number = 0;
};

constexpr size_t kLongestBytes = 2 * Rings::kCapacityBytes;
constexpr size_t kPeriodBytes = 65'521;  // A prime, so that a slip by whole rings shows.

Bytes stream_at(uint64_t position, size_t size_bytes) {
  static const std::string kPattern = [] {
    Random random(1);
    std::string all;
    while (all.size() < kPeriodBytes) all += static_cast<char>(random.next());
    while (all.size() < kPeriodBytes + kLongestBytes) all += all;
    return all;
  }();
  return Bytes(kPattern).substr(position % kPeriodBytes, size_bytes);
}

struct Side {
  void hear_bells() {
    for (char bell = 0; recv(socket, &bell, 1, 0) == 1;) sleeps = lacks_room = false;
  }

  std::shared_ptr<Rings> rings;
  int socket = -1;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
  bool sleeps = false;
  bool lacks_room = false;
};

class Pair {
 public:
  Pair() : file_(memfd_create("rings", MFD_ALLOW_SEALING)) {
    std::array<int, 2> sockets{};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    CHECK(ftruncate(file_, Rings::kFileBytes) == 0 && fcntl(file_, F_ADD_SEALS, F_SEAL_SHRINK) == 0);
    for (const int index : {0, 1}) {
      sides_[index] = {Rings::map(file_, static_cast<Rings::Side>(index), sockets[index]), sockets[index]};
      sides_[index].rings->move_after(0);
    }
  }
  Pair(const Pair&) = delete;
  ~Pair() {
    for (const int file : {file_, sides_[0].socket, sides_[1].socket}) close(file);
  }

  void take_step(const Step& step) {
    Side& side = sides_[step.side % 2];
    Side& peer = sides_[1 - step.side % 2];
    const uint64_t number = uint64_t{step.number} << step.shift % 64;
    const size_t size_bytes = 1 + number % kLongestBytes;
    switch (static_cast<Step::Kind>(static_cast<int>(step.kind) % static_cast<int>(Step::Kind::kCount))) {
      case Step::Kind::kWrite:
        write(side, size_bytes);
        break;
      case Step::Kind::kRead:
        read(side, peer, size_bytes);
        break;
      case Step::Kind::kSleep:
        side.sleeps = side.rings->may_await_bell();
        break;
      default:
        spoiled_ = true;
        CHECK(pwrite(file_, &number, sizeof number, step.side * sizeof number) == sizeof number);
    }
    peer.hear_bells();
    if (spoiled_) return;
    CHECK(peer.rings->has_input() == (peer.read_bytes < side.written_bytes));
    CHECK(!(peer.sleeps && peer.rings->has_input()));
    CHECK(!peer.lacks_room || side.rings->has_input());
  }

 private:
  static void write(Side& side, size_t size_bytes) {
    const size_t taken_bytes = side.rings->write(stream_at(side.written_bytes, size_bytes));
    CHECK(taken_bytes <= size_bytes);
    side.written_bytes += taken_bytes;
    side.lacks_room = taken_bytes < size_bytes;
    side.rings->wake_reader();
  }

  void read(Side& side, const Side& peer, size_t limit_bytes) const {
    Buffer got;
    side.rings->prefetch_input();
    side.rings->read(got, limit_bytes);
    CHECK(got.size() <= limit_bytes);
    if (spoiled_) return;
    CHECK(got.view() ==
          stream_at(side.read_bytes, std::min<uint64_t>(limit_bytes, peer.written_bytes - side.read_bytes)));
    side.read_bytes += got.size();
  }

  const int file_;
  std::array<Side, 2> sides_;
  bool spoiled_ = false;
};

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> inputs;
  Random random(1);
  for (const uint64_t kinds : {3, 3, 3, 4}) {
    std::string& input = inputs.emplace_back();
    for (int count = 0; count < 100; ++count) {
      input +=
          encoded(Step{static_cast<Step::Kind>(random.below(kinds)), static_cast<uint8_t>(random.below(48)),
                       static_cast<uint8_t>(random.below(5)), static_cast<uint16_t>(random.next())});
    }
  }
  return inputs;
}

void run(Bytes input) {
  Pair pair;
  for (Step step; take(input, step);) pair.take_step(step);
}

}  // namespace metalog::fuzz
