// Every sequencer loses its newest chunks. The witnesses give them back, so every acknowledged number is
// kept.
#include "common/actor/file_format.h"
#include "common/wire/witness.h"
#include "server/sequencer/raft/messages.h"
#include "sim/cluster/excuse.h"
#include "sim/random_run/witness_faults.h"
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

using testing::HasSubstr;

ClusterOptions with_one_file(ClusterOptions options) {
  options.snapshot_every_entries = 100'000;
  options.metalog_file_bytes = 8 * kMiB;
  return options;
}

class LostChunks : public Story {
 protected:
  explicit LostChunks(const ClusterOptions& options = {}, bool has_a_record = true)
      : Story(with_one_file(options)) {
    if (has_a_record) acknowledge(other_tag, "before");
    cluster.run_for(2s);
    // An anchor that is saved at a commit then comes long after the acknowledgement.
    for (Host* host : cluster.hosts(Role::kStorage))
      host->disk().options = {.min_latency = 20ms, .max_latency = 21ms};
    lose_what_follows();
  }

  void lose_what_follows() {
    for (Host* host : cluster.hosts(Role::kSequencer)) {
      for (const char* file : {"metalog-0", "metalog-1"}) sound_[{host, file}] = chunks_of(*host, file);
    }
  }

  void acknowledge(const std::string& to_tag, const std::string& id) {
    kept[{to_tag, id}] = append(to_tag, id);
  }

  // The sequencers and the engines lose power too.
  void lose_chunks(const std::vector<Host*>& losing_power, const std::vector<Host*>& staying_down = {}) {
    std::vector<Host*> hosts = losing_power;
    for (const Role role : {Role::kSequencer, Role::kEngine, Role::kRelay})
      std::ranges::copy(cluster.hosts(role), std::back_inserter(hosts));
    for (Host* host : hosts) host->power_loss();
    std::set<Host*> damaged;
    for (const auto& [place, sound] : sound_) {
      const auto& [host, file] = place;
      for (const auto& [offset, block] : chunks_of(*host, file)) {
        if (sound.contains(offset) && sound.at(offset) == block) continue;
        host->disk().flip_bit(file, offset);
        damaged.insert(host);
      }
    }
    EXPECT_EQ(damaged.size(), cluster.options().sequencers);
    cluster.run_for(10ms);
    for (Host* host : hosts) {
      if (std::ranges::count(staying_down, host) == 0) host->boot();
    }
    cluster.run_for(3s);
  }
  void lose_chunks_and_power(const std::vector<Host*>& staying_down = {}) {
    lose_chunks(cluster.hosts(Role::kStorage), staying_down);
  }

  // Every shard goes on, past all that was acknowledged.
  void expect_every_number_to_be_kept() {
    SeqNum last;
    for (const auto& [call, seq] : kept) last = std::max(last, seq);
    EXPECT_GE(engine(0).tail(), last);
    for (ShardId id = 0; id < cluster.options().shards; ++id)
      EXPECT_GT(append(cluster.tag_on(id, "new"), text(last)), last);
    for (const auto& [call, seq] : kept) {
      EXPECT_THAT(engine(1).read(call.first).seqs(), testing::Contains(seq));
      const Answer repeat = engine(1).insist(append_of(call.first, call.second));
      EXPECT_TRUE(repeat.duplicate);
      EXPECT_EQ(repeat.seq, seq);
    }
    for (const Node& node : cluster.nodes())
      node.each([](Host* loop) { EXPECT_EQ(loop->halt_reason(), std::nullopt); });
  }

  void expect_no_service(const std::string& reason) {
    for (ShardId id = 0; id < cluster.options().shards; ++id)
      EXPECT_FALSE(engine(0).call(append_of(cluster.tag_on(id), "refused"), 1s).ok()) << id;
    EXPECT_THAT(engine(0).call(Read{.limit = 0}, 1s).text, HasSubstr(reason));
  }

  size_t stall_witnesses(std::vector<Host*> hosts = {}) {
    return cluster.drop({.types = {wire::Keep::kType, wire::Witness::kType}, .to = std::move(hosts)});
  }

  std::map<std::pair<std::string, std::string>, SeqNum> kept;  // By tag and ID.

 private:
  using Blocks = std::map<uint64_t, std::string>;  // By their offsets.

  static Blocks chunks_of(Host& host, const std::string& file) {
    const auto inode = host.disk().folder().find(file);
    Blocks blocks;
    for (const uint64_t offset : inode->written_blocks()) {
      std::string& block = blocks[offset] = std::string(kBlockBytes, '\0');
      inode->read(offset, block);
    }
    return blocks;
  }

  std::map<std::pair<Host*, std::string>, Blocks> sound_;
};

struct LostChunksInAnyShape : LostChunks, testing::WithParamInterface<size_t> {
  static ClusterOptions shape() {
    const std::array<ClusterOptions, 7> shapes{
        {{.shards = 1},
         {.storage_nodes = 6},
         {.storage_nodes = 15, .shards = 5, .relays = 2, .tuning = {.fan_out = 4}},
         {.loops = 4, .shards = 4},
         {.f = 2, .sequencers = 5, .storage_nodes = 7, .shards = 3},
         {.shards = 1, .tuning = {.tolerable_queue = -1ms}},  // Every loop is congested.
         {.sequencers = 1}}};
    return shapes[GetParam()];
  }
  LostChunksInAnyShape() : LostChunks(shape()) {}
};
INSTANTIATE_TEST_SUITE_P(Shapes, LostChunksInAnyShape, testing::Range<size_t>(0, 7));

TEST_P(LostChunksInAnyShape, AreMendedThoughAllLostPowerAtTheAcknowledgement) {
  acknowledge(other_tag, "last");
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

TEST_P(LostChunksInAnyShape, AreMendedBesideStorageThatKeptRunning) {
  acknowledge(other_tag, "last");
  lose_chunks({});
  expect_every_number_to_be_kept();
}

TEST_P(LostChunksInAnyShape, AreMendedThoughTheAnchorsHaveThem) {
  acknowledge(other_tag, "last");
  cluster.run_for(1100ms);
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

TEST_P(LostChunksInAnyShape, AreMendedThoughTheWitnessesWereLate) {
  const size_t stall = stall_witnesses();
  cluster.world().scheduler().after(900ms, [&] { network().remove_filter(stall); });
  acknowledge(other_tag, "last");
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

TEST_P(LostChunksInAnyShape, HaveNoAcknowledgedCutWhileTheWitnessesStall) {
  const size_t stall = stall_witnesses();
  // A single cut would order these two the other way round.
  const Pending first = engine(0).start(append_of(other_tag, "first"), 5s);
  cluster.run_for(50ms);
  const Pending second = engine(0).start(append_of(tag, "second"), 5s);
  EXPECT_FALSE(engine(0).await(first).ok());
  EXPECT_FALSE(engine(0).await(second).ok());
  network().remove_filter(stall);
  acknowledge(other_tag, "first");
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

TEST_P(LostChunksInAnyShape, AreMendedWhileAReplicaOfEachShardStaysDown) {
  if (cluster.options().sequencers == 1) GTEST_SKIP() << "it needs every storage node's consent";
  const Node& down = *cluster.followers(cluster.options().shards - 1).front();
  acknowledge(other_tag, "last");
  lose_chunks_and_power(down.loops);
  expect_every_number_to_be_kept();
}

TEST_F(LostChunks, AreMendedByTheOneWitnessThatIsLeftOfACutsTwo) {
  const size_t stall = stall_witnesses(cluster.storage(0).loops);
  acknowledge(tag, "last");
  network().remove_filter(stall);
  lose_chunks_and_power(cluster.storage(1).loops);
  expect_every_number_to_be_kept();
}

// Without an earlier record, what the sequencers have left looks like a cluster that was never used.
struct LostChunksAfterRecords : LostChunks, testing::WithParamInterface<bool> {
  LostChunksAfterRecords() : LostChunks({}, GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(OrNone, LostChunksAfterRecords, testing::Bool());

TEST_P(LostChunksAfterRecords, AreNotJudgedByAnEmptiedWitness) {
  const size_t stall = stall_witnesses(cluster.storage(0).loops);
  acknowledge(tag, "last");
  network().remove_filter(stall);
  cluster.storage(1).wipe();
  lose_chunks_and_power(cluster.storage(2).loops);
  expect_no_service("member excuse store2");
  cluster.storage(2).boot();
  expect_every_number_to_be_kept();
}

TEST_F(LostChunks, AreNotJudgedByWitnessesThatCannotReadTheirFiles) {
  const size_t stall = stall_witnesses(cluster.storage(0).loops);
  acknowledge(tag, "last");
  network().remove_filter(stall);
  for (const size_t node : {1, 2}) cluster.storage(node).disk().options.unreadable = {.name = "witnessed"};
  lose_chunks_and_power();
  expect_no_service("more of these witnesses");
  cluster.storage(2).disk().options.unreadable.reset();
  expect_every_number_to_be_kept();
}

class LostChunksAndADamagedWitness : public LostChunks {
 protected:
  // Of the two witnesses that have the last cut, one is damaged and the other is late.
  void lose_chunks_and_damage(const std::function<void(SimDisk&, const std::string& file)>& damage) {
    const size_t stall = stall_witnesses(cluster.storage(0).loops);
    acknowledge(tag, "last");
    network().remove_filter(stall);
    cluster.storage(1).power_loss();
    SimDisk& disk = cluster.storage(1).disk();
    damage(disk, generation_of(disk, "witnessed-0") > generation_of(disk, "witnessed-1") ? "witnessed-0"
                                                                                         : "witnessed-1");
    lose_chunks_and_power(cluster.storage(2).loops);
  }

 private:
  static uint64_t generation_of(const SimDisk& disk, const std::string& file) {
    std::string front(kBlockBytes, '\0');
    disk.folder().find(file)->read(0, front);
    return decode<uint64_t>(Bytes(front).substr(encoded_size(Envelope()), sizeof(uint64_t))).value();
  }
};

TEST_F(LostChunksAndADamagedWitness, AreMendedByTheSecondCopyInItsFile) {
  lose_chunks_and_damage([](SimDisk& disk, const std::string& file) { disk.flip_bit(file, 60); });
  expect_every_number_to_be_kept();
}

TEST_F(LostChunksAndADamagedWitness, AreNotJudgedByItsOlderFile) {
  lose_chunks_and_damage([](SimDisk& disk, const std::string& file) {
    for (uint64_t at = 0; at < disk.folder().find(file)->size(); at += kBlockBytes) disk.flip_bit(file, at);
  });
  expect_no_service("member excuse store2");
  cluster.storage(2).boot();
  expect_every_number_to_be_kept();
}

TEST_F(LostChunks, AreMendedTwiceOverWithNoTermUsedAgain) {
  std::map<Host*, Folder> old;
  for (Host* host : cluster.hosts(Role::kSequencer)) old[host] = host->disk().backup();
  std::set<Term> terms;
  network().add_filter([&](const Host& /*from*/, const Host& /*to*/, const Message& message) {
    if (const auto keep = message.as<wire::Keep>(); keep && !keep->entries.empty())
      terms.insert(header_of(keep->entries.back()).term);
    return Treatment::kDeliver;
  });
  acknowledge(tag, "last");
  // These leaders leave no entry anywhere.
  const size_t stall = stall_witnesses();
  for (size_t round = 0; round < 3; ++round) {
    for (const auto& [host, folder] : old) host->power_loss();
    cluster.run_for(10ms);
    for (const auto& [host, folder] : old) {
      host->disk().restore(folder);
      host->boot();
    }
    if (round == 2) network().remove_filter(stall);
    const size_t before = terms.size();
    cluster.run_until(
        "a leader with a new term", [&] { return terms.size() > before; }, 900ms);
  }
  expect_every_number_to_be_kept();
}

TEST_F(LostChunks, AreMendedThoughARemovedSequencerIsTheFirstToTakeThem) {
  const Node& leaving = *cluster.leader();
  carry_out(cluster, wire::RemoveCommand{leaving.member.name});
  acknowledge(tag, "last");
  cluster.run_for(100ms);
  std::vector<Host*> others = cluster.hosts(Role::kSequencer);
  std::erase(others, &leaving.host());
  const size_t deaf = cluster.drop({.types = {wire::TellKept::kType}, .to = others});
  lose_chunks_and_power();
  network().remove_filter(deaf);
  expect_every_number_to_be_kept();
}

TEST_F(LostChunks, TakeNoAcknowledgedCommandWithThem) {
  acknowledge(tag, "last");
  const size_t stall = stall_witnesses();
  cluster.world().scheduler().after(500ms, [&] { network().remove_filter(stall); });
  trim(SeqNum(2));
  lose_chunks_and_power();
  EXPECT_EQ(engine(0).call(Read{.tag = other_tag}, 5s).error, ErrorCode::kTrimmed);
}

// Its answer doesn't wait for witnesses, so its commit must, as long as they answer.
TEST_F(LostChunks, NorAChangeOfMembers) {
  acknowledge(tag, "last");
  const wire::AddCommand add{cluster.add_node(Role::kRelay).member};
  const size_t stall = stall_witnesses();
  cluster.world().scheduler().after(500ms, [&] { network().remove_filter(stall); });
  carry_out(cluster, add);
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
  EXPECT_NE(cluster.state().member_at(add.member.address()), nullptr);
}

TEST_F(LostChunks, NorOneThatCameWhileNoWitnessAnswered) {
  lose_a_trim(cluster, cluster.hosts(Role::kStorage));
}

TEST_F(LostChunks, StopTheClusterIfTheyAreMoreThanWitnessesKeep) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options = {};
  for (int i = 0; i < 400; ++i) acknowledge(tag, text(i));
  std::map<Host*, Folder> newest;
  for (Host* host : cluster.hosts(Role::kSequencer)) newest[host] = host->disk().backup();
  lose_chunks_and_power();
  expect_no_service("has seen entries that every sequencer lacks");
  for (const Node* node : cluster.nodes(Role::kStorage)) start_excuse(cluster, node->member.name);
  expect_no_service("has seen entries that every sequencer lacks");
  for (const auto& [host, folder] : newest) {
    host->crash();
    host->disk().restore(folder);
    host->boot();
  }
  expect_every_number_to_be_kept();
}

// The next entry reaches that witness before the leader has repeated the one that it missed.
TEST_F(LostChunks, AreMendedThoughEachWitnessMissedOneOfThem) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options = {};
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    const size_t stall = stall_witnesses(node->loops);
    acknowledge(tag, "missed by " + node->member.name);
    network().remove_filter(stall);
    acknowledge(tag, "kept by " + node->member.name);
    cluster.run_for(100ms);
  }
  acknowledge(tag, "last");
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

TEST_F(LostChunks, AreMendedThoughTheyRegisterTheWitnesses) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options = {};
  acknowledge(tag, "earlier");
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    const size_t stall = stall_witnesses(node->loops);
    const BootId boot = cluster.state().boot_of(node->member.address());
    node->restart();
    cluster.run_until("its registration",
                      [&] { return cluster.state().boot_of(node->member.address()) != boot; });
    network().remove_filter(stall);
    ASSERT_TRUE(cluster.settle());
  }
  acknowledge(tag, "last");
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

struct LostCheckpoints : Story {
  LostCheckpoints() : Story({.snapshot_every_entries = 60}) {}
};

// Commands need no witness while none answers, so the leader that sends them has only its checkpoint.
TEST_F(LostCheckpoints, AreMendedThoughTheWitnessesMissedTheirLastEntries) {
  while (cluster.state().index() < MetaIndex(50)) append(tag, text(cluster.state().index()));
  trim(SeqNum(2));  // So that the sequencers write down that the last cut is committed.
  std::map<Host*, Folder> old;
  for (Host* host : cluster.hosts(Role::kSequencer)) old[host] = host->disk().backup();
  const size_t stall = cluster.drop({.types = {wire::Keep::kType}});
  for (int round = 0; round < 3; ++round) {
    for (const Node* node : cluster.nodes(Role::kSequencer)) node->restart();
    cluster.run_for(500ms);
  }
  network().remove_filter(stall);
  const SeqNum last = append(tag, "last");
  for (const auto& [host, folder] : old) host->power_loss();
  cluster.run_for(10ms);
  for (const auto& [host, folder] : old) {
    host->disk().restore(folder);
    host->boot();
  }
  EXPECT_EQ(append(tag, "next"), last + 1);
}

TEST_F(LostChunks, AreNotJudgedByAWitnessThatIsEmptiedDuringTheElection) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options = {};
  cluster.storage(0).crash();
  for (int i = 0; i < 400; ++i) acknowledge(tag, text(i));
  lose_chunks_and_power(cluster.storage(2).loops);
  expect_no_service("has seen entries that every sequencer lacks");
  cluster.storage(1).wipe();
  cluster.storage(1).boot();
  cluster.run_for(5s);
  const Answer answer = engine(0).call(append_of(tag, "new"), 5s);
  EXPECT_FALSE(answer.ok()) << "it has the number " << answer.seq.value;
}

struct LostChunksOfOneWitness : LostChunks {
  LostChunksOfOneWitness() : LostChunks({.f = 0, .sequencers = 1, .storage_nodes = 1, .shards = 1}) {}
};

TEST_F(LostChunksOfOneWitness, AreMendedThoughItHasRestartedAndMissedSome) {
  acknowledge(tag, "earlier");
  cluster.storage(0).crash();
  cluster.run_for(1500ms);
  const size_t stall = stall_witnesses();
  cluster.storage(0).boot();
  cluster.run_for(500ms);
  network().remove_filter(stall);
  acknowledge(tag, "last");
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

struct LostChunksOfSeveralSets : LostChunks {
  LostChunksOfSeveralSets() : LostChunks({.storage_nodes = 9, .shards = 3}) {}
};

TEST_F(LostChunksOfSeveralSets, AreMendedAfterAPausedShardHasHeldUpNoOther) {
  for (Host* host : cluster.hosts(Role::kStorage)) host->disk().options = {};
  for (const ShardId paused : {0, 1}) {
    cluster.run_for(300ms);
    for (Host* host : replicas_of(paused)) host->pause();
    const Time began = cluster.world().now();
    acknowledge(other_tag, text("beside ", paused));
    EXPECT_LT(cluster.world().now() - began, 10ms);
  }
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

TEST_F(LostChunksOfSeveralSets, AreMendedThoughThePanelHasChangedInThem) {
  const std::vector<Host*> dead = replicas_of(0);
  for (Host* host : dead) host->power_loss();
  cluster.run_until("a smaller panel", [&] { return cluster.state().panel().sets.size() == 2; });
  acknowledge(other_tag, "last");
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

struct LostChunksAtTheUpgrade : LostChunks, testing::WithParamInterface<size_t> {
  LostChunksAtTheUpgrade()
      : LostChunks({.storage_nodes = GetParam(),
                    .shards = static_cast<ShardId>(GetParam() / 3),
                    .release = second_release()}) {
    cluster.install(this_release());
    for (const Node& node : cluster.nodes()) {
      node.restart();
      EXPECT_TRUE(cluster.settle());
    }
    cluster.run_for(6s);  // For the leader to forget the engines' earlier boots.
    lose_what_follows();
  }

  void finalize() { engine(0).insist(wire::FinalizeCommand{kThirdClusterVersion}); }
  bool has_panel() { return !cluster.state().panel().sets.empty(); }
};
INSTANTIATE_TEST_SUITE_P(Nodes, LostChunksAtTheUpgrade, testing::Values(3, 6, 12));

// Then the election asks no witness. The sequencers publish other entries, which nobody follows, so this does
// without the checker.
struct LostFirstPanel : LostChunksAtTheUpgrade {
  void TearDown() override {}
};
INSTANTIATE_TEST_SUITE_P(Nodes, LostFirstPanel, testing::Values(3, 6, 12));

TEST_P(LostFirstPanel, StopsEveryShard) {
  finalize();
  cluster.run_until("the panel", [&] { return has_panel(); });
  acknowledge(other_tag, "last");
  lose_chunks_and_power();
  for (ShardId id = 0; id < cluster.options().shards; ++id)
    EXPECT_FALSE(engine(0).call(append_of(cluster.tag_on(id), "new"), 1s).ok()) << id;
  EXPECT_FALSE(engine(0).call(Read{.limit = 0}, 1s).ok());
}

TEST_P(LostChunksAtTheUpgrade, AreMendedIfTheyFollowTheFirstPanel) {
  finalize();
  cluster.run_until("the panel", [&] { return has_panel(); });
  lose_what_follows();
  acknowledge(other_tag, "last");
  lose_chunks_and_power();
  expect_every_number_to_be_kept();
}

TEST_P(LostChunksAtTheUpgrade, HaveNoCutAfterAPanelThatTheEarlierWitnessesHaveMissed) {
  // They answer until the panel is proposed.
  bool is_proposed = false;
  const size_t stall =
      network().add_filter([&](const Host& /*from*/, const Host& /*to*/, const Message& message) {
        const auto append = message.as<raft::AppendEntries>();
        is_proposed |= append && std::ranges::any_of(append->entries, names_witnesses);
        return is_proposed && message.type == wire::Witness::kType ? Treatment::kDrop : Treatment::kDeliver;
      });
  finalize();
  cluster.run_until("the panel", [&] { return has_panel(); });
  EXPECT_FALSE(engine(0).call(append_of(tag, "held back"), 5s).ok());
  cluster.leader()->restart();
  EXPECT_FALSE(engine(0).call(append_of(tag, "held back"), 5s).ok());
  EXPECT_TRUE(engine(0).insist(Trim{SeqNum(1)}).ok());
  network().remove_filter(stall);
  acknowledge(tag, "held back");
  expect_every_number_to_be_kept();
}

}  // namespace
}  // namespace metalog::sim
