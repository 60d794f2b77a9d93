#include <gtest/gtest.h>

#include <set>

#include "common/actor/outbox.h"
#include "common/base/random.h"
#include "common/wire/shard.h"

namespace metalog {
namespace {

constexpr Address kPeer = make_address(Role::kStorage, 1);

// Few values for each field, so that neighbours often share them.
wire::FetchReply draw_reply(Random& random, Bytes text) {
  const auto few = [&] { return random.below(3) << (8 * random.below(8)); };
  const size_t size = random.chance(0.5) ? 0 : random.below(random.chance(0.1) ? text.size() : 100);
  return {
      .route = {Address{few()}, Address{few()}, few(), {static_cast<uint32_t>(few())}, random.chance(0.5)},
      .status = static_cast<wire::FetchStatus>(random.below(3)),
      .through = SeqNum(few()),
      .clear = {Epoch(few()), Offset(few())},
      .trimmed_before = SeqNum(few()),
      .more = random.chance(0.5),
      .cut_at = random.chance(0.5) ? std::optional(SeqNum(few())) : std::nullopt,
      .items = text.substr(0, size)};
}

std::string drained(Outbox& outbox) {
  std::string all;
  outbox.drain([&](Address, Buffer& stream, uint32_t) { all += stream.view(); });
  return all;
}

template <class T>
std::multiset<std::string> items_in(Bytes stream) {
  std::multiset<std::string> items;
  for (Message message; take_message(stream, message) == Framing::kWhole;)
    message.for_each<T>([&](const T& item) { items.insert(encoded(item)); });
  EXPECT_TRUE(stream.empty());
  return items;
}

TEST(Bundles, GiveBackEveryItemAsItWasSent) {
  Random random(1);
  std::string text(10'000, 0);
  for (char& byte : text) byte = static_cast<char>(random.next());
  Outbox outbox;
  for (int turn = 0; turn < 50; ++turn) {
    std::multiset<std::string> replies;
    std::multiset<std::string> fetches;
    for (size_t left = random.below(500); left > 0; --left) {
      const wire::FetchReply reply = draw_reply(random, text);
      const wire::Fetch fetch{.route = reply.route, .upto = random.chance(0.5) ? SeqNum::max() : SeqNum()};
      outbox.send(kPeer, reply);
      outbox.send(kPeer, fetch);
      replies.insert(encoded(reply));
      fetches.insert(encoded(fetch));
    }
    const std::string stream = drained(outbox);
    EXPECT_EQ(items_in<wire::FetchReply>(stream), replies);
    EXPECT_EQ(items_in<wire::Fetch>(stream), fetches);
  }
}

TEST(Bundles, RepeatNothingThatTheItemBeforeHad) {
  Outbox outbox;
  wire::Fetch fetch{.route = {kPeer, kPeer, 1, {1}}, .shard = 1, .after = SeqNum(1), .limit = 1};
  outbox.send(kPeer, fetch);
  const size_t one = drained(outbox).size();
  outbox.send(kPeer, fetch);
  ++fetch.route.token;
  outbox.send(kPeer, fetch);
  EXPECT_EQ(drained(outbox).size(), one + sizeof(bundle::Mask) + sizeof fetch.route.token);
}

TEST(Bundles, OneThatIsCutShortGivesOnlyItsWholeItems) {
  BundleWriter writer;
  writer.add(wire::FetchReply{.through = SeqNum(1), .items = "one"});
  const size_t first_end = writer.body().size();
  writer.add(wire::FetchReply{.through = SeqNum(2), .items = "two"});
  for (size_t size = 0; size < writer.body().size(); ++size) {
    const std::string body(writer.body().substr(0, size));
    std::string seen;
    Message{wire::FetchReply::kType, body}.for_each<wire::FetchReply>(
        [&](const auto& reply) { seen += reply.items; });
    EXPECT_EQ(seen, size < first_end ? "" : "one");
  }
}

TEST(Bundles, LookingAheadGivesTheSameItemsWhereverOneIsCutShort) {
  Random random(2);
  const std::string text(10'000, 'x');
  BundleWriter writer;
  for (int item = 0; item < 20; ++item) {
    wire::FetchReply reply = draw_reply(random, text);
    reply.items = reply.items.substr(0, 10);
    writer.add(reply);
  }
  for (size_t size = 0; size <= writer.body().size(); ++size) {
    const std::string body(writer.body().substr(0, size));
    const Message message{wire::FetchReply::kType, body};
    std::vector<std::string> plain;
    std::vector<std::string> expected;
    std::vector<std::string> visited;
    message.for_each<wire::FetchReply>([&](const auto& reply) { plain.push_back(encoded(reply)); });
    message.for_each<wire::FetchReply>([&](const auto& reply) { expected.push_back(encoded(reply)); },
                                       [&](const auto& reply) {
                                         visited.push_back(encoded(reply));
                                         EXPECT_GE(expected.size(),
                                                   std::min(visited.size() + 1, plain.size()));
                                       });
    ASSERT_EQ(expected, plain);
    ASSERT_EQ(visited, plain);
    ASSERT_EQ(plain.size() == 20, size == writer.body().size());
  }
}

}  // namespace
}  // namespace metalog
