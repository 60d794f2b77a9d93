// An erased tag's data leaves every disk and cache, and nothing brings it back.
#include "common/wire/feed.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr const char* kSecret = "a person's address";

class Erasing : public Story {
 protected:
  explicit Erasing(const ClusterOptions& options = {.id_grace_records = 10}) : Story(options) {}

  // Returns its number. It has a link on the other shard.
  SeqNum append_secret(const std::string& id = "secret", wire::HoldChange hold = {}) {
    return append(tag, id, {.data = kSecret, .also = {other_tag}, .hold = hold});
  }
  wire::EraseCommand command() { return {tag, engine(0).tail()}; }
  bool is_purged(const wire::EraseCommand& call) { return engine(0).erase(call); }
  void erase() { is_purged(command()); }
  void erase_and_wait() { engine(0).erase_and_wait(command()); }
  std::string leak() { return cluster.find_on_disks(kSecret); }

  // Has all that is there deleted from every log.
  void lap() {
    append_many(cluster.tag_on(0, "filler"), 60, 4000);
    trim(cluster.state().tail() + 1);
    cluster.run_for(17s);
  }

  static std::vector<std::string> ids_of(const Answer& page) {
    std::vector<std::string> ids;
    ids.reserve(page.records.size());
    for (const ReadRecord& record : page.records) ids.push_back(record.id);
    return ids;
  }

  void expect_erased_on_every_replica() {
    for (const Node* node : cluster.nodes(Role::kStorage)) {
      EXPECT_EQ(read_from(*node, tag).error, ErrorCode::kTrimmed) << node->member.name;
      EXPECT_THAT(ids_of(read_from(*node, other_tag)), testing::Contains(kErasedId)) << node->member.name;
    }
  }
};

TEST_F(Erasing, TheTagReadsAsTrimmedAndItsNumbersStayAsTombstones) {
  const SeqNum first = append_secret();
  append(other_tag, "bystander", {.data = "kept data", .also = {tag}});
  const SeqNum last = append(tag, "last", {.data = kSecret});
  erase_and_wait();
  EXPECT_EQ(leak(), "");
  EXPECT_NE(cluster.find_on_disks("kept data"), "");

  for (int boots = 0; boots < 2; ++boots, cluster.power_cycle_all(), cluster.settle()) {
    const Answer read = engine(1).read(tag);
    EXPECT_TRUE(read.error == ErrorCode::kTrimmed && read.seq == first + 1) << read;
    EXPECT_EQ(engine(1).latest(tag).error, ErrorCode::kTrimmed);
    EXPECT_EQ(engine(1).call(Read{.tag = tag, .limit = 1, .id = "secret"}).error, ErrorCode::kTrimmed);
    EXPECT_THAT(ids_of(engine(1).read(other_tag)), ElementsAre(kErasedId, "bystander"));
    EXPECT_THAT(ids_of(engine(1).read("", first - 1)), ElementsAre(kErasedId, "bystander", kErasedId));
    EXPECT_EQ(engine(1).append(tag, "anew", {.if_last = SeqNum()}).seq, last);
  }
  const SeqNum later = append(tag, "later", {.if_last = last});
  EXPECT_THAT(engine(1).read(tag, last).seqs(), ElementsAre(later));
}

TEST_F(Erasing, AReaderThatGoesOnFromTrimmedSkipsNoRecordOfAnotherHomeTag) {
  std::vector<SeqNum> live{append(other_tag, "first", {.also = {tag}})};
  for (int round = 0; round < 3; ++round) {
    append(tag, text("own", round), {.hold = wire::HoldChange::kHold});
    append_many(tag, round);
    live.push_back(append(other_tag, text(round), {.also = {tag}}));
  }
  append(tag, "last");
  erase();
  for (int laps = 0; laps < 2; ++laps, erase_and_wait(), lap()) {
    for (const uint32_t limit : {1, 2, 100}) {
      std::vector<SeqNum> seen;
      Read read{.tag = tag, .limit = limit};
      for (Answer page; page = engine(1).call(read), page.more || page.error == ErrorCode::kTrimmed;) {
        std::ranges::copy(page.seqs(), std::back_inserter(seen));
        read.after = page.more ? page.next : page.seq - 1;
      }
      EXPECT_EQ(seen, live) << limit;
    }
  }
}

TEST_F(Erasing, ARetryMakesNoRecordBeforeOrAfterThePurge) {
  append_secret();
  const Append retry = append_of(tag, "secret", {.data = kSecret, .also = {other_tag}});
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.min_latency = host->disk().options.max_latency = 20ms;
  erase();
  for (int round = 0; round < 2; ++round, erase_and_wait()) {
    const Answer answer = engine(1).call(retry);
    EXPECT_TRUE(answer.error == ErrorCode::kTrimmed && !answer.retryable()) << answer;
    EXPECT_THAT(answer.text, testing::HasSubstr("erased"));
  }
  EXPECT_EQ(engine(0).tail(), SeqNum(1));
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, ALateAttemptOfTheCallTakesNoLaterRecord) {
  append_secret();
  const wire::EraseCommand call = command();
  is_purged(call);
  const SeqNum later = append(tag, "later");
  engine(1).erase_and_wait(call);
  EXPECT_THAT(engine(1).read(tag, later - 1).seqs(), ElementsAre(later));
  EXPECT_EQ(engine(0).call(wire::EraseCommand{tag, later + 1}).error, ErrorCode::kBeyondTail);
}

// The call has timed out, and its only attempt comes long afterwards.
TEST_F(Erasing, ALateFirstAttemptErasesUpToItsDateAndNoFurther) {
  append_secret();
  const wire::EraseCommand call = command();
  std::vector<SeqNum> later;
  for (int i = 0; i < 600; ++i) {
    if (i == 300) fail_over(0);
    later.push_back(i % 2 == 0 ? append(tag, text(i)) : append(tag, text(i), {.also = {other_tag}}));
  }
  engine(1).erase_and_wait(call);
  EXPECT_EQ(leak(), "");
  cluster.power_cycle_all();
  cluster.settle();
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    EXPECT_THAT(ids_of(read_from(*node, other_tag)), testing::Contains(kErasedId).Times(1));
    EXPECT_THAT(ids_of(read_from(*node, "")), testing::Contains(kErasedId).Times(1));
  }
  EXPECT_EQ(engine(1).read(tag, call.upto).seqs(), later);
  erase_and_wait();
  EXPECT_THAT(ids_of(engine(1).read(other_tag)), testing::Each(kErasedId));
}

TEST_F(Erasing, ARecordThatIsWrittenAndNotYetOrderedKeepsItsData) {
  append_secret();
  const wire::EraseCommand call = command();
  const size_t slow = network().add_filter([](const Host&, const Host&, const Message& message) {
    const auto replicate = message.as<storage::Replicate>();
    const bool home = replicate && replicate->batch.shard == 0;
    return home || message.type == storage::Pulled::kType ? Treatment::kHold : Treatment::kDeliver;
  });
  const Pending crossing =
      engine(1).start(append_of(tag, "crossing", {.data = "new data", .also = {other_tag}}));
  cluster.run_for(10ms);
  const Pending erasing = engine(0).start(call);
  cluster.run_for(10ms);
  network().remove_filter(slow);
  network().release_held();
  ASSERT_TRUE(engine(0).await(erasing).ok() && engine(1).await(crossing).ok());
  engine(0).erase_and_wait(call);
  EXPECT_THAT(ids_of(engine(0).read(other_tag)), ElementsAre(kErasedId, "crossing"));
  EXPECT_THAT(ids_of(engine(0).read(tag, call.upto)), ElementsAre("crossing"));
}

// Only the link of the later record is left, and its home can't say any more that it must be spared.
TEST_F(Erasing, AnAttemptThatIsOlderThanATrimOfItsTagDoesNothing) {
  append(other_tag, "hold", {.hold = wire::HoldChange::kHold});
  const wire::EraseCommand call = command();
  append(tag, "later", {.data = "new data", .also = {other_tag}});
  trim(cluster.state().tail() + 1);
  EXPECT_EQ(engine(0).call(call).error, ErrorCode::kConflict);
  lap();
  EXPECT_THAT(ids_of(engine(0).read(other_tag)), ElementsAre("hold", "later"));
  EXPECT_EQ(cluster.state().erasures().count(), 0);
}

TEST_F(Erasing, ARefusalIsInDoubtOnlyIfAnotherCopyIsOnItsWay) {
  append(other_tag, "hold", {.hold = wire::HoldChange::kHold});
  const wire::EraseCommand call = command();
  append(tag, "later", {.also = {other_tag}});
  trim(cluster.state().tail() + 1);
  const Answer alone = engine(0).call(call);
  EXPECT_TRUE(alone.error == ErrorCode::kConflict && !alone.maybe_applied) << alone;
  const size_t slow = cluster.hold({.types = {wire::AdminRequest::kType}});
  const Pending pending = engine(0).start(call);
  cluster.run_for(50ms);
  network().remove_filter(slow);
  const Answer overtaking = engine(0).await(pending);
  EXPECT_TRUE(overtaking.error == ErrorCode::kConflict && overtaking.maybe_applied) << overtaking;
}

// The erasure of a key begins with such a call, to try its token.
TEST_F(Erasing, ACallThatNamesNoRecordIsNeverTooOld) {
  append(tag, "kept", {.hold = wire::HoldChange::kHold});
  for (const bool forgets : {false, true}) {
    trim(cluster.state().tail() + 1, forgets);
    EXPECT_TRUE(engine(0).call(wire::EraseCommand{tag, SeqNum()}).ok());
  }
  lap();
  EXPECT_THAT(ids_of(engine(0).read(tag)), testing::Contains("kept"));
}

TEST_F(Erasing, ALinkThatComesAfterThePurgeIsNotWritten) {
  const size_t slow = cluster.hold({.types = {storage::AddLink::kType}});
  if (&cluster.primary(0) == &cluster.primary(1)) fail_over(1);
  append(tag, "first");
  engine(1).call(append_of(tag, "given up", {.data = kSecret, .also = {other_tag}}), 20ms);
  erase_and_wait();
  network().remove_filter(slow);
  network().release_held();
  cluster.run_for(1s);
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, AThousandAtOnceShareTheirEntriesAndEndNoEpoch) {
  constexpr int kTags = 1000;
  append_secret();
  cluster.settle();
  const State before = cluster.state();
  std::vector<Pending> calls;
  calls.reserve(kTags);
  for (int i = 0; i < kTags; ++i)
    calls.push_back(engine(0).start(wire::EraseCommand{text("customer/", i), before.tail()}));
  for (const Pending& call : calls) ASSERT_TRUE(engine(0).await(call).ok()) << engine(0).await(call);
  EXPECT_EQ(cluster.state().erasures().count(), kTags);
  EXPECT_LT(cluster.state().index() - before.index(), kTags / 10);
  for (ShardId shard = 0; shard < before.shard_count(); ++shard)
    EXPECT_EQ(cluster.state().shard(shard).epoch, before.shard(shard).epoch);
  erase_and_wait();
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, AnAppendThatCrossesItKeepsItsDataUnderAllItsTags) {
  append_secret();
  const size_t slow = cluster.hold({.types = {storage::LinkAdded::kType}});
  const Pending crossing =
      engine(1).start(append_of(tag, "crossing", {.data = "new data", .also = {other_tag}}));
  cluster.run_for(5ms);
  erase();
  network().remove_filter(slow);
  network().release_held();
  ASSERT_TRUE(engine(1).await(crossing).ok());
  cluster.run_for(2s);
  EXPECT_THAT(ids_of(engine(0).read(other_tag)), ElementsAre(kErasedId, "crossing"));
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, GivenUpLinksAndDeadBatchesGoToo) {
  append(tag, "first");
  const size_t unanswered = cluster.drop({.types = {storage::LinkAdded::kType}});
  const size_t unordered = cluster.drop({.types = kEntries, .from = cluster.primary(0).loops});
  engine(1).call(append_of(tag, "given up", {.data = kSecret, .also = {other_tag}}), 20ms);
  engine(1).call(append_of(tag, "dead", {.data = kSecret}), 20ms);
  ASSERT_NE(leak(), "");
  erase();
  network().remove_filter(unanswered);
  network().remove_filter(unordered);
  erase_and_wait();
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, TrimmedRecordsLeaveRecycledFiles) {
  for (int i = 0; i < 100; ++i) append(tag, text(i), {.data = kSecret + std::string(3000, 'd')});
  trim(cluster.state().tail() + 1);
  append_many(other_tag, 12);
  cluster.run_for(1s);
  ASSERT_NE(leak(), "");
  erase_and_wait();
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, HeldCopiesGoUnderEveryTagAndTheIdsStayInUse) {
  const SeqNum kept = append(other_tag, "kept", {.hold = wire::HoldChange::kHold});
  const SeqNum erased = append_secret("secret", wire::HoldChange::kHold);
  lap();
  erase_and_wait();
  EXPECT_EQ(leak(), "");
  lap();
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    cluster.settle();
    cluster.run_for(1s);
  }
  expect_erased_on_every_replica();
  EXPECT_THAT(engine(1).read(other_tag).seqs(), ElementsAre(kept, erased));
  EXPECT_EQ(engine(1).append(tag, "secret", {.data = kSecret, .also = {other_tag}}).error,
            ErrorCode::kTrimmed);
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, RewritesOnlyTheHeldFilesThatHaveACopy) {
  const Node& node = *cluster.followers(0)[0];
  const auto written_by = [&](const std::string& erased) {
    const double before = node.host().metric("storage_held_written_bytes_total");
    engine(0).erase_and_wait({erased, engine(0).tail()});
    return node.host().metric("storage_held_written_bytes_total") - before;
  };
  append(other_tag, "kept", {.hold = wire::HoldChange::kHold});
  append("unheld", "only");
  lap();
  EXPECT_EQ(written_by("unheld"), 0);
  append_secret();  // The file has it under a further tag, and past what the last purge has read.
  lap();
  EXPECT_GT(written_by(tag), 0);
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, TakesWhatAnEarlierBootHasLeftPastAHeldFilesEnd) {
  append(other_tag, "kept", {.hold = wire::HoldChange::kHold});
  append_secret();
  append(other_tag, "released", {.hold = wire::HoldChange::kHold});
  ASSERT_TRUE(engine(0).insist(Release{.tag = other_tag, .before = engine(0).tail()}).ok());
  lap();
  const Node& node = *cluster.followers(0)[0];
  const std::vector<std::string> names = *node.disk().list();
  const auto name = std::ranges::find_if(names, [](Bytes each) { return each.starts_with("held-"); });
  ASSERT_NE(name, names.end());
  const std::shared_ptr<File> file = *node.disk().open(*name, {});
  ASSERT_TRUE(file->write(*file->size(), kSecret) && file->sync());
  erase_and_wait();
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, TheWaitLastsUntilANodeThatWasDownHasPurged) {
  append_secret();
  cluster.settle();
  const Node& away = *cluster.followers(0)[0];
  away.crash();
  const wire::EraseCommand call = command();
  is_purged(call);
  cluster.run_for(5s);
  const auto completion = decode<wire::Completion>(engine(0).insist(call).text);
  EXPECT_FALSE(completion->done);
  EXPECT_THAT(completion->waiting_for, testing::HasSubstr(away.member.name));
  away.boot();
  engine(0).erase_and_wait(call);
  EXPECT_EQ(leak(), "");
  expect_erased_on_every_replica();
}

TEST_F(Erasing, AReplicaHidesTheDataThatItHasYetToPurge) {
  append_secret();
  append_many(cluster.tag_on(0, "filler"), 60, 4000);
  cluster.settle();
  const Node& full = *cluster.followers(0)[0];
  full.disk().options.capacity_bytes = 1;
  erase();
  cluster.run_for(1s);
  ASSERT_NE(leak(), "");
  expect_erased_on_every_replica();
  full.disk().options.capacity_bytes = 1024 * kMiB;
  erase_and_wait();
  EXPECT_EQ(leak(), "");
}

// Its blocks may be of two versions of a segment, so only the redacted form is sure to be whole.
TEST_F(Erasing, AReplicaSendsNoDataThatItHasYetToPurge) {
  const Node& lagging = *cluster.followers(0)[0];
  lagging.crash();
  append_secret();
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.min_latency = host->disk().options.max_latency = 20ms;
  lagging.disk().options = {};
  erase();
  cluster.run_for(5ms);
  size_t batches = 0;
  const size_t watch = network().add_filter([&](const Host&, const Host&, const Message& message) {
    if (const auto pulled = message.as<storage::Pulled>()) batches += pulled->batches.size();
    EXPECT_EQ(message.body.find(kSecret), Bytes::npos);
    return Treatment::kDeliver;
  });
  lagging.boot();
  cluster.run_for(2s);
  network().remove_filter(watch);
  EXPECT_GT(batches, 0);
}

TEST_F(Erasing, AReplicaThatHasNotHeardOfItIsNotBelieved) {
  append_secret();
  cluster.settle();
  const Node& deaf = *cluster.followers(0)[0];
  const size_t no_news = cluster.drop({.types = {wire::Update::kType}, .to = deaf.loops});
  erase();
  cluster.drop({.types = {wire::Fetch::kType}, .to = cluster.primary(0).loops});
  for (int i = 0; i < 5; ++i) {
    EXPECT_EQ(engine(1).read(tag).error, ErrorCode::kTrimmed);
    EXPECT_THAT(ids_of(engine(1).read(other_tag)), ElementsAre(kErasedId));
    EXPECT_THAT(ids_of(engine(1).read("")), ElementsAre(kErasedId));
  }
  EXPECT_FALSE(read_from(deaf, tag).ok());
  network().remove_filter(no_news);
}

TEST_F(Erasing, AnEnginesReadAheadForgetsIt) {
  append_many(cluster.tag_on(0, "filler"), 30);
  const SeqNum erased = append_secret();
  append_many(cluster.tag_on(0, "filler"), 30);
  Read scan{.limit = 10};
  for (int page = 0; page < 3; ++page) scan.after = engine(1).call(scan).next;
  ASSERT_EQ(scan.after + 1, erased);
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(engine(1).latest(tag).ok() && engine(1).latest(other_tag).ok());
  erase();
  EXPECT_EQ(engine(1).latest(tag).error, ErrorCode::kTrimmed);
  EXPECT_THAT(ids_of(engine(1).latest(other_tag)), ElementsAre(kErasedId));
  EXPECT_EQ(ids_of(engine(1).call(scan)).at(0), kErasedId);
}

TEST_F(Erasing, ABatchThatComesAfterThePurgeIsRedacted) {
  const Node& lagging = *cluster.followers(0)[0];
  if (&cluster.primary(1) == &lagging) fail_over(1);
  const size_t slow = cluster.hold({.types = kEntries, .to = lagging.loops});
  append_secret();
  erase_and_wait();
  network().remove_filter(slow);
  network().release_held();
  cluster.settle();
  EXPECT_EQ(leak(), "");
  expect_erased_on_every_replica();
}

TEST_F(Erasing, ADamagedBlockIsRepairedAndThenPurged) {
  append_secret();
  append(tag, "neighbour", {.data = "some other bytes"});
  append_many(cluster.tag_on(0, "filler"), 60, 4000);
  cluster.settle();
  corrupt(*cluster.followers(0)[0], "some other bytes");
  erase_and_wait();
  EXPECT_EQ(leak(), "");
  expect_erased_on_every_replica();
}

// The sweep then finds nothing to change.
TEST_F(Erasing, MemoryForgetsWhatARepairHasRedactedOnDisk) {
  append_secret();
  append_many(cluster.tag_on(0, "filler"), 60, 4000);
  cluster.settle();
  const Node& node = *cluster.followers(0)[0];
  ASSERT_TRUE(read_from(node, tag).ok());
  ASSERT_TRUE(read_from(node, other_tag).ok());
  corrupt(node, kSecret);
  erase_and_wait();
  expect_erased_on_every_replica();
}

TEST_F(Erasing, TheNewestBlocksInMemoryForgetItToo) {
  append_secret();
  append_many(cluster.tag_on(0, "filler"), 3, 4000);
  cluster.settle();
  for (int copies = 0; copies < 2; ++copies) corrupt(*cluster.followers(0)[0], kSecret);
  erase_and_wait();
  expect_erased_on_every_replica();
}

// The record's mark lies in another block than its data.
TEST_F(Erasing, AReplicaThatHasNotHeardOfItTakesNoRepairFromOneThatHas) {
  append(tag, "long", {.data = std::string(6000, 'd') + kSecret + std::string(6000, 'd')});
  append_many(cluster.tag_on(0, "filler"), 60, 4000);
  cluster.settle();
  const Node& deaf = *cluster.followers(0)[0];
  const size_t no_news = cluster.drop({.types = {wire::Update::kType}, .to = deaf.loops});
  erase();
  cluster.run_for(200ms);
  corrupt(deaf, kSecret);
  cluster.run_for(15s);
  EXPECT_EQ(deaf.host().metric("log_bad_blocks"), 1);
  network().remove_filter(no_news);
  erase_and_wait();
  EXPECT_EQ(leak(), "");
}

// It would pass the zeros on in a repair, with a count of erasures that doesn't explain them.
TEST_F(Erasing, AReplicaThatHasNotHeardOfItPullsNothingFromOneThatHas) {
  cluster.settle();
  const Node& deaf = *cluster.followers(0)[0];
  cluster.drop({.types = {storage::Replicate::kType}, .to = deaf.loops});
  const size_t no_entries = cluster.drop({.types = kEntries, .to = deaf.loops});
  append(tag, "secret", {.data = kSecret});
  cluster.run_for(100ms);
  const size_t no_news = cluster.drop({.types = {wire::Update::kType}, .to = deaf.loops});
  erase();
  cluster.run_for(200ms);
  network().remove_filter(no_entries);
  cluster.run_for(3s);
  EXPECT_EQ(deaf.host().metric("storage_pulled_bytes_total"), 0);
  network().remove_filter(no_news);
  erase_and_wait();
  cluster.run_for(3s);
  EXPECT_GT(deaf.host().metric("storage_pulled_bytes_total"), 0);
  EXPECT_EQ(leak(), "");
}

TEST_F(Erasing, APowerCutAtAnyMomentLosesNoOtherRecord) {
  std::vector<SeqNum> others;
  const std::string spared = cluster.tag_on(0, "spared");
  for (Duration delay = 0ms; delay < 60ms; delay += 2ms) {
    append_secret(text(delay / 1ms));
    others.push_back(append(spared, text(delay / 1ms)));
    erase();
    cluster.run_for(delay);
    cluster.power_cycle_all();
    cluster.settle();
  }
  erase_and_wait();
  cluster.power_cycle_all();
  EXPECT_EQ(leak(), "");
  expect_on_every_replica(spared, others);
}

struct ErasingMany : Erasing, testing::WithParamInterface<bool> {
  ErasingMany() : Erasing({.kept_erasures = GetParam() ? 1u : 100u}) {}

  void erase_past_the_list(SeqNum upto) {
    engine(0).erase_and_wait({tag, upto});
    const uint64_t number = cluster.state().erasures().count();
    for (int i = 0; i < 3; ++i) engine(0).erase_and_wait({text("another", i), upto});
    EXPECT_EQ(cluster.state().erasures().compacted() >= number, GetParam());
    cluster.run_for(10ms);
  }
};

// Whether or not the metalog still lists the erasure.
TEST_P(ErasingMany, AnOldCopyOfADiskBringsNothingBack) {
  append_secret();
  const SeqNum kept = append(cluster.tag_on(0, "spared"), "kept");
  cluster.settle();
  const Node& node = *cluster.followers(0)[0];
  const Folder old = node.disk().backup();
  erase_and_wait();
  for (int i = 0; i < 3; ++i) engine(0).erase_and_wait({cluster.tag_on(0, text("another", i)), kept});
  ASSERT_EQ(cluster.state().erasures().compacted() > 0, GetParam());

  node.crash();
  node.disk().restore(old);
  node.boot();
  cluster.settle();
  expect_erased_on_every_replica();
  expect_on_every_replica(cluster.tag_on(0, "spared"), {kept});
  EXPECT_EQ(engine(1).append(tag, "secret").error, ErrorCode::kTrimmed);
  cluster.run_for(1s);
  EXPECT_EQ(leak(), "");
}

// A link may wait in a paused relay, which no purge waits for.
TEST_P(ErasingMany, ALateCopyOfALinkBringsNothingBack) {
  if (&cluster.primary(0) == &cluster.primary(1)) fail_over(1);
  const size_t twice = cluster.filter({.types = {storage::AddLink::kType}}, Treatment::kEcho);
  const SeqNum seq = append_secret();
  network().remove_filter(twice);
  ASSERT_GT(network().held(), 0);
  cluster.run_for(10ms);
  erase_and_wait();
  for (int i = 0; i < 3; ++i) engine(0).erase_and_wait({text("another", i), seq});
  ASSERT_EQ(cluster.state().erasures().compacted() > 0, GetParam());

  network().release_held();
  cluster.run_for(1s);
  EXPECT_EQ(leak(), "");
  expect_erased_on_every_replica();
  append(tag, "later", {.also = {other_tag}});
}

// An answer may wait in a paused relay too, or at its engine for a barrier.
TEST_P(ErasingMany, ALateAnswerBringsNothingBack) {
  const SeqNum seq = append(tag, "secret", {.data = kSecret});
  cluster.settle();
  const size_t filter = cluster.hold(
      {.types = {wire::FetchReply::kType, wire::ShardAppendReply::kType}, .to = {&engine(1).host()}});
  const Pending repeat = engine(1).start(append_of(tag, "secret", {.data = kSecret}));
  const Pending read = engine(1).start(Read{.tag = tag});
  const Pending scan = engine(1).start(Read{});
  cluster.run_for(10ms);
  erase_and_wait();
  for (int i = 0; i < 3; ++i) engine(0).erase_and_wait({text("another", i), seq});
  ASSERT_EQ(cluster.state().erasures().compacted() > 0, GetParam());
  cluster.run_for(10ms);

  network().remove_filter(filter);
  network().release_held();
  EXPECT_EQ(engine(1).await(repeat).error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(1).await(read).error, ErrorCode::kTrimmed);
  EXPECT_THAT(ids_of(engine(1).await(scan)), ElementsAre(kErasedId));
}

// A follower purges what it has, though it can't reach its peers.
TEST_P(ErasingMany, ALateBatchBringsNothingBack) {
  for (const uint8_t type : kEntries) {
    SCOPED_TRACE(int{type});
    Host& lagging = cluster.followers(0)[0]->host();
    const size_t late = cluster.hold({.types = {type}, .to = {&lagging}});
    const size_t others = cluster.drop({.types = {kEntries[type == kEntries[0] ? 1 : 0]}, .to = {&lagging}});
    const SeqNum seq = append(tag, text("secret", int{type}), {.data = kSecret});
    cluster.run_for(200ms);
    ASSERT_GT(network().held(), 0);
    const size_t lost = cluster.drop({.types = kEntries, .to = {&lagging}});
    for (const size_t filter : {late, others}) network().remove_filter(filter);
    erase_past_the_list(seq);

    network().release_held();
    cluster.run_for(10ms);
    network().remove_filter(lost);
    cluster.run_for(1s);
    EXPECT_EQ(leak(), "");
    EXPECT_EQ(read_from(cluster.node_at(lagging.address()), tag).error, ErrorCode::kTrimmed);
  }
}

TEST_P(ErasingMany, ALatePageOfAHeldFileBringsNothingBack) {
  const SeqNum seq = append(tag, "secret", {.data = kSecret, .hold = wire::HoldChange::kHold});
  lap();
  Node& node = *cluster.followers(0)[0];
  const Match pages{.types = {storage::PulledHeld::kType}, .to = node.loops};
  const size_t late = cluster.hold(pages);
  node.wipe();
  node.boot();
  cluster.run_for(1s);
  ASSERT_GT(network().held(), 0);
  network().remove_filter(late);
  const size_t lost = cluster.drop(pages);
  erase_past_the_list(seq);

  network().release_held();
  cluster.run_for(10ms);
  network().remove_filter(lost);
  cluster.run_for(3s);
  EXPECT_EQ(leak(), "");
  EXPECT_EQ(read_from(node, tag).error, ErrorCode::kTrimmed);
}

TEST_P(ErasingMany, TheListShrinksAfterAJobWithoutAFurtherErasure) {
  const SeqNum date = append(tag, "first");
  std::vector<Pending> calls;
  calls.reserve(150);
  for (int i = 0; i < 150; ++i) calls.push_back(engine(0).start(wire::EraseCommand{text(i), date}));
  for (const Pending& call : calls) ASSERT_TRUE(engine(0).await(call).ok());
  cluster.run_for(11s);
  EXPECT_EQ(cluster.state().erasures().weight(), GetParam() ? 1 : 100);
}

struct ErasingForLong : Erasing {
  ErasingForLong() : Erasing({.kept_erasures = 1, .erasures_linger = SequencerOptions().erasures_linger}) {}
};

TEST_F(ErasingForLong, AWaitEndsThoughOtherErasuresKeepComing) {
  const wire::EraseCommand call{tag, append(tag, "first")};
  bool purged = false;
  for (int step = 0; step < 2000 && !purged; ++step) {
    engine(1).start(wire::EraseCommand{text("another", step), call.upto});
    cluster.run_for(10ms);
    purged = step % 20 == 0 && engine(0).erase(call);
  }
  EXPECT_TRUE(purged);
  cluster.run_for(11s);
  EXPECT_EQ(cluster.state().erasures().weight(), 1);
}

TEST_P(ErasingMany, ARepeatTakesNoLaterRecord) {
  append_secret();
  const wire::EraseCommand call = command();
  engine(0).erase_and_wait(call);
  const SeqNum later = append(tag, "later", {.also = {other_tag}});
  for (int i = 0; i < 3; ++i) engine(0).erase_and_wait({text("another", i), later});
  engine(0).erase_and_wait(call);
  EXPECT_THAT(engine(1).read(tag, call.upto).seqs(), ElementsAre(later));
  EXPECT_THAT(ids_of(engine(1).read(other_tag)), ElementsAre(kErasedId, "later"));
}

TEST_P(ErasingMany, ALoopThatHasLostItsCountKeepsItsRecordsUntilItsPeersAreSound) {
  const SeqNum kept = append(other_tag, "kept", {.data = "kept data"});
  for (int i = 0; i < 4; ++i) engine(0).erase_and_wait({text("erased", i), kept});
  const Node& forgetful = cluster.storage(0);
  const auto lose = [&](const char* name) {
    forgetful.crash();
    forgetful.disk().flip_bit(name, 0);
    forgetful.boot();
    cluster.run_for(2s);
  };
  cluster.storage(1).crash();
  lose("purged-a");
  EXPECT_EQ(forgetful.host().health().problem, "");

  cluster.storage(2).crash();
  lose("purged-b");
  EXPECT_NE(forgetful.disk().folder().file_with("kept data"), "");
  EXPECT_EQ(forgetful.host().health().problem.find("missed erasures") != std::string::npos, GetParam());
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  expect_on_every_replica(other_tag, {kept});
}

INSTANTIATE_TEST_SUITE_P(Forgotten, ErasingMany, testing::Bool());

// The parameter is each storage node's loops. With nine, the cluster is large.
struct ErasingBehindARelay : Erasing, testing::WithParamInterface<uint8_t> {
  ErasingBehindARelay() : Erasing({.loops = GetParam(), .relays = 1}) {}
};

TEST_P(ErasingBehindARelay, ReachesAPrimaryThatIsCutOffFromTheLeader) {
  append_secret();
  const Node& primary = cluster.primary(0);
  network().partition(primary.loops, cluster.leader()->loops);
  cluster.run_for(3s);
  erase_and_wait();
  EXPECT_EQ(leak(), "");
  EXPECT_EQ(&cluster.primary(0), &primary);
  network().heal();
}

INSTANTIATE_TEST_SUITE_P(Loops, ErasingBehindARelay, testing::Values(1, 9));

}  // namespace
}  // namespace metalog::sim
