// Erasures that come after a backup has ended, and a restore on the same disks. Each sequencer is a host.
#include "backup/rig.h"
#include "common/wire/panel.h"
#include "server/sequencer/raft/messages.h"

namespace metalog::sim {
namespace {

class LaterErasures : public testing::Test, public Rig {
 protected:
  explicit LaterErasures(const ClusterOptions& shape = {}) : Rig(shape) {
    for (const char* person : {"ann", "bob", "ann", "eve"}) note(person);
    back_up();
  }

  SeqNum note(const std::string& person) {
    const std::string id = text(person, " at ", ++notes);
    return client.insist(append_of(person, id, {.data = "address of " + id, .also = {"city"}})).seq;
  }

  void erase(const std::string& person) { client.erase({person, client.tail()}); }

  std::vector<std::string> restored_data() {
    EXPECT_TRUE(restore(cluster));
    return data();
  }

  // The IDs of the records that have their data. It asks at once, since even the first answer must be right.
  std::vector<std::string> data() {
    std::vector<std::string> found;
    for (const ReadRecord& record : client.insist(Read{.tag = "city"}).records) {
      if (record.id != kErasedId) found.push_back(record.id);
    }
    return found;
  }

  Client& client = cluster.engine(0);
  size_t notes = 0;
};

using testing::ElementsAre;

TEST_F(LaterErasures, StayInForceAndSpareNewRecords) {
  for (int i = 0; i < 5; ++i) note("ann");
  erase("ann");
  EXPECT_THAT(restored_data(), ElementsAre("bob at 2", "eve at 4"));
  EXPECT_EQ(complete_metalogs, 3);
  note("ann");
  cluster.run_for(10s);
  EXPECT_EQ(cluster.find_on_disks("address of ann at 3"), "");
  cluster.power_cycle_all();
  EXPECT_THAT(data(), ElementsAre("bob at 2", "eve at 4", "ann at 10"));
}

TEST_F(LaterErasures, SpareWhatTheySparedBefore) {
  client.erase({"ann", SeqNum(2)});
  ASSERT_TRUE(restore(cluster));
  cluster.run_for(10s);
  EXPECT_EQ(cluster.find_on_disks("address of ann at 1"), "");
  cluster.power_cycle_all();
  EXPECT_THAT(data(), ElementsAre("bob at 2", "ann at 3", "eve at 4"));
}

TEST_F(LaterErasures, OutlastAnInterruptedRestoreAndASecondOne) {
  erase("ann");
  ASSERT_TRUE(restore(cluster));
  EXPECT_THAT(restored_data(), ElementsAre("bob at 2", "eve at 4"));
  erase("bob");
  EXPECT_THAT(restored_data(), ElementsAre("eve at 4"));
  EXPECT_EQ(complete_metalogs, 0);  // The rig keeps no folder that it has replaced.
}

struct LaterErasuresOnOneHost : LaterErasures, testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Each, LaterErasuresOnOneHost, testing::Range<size_t>(0, 3));

TEST_P(LaterErasuresOnOneHost, ReachTheOthers) {
  erase("ann");
  cluster.settle();
  cluster.sequencer((GetParam() + 1) % 3).crash();
  erase("bob");
  cluster.sequencer((GetParam() + 2) % 3).wipe();
  EXPECT_THAT(restored_data(), ElementsAre("eve at 4"));
  EXPECT_EQ(complete_metalogs, 2);
}

TEST_P(LaterErasuresOnOneHost, ReachTheOthersFromStorageThoughEverySequencerIsOld) {
  std::vector<Folder> earlier;
  for (Host* host : cluster.hosts(Role::kSequencer)) earlier.push_back(host->disk().backup());
  client.erase_and_wait({"ann", client.tail()});
  for (const Node& node : cluster.nodes()) node.crash();
  for (size_t i = 0; i < 3; ++i) cluster.sequencer(i).disk().restore(earlier[i]);
  const Node& keeper = cluster.storage(GetParam());
  EXPECT_TRUE(read_old_folders(*manifest(), {&keeper}).has_complete_storage());
  const Node& unaware = cluster.storage((GetParam() + 1) % 3);
  unaware.wipe();
  ASSERT_TRUE(restore(cluster));
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    if (node != &unaware) node->crash();
  }
  EXPECT_EQ(client.call(Read{.tag = "city"}, 3s).error, wire::ErrorCode::kUnavailable);
  for (const Node* node : cluster.nodes(Role::kStorage)) node->boot();
  EXPECT_THAT(data(), ElementsAre("bob at 2", "eve at 4"));
  cluster.run_for(10s);
  EXPECT_EQ(cluster.find_on_disks("address of ann"), "");
  for (const Node& node : cluster.nodes()) EXPECT_EQ(node.disk().folder().find("carried"), nullptr);
}

// No host has all, and the leader may have none.
TEST_P(LaterErasuresOnOneHost, AddUpWithThoseOfAnotherBeforeAnythingIsServed) {
  const Node& one = cluster.sequencer(GetParam());
  const Node& other = cluster.sequencer((GetParam() + 1) % 3);
  const auto restore_to_new_disks = [&](const std::map<const Node*, Folder>& except) {
    for (const Node& node : cluster.nodes()) node.wipe();
    for (const auto& [node, folder] : except) node->disk().restore(folder);
    ASSERT_TRUE(restore(cluster));
  };
  std::map<const Node*, Folder> old;
  for (const auto& [node, person] : {std::pair(&one, "ann"), {&other, "bob"}}) {
    erase(person);
    cluster.run_for(100ms);
    old[node] = node->disk().backup();
    restore_to_new_disks({});
  }
  restore_to_new_disks(old);
  const size_t slow = cluster.drop({.types = {wire::Carried::kType}, .from = {&one.host(), &other.host()}});
  EXPECT_EQ(client.call(Read{.tag = "city"}, 3s).error, wire::ErrorCode::kUnavailable);
  const auto status = decode<wire::ClusterStatus>(client.insist(wire::StatusCommand{}).text).value();
  EXPECT_THAT(status.shards.at(0).problem, testing::HasSubstr("to pass on the erasures"));
  cluster.network().remove_filter(slow);
  EXPECT_THAT(data(), ElementsAre("eve at 4"));
}

TEST_F(LaterErasures, KeepOutAReleaseThatWouldIgnoreThemUntilTheyAreInForce) {
  const SoftwareRelease second{"second", kSecondClusterVersion};
  SimCluster old(with_same_id({.release = second}));
  ASSERT_TRUE(old.settle());
  old.engine(0).append("ann", "address");
  folder().restore({});
  back_up_from(old);
  back_up();
  old.engine(0).erase({"ann", old.engine(0).tail()});
  ASSERT_TRUE(restore(old));
  old.run_for(1s);
  for (const Node* node : {&old.sequencer(0), &old.storage(0)})
    EXPECT_THAT(node->host().halt_reason(), testing::Optional(testing::HasSubstr("is too old")));
  for (const SoftwareRelease& release : {this_release(), second}) {
    old.install(release);
    for (const Node& node : old.nodes()) node.restart();
    ASSERT_TRUE(old.settle()) << release.name;
    EXPECT_EQ(old.engine(0).insist(Read{.tag = "ann"}).error, wire::ErrorCode::kTrimmed);
    old.run_for(1s);
  }
}

TEST_F(LaterErasures, ArePurgedThoughTheirListCanNotBeSavedWhichARestoreNotices) {
  const Node& node = cluster.storage(0);
  cluster.run_for(2s);
  node.disk().options.unopenable = "erasures.new";
  client.erase_and_wait({"ann", client.tail()});
  EXPECT_FALSE(read_old_folders(*manifest(), {&node}).has_complete_storage());
  node.disk().options.unopenable.clear();
  note("eve");
  cluster.run_for(2s);
  EXPECT_TRUE(read_old_folders(*manifest(), {&node}).has_complete_storage());
}

struct LaterErasuresBehindRelays : LaterErasures {
  LaterErasuresBehindRelays()
      : LaterErasures({.relays = 2, .metalog_file_bytes = 512 * kKiB, .tuning = {.fan_out = 2}}) {}
};

TEST_F(LaterErasuresBehindRelays, ArePassedOnInSeveralParts) {
  const SeqNum tail = client.tail();
  std::vector<Pending> calls;
  calls.reserve(2 * kMaxEraseWeight);
  for (uint64_t i = 0; i < 2 * kMaxEraseWeight; ++i)
    calls.push_back(client.start(wire::Command(wire::EraseCommand{text("visitor/", i), tail}), 60s));
  for (const Pending& call : calls) ASSERT_TRUE(client.await(call).ok());
  client.erase_and_wait({"ann", tail});
  for (const Node* sequencer : cluster.nodes(Role::kSequencer)) sequencer->wipe();
  EXPECT_THAT(restored_data(), ElementsAre("bob at 2", "eve at 4"));
  EXPECT_EQ(cluster.state().erasures().count(), 2 * kMaxEraseWeight + 1);
}

struct LaterErasuresOfADeposedLeader : LaterErasures, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Restores, LaterErasuresOfADeposedLeader, testing::Values(1, 2));

TEST_P(LaterErasuresOfADeposedLeader, DisplaceNoneThatWasAcknowledged) {
  const Node& old = *cluster.leader();
  const SeqNum tail = client.tail();
  const size_t lost = cluster.drop({.types = {raft::AppendEntries::kType}, .from = {&old.host()}});
  for (int i = 0; i < 20; ++i)
    cluster.engine(1).start(wire::Command(wire::EraseCommand{text("visitor/", i), tail}), 20ms);
  cluster.run_for(50ms);
  old.crash();
  ASSERT_GT(read_old_folders(*manifest(), {&old}).erasures().size(), 1);
  cluster.network().remove_filter(lost);
  erase("ann");
  // The second restore finds a cluster that has never started.
  for (int restores = 0; restores < GetParam(); ++restores) {
    for (const Node& node : cluster.nodes()) node.crash();
    ASSERT_TRUE(restore(cluster));
  }
  for (const Node* node : cluster.nodes(Role::kEngine)) node->boot();
  EXPECT_THAT(data(), ElementsAre("bob at 2", "eve at 4"));
}

TEST_F(LaterErasures, AreInDoubtOnAHostWhoseStorageHasSeenMoreEntries) {
  cluster.run_for(1s);
  const Node& sequencer = cluster.sequencer(0);
  const Folder earlier = sequencer.host().disk().backup();
  erase("ann");
  cluster.run_for(2s);
  for (const Node& node : cluster.nodes()) node.crash();
  const std::vector<const Node*> host{&sequencer, &cluster.storage(0)};
  EXPECT_EQ(read_old_folders(*manifest(), host).complete_count(), 1);
  sequencer.host().disk().restore(earlier);
  EXPECT_EQ(read_old_folders(*manifest(), host).complete_count(), 0);
}

struct LaterErasuresOfOneSequencer : LaterErasures {
  LaterErasuresOfOneSequencer() : LaterErasures({.sequencers = 1}) {
    cluster.run_for(1s);
    earlier = disk.backup();
    erase("ann");
    cluster.run_for(2s);
    for (const Node& node : cluster.nodes()) {
      node.crash();
      all.push_back(&node);
    }
    EXPECT_TRUE(are_all_known(all));
  }

  bool are_all_known(const std::vector<const Node*>& nodes) {
    return read_old_folders(*manifest(), nodes).complete_count() == 1;
  }

  SimDisk& disk = cluster.sequencer(0).host().disk();
  Folder earlier;
  std::vector<const Node*> all;
};

TEST_F(LaterErasuresOfOneSequencer, AreInDoubtIfEitherFileIsCutShort) {
  const Folder whole = disk.backup();
  for (const char* name : {"metalog-0", "metalog-1"}) {
    disk.restore(whole);
    ASSERT_TRUE((*disk.open(name, {}))->resize(cluster.options().metalog_file_bytes - kBlockBytes));
    EXPECT_FALSE(are_all_known({&cluster.sequencer(0)}));
  }
}

TEST_F(LaterErasuresOfOneSequencer, AreKnownOrInDoubtWhicheverChunkIsDamaged) {
  const Folder whole = disk.backup();
  const backup::Manifest finished = *manifest();
  for (const char* name : {"metalog-0", "metalog-1"}) {
    disk.restore(whole);
    for (size_t end = cluster.options().metalog_file_bytes; end > 0; end -= kBlockBytes) {
      disk.flip_bit(name, end - kBlockBytes);
      const backup::OldMetalogs old = read_old_folders(finished, {&cluster.sequencer(0)});
      EXPECT_LE(old.complete_count(), old.erasures().size());
    }
  }
}

TEST_F(LaterErasuresOfOneSequencer, AreInDoubtIfStorageHasSeenMoreEntries) {
  disk.restore(earlier);
  EXPECT_FALSE(are_all_known(all));
  const size_t no_mending = cluster.drop({.types = {wire::TellKept::kType}});
  for (const Node* node : all) node->boot();
  cluster.run_for(5s);
  EXPECT_FALSE(are_all_known(all)) << "after an attempt to start";
  cluster.network().remove_filter(no_mending);
  cluster.run_for(5s);
  EXPECT_EQ(read_old_folders(*manifest(), all).erasures().size(), 1U) << "once the witnesses have mended it";
}

TEST(LaterErasuresOfTwoHistories, OutweighAFolderFromBeforeAnEarlierRestore) {
  Rig rig;
  Client& client = rig.cluster.engine(0);
  for (const char* p : {"ann", "bob"}) client.insist(append_of(p, p, {.data = "address", .also = {"city"}}));
  rig.back_up();
  client.erase({"bob", client.tail()});
  for (int i = 0; i < 4; ++i) {
    rig.cluster.power_cycle_all();
    client.insist(append_of("filler", text("f", i), {}));
    rig.cluster.run_for(2s);
  }
  const Folder earlier = rig.cluster.sequencer(0).host().disk().backup();
  ASSERT_TRUE(rig.restore(rig.cluster));
  client.insist(Read{.tag = "city"});
  client.erase({"ann", client.tail()});
  for (int i = 0; i < 3; ++i) client.insist(append_of("filler", text("g", i), {}));
  rig.cluster.run_for(2s);
  for (const Node& node : rig.cluster.nodes()) node.crash();
  rig.cluster.sequencer(0).host().disk().restore(earlier);
  ASSERT_TRUE(rig.restore(rig.cluster));
  const auto records = client.insist(Read{.tag = "city"}).records;
  ASSERT_EQ(records.size(), 2);
  for (const ReadRecord& record : records) EXPECT_EQ(record.id, kErasedId);
}

TEST_F(LaterErasures, AreStrandedIfTheyFollowTheRestoreOfAnOlderBackup) {
  const Folder older = folder().backup();
  note("bob");
  back_up();
  const backup::Manifest newer = *manifest();
  folder().restore(older);
  ASSERT_TRUE(restore(cluster));
  const auto are_stranded = [&](const backup::Manifest& finished, const Node& node) {
    cluster.run_for(3s);
    return !read_old_folders(finished, {&node}).folders_with_stranded_erasures().empty();
  };
  EXPECT_FALSE(are_stranded(newer, cluster.sequencer(0)));
  erase("ann");
  EXPECT_TRUE(are_stranded(newer, cluster.sequencer(0)));
  EXPECT_TRUE(are_stranded(newer, cluster.storage(0)));
  EXPECT_FALSE(are_stranded(*manifest(), cluster.sequencer(0)));

  const Folder set_aside = cluster.sequencer(0).host().disk().backup();
  ASSERT_TRUE(restore(cluster));
  for (const Node* unstarted : {&cluster.sequencer(0), &cluster.storage(0)})
    EXPECT_FALSE(read_old_folders(newer, {unstarted}).folders_with_stranded_erasures().empty());
  EXPECT_THAT(data(), ElementsAre("bob at 2", "eve at 4"));
  back_up();
  cluster.sequencer(0).crash();
  cluster.sequencer(0).host().disk().restore(set_aside);
  EXPECT_FALSE(are_stranded(*manifest(), cluster.sequencer(0))) << "a backup that has the erasure";
}

TEST_F(LaterErasures, AreStrandedThoughTheNewerBackupHasAnEarlierOneOfTheTag) {
  const Folder older = folder().backup();
  erase("ann");
  note("ann");
  back_up();
  const backup::Manifest newer = *manifest();
  folder().restore(older);
  ASSERT_TRUE(restore(cluster));
  const auto are_stranded = [&] {
    cluster.run_for(3s);
    return !read_old_folders(newer, {&cluster.sequencer(0)}).folders_with_stranded_erasures().empty();
  };
  note("bob");
  EXPECT_FALSE(are_stranded());
  erase("ann");
  EXPECT_TRUE(are_stranded());
}

// Ann is erased, and comes back before the newer backup. The rig keeps no folder that it has replaced.
struct LaterErasuresOfAnErasedTag : LaterErasures, testing::WithParamInterface<bool> {
  LaterErasuresOfAnErasedTag() {
    erase("ann");
    if (const bool has_the_first_erasure = GetParam(); has_the_first_erasure) back_up();
    older = folder().backup();
    note("ann");
    back_up();
    newer = *manifest();
    folder().restore(older);
  }

  bool are_stranded(const backup::Manifest& finished) {
    EXPECT_THAT(data(), testing::IsSupersetOf({"bob at 2", "eve at 4"}));
    cluster.run_for(3s);
    return !read_old_folders(finished, {&cluster.sequencer(0)}).folders_with_stranded_erasures().empty();
  }

  Folder older;
  backup::Manifest newer;
};
INSTANTIATE_TEST_SUITE_P(Each, LaterErasuresOfAnErasedTag, testing::Bool());

TEST_P(LaterErasuresOfAnErasedTag, KeepTheirReachThroughARestore) {
  erase("ann");
  EXPECT_THAT(restored_data(), ElementsAre("bob at 2", "eve at 4"));
  EXPECT_TRUE(are_stranded(newer));
  EXPECT_THAT(restored_data(), ElementsAre("bob at 2", "eve at 4"));
  EXPECT_TRUE(are_stranded(newer));

  note("ann");
  back_up();
  const backup::Manifest since_the_restore = *manifest();
  folder().restore(older);
  ASSERT_TRUE(restore(cluster));
  EXPECT_FALSE(are_stranded(since_the_restore));
}

TEST_P(LaterErasuresOfAnErasedTag, AreStrandedThoughNoRecordHasFollowedTheRestore) {
  EXPECT_THAT(restored_data(), ElementsAre("bob at 2", "eve at 4"));
  EXPECT_FALSE(are_stranded(newer));
  erase("ann");
  EXPECT_TRUE(are_stranded(newer));
  note("ann");
  cluster.run_for(10s);
  cluster.power_cycle_all();
  EXPECT_THAT(data(), ElementsAre("bob at 2", "eve at 4", "ann at 6"));
}

TEST(LaterErasuresOfAHeldTag, SpareRecordsThatWereCopiedAfterTheBackup) {
  Rig rig;
  Client& client = rig.cluster.engine(0);
  const std::string tag = rig.cluster.tag_on(0, "account");
  const SeqNum upto = client.append(tag, "erased", {.hold = wire::HoldChange::kHold}).seq;
  ASSERT_TRUE(client.append(tag, "plain").ok());
  ASSERT_TRUE(client.append(tag, "linked", {.also = {rig.cluster.tag_on(1, "city")}}).ok());
  rig.back_up();
  rig.trim(rig.append(rig.cluster.tag_on(0, "filler"), 200, 1000).back() + 1);
  rig.cluster.run_for(16s);
  client.erase({tag, upto});

  ASSERT_TRUE(rig.restore(rig.cluster));
  EXPECT_EQ(client.insist(Read{.tag = tag}).error, wire::ErrorCode::kTrimmed);
  rig.cluster.run_for(10s);
  rig.cluster.power_cycle_all();
  std::vector<std::string> ids;
  for (const ReadRecord& record : client.insist(Read{.tag = tag, .after = upto}).records)
    ids.push_back(record.id);
  EXPECT_THAT(ids, ElementsAre("plain", "linked"));
}

struct LaterErasuresPastTheList : LaterErasures {
  LaterErasuresPastTheList() : LaterErasures({.kept_erasures = 1}) {}
};

TEST_F(LaterErasuresPastTheList, AreListedAgainThoughNoRecordHasFollowedTheRestore) {
  for (const char* person : {"ann", "bob", "eve"}) erase(person);
  cluster.run_for(2min);
  back_up();
  ASSERT_GT(manifest()->state.erasures().compacted(), 0);
  const Folder older = folder().backup();
  note("ann");
  back_up();
  const backup::Manifest newer = *manifest();
  folder().restore(older);
  EXPECT_THAT(restored_data(), ElementsAre());
  erase("ann");
  cluster.run_for(3s);
  EXPECT_FALSE(read_old_folders(newer, {&cluster.sequencer(0)}).folders_with_stranded_erasures().empty());
}

TEST_F(LaterErasuresPastTheList, AreOwnedUpTo) {
  erase("ann");
  cluster.settle();
  cluster.sequencer(0).crash();
  erase("bob");
  cluster.run_for(20s);
  ASSERT_EQ(cluster.state().erasures().compacted(), 1);
  EXPECT_THAT(restored_data(), testing::SizeIs(testing::Lt(4)));
  EXPECT_EQ(complete_metalogs, 1);
  note("eve");
  cluster.run_for(1s);
  for (const Host* sequencer : cluster.hosts(Role::kSequencer)) EXPECT_EQ(sequencer->health().problem, "");
}

TEST_F(LaterErasuresPastTheList, AreMissedByStorageTooWhichARestoreNotices) {
  for (const char* person : {"ann", "bob", "eve"}) {
    erase(person);
    cluster.run_for(20s);
  }
  EXPECT_FALSE(read_old_folders(*manifest(), {&cluster.storage(0)}).has_complete_storage());
}

TEST_F(LaterErasures, OfAnotherHistoryTakeNothing) {
  SimCluster other(same_shape());
  ASSERT_TRUE(restore(other));
  for (int i = 0; i < 5; ++i) other.engine(0).insist(append_of("ann", text("other", i)));
  other.engine(0).erase({"ann", other.engine(0).tail()});
  note("ann");
  back_up();
  ASSERT_TRUE(restore(other));
  EXPECT_EQ(complete_metalogs, 0);
  EXPECT_EQ(other.engine(0).insist(Read{.tag = "ann"}).records.size(), 3);
}

}  // namespace
}  // namespace metalog::sim
