// While a shard is down the others free their space, and its links still learn their records' numbers.
// `tag` is on shard 0, which lives, and `other_tag` on the last shard, which dies.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class DeadShard : public Story {
 protected:
  static constexpr ShardId kDead = 2;

  // Each shard has storage nodes of its own.
  explicit DeadShard(ClusterOptions options = {}) : Story(with_three_shards(std::move(options))) {}

  static ClusterOptions with_three_shards(ClusterOptions options) {
    options.storage_nodes = 9;
    options.shards = 3;
    options.id_grace_records = 0;
    return options;
  }

  void kill() {
    for (Host* host : replicas_of(kDead)) host->power_loss();
  }

  void revive() {
    for (Host* host : replicas_of(kDead)) host->boot();
    cluster.settle();
  }

  // The shard dies before it hears what became of its links.
  Answer append_and_kill(const Append& linked) {
    const size_t deaf = cluster.drop({.types = {wire::Update::kType}, .to = replicas_of(kDead)});
    Answer answer = engine(0).insist(linked);
    EXPECT_TRUE(answer.ok()) << answer;
    cluster.run_for(300ms);
    kill();
    network().remove_filter(deaf);
    return answer;
  }
  SeqNum link_and_kill() { return append_and_kill(append_of(tag, "linked", {.also = {other_tag}})).seq; }

  void expect_to_free_space(ShardId id, Duration within = 2s) {
    trim(append_many(cluster.tag_on(id, "filler"), 200, 4000).back() + 1);
    cluster.run_for(within);
    for (const Host* host : replicas_of(id)) EXPECT_LT(host->metric("log_stored_bytes"), 200 * kKiB);
  }

  void expect_last(const std::string& trimmed_tag, SeqNum seq) {
    const Answer again = engine(1).insist(append_of(trimmed_tag, "again", {.if_last = SeqNum()}));
    EXPECT_EQ(again.error, ErrorCode::kConflict);
    EXPECT_EQ(again.seq, seq);
  }

  size_t completions() { return shard(kDead).links.completions.size(); }
};

class DeadShardAndSmallEngines : public DeadShard {
 protected:
  DeadShardAndSmallEngines() : DeadShard({.engine_memory_bytes = 4 * kMiB}) {}

  // In all they need several times the client's share of the memory.
  void expect_room_beside(const std::function<Pending(int)>& start) {
    kill();
    std::vector<Pending> stuck;
    std::vector<Pending> healthy;
    for (int i = 0; i < 2000; ++i) {
      stuck.push_back(start(i));
      if (i % 20 == 0) healthy.push_back(engine(0).start(append_of(tag, text(i), {.data = data})));
      cluster.run_for(5ms);
    }
    for (const Pending& call : healthy) ASSERT_TRUE(engine(0).await(call).ok());
    revive();
    for (const Pending& call : stuck) {
      const Answer answer = engine(0).await(call);
      ASSERT_TRUE(answer.ok() || (answer.arrived && answer.error == ErrorCode::kUnavailable)) << answer;
    }
  }

  const std::string data = std::string(kKiB, 'd');
};

TEST_F(DeadShardAndSmallEngines, ItsAppendsLeaveTheirClientRoomForOtherShards) {
  expect_room_beside(
      [&](int i) { return engine(0).start(append_of(other_tag, text(i), {.data = data}), 60s); });
}

TEST_F(DeadShardAndSmallEngines, SoDoItsReads) {
  expect_room_beside([&](int /*i*/) { return engine(0).start(Read{.tag = other_tag}, 60s); });
}

TEST_F(DeadShardAndSmallEngines, SoDoAppendsWithAFurtherTagThere) {
  expect_room_beside([&](int i) {
    return engine(0).start(append_of(tag, text("linked", i), {.data = data, .also = {other_tag}}), 60s);
  });
}

TEST_F(DeadShardAndSmallEngines, SoDoScansThatNeedIt) {
  append_many(other_tag, 20, kKiB);
  expect_room_beside([&](int i) { return engine(0).start(Read{.limit = i % 4 == 0 ? 4U : 1U}, 60s); });
}

TEST_F(DeadShard, ItsOpenLinkLearnsTheNumberOfADeletedRecord) {
  const SeqNum linked = link_and_kill();
  expect_to_free_space(0);
  EXPECT_EQ(completions(), 1);
  revive();
  expect_last(other_tag, linked);
  cluster.run_for(1s);
  EXPECT_EQ(completions(), 0);
}

TEST_F(DeadShard, SoDoesEachLinkOfABatch) {
  Append batch = append_of(tag, "0", {.also = {cluster.tag_on(kDead, "0/")}});
  for (const int i : {1, 2, 3, 4}) {
    batch.records.push_back({text(i)});
    batch.records.back().also = {cluster.tag_on(i % 2 == 0 ? kDead : 1, text(i, '/'))};
  }
  append_and_kill(batch);
  const SeqNum first = cluster.state().tail() - 4;
  expect_to_free_space(0);
  EXPECT_EQ(completions(), 1);
  revive();
  for (const int i : {0, 2, 4}) expect_last(batch.records[i].also[0], first + i);
}

TEST_F(DeadShard, ItsHeldTagKeepsARecordThatTheHomeHasDeleted) {
  const SeqNum held = append(other_tag, "hold", {.hold = wire::HoldChange::kHold});
  const SeqNum linked = link_and_kill();
  expect_to_free_space(0);
  revive();
  cluster.run_for(17s);
  expect_on_every_replica(other_tag, {held, linked});
}

TEST_F(DeadShard, TheNumberOutlastsPowerCutsAndEveryReplicaOfTheHome) {
  const SeqNum linked = link_and_kill();
  expect_to_free_space(0);
  cluster.power_cycle_all();
  kill();  // It had left the panel of witnesses, so the election does without it.
  expect_to_free_space(0);
  for (Host* host : replicas_of(0)) {
    cluster.node_at(host->address()).wipe();
    host->boot();
    cluster.run_for(3s);
  }
  revive();
  expect_last(other_tag, linked);
}

TEST_F(DeadShard, ALaggingReplicaTakesTheNumberFromItsLogOnceTheMetalogHasDroppedIt) {
  Host& lagging = cluster.followers(kDead).front()->host();
  const size_t stall = cluster.drop({.types = {storage::LinkAdded::kType}});
  const Pending pending = engine(0).start(append_of(tag, "linked", {.also = {other_tag}}));
  cluster.run_for(50ms);
  const size_t behind = cluster.drop({.types = kEntries, .to = {&lagging}});
  const size_t uninformed = cluster.drop({.types = {wire::Update::kType}, .to = {&lagging}});
  network().remove_filter(stall);
  const SeqNum linked = engine(0).await(pending).seq;
  cluster.run_for(2s);
  ASSERT_EQ(completions(), 0);
  network().remove_filter(uninformed);
  cluster.run_for(1s);
  EXPECT_THAT(read_from(cluster.node_at(lagging.address()), other_tag).seqs(),
              testing::AnyOf(IsEmpty(), ElementsAre(linked)));
  network().remove_filter(behind);
  expect_on_every_replica(other_tag, {linked});
}

// Its log has a later record, and lacks only the outcome that follows that.
TEST_F(DeadShard, NorDoesItAnswerPastTheNumberMeanwhile) {
  Host& lagging = cluster.followers(kDead).front()->host();
  const size_t uninformed = cluster.drop({.types = {wire::Update::kType}, .to = {&lagging}});
  const size_t primary_lags =
      cluster.drop({.types = {wire::Update::kType}, .to = cluster.primary(kDead).loops});
  const SeqNum linked = append(tag, "linked", {.also = {other_tag}});
  const SeqNum later = append(cluster.tag_on(kDead, "later"), "only");
  cluster.run_for(2ms);
  cluster.drop({.types = kEntries, .to = {&lagging}});
  network().remove_filter(primary_lags);
  cluster.run_until("the drop", [&] { return completions() == 0; });
  network().remove_filter(uninformed);
  cluster.run_for(500ms);
  network().add_filter([&](const Host&, const Host& to, const Message& message) {
    return message.type == wire::Fetch::kType && &to != &lagging ? Treatment::kDrop : Treatment::kDeliver;
  });
  const Answer page = engine(1).call(Read{.tag = other_tag, .upto = later}, 1s);
  EXPECT_TRUE(!page.ok() || page.seqs() == std::vector{linked}) << page;
}

TEST_F(DeadShard, ItsUnfinishedAppendKeepsNoLinkOpenElsewhere) {
  const size_t stall = cluster.drop({.types = {storage::LinkAdded::kType}});
  engine(0).start(append_of(other_tag, "unfinished", {.also = {tag}}), 200ms);
  cluster.run_until("the link", [&] { return shard(0).ordered.length > Offset(); });
  kill();
  network().remove_filter(stall);
  expect_to_free_space(0, 4s);
  append(tag, "first", {.if_last = SeqNum()});
}

TEST_F(DeadShard, NorDoesOneThatItsLastReplicaCannotGetOrdered) {
  for (const Node* follower : cluster.followers(kDead)) follower->power_loss();
  cluster.run_for(4s);
  engine(0).start(append_of(other_tag, "unfinished", {.also = {tag}}), 60s);
  cluster.run_until("the link", [&] { return shard(0).ordered.length > Offset(); });
  expect_to_free_space(0, 4s);
}

TEST_F(DeadShard, NorDoesOneWhoseOnlyFollowerIsStillCopying) {
  const std::vector<Node*> followers = cluster.followers(kDead);
  cluster.drop({.types = kEntries, .to = followers[0]->loops});
  append(other_tag, "missed");
  followers[1]->power_loss();
  engine(0).start(append_of(other_tag, "unfinished", {.also = {tag}}), 200ms);
  cluster.run_until("the link", [&] { return shard(0).ordered.length > Offset(); });
  EXPECT_TRUE(engine(0).call(append_of(tag, "first", {.if_last = SeqNum()}), 5s).ok());
}

TEST_F(DeadShard, NorDoesAnAppendThatWaitsForIt) {
  kill();
  const Pending patient =
      engine(0).start(append_of(tag, "patient", {.also = {cluster.tag_on(1), other_tag}}), 60s);
  cluster.run_until("the link", [&] { return shard(1).ordered.length > Offset(); });
  expect_to_free_space(1, 7s);
  revive();
  EXPECT_TRUE(engine(0).await(patient).ok());
}

}  // namespace
}  // namespace metalog::sim
