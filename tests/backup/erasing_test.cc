// Erasures that are ordered after a backup's cut, while it still copies.
#include "backup/rig.h"
#include "common/wire/erasure_pause.h"

namespace metalog::sim {
namespace {

constexpr size_t kRecords = 10;

// It becomes true when a backup asks for a pause.
std::shared_ptr<const bool> watch_for_a_pause(Network& network) {
  const auto is_asked = std::make_shared<bool>();
  network.add_filter([is_asked](const Host& /*from*/, const Host& /*to*/, const Message& sent) {
    *is_asked |= sent.type == wire::PauseErasures::kType;
    return Treatment::kDeliver;
  });
  return is_asked;
}

class ErasingPastTheCut : public testing::Test, public Rig {
 protected:
  explicit ErasingPastTheCut(const ClusterOptions& shape = {}) : Rig(shape) {
    for (size_t i = 0; i < kRecords; ++i) {
      seqs.push_back(client.append(person, text("move", i), {.data = "secret", .also = {city}}).seq);
      append(filler, 6, 1000);
    }
    options.bytes_per_second = 32 * kKiB;
  }

  void copy_a_part() {
    start_backup();
    cluster.run_for(700ms);
    ASSERT_FALSE(outcome);
    ASSERT_NE(folder().folder().file_with("secret"), "");
  }

  void expect_success() {
    const Result<BackupSummary> summary = await_backup();
    ASSERT_TRUE(summary) << summary.failure().message;
  }

  // A scan and the further tag must both give the data of so many of the person's records.
  void expect_data_of(size_t count, SimCluster& target) {
    ASSERT_TRUE(target.settle()) << target.unsettled();
    for (const std::string& tag : {std::string(), city}) {
      const auto has_data = [&](const ReadRecord& read) {
        return read.tag == person && read.id != kErasedId;
      };
      EXPECT_EQ(std::ranges::count_if(target.engine(0).read(tag).records, has_data), count) << tag;
    }
  }

  void expect_restored_data_of(size_t count) {
    SimCluster restored(same_shape());
    ASSERT_TRUE(restore(restored));
    expect_data_of(count, restored);
  }

  // As release 0.3.0 may have.
  void list_the_erasure_in_the_manifest() {
    backup::Manifest old = *manifest();
    old.later_erasures = {cluster.state().erasures().at(1)};
    old.later_erasures[0].upto = std::min(old.later_erasures[0].upto, old.state.tail());
    put_file(backup::kManifestName, backup::encode_manifest(old));
  }

  Client& client = cluster.engine(0);
  const std::string person = cluster.tag_on(0, "person");
  const std::string filler = cluster.tag_on(0, "filler");
  const std::string city = cluster.tag_on(1, "city");
  std::vector<SeqNum> seqs;
};

TEST_F(ErasingPastTheCut, IsRestoredWholeAndPurged) {
  copy_a_part();
  client.erase({person, client.tail()});
  expect_success();
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  expect_data_of(0, restored);
  restored.run_until("a purge", [&] { return restored.find_on_disks("secret").empty(); });
  expect_exact_restore();
}

TEST_F(ErasingPastTheCut, SparesWhatLiesPastItsUpto) {
  copy_a_part();
  client.erase({person, seqs[kRecords - 3]});
  expect_success();
  expect_restored_data_of(2);
  expect_exact_restore();
}

TEST_F(ErasingPastTheCut, IsRestoredWithTheAppendsBeforeIt) {
  copy_a_part();
  client.append(person, "correction", {.data = "new address", .also = {city}});
  client.erase({person, seqs.back()});
  expect_success();
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  expect_data_of(1, restored);
  restored.run_until("a purge", [&] { return restored.find_on_disks("secret").empty(); });
}

TEST_F(ErasingPastTheCut, SparesWhatTheRestoredClusterPutsInTheSamePlaces) {
  copy_a_part();
  for (int i = 0; i < 3; ++i) {
    cluster.power_cycle_all();
    ASSERT_TRUE(cluster.settle());
  }
  client.erase({person, append(person, 5).back()});
  expect_success();
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle());
  Client& later = restored.engine(0);
  ASSERT_TRUE(later.insist(append_of(person, "back", {.data = "new address", .also = {city}})).ok());
  later.erase_and_wait({"stranger", later.tail()});
  expect_data_of(1, restored);
}

TEST_F(ErasingPastTheCut, IsRestoredThoughOnlyTheReplicasKnewOfIt) {
  copy_a_part();
  cluster.network().partition({machine}, cluster.hosts(Role::kSequencer));
  client.erase({person, client.tail()});
  cluster.run_for(5s);
  cluster.network().heal();
  expect_success();
  expect_restored_data_of(0);
}

TEST_F(ErasingPastTheCut, IsRestoredFromABackupThatWasInterrupted) {
  copy_a_part();
  client.erase({person, client.tail()});
  cluster.run_for(500ms);
  back_up();
  EXPECT_EQ(folder().folder().file_with("secret"), "");
  expect_restored_data_of(0);
}

TEST_F(ErasingPastTheCut, KeepsNoBackupFromEnding) {
  copy_a_part();
  for (size_t i = 0; i < 500 && !outcome; ++i, cluster.run_for(10ms))
    client.erase({text("stranger", i), client.tail()});
  ASSERT_TRUE(outcome);
  expect_success();
  expect_exact_restore();
}

TEST_F(ErasingPastTheCut, LeavesTheFolderWithTheRestoredClustersNextBackup) {
  copy_a_part();
  client.erase({person, client.tail()});
  expect_success();
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle());
  back_up_from(restored);
  EXPECT_LT(back_up().copied_bytes, 1000);
  EXPECT_EQ(folder().folder().file_with("secret"), "");
}

TEST_F(ErasingPastTheCut, ThatAnOldManifestListsIsRestoredAndSparesTheSamePlaces) {
  back_up();
  for (int i = 0; i < 3; ++i) {
    cluster.power_cycle_all();
    ASSERT_TRUE(cluster.settle());
  }
  client.erase({person, append(person, 5).back()});
  list_the_erasure_in_the_manifest();
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  expect_data_of(0, restored);
  ASSERT_TRUE(
      restored.engine(0).insist(append_of(person, "back", {.data = "new address", .also = {city}})).ok());
  restored.run_until("a purge", [&] { return restored.find_on_disks("secret").empty(); });
  expect_data_of(1, restored);
}

TEST_F(ErasingPastTheCut, LeavesNothingInTheBackupOfAClusterThatWasRestoredWithoutIt) {
  const uint64_t whole_bytes = back_up().copied_bytes;
  SimCluster restored(same_shape());
  ASSERT_TRUE(restore(restored));
  ASSERT_TRUE(restored.settle());
  client.erase({person, client.tail()});
  list_the_erasure_in_the_manifest();
  back_up_from(restored);
  EXPECT_GE(back_up().copied_bytes, whole_bytes);  // Any of the folder's pieces may lack the person's data.
  expect_restored_data_of(kRecords);
}

// It copies about 14 records a second, and 25 without its rate.
struct ChasingErasures : ErasingPastTheCut {
  ChasingErasures() {
    options.erasure_pause = 500ms;
    append(filler, 40, 1000);
    start_backup();
    machine->options.link.delay = 20ms;
  }

  void append_and_erase(size_t count, Duration gap) {
    for (size_t i = 0; i < count && !outcome; ++i, cluster.run_for(gap))
      client.erase({"stranger", append(filler, 1, 1000).back()});
  }
};

TEST_F(ChasingErasures, EndsThoughItGainsSlowly) {
  append_and_erase(1000, 105ms);
  ASSERT_TRUE(outcome);
  expect_success();
  expect_exact_restore();
}

TEST_F(ChasingErasures, PausesThemAgainIfABurstHasWastedThePause) {
  for (const auto is_paused = watch_for_a_pause(cluster.network()); !*is_paused && !outcome;)
    append_and_erase(1, 50ms);
  for (size_t i = 0; i < 5000 && !outcome; ++i, cluster.run_for(20ms))
    client.erase({text("stranger", i), client.tail()});
  ASSERT_TRUE(outcome);
  expect_success();
  expect_exact_restore();
}

// Several programs each keep appending a new address, and erasing the one before.
class SteadyErasures : public testing::Test, public Rig {
 protected:
  static constexpr size_t kPeople = 8;

  SteadyErasures() {
    options.bytes_per_second = 32 * kKiB;
    for (size_t i = 0; i < kPeople; ++i) first_.push_back(append(text("person", i), 1).back());
    back_up();
    machine->options.link.delay = 5ms;  // So no round fits between two erasures.
    for (size_t i = 0; i < kPeople; ++i) correct(text("person", i), first_[i]);
    start_backup();
  }

  void expect_an_address_for_each() {
    SimCluster restored(same_shape());
    ASSERT_TRUE(restore(restored));
    ASSERT_TRUE(restored.settle());
    expect_log_of(*manifest(), truth, restored);
    std::set<std::string> tags;
    for (const auto& [seq, record] : truth.records(manifest()->state)) {
      if (!record.erased) tags.insert(record.tag);
    }
    EXPECT_EQ(tags.size(), kPeople);
  }

  Duration longest_erase{};

 private:
  void correct(const std::string& tag, SeqNum old) {
    cluster.engine(0).start(append_of(tag, text("after", old)), 60s, [this, tag, old](const Answer& made) {
      cluster.engine(0).start(
          wire::EraseCommand{tag, old}, 60s,
          [this, tag, seq = made.seq, began = cluster.world().now()](const Answer& erased) {
            longest_erase = std::max(longest_erase, cluster.world().now() - began);
            if (erased.ok()) correct(tag, seq);
          });
    });
  }

  std::vector<SeqNum> first_;
};

TEST_F(SteadyErasures, WaitForTheBackupToReachOneCut) {
  const Result<BackupSummary> summary = await_backup();
  ASSERT_TRUE(summary) << summary.failure().message;
  cluster.run_for(300ms);
  EXPECT_GT(cluster.state().erasures().count(), manifest()->state.erasures().count());
  EXPECT_LT(longest_erase, 2s);
  expect_an_address_for_each();
}

TEST_F(SteadyErasures, WaitUnderTheNextLeaderToo) {
  cluster.run_until("the pause", [is_paused = watch_for_a_pause(cluster.network())] { return *is_paused; });
  cluster.run_for(10ms);
  ASSERT_FALSE(outcome);
  cluster.leader()->restart();
  const Result<BackupSummary> summary = await_backup();
  ASSERT_TRUE(summary) << summary.failure().message;
  expect_an_address_for_each();
}

TEST_F(SteadyErasures, WaitNoLongerThanAllowedAndThePreviousBackupStaysWhole) {
  options.erasure_pause = 15ms;
  start_backup();
  const Result<BackupSummary> summary = await_backup();
  ASSERT_FALSE(summary);
  EXPECT_THAT(summary.failure().message, testing::HasSubstr("--pause-erasures"));
  EXPECT_LT(longest_erase, 50ms);
  EXPECT_EQ(manifest()->state.tail(), SeqNum(kPeople));
  expect_an_address_for_each();
}

struct ErasingManyPastTheCut : ErasingPastTheCut {
  ErasingManyPastTheCut() : ErasingPastTheCut({.kept_erasures = 0}) {}

  void erase_until_compacted() {
    for (const std::string& tag : {person, person + "2", person + "3"})
      client.erase_and_wait({tag, client.tail()});
    ASSERT_GT(cluster.state().erasures().compacted(), 0);
  }
};

TEST_F(ErasingManyPastTheCut, IsRestoredThoughTheMetalogNoLongerListsIt) {
  copy_a_part();
  erase_until_compacted();
  ASSERT_FALSE(outcome);
  expect_success();
  expect_restored_data_of(0);
}

TEST_F(ErasingManyPastTheCut, LeavesNoDataBehindALaterCutThatNoLongerListsIt) {
  copy_a_part();
  append(filler, 1);
  erase_until_compacted();
  expect_success();
  EXPECT_EQ(folder().folder().file_with("secret"), "");
  expect_restored_data_of(0);
}

TEST_F(ErasingManyPastTheCut, IsRestoredThoughTheBackupNeverSawItListed) {
  copy_a_part();
  cluster.network().partition({machine}, cluster.hosts(Role::kSequencer));
  erase_until_compacted();
  for (const Node* node : cluster.nodes(Role::kSequencer)) {
    node->crash();  // It forgets the newest entries.
    node->boot();
  }
  cluster.run_for(3s);
  cluster.network().heal();
  expect_success();
  expect_restored_data_of(0);
}

}  // namespace
}  // namespace metalog::sim
