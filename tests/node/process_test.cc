#include "server/node/process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

namespace metalog {
namespace {

TEST(Process, AChildsEndIsSeenThoughTheCallerIgnoredSigchld) {
  std::signal(SIGCHLD, SIG_IGN);
  const Result<pid_t> child = spawn_self({"--gtest_filter=-*"}, "/dev/null");
  ASSERT_TRUE(child.ok());
  EXPECT_EQ(waitpid(*child, nullptr, 0), *child);
  std::signal(SIGCHLD, SIG_DFL);
}

TEST(SystemFailure, AUsedUpQuotaIsAFullDisk) {
  EXPECT_EQ(system_failure("write", EDQUOT).error_number, ENOSPC);
}

}  // namespace
}  // namespace metalog
