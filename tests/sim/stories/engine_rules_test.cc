// When an engine may release an answer. See docs/protocol/engines.md.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class Engines : public Story {
 protected:
  Engines() : Story({.tuning = {.recent_seq_ranges = 32}}) {}

  double metric(size_t index, Bytes name) { return engine(index).host().metric(name); }
  std::vector<Host*> host_of(size_t index) { return {&engine(index).host()}; }
  // The engine's next fetch is answered at once, but its barrier only after `meanwhile`.
  Answer read_around(size_t index, const Read& read, const std::function<void()>& meanwhile) {
    const size_t filter = cluster.drop({.types = {wire::BarrierRequest::kType}, .from = host_of(index)});
    const Pending pending = engine(index).start(read);
    cluster.run_for(1ms);
    meanwhile();
    network().remove_filter(filter);
    return engine(index).await(pending);
  }
  // A blocking read has its barrier and finds nothing, but that answer comes only after `meanwhile`.
  Answer wait_around(const std::string& awaited, const std::function<void()>& meanwhile) {
    const size_t filter = cluster.hold({.types = {wire::FetchReply::kType}, .to = host_of(1)});
    const Pending pending = engine(1).start(Read{.tag = awaited, .wait = 1s});
    cluster.run_for(10ms);
    meanwhile();
    cluster.run_for(1ms);
    network().remove_filter(filter);
    network().release_held();
    return engine(1).await(pending);
  }
  // From now on the node takes entries from its peers, but hears of no cut or trim.
  size_t deafen(const Node& node) { return cluster.drop({.types = {wire::Update::kType}, .to = node.loops}); }
};

TEST_F(Engines, AWaitLastsItsTimeThoughTheTurnThatTookItReadTheClockEarly) {
  for (const std::string& read_tag : {tag, std::string()}) {
    cluster.run_for(30ms);
    Duration& stall = engine(0).host().options.stall_after_clock;
    stall = 8ms;
    const Time began = cluster.world().now();
    const Pending pending = engine(0).start(Read{.tag = read_tag, .wait = 40ms});
    cluster.run_for(1ms);
    stall = {};
    EXPECT_TRUE(engine(0).await(pending).ok());
    EXPECT_GE(cluster.world().now() - began, 40ms) << read_tag;
  }
}

TEST_F(Engines, AConflictWithARecordThatDiesIsNoConflict) {
  const size_t filter = cluster.drop({.types = kEntries, .from = cluster.primary(0).loops});
  engine(1).start(append_of(tag, "doomed"));
  cluster.run_for(1ms);
  restart_engine(1);
  const Pending pending = engine(0).start(append_of(tag, "first", {.if_last = SeqNum(0)}));
  cluster.run_for(1ms);
  fail_over(0);
  network().remove_filter(filter);
  EXPECT_TRUE(engine(0).await(pending).ok());
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(pending->seq));
}

TEST_F(Engines, AConflictNamesTheLastRecordAndUsesNoIdUp) {
  const SeqNum last = append_many(tag, 2).back();
  for (const SeqNum wrong : {SeqNum(0), last - 1, last + 100}) {
    const Answer answer = engine(1).append(tag, "next", {.if_last = wrong});
    EXPECT_EQ(answer.error, ErrorCode::kConflict);
    EXPECT_EQ(answer.seq, last);
    EXPECT_FALSE(answer.maybe_applied);
  }
  EXPECT_FALSE(engine(1).append(tag, "next", {.if_last = last}).duplicate);
  EXPECT_TRUE(engine(1).append(tag, "next", {.if_last = last + 100}).duplicate);
}

TEST_F(Engines, AConditionOnARecordThatTheEngineHasNotSeenHolds) {
  const size_t filter = cluster.drop({.types = {wire::Update::kType}, .to = host_of(1)});
  const SeqNum last = append(tag, "first");
  const Pending pending = engine(1).start(append_of(tag, "second", {.if_last = last}));
  cluster.run_for(5ms);
  network().remove_filter(filter);
  EXPECT_TRUE(engine(1).await(pending).ok());
}

TEST_F(Engines, EqualReadsOfOneTurnShareAFetch) {
  const SeqNum seq = append(tag, "first");
  engine(1).latest(tag);
  const double fetches = metric(1, "engine_fetches_total");
  host_of(1).front()->pause();
  std::vector<Pending> reads(20);
  for (Pending& read : reads) read = engine(1).start(Read{.tag = tag, .limit = 1, .backward = true});
  const Pending later = engine(1).start(Read{.tag = tag, .after = seq});
  cluster.run_for(1ms);
  host_of(1).front()->resume();
  for (const Pending& read : reads) EXPECT_THAT(engine(1).await(read).seqs(), ElementsAre(seq));
  EXPECT_THAT(engine(1).await(later).seqs(), IsEmpty());
  EXPECT_EQ(metric(1, "engine_fetches_total"), fetches + 2);
}

TEST_F(Engines, AReadThatSharesAFetchOutlivesTheReadThatSentIt) {
  const SeqNum seq = append(tag, "first");
  const size_t filter = cluster.drop({.types = {wire::FetchReply::kType}});
  host_of(1).front()->pause();
  const Pending hasty = engine(1).start(Read{.tag = tag}, 20ms);
  const Pending patient = engine(1).start(Read{.tag = tag});
  cluster.run_for(1ms);
  host_of(1).front()->resume();
  EXPECT_EQ(engine(1).await(hasty).error, ErrorCode::kUnavailable);
  EXPECT_EQ(metric(1, "engine_local_reads_total"), 1);
  network().remove_filter(filter);
  EXPECT_THAT(engine(1).await(patient).seqs(), ElementsAre(seq));
}

TEST_F(Engines, ReadsThatShareALostFetchDoNotWaitLongerThanItsSender) {
  const SeqNum seq = append(tag, "first");
  for (int i = 0; i < 10; ++i) engine(1).latest(tag);
  cluster.primary(0).pause();
  Host& host = engine(1).host();
  std::vector<Pending> reads;
  for (int turn = 0; turn < 2; ++turn) {
    host.pause();
    for (int i = 0; i < 2; ++i) reads.push_back(engine(1).start(Read{.tag = tag}));
    cluster.run_for(200us);
    host.resume();
    cluster.run_for(200us);
  }
  ASSERT_EQ(metric(1, "engine_local_reads_total"), 2);
  host.pause();  // Both fetches time out in one turn.
  cluster.run_for(10ms);
  host.resume();
  const Time began = cluster.world().now();
  for (const Pending& read : reads) EXPECT_THAT(engine(1).await(read).seqs(), ElementsAre(seq));
  EXPECT_LT(cluster.world().now() - began, 20ms);
}

TEST_F(Engines, AMissingHintCostsAFetchAndNoRecord) {
  const size_t filter = cluster.drop({.types = {wire::HintsDown::kType}, .to = host_of(1)});
  SeqNum seq;
  const Answer answer = wait_around(tag, [&] {
    seq = append(tag, "unannounced");
    cluster.run_for(1ms);
    network().remove_filter(filter);
    append(cluster.tag_on(0, "neighbour"), "announced");
  });
  EXPECT_THAT(answer.seqs(), ElementsAre(seq));
}

TEST_F(Engines, ItsOwnAppendDoesNotHideALaterOne) {
  engine(1).latest(tag);
  const size_t filter = cluster.drop({.types = {wire::Report::kType}});
  const Pending own = engine(1).start(append_of(tag, "own"));
  cluster.run_for(2ms);
  const Pending other = engine(0).start(append_of(tag, "other"));
  cluster.run_for(5ms);
  network().remove_filter(filter);  // One cut orders both.
  const std::vector seqs{engine(1).await(own).seq, engine(0).await(other).seq};
  EXPECT_EQ(engine(1).read(tag).seqs(), seqs);
}

TEST_F(Engines, HintsCoverARecordsFurtherTagsOnItsShard) {
  const std::string further = cluster.tag_on(0, "further");
  SeqNum seq;
  const Answer answer = wait_around(further, [&] { seq = append(tag, "both", {.also = {further}}); });
  EXPECT_THAT(answer.seqs(), ElementsAre(seq));

  const Pending asleep = engine(1).start(Read{.tag = further, .after = seq, .wait = 1s});
  cluster.run_for(10ms);
  seq = append(tag, "both again", {.also = {further}});
  EXPECT_THAT(engine(1).await(asleep).seqs(), ElementsAre(seq));
}

TEST_F(Engines, AnEarlierAnswerDoesNotVouchForOffsetsThatDie) {
  const Node& primary = cluster.primary(0);
  const size_t filter = cluster.drop({.types = kEntries, .from = primary.loops});
  for (int i = 0; i < 5; ++i) engine(0).start(append_of(cluster.tag_on(0, "neighbour"), text(i)));
  cluster.run_for(1ms);
  restart_engine(0);
  EXPECT_THAT(engine(1).latest(tag).seqs(), IsEmpty());  // The primary's answer covers the five.
  fail_over(0);
  network().remove_filter(filter);
  const SeqNum seq = append(tag, "in their place");
  EXPECT_THAT(engine(1).latest(tag).seqs(), ElementsAre(seq));
}

TEST_F(Engines, AFetchDoesNotVouchForOffsetsThatDieBeforeItsBarrier) {
  const Node& primary = cluster.primary(0);
  cluster.drop({.types = kEntries, .from = primary.loops});
  for (int i = 0; i < 5; ++i) engine(0).start(append_of(cluster.tag_on(0, "neighbour"), text(i)));
  cluster.run_for(1ms);
  restart_engine(0);
  deafen(primary);
  const size_t filter = cluster.drop({.types = {wire::Update::kType}, .to = host_of(1)});
  fail_over(0);
  const SeqNum seq = append(tag, "in their place");
  // The engine still asks the deposed primary, whose answer reaches further than the new epoch's log.
  const Answer answer = read_around(1, {.tag = tag}, [&] { network().remove_filter(filter); });
  EXPECT_THAT(answer.seqs(), ElementsAre(seq));
}

TEST_F(Engines, ItsOwnAppendDoesNotHideAnEarlierOne) {
  engine(1).read(tag);
  const SeqNum theirs = append(tag, "theirs");
  const SeqNum ours = engine(1).append(tag, "ours").seq;
  EXPECT_THAT(engine(1).read(tag).seqs(), ElementsAre(theirs, ours));
}

TEST_F(Engines, APendingRecordDoesNotHideTheLatestOrderedOne) {
  const SeqNum seq = append(tag, "ordered");
  const size_t filter = cluster.drop({.types = kEntries});
  engine(0).start(append_of(tag, "pending"));
  cluster.run_for(1ms);
  EXPECT_THAT(engine(1).latest(tag).seqs(), ElementsAre(seq));
  network().remove_filter(filter);
}

TEST_F(Engines, AnAnswerThatTheBarrierHasOvertakenIsFetchedAgain) {
  SeqNum seq;
  const Answer answer = read_around(1, {.tag = tag}, [&] { seq = append(tag, "meanwhile"); });
  EXPECT_THAT(answer.seqs(), ElementsAre(seq));
  EXPECT_GE(answer.upto, seq);
}

TEST_F(Engines, AnAppendThatWasSentTimesOutWithAnUnknownOutcome) {
  const size_t filter = cluster.hold({.types = {wire::ShardAppend::kType}});
  const Answer answer = engine(0).call(append_of(tag, "late"), 100ms);
  EXPECT_EQ(answer.error, ErrorCode::kUnavailable);
  EXPECT_TRUE(answer.maybe_applied);
  network().remove_filter(filter);
  network().release_held();
  cluster.run_for(20ms);
  EXPECT_EQ(engine(1).read(tag).records.size(), 1);
}

TEST_F(Engines, AnAppendThatWasNeverSentTimesOutAsNotApplied) {
  network().isolate(host_of(0));
  restart_engine(0);
  const Answer answer = engine(0).call(append_of(tag, "unsent"), 100ms);
  EXPECT_EQ(answer.error, ErrorCode::kUnavailable);
  EXPECT_FALSE(answer.maybe_applied);
  EXPECT_THAT(answer.text, testing::HasSubstr("sequencers"));
}

TEST_F(Engines, AnAppendIsNoDuplicateOfItselfThoughItsRunIsGone) {
  const size_t filter = cluster.hold({.types = {wire::ShardAppendReply::kType}, .to = host_of(1)});
  const Pending pending = engine(1).start(append_of(tag, "slow"));
  cluster.run_for(3ms);
  network().remove_filter(filter);
  const size_t no_retries = cluster.drop({.types = {wire::ShardAppend::kType}, .from = host_of(1)});
  while (shard(0).seq_range_of(Ordinal(0)) != nullptr && !HasFailure()) append_many(tag, 1);
  cluster.run_for(1ms);
  network().remove_filter(no_retries);
  network().release_held();
  EXPECT_EQ(engine(1).await(pending).seq, SeqNum(1));
  EXPECT_FALSE(pending->duplicate);
}

TEST_F(Engines, ATagWithAnOpenLinkGainsItsRecordWithNoCutOfItsShard) {
  const size_t filter = cluster.drop({.types = kEntries, .from = cluster.primary(0).loops});
  const Pending linked = engine(0).start(append_of(tag, "linked", {.also = {other_tag}}));
  const Pending waiter = engine(0).start(Read{.tag = other_tag, .wait = 5s});
  cluster.run_until("the link", [&] { return shard(1).ordered.length > Offset(); });
  append(cluster.tag_on(1, "neighbour"), "moves the tail");
  cluster.run_for(2ms);
  EXPECT_THAT(engine(1).latest(other_tag).seqs(), IsEmpty());
  // The outcome never gets a fingerprint: the linked shard orders nothing more.
  const size_t stalled = cluster.drop({.types = kEntries, .from = cluster.primary(1).loops});
  const Offset length = shard(1).ordered.length;
  network().remove_filter(filter);
  const SeqNum seq = engine(0).await(linked).seq;
  EXPECT_THAT(engine(1).latest(other_tag).seqs(), ElementsAre(seq));
  EXPECT_THAT(engine(0).await(waiter).seqs(), ElementsAre(seq));
  EXPECT_EQ(shard(1).ordered.length, length);
  network().remove_filter(stalled);
}

TEST_F(Engines, OneThatMissedATrimDoesNotServeAShortHistory) {
  const std::vector<SeqNum> seqs = append_many(tag, 3);
  cluster.run_for(1ms);
  cluster.drop({.types = {wire::Update::kType}, .to = host_of(1)});
  trim(seqs[1]);
  cluster.run_for(5ms);
  for (const std::string& of_tag : {tag, std::string()}) {
    const Answer answer = engine(1).call(Read{.tag = of_tag, .upto = seqs[2]});
    EXPECT_EQ(answer.error, ErrorCode::kTrimmed);
    EXPECT_EQ(answer.seq, seqs[1]);
  }
}

TEST_F(Engines, AReplicaThatMissedATrimDoesNotServeWhatIsGone) {
  const SeqNum seq = append(tag, "gone");
  engine(1).latest(tag);
  deafen(cluster.primary(0));
  trim(seq + 1);
  EXPECT_EQ(engine(1).latest(tag).error, ErrorCode::kTrimmed);
}

}  // namespace
}  // namespace metalog::sim
