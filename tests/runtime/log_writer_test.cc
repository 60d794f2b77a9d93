#include "server/runtime/log_writer.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <array>

#include "common/base/buffer.h"
#include "common/base/text.h"
#include "runtime/await_readable.h"
#include "server/runtime/system.h"

namespace metalog {
namespace {

// Standard error may have been made non-blocking by another process that shares it.
class StalledReader : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(PipeFlags, StalledReader, testing::Values(0, O_NONBLOCK));

std::string read_through(const Fd& pipe, Bytes ending) {
  std::string all;
  std::array<char, 4096> part{};
  while (!all.ends_with(ending) && await_readable(pipe)) {
    all.append(part.data(), read(pipe.get(), part.data(), part.size()));
  }
  return all;
}

TEST_P(StalledReader, StopsNoOneAndLaterLearnsHowManyLinesItMissed) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), GetParam()), 0);
  const Fd reader(ends[0]);
  const Fd pipe(ends[1]);
  const std::string filler(fcntl(pipe.get(), F_GETPIPE_SZ), '.');
  ASSERT_EQ(write(pipe.get(), filler.data(), filler.size()), filler.size());

  LogWriter writer(pipe.get(), 8, [](uint64_t lines) { return text(lines, " dropped\n"); });
  for (int i = 100; i < 200; ++i) writer.write(text(i, '\n'));
  EXPECT_FALSE(writer.flush(1ms));
  EXPECT_EQ(read_through(reader, "dropped\n"), filler + "100\n101\n98 dropped\n");
  ASSERT_TRUE(writer.flush(60s));
  writer.write("after\n");
  EXPECT_EQ(read_through(reader, "\n"), "after\n");
  EXPECT_TRUE(writer.flush(60s));
}

}  // namespace
}  // namespace metalog
