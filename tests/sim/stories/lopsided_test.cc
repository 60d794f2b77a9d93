// Input at the limits, across a power cut.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class Lopsided : public Story {
 protected:
  Lopsided() : Story({.shards = 8}) {}

  void start(const Append& append) {
    appends_.emplace_back(append, engine(appends_.size() % 2).start(append));
  }

  // A shard may refuse some as too much at once, but must invite a retry, and take most.
  std::vector<SeqNum> finish_all() {
    std::vector<SeqNum> seqs;
    size_t refused = 0;
    for (const auto& [append, pending] : appends_) {
      Answer answer = engine(0).await(pending);
      if (answer.error == ErrorCode::kOverloaded && answer.retry) {
        ++refused;
        answer = engine(0).insist(append);
      }
      EXPECT_TRUE(answer.ok()) << answer;
      seqs.push_back(answer.seq);
    }
    EXPECT_LT(refused, appends_.size() / 2);
    std::ranges::sort(seqs);
    return seqs;
  }

 private:
  std::vector<std::pair<Append, Pending>> appends_;
};

TEST_F(Lopsided, ThirtyTwoOfTheLongestTagsOnTheLargestRecord) {
  std::vector<std::string> also;
  while (also.size() < kMaxAlsoTags)
    also.push_back(text(100 + also.size(), std::string(kMaxTagBytes - 3, 't')));
  const SeqNum seq = append(tag, std::string(kMaxIdBytes, 'i'), {std::string(kMaxDataBytes, 'd'), also});
  cluster.power_cycle_all();
  for (const std::string& each : also) EXPECT_THAT(engine(1).read(each).seqs(), ElementsAre(seq));
}

TEST_F(Lopsided, TheLargestBatchWithTheMostTags) {
  Append batch{tag};
  for (size_t i = 0; i < kMaxAppendRecords; ++i) {
    NewRecord& record = batch.records.emplace_back(NewRecord{text(i)});
    while (record.also.size() < kMaxAlsoTags) record.also.push_back(text("also/", record.also.size()));
  }
  EXPECT_EQ(engine(0).insist(batch).seq, SeqNum(1));
  for (const std::string& also : batch.records[0].also) {
    EXPECT_EQ(engine(1).read(also).records.size(), kMaxAppendRecords) << also;
  }
}

TEST_F(Lopsided, LargeRecordsAmongSmallOnesSpanPages) {
  for (size_t i = 0; i < 60; ++i) {
    const size_t size_bytes = i % 6 == 0 ? kMaxDataBytes : i;
    start(append_of(tag, text(i), {.data = std::string(size_bytes, 'd')}));
    cluster.run_for(300us);
  }
  const std::vector<SeqNum> seqs = finish_all();
  cluster.power_cycle_all();
  EXPECT_TRUE(engine(0).call(Read{.tag = tag}).more);
  EXPECT_EQ(engine(0).read("").seqs(), seqs);
  expect_on_every_replica(tag, seqs);
}

TEST_F(Lopsided, AScanOfOneBusyShardAmongQuietOnesLetsGoOfPagesThatItGuessedWrong) {
  std::vector<SeqNum> seqs;
  seqs.reserve(8);
  for (ShardId id = 0; id < 8; ++id) seqs.push_back(append(cluster.tag_on(id), "first"));
  for (size_t i = 0; i < 400; ++i) seqs.push_back(append_many(tag, 1, (i % 7) * 32 * kKiB).front());
  for (ShardId id = 0; id < 8; ++id) seqs.push_back(append(cluster.tag_on(id), "last"));
  EXPECT_EQ(engine(1).read("").seqs(), seqs);
  EXPECT_EQ(engine(1).host().metric("engine_request_bytes"), 0);
}

TEST_F(Lopsided, ManyReadsOfAHugeRecordAreAnsweredAFewAtATime) {
  const SeqNum seq = append(tag, "huge", {std::string(kMaxDataBytes, 'd')});
  size_t sent = 0;
  const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
    sent += message.type == wire::FetchReply::kType && message.body.size() > kMaxDataBytes ? 1 : 0;
    return Treatment::kDeliver;
  });
  std::vector<Pending> reads;
  for (size_t i = 0; i < 50; ++i) {
    reads.push_back(engine(1).start(Read{.tag = tag, .limit = 1, .backward = true}));
    reads.push_back(engine(1).start(Read{.tag = tag, .id = "huge"}));
  }
  cluster.run_until("an answer", [&] { return sent > 0; });
  EXPECT_LE(sent, 4);
  for (const Pending& read : reads) EXPECT_THAT(engine(1).await(read).seqs(), ElementsAre(seq));
  EXPECT_EQ(sent, reads.size());
  network().remove_filter(filter);
  EXPECT_EQ(engine(1).append(tag, "late", {.if_last = SeqNum()}).seq, seq);
}

TEST_F(Lopsided, EveryRecordCarriesOneMoreTagWhileItsShardFailsOver) {
  for (size_t i = 0; i < 3000; ++i) {
    if (i == 1000) cluster.primary(0).restart();
    start(append_of(text("shipment/", i % 500), text(i), {.also = {tag}}));
    if (i % 20 == 0) engine(1).start(Read{.tag = tag, .limit = 1, .backward = true});
    cluster.run_for(50us);
  }
  const std::vector<SeqNum> seqs = finish_all();
  cluster.power_cycle_all();
  expect_on_every_replica(tag, seqs);
}

TEST_F(Lopsided, TheLargestAtomicBatchIsNumberedInARow) {
  Append batch{.tag = tag};
  while (batch.records.size() < kMaxAppendRecords) {
    batch.records.push_back({text(batch.records.size()), std::string(2000, 'd'), {other_tag}});
  }
  const Pending pending = engine(0).start(batch);
  append_many(tag, 20);
  const SeqNum first = engine(0).await(pending).seq;
  cluster.power_cycle_all();
  EXPECT_EQ(engine(1).call(batch).seq, first);
  const std::vector<SeqNum> seqs = engine(1).read(other_tag).seqs();
  ASSERT_EQ(seqs.size(), kMaxAppendRecords);
  EXPECT_EQ(seqs.back(), first + (kMaxAppendRecords - 1));
}

}  // namespace
}  // namespace metalog::sim
