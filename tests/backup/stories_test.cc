// One story for each race of a backup, and for each way in which a restore could go wrong.
#include "backup/rig.h"
#include "common/actor/file_format.h"
#include "support/old_snapshot.h"

namespace metalog::sim {
namespace {

using storage::BackupPull;
using storage::Pulled;
using storage::PulledMarkers;
using testing::HasSubstr;

class Backups : public testing::Test, public Rig {
 protected:
  explicit Backups(const ClusterOptions& shape = {.id_grace_records = 0}) : Rig(shape) {}

  // Calls `action` just after the backup has sent or been sent the first message that `matches`.
  void when(const std::function<bool(const Message&)>& matches, const std::function<void()>& action) {
    bool seen = false;
    const size_t filter =
        cluster.network().add_filter([&](const Host& from, const Host& to, const Message& sent) {
          seen |= (&from == machine || &to == machine) && matches(sent);
          return Treatment::kDeliver;
        });
    ASSERT_TRUE(cluster.world().run_until([&] { return seen; }));
    cluster.network().remove_filter(filter);
    action();
  }

  static bool is_marker_page(const Message& message) { return message.type == PulledMarkers::kType; }
  static bool has_batches(const Message& message) {
    const auto pulled = message.as<Pulled>();
    return pulled && pulled->batches.size() > 1;
  }

  // Many tags, of which the first half is trimmed away.
  void fill_and_trim() {
    for (size_t i = 0; i < 40; ++i) append(text("old", i), 5, 1000);
    const SeqNum half = append(tag, 1).front();
    for (size_t i = 0; i < 40; ++i) append(text("new", i), 5, 1000);
    trim(half);
  }

  // Shard 1's followers get no more entries.
  void keep_outcomes_unordered() {
    cluster.network().add_filter([](const Host&, const Host& to, const Message& message) {
      const bool is_entries = message.type == storage::Replicate::kType || message.type == Pulled::kType;
      const bool stays =
          is_entries && load<ShardId>(message.body.data()) == 1 && role_of(to.address()) == Role::kStorage;
      return stays ? Treatment::kDrop : Treatment::kDeliver;
    });
  }

  void append_with_open_link() {
    const Pending pending = cluster.engine(1).start(append_of(tag, "linked", {.also = {other_tag}}));
    cluster.run_until("the link", [&] { return cluster.state().shard(1).ordered.length > Offset(); });
    keep_outcomes_unordered();
    EXPECT_TRUE(cluster.engine(1).await(pending).ok());
  }

  void expect_success() {
    const Result<BackupSummary> summary = await_backup();
    ASSERT_TRUE(summary) << summary.failure().message;
  }

  std::string failure_of_backup() {
    const Result<BackupSummary> summary = await_backup();
    return summary ? "it succeeded" : summary.failure().message;
  }

  std::string failure_of_restore() {
    SimCluster target(same_shape());
    const Status status = restore(target);
    return status ? "it succeeded" : status.failure().message;
  }

  std::vector<std::string> files() {
    std::vector<std::string> names;
    for (const auto& [name, inode] : folder().folder().files()) names.push_back(name);
    return names;
  }

  // The last backup has 3 records, and an unfinished one has filled the folder's disk.
  void run_out_of_room() {
    append(tag, 3);
    back_up();
    append(tag, 200, 1000);
    folder().options.capacity_bytes = 100'000;
    options.bytes_per_second = 100'000;
    start_backup();
    ASSERT_EQ(await_backup().failure().error_number, ENOSPC);
  }

  const std::string tag = cluster.tag_on(0);
  const std::string other_tag = cluster.tag_on(cluster.options().shards - 1, "other");
};

TEST_F(Backups, AnEmptyLogIsRestored) {
  EXPECT_EQ(back_up().tail, SeqNum());
  expect_exact_restore();
}

TEST_F(Backups, ARestoreMayHaveFewerOrMoreNodes) {
  fill_and_trim();
  back_up();
  append(tag, 3);
  expect_exact_restore({.sequencers = 1, .storage_nodes = 2});
  expect_exact_restore({.sequencers = 5, .storage_nodes = 7, .loops = 2, .relays = 2});
}

TEST_F(Backups, ASecondCopiesOnlyWhatIsNew) {
  fill_and_trim();
  const BackupSummary first = back_up();
  append(tag, 5, 1000);
  const BackupSummary second = back_up();
  EXPECT_LT(second.copied_bytes, 6000);
  EXPECT_EQ(second.total_bytes, first.total_bytes + second.copied_bytes);
  expect_exact_restore();
}

TEST_F(Backups, TheFolderDropsWhatIsTrimmedOnceThatIsMostOfIt) {
  append(tag, 300, 1000);
  const BackupSummary first = back_up();
  trim(SeqNum(280));
  const BackupSummary second = back_up();
  EXPECT_LT(second.copied_bytes, 1000);
  EXPECT_LT(folder().folder().used_bytes(), first.total_bytes / 4);
  expect_exact_restore();
}

TEST_F(Backups, TheNextOneTakesErasedDataOutOfTheFolderAndCopiesNothingAgain) {
  Client& client = cluster.engine(0);
  for (size_t i = 0; i < 30; ++i)
    client.append(tag, text("held ", i),
                  {.data = "secret" + std::string(20'000, 's'), .hold = wire::HoldChange::kHold});
  fill_and_trim();
  cluster.run_for(17s);
  client.append(tag, "in the log", {.data = "secret", .also = {other_tag}});
  back_up();
  ASSERT_GT(manifest()->shards[0].held.size(), 1);
  ASSERT_NE(folder().folder().file_with("secret"), "");
  client.erase({tag, client.tail()});
  EXPECT_LT(back_up().copied_bytes, 1000);
  EXPECT_EQ(folder().folder().file_with("secret"), "");
  expect_exact_restore();
}

TEST_F(Backups, AnErasureThatComesBeforeTheCutCoversWhatIsCopiedAlready) {
  cluster.engine(0).append(tag, "first", {.data = "secret"});
  append(tag, 20);
  const size_t no_probe = cluster.network().add_filter([](const Host&, const Host&, const Message& message) {
    const auto pull = message.as<BackupPull>();
    return pull && pull->shard == 1 ? Treatment::kDrop : Treatment::kDeliver;
  });
  start_backup();
  cluster.run_until("a copy", [&] { return !folder().folder().file_with("secret").empty(); });
  cluster.engine(0).erase({tag, cluster.engine(0).tail()});
  cluster.network().remove_filter(no_probe);
  expect_success();
  EXPECT_EQ(folder().folder().file_with("secret"), "");
  expect_exact_restore();
}

TEST_F(Backups, AnErasureAfterTheCutDoesNotPassForTheOneThatGetsItsNumberAfterARestore) {
  const std::string person = cluster.tag_on(0, "person");
  append(tag, 60, 1000);
  cluster.engine(0).append(person, "address", {.data = "secret"});
  options.bytes_per_second = 32 * kKiB;
  start_backup();
  cluster.run_for(700ms);
  cluster.engine(0).erase({"somebody else", cluster.engine(0).tail()});
  ASSERT_FALSE(outcome);
  expect_success();
  ASSERT_EQ(manifest()->state.erasures().count(), 1);

  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle());
  restored.engine(0).erase_and_wait({person, restored.engine(0).tail()});
  back_up_from(restored);
  back_up();
  EXPECT_EQ(folder().folder().file_with("secret"), "");
}

TEST_F(Backups, ErasedDataThatTheFirstFormatPassedOverIsPurgedByARestoreAndByTheNextBackup) {
  cluster.engine(0).append(tag, "address", {.data = "secret"});
  back_up();
  std::vector<backup::ShardManifest> shards = manifest()->shards;
  shards[0].log[0].erasures = 1;
  const Folder before = folder().backup();
  cluster.engine(0).erase_and_wait({tag, cluster.engine(0).tail()});
  back_up();
  const std::string content = encoded(manifest()->state.snapshot()) + encoded(shards);
  folder().restore(before);
  put_file(backup::kManifestName, with_checksum({{0x4b41424d, 1, cluster.world().cluster()}, content}));

  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle());
  EXPECT_EQ(restored.engine(0).read(tag).error, wire::ErrorCode::kTrimmed);
  restored.run_until("a purge", [&] { return restored.find_on_disks("secret").empty(); });
  back_up();
  EXPECT_EQ(folder().folder().file_with("secret"), "");
}

struct BackupsAfterManyErasures : Backups {
  BackupsAfterManyErasures() : Backups({.kept_erasures = 0}) {}
};

TEST_F(BackupsAfterManyErasures, AFolderThatHasMissedSomeIsFilledAnew) {
  Client& client = cluster.engine(0);
  const SeqNum erased = client.append(tag, "first", {.data = "secret"}).seq;
  const SeqNum kept = client.append(other_tag, "kept").seq;
  back_up();
  for (const std::string& name : {tag, tag + "2", tag + "3"}) client.erase_and_wait({name, kept});
  back_up();
  EXPECT_EQ(folder().folder().file_with("secret"), "");

  SimCluster target(same_shape());
  ASSERT_TRUE(restore(target));
  EXPECT_EQ(target.engine(0).read(tag).seq, erased + 1);
  EXPECT_EQ(target.engine(0).read("").seqs(), (std::vector{erased, kept}));
}

TEST_F(BackupsAfterManyErasures, OneThatMissesSomeTakesNoAnswerFromBeforeThem) {
  Client& client = cluster.engine(0);
  const SeqNum seq = client.append(tag, "address", {.data = "secret"}).seq;
  cluster.settle();
  size_t answers = 0;
  const size_t late = cluster.network().add_filter([&](const Host&, const Host& to, const Message& message) {
    const auto pulled = message.as<Pulled>();
    if (&to != machine || !pulled || pulled->shard != 0 || pulled->batches.empty())
      return Treatment::kDeliver;
    ++answers;
    return Treatment::kHold;
  });
  start_backup();
  cluster.run_until("an answer", [&] { return answers > 0; });
  const size_t lost = cluster.drop({.types = {Pulled::kType}, .to = {machine}});
  cluster.network().remove_filter(late);
  cluster.network().isolate({machine});
  for (const std::string& name : {tag, tag + "2", tag + "3"}) client.erase_and_wait({name, seq});
  for (const Node* node : cluster.nodes(Role::kSequencer)) {
    node->crash();  // It forgets the newest entries.
    node->boot();
  }
  cluster.network().heal();
  cluster.run_for(3s);
  cluster.network().release_held();
  cluster.run_for(100ms);
  cluster.network().remove_filter(lost);
  expect_success();
  EXPECT_EQ(folder().folder().file_with("secret"), "");
}

// One that is cut off meanwhile gets a snapshot, which no longer has them, and so copies again.
TEST_F(BackupsAfterManyErasures, OneThatRunsWhileSomeAreCompactedSucceeds) {
  Client& client = cluster.engine(0);
  for (const bool is_cut_off : {false, true}) {
    const std::string person = cluster.tag_on(0, text("person", is_cut_off));
    client.append(person, "address", {.data = "secret"});
    const size_t no_probe =
        cluster.network().add_filter([](const Host&, const Host&, const Message& message) {
          const auto pull = message.as<BackupPull>();
          return pull && pull->shard == 1 ? Treatment::kDrop : Treatment::kDeliver;
        });
    start_backup();
    cluster.run_until("a copy", [&] { return !folder().folder().file_with("secret").empty(); });
    if (is_cut_off) cluster.network().isolate({machine});
    for (const std::string& name : {person, person + "2", person + "3"})
      client.erase_and_wait({name, client.tail()});
    for (const Node* node : cluster.nodes(Role::kSequencer)) {
      if (is_cut_off) node->crash();  // It forgets the newest entries.
      node->boot();
    }
    ASSERT_GT(cluster.state().erasures().compacted(), cluster.state().erasures().count() - 3);
    cluster.network().heal();
    cluster.network().remove_filter(no_probe);
    expect_success();
    EXPECT_EQ(folder().folder().file_with("secret"), "");

    SimCluster target(same_shape());
    ASSERT_TRUE(restore(target));
    EXPECT_EQ(target.engine(0).read(person).error, wire::ErrorCode::kTrimmed);
    EXPECT_EQ(target.engine(0).tail(), client.tail());
  }
}

TEST_F(BackupsAfterManyErasures, AnOlderCallThatIsRepeatedDoesNotHideANewerOne) {
  Client& client = cluster.engine(0);
  const wire::EraseCommand older{tag, client.append(tag, "first").seq};
  client.append(tag, "address", {.data = "secret"});
  const size_t no_probe = cluster.network().add_filter([](const Host&, const Host&, const Message& message) {
    const auto pull = message.as<BackupPull>();
    return pull && pull->shard == 1 ? Treatment::kDrop : Treatment::kDeliver;
  });
  start_backup();
  cluster.run_until("a copy", [&] { return !folder().folder().file_with("secret").empty(); });
  for (const std::string& name : {tag, tag + "2", tag + "3"}) client.erase_and_wait({name, client.tail()});
  client.erase(older);
  cluster.network().remove_filter(no_probe);
  expect_success();
  EXPECT_EQ(folder().folder().file_with("secret"), "");
}

TEST_F(Backups, ATrimPassesTheEndOfTheLastBackup) {
  append("gone", 3);
  back_up();
  fill_and_trim();
  back_up();
  expect_exact_restore();
}

TEST_F(Backups, ABatchThatDiesWithItsEpochIsNotCopied) {
  append(tag, 3);
  // Its followers never get the batch, and only the primary answers the backup.
  const Node& primary = cluster.primary(0);
  const size_t unreplicated = cluster.drop({.types = {storage::Replicate::kType}, .from = primary.loops});
  for (const Node* follower : cluster.followers(0)) cluster.network().block(*machine, follower->host());
  cluster.engine(1).start(append_of(tag, "dies"), 1ms);
  options.bytes_per_second = kMiB;
  start_backup();
  cluster.run_until("a failover", [&] { return &cluster.primary(0) != &primary; });
  cluster.network().remove_filter(unreplicated);
  expect_success();
  append(tag, 3);
  back_up();
  expect_exact_restore();
}

// The replica's own log is dead from the same offset on, but it hasn't heard.
TEST_F(Backups, AReplicaThatIsCutOffGivesNoDeadBatch) {
  append(tag, 3);
  const Node& old = cluster.primary(0);
  std::vector<Host*> others;
  for (const Node& node : cluster.nodes()) {
    if (&node != &old && node.role() != Role::kEngine) others.push_back(&node.host());
  }
  cluster.network().partition(old.loops, others);
  cluster.engine(1).start(append_of(tag, "dies"), 1ms);
  cluster.run_until("a failover", [&] { return &cluster.primary(0) != &old; });
  append(tag, 3);
  const size_t only_the_old = cluster.drop({.types = {BackupPull::kType}, .to = others});
  start_backup();
  cluster.run_for(5s);
  EXPECT_FALSE(outcome);
  cluster.network().remove_filter(only_the_old);
  expect_success();
  expect_exact_restore();
}

TEST_F(Backups, ALinkWhoseRecordIsPastTheCutIsGivenUp) {
  const size_t stalled = cluster.drop({.types = {storage::LinkAdded::kType}});
  const Pending pending = cluster.engine(1).start(append_of(tag, "linked", {.also = {other_tag}}));
  cluster.run_until("the link", [&] { return cluster.state().shard(1).ordered.length > Offset(); });
  EXPECT_EQ(back_up().tail, SeqNum());
  cluster.network().remove_filter(stalled);
  EXPECT_TRUE(cluster.engine(1).await(pending).ok());
  expect_exact_restore();
}

TEST_F(Backups, ALinkWhoseOutcomeIsPastTheCutFindsItsRecord) {
  append_with_open_link();
  back_up();
  EXPECT_EQ(manifest()->state.shard(1).ordered.length, Offset(1));
  expect_exact_restore();
}

class BackupsOfSeparateShards : public Backups {
 protected:
  explicit BackupsOfSeparateShards(uint8_t tag_hash_version = kTagHashVersion)
      : Backups({.tag_hash_version = tag_hash_version, .storage_nodes = 6, .id_grace_records = 0}) {}
};

TEST_F(BackupsOfSeparateShards, ALinkThatIsOpenAtTheCutLearnsTheNumberOfItsDeletedRecord) {
  append_with_open_link();
  append(tag, 300, 1000);
  EXPECT_TRUE(cluster.engine(0).insist(Trim{cluster.state().tail() + 1}).ok());
  cluster.run_for(1s);
  back_up();
  EXPECT_GT(manifest()->shards[0].base.extent.length, Offset());
  EXPECT_EQ(manifest()->state.shard(1).links.completions.size(), 1);
  expect_exact_restore();
}

// The backup's cut has no completions, as if a version before 0.3.0 had made it. Shard 1 has two open links:
// one whose record is ordered, and one whose record never will be.
class OldBackups : public BackupsOfSeparateShards {
 protected:
  OldBackups() : BackupsOfSeparateShards(kForgeableTagHash) {
    const size_t stalled = cluster.drop({.types = {storage::LinkAdded::kType}});
    const Pending pending = cluster.engine(1).start(append_of(tag, "linked", {.also = {other_tag}}));
    cluster.run_for(10ms);
    cluster.engine(1).start(append_of(tag, "unfinished", {.also = {other_tag}}));
    cluster.run_for(10ms);
    keep_outcomes_unordered();
    cluster.network().remove_filter(stalled);
    cluster.network().add_filter([](const Host&, const Host&, const Message& message) {
      const auto added = message.as<storage::LinkAdded>();
      return added && added->epoch_offset.length > Offset(1) ? Treatment::kDrop : Treatment::kDeliver;
    });
    linked = cluster.engine(1).await(pending).seq;
    back_up();
    backup::Manifest old = *manifest();
    EXPECT_EQ(old.state.shard(1).ordered.length, Offset(2));
    old.state = from_old_snapshot(old.state);
    put_file(backup::kManifestName, backup::encode_manifest(old));
  }

  static double total(SimCluster& restored, Bytes metric) {
    double sum = 0;
    for (const Host* host : restored.hosts(Role::kStorage)) sum += host->metric(metric);
    return sum;
  }

  SeqNum linked;
};

TEST_F(OldBackups, TheirOpenLinksAskTheirHomes) { expect_exact_restore(); }

TEST_F(OldBackups, AHomeKeepsTheNumberPastATrimAndNewDisksUntilTheLinkIsClosed) {
  SimCluster restored(same_shape());
  const size_t no_answers = restored.drop({.types = {storage::TellOutcome::kType}});
  ASSERT_TRUE(restore(restored));
  restored.settle();
  Client& client = restored.engine(0);
  EXPECT_FALSE(client.call(Read{.tag = other_tag}, 200ms).ok());
  // Newer links don't wait, and neither does the dropping of their completions.
  const std::string third = restored.tag_on(1, "third");
  const SeqNum newer = client.insist(append_of(tag, "newer", {.also = {third}})).seq;
  EXPECT_THAT(client.read(third).seqs(), testing::ElementsAre(newer));
  for (size_t i = 0; i < 300; ++i) client.insist(append_of(tag, text(i), {.data = std::string(1000, 'd')}));
  EXPECT_TRUE(client.insist(Trim{restored.state().tail() + 1}).ok());
  restored.run_for(1s);
  EXPECT_EQ(total(restored, "storage_completions"), 0);
  for (const Address replica : std::vector(restored.state().shard(0).replicas)) {
    restored.node_at(replica).wipe();
    restored.node_at(replica).boot();
    restored.run_for(3s);
  }
  EXPECT_EQ(total(restored, "storage_kept_fates"), 3);

  restored.network().remove_filter(no_answers);
  EXPECT_EQ(client.insist(append_of(other_tag, "again", {.if_last = SeqNum()})).seq, linked);
  restored.run_for(1s);
  EXPECT_EQ(total(restored, "storage_kept_fates") + total(restored, "storage_open_links"), 0);
}

TEST_F(OldBackups, APrimaryThatWasReplacedDoesNotTrustAHomeThatHasDroppedTheNumber) {
  SimCluster restored(same_shape());
  const size_t no_answers = restored.drop({.types = {storage::TellOutcome::kType}});
  ASSERT_TRUE(restore(restored));
  restored.settle();
  const Node& replaced = restored.primary(1);
  const size_t deaf = restored.drop({.to = replaced.loops});
  restored.run_until("a new primary", [&] { return &restored.primary(1) != &replaced; });
  restored.network().remove_filter(no_answers);
  restored.run_until("the drop", [&] { return total(restored, "storage_kept_fates") == 0; });

  // It hears only the home and the reader, and only it hears the reader.
  restored.network().remove_filter(deaf);
  restored.network().add_filter([&](const Host&, const Host& to, const Message& message) {
    const bool for_it = &to == &replaced.host();
    const bool passes =
        message.type == wire::Fetch::kType ? for_it : !for_it || message.type == storage::TellOutcome::kType;
    return passes ? Treatment::kDeliver : Treatment::kDrop;
  });
  restored.run_for(500ms);
  EXPECT_FALSE(restored.engine(0).call(Read{.tag = other_tag, .upto = linked}, 500ms).ok());
}

TEST_F(Backups, TheCutHasTheTrimAndTheForgettingThatTheMarkersShow) {
  fill_and_trim();
  append("old0", 1);
  const size_t early = cluster.drop({.types = {PulledMarkers::kType}, .to = {machine}});
  start_backup();
  cluster.run_for(20ms);
  // The backup has no news of the metalog when it gets the markers.
  const size_t news = cluster.drop({.types = {wire::Update::kType}, .to = {machine}});
  EXPECT_TRUE(cluster.engine(0).insist(Trim{cluster.state().tail() + 1, true}).ok());
  cluster.run_for(100ms);
  cluster.network().remove_filter(early);
  cluster.run_for(1s);
  cluster.network().remove_filter(news);
  expect_success();
  EXPECT_EQ(manifest()->state.trims(), cluster.state().trims());
  expect_exact_restore();
}

TEST_F(Backups, AReplicaKeepsWhatASlowBackupHasYetToCopy) {
  append(tag, 300, 1000);
  options.bytes_per_second = 64 * kKiB;
  start_backup();
  cluster.run_for(500ms);
  trim(SeqNum(300));
  expect_success();
  EXPECT_EQ(manifest()->state.trims().before, SeqNum(1));
  expect_exact_restore();
}

TEST_F(Backups, OneThatHasDiedHoldsNoSpace) {
  append(tag, 300, 1000);
  options.bytes_per_second = 64 * kKiB;
  start_backup();
  cluster.run_for(500ms);
  machine->pause();
  trim(SeqNum(300));
  cluster.run_for(3s);
  for (const Host* host : cluster.hosts(Role::kStorage)) EXPECT_LT(host->metric("log_stored_bytes"), 200'000);
}

class BackupsOfSmallDisks : public Backups {
 protected:
  BackupsOfSmallDisks()
      : Backups({.log = {.segment_bytes = 64 * kKiB, .recent_bytes = 64 * kKiB, .capacity_bytes = kMiB}}) {}
};

TEST_F(BackupsOfSmallDisks, AFullDiskKeepsNothingForABackup) {
  for (size_t i = 0; cluster.engine(0).append(tag, text(i), {.data = std::string(4000, 'd')}).ok();) ++i;
  options.bytes_per_second = 16 * kKiB;
  start_backup();
  cluster.run_for(500ms);
  trim(cluster.state().tail());
  for (const Host* host : cluster.hosts(Role::kStorage)) EXPECT_EQ(host->health().problem, "");
  expect_success();
  expect_exact_restore();
}

TEST_F(Backups, OneThatATrimOvertakesTakesALaterCut) {
  append(other_tag, 5);
  append(tag, 300, 1000);
  options.bytes_per_second = 64 * kKiB;
  start_backup();
  cluster.run_for(500ms);
  machine->pause();
  append(other_tag, 5);
  trim(SeqNum(250));
  cluster.run_for(3s);
  machine->resume();
  expect_success();
  EXPECT_EQ(manifest()->state.tail(), SeqNum(310));
  expect_exact_restore();
}

// The replicas keep nothing for one that asks as seldom as this does at first.
TEST_F(Backups, ItSpeedsUpUntilItOutrunsTheTrims) {
  options.bytes_per_second = 500;
  options.timeout = 1h;
  for (const bool speeds_up : {false, true}) {
    options.speeds_up = speeds_up;
    append(tag, 100, 1000);
    start_backup();
    for (size_t rounds = 0; !outcome && rounds < 500; ++rounds) trim(append(tag, 10, 1000).back() - 50);
    ASSERT_TRUE(outcome);
    EXPECT_EQ(outcome->ok(), speeds_up);
  }
  expect_exact_restore();
}

TEST_F(Backups, ItCopiesFasterThanTheLogGrows) {
  options.bytes_per_second = 500;
  options.speeds_up = true;
  options.timeout = 1h;
  append(tag, 1000, 1000);
  start_backup();
  size_t appended = 0;
  for (; !outcome && appended < 1000; appended += 10) {
    append(tag, 10, 1000);
    cluster.run_for(500ms);
  }
  ASSERT_LT(appended, 500);
  expect_success();
}

TEST_F(Backups, ItOutlivesItsSourcesAndAllTheSequencers) {
  fill_and_trim();
  options.bytes_per_second = 64 * kKiB;
  start_backup();
  when(is_marker_page, [&] { cluster.followers(0).front()->crash(); });
  when(has_batches, [&] { cluster.power_cycle_all(); });
  expect_success();
  expect_exact_restore();
}

TEST_F(Backups, ItGivesUpOnAShardThatIsDownAndSaysSo) {
  append(tag, 3);
  for (const Node* node : cluster.nodes(Role::kStorage)) node->crash();
  options.timeout = 3s;
  start_backup();
  EXPECT_THAT(failure_of_backup(), HasSubstr("no replica of shard 0"));
  EXPECT_THAT(failure_of_restore(), HasSubstr("no finished backup"));
}

TEST_F(Backups, WhomItCannotReachStaysPrimary) {
  append(tag, 100, 1000);
  const Epoch epoch = cluster.state().shard(0).epoch;
  cluster.network().refuse_dials(*machine, cluster.primary(0).host());
  options.bytes_per_second = 16 * kKiB;
  back_up();
  EXPECT_EQ(cluster.state().shard(0).epoch, epoch);
}

TEST_F(Backups, AnInterruptedOneIsRefusedAndGoesOnWhereItWas) {
  append(tag, 300, 1000);
  options.bytes_per_second = 100'000;
  start_backup();
  cluster.run_for(2s);
  machine->power_loss();
  EXPECT_THAT(failure_of_restore(), HasSubstr("no finished backup"));
  EXPECT_LT(back_up().copied_bytes, 150'000);
  expect_exact_restore();
}

TEST_F(Backups, APowerCutAtAnyWriteLeavesTheLastBackupOrTheNew) {
  append(tag, 30, 1000);
  back_up();
  const Folder before = folder().backup();
  append(other_tag, 10, 1000);
  trim(SeqNum(30));
  for (size_t changes = 0; !HasFailure(); ++changes) {
    SCOPED_TRACE(changes);
    folder().restore(before);
    start_backup();
    machine->end_after_disk_changes(changes, Ending::kPowerLoss);
    const bool finished = await_backup().ok();
    expect_exact_restore();
    if (finished) break;
  }
}

TEST_F(Backups, AFullFolderFailsItAndKeepsTheLastBackup) {
  run_out_of_room();
  start_backup();
  EXPECT_EQ(await_backup().failure().error_number, ENOSPC);
  EXPECT_EQ(manifest()->state.tail(), SeqNum(3));
  expect_exact_restore();
}

TEST_F(Backups, OneThatRanOutOfRoomGoesOnOnceThereIsMore) {
  run_out_of_room();
  folder().options.capacity_bytes = kMiB;
  EXPECT_LT(back_up().copied_bytes, 150'000);
  expect_exact_restore();
}

TEST_F(Backups, OneThatRanOutOfRoomLeavesItToTheNextAfterATrim) {
  run_out_of_room();
  cluster.run_for(3s);  // Its source keeps the log for it so long.
  trim(append(tag, 10, 1000).front());
  back_up();
  expect_exact_restore();
}

TEST_F(Backups, ALongOneFreesWhatIsTrimmedMeanwhile) {
  append(tag, 100, 1000);
  const size_t no_probe = cluster.network().add_filter([](const Host&, const Host&, const Message& message) {
    const auto pull = message.as<BackupPull>();
    return pull && pull->shard == 1 ? Treatment::kDrop : Treatment::kDeliver;
  });
  start_backup();
  cluster.run_for(500ms);
  ASSERT_GT(folder().folder().used_bytes(), 100'000);
  machine->crash();
  cluster.run_for(3s);
  trim(append(tag, 1).front());
  start_backup();
  cluster.run_for(500ms);
  EXPECT_LT(folder().folder().used_bytes(), 20'000);
  cluster.network().remove_filter(no_probe);
  expect_success();
  expect_exact_restore();
}

TEST_F(Backups, AUsersFilesStayWhateverTheirNames) {
  const std::vector<std::string> names{"draft", "draft.new", "manifest.new"};
  for (const std::string& name : names) put_file(name, "my " + name + ".");
  append(tag, 30, 1000);
  options.bytes_per_second = 100'000;
  back_up();
  for (const std::string& name : names) EXPECT_EQ(folder().folder().file_with("my " + name + "."), name);
}

TEST_F(Backups, AnUnfinishedOneUnderItsOldNameGoesOn) {
  run_out_of_room();
  Folder old = folder().backup();
  old.rename(backup::kUnfinishedName, "draft");
  folder().restore(old);
  folder().options.capacity_bytes = kMiB;
  EXPECT_LT(back_up().copied_bytes, 150'000);
  EXPECT_EQ(folder().folder().find("draft"), nullptr);
}

TEST_F(Backups, DamageToAnyFileIsRefusedAndTheNextBackupMendsIt) {
  for (size_t i = 0; i < 6; ++i) append(text("tag", i), 5, 1000);
  trim(SeqNum(12));
  back_up();
  const Folder sound = folder().backup();
  for (const std::string& name : files()) {
    if (name == backup::kSpareName) continue;  // It is damaged together with the manifest.
    const uint64_t size = sound.find(name)->size();
    for (const uint64_t offset : {uint64_t{0}, uint64_t{9}, size / 2, size - 1}) {
      SCOPED_TRACE(text(name, " at ", offset));
      folder().restore(sound);
      folder().flip_bit(name, offset);
      if (name == backup::kManifestName) folder().flip_bit(backup::kSpareName, offset);
      EXPECT_THAT(failure_of_restore(), HasSubstr("damaged"));
    }
    start_backup();
    if (name == backup::kManifestName) {
      EXPECT_THAT(failure_of_backup(), HasSubstr("back up into another"));
      continue;
    }
    expect_success();
    expect_exact_restore();
  }
}

TEST_F(Backups, DamageToOneCopyOfTheManifestCostsNothingAndIsMended) {
  append(tag, 5, 1000);
  back_up();
  for (const char* name : {backup::kManifestName, backup::kSpareName, backup::kManifestName}) {
    folder().flip_bit(name, 100);
    expect_exact_restore();
    back_up();
  }
}

TEST_F(Backups, AMissingPieceIsRefusedAndAQuickBackupMendsIt) {
  append(tag, 30, 1000);
  back_up();
  Folder damaged = folder().backup();
  damaged.remove(manifest()->shards[0].log[1].name(0));
  folder().restore(damaged);
  EXPECT_THAT(failure_of_restore(), HasSubstr("is missing"));
  options.reread = false;
  back_up();
  expect_exact_restore();
}

TEST_F(Backups, AnotherClustersFolderIsLeftAlone) {
  back_up();
  const std::vector<std::string> before = files();
  SimCluster other({.seed = 2});
  back_up_from(other);
  start_backup();
  EXPECT_THAT(failure_of_backup(), HasSubstr("another cluster"));
  EXPECT_EQ(files(), before);
}

TEST_F(Backups, TheFolderGoesOnAfterARestoreFromItButNotFromAnOlderOne) {
  append(tag, 3);
  back_up();
  const Folder older = folder().backup();
  append(tag, 30, 1000);
  // What this leaves is of a history that the restore takes back.
  options.bytes_per_second = 16 * kKiB;
  start_backup();
  cluster.run_for(1s);
  machine->crash();
  const Folder drafted = folder().backup();
  back_up();
  const Folder newer = folder().backup();

  folder().restore(older);
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle());
  back_up_from(restored);
  append(tag, 100, 10);
  folder().restore(newer);
  start_backup();
  EXPECT_THAT(failure_of_backup(), HasSubstr("was restored to a point before"));

  folder().restore(drafted);
  back_up();
  SimCluster again(same_shape());
  ASSERT_TRUE(restore(again));
  ASSERT_TRUE(again.settle());
  const Answer read = again.engine(0).read(tag);
  ASSERT_EQ(read.records.size(), 103);
  EXPECT_EQ(read.records[3].id, restored.engine(0).read(tag).records[3].id);
}

TEST_F(Backups, OneThatOutlivesARestoreTakesNothingOfTheNewHistory) {
  append(tag, 3);
  back_up();
  append(tag, 30, 1000);
  options.bytes_per_second = 16 * kKiB;
  start_backup();
  cluster.run_for(500ms);
  machine->pause();
  ASSERT_TRUE(restore(cluster));
  cluster.run_for(2s);
  append(tag, 60, 1000);
  cluster.network().partition({machine}, cluster.hosts(Role::kSequencer));
  machine->resume();
  cluster.run_for(100ms);
  const double copied = machine->metric("backup_copied_bytes_total");
  cluster.run_for(5s);
  EXPECT_EQ(machine->metric("backup_copied_bytes_total"), copied);
  cluster.network().heal();
  EXPECT_THAT(failure_of_backup(), HasSubstr("restored from a backup"));
}

TEST_F(Backups, TheCutsIncarnationEndsAtTheCut) {
  append(tag, 3);
  back_up();
  const State cut = manifest()->state;
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle());
  const Incarnations& incarnations = restored.state().incarnations();
  EXPECT_TRUE(incarnations.reaches(cut.incarnations().current(), cut.tail()));
  EXPECT_FALSE(incarnations.reaches(cut.incarnations().current(), cut.tail() + 1));
  EXPECT_FALSE(incarnations.reaches(cut.incarnations().current(), cut.index() + 1));
}

TEST_F(Backups, AStorageNodeThatWasLeftOutHalts) {
  append(tag, 3);
  back_up();
  append(tag, 3);
  cluster.run_for(2s);
  ASSERT_TRUE(restore(cluster, {&cluster.storage(0)}));
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.storage(0).host().halt_reason());
  EXPECT_EQ(cluster.engine(0).read(tag).records.size(), 3);
}

TEST_F(Backups, RestoredStorageNodesHaltUnderSequencersThatWereLeftOut) {
  append(tag, 3);
  back_up();
  append(tag, 3);
  ASSERT_TRUE(restore(cluster, {&cluster.sequencer(0), &cluster.sequencer(1), &cluster.sequencer(2)}));
  cluster.run_for(2s);
  for (const Host* host : cluster.hosts(Role::kStorage)) EXPECT_TRUE(host->halt_reason());
}

class BackupsOfHolds : public Backups {
 protected:
  // Its records lie among others, and one has its home on the other shard.
  void hold(const std::string& held) {
    append(held, 2, 1000);
    EXPECT_TRUE(cluster.engine(0).append(held, "hold", {.hold = wire::HoldChange::kHold}).ok());
    EXPECT_TRUE(cluster.engine(0).append(other_tag, held, {.also = {held}}).ok());
    append(held, 20, 1000);
  }

  void trim_everything() {
    append(tag, 100, 1000);
    trim(append(other_tag, 100, 1000).back() + 1);
    cluster.run_for(16s);
  }

  const std::string first = cluster.tag_on(0, "first");
  const std::string second = cluster.tag_on(0, "second");
};

TEST_F(BackupsOfHolds, RecordsThatOnlyTheHeldFilesHaveAreRestored) {
  hold(first);
  trim_everything();
  back_up();
  const backup::ShardManifest shard = manifest()->shards[0];
  EXPECT_GT(shard.base.max_seq, SeqNum(24));
  EXPECT_GT(shard.holds.file.size_bytes, 20'000);
  expect_exact_restore({.storage_nodes = 5});
}

TEST_F(BackupsOfHolds, ARestoredClusterCarriesWhatTheFolderHasOnlyInItsLog) {
  hold(first);
  trim_everything();
  hold(second);
  append(tag, 400, 1000);
  back_up();
  trim(cluster.state().tail() - 390);
  back_up();
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle());
  ASSERT_TRUE(restored.engine(0).insist(Trim{restored.state().tail() + 1}).ok());
  restored.run_for(20s);
  restored.power_cycle_all();
  ASSERT_TRUE(restored.settle());
  EXPECT_EQ(restored.engine(0).held().size(), 2);
  for (const std::string& held : {first, second}) {
    EXPECT_EQ(restored.engine(0).read(held).records.size(), 24);
    EXPECT_EQ(restored.engine(0).read(held).seqs(), cluster.engine(0).read(held).seqs());
  }
}

TEST_F(BackupsOfHolds, AHeldFileIsCopiedOnceUnlessItsReplicaRestarts) {
  cluster.drop(
      {.types = {BackupPull::kType}, .to = {&cluster.storage(1).host(), &cluster.storage(2).host()}});
  hold(first);
  trim_everything();
  back_up();
  trim_everything();
  EXPECT_LT(back_up().copied_bytes, 10'000);
  expect_exact_restore();
  cluster.power_cycle_all();
  trim_everything();
  EXPECT_GT(back_up().copied_bytes, 20'000);
  expect_exact_restore();
}

TEST_F(BackupsOfHolds, AHeldFileThatIsRewrittenIsCopiedAfresh) {
  for (size_t i = 0; i < 5; ++i) hold(cluster.tag_on(0, text("brief", i)));
  hold(first);
  trim_everything();
  const BackupSummary before = back_up();
  for (size_t i = 0; i < 5; ++i)
    EXPECT_TRUE(cluster.engine(0).insist(Release{cluster.tag_on(0, text("brief", i))}).ok());
  trim_everything();
  trim_everything();
  EXPECT_LT(back_up().total_bytes, before.total_bytes / 2);
  expect_exact_restore();
}

struct BackupsOfLargeHolds : Backups {
  BackupsOfLargeHolds()
      : Backups(
            {.shards = 1,
             .log = {.segment_bytes = 256 * kKiB, .recent_bytes = 256 * kKiB, .capacity_bytes = 24 * kMiB},
             .id_grace_records = 0}) {
    EXPECT_TRUE(cluster.engine(0).append(tag, "hold", {.hold = wire::HoldChange::kHold}).ok());
    append(tag, 200, 20'000);
    trim(append("filler", 100, 20'000).back() + 1);
    cluster.run_for(16s);
  }
};

TEST_F(BackupsOfLargeHolds, OneEndsThoughEachPurgeRewritesTheHeldFile) {
  options.bytes_per_second = kMiB;
  start_backup();
  for (int i = 0; i < 30 && !outcome; ++i, cluster.run_for(2s))
    cluster.engine(0).erase({text("stranger", i), cluster.state().tail()});
  ASSERT_TRUE(outcome) << folder().folder().used_bytes() << " bytes in the folder";
  expect_success();
  expect_exact_restore();
}

TEST_F(BackupsOfLargeHolds, OneThatCopiesAHeldFileFillsNoDisk) {
  options.bytes_per_second = 256 * kKiB;
  start_backup();
  for (int second = 0; second < 12; ++second) {
    append("filler", 150, 20'000);
    for (const Host* host : cluster.hosts(Role::kStorage))
      ASSERT_LT(host->metric("log_stored_bytes"), 22 * kMiB) << second;
    ASSERT_TRUE(cluster.engine(0).insist(Trim{cluster.state().tail()}).ok());
    cluster.run_for(1s);
    for (const Host* host : cluster.hosts(Role::kStorage)) ASSERT_EQ(host->health().problem, "") << second;
    // One that stays full falls behind, and then copies its shard anew.
    for (const Host* host : cluster.hosts(Role::kStorage))
      ASSERT_LT(host->metric("storage_held_written_bytes_total"), 6 * kMiB) << second;
  }
  expect_success();
  expect_exact_restore();
}

TEST_F(BackupsOfLargeHolds, APurgeWaitsForNoneThatKeepsDying) {
  options.bytes_per_second = 256 * kKiB;
  start_backup();
  cluster.run_for(3s);
  const wire::EraseCommand call{tag, cluster.state().tail()};
  for (int tries = 0; !cluster.engine(0).erase(call); cluster.run_for(3s)) {
    ASSERT_LT(++tries, 10);
    start_backup();
  }
}

TEST_F(BackupsOfLargeHolds, OneIsExactThoughHoldsReleasesTrimsAndErasuresKeepComing) {
  Client& client = cluster.engine(0);
  Random random(1);
  options.bytes_per_second = 512 * kKiB;
  options.speeds_up = true;
  const auto hold = [&](const std::string& name, const std::string& data) {
    EXPECT_TRUE(client.insist(append_of(name, "hold", {.data = data, .hold = wire::HoldChange::kHold})).ok());
  };
  for (int round = 0, step = 0; round < 3; ++round) {
    hold(text("person", round), "secret");
    trim(append("filler", 50, 20'000).back() + 1);
    // The held files get other names, so the backup copies them whole, and its cut comes after the erasure.
    cluster.power_cycle_all();
    cluster.settle();
    start_backup();
    cluster.run_for(300ms);
    const wire::EraseCommand call{text("person", round), cluster.state().tail()};
    for (client.erase(call); !outcome; cluster.run_for(random.between(100ms, 1s))) {
      ASSERT_LT(++step, 100);
      append("filler", random.below(100), 20'000);
      hold(text("brief", step), std::string(random.below(50'000), 'b'));
      EXPECT_TRUE(client.insist(Release{text("brief", step - 3)}).ok());
      EXPECT_TRUE(client.insist(Trim{cluster.state().tail(), random.chance(0.3)}).ok());
      client.erase({text("stranger", step), cluster.state().tail()});
    }
    expect_success();
    EXPECT_EQ(folder().folder().file_with("secret"), "");
    expect_exact_restore();
    client.erase_and_wait(call);
    EXPECT_EQ(cluster.find_on_disks("secret"), "");
  }
}

TEST_F(BackupsOfLargeHolds, ANewReplicaCatchesUpThoughEachPurgeRewritesTheHeldFile) {
  Host& fresh = *cluster.followers(0)[0]->loops[0];
  fresh.crash();
  fresh.disk().restore({});
  fresh.options.link.bytes_per_second = 8 * kMiB;
  fresh.boot();
  for (int i = 0; i < 600 && (i < 10 || !cluster.unsettled().empty()); ++i, cluster.run_for(100ms))
    cluster.engine(0).erase({text("stranger", i), cluster.state().tail()});
  EXPECT_EQ(cluster.unsettled(), "");
}

TEST_F(BackupsOfHolds, ADamagedCopyOfAHeldFileIsRefusedAndMended) {
  hold(first);
  trim_everything();
  back_up();
  folder().flip_bit(manifest()->shards[0].held.front().name(0), 100);
  EXPECT_THAT(failure_of_restore(), HasSubstr("damaged"));
  back_up();
  expect_exact_restore();
}

class BackupsWithRetention : public Backups {
 protected:
  BackupsWithRetention() : Backups({.retention = {.age = 10s}}) {}
};

TEST_F(BackupsWithRetention, RecordsDoNotAgeInTheFolder) {
  append(tag, 3);
  back_up();
  SimCluster restored(same_shape());
  for (Host* host : restored.world().hosts()) host->jump_wall_clock(24h);
  ASSERT_TRUE(restore(restored));
  restored.run_for(8s);
  EXPECT_EQ(restored.engine(0).read(tag).records.size(), 3);
  restored.run_for(4s);
  EXPECT_EQ(restored.engine(0).read(tag).error, wire::ErrorCode::kTrimmed);
}

class BackupsOfOldEpochs : public Backups {
 protected:
  BackupsOfOldEpochs() : Backups({.kept_epochs = 2}) {}
};

TEST_F(BackupsOfOldEpochs, BatchesOfForgottenEpochsAreRestored) {
  std::vector<SeqNum> seqs;
  while (cluster.state().shard(0).known_from() == Offset()) {
    seqs.push_back(append(tag, 1).front());
    cluster.primary(0).restart();
    cluster.settle();
  }
  back_up();
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle());
  EXPECT_EQ(restored.engine(0).read(tag).seqs(), seqs);
}

}  // namespace
}  // namespace metalog::sim
