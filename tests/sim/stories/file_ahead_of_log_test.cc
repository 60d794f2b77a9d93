// A rebuilt replica's held file is ahead of its log. No pass may drop anything by the part of the log that it
// has, and no purge may wait for the rest.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

constexpr const char* kSecret = "a person's address";

// With the parameter, the replica restarts once it has the file, and so can't tell that it is a peer's.
class FileAheadOfLog : public Story, public testing::WithParamInterface<bool> {
 protected:
  explicit FileAheadOfLog(uint64_t id_grace_records = 1000)
      : Story({.shards = 1, .id_window = kUsualWindow, .id_grace_records = id_grace_records}),
        node(*cluster.followers(0)[0]) {
    append("person", "address", {.data = kSecret, .hold = kHold});
    first = append(tag, "charge", {.data = "100", .hold = kHold});
    append_many("filler", 60, 4000);
    trim_all();
    cluster.run_for(17s);
  }

  void trim_all() { trim(cluster.state().tail() + 1); }
  Append repeat_of_first() {
    Append call = append_of(tag, "charge", {.data = "100"});
    call.since = cluster.state().trims().before;
    return call;
  }

  // The node gets nothing that is appended from now on. The large record ends a page.
  size_t withhold_the_rest() {
    append_many("filler", 1, 600'000);
    const Offset end = shard(0).ordered.length;
    return network().add_filter([this, end](const Host& from, const Host& to, const Message& message) {
      const auto pull = message.as<storage::Pull>();
      const bool is_withheld = pull ? &from == &node.host() && pull->from >= end
                                    : &to == &node.host() && message.type == storage::Replicate::kType;
      return is_withheld ? Treatment::kDrop : Treatment::kDeliver;
    });
  }
  void await_file() {
    cluster.run_until("the held file", [&] { return node.host().metric("storage_held_bytes") > 0; });
  }
  void restart_if_wanted() {
    cluster.run_for(1s);
    if (GetParam()) node.restart();
    cluster.run_for(1s);
  }
  void purge() {
    engine(0).erase_and_wait({"person", engine(0).tail()});
    EXPECT_EQ(cluster.find_on_disks(kSecret), "");
  }
  void catch_up_and_lead(size_t filter) {
    network().remove_filter(filter);
    cluster.settle();
    make_primary(0, node);
  }
  void expect_refused(const Append& repeat) {
    const Answer answer = engine(0).call(repeat);
    EXPECT_TRUE(answer.error == ErrorCode::kTrimmed && !answer.retry) << answer;
  }

  // The peers' pass for one trim goes by the next, and so stores the hold as ended.
  void purge_before_the_release_comes(std::optional<uint64_t> room_bytes = {}) {
    append("filler", "trimmed first");
    const size_t withheld = withhold_the_rest();
    node.wipe();
    trim(cluster.state().tail());
    const Append repeat = repeat_of_first();
    cluster.run_for(5s);
    append(tag, "paid", {.hold = kRelease});
    trim_all();
    cluster.run_for(11s);
    node.boot();
    await_file();
    cluster.run_for(1s);
    if (room_bytes) node.disk().options.capacity_bytes = node.disk().folder().used_bytes() + *room_bytes;
    restart_if_wanted();
    purge();
    node.disk().options = {};
    catch_up_and_lead(withheld);
    expect_refused(repeat);
  }

  const Node& node;
  SeqNum first;
};

TEST_P(FileAheadOfLog, APurgeKeepsTheIdsOfAReleaseThatTheLogLacks) { purge_before_the_release_comes(); }

TEST_P(FileAheadOfLog, APurgeWithNoRoomForASecondFileKeepsThemToo) {
  for (int i = 0; i < 100; ++i)
    append(text("large/", i), "only", {.data = std::string(50'000, 'd'), .hold = kHold});
  trim_all();
  cluster.run_for(17s);
  purge_before_the_release_comes(2 * kMiB);
}

// The node's first copy puts off the primary's rewrite, which so stores a later hold. The node hears nothing
// of that, nor of the release before it.
TEST_P(FileAheadOfLog, CopyingForwardKeepsTheIdsOfAHoldThatTheLogLacks) {
  append("waste", "large", {.data = std::string(200'000, 'd'), .hold = kHold});
  trim_all();
  cluster.run_for(17s);
  append("waste", "end", {.hold = kRelease});
  trim_all();
  cluster.run_for(13s);
  const size_t no_file = cluster.drop({.types = {storage::PullHeld::kType}});
  node.wipe();
  node.boot();
  cluster.run_for(500ms);
  const size_t no_entries = cluster.drop({.types = kEntries, .to = node.loops});
  cluster.run_for(3s);

  append("filler", "trimmed first");
  trim_all();
  const Append repeat = repeat_of_first();
  cluster.run_for(100ms);
  const size_t no_metalog = cluster.drop({.from = cluster.hosts(Role::kSequencer), .to = node.loops});
  append(tag, "paid", {.hold = kRelease});
  trim_all();
  append(tag, "anew", {.hold = kHold});
  cluster.run_for(10s);
  network().remove_filter(no_file);
  network().remove_filter(no_entries);
  await_file();
  cluster.run_for(17s);
  if (GetParam()) node.restart();
  catch_up_and_lead(no_metalog);
  expect_refused(repeat);
}

// Its peers' disks are slow, so they give it their file in the middle of a pass.
struct FileFromAPass : FileAheadOfLog {
  FileFromAPass() : FileAheadOfLog(0) {}
};

TEST_P(FileFromAPass, APurgeKeepsATagWhoseReleaseIsUndoneFurtherOn) {
  const SeqNum closed = append(tag, "close", {.hold = kRelease});
  const size_t withheld = withhold_the_rest();
  node.wipe();
  const SeqNum reopened = append(tag, "reopen", {.hold = kHold});
  const size_t no_file = cluster.drop({.types = {storage::PullHeld::kType}});
  node.boot();
  cluster.run_for(1s);
  for (Host* host : replicas_of(0)) {
    if (host != &node.host()) host->disk().options.min_latency = host->disk().options.max_latency = 500ms;
  }
  trim(closed + 1);
  cluster.run_for(50ms);
  network().remove_filter(no_file);
  await_file();
  for (Host* host : replicas_of(0)) host->disk().options = {};
  restart_if_wanted();
  purge();
  catch_up_and_lead(withheld);
  expect_on_every_replica(tag, {first, closed, reopened});
}

// The node's log begins after the shard's last record, and it copies forward before it has another one, or
// has ever caught up.
class LogWithoutRecords : public Story {
 protected:
  LogWithoutRecords() : Story({.shards = 2}), node(*cluster.followers(0)[0]) {
    first = append(tag, "charge", {.hold = kHold});
    second = append(tag, "ship");
    append_many(cluster.tag_on(0, "filler"), 60, 4000);
    trim(cluster.state().tail() + 1);
    cluster.run_for(20s);
  }

  void copy_forward_past(const Release& release) {
    node.wipe();
    EXPECT_TRUE(engine(0).insist(release).ok());
    trim(append(other_tag, "later") + 1);
    EXPECT_EQ(engine(0).read(tag).error, ErrorCode::kTrimmed);

    Offset last_page;
    const size_t withheld = network().add_filter([&](const Host& from, const Host& to, const Message& sent) {
      const auto pull = sent.as<storage::Pull>();
      const bool is_withheld = pull ? &from == &node.host() && pull->shard == 0 && pull->from > last_page
                                    : &to == &node.host() && sent.type == storage::Replicate::kType;
      return is_withheld ? Treatment::kDrop : Treatment::kDeliver;
    });
    node.boot();
    cluster.run_until("the held file", [&] { return node.host().metric("storage_held_bytes") > 0; });
    cluster.run_for(1s);
    const Offset before_link = shard(0).ordered.length;
    append(other_tag, "ends a page", {.data = std::string(600'000, 'd'), .also = {cluster.tag_on(0, "far")}});
    append(cluster.tag_on(0, "filler"), "withheld");
    last_page = before_link;
    cluster.run_for(20s);
    network().remove_filter(withheld);
    cluster.settle();
  }

  const Node& node;
  SeqNum first;
  SeqNum second;
};

TEST_F(LogWithoutRecords, CopyingForwardKeepsARelease) {
  copy_forward_past({tag, {}, second});
  EXPECT_EQ(read_from(node, tag).error, ErrorCode::kTrimmed);
}

TEST_F(LogWithoutRecords, CopyingForwardKeepsAGiveUp) {
  copy_forward_past({tag, second, second});
  EXPECT_EQ(read_from(node, tag).error, ErrorCode::kTrimmed);
  make_primary(0, node);
  EXPECT_THAT(engine(0).read(tag, first).seqs(), ElementsAre(second));
}

INSTANTIATE_TEST_SUITE_P(Restarts, FileAheadOfLog, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Restarts, FileFromAPass, testing::Bool());

}  // namespace
}  // namespace metalog::sim
