// Two connections whose streams move from their socket to rings.
#include "common/wire/rings.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include "runtime/rig.h"

namespace metalog {
namespace {

using wire::Rings;

struct End {
  End(int socket, std::optional<Rings::Side> side) : connection(std::in_place, Fd(socket)) {
    if (side) connection->allow_rings(*side);
  }

  void send(const std::string& words) { EXPECT_TRUE(connection->send_one(space, Note{words})); }

  // A loop's turn. False if it waited in vain, or the connection has ended.
  bool turn(Duration patience) {
    space.wake_readers();
    EXPECT_TRUE(connection->watch(space, 1));
    const Time deadline = monotonic_now() + patience;
    const auto take = [&](const Message& message) {
      heard.push_back(message.as<Note>().value_or(Note{"malformed"}).words);
      return true;
    };
    for (const epoll_event& event : space.poller.wait(deadline)) {
      if ((event.events & EPOLLOUT) != 0 && !connection->flush(space)) return false;
      if (!connection->receive(space, 100 * kKiB, take, event.events)) return false;
    }
    space.wake_readers();
    return patience == 0s || monotonic_now() < deadline;
  }

  Workspace space;
  std::optional<Connection> connection;
  std::vector<std::string> heard;
};

std::array<int, 2> socket_pair() {
  std::array<int, 2> sockets{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
  return sockets;
}

struct Pair {
  void greet() {
    maker.send("hello");
    EXPECT_TRUE(taker.turn(60s));
    taker.send("welcome");
    EXPECT_TRUE(taker.turn(0s) && maker.turn(60s));
  }

  std::optional<Rings::Side> takers_side = Rings::Side::kTaker;
  std::array<int, 2> sockets = socket_pair();
  End maker{sockets[0], Rings::Side::kMaker};
  End taker{sockets[1], takers_side};
};

std::vector<std::string> random_notes(Random& random) {
  std::vector<std::string> notes(200);
  for (std::string& note : notes) {
    note.resize(
        random.below(random.chance(0.02) ? 3 * Rings::kCapacityBytes : size_t{1} << random.below(16)));
    for (size_t at = 0; at < note.size(); at += 61) note[at] = static_cast<char>(random.next());
  }
  return notes;
}

// Each side keeps only a little ahead of what it has heard, so a lost bell would stop both.
void converse(End& end, const std::vector<std::string>& notes, uint64_t seed) {
  Random random(seed);
  for (size_t sent = 0;
       sent < notes.size() || end.heard.size() < notes.size() || end.connection->backlog_bytes() > 0;) {
    for (const size_t upto = std::min(end.heard.size() + 1 + random.below(4), notes.size()); sent < upto;)
      end.send(notes[sent++]);
    if (random.chance(0.01)) std::this_thread::sleep_for(4ms);
    ASSERT_TRUE(end.turn(end.heard.size() < notes.size() || end.connection->backlog_bytes() > 0 ? 60s : 0s));
  }
}

TEST(Rings, BothStreamsArriveWholeAndInOrderWhereverTheyMove) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    const std::vector<std::string> there = random_notes(random);
    const std::vector<std::string> back = random_notes(random);
    Pair pair;
    std::thread other([&] { converse(pair.taker, back, seed + 100); });
    converse(pair.maker, there, seed + 200);
    other.join();
    ASSERT_TRUE(pair.taker.heard == there && pair.maker.heard == back) << "seed " << seed;
    EXPECT_TRUE(pair.maker.connection->uses_rings() && pair.taker.connection->uses_rings());
  }
}

TEST(Rings, AReaderThatIsAwakeCostsNoSystemCall) {
  Pair pair;
  pair.greet();
  const uint64_t calls = pair.taker.space.writes + pair.maker.space.reads;
  for (int i = 0; i < 100; ++i) {
    pair.taker.send("more");
    ASSERT_TRUE(pair.maker.connection->watch(pair.maker.space, 1));
    ASSERT_TRUE(pair.taker.turn(0s) && pair.maker.turn(60s));
  }
  EXPECT_EQ(pair.maker.heard.size(), 101);
  EXPECT_EQ(pair.taker.space.writes + pair.maker.space.reads, calls);
}

TEST(Rings, WhatWasSentBeforeTheEndArrivesBeforeIt) {
  Pair pair;
  pair.greet();
  const std::string last(Rings::kCapacityBytes / 2, 'x');
  pair.maker.send(last);
  pair.maker.connection.reset();
  while (pair.taker.turn(60s)) {
  }
  EXPECT_TRUE(pair.taker.heard == std::vector<std::string>({"hello", last}));
}

TEST(Rings, TheSocketStaysInUseIfTheyAreNotTaken) {
  Pair pair{.takers_side = std::nullopt};
  pair.greet();
  pair.maker.send("more");
  ASSERT_TRUE(pair.taker.turn(60s));
  EXPECT_THAT(pair.taker.heard, testing::ElementsAre("hello", "more"));
  EXPECT_FALSE(pair.maker.connection->uses_rings());
}

TEST(Rings, AFileThatCouldShrinkOrIsTooSmallIsNotTaken) {
  const Fd unsealed(memfd_create("rings", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(unsealed.get(), Rings::kFileBytes), 0);
  EXPECT_EQ(Rings::map(unsealed.get(), Rings::Side::kTaker, -1), nullptr);
  EXPECT_EQ(Rings::map(memory_file(Rings::kFileBytes / 2).get(), Rings::Side::kTaker, -1), nullptr);
}

TEST(Rings, NonsenseInTheHeadsKeepsASideWithinItsMemory) {
  const Fd file = memory_file(Rings::kFileBytes);
  Random random(1);
  const std::string bytes(Rings::kCapacityBytes + 1, 'x');
  for (int round = 0; round < 50; ++round) {
    const auto rings = Rings::map(file.get(), Rings::Side::kTaker, -1);
    rings->move_after(0);
    for (int step = 0; step < 20; ++step) {
      std::array<uint64_t, 64> heads{};
      for (uint64_t& word : heads) word = random.next() >> random.below(64);
      ASSERT_EQ(pwrite(file.get(), heads.data(), sizeof heads, 0), sizeof heads);
      Buffer input;
      rings->prefetch_input();
      rings->read(input, SIZE_MAX);
      EXPECT_LE(input.size(), Rings::kCapacityBytes);
      EXPECT_LE(rings->write(Bytes(bytes).substr(random.below(bytes.size()))), bytes.size());
    }
  }
}

}  // namespace
}  // namespace metalog
