// A trim must free space however the disks came to be full.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class FullDisks : public Story {
 protected:
  FullDisks() : Story({.log = {.segment_bytes = kMiB}, .index = {.table_postings = 1 << 19}}) {}

  // Another program takes every byte that is free now.
  void take_the_last_bytes() {
    for (Host* host : cluster.hosts(Role::kStorage))
      host->disk().options.capacity_bytes = host->disk().folder().used_bytes();
  }

  // Each record has eight tags of its own, so the index is larger than the log.
  Append batch_of_many_tags() {
    Append batch{.tag = tag};
    for (size_t i = 0; i < 100; ++i) {
      auto& record = batch.records.emplace_back();
      record.id = text(++names_);
      while (record.also.size() < 8) {
        if (std::string name = text(++names_); cluster.home_of(name) == 0)
          record.also.push_back(std::move(name));
      }
    }
    return batch;
  }

  // Between two measurements a node underestimates its room, so refusals near the limit may not last.
  void append_until_refused(const std::function<Append()>& next, int may_pass = 0) {
    Answer answer;
    for (size_t i = 0; i < 5000 && !answer.error; ++i) answer = engine(0).call(next(), 2s);
    ASSERT_EQ(answer.error, ErrorCode::kDiskFull);
    cluster.run_for(2s);
    answer = engine(0).call(next(), 2s);
    if (answer.ok() && may_pass > 0) return append_until_refused(next, may_pass - 1);
    EXPECT_EQ(answer.error, ErrorCode::kDiskFull);
  }

  Append large_append() {
    return append_of(tag, text(++names_), {.data = std::string(50'000, 'd'), .also = {other_tag}});
  }

  void expect_a_trim_to_help() {
    trim(cluster.state().tail() + 1);
    cluster.run_for(3s);
    for (Host* host : cluster.hosts(Role::kStorage)) EXPECT_EQ(host->health().problem, "");
    EXPECT_TRUE(engine(0).call(large_append(), 2s).ok());
  }

 private:
  size_t names_ = 0;
};

// No note can say which of its items the queue's value had as done, so those go with that value.
TEST_F(FullDisks, LetAQueueBeDeletedTogetherWithItsEarlierJobs) {
  const AppendOptions held{.data = "{}", .hold = wire::HoldChange::kHold};
  const SeqNum done = append("jobs/$items", "done", held);
  append("jobs", "$queue/1", held);
  const SeqNum later = append("jobs/$items", "later", held);
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 16 * kMiB;
  append_until_refused([&] { return large_append(); }, true);
  append_until_refused([&, count = 0]() mutable { return append_of(tag, text("last ", ++count)); }, true);
  // The checker knows nothing of queues, so this lost call tells it that those items may go.
  const size_t lost = cluster.drop({.types = {wire::Release::kType}});
  engine(1).start(Release{"jobs/$items", later, later});
  cluster.run_for(100ms);
  engine(1).disconnect();
  network().remove_filter(lost);
  EXPECT_TRUE(engine(0).insist(Release{"jobs", {}, cluster.state().tail()}).ok());
  expect_a_trim_to_help();
  EXPECT_EQ(engine(0).read("jobs").error, ErrorCode::kTrimmed);
  EXPECT_EQ(engine(0).read("jobs/$items").error, ErrorCode::kTrimmed);
  EXPECT_THAT(engine(0).read("jobs/$items", done).seqs(), ElementsAre(later));
}

TEST_F(FullDisks, ThatAppendsKeepFullArePurgedAgainAndAgain) {
  constexpr size_t kUsers = 8;
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 16 * kMiB;
  for (size_t user = 0; user < kUsers; ++user) {
    append(text("user/", user), "address", {.data = text("the secret of ", user)});
    append_many(cluster.tag_on(0, text("filler/", user)), 25, 50'000);
  }
  append_until_refused([this] { return large_append(); }, 1);
  for (size_t user = 0; user < kUsers; ++user) {
    const wire::EraseCommand call{text("user/", user), cluster.state().tail()};
    for (const Time end = cluster.world().now() + 30s; !engine(0).erase(call);) {
      ASSERT_LT(cluster.world().now(), end) << user;
      for (int i = 0; i < 20; ++i, cluster.run_for(10ms)) engine(0).start(large_append(), 1s);
    }
    EXPECT_EQ(cluster.find_on_disks(text("the secret of ", user)), "");
  }
  expect_a_trim_to_help();
}

TEST_F(FullDisks, ThatAnotherFileFilledAreFreedByATrimAgainAndAgain) {
  for (int round = 0; round < 2; ++round) {
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options = {};
    cluster.run_for(2s);
    append_many(tag, 200, 50'000);
    for (int i = 0; i < 20; ++i) ASSERT_TRUE(engine(0).insist(batch_of_many_tags()).ok());
    cluster.run_for(1s);
    take_the_last_bytes();
    append_until_refused([this] { return large_append(); });
    take_the_last_bytes();
    expect_a_trim_to_help();
  }
}

TEST_F(FullDisks, ThatAnotherFileFilledAreFreedByATrimThoughTagsAreHeld) {
  const std::string held = cluster.tag_on(0, "held");
  std::vector<SeqNum> kept;
  for (int i = 1; i <= 40; ++i) {
    kept.push_back(
        append(held, text(i), {.data = std::string(20'000, 'd'), .hold = wire::HoldChange::kHold}));
    append_many(tag, 10, 50'000);
    if (i % 20 != 0) continue;
    cluster.run_for(1s);
    take_the_last_bytes();
    append_until_refused([this] { return large_append(); });
    take_the_last_bytes();
    expect_a_trim_to_help();
    for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options = {};
  }
  expect_on_every_replica(held, kept);
}

TEST_F(FullDisks, ThatHeldRecordsFillAreFreedByAReleaseThoughNothingIsLeftToTrim) {
  const std::string stays = cluster.tag_on(0, "stays");
  const SeqNum kept = append(stays, "hold", {.hold = wire::HoldChange::kHold});
  append(tag, "hold", {.hold = wire::HoldChange::kHold});
  append_many(tag, 200, 50'000);
  trim(cluster.state().tail() + 1);
  cluster.run_for(40s);
  for (Host* host : cluster.hosts(Role::kStorage))
    host->disk().options.capacity_bytes = host->disk().folder().used_bytes() + 500'000;
  cluster.run_for(5s);
  while (engine(0).call(large_append(), 2s).ok()) {
    trim(cluster.state().tail() + 1);
    cluster.run_for(20s);
  }
  cluster.run_for(5s);
  EXPECT_TRUE(engine(0).insist(Release{tag}).ok());
  expect_a_trim_to_help();
  expect_on_every_replica(stays, {kept});
}

TEST_F(FullDisks, AreFreedByATrimAfterARestart) {
  append_many(tag, 200, 50'000);
  cluster.run_for(1s);
  take_the_last_bytes();
  cluster.power_cycle_all();
  for (int i = 0; i < 10; ++i) {
    cluster.run_for(200ms);
    take_the_last_bytes();
  }
  expect_a_trim_to_help();
}

TEST_F(FullDisks, ThatTheIndexHelpedToFillAreFreedByATrim) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options.capacity_bytes = 12 * kMiB;
  append_until_refused([this] { return batch_of_many_tags(); }, 10);
  expect_a_trim_to_help();
}

TEST_F(FullDisks, OfOneFollowerStopNoReleaseWhileTheOtherCannotCatchUp) {
  append(tag, "open", {.hold = wire::HoldChange::kHold});
  const std::vector<Node*> followers = cluster.followers(0);
  cluster.drop({.types = kEntries, .to = followers[0]->loops});
  append(tag, "missed");
  cluster.run_for(1s);
  followers[1]->disk().options.capacity_bytes = followers[1]->disk().folder().used_bytes();
  append_until_refused(
      [&, id = 0]() mutable { return append_of(tag, text(++id), {.data = std::string(50'000, 'd')}); });
  EXPECT_TRUE(engine(0).call(Release{tag, {}, cluster.state().tail()}, 2s).ok());
}

class FullAtOnce : public Story {
 protected:
  FullAtOnce() : Story({.shards = 3, .log = {.segment_bytes = 64 * kKiB, .capacity_bytes = kMiB}}) {}
};

// Each primary fills its disk with a record that its followers then have no room for. The outcome of a link
// comes after that record, and a trim frees nothing until the outcome is ordered.
TEST_F(FullAtOnce, DisksAreFreedByATrimThoughEachPrimaryHasARecordThatNoFollowerTakes) {
  append_many(tag, 60, 10'000);
  const Offset length = shard(2).ordered.length;
  const size_t open = cluster.drop({.types = {storage::LinkAdded::kType}});
  engine(0).start(append_of(tag, "linked", {.also = {other_tag}}), 1s);
  cluster.run_until("the link", [&] { return shard(2).ordered.length > length; });
  const size_t late = cluster.drop({.types = kEntries});
  for (ShardId id = 0; id < 3; ++id)
    engine(0).start(append_of(cluster.tag_on(id), "last", {.data = std::string(300'000, 'd')}), 1s);
  cluster.run_for(10ms);
  for (const size_t filter : {open, late}) network().remove_filter(filter);
  for (Host* host : cluster.hosts(Role::kStorage)) ASSERT_EQ(host->health().problem, "the disk is full");
  cluster.run_for(2s);

  trim(cluster.state().tail() + 1);
  cluster.run_for(3s);
  for (ShardId id = 0; id < 3; ++id)
    EXPECT_TRUE(engine(0).call(append_of(cluster.tag_on(id), "again"), 2s).ok()) << id;
}

}  // namespace
}  // namespace metalog::sim
