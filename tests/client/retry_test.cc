// How the client meets engines that are dead, frozen, refusing or confused.
#include <gmock/gmock.h>

#include "client/endpoint.h"
#include "client/fake/fake_cluster.h"
#include "metalog/client.h"
#include "metalog/session.h"

namespace metalog::client {
namespace {

using fake::ClosedPort;
using fake::FakeCluster;
using fake::Mood;
using testing::HasSubstr;

constexpr Append kAppend{.tag = "shipment/42", .data = "charged"};
// For operations that are meant to time out.
constexpr Append kHastyAppend{.tag = "shipment/42", .data = "charged", .timeout = 1s};

// An engine that is only slow would be left too, so the silence limit is short only where it has to run out.
Options options_for(const FakeCluster& cluster, bool one_freezes = false) {
  return {.endpoints = cluster.endpoints(), .timeout = 60s, .silence_limit = one_freezes ? 6s : 60s};
}

TEST(Retry, PassesOverADeadEngine) {
  const ClosedPort dead;
  const FakeCluster cluster(1);
  Client client({.endpoints = {dead.endpoint(), cluster.endpoints()[0]}});
  EXPECT_EQ(client.append(kAppend)->seq, 1U);
}

TEST(Retry, LeavesAnEngineThatIsFrozenRefusingOrBabbling) {
  for (const Mood mood : {Mood::kFreezesAtAnAppend, Mood::kRefuses, Mood::kBabbles}) {
    FakeCluster cluster(2);
    Client client(options_for(cluster, mood == Mood::kFreezesAtAnAppend));
    EXPECT_EQ(client.append(kAppend)->seq, 1U);
    cluster.set_mood(0, mood);
    EXPECT_EQ(client.append(kAppend)->seq, 2U);
    EXPECT_EQ(client.append(kAppend)->seq, 3U);
    EXPECT_EQ(cluster.appends_at(0), 2U);
  }
}

TEST(Retry, LeavesSuchAnEngineInItsVeryFirstCall) {
  for (const Mood mood : {Mood::kFrozen, Mood::kRefuses, Mood::kBabbles}) {
    FakeCluster cluster(2);
    cluster.set_mood(0, mood);
    Client client(options_for(cluster, mood == Mood::kFrozen));
    EXPECT_EQ(client.append(kAppend)->seq, 1U);
    EXPECT_EQ(client.append(kAppend)->seq, 2U);
    EXPECT_EQ(cluster.appends_at(0), mood == Mood::kFrozen ? 0U : 1U) << "a frozen one gives no date";
  }
}

TEST(Retry, OnlyABlockingReadLeavesAnEngineThatHasServedAndIsFull) {
  FakeCluster cluster(2);
  Client client({.endpoints = cluster.endpoints(), .timeout = 60s, .silence_limit = 10min});
  ASSERT_TRUE(client.append(kAppend));
  cluster.set_mood(0, Mood::kIsOverloaded);
  EXPECT_FALSE(client.append(kHastyAppend));
  EXPECT_EQ(cluster.appends_at(1), 0U);
  EXPECT_TRUE(client.read({.tag = kAppend.tag, .wait = 1s}));
}

TEST(Retry, ReturnsToTheFirstEngineOnceItServes) {
  FakeCluster cluster(2);
  cluster.set_mood(0, Mood::kRefuses);
  Client client(options_for(cluster));
  ASSERT_TRUE(client.append(kAppend));
  cluster.set_mood(0, Mood::kServes);
  while (cluster.appends_at(0) == 1) ASSERT_TRUE(client.append(kAppend));
}

TEST(Retry, StaysAwayFromAnEngineThatPassesTrialsAndWastesTime) {
  FakeCluster cluster(2);
  cluster.set_mood(0, Mood::kReachesNoStorage);
  Client client(options_for(cluster));
  const Time began = std::chrono::steady_clock::now();
  while (cluster.appends_at(0) < 2) ASSERT_TRUE(client.append(kAppend));
  // Two refusals, and a rest of twice the first between them.
  EXPECT_GE(std::chrono::steady_clock::now() - began, 4 * fake::kStorageWait);
}

TEST(Retry, DoesSoThoughThatEngineServesReadsOfTheTail) {
  FakeCluster cluster(2);
  cluster.set_mood(0, Mood::kReachesNoStorage);
  Client client(options_for(cluster));
  const Time began = std::chrono::steady_clock::now();
  while (cluster.appends_at(0) < 3) {
    for (int reads = 0; reads < 100; ++reads) ASSERT_TRUE(client.read(Read::tail()));
    ASSERT_TRUE(client.append(kAppend));
  }
  EXPECT_GE(std::chrono::steady_clock::now() - began, (3 + 2 + 4) * fake::kStorageWait);
}

TEST(Retry, KeepsADrawnIdWhenTheAnswerIsLost) {
  FakeCluster cluster(2);
  cluster.set_mood(0, Mood::kAppliesAndHangsUp);
  Client client(options_for(cluster));
  const auto appended = client.append(kAppend);
  EXPECT_EQ(appended->seq, 1U);
  EXPECT_TRUE(appended->duplicate);
  EXPECT_EQ(cluster.tail(), 1U);
}

TEST(Retry, BacksOff) {
  FakeCluster cluster(1);
  cluster.set_mood(0, Mood::kRefuses);
  EXPECT_FALSE(Client({.endpoints = cluster.endpoints()}).append(kHastyAppend));
  // Even the shortest pauses that it can draw fill the second by then.
  EXPECT_LE(cluster.appends_at(0), 16U);
}

TEST(Retry, CanBeTurnedOff) {
  FakeCluster cluster(2);
  cluster.set_mood(0, Mood::kRefuses);
  EXPECT_TRUE(Client({.endpoints = cluster.endpoints(), .retry = false}).append(kAppend).error().retry);
  EXPECT_EQ(cluster.tail(), 0U);
}

TEST(Retry, ABlockingReadIsNotTakenForAFrozenEngine) {
  const FakeCluster cluster(1);
  Loop loop;
  Session session(loop, {.endpoints = cluster.endpoints()});
  session.read({.tag = "quiet", .wait = 2s, .timeout = 0s}, [](const Reply<Page>&) {});
  while (session.pending() > 0) loop.poll(1s);
  EXPECT_EQ(session.retries(), 0U);
}

TEST(Outcome, IsNotAppliedIfNoEngineWasReached) {
  const ClosedPort dead;
  const Error error = Client({.endpoints = {dead.endpoint()}}).append(kHastyAppend).error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_EQ(error.outcome, Outcome::kNotApplied);
  EXPECT_THAT(error.message, HasSubstr(dead.endpoint()));
}

TEST(Outcome, IsUnknownIfAnAttemptWentUnanswered) {
  for (const Mood mood :
       {Mood::kFreezesAtAnAppend, Mood::kAppliesAndHangsUp, Mood::kAppliesAndDoubts, Mood::kBabbles}) {
    FakeCluster cluster(1);
    Client client(options_for(cluster));
    ASSERT_TRUE(client.append(kAppend));
    cluster.set_mood(0, mood);
    // One that timed out while it waited for its date was never sent.
    Outcome outcome = Outcome::kNotApplied;
    while (outcome == Outcome::kNotApplied && cluster.appends_at(0) == 1)
      outcome = client.append(kHastyAppend).error().outcome;
    EXPECT_EQ(outcome, Outcome::kUnknown);
  }
}

TEST(Retry, BeginsAgainAfterATrimThatCannotHaveTakenItsRecord) {
  FakeCluster cluster(1);
  Client seasoned(options_for(cluster));
  ASSERT_EQ(seasoned.append(kAppend)->seq, 1U);
  cluster.set_mood(0, Mood::kFindsTheDateTooOld);
  EXPECT_EQ(seasoned.append(kAppend)->seq, 2U);
  // For all that this one has seen, record 1 was its own.
  const Error error = Client(options_for(cluster)).append(kAppend).error();
  EXPECT_TRUE(error.code == ErrorCode::kTrimmed && error.outcome == Outcome::kUnknown && !error.retry);
}

TEST(Outcome, IsNotAppliedIfOnlyTheQuestionForADateWentUnanswered) {
  FakeCluster cluster(1);
  cluster.set_mood(0, Mood::kFrozen);
  EXPECT_EQ(Client({.endpoints = cluster.endpoints()}).append(kHastyAppend).error().outcome,
            Outcome::kNotApplied);
  EXPECT_EQ(cluster.appends_at(0), 0U);
}

TEST(Outcome, Rule18ALaterRefusalSaysNothingOfAnEarlierAttempt) {
  FakeCluster cluster(2);
  cluster.set_mood(0, Mood::kAppliesAndHangsUp);
  cluster.set_mood(1, Mood::kRejectsToken);
  const Error error = Client(options_for(cluster)).append(kAppend).error();
  EXPECT_EQ(error.code, ErrorCode::kUnauthenticated);
  EXPECT_EQ(error.outcome, Outcome::kUnknown);
  EXPECT_EQ(cluster.tail(), 1U);
}

TEST(Outcome, IsNotAppliedIfTheGreetingWasRefused) {
  FakeCluster cluster(1);
  cluster.set_mood(0, Mood::kRejectsToken);
  const Error error = Client(options_for(cluster)).append(kAppend).error();
  EXPECT_EQ(error.code, ErrorCode::kUnauthenticated);
  EXPECT_EQ(error.outcome, Outcome::kNotApplied);
  EXPECT_FALSE(error.retry);
}

TEST(Endpoints, AnotherClustersAnswerIsNotAccepted) {
  FakeCluster first(1);
  const FakeCluster second(1, fake::Lie::kNone, 2);
  Client client({.endpoints = {first.endpoints()[0], second.endpoints()[0]}});
  ASSERT_TRUE(client.tail());
  first.set_mood(0, Mood::kRefuses);
  EXPECT_THAT(client.tail().error().message, HasSubstr("another cluster"));
}

TEST(Endpoints, AreParsedStrictly) {
  for (const char* good : {"localhost:1", "[::1]:7000", "tls://engine-3:65535", "unix:/run/metalog.sock"}) {
    EXPECT_TRUE(Endpoint::parse(good)) << good;
  }
  for (const char* bad :
       {"", "host", ":1", "host:", "host:0", "host:65536", "host:1x", "http://host:1", "unix:"}) {
    EXPECT_FALSE(Endpoint::parse(bad)) << bad;
  }
  EXPECT_TRUE(Endpoint::parse(Bytes("unix:\0abstract", 14)));  // How the HTTP server reaches its engine.
  EXPECT_EQ(Client({.endpoints = {"host"}}).tail().error().code, ErrorCode::kInvalid);
  EXPECT_EQ(Client({}).tail().error().code, ErrorCode::kInvalid);
}

}  // namespace
}  // namespace metalog::client
