// In a large cluster, messages about links go through relays and gateways. A small fan-out stands in for one.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr ShardId kShards = 9;
constexpr size_t kEngines = 6;

class LinkWays : public Story {
 protected:
  explicit LinkWays(uint32_t fan_out = 3)
      : Story({.storage_nodes = kShards,
               .shards = kShards,
               .engines = kEngines,
               .relays = 3,
               .racks = true,
               .tuning = {.fan_out = fan_out, .gateways_from_relays = 3}}) {
    cluster.run_for(3s);
    while (shard(far).has_replica(shard(0).primary)) ++far;
    append_everywhere();
    network().add_filter([this](const Host& from, const Host& to, const Message& /*message*/) {
      if (role_of(from.address()) == Role::kStorage && role_of(to.address()) == Role::kStorage)
        between_groups += share_a_shard(from.address(), to.address()) ? 0 : 1;
      return Treatment::kDeliver;
    });
  }

  // Returns how long it took, in simulated time.
  Duration append_to(ShardId home, std::optional<ShardId> linked, size_t data_bytes = 0) {
    AppendOptions options{.data = std::string(data_bytes, 'x')};
    if (linked) options.also = {cluster.tag_on(*linked)};
    const Time began = cluster.world().now();
    const Answer appended = engine(0).append(cluster.tag_on(home), text("id", ++ids_), options);
    const Duration took = cluster.world().now() - began;
    EXPECT_TRUE(appended.ok()) << appended;
    EXPECT_THAT(engine(1).latest(cluster.tag_on(linked.value_or(home))).seqs(), ElementsAre(appended.seq));
    return took;
  }
  void append_everywhere() {
    for (size_t i = 0; i < kEngines; ++i) {
      for (ShardId id = 0; id < kShards; ++id)
        EXPECT_TRUE(engine(i).append(cluster.tag_on(id), text("id", ++ids_)).ok());
    }
  }
  // The longest that an append to one shard with a link in another takes.
  Duration link_all_pairs() {
    Duration longest{};
    for (ShardId home = 0; home < kShards; ++home) {
      for (ShardId id = 0; id < kShards; ++id) {
        if (id != home) longest = std::max(longest, append_to(home, id));
      }
    }
    return longest;
  }
  double total(Role role, Bytes name) {
    double sum = 0;
    for (const Host* host : cluster.hosts(role)) sum += host->metric(name);
    return sum;
  }
  void expect_outcomes_to_be_dropped() {
    cluster.run_until("no outcome is kept", [&] {
      return total(Role::kStorage, "storage_open_links") + total(Role::kStorage, "storage_completions") == 0;
    });
  }

  ShardId far = 0;  // In another group than shard 0.
  size_t between_groups = 0;
  size_t riding_questions = 0;
  size_t direct_questions = 0;
  bool answers_are_lost = false;

 private:
  bool share_a_shard(Address one, Address other) {
    for (ShardId id = 0; id < kShards; ++id) {
      if (shard(id).has_replica(one) && shard(id).has_replica(other)) return true;
    }
    return false;
  }

  size_t ids_ = 0;
};

TEST_F(LinkWays, AStorageLoopWritesToNoOtherGroup) {
  link_all_pairs();
  expect_outcomes_to_be_dropped();
  EXPECT_EQ(between_groups, 0);
}

TEST_F(LinkWays, ARefusedAppendGivesUpItsLinkThroughARelay) {
  const size_t slow = cluster.hold({.types = {wire::Forward::kType}});
  const Pending refused = engine(0).start(
      append_of(tag, "late", {.also = {cluster.tag_on(far)}, .if_last = append(tag, "first")}));
  cluster.run_for(20ms);
  append(tag, "rival");
  network().remove_filter(slow);
  network().release_held();
  EXPECT_FALSE(engine(0).await(refused).ok());
  cluster.run_for(3s);
  EXPECT_EQ(total(Role::kStorage, "storage_given_up_attempts_total"), 1);
  EXPECT_EQ(between_groups, 0);
}

TEST_F(LinkWays, AnAppendWithALinkTakesAboutTwiceAsLongAsAPlainOne) {
  Duration plain{};
  Duration spanning{};
  for (int i = 0; i < 100; ++i) {
    plain += append_to(0, std::nullopt);
    spanning += append_to(0, far);
  }
  EXPECT_LT(spanning / (1.0 * plain), 2.2);
}

TEST_F(LinkWays, RepeatsNeedNoRelayOrGateway) {
  cluster.drop({.types = {wire::Forward::kType}});
  EXPECT_LT(append_to(0, far), 200ms);
  expect_outcomes_to_be_dropped();
}

TEST_F(LinkWays, ALinkThatDiesWithItsEpochRidesToTheNewPrimary) {
  const Epoch epoch = shard(far).epoch;
  const size_t no_copies = cluster.drop({.types = kEntries, .from = cluster.primary(far).loops});
  const Pending pending = engine(0).start(append_of(tag, "linked", {.also = {cluster.tag_on(far)}}));
  cluster.run_until("the link", [&] { return total(Role::kStorage, "storage_links_total") > 0; });
  EXPECT_TRUE(engine(0).await(pending).ok());
  network().remove_filter(no_copies);
  EXPECT_GT(shard(far).epoch, epoch);
  EXPECT_EQ(between_groups, 0);
}

TEST_F(LinkWays, NothingGoesDirectlyBecauseEveryAnswerIsSlow) {
  const size_t slow = cluster.hold({.types = {wire::Forward::kType}});
  const auto link_with_hops_of = [&](Duration hop) {
    const Pending pending =
        engine(0).start(append_of(tag, text("slow", hop / 1ms), {.also = {cluster.tag_on(far)}}));
    for (; !pending->arrived; network().release_held()) cluster.run_for(hop);
    EXPECT_TRUE(pending->ok());
  };
  for (Duration hop = 10ms; hop < 200ms; hop = hop * 3 / 2) link_with_hops_of(hop);
  network().remove_filter(slow);
  network().release_held();
  expect_outcomes_to_be_dropped();
  EXPECT_EQ(between_groups, 0);
}

TEST_F(LinkWays, AQuestionAboutAnAttemptRidesAndItsRepeatDoesNot) {
  network().add_filter([&](const Host&, const Host&, const Message& message) {
    const auto forward = message.as<wire::Forward>();
    const uint8_t type = forward ? forward->type : message.type;
    if (type == storage::AskEnded::kType) ++(forward ? riding_questions : direct_questions);
    const bool lost =
        type == storage::LinkAdded::kType || (answers_are_lost && type == storage::TellEnded::kType);
    return lost ? Treatment::kDrop : Treatment::kDeliver;
  });
  engine(0).start(append_of(tag, "stuck", {.also = {cluster.tag_on(far)}}));
  cluster.run_for(2s);
  EXPECT_GT(riding_questions, 0);
  EXPECT_EQ(direct_questions, 0);
  answers_are_lost = true;
  cluster.run_for(2s);
  EXPECT_GT(direct_questions, 0);
}

TEST_F(LinkWays, ALinkThatARelayHeldUntilItsRepeatWasClosedIsReadOnce) {
  const size_t slow = cluster.hold({.types = {wire::Forward::kType}});
  append_to(0, far);
  const std::vector<SeqNum> seqs = engine(0).read(cluster.tag_on(far)).seqs();
  cluster.run_for(50ms);
  network().remove_filter(slow);
  network().release_held();
  for (const Duration wait : {5ms, 5ms, 50ms, 3000ms}) {
    cluster.run_for(wait);
    EXPECT_EQ(engine(1).read(cluster.tag_on(far)).seqs(), seqs);
  }
  EXPECT_EQ(total(Role::kStorage, "storage_links_total"), 2);
}

TEST_F(LinkWays, APausedGatewayIsPassedByOnceEnginesPassItBy) {
  for (const Node* gateway : cluster.followers(far)) {
    gateway->pause();
    cluster.run_for(1s);
    append_everywhere();
    EXPECT_LT(link_all_pairs(), 100ms);
    gateway->resume();
    cluster.settle();
  }
}

TEST_F(LinkWays, ALostRelayIsPassedBy) {
  cluster.relay(2).power_loss();
  EXPECT_LT(link_all_pairs(), 250ms);
  between_groups = 0;
  EXPECT_LT(link_all_pairs(), 100ms);
  EXPECT_EQ(between_groups, 0);
}

TEST_F(LinkWays, ALargeRecordGoesDirectly) {
  append_to(0, far, 100 * kKiB);
  EXPECT_EQ(between_groups, 1);
}

class LinkWaysInASmallCluster : public LinkWays {
 protected:
  LinkWaysInASmallCluster() : LinkWays(Tuning().fan_out) {}
};

TEST_F(LinkWaysInASmallCluster, NoMessageTakesAFurtherHop) {
  link_all_pairs();
  EXPECT_EQ(total(Role::kRelay, "relay_link_messages_total"), 0);
}

}  // namespace
}  // namespace metalog::sim
