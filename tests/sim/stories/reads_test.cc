// The ways to read, and what an engine does with bad or too many requests.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using Reading = Story;

TEST_F(Reading, PagesGoBothWaysWithinOneSnapshot) {
  std::vector<SeqNum> of_tag;
  std::vector<SeqNum> all;
  for (int i = 0; i < 7; ++i) {
    of_tag.push_back(all.emplace_back(append(tag, text(i))));
    all.push_back(append(other_tag, text(i)));
  }
  for (const bool backward : {false, true}) {
    for (const std::string& name : {tag, std::string()}) {
      Read read{.tag = name, .upto = all.back(), .limit = 3, .backward = backward};
      std::vector<SeqNum> seen;
      for (bool more = true; more;) {
        const Answer page = engine(1).call(read);
        ASSERT_TRUE(page.ok()) << page;
        for (const SeqNum seq : page.seqs()) seen.insert(backward ? seen.begin() : seen.end(), seq);
        append_many(tag, 1);
        read = next_page(read, page);
        more = page.more;
      }
      EXPECT_EQ(seen, name.empty() ? all : of_tag);
    }
  }
}

TEST_F(Reading, APageIsFullThoughItsFirstFetchWasSmall) {
  const std::vector<SeqNum> seqs = append_many(tag, 12, 40 * kKiB);
  EXPECT_EQ(engine(1).call(Read{.tag = tag}).seqs(), seqs);
  EXPECT_EQ(engine(1).call(Read{}).seqs(), seqs);
}

TEST_F(Reading, AScanReadsOnePageAheadAndLetsGoOfOneThatIsNotAskedFor) {
  const std::vector<SeqNum> seqs = append_many(tag, 16, 40 * kKiB);
  Host& host = engine(1).host();
  Read read{.upto = seqs.back(), .limit = 4};
  read = next_page(read, engine(1).call(read));
  read = next_page(read, engine(1).call(read));
  cluster.run_for(10ms);
  const size_t filter = cluster.drop({.types = {wire::Fetch::kType}});
  EXPECT_EQ(engine(1).call(read).seqs(), std::vector(seqs.begin() + 8, seqs.begin() + 12));
  network().remove_filter(filter);
  cluster.run_for(1s);
  EXPECT_EQ(host.metric("engine_request_bytes"), 0);
}

TEST_F(Reading, ARecordIsFoundByItsRequestId) {
  const SeqNum seq = append(tag, "charge");
  append(tag, "ship");
  EXPECT_THAT(engine(1).call(Read{.tag = tag, .id = "charge"}).seqs(), ElementsAre(seq));
  EXPECT_THAT(engine(1).call(Read{.tag = tag, .id = "refund"}).seqs(), IsEmpty());
  EXPECT_THAT(engine(1).call(Read{.tag = other_tag, .id = "charge"}).seqs(), IsEmpty());
}

TEST_F(Reading, APositionBeyondTheTailIsAnError) {
  const SeqNum tail = append(tag, "only");
  for (const Read& read : {Read{.tag = tag, .after = tail + 1}, Read{.upto = tail + 1}}) {
    const Answer answer = engine(1).call(read);
    EXPECT_EQ(answer.error, ErrorCode::kBeyondTail);
    EXPECT_EQ(answer.seq, tail);
  }
}

TEST_F(Reading, WaitersWakeOnlyForTheirTagAndShareOneFetch) {
  Host& host = engine(1).host();
  std::vector<Pending> waiters(1000);
  for (Pending& waiter : waiters) waiter = engine(1).start(Read{.tag = tag, .wait = 5s});
  const Pending bystander = engine(1).start(Read{.tag = other_tag, .wait = 1s});
  cluster.run_for(50ms);
  const double fetches = host.metric("engine_fetches_total");
  append(cluster.tag_on(0, "neighbour"), "first");
  const SeqNum seq = append(tag, "awaited");
  for (const Pending& waiter : waiters) EXPECT_THAT(engine(1).await(waiter).seqs(), ElementsAre(seq));
  EXPECT_EQ(host.metric("engine_fetches_total"), fetches + 1);
  EXPECT_THAT(engine(1).await(bystander).seqs(), IsEmpty());
  EXPECT_EQ(bystander->next, seq);
}

TEST_F(Reading, AWaiterWakesThoughTheHintIsLost) {
  const Pending waiter = engine(1).start(Read{.tag = tag, .wait = 5s});
  cluster.run_for(5ms);
  cluster.drop({.types = {wire::HintsDown::kType}, .to = {&engine(1).host()}});
  const SeqNum seq = append(tag, "awaited");
  EXPECT_THAT(engine(1).await(waiter).seqs(), ElementsAre(seq));
}

TEST_F(Reading, FollowingTheLogAsksOnlyTheShardThatHasTheRecord) {
  const SeqNum tail = append(other_tag, "old");
  const Pending follower = engine(1).start(Read{.after = tail, .wait = 5s});
  cluster.run_for(5ms);
  const SeqNum seq = append(tag, "new");
  EXPECT_THAT(engine(1).await(follower).seqs(), ElementsAre(seq));
  EXPECT_EQ(engine(1).host().metric("engine_fetches_total"), 1);
}

TEST_F(Reading, ASilentReplicaIsHedgedAndThenAvoided) {
  const Node& primary = cluster.primary(0);
  cluster.drop({.types = {wire::FetchReply::kType}, .from = primary.loops});
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(engine(1).latest(cluster.tag_on(0, text("t", i, "-"))).ok());
  EXPECT_EQ(engine(1).host().metric("engine_hedges_total"), 1);
}

// A client that speaks the protocol by hand, and may say anything.
class Requests : public Story {
 protected:
  Requests() {
    client.on_receive = [this](Address /*from*/, const Message& message) {
      if (const auto error = message.as<wire::Error>()) errors.push_back(error->code);
    };
  }
  template <class T>
  void send(const T& request) {
    client.send(engine(0).host().address(), request);
  }
  static std::string record(Bytes record_tag, Bytes id, size_t data_bytes = 0) {
    Buffer out;
    append_record(out, record_tag, id, {}, std::string(data_bytes, 'd'));
    return std::string(out.view());
  }

  Host& client = cluster.world().add_host("raw", make_address(Role::kClient, 1));
  std::vector<ErrorCode> errors;
};

TEST_F(Requests, BadOnesAreRefusedAndChangeNothing) {
  const std::string good = record("a", "1");
  for (const std::string& records : {std::string(), good.substr(0, 8), record("", "1"), record("a", ""),
                                     record("\xff", "1"), good + good, good + record("b", "2")}) {
    send(wire::Append{.records = records});
  }
  send(wire::Read{.upto = SeqNum(1), .wait_ms = 1});
  send(wire::Read{.id = Bytes("no tag")});
  send(wire::Admin{.command = "\xff"});
  send(Message{wire::Append::kType, "short"});
  send(wire::Update{});
  cluster.run_for(10ms);
  EXPECT_EQ(errors, std::vector(12, ErrorCode::kInvalid));

  errors.clear();
  send(wire::Append{.records = record("a", "1", kMaxDataBytes + 1)});
  send(wire::Append{.records = record("a", "1", kMaxDataBytes) + record("a", "2", kMaxDataBytes)});
  cluster.run_for(100ms);
  EXPECT_EQ(errors, std::vector(2, ErrorCode::kTooLarge));
  EXPECT_EQ(engine(0).tail(), SeqNum(0));
}

TEST_F(Requests, AFloodHurtsOnlyItsSenderAndEndsWithItsConnection) {
  for (int i = 0; i < 20'000; ++i) send(wire::Read{.limit = 1, .wait_ms = 60'000, .tag = Bytes("flood")});
  cluster.run_for(50ms);
  EXPECT_GT(errors.size(), 10'000);
  EXPECT_THAT(errors, testing::Each(ErrorCode::kOverloaded));
  EXPECT_TRUE(engine(0).append(tag, "unharmed").ok());

  client.crash();
  cluster.run_for(50ms);
  EXPECT_EQ(engine(0).host().metric("engine_request_bytes"), 0);
  EXPECT_EQ(engine(0).host().metric("engine_reads_in_flight"), 0);
}

TEST_F(Requests, AnswersThatAwaitABarrierCountAgainstTheMemory) {
  append_many(tag, 3, 30 * kKiB);
  const size_t filter = cluster.drop({.types = {wire::BarrierRequest::kType}});
  std::vector<Pending> reads(200);
  for (Pending& read : reads) read = engine(0).start(Read{.tag = tag});
  cluster.run_for(100ms);
  const double held_bytes = engine(0).host().metric("engine_request_bytes");
  EXPECT_GT(held_bytes, kMiB);
  EXPECT_LE(held_bytes, cluster.options().engine_memory_bytes / 4);
  network().remove_filter(filter);
  for (const Pending& read : reads) EXPECT_EQ(engine(0).await(read).records.size(), 3);
}

TEST_F(Requests, WhileStorageIsSlowAFloodWaitsAndOthersGoAhead) {
  Host& host = engine(0).host();
  engine(0).latest(tag);
  for (Host* loop : cluster.hosts(Role::kStorage)) loop->options.cost_by_type[wire::Fetch::kType] = 500us;
  for (int i = 0; i < 300 && host.metric("engine_backlog") < 1000; ++i) {
    for (int j = 0; j < 20; ++j) send(wire::Read{.limit = 1, .tag = Bytes(text(i, "/", j))});
    cluster.run_for(1ms);
  }
  ASSERT_GE(host.metric("engine_backlog"), 1000);
  EXPECT_TRUE(engine(0).latest(other_tag).ok());
  EXPECT_GT(host.metric("engine_backlog"), 0);

  client.crash();
  cluster.run_for(50ms);
  EXPECT_EQ(host.metric("engine_backlog"), 0);
  EXPECT_EQ(host.metric("engine_request_bytes"), 0);
}

TEST_F(Requests, AClientThatNeverReadsIsSentABoundedAmount) {
  append_many(tag, 8, 256 * kKiB);
  for (int i = 0; i < 200; ++i) send(wire::Read{.limit = 100, .tag = Bytes(tag)});
  cluster.run_for(30us);
  client.pause();
  cluster.run_for(2s);
  EXPECT_LT(engine(0).host().env().backlog_bytes(client.address()), 32 * kMiB);
  EXPECT_EQ(engine(0).read(tag).records.size(), 8);
}

using Riders = Story;

TEST_F(Riders, ASlowShardGetsNoFetchForEachWaiterOfATag) {
  std::vector<Pending> waiters(500);
  for (Pending& waiter : waiters) waiter = engine(1).start(Read{.tag = tag, .wait = 4s});
  cluster.run_for(1s);
  const double before = engine(1).host().metric("engine_fetches_total");
  const size_t filter = cluster.drop({.types = {wire::FetchReply::kType}});
  const SeqNum seq = engine(0).append(tag, "wakes them").seq;
  cluster.run_for(200ms);
  network().remove_filter(filter);
  for (const Pending& waiter : waiters) EXPECT_THAT(engine(1).await(waiter).seqs(), ElementsAre(seq));
  EXPECT_LT(engine(1).host().metric("engine_fetches_total") - before, 20);
}

}  // namespace
}  // namespace metalog::sim
