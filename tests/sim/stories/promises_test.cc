// The five promises, each in its plainest case.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using Promises = Story;

TEST_F(Promises, RecordsKeepTheirNumbersThroughAPowerCut) {
  const SeqNum first = append(tag, "reserve");
  const SeqNum second = append(other_tag, "charge");
  cluster.power_cycle_all();
  EXPECT_EQ(engine(1).append(other_tag, "charge").seq, second);
  EXPECT_THAT(engine(1).read("").seqs(), ElementsAre(first, second));
  EXPECT_EQ(append(tag, "label"), SeqNum(3));
}

TEST_F(Promises, AReadOnALaggingEngineSeesWhatWasAcknowledged) {
  EXPECT_THAT(engine(1).read(tag).seqs(), IsEmpty());
  const size_t filter =
      cluster.drop({.types = {wire::Update::kType, wire::HintsDown::kType}, .to = {&engine(1).host()}});
  const SeqNum seq = append(tag, "charge");
  const Pending read = engine(1).start(Read{.tag = tag});
  cluster.run_for(20ms);
  network().remove_filter(filter);
  EXPECT_THAT(engine(1).await(read).seqs(), ElementsAre(seq));
}

TEST_F(Promises, RecordsThatWereAppendedApartAreNotADuplicateBatch) {
  const size_t filter = cluster.drop({.types = {wire::Update::kType}, .to = cluster.primary(0).loops});
  const SeqNum first = append(tag, "a");
  append(other_tag, "between");
  EXPECT_EQ(append(tag, "b"), first + 2);

  Append batch = append_of(tag, "a");
  batch.records.push_back(append_of(tag, "b").records[0]);
  const Pending pending = engine(0).start(batch);
  cluster.run_for(5ms);
  network().remove_filter(filter);
  EXPECT_EQ(engine(0).await(pending).error, ErrorCode::kIdReused);
}

TEST_F(Promises, ACutOffEngineRefusesButServesTheOrderedPrefix) {
  const SeqNum seq = append(tag, "reserve");
  network().partition({&engine(0).host()}, cluster.hosts(Role::kSequencer));
  ASSERT_TRUE(engine(1).append(tag, "charge").ok());

  EXPECT_EQ(engine(0).call(Read{.tag = tag}, 500ms).error, ErrorCode::kUnavailable);
  EXPECT_THAT(engine(0).call(Read{.tag = tag, .upto = seq}).seqs(), ElementsAre(seq));
}

// It hears the same whether the others are dead, or are cut off and have erased the tag.
TEST_F(Promises, TheLastHostOfThreeGivesNoDataEvenOfTheOrderedPrefix) {
  const SeqNum seq = append(tag, "reserve");
  cluster.run_for(100ms);
  const std::vector<Host*> last{&engine(0).host(), &cluster.sequencer(0).host(), &cluster.storage(0).host()};
  network().partition(last, {&engine(1).host(), &cluster.sequencer(1).host(), &cluster.sequencer(2).host(),
                             &cluster.storage(1).host(), &cluster.storage(2).host()});
  EXPECT_EQ(engine(0).call(Read{.tag = tag, .upto = seq}, 2s).error, ErrorCode::kUnavailable);
  engine(1).erase({tag, seq});
  EXPECT_EQ(engine(0).call(Read{.tag = tag, .upto = seq}, 2s).error, ErrorCode::kUnavailable);
}

TEST_F(Promises, NothingIsAcknowledgedWithoutAMajorityOfSequencers) {
  const Node& leader = *cluster.leader();
  for (const Node* node : cluster.nodes(Role::kSequencer)) {
    if (node != &leader) node->pause();
  }
  const Answer refused = engine(0).call(append_of(tag, "charge"), 1s);
  EXPECT_TRUE(refused.error == ErrorCode::kUnavailable && refused.maybe_applied) << refused;
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->resume();
  expect_on_every_replica(tag, {append(tag, "charge")});
}

TEST_F(Promises, ALostShardIsAnOutageAndTheOthersGoOn) {
  append(tag, "charge");
  for (const Node* node : cluster.nodes(Role::kStorage)) node->wipe();
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  restart_engine(1);
  EXPECT_EQ(engine(1).call(Read{.tag = tag}, 2s).error, ErrorCode::kUnavailable);
  EXPECT_FALSE(engine(1).call(append_of(tag, "charge"), 2s).ok());
  EXPECT_EQ(append(other_tag, "first of its shard"), SeqNum(2));
}

TEST_F(Promises, LosingEverySequencersDiskIsAnOutageEvenIfAllNodesRestart) {
  append(tag, "charge");
  for (const Node* node : cluster.nodes(Role::kStorage)) node->power_loss();
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->wipe();
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->boot();
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  restart_engine(1);
  EXPECT_EQ(engine(1).call(Read{.tag = tag}, 2s).error, ErrorCode::kUnavailable);
  EXPECT_FALSE(engine(1).call(append_of(tag, "label"), 2s).ok());
  for (const Node* node : cluster.nodes(Role::kStorage)) EXPECT_TRUE(node->host().halt_reason());
}

class PromisesWithFOfTwo : public Story {
 protected:
  PromisesWithFOfTwo() : Story({.f = 2, .sequencers = 5, .storage_nodes = 5, .relays = 2}) {}
};

TEST_F(PromisesWithFOfTwo, TwoReplicasAndTwoSequencersLoseTheirDisksAtOnce) {
  std::vector<SeqNum> seqs = append_many(tag, 10);
  const Node* follower = &cluster.sequencer(cluster.leader() == &cluster.sequencer(0) ? 1 : 0);
  for (const Node* node :
       std::vector<const Node*>{&cluster.primary(0), cluster.followers(0)[0], cluster.leader(), follower}) {
    node->wipe();
    node->boot();
  }
  cluster.relay(0).power_loss();
  seqs.push_back(append(tag, "after"));
  cluster.relay(0).boot();
  expect_on_every_replica(tag, seqs);
}

}  // namespace
}  // namespace metalog::sim
