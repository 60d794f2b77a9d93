// Connections between nodes, with and without TLS.
#include <gmock/gmock.h>

#include "runtime/rig.h"

namespace metalog {
namespace {

using testing::HasSubstr;

Security fresh_security() { return {*Secret::from_text(Secret::generate()), {}}; }

std::string refusal_of(const TestNode& node, const wire::PeerHello& hello,
                       const Security* security = nullptr) {
  Dialer dialer(security != nullptr ? &security->tls : nullptr);
  const Result<Dialed> outcome = dialer.dial_and_wait({node.member().endpoint, hello});
  return outcome ? "" : outcome.failure().message;
}

wire::PeerHello hello_to(const TestNode& node) {
  return {.cluster = kCluster,
          .from = make_address(Role::kEngine, 1),
          .boot = BootId{1},
          .to = node.member().address()};
}

// With TLS or without, and through TCP or through rings.
class Peers : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  const Security security_ = fresh_security();
  const Security* const used_ = std::get<0>(GetParam()) ? &security_ : nullptr;
  const bool local_ = std::get<1>(GetParam());
  TestNode engine_{{.name = "a", .role = Role::kEngine, .security = used_, .unix_twin = local_}};
  TestNode relay_{{.name = "b", .loops = 3, .security = used_, .unix_twin = local_}};
};

INSTANTIATE_TEST_SUITE_P(Transports, Peers, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(Peers, AMessageReachesItsLoopAndTheReplyComesBack) {
  engine_.send(relay_.member(), "ping", 2);
  ASSERT_TRUE(engine_.sees("0: pong"));
  EXPECT_EQ(relay_.count("2: ping"), 1);
  EXPECT_EQ(relay_.count("0: ping"), 0);
  EXPECT_EQ(engine_.count("0: lost"), 0);
}

TEST_P(Peers, ALargeMessageArrivesWhole) {
  std::string words(kMaxMessageBytes - 5, ' ');
  Random random(1);
  for (char& letter : words) letter = static_cast<char>(random.next());
  // A receiver that is stalled for a second loses its connection, and the sender must be told.
  size_t sent = 0;
  while (relay_.count("0: after") == 0) {
    const size_t losses = engine_.count("0: lost");
    ASSERT_LT(sent++, 10);
    engine_.run([&](Env& env) {
      env.introduce(relay_.member());
      env.send(relay_.member().address(), Note{words});
      env.send(relay_.member().address(), Note{"after"});
    });
    ASSERT_TRUE(
        eventually([&] { return relay_.count("0: after") > 0 || engine_.count("0: lost") > losses; }));
  }
  EXPECT_THAT(relay_.count("0: " + words), testing::AllOf(testing::Ge(1), testing::Le(sent)));
}

TEST_P(Peers, AHostNameIsLookedUp) {
  Member named = relay_.member();
  named.endpoint = text("localhost:", Endpoint::parse(named.endpoint)->port);
  engine_.send(named, "ping");
  EXPECT_TRUE(engine_.sees("0: pong"));
}

TEST_P(Peers, ARestartedPeerIsLostAndThenReachedAgain) {
  engine_.send(relay_.member(), "ping");
  ASSERT_TRUE(engine_.sees("0: pong"));
  relay_.kill();
  ASSERT_TRUE(engine_.sees("0: lost"));
  engine_.send(relay_.member(), "refused");
  ASSERT_TRUE(engine_.sees("0: lost", 2));
  relay_.start();
  engine_.send(relay_.member(), "ping");
  ASSERT_TRUE(engine_.sees("0: pong", 2));
  EXPECT_EQ(relay_.count("0: refused"), 0);
}

TEST_P(Peers, AfterHangingUpTheNextMessageDialsAgain) {
  engine_.send(relay_.member(), "ping");
  ASSERT_TRUE(engine_.sees("0: pong"));
  engine_.run([&](Env& env) { env.hang_up(relay_.member().address()); });
  ASSERT_TRUE(relay_.sees("0: lost"));
  engine_.send(relay_.member(), "ping");
  EXPECT_TRUE(engine_.sees("0: pong", 2));
  EXPECT_EQ(engine_.count("0: lost"), 0);
}

TEST_P(Peers, DialsThatCrossLoseNothing) {
  TestNode other({.name = "c", .security = used_});
  std::atomic<int> ready = 0;
  const auto send_with_the_other = [&](TestNode& from, const TestNode& to) {
    from.run([&](Env& env) {
      ++ready;
      CHECK(eventually([&] { return ready == 2; }));
      env.introduce(to.member());
      env.send(to.member().address(), Note{"ping"});
    });
  };
  std::jthread second([&] { send_with_the_other(other, relay_); });
  send_with_the_other(relay_, other);
  EXPECT_TRUE(relay_.sees("0: pong"));
  EXPECT_TRUE(other.sees("0: pong"));
}

TEST_P(Peers, ANodeThatMovedIsFoundAtEitherAddress) {
  Member stale = relay_.member();
  stale.endpoint = engine_.member().endpoint;
  engine_.run([&](Env& env) { env.introduce(relay_.member()); });
  engine_.send(stale, "ping");
  ASSERT_TRUE(engine_.sees("0: lost"));
  engine_.send(stale, "ping");
  EXPECT_TRUE(engine_.sees("0: pong"));
}

TEST_P(Peers, TheBacklogToAStuckPeerIsBounded) {
  engine_.send(relay_.member(), "ping");
  ASSERT_TRUE(engine_.sees("0: pong"));
  size_t largest = 0;
  relay_.run([&](Env& /*stuck*/) {
    for (int i = 0; i < 100; ++i) {
      engine_.send(relay_.member(), std::string(kMiB, 'x'));
      engine_.run(
          [&](Env& env) { largest = std::max(largest, env.backlog_bytes(relay_.member().address())); });
    }
  });
  EXPECT_GT(largest, 0);
  EXPECT_LE(largest, 34 * kMiB);
}

TEST_P(Peers, AWrongHelloIsRefusedWithItsReason) {
  const auto with = [&](const auto& change) {
    wire::PeerHello hello = hello_to(relay_);
    change(hello);
    return refusal_of(relay_, hello, used_);
  };
  EXPECT_EQ(with([](auto&) {}), "");
  EXPECT_THAT(with([](auto& hello) { hello.cluster = ClusterId{7}; }), HasSubstr("another cluster"));
  EXPECT_THAT(with([](auto& hello) { hello.greeting.version = 9; }),
              HasSubstr(text("version ", wire::kPeerVersion)));
  EXPECT_THAT(with([](auto& hello) { hello.to = with_loop(hello.to, 3); }), HasSubstr("3 loops"));
  EXPECT_THAT(with([](auto& hello) { hello.to = address_of(Role::kRelay, "c"); }), HasSubstr("this is b"));
  EXPECT_THAT(with([](auto& hello) { hello.from = make_address(Role::kClient, 1); }),
              HasSubstr("isn't a node's"));
}

TEST_P(Peers, ASeedSaysWhichClusterItIs) {
  Dialer dialer(used_ != nullptr ? &used_->tls : nullptr);
  const Result<Dialed> answer = dialer.dial_and_wait({relay_.member().endpoint});
  ASSERT_TRUE(answer);
  EXPECT_EQ(answer->welcome.cluster, kCluster);
  EXPECT_EQ(answer->welcome.seeds, std::vector{relay_.member()});
}

TEST(Secrets, OnlyNodesWithTheSameSecretConnect) {
  const Security ours = fresh_security();
  const Security theirs = fresh_security();
  const TestNode secure({.name = "a", .security = &ours});
  const TestNode plain({.name = "b"});
  EXPECT_THAT(refusal_of(secure, hello_to(secure)), HasSubstr("the cluster's secret"));
  EXPECT_THAT(refusal_of(secure, {}), HasSubstr("the cluster's secret"));
  EXPECT_THAT(refusal_of(secure, hello_to(secure), &theirs), HasSubstr("same secret"));
  EXPECT_NE(refusal_of(plain, hello_to(plain), &ours), "");
}

TEST(Secrets, AChangeBreaksOnlyTheConnectionsOfThoseWhoLackTheNewOne) {
  Security first = fresh_security();
  Secrets secrets = first.secrets();
  Security second(secrets, {});
  Security third(secrets, {});
  const Security stolen(secrets, {});
  TestNode node({.name = "node", .security = &first});
  TestNode early({.name = "early", .security = &second});
  TestNode late({.name = "late", .security = &third});
  TestNode thief({.name = "thief", .security = &stolen});
  const auto exchange = [&](TestNode& other) {
    const size_t pongs = other.count("0: pong");
    other.send(node.member(), "ping");
    return other.sees("0: pong", pongs + 1);
  };
  ASSERT_TRUE(exchange(early) && exchange(thief));
  secrets.next = *Secret::from_text(Secret::generate());
  for (Security* security : {&first, &second, &third}) security->change(secrets);
  secrets.previous = std::exchange(secrets.current, *std::exchange(secrets.next, std::nullopt));
  first.change(secrets);
  node.run([](Env&) {});
  ASSERT_TRUE(exchange(late));
  for (Security* security : {&second, &third}) security->change(secrets);
  // The first may have begun in a turn before the change.
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(exchange(early) && exchange(late));

  for (Security* security : {&first, &second, &third}) security->change(secrets.current);
  EXPECT_TRUE(exchange(early) && exchange(late));
  EXPECT_EQ(node.count("0: lost") + early.count("0: lost") + late.count("0: lost"), 0);
  thief.send(node.member(), "too late");
  EXPECT_TRUE(thief.sees("0: lost"));
  EXPECT_EQ(node.count("0: too late"), 0);
}

TEST(LocalTransport, UnixIsUsedIfTheNodeOffersItAndTcpIfNot) {
  const auto family_to = [](const TestNode& node) {
    Dialer dialer(nullptr, "");
    const Result<Dialed> dialed = dialer.dial_and_wait({node.member().endpoint, hello_to(node)});
    SocketAddress address;
    getsockname(dialed->connection->socket().get(), address.get(), &address.size);
    return address.storage.ss_family;
  };
  EXPECT_EQ(family_to(TestNode({.name = "a", .unix_twin = true})), AF_UNIX);
  EXPECT_EQ(family_to(TestNode({.name = "a"})), AF_INET);
}

TEST(LocalTransport, TheLongestHostNamesHaveSocketsOfTheirOwn) {
  const std::string host(253, 'a');
  const Result<Fd> first = listen_on_path(unix_twin_of({host, 1}), 0s);
  const Result<Fd> second = listen_on_path(unix_twin_of({host, 2}), 0s);
  EXPECT_TRUE(first.ok() && second.ok());
}

TEST(Frames, AMalformedOneFromAPeerClosesItsConnection) {
  TestNode node({.name = "a"});
  RawClient peer(node.member());
  peer.send(hello_to(node));
  ASSERT_TRUE(peer.next<wire::PeerWelcome>());
  peer.send(Note{"before"});
  peer.send_bytes("\xff\xff\xff\xff");
  EXPECT_TRUE(peer.closed());
  EXPECT_TRUE(node.sees("0: lost"));
  EXPECT_EQ(node.count("0: before"), 1);
}

TEST(Frames, ANewBootReplacesAHalfOpenConnection) {
  TestNode node({.name = "a"});
  wire::PeerHello hello = hello_to(node);
  RawClient before(node.member());
  before.send(hello);
  ASSERT_TRUE(before.next<wire::PeerWelcome>());
  hello.boot = BootId{2};
  std::optional<RawClient> after;
  // It is refused until the old boot has had its chance to answer.
  ASSERT_TRUE(eventually([&] {
    after.emplace(node.member()).send(hello);
    return after->next<wire::PeerWelcome>().has_value();
  }));
  after->send(Note{"ping"});
  EXPECT_TRUE(after->next<Note>());
  EXPECT_TRUE(before.next<wire::Ping>());
  EXPECT_TRUE(before.closed());
  EXPECT_EQ(node.count("0: lost"), 1);
}

}  // namespace
}  // namespace metalog
