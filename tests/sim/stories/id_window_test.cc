// A request ID stays taken for a window after its record has gone, however it went.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class TheWindow : public Story {
 protected:
  explicit TheWindow(const LogOptions& log = ClusterOptions().log, Duration window = kUsualWindow)
      : Story({.shards = 1, .id_window = window, .log = log, .network_repeats = false}) {}

  void trim_all(bool forget = false) { trim(append_many("filler", 1).back() + 1, forget); }
  void release(std::optional<SeqNum> before = {}) {
    EXPECT_TRUE(engine(0).insist(Release{tag, before, engine(0).tail()}).ok());
  }
  // Each trim is followed by a pass.
  void keep_trimming_until(Time end) {
    while (cluster.world().now() < end) {
      trim_all();
      cluster.run_for(std::min<Duration>(16s, end - cluster.world().now()));
    }
  }
  void keep_trimming_for(Duration time) { keep_trimming_until(cluster.world().now() + time); }

  Append dated(const std::string& id) {
    Append call = append_of(tag, id);
    call.since = cluster.state().trims().before;
    return call;
  }
  void expect_taken(const std::string& id) {
    for (const Append& repeat : {dated(id), append_of(tag, id)}) {
      const Answer answer = engine(0).insist(repeat, ErrorCode::kTrimmed);
      EXPECT_TRUE(answer.error == ErrorCode::kTrimmed && !answer.retry) << answer;
    }
  }
  uint64_t held_file_bytes() { return cluster.primary(0).host().metric("storage_held_file_bytes"); }
};

enum class Way { kTrim, kReleasingRecord, kRelease, kGiveUp, kReleaseAfterAForgetting };

// The flag says whether the held file has the record before it goes.
class AGoneRecordsId : public TheWindow, public testing::WithParamInterface<std::tuple<Way, bool>> {
 protected:
  AGoneRecordsId() {
    const auto [way, is_copied] = GetParam();
    append(tag, "charge", {.hold = way == Way::kTrim ? kNone : kHold});
    if (way != Way::kTrim) trim_all(way == Way::kReleaseAfterAForgetting);
    if (is_copied && way != Way::kTrim) keep_trimming_for(kUsualWindow + 40s);
    stray = dated("charge");
    EXPECT_TRUE(engine(0).insist(stray).duplicate);
    gone_after = cluster.world().now();
    if (way == Way::kReleasingRecord) append(tag, "paid", {.hold = kRelease});
    if (way == Way::kTrim || way == Way::kReleasingRecord) trim_all();
    if (way == Way::kRelease || way == Way::kReleaseAfterAForgetting) release();
    if (way == Way::kGiveUp) release(append(tag, "summary"));
  }

  Append stray;
  Time gone_after;
};

TEST_P(AGoneRecordsId, IsTakenThroughRestartsAndRebuildsAndFreeOnceItsTagIsForgotten) {
  expect_taken("charge");
  keep_trimming_for(40s);
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  expect_taken("charge");
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    ASSERT_TRUE(cluster.settle());
  }
  keep_trimming_until(gone_after + kUsualWindow - 100ms);
  expect_taken("charge");
  EXPECT_TRUE(engine(0).call(dated("new")).ok());

  release();
  trim_all(true);
  EXPECT_EQ(engine(0).call(stray).error, ErrorCode::kTrimmed);
  const Answer anew = engine(0).call(dated("charge"));
  EXPECT_TRUE(anew.ok() && !anew.duplicate) << anew;
}

INSTANTIATE_TEST_SUITE_P(Ways, AGoneRecordsId,
                         testing::Values(std::tuple(Way::kTrim, false),
                                         std::tuple(Way::kReleasingRecord, false),
                                         std::tuple(Way::kReleasingRecord, true),
                                         std::tuple(Way::kRelease, false), std::tuple(Way::kRelease, true),
                                         std::tuple(Way::kGiveUp, false), std::tuple(Way::kGiveUp, true),
                                         std::tuple(Way::kReleaseAfterAForgetting, false)));

struct AnIdThatOnlyAFurtherTagKept : TheWindow, testing::WithParamInterface<Way> {};

TEST_P(AnIdThatOnlyAFurtherTagKept, IsTakenForAWindowAfterThatTagsRelease) {
  append(tag, "open", {.hold = kHold});
  const Append payment = append_of("shipment", "payment", {.data = std::string(200'000, 'd'), .also = {tag}});
  ASSERT_TRUE(engine(0).insist(payment).ok());
  trim_all(true);
  const Time gone_after = cluster.world().now();
  if (GetParam() == Way::kReleasingRecord) append(tag, "close", {.hold = kRelease});
  if (GetParam() == Way::kRelease) release();
  if (GetParam() == Way::kGiveUp) release(append(tag, "balance"));
  EXPECT_EQ(engine(0).insist(payment).error, ErrorCode::kTrimmed);

  keep_trimming_for(60s);
  EXPECT_LT(held_file_bytes(), 100'000);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    ASSERT_TRUE(cluster.settle());
  }
  keep_trimming_until(gone_after + kUsualWindow - 100ms);
  EXPECT_EQ(engine(0).insist(payment).error, ErrorCode::kTrimmed);
  append("another shipment", "payment", {.also = {tag}});

  release();
  trim_all(true);
  EXPECT_TRUE(engine(0).insist(payment).ok());
}

INSTANTIATE_TEST_SUITE_P(Ways, AnIdThatOnlyAFurtherTagKept,
                         testing::Values(Way::kReleasingRecord, Way::kRelease, Way::kGiveUp));

TEST_F(TheWindow, BlamesNoDiskForARepeatThatWaitsForAFurtherTagsRelease) {
  append(tag, "open", {.hold = kHold});
  std::vector<SeqNum> kept_from(10);
  for (size_t i = 0; i < kept_from.size(); ++i) kept_from[i] = append(tag, text("entry", i));
  const Append payment = append_of("shipment", "payment", {.also = {tag}});
  const SeqNum paid = engine(0).insist(payment).seq;
  trim_all(true);
  cluster.run_for(5s);
  const Epoch epoch = cluster.state().shard(0).epoch;

  for (size_t i = 0; i < kept_from.size(); ++i) {
    const Pending giving_up = engine(0).start(Release{tag, kept_from[i], paid});
    cluster.run_for(i * 200us);
    EXPECT_EQ(engine(0).call(payment).error, ErrorCode::kTrimmed);
    EXPECT_TRUE(engine(0).await(giving_up).ok());
    cluster.run_for(1s);
  }
  EXPECT_EQ(cluster.state().shard(0).epoch, epoch);
}

struct AnIdAfterAPlainTrim : Story {
  AnIdAfterAPlainTrim() : Story({.id_window = kUsualWindow}) {}
};

TEST_F(AnIdAfterAPlainTrim, IsTakenToTheEndOfAWindowAfterAFurtherTagsRelease) {
  append(tag, "open", {.hold = kHold});
  const Append payment = append_of(other_tag, "payment", {.also = {tag}});
  const SeqNum next = engine(0).insist(payment).seq + 1;
  trim(next);
  cluster.run_for(10s);
  ASSERT_TRUE(engine(0).insist(Release{tag, {}, next - 1}).ok());
  cluster.run_for(kUsualWindow - 100ms);
  EXPECT_EQ(engine(0).insist(payment).error, ErrorCode::kTrimmed);
}

// The flags say whether the tag is held again at once, and whether the pass goes by an earlier trim, while
// older IDs wait to be dropped.
struct AnIdThatAFurtherTagHadYetToCopy : Story, testing::WithParamInterface<std::tuple<Way, bool, bool>> {
  AnIdThatAFurtherTagHadYetToCopy() : Story({.id_window = kUsualWindow, .id_grace_records = 1000}) {}
};

TEST_P(AnIdThatAFurtherTagHadYetToCopy, IsTakenForAWindowAfterThatTagsRelease) {
  const auto [way, is_held_again, has_earlier_trim] = GetParam();
  append(tag, "open", {.hold = kHold});
  for (int pass = 0; has_earlier_trim && pass < 3; ++pass) {
    cluster.run_for(20s);
    const SeqNum balance = append(tag, text("balance ", pass));
    ASSERT_TRUE(engine(0).insist(Release{tag, balance, balance}).ok());
    trim(balance + 1);
  }
  const Append payment = append_of(other_tag, "payment", {.also = {tag}});
  const SeqNum next = engine(0).insist(payment).seq + 1;
  ASSERT_TRUE(engine(0).insist(Trim{next, true}).ok());
  cluster.run_for(12s);
  if (way == Way::kReleasingRecord) {
    trim(append(tag, "close", {.hold = kRelease}) + 1);
  } else {
    const auto before = way == Way::kGiveUp ? std::optional(next) : std::nullopt;
    ASSERT_TRUE(engine(0).insist(Release{tag, before, next - 1}).ok());
  }
  const Time gone_at = cluster.world().now();
  if (is_held_again) append(tag, "open again", {.hold = kHold});
  cluster.run_for(40s);
  cluster.power_cycle_all();
  ASSERT_TRUE(cluster.settle());
  while (cluster.world().now() < gone_at + kUsualWindow - 2s) {
    ASSERT_EQ(engine(0).insist(payment).error, ErrorCode::kTrimmed);
    cluster.run_for(1s);
  }

  for (int pass = 0; pass < 10; ++pass) {
    trim(append_many("filler", 1).back() + 1, true);
    cluster.run_for(kUsualWindow / 2);
  }
  EXPECT_TRUE(engine(0).insist(payment).ok());
}

INSTANTIATE_TEST_SUITE_P(Ways, AnIdThatAFurtherTagHadYetToCopy,
                         testing::Combine(testing::Values(Way::kReleasingRecord, Way::kRelease, Way::kGiveUp),
                                          testing::Bool(), testing::Bool()));

TEST_F(TheWindow, CostsNoCopiesOfWhatAFurtherTagGaveUpBeforeItsTrim) {
  append(tag, "open", {.hold = kHold});
  trim_all();
  release(append(tag, "balance"));
  for (int i = 0; i < 200; ++i) release(append("shipment", text("payment ", i), {.also = {tag}}));
  trim_all();
  cluster.run_for(20s);
  EXPECT_GT(held_file_bytes(), 0);
  EXPECT_LT(held_file_bytes(), 2000);
}

// The flags say whether a forgetting passed the record while it was held, and whether the held file had it.
class ALateRelease : public TheWindow, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  ALateRelease() : charge(append(tag, "charge", {.hold = kHold})) {
    const auto [was_passed, is_copied] = GetParam();
    trim_all(was_passed);
    if (is_copied) keep_trimming_for(kUsualWindow + 40s);
    trim_all();
    cluster.run_for(kUsualWindow + 10s);
    release();
    trim(cluster.state().trims().before, true);
  }

  void expect_remembered() {
    EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);
    const Answer first = engine(0).append(tag, "first", {.if_last = SeqNum()});
    EXPECT_TRUE(first.error == ErrorCode::kConflict && first.seq >= charge) << first;
  }

  SeqNum charge;
};

TEST_P(ALateRelease, LeavesItsTagRememberedUntilItsIdsAreFree) {
  expect_remembered();
  expect_taken("charge");
  keep_trimming_for(2 * kUsualWindow + 60s);
  cluster.power_cycle_all();
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    ASSERT_TRUE(cluster.settle());
    node->wipe();
    node->boot();
  }
  ASSERT_TRUE(cluster.settle());
  expect_remembered();

  trim_all(true);
  const Answer anew = engine(0).append(tag, "charge", {.if_last = SeqNum()});
  EXPECT_TRUE(anew.ok() && !anew.duplicate) << anew;
  keep_trimming_for(2 * kUsualWindow + 60s);
  EXPECT_EQ(held_file_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Ways, ALateRelease, testing::Combine(testing::Bool(), testing::Bool()));

// The replica that was down can tell only that the release came before the later trim point.
TEST_F(TheWindow, OfAReleaseEndsAsSoonOnAReplicaThatLearnedOfItLate) {
  append(tag, "charge", {.hold = kHold});
  append("another", "keeps the log", {.hold = kHold});
  trim_all();
  make_primary(0, cluster.storage(0));
  cluster.storage(1).crash();
  release();
  trim_all();
  cluster.storage(1).boot();
  ASSERT_TRUE(cluster.settle());
  make_primary(0, cluster.storage(1));
  trim(cluster.state().trims().before, true);
  const Answer anew = engine(0).call(dated("charge"));
  EXPECT_TRUE(anew.ok() && !anew.duplicate) << anew;
}

// That trim point is past the tag's last record, though no trim had passed it when the next hold came.
TEST_F(TheWindow, OfAReleaseThatAHoldUndidCostsALateReplicaNoMarker) {
  append(tag, "lost");
  trim_all();
  append(tag, "held", {.hold = kHold});
  trim_all();
  cluster.run_for(kUsualWindow + 10s);
  append_many("filler", 1);
  const SeqNum last = append(tag, "last");
  make_primary(0, cluster.storage(0));
  cluster.storage(1).crash();
  trim(last);  // The window ticks now, and so not between the next trims.
  release();
  append(tag, "held again", {.hold = kHold});
  const SeqNum tail = append_many("filler", 1).back();
  for (SeqNum before = last + 1; before <= tail + 1; ++before) trim(before);
  cluster.storage(1).boot();
  ASSERT_TRUE(cluster.settle());
  trim_all(true);
  keep_trimming_for(2 * kUsualWindow);
  EXPECT_EQ(read_from(cluster.storage(1), tag).error, ErrorCode::kTrimmed);
}

TEST_F(TheWindow, OfAReleaseOutlastsAForgettingThatOvertakesTheTagsNextHold) {
  append(tag, "charge", {.hold = kHold});
  trim_all();
  cluster.run_for(kUsualWindow + 10s);
  release();
  const size_t slow = cluster.hold({.types = kEntries});
  const Pending holding = engine(0).start(append_of(tag, "anew", {.hold = kHold}));
  cluster.run_for(2ms);
  trim(cluster.state().trims().before, true);
  ASSERT_FALSE(holding->arrived);
  network().remove_filter(slow);
  network().release_held();
  ASSERT_TRUE(engine(0).await(holding).ok());
  EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);
  expect_taken("charge");
}

// The flag says whether a trim had passed the tag's record when its primary ruled on the release.
class AnOvertakenRelease : public TheWindow, public testing::WithParamInterface<std::tuple<Duration, bool>> {
 protected:
  AnOvertakenRelease() : TheWindow(ClusterOptions().log, std::get<Duration>(GetParam())) {}
};

TEST_P(AnOvertakenRelease, BeginsItsWindowWithTheNextTrimOnEveryReplica) {
  const auto [window, was_passed] = GetParam();
  append(tag, "charge", {.hold = kHold});
  if (was_passed) trim_all();
  const SeqNum tail = append_many("filler", 1).back();
  const size_t slow = cluster.hold({.types = kEntries});
  const Pending releasing = engine(0).start(Release{tag, {}, tail});
  cluster.run_for(2ms);
  ASSERT_TRUE(engine(0).insist(Trim{tail + 1, true}).ok());
  ASSERT_FALSE(releasing->arrived);
  network().remove_filter(slow);
  network().release_held();
  ASSERT_TRUE(engine(0).await(releasing).ok());
  cluster.run_for(window + 1s);
  ASSERT_EQ(cluster.state().trims().forgotten_before(), tail + 1);
  expect_taken("charge");

  trim_all();
  trim_all();
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    node->wipe();
    node->boot();
    ASSERT_TRUE(cluster.settle());
  }
  EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);

  trim_all(true);
  const Answer anew = engine(0).append(tag, "charge", {.if_last = SeqNum()});
  EXPECT_TRUE(anew.ok() && !anew.duplicate) << anew;
}

INSTANTIATE_TEST_SUITE_P(Ways, AnOvertakenRelease,
                         testing::Combine(testing::Values<Duration>(0s, 2s), testing::Bool()));

TEST_F(TheWindow, DoesNotEndForAGivenUpRecordWhileItsCallsDateIsCurrent) {
  append(tag, "charge", {.hold = kHold});
  trim_all();
  const Append stray = dated("charge");
  release(append(tag, "summary"));
  cluster.run_for(kUsualWindow + 40s);
  EXPECT_EQ(engine(0).call(stray).error, ErrorCode::kTrimmed);
}

// The forgetting passes the first record, but not the last one, so the tag isn't new.
TEST_F(TheWindow, OutlastsAForgettingThatOvertakesTheTagsNextHold) {
  const SeqNum charge = append(tag, "charge", {.hold = kHold});
  keep_trimming_for(kUsualWindow + 40s);
  append(tag, "paid", {.hold = kRelease});
  trim_all();
  const size_t slow = cluster.hold({.types = kEntries});
  const Pending holding = engine(0).start(append_of(tag, "anew", {.hold = kHold}));
  cluster.run_for(2ms);
  trim(charge + 1, true);
  ASSERT_FALSE(holding->arrived);
  network().remove_filter(slow);
  network().release_held();
  ASSERT_TRUE(engine(0).await(holding).ok());
  expect_taken("charge");
}

TEST_F(TheWindow, PutsAForgettingOffAndOutlastsItsLeader) {
  append(tag, "charge");
  const Time asked_at = cluster.world().now();
  EXPECT_FALSE(decode<wire::Completion>(engine(0).insist(Trim{SeqNum(2), true}).text)->done);
  for (int i = 0; i < 3; ++i) {
    cluster.run_for(kUsualWindow / 4);
    cluster.power_cycle_all();
  }
  cluster.run_for(asked_at + kUsualWindow - 100ms - cluster.world().now());
  EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);
  cluster.run_for(kUsualWindow / 8);
  EXPECT_TRUE(engine(0).append(tag, "charge", {.if_last = SeqNum()}).ok());
}

TEST_F(TheWindow, AnOlderAttemptStillFindsAKeptRecordAndLandsInATagThatLostNothing) {
  append(tag, "charge", {.hold = kHold});
  const Append repeat = dated("charge");
  const Append delayed = dated("new");
  keep_trimming_for(kUsualWindow + 40s);
  ASSERT_GT(cluster.state().ids_before(), repeat.since);
  EXPECT_TRUE(engine(0).call(repeat).duplicate);
  EXPECT_TRUE(engine(0).call(delayed).ok());
}

TEST_F(TheWindow, TheHeldFileDropsTheIdsOfATagThatKeepsGivingUp) {
  append(tag, "open", {.hold = kHold});
  std::vector<uint64_t> sizes;
  for (int round = 0; round < 10; ++round) {
    append_many(tag, 600);
    keep_trimming_for(16s);
    release(append(tag, text("summary ", round)));
    cluster.run_for(kUsualWindow);
    sizes.push_back(held_file_bytes());
  }
  EXPECT_LT(std::ranges::max(sizes), 5 * sizes.front());
  release();
  keep_trimming_for(2 * kUsualWindow + 60s);
  EXPECT_EQ(held_file_bytes(), 0);
}

struct TheWindowOnASmallDisk : TheWindow {
  void fill_disks() {
    for (Host* host : cluster.hosts(Role::kStorage))
      host->disk().options.capacity_bytes = host->disk().folder().used_bytes() + 2 * kMiB;
  }
};

TEST_F(TheWindowOnASmallDisk, OutlastsADiskThatStaysFullAfterTheTrim) {
  append(tag, "charge");
  trim_all();
  const auto set_capacity = [&](uint64_t bytes) {
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = bytes;
  };
  const uint64_t usual_bytes = cluster.storage(0).disk().options.capacity_bytes;
  set_capacity(kKiB);
  const std::string data(500'000, 'd');
  for (int i = 0; engine(0).call(append_of("filler", text(i), {.data = data}), 1s).ok();) ++i;
  cluster.run_for(30s);
  set_capacity(usual_bytes);
  ASSERT_TRUE(cluster.settle());
  expect_taken("charge");
}

// The log is trimmed as it is written, so only the window's IDs can fill the disk.
TEST_F(TheWindowOnASmallDisk, GivesTheRoomOfItsIdsBackAtItsEnd) {
  append(tag, "charge");
  const Append repeat = dated("charge");
  fill_disks();
  const Time began = cluster.world().now();
  size_t ids = 0;
  const auto next_batch = [&] {
    Append batch{.tag = "filler"};
    while (batch.records.size() < 500) batch.records.push_back({text(++ids)});
    return batch;
  };
  for (Duration refused_for{}; refused_for < 3s;) {
    const Answer answer = engine(0).call(next_batch());
    refused_for = answer.ok() ? 0s : refused_for + 50ms;
    if (answer.ok()) trim(answer.seq + 500);
    cluster.run_for(50ms);
    ASSERT_LT(cluster.world().now() - began, kUsualWindow - 30s);
  }
  const Time full_at = cluster.world().now();
  cluster.run_for(20s);
  for (const Append& call : {repeat, dated("charge")}) EXPECT_FALSE(engine(0).call(call).ok());
  cluster.run_for(full_at + kUsualWindow - cluster.world().now());
  EXPECT_TRUE(engine(0).insist(next_batch()).ok());
  EXPECT_EQ(engine(0).call(repeat).error, ErrorCode::kTrimmed);
}

}  // namespace
}  // namespace metalog::sim
