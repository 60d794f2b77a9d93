// A forked child gets its own answers, and the parent goes on.
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "client/fake/fake_cluster.h"
#include "client/fork_delay.h"
#include "metalog/client.h"
#include "metalog/session.h"

namespace metalog::client {
namespace {

using fake::FakeCluster;

Options patient(const FakeCluster& cluster) {
  return {.endpoints = cluster.endpoints(), .timeout = 60s, .silence_limit = 60s, .retry = false};
}

pid_t start_child(const std::function<bool()>& work) {
  const pid_t child = fork();
  if (child != 0) return child;
  alarm(120);
  _exit(work() ? 0 : 1);
}

bool succeeded(pid_t child) {
  int status = -1;
  waitpid(child, &status, 0);
  return status == 0;
}

// The fake engine answers a command with the command.
bool gets_own_answers(const std::function<Reply<std::string>(const std::string&)>& ask) {
  const std::string mine = std::to_string(getpid());
  for (int i = 0; i < 200; ++i) {
    if (const auto answer = ask(mine); !answer || *answer != mine) return false;
  }
  return true;
}

void check_family(
    const std::function<bool()>& work, const std::function<void()>& in_child = [] {}) {
  ASSERT_TRUE(work());
  // The children wait for each other, since a sanitizer's allocator may stay locked if the engine's thread is
  // busy at a fork.
  std::array<int, 2> gate{};
  ASSERT_EQ(pipe(gate.data()), 0);
  std::array<pid_t, 3> children{};
  for (pid_t& child : children) {
    child = start_child([&] {
      in_child();
      close(gate[1]);
      char byte = 0;
      return read(gate[0], &byte, 1) == 0 && work();
    });
  }
  for (const int end : gate) close(end);
  EXPECT_TRUE(work());
  for (const pid_t child : children) EXPECT_TRUE(succeeded(child));
}

bool gets_own_answers(Session& session, const std::function<void()>& turn) {
  return gets_own_answers([&](const std::string& command) {
    Reply<std::string> answer = Error{};
    session.admin(command, [&](const Reply<std::string>& reply) { answer = reply; });
    while (session.pending() > 0) turn();
    return answer;
  });
}

TEST(Fork, WaitsForAThreadThatIsInALibrary) {
  const auto start = std::chrono::steady_clock::now();
  std::optional<ForkDelay> delay(std::in_place);
  std::atomic<bool> has_left = false;
  const std::jthread leaver([&] {
    std::this_thread::sleep_for(50ms);
    has_left = true;
    delay.reset();
  });
  EXPECT_TRUE(succeeded(start_child([&] { return has_left.load(); })) ||
              std::chrono::steady_clock::now() - start >= ForkDelay::kLongest);
}

TEST(Fork, WaitsLongerForASlowLookup) {
  std::optional<ForkDelay> delay(ForkDelay::Kind::kLookup);
  std::atomic<bool> has_left = false;
  const std::jthread leaver([&] {
    std::this_thread::sleep_for(ForkDelay::kLongest + 200ms);
    has_left = true;
    delay.reset();
  });
  EXPECT_TRUE(succeeded(start_child([&] { return has_left.load(); })));
}

TEST(Fork, GoesOnBesideAHandshakeThatNeverEnds) {
  const ForkDelay delay;
  EXPECT_TRUE(succeeded(start_child([] { return true; })));
}

TEST(Fork, AClientWorksInTheChild) {
  const FakeCluster cluster(1);
  std::optional<Client> client(patient(cluster));
  check_family(
      [&] { return gets_own_answers([&](const std::string& command) { return client->admin(command); }); });
  EXPECT_TRUE(succeeded(start_child([&] {
    client.reset();
    return true;
  })));
  EXPECT_TRUE(client->tail());
}

TEST(Fork, ASessionWorksOnAnInheritedLoop) {
  const FakeCluster cluster(1);
  Loop loop;
  Session session(loop, patient(cluster));
  check_family([&] { return gets_own_answers(session, [&] { loop.poll(1s); }); });
}

TEST(Fork, ASessionWorksOnTheProgramsOwnContext) {
  const FakeCluster cluster(1);
  boost::asio::io_context context;
  Session session(context, patient(cluster));
  check_family([&] { return gets_own_answers(session, [&] { context.run_one(); }); },
               [&] { context.notify_fork(boost::asio::io_context::fork_child); });
}

TEST(Fork, APendingCallStaysWithTheParent) {
  const FakeCluster cluster(1);
  Loop loop;
  std::optional<Session> session(std::in_place, loop, patient(cluster));
  std::string result;
  session->read({.tag = "t", .wait = 60s},
                [&](const Reply<Page>& page) { result = page ? "a page" : page.error().message; });
  session->read(Read::tail(), [](const Reply<Page>&) {});
  while (session->pending() > 1) loop.poll(1s);

  EXPECT_TRUE(succeeded(start_child([&] {
    session.reset();
    return true;
  })));
  EXPECT_TRUE(succeeded(start_child([&] {
    if (!Client(patient(cluster)).append(Append{.tag = "t"})) return false;
    while (result.empty()) loop.poll(1s);
    return result == "the call began before a fork";
  })));
  while (result.empty()) loop.poll(1s);
  EXPECT_EQ(result, "a page");
}

TEST(Fork, AChangeThatStillReadsTheTailIsInDoubtInTheChild) {
  const FakeCluster cluster(1);
  Loop loop;
  Session session(loop, patient(cluster));
  size_t in_doubt = 0;
  const auto count = [&](const auto& reply) {
    in_doubt += !reply && reply.error().outcome == Outcome::kUnknown ? 1 : 0;
  };
  session.trim({.before = 1}, count);
  session.release({.tag = "t"}, count);
  session.erase({.tag = "t"}, count);
  EXPECT_TRUE(succeeded(start_child([&] {
    while (session.pending() > 0) loop.poll(1s);
    return in_doubt == 3;
  })));
}

}  // namespace
}  // namespace metalog::client
