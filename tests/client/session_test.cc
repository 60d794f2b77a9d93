// Limits, lifetimes and paging, which the client sees to by itself.
#include "metalog/session.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "client/fake/fake_cluster.h"
#include "client/json/answers.h"
#include "metalog/client.h"

namespace metalog::client {
namespace {

using fake::FakeCluster;
using fake::Mood;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<uint64_t> seqs_of(
    Client& client, Cursor cursor, const std::function<void()>& after_page = [] {}) {
  std::vector<uint64_t> seqs;
  const auto error = client.for_each_page(cursor, [&](const Page& page) {
    for (const Record& record : page) seqs.push_back(record.seq);
    after_page();
    return true;
  });
  EXPECT_FALSE(error.has_value());
  return seqs;
}

TEST(Limits, AreCheckedBeforeSending) {
  const FakeCluster cluster(1);
  Client client({.endpoints = cluster.endpoints()});
  const std::string huge(kMaxDataBytes + 1, 'x');
  const std::string_view most = std::string_view(huge).substr(1);
  const std::vector<std::string_view> tags(32, "tag");
  const std::vector<Batch::Entry> twins(2, {.id = "same"});
  const std::vector<Batch::Entry> heavy(2, {.data = most});
  EXPECT_THAT(client.append(Append{.tag = "t", .data = huge}).error().message, HasSubstr("1052672"));
  EXPECT_THAT(client.append(Append{.tag = most.substr(0, 256)}).error().message, HasSubstr("255"));
  EXPECT_THAT(client.append(Append{.tag = "t", .id = most.substr(0, 129)}).error().message, HasSubstr("128"));
  EXPECT_THAT(client.append(Append{.tag = "t", .also = tags}).error().message, HasSubstr("31"));
  EXPECT_EQ(client.append(Append{}).error().code, ErrorCode::kInvalid);
  EXPECT_EQ(client.append(Batch{.tag = "t"}).error().code, ErrorCode::kInvalid);
  EXPECT_EQ(client.append(Batch{.tag = "t", .entries = twins}).error().code, ErrorCode::kInvalid);
  EXPECT_EQ(client.append(Batch{.tag = "t", .entries = heavy}).error().code, ErrorCode::kTooLarge);
  EXPECT_EQ(client.read({.tag = most.substr(0, 256)}).error().code, ErrorCode::kTooLarge);
  EXPECT_EQ(client.read({.upto = 1, .wait = 1s}).error().code, ErrorCode::kInvalid);
  EXPECT_EQ(cluster.appends_at(0), 0U);
}

TEST(Session, BoundsWhatIsPending) {
  const FakeCluster cluster(1);
  Loop loop;
  Session session(loop, {.endpoints = cluster.endpoints(), .max_pending = 2});
  std::vector<std::string_view> results;
  for (int i = 0; i < 3; ++i) {
    session.append(Append{.tag = "t"}, [&](const Reply<Appended>& reply) {
      results.push_back(reply ? "ok" : name_of(reply.error().code));
    });
  }
  EXPECT_TRUE(results.empty());
  while (results.size() < 3) loop.poll(1s);
  EXPECT_THAT(results, ElementsAre("overloaded", "ok", "ok"));
}

TEST(Session, CallsThatWereRefusedAsOverloadedEndOnceEach) {
  constexpr size_t kCalls = 3000;
  FakeCluster cluster(1);
  cluster.set_mood(0, fake::Mood::kIsOverloaded);
  Loop loop;
  Session session(loop, {.endpoints = cluster.endpoints(), .timeout = 1h});
  std::map<std::string_view, size_t> results;
  const auto count = [&](const Reply<Appended>& reply) {
    ++results[reply ? "ok" : name_of(reply.error().code)];
  };
  for (size_t i = 0; i < kCalls; ++i) session.append(Append{.tag = "t"}, count);
  while (cluster.appends_at(0) < kCalls + 510) loop.poll(10ms);  // So the retry budget is used up.
  bool is_in_doubt = false;
  session.append(Append{.tag = "hasty", .timeout = 100ms}, [&](const Reply<Appended>& reply) {
    count(reply);
    is_in_doubt = !reply && reply.error().outcome == Outcome::kUnknown;
  });
  while (results.empty()) loop.poll(1s);
  EXPECT_EQ(results.count("ok"), 0);

  cluster.set_mood(0, fake::Mood::kServes);
  while (session.pending() > 0) loop.poll(1s);
  // An attempt that was on its way when its call timed out may have been served. This read follows it.
  size_t late = 0;
  session.read({.tag = "hasty"}, [&](const Reply<Page>& page) { late = page->size(); });
  while (session.pending() > 0) loop.poll(1s);
  EXPECT_LE(late, is_in_doubt ? 1U : 0U);
  EXPECT_EQ(cluster.tail(), kCalls + late);
  EXPECT_EQ(results["ok"], kCalls);
}

TEST(Session, RefusedBlockingReadsLeaveTheRetryBudgetToOtherCalls) {
  FakeCluster cluster(1);
  cluster.set_mood(0, fake::Mood::kIsOverloaded);
  Loop loop;
  Session session(loop, {.endpoints = cluster.endpoints(), .timeout = 1h, .silence_limit = 1h});
  for (int i = 0; i < 5000; ++i) session.read(Read{.tag = "t", .wait = 10min}, [](const Reply<Page>&) {});
  bool has_ended = false;
  // Behind the reads, the budget would allow it one repeat in 100 s.
  session.append(Append{.tag = "t", .timeout = 60s}, [&](const Reply<Appended>&) { has_ended = true; });
  while (!has_ended && cluster.appends_at(0) < 4) loop.poll(10ms);
  EXPECT_FALSE(has_ended);
}

TEST(Session, HasMarkedEachAnswerBeforeItsCallback) {
  const FakeCluster cluster(1);
  Loop loop;
  Session writer(loop, {.endpoints = cluster.endpoints()});
  // More than are launched at once, and no multiple of that.
  constexpr uint64_t kAppends = 37;
  for (uint64_t i = 0; i < kAppends; ++i) {
    writer.append(Append{.tag = "t"},
                  [&](const Reply<Appended>& reply) { EXPECT_GE(writer.mark().seq, reply->seq); });
  }
  while (writer.pending() > 0) loop.poll(1s);
  EXPECT_EQ(writer.mark().seq, kAppends);

  Session reader(loop, {.endpoints = cluster.endpoints()});
  reader.read(Read::tail(), [&](const Reply<Page>&) { EXPECT_EQ(reader.mark().seq, kAppends); });
  while (reader.pending() > 0) loop.poll(1s);

  Session refused(loop, {.endpoints = cluster.endpoints()});
  refused.append(Append{.tag = "t", .if_last = 1}, [&](const Reply<Appended>& reply) {
    EXPECT_EQ(reply.error().code, ErrorCode::kConflict);
    EXPECT_EQ(refused.mark().seq, kAppends);
  });
  while (refused.pending() > 0) loop.poll(1s);
}

TEST(Session, MayBeDestroyedByItsOwnCallback) {
  const FakeCluster cluster(1);
  Loop loop;
  std::optional<Session> session(std::in_place, loop, Options{.endpoints = cluster.endpoints()});
  int calls = 0;
  for (int i = 0; i < 10; ++i) {
    session->read(Read::tail(), [&](const Reply<Page>&) {
      ++calls;
      session.reset();
    });
  }
  while (session) loop.poll(1s);
  loop.poll(10ms);
  EXPECT_EQ(calls, 1);
}

TEST(Client, FailsWhatIsPendingWhenItIsDestroyed) {
  FakeCluster cluster(1);
  cluster.set_mood(0, Mood::kFrozen);
  auto future = Client({.endpoints = cluster.endpoints()}).read_async(Read::tail());
  EXPECT_THAT(future.get().error().message, HasSubstr("closed"));
}

TEST(Cursor, PagesThroughOneSnapshot) {
  const FakeCluster cluster(1);
  Client client({.endpoints = cluster.endpoints()});
  const auto append = [&] { ASSERT_TRUE(client.append(Append{.tag = "t"})); };
  for (int i = 0; i < 5; ++i) append();
  EXPECT_THAT(seqs_of(client, Cursor::snapshot({.tag = "t", .limit = 2}), append),
              ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(seqs_of(client, Cursor::snapshot({.after = 3, .limit = 2, .backward = true})),
              ElementsAre(8, 7, 6, 5, 4));
  EXPECT_THAT(seqs_of(client, Cursor::snapshot({.limit = 2}, 3)), ElementsAre(1, 2, 3));
}

TEST(Cursor, FollowsAcrossEnginesWithoutSkipOrRepeat) {
  FakeCluster cluster(2);
  Client follower({.endpoints = cluster.endpoints(), .silence_limit = 200ms});
  Client writer({.endpoints = {cluster.endpoints()[1]}});
  const auto write_on = [&] {
    if (cluster.tail() == 9) cluster.set_mood(0, Mood::kFrozen);
    for (int i = 0; i < 3; ++i) ASSERT_TRUE(writer.append(Append{.tag = "t"}));
  };
  std::vector<uint64_t> expected(30);
  std::iota(expected.begin(), expected.end(), 1);
  EXPECT_EQ(seqs_of(follower, Cursor::follow({.tag = "t", .limit = 2}, 30), write_on), expected);
}

TEST(Json, KeepsAnyTextAsText) {
  const std::string tag = "a\"b\\c\n\x01 \xc3\xa9";
  const Record record{
      .seq = 7, .time_ms = 9, .tag = tag, .id = "i", .data = {"\0\xff", 2}, .packed_also = "\1x\1["};
  std::string out;
  json::append_record(out, record);
  const nlohmann::json expected = {{"seq", 7},  {"tag", tag}, {"also", {"x", "["}},
                                   {"id", "i"}, {"time", 9},  {"data", "AP8="}};
  EXPECT_EQ(nlohmann::json::parse(out), expected);
  const auto error =
      nlohmann::json::parse(json::of(Error{.code = ErrorCode::kConflict, .seq = 3, .message = "\xff"}));
  EXPECT_EQ(error["error"], "conflict");
  EXPECT_EQ(error["last"], 3);
  EXPECT_EQ(error["outcome"], "not_applied");
}

}  // namespace
}  // namespace metalog::client
