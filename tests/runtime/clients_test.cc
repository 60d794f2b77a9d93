// What an engine's driver does for its clients, and with bad ones.
#include <gmock/gmock.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <thread>

#include "runtime/rig.h"

namespace metalog {
namespace {

using testing::Each;
using testing::ElementsAre;
using wire::ErrorCode;

std::unique_ptr<RawClient> welcomed(const TestNode& node, Bytes token = {}) {
  auto client = std::make_unique<RawClient>(node.member());
  client->send(wire::Hello{.token = token});
  EXPECT_EQ(client->next<wire::Welcome>().value().cluster, kCluster);
  return client;
}

bool answers(RawClient& client) {
  client.send(wire::Read{.request = 77, .limit = 1, .tag = Bytes("ours/1")});
  const auto page = client.next<wire::Page>();
  return page && page->request == 77;
}

ErrorCode refusal_of(const TestNode& node, const auto& first_message) {
  RawClient client(node.member());
  client.send(first_message);
  client.send(wire::Read{.request = 1});
  const ErrorCode code = client.next<wire::Error>().value().code;
  EXPECT_TRUE(client.closed());
  return code;
}

class Clients : public testing::Test {
 protected:
  TestNode engine_{{.name = "engine", .role = Role::kEngine}};
};

TEST_F(Clients, RequestsMayFollowTheHelloInAnyPieces) {
  Buffer stream;
  append_message(stream, wire::Hello{});
  for (uint64_t i = 1; i <= 3; ++i) append_message(stream, wire::Read{.request = i});
  for (const size_t piece : {size_t{1}, size_t{7}, stream.size()}) {
    RawClient client(engine_.member());
    for (size_t at = 0; at < stream.size(); at += piece) client.send_bytes(stream.view().substr(at, piece));
    ASSERT_TRUE(client.next<wire::Welcome>());
    for (uint64_t i = 1; i <= 3; ++i) EXPECT_EQ(client.next<wire::Page>().value().request, i);
  }
  EXPECT_TRUE(engine_.sees("0: lost", 3));
}

TEST_F(Clients, OnlyOneThatAskedHearsThatItsRequestIsArriving) {
  Buffer stream;
  append_message(stream, wire::Read{.request = 2});
  for (const bool asks : {false, true}) {
    const auto client = welcomed(engine_);
    if (asks) {
      client->send(wire::AskProgress{.request = 1});
      EXPECT_EQ(client->next<wire::Done>().value().request, 1U);
    }
    std::this_thread::sleep_for(200ms);
    client->send_bytes(stream.view().substr(0, 9));
    if (asks) {
      ASSERT_TRUE(client->next<wire::Progress>());
    }
    std::this_thread::sleep_for(50ms);
    client->send_bytes(stream.view().substr(9));
    EXPECT_EQ(client->next<wire::Page>().value().request, 2U);
  }
}

TEST_F(Clients, TheClockForTheirWaitsGoesOnWithinATurn) {
  engine_.run([](Env& env) {
    const Time within = monotonic_now();
    EXPECT_GE(env.read_clock(), within);
  });
}

TEST_F(Clients, ABadStartGetsAnError) {
  EXPECT_EQ(refusal_of(engine_, wire::Hello{.version = 9}), ErrorCode::kInvalid);
  EXPECT_EQ(refusal_of(engine_, wire::Hello{.magic = 9}), ErrorCode::kInvalid);
  EXPECT_EQ(refusal_of(engine_, wire::Read{}), ErrorCode::kInvalid);
  EXPECT_EQ(refusal_of(TestNode({.name = "relay"}), wire::Hello{}), ErrorCode::kInvalid);
}

TEST_F(Clients, AMalformedFrameClosesOnlyItsConnection) {
  const auto good = welcomed(engine_);
  for (const Bytes frame :
       {Bytes("\0\0\0\0", 4), Bytes("\x01\0\0\x01", 4), Bytes("GET / HTTP/1.1\r\n\r\n")}) {
    RawClient first(engine_.member());
    first.send_bytes(frame);
    EXPECT_TRUE(first.closed());
    const auto later = welcomed(engine_);
    later->send_bytes(frame);
    EXPECT_TRUE(later->closed());
  }
  EXPECT_TRUE(answers(*good));
}

TEST_F(Clients, AClientCantSendANodesMessage) {
  const auto client = welcomed(engine_);
  client->send(Note{"ping"});
  EXPECT_TRUE(client->closed());
  EXPECT_EQ(engine_.count("0: ping"), 0);
}

TEST_F(Clients, RandomFramesCrashNothing) {
  Random random(1);
  for (int round = 0; round < 300; ++round) {
    std::string body(random.below(60), ' ');
    for (char& letter : body) letter = static_cast<char>(random.next());
    constexpr std::array<uint8_t, 4> kTypes{wire::Hello::kType, wire::PeerHello::kType, wire::Read::kType, 0};
    Buffer stream;
    if (random.chance(0.5)) append_message(stream, wire::Hello{});
    append_message(stream, Message{kTypes.at(random.below(kTypes.size())), body});
    stream.append(body);
    RawClient(engine_.member()).send_bytes(stream.view());
  }
  EXPECT_TRUE(answers(*welcomed(engine_)));
}

TEST_F(Clients, OneThatTakesNoAnswersIsNotReadFromUntilItDoes) {
  const auto slow = welcomed(engine_);
  for (uint64_t i = 1; i <= 4; ++i) slow->send(wire::Read{.request = i, .limit = 12 * kMiB});
  ASSERT_TRUE(eventually([&] { return engine_.metric("client_buffered_bytes")[0] > 4 * kMiB; }));
  const double taken = engine_.metric("client_messages_total")[0];
  slow->send(wire::Read{.request = 5});
  EXPECT_TRUE(answers(*welcomed(engine_)));
  EXPECT_THAT(engine_.metric("client_messages_total"), ElementsAre(taken + 1));
  for (uint64_t i = 1; i <= 5; ++i) EXPECT_EQ(slow->next<wire::Page>().value().request, i);
}

TEST_F(Clients, TheOneThatHoldsTheMostMemoryIsClosed) {
  const auto good = welcomed(engine_);
  const auto greedy = welcomed(engine_);
  Buffer flood;
  for (int i = 0; i < 20; ++i) append_message(flood, wire::Read{.limit = 15 * kMiB});
  greedy->send_bytes(flood.view());
  ASSERT_TRUE(engine_.sees("0: lost"));
  EXPECT_THAT(engine_.metric("client_buffered_bytes"), ElementsAre(0));
  EXPECT_TRUE(answers(*good));
}

TEST(Loops, ClientsAreSpreadEvenly) {
  TestNode engine({.name = "engine", .role = Role::kEngine, .loops = 4});
  std::vector<std::unique_ptr<RawClient>> clients(40);
  for (auto& client : clients) client = welcomed(engine);
  EXPECT_THAT(engine.metric("client_connections"), Each(10));
}

TEST(Tokens, AreCheckedAtTheHelloAndForEachRequest) {
  const Security security(*Secret::from_text(Secret::generate()), {});
  const TestNode engine({.name = "engine", .role = Role::kEngine, .security = &security});
  EXPECT_EQ(refusal_of(engine, wire::Hello{}), ErrorCode::kUnauthenticated);
  const auto client = welcomed(engine, *mint_token(security.secrets().current, {.read = {"ours/"}}));
  client->send(wire::Read{.request = 9, .limit = 1, .tag = Bytes("theirs/1")});
  const wire::Error error = client->next<wire::Error>().value();
  EXPECT_EQ(error.request, 9);
  EXPECT_EQ(error.code, ErrorCode::kForbidden);
  EXPECT_TRUE(answers(*client));
}

class Tenants : public testing::Test {
 protected:
  std::string token_for(const std::string& prefix, uint64_t expires_ms = 0) const {
    return *mint_token(security_.secrets().newest(), {.read = {"ours/", prefix}, .expires_ms = expires_ms});
  }

  static bool is_refused(RawClient& client) {
    client.send(wire::Read{});
    const auto error = client.next<wire::Error>();
    return error && error->code == ErrorCode::kUnauthenticated && !error->maybe_applied;
  }

  Security security_{*Secret::from_text(Secret::generate()), {}};
  TestNode engine_{{.name = "engine", .role = Role::kEngine, .security = &security_, .max_clients = 400}};
};

TEST_F(Tenants, AnExpiredTokensRequestsAreEndedThoughItSendsNothing) {
  const auto lasting = welcomed(engine_, token_for("a"));
  // The token must outlive its greeting.
  std::optional<RawClient> brief;
  uint64_t life_ms = 250;
  ASSERT_TRUE(eventually([&] {
    const std::string token = token_for("a", unix_time_ms() + (life_ms *= 2));
    brief.emplace(engine_.member()).send(wire::Hello{.token = token});
    return brief->next<wire::Welcome>().has_value();
  }));
  ASSERT_TRUE(engine_.sees("0: revoked"));
  EXPECT_TRUE(is_refused(*brief));
  EXPECT_TRUE(answers(*lasting));
  EXPECT_EQ(engine_.count("0: revoked"), 1);
}

TEST_F(Tenants, RetiringASecretRevokesItsTokensOnOpenConnections) {
  const std::string old_token = *mint_token(security_.secrets().current, Rights::all());
  const auto old_client = welcomed(engine_, old_token);
  Secrets secrets = security_.secrets();
  secrets.next = *Secret::from_text(Secret::generate());
  security_.change(secrets);
  const auto new_client = welcomed(engine_, token_for("a"));
  EXPECT_TRUE(answers(*old_client));
  EXPECT_THAT(engine_.metric("client_connections_with_old_tokens"), ElementsAre(1));

  security_.change(*secrets.next);
  ASSERT_TRUE(engine_.sees("0: revoked"));
  EXPECT_TRUE(is_refused(*old_client));
  EXPECT_EQ(refusal_of(engine_, wire::Hello{.token = old_token}), ErrorCode::kUnauthenticated);
  EXPECT_TRUE(answers(*new_client));
}

TEST_F(Tenants, OneTokenCantTakeEveryConnectionHoweverItIsSpelled) {
  const std::string token = token_for("a");
  std::vector<std::unique_ptr<RawClient>> crowd;
  do {
    crowd.push_back(std::make_unique<RawClient>(engine_.member()));
    crowd.back()->send(wire::Hello{.token = token});
  } while (crowd.back()->next<wire::Welcome>() && crowd.size() < 400);
  const std::string respelled = "mlt1." + boost::to_upper_copy(token.substr(5));
  EXPECT_EQ(refusal_of(engine_, wire::Hello{.token = respelled}), ErrorCode::kOverloaded);
  EXPECT_TRUE(answers(*welcomed(engine_, token_for("b"))));
}

TEST_F(Tenants, TokensWithOneNameHaveOneShareButEachItsOwnRights) {
  const auto named = [&](const std::string& prefix, Bytes name) {
    return *mint_token(security_.secrets().newest(), {.read = {prefix}}, 0, name);
  };
  const auto first = welcomed(engine_, named("ours/", "shop"));
  std::vector<std::unique_ptr<RawClient>> crowd;
  do {
    crowd.push_back(std::make_unique<RawClient>(engine_.member()));
    crowd.back()->send(wire::Hello{.token = named(text(crowd.size()), "shop")});
  } while (crowd.back()->next<wire::Welcome>() && crowd.size() < 400);
  EXPECT_TRUE(answers(*welcomed(engine_, named("ours/", "bank"))));
  EXPECT_EQ(refusal_of(engine_, wire::Hello{.token = named("new", "shop")}), ErrorCode::kOverloaded);
  EXPECT_TRUE(answers(*first));
  EXPECT_FALSE(answers(*crowd.front()));
}

TEST_F(Tenants, ManySmallHoardsDontGetAnotherTenantsLargeRequestClosed) {
  const std::string part = encoded(uint32_t{16 * kMiB}) + std::string(12 * kMiB, char{wire::Append::kType});
  const auto bystander = welcomed(engine_, token_for("b"));
  bystander->send_bytes(part);
  std::vector<std::unique_ptr<RawClient>> crowd(40);
  for (auto& client : crowd) {
    client = welcomed(engine_, token_for("a"));
    client->send_bytes(part.substr(0, 8 * kMiB));
  }
  ASSERT_TRUE(engine_.sees("0: lost"));
  bystander->send_bytes(std::string(4 * kMiB, '\0'));
  EXPECT_EQ(bystander->next<wire::Error>().value().code, ErrorCode::kForbidden);
}

}  // namespace
}  // namespace metalog
