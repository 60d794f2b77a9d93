// Every call ends with its callback and its true outcome, whatever the program does around it.
#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "client/connection.h"
#include "client/fake/fake_cluster.h"
#include "client/request.h"
#include "common/base/text.h"
#include "metalog/client.h"
#include "metalog/session.h"

namespace metalog::client {
namespace {

using fake::FakeCluster;
using fake::Mood;
using testing::ElementsAre;

constexpr Append kAppend{.tag = "t", .data = "x"};

Options patient(const FakeCluster& cluster, bool retry = true) {
  return {.endpoints = cluster.endpoints(), .timeout = 60s, .silence_limit = 60s, .retry = retry};
}

TEST(Callbacks, ACallThatTheClientRefusesIsPendingUntilItIsTold) {
  Loop loop;
  Session session(loop, {.endpoints = {"no-port"}});
  std::vector<ErrorCode> codes;
  for (const std::string& data : {std::string(kMaxDataBytes + 1, 'x'), std::string()}) {
    session.append(Append{.tag = "t", .data = data},
                   [&](const Reply<Appended>& reply) { codes.push_back(reply.error().code); });
    while (session.pending() > 0) loop.poll(1s);
  }
  EXPECT_THAT(codes, ElementsAre(ErrorCode::kTooLarge, ErrorCode::kInvalid));
}

class ThrowingCallbacks : public testing::Test {
 protected:
  static constexpr size_t kCalls = 3;

  // Each callback throws. Returns what they were told.
  std::vector<std::string_view> append_all(Session& session, Milliseconds timeout) {
    std::vector<std::string_view> told;
    for (size_t i = 0; i < kCalls; ++i) {
      session.append(Append{.tag = "t", .timeout = timeout}, [&](const Reply<Appended>& reply) {
        told.push_back(reply ? "done" : name_of(reply.error().outcome));
        throw std::runtime_error("from a callback");
      });
    }
    size_t caught = 0;
    for (const Time end = std::chrono::steady_clock::now() + 20s;
         session.pending() > 0 && std::chrono::steady_clock::now() < end;) {
      try {
        loop_.poll(1s);
      } catch (const std::runtime_error&) {
        ++caught;
      }
    }
    EXPECT_EQ(caught, kCalls);
    return told;
  }

  FakeCluster cluster_{1};
  Loop loop_;
};

TEST_F(ThrowingCallbacks, LeaveTheOtherAnswers) {
  Session session(loop_, patient(cluster_));
  EXPECT_THAT(append_all(session, 60s), ElementsAre("done", "done", "done"));
}

TEST_F(ThrowingCallbacks, LeaveTheOtherTimeouts) {
  cluster_.set_mood(0, Mood::kFrozen);
  Session session(loop_, patient(cluster_));
  EXPECT_EQ(append_all(session, 50ms).size(), kCalls);
}

TEST_F(ThrowingCallbacks, LeaveTheOthersOfALostConnectionInDoubt) {
  cluster_.set_mood(0, Mood::kAppliesAndHangsUp);
  Session session(loop_, patient(cluster_, false));
  EXPECT_THAT(append_all(session, 60s), ElementsAre("unknown", "unknown", "unknown"));
}

TEST(Client, AppendsWhatItIsGivenWhileAThreadEnds) {
  struct LastWords {
    ~LastWords() { EXPECT_TRUE(client.append(Append{.tag = "last", .data = data})); }

    Client& client;
    const std::string& data;
  };
  const FakeCluster cluster(1);
  Client client(patient(cluster));
  for (std::string data; data.size() < 1000; data += "some more data") {
    std::thread([&] {
      thread_local const LastWords last_words{client, data};
      EXPECT_TRUE(client.append(Append{.tag = "first", .data = data}));
    }).join();
    const auto latest = client.latest("last");
    ASSERT_EQ(latest->value_or(Record{.data = "none"}).data, data);
  }
}

TEST(Client, AFollowerThatStopsLeavesNoReadPending) {
  const FakeCluster cluster(1);
  Options options = patient(cluster);
  options.max_pending = 1;
  Client client(options);
  ASSERT_TRUE(client.append(kAppend));
  Cursor cursor = Cursor::follow({.tag = "t"});
  EXPECT_FALSE(client.for_each_page(cursor, [](const Page&) { return false; }));
  EXPECT_TRUE(client.tail());
}

TEST(Client, APageWhoseVisitorThrewComesAgain) {
  const FakeCluster cluster(1);
  Client client(patient(cluster));
  for (int record = 0; record < 3; ++record) ASSERT_TRUE(client.append(Append{.tag = "t"}));
  Cursor cursor = Cursor::snapshot({.tag = "t", .limit = 1});
  std::vector<uint64_t> visited;
  const auto visit = [&](const Page& page) {
    visited.push_back(page.begin()->seq);
    if (visited.size() == 2) throw std::runtime_error("the database is away");
    return true;
  };
  EXPECT_THROW(std::ignore = client.for_each_page(cursor, visit), std::runtime_error);
  EXPECT_FALSE(client.for_each_page(cursor, visit));
  EXPECT_EQ(visited, (std::vector<uint64_t>{1, 2, 2, 3}));
}

TEST(Client, ReadsNoRecordByIdWithALimitOfZero) {
  Request request;
  ASSERT_FALSE(prepare(Read{.tag = "t", .limit = 0, .id = "a"}, request));
  const auto read = decode<wire::Read>(request.message.view().substr(kMessageHeaderBytes));
  EXPECT_TRUE(read && read->id.empty());
}

TEST(Connection, AWriteToAPausedPeerIsNoSignOfLife) {
  struct Counter : Connection::Listener {
    void on_activity(size_t /*label*/) override { ++signs; }
    void on_message(size_t /*label*/, const Message& /*message*/) override {}
    void on_lost(size_t /*label*/, const std::string& reason) override { ADD_FAILURE() << reason; }

    size_t signs = 0;
  };
  Loop loop;
  const boost::asio::ip::tcp::acceptor paused(loop.context(), {boost::asio::ip::address_v4::loopback(), 0});
  const auto counter = std::make_shared<Counter>();
  const auto connection =
      Connection::open(loop.context(), *Endpoint::parse(text(paused.local_endpoint())), nullptr, counter, 0);
  while (!connection->was_established()) loop.poll(1s);
  counter->signs = 0;
  const std::string more_than_kernels_take(64 * kMiB, 'x');
  connection->output().append(more_than_kernels_take);
  while (connection->unsent_bytes() == more_than_kernels_take.size()) loop.poll(1s);
  EXPECT_EQ(counter->signs, 0U);
  connection->close();
}

}  // namespace
}  // namespace metalog::client
