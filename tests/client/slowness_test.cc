// Slow isn't dead: blocked loops, slow lookups, and names with a silent address.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "client/endpoint.h"
#include "client/fake/fake_cluster.h"
#include "metalog/client.h"
#include "metalog/session.h"
#include "support/open_sockets.h"

// Stands in for a name server. It knows the names under .test, and passes the others on.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  const std::string_view name = host == nullptr ? "" : host;
  if (!name.ends_with(".test")) return real(host, port, hints, found);
  if (name == "slow.test") std::this_thread::sleep_for(std::chrono::milliseconds(2500));
  if (name == "stuck.test") std::this_thread::sleep_for(std::chrono::hours(1));
  addrinfo numeric = *hints;
  numeric.ai_flags = AI_NUMERICHOST;
  if (name == "two.test") {
    const int error = real("127.0.0.1", port, &numeric, found);
    return error != 0 ? error : real("127.0.0.2", port, &numeric, &(*found)->ai_next);
  }
  for (int silent = name == "silent.test" ? 5 : 0; silent > 0; --silent, found = &(*found)->ai_next) {
    if (const int error = real("127.0.0.2", port, &numeric, found)) return error;
  }
  return real("127.0.0.1", port, &numeric, found);
}

namespace metalog::client {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::HasSubstr;

class Slowness : public testing::Test {
 protected:
  std::string at(const std::string& host) const { return host + ":" + std::to_string(port_); }

  const fake::FakeCluster cluster_{1};
  const uint16_t port_ = Endpoint::parse(cluster_.endpoints()[0])->port;
};

TEST_F(Slowness, SilentAddressesArePassedAndLeaveNothingOpen) {
  // While its backlog is full, a listener drops whatever dials it.
  asio::io_context context;
  tcp::acceptor silent(context, tcp::v4());
  silent.bind({asio::ip::make_address("127.0.0.2"), port_});
  silent.listen(0);
  tcp::socket blocker(context);
  blocker.connect(silent.local_endpoint());

  Client client({.endpoints = {at("silent.test")}, .retry = false});
  const ptrdiff_t before = count_open_sockets();
  const ptrdiff_t sockets_before = count_descriptors("socket:");
  ASSERT_TRUE(client.tail());
  EXPECT_EQ(count_descriptors("socket:"), sockets_before + 2);  // The two ends of the connection.
  // The lookup's thread may have yet to end.
  for (int i = 0; i < 6000 && count_open_sockets() != before + 2; ++i) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(count_open_sockets(), before + 2);
}

TEST(Names, AnAddressWhoseEngineIsPausedOrCutOffIsLeft) {
  for (const fake::Mood mood : {fake::Mood::kFrozen, fake::Mood::kRefuses, fake::Mood::kReachesNoStorage}) {
    fake::FakeCluster cluster(2, fake::FakeCluster::BehindOneName());
    cluster.set_mood(0, mood);
    const std::string port = std::to_string(Endpoint::parse(cluster.endpoints()[0])->port);
    EXPECT_TRUE(Client({.endpoints = {"two.test:" + port}, .timeout = 30s}).append(Append{.tag = "t"}));
  }
}

TEST_F(Slowness, ASlowLookupIsLeftToFinish) {
  EXPECT_FALSE(Client({.endpoints = {at("slow.test")}}).append(Append{.tag = "t"})->duplicate);
  EXPECT_EQ(cluster_.appends_at(0), 1U);
}

TEST_F(Slowness, AStuckLookupHoldsNothingUp) {
  EXPECT_TRUE(Client({.endpoints = {at("stuck.test"), at("quick.test")}}).tail());
  const Error error = Client({.endpoints = {at("stuck.test")}, .timeout = 500ms, .silence_limit = 100ms})
                          .append(Append{.tag = "t"})
                          .error();
  EXPECT_THAT(error.message, HasSubstr("being looked up"));
  EXPECT_EQ(error.outcome, Outcome::kNotApplied);
}

TEST_F(Slowness, ABlockedLoopFailsNoCall) {
  Loop loop;
  Session session(loop, {.endpoints = cluster_.endpoints(), .timeout = 2s, .retry = false});
  bool appended = false;
  session.append(Append{.tag = "t"}, [&](const Reply<Appended>& reply) { appended = reply.ok(); });
  std::this_thread::sleep_for(3s);
  while (session.pending() > 0) loop.poll(1s);
  EXPECT_TRUE(appended);
}

}  // namespace
}  // namespace metalog::client
