// What a connection keeps for a reader that is behind.
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/socket.h>

#include "common/base/random.h"
#include "server/runtime/connection.h"

namespace metalog {
namespace {

size_t allocated_bytes() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

TEST(Backlog, ArrivesInOrderAndTakesLittleMoreMemoryThanItsSize) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  Workspace space;
  Connection connection{Fd(sockets[0])};
  const Fd reader(sockets[1]);
  Random random(1);
  std::string stream(9 * kMiB, '\0');
  for (char& byte : stream) byte = static_cast<char>(random.next());
  std::string received(stream.size(), '\0');

  const size_t before = allocated_bytes();
  for (Bytes rest = stream; !rest.empty();) {
    const Bytes part = rest.substr(0, random.chance(0.9) ? 1 + random.below(5000) : kMiB);
    ASSERT_TRUE(connection.send(space, part));
    rest.remove_prefix(part.size());
  }
  for (size_t done = 0; done < stream.size();) {
    ASSERT_LT(allocated_bytes(), before + connection.backlog_bytes() + 2 * kMiB);
    const ssize_t count = recv(reader.get(), received.data() + done, stream.size() - done, 0);
    ASSERT_GT(count, 0);
    done += count;
    ASSERT_TRUE(connection.flush(space));
  }
  EXPECT_TRUE(received == stream);
}

}  // namespace
}  // namespace metalog
