// A Feed against scripted sequencers.
#include "server/ordering/feed.h"

#include <gtest/gtest.h>

#include "server/ordering/publisher.h"
#include "sim/world/world.h"

namespace metalog {
namespace {

using wire::Authority;

// Publishes what it is told to, and only collects barrier requests.
struct Sequencer {
  Sequencer(sim::World& world, const Member& member)
      : host(world.add_host(member.name, member.address())),
        publisher(host.env(), state, {.recent_bytes = 2 * kKiB, .piece_bytes = 64}) {
    host.on_poll = [this] { return publisher.poll(); };
    host.on_receive = [this](Address from, const Message& message) {
      if (const auto request = message.as<wire::BarrierRequest>()) asked = *request;
      publisher.receive(from, message);
    };
  }
  void commit(const Entry& entry) {
    const std::string bytes = encode_entry(state.hash(), entry);
    CHECK(state.apply(bytes).ok());
    publisher.publish(bytes);
  }

  sim::Host& host;
  State state;
  Publisher publisher;
  wire::BarrierRequest asked;
};

class FeedTest : public testing::Test, Feed::Listener {
 protected:
  FeedTest() {
    for (const char* name : {"a", "b", "c"}) {
      members.push_back({name, Role::kSequencer, text(name, ":1"), name});
      sequencers.emplace_back(world, members.back());
      addresses.push_back(members.back().address());
    }
    feed.emplace(node.env(), FeedOptions{.seeds = {members[2]}}, static_cast<Feed::Listener&>(*this));
    node.on_receive = [this](Address from, const Message& message) { feed->receive(from, message); };
    node.on_poll = [this] { return feed->poll(); };
    members.push_back({"store", Role::kStorage, "store:1", "store"});
    const entry::Boot primary{members.back().address(), BootId{1}};
    commit(founding(1));
    commit(entry::Upgrade{kSecondClusterVersion});
    for (Sequencer& voter : sequencers)
      commit(entry::Registration{{voter.host.address(), voter.host.env().boot}});
    commit(entry::Registration{primary});
    commit(entry::ShardChanges{{{.shard = 0, .primary = primary}}});
    sequencers[0].publisher.serve(Term(1), addresses[0]);
    world.run_for(100ms);
  }

  entry::Founding founding(uint64_t nonce) {
    return {.nonce = nonce, .f = 0, .members = members, .replicas = {{members.back().address()}}};
  }
  void commit(const Entry& entry) {
    for (Sequencer& sequencer : sequencers) sequencer.commit(entry);
  }
  void cut() { commit(entry::Cut{.advances = {{0, 1, 1, 0}}}); }
  BarrierTicket begin_round() {
    const BarrierTicket ticket = feed->request_barrier();
    world.run_for(1ms);
    return ticket;
  }
  void reply(size_t from, Authority authority, uint64_t term, std::optional<wire::BarrierRequest> to = {}) {
    Sequencer& sequencer = sequencers[from];
    const wire::BarrierRequest request = to.value_or(sequencer.asked);
    sequencer.host.send(node.address(), wire::BarrierReply{request.boot, request.round, authority, Term(term),
                                                           boots[from], sequencer.state.index(), boots});
    world.run_for(500us);
  }
  size_t drop_updates() {
    return world.network().add_filter([](const sim::Host&, const sim::Host&, const Message& message) {
      return message.type == wire::Update::kType ? sim::Treatment::kDrop : sim::Treatment::kDeliver;
    });
  }

  sim::World world{1};
  sim::Host& node = world.add_host("engine", make_address(Role::kEngine, 1));
  std::vector<Member> members;
  std::vector<Address> addresses;
  std::vector<BootId> boots{BootId{1}, BootId{2}, BootId{3}};
  std::deque<Sequencer> sequencers;
  std::optional<Feed> feed;
  size_t snapshots = 0;

 private:
  void on_entry(const Change& /*change*/) override {}
  void on_snapshot() override { ++snapshots; }
};

TEST_F(FeedTest, OneSeedThatDoesNotLeadIsEnough) {
  EXPECT_TRUE(feed->connected());
  EXPECT_EQ(feed->upstream().current(), addresses[0]);
  EXPECT_EQ(feed->state().hash(), sequencers[0].state.hash());
}

TEST_F(FeedTest, ANewLeaderAnnouncesItself) {
  sequencers[0].host.pause();
  sequencers[1].publisher.serve(Term(2), addresses[1]);
  world.run_for(1ms);
  EXPECT_EQ(feed->upstream().current(), addresses[1]);
}

TEST_F(FeedTest, TheLastUpdateIsRepairedThoughNoneFollows) {
  const size_t filter = drop_updates();
  cut();
  world.run_for(1ms);
  world.network().remove_filter(filter);
  ASSERT_EQ(feed->state().tail(), SeqNum(0));
  world.run_for(10ms);
  EXPECT_EQ(feed->state().tail(), SeqNum(1));
  EXPECT_EQ(snapshots, 1);  // The one that it started from.
}

TEST_F(FeedTest, OneThatIsFarBehindGetsASnapshotInPieces) {
  const size_t filter = drop_updates();
  for (int i = 0; i < 100; ++i) cut();
  world.run_for(1ms);
  world.network().remove_filter(filter);
  world.network().options.loss = 0.05;
  EXPECT_TRUE(world.run_until([&] { return feed->state().hash() == sequencers[0].state.hash(); }));
  EXPECT_EQ(snapshots, 2);
}

TEST_F(FeedTest, AnotherFoundingHaltsTheNode) {
  sequencers[0].state = State();
  sequencers[0].commit(founding(2));
  world.run_for(10ms);
  EXPECT_TRUE(node.halt_reason());
}

TEST_F(FeedTest, ABarrierBelowWhatWasAppliedHaltsTheNode) {
  sequencers[0].commit(entry::TermStart{});
  world.run_for(1ms);
  begin_round();
  reply(1, Authority::kLeader, 2);
  reply(2, Authority::kVoter, 2);
  EXPECT_TRUE(node.halt_reason());
}

TEST_F(FeedTest, ABarrierNeedsTheLeader) {
  const BarrierTicket ticket = begin_round();
  reply(1, Authority::kVoter, 1);
  reply(2, Authority::kVoter, 1);
  EXPECT_LT(feed->passed_barrier(), ticket);
  reply(0, Authority::kLeader, 1);
  EXPECT_GE(feed->passed_barrier(), ticket);
}

TEST_F(FeedTest, LearnersAndHigherTermsCountForNothing) {
  const BarrierTicket ticket = begin_round();
  reply(0, Authority::kLeader, 1);
  reply(0, Authority::kLeader, 1);
  reply(1, Authority::kLearner, 1);
  reply(2, Authority::kVoter, 2);
  EXPECT_LT(feed->passed_barrier(), ticket);
  reply(1, Authority::kVoter, 1);
  EXPECT_GE(feed->passed_barrier(), ticket);
}

TEST_F(FeedTest, RepliesToAnotherBootCountForNothing) {
  const BarrierTicket ticket = begin_round();
  reply(0, Authority::kLeader, 1);
  reply(1, Authority::kVoter, 1, wire::BarrierRequest{BootId{1}, ticket.value});
  EXPECT_LT(feed->passed_barrier(), ticket);
}

TEST_F(FeedTest, AReadNeverJoinsARoundInFlight) {
  const BarrierTicket first = begin_round();
  const wire::BarrierRequest request = sequencers[0].asked;
  const BarrierTicket second = begin_round();
  reply(0, Authority::kLeader, 1, request);
  reply(1, Authority::kVoter, 1, request);
  EXPECT_EQ(feed->passed_barrier(), first);
  EXPECT_LT(first, second);
}

TEST_F(FeedTest, ABarrierWaitsForItsEntries) {
  const size_t filter = drop_updates();
  cut();
  const BarrierTicket ticket = begin_round();
  reply(0, Authority::kLeader, 1);
  reply(1, Authority::kVoter, 1);
  EXPECT_LT(feed->passed_barrier(), ticket);
  world.network().remove_filter(filter);
  ASSERT_TRUE(world.run_until([&] { return feed->passed_barrier() >= ticket; }));
  EXPECT_EQ(feed->barrier_tail(), SeqNum(1));
}

TEST_F(FeedTest, OnlyTheQuickestMajorityIsAskedUntilItFails) {
  begin_round();
  reply(0, Authority::kLeader, 1);
  reply(2, Authority::kVoter, 1);
  const BarrierTicket ticket = begin_round();
  EXPECT_EQ(sequencers[2].asked.round, ticket.value);
  EXPECT_LT(sequencers[1].asked.round, ticket.value);
  world.run_for(10ms);
  EXPECT_EQ(sequencers[1].asked.round, ticket.value);
}

}  // namespace
}  // namespace metalog
