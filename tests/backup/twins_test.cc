// A record is trimmed, and its ID is used again with the same data. The later one is held, trimmed and copied
// forward, and then an erasure of the first spares it by its content, which its twin shares.
#include "backup/sim_standby.h"
#include "server/storage/erase/spared.h"

namespace metalog::sim {
namespace {

using wire::ErrorCode;
using wire::HoldChange;

constexpr const char* kData = "an address";

class Twins : public BucketRig {
 protected:
  explicit Twins(const ClusterOptions& shape = {.id_grace_records = 0}) : BucketRig(shape) {}

  SeqNum note(const std::vector<std::string>& also, HoldChange hold = HoldChange::kNone) {
    const Answer answer = client.insist(append_of(tag, "note", {.data = kData, .also = also, .hold = hold}));
    EXPECT_TRUE(answer.ok() && !answer.duplicate) << answer;
    return answer.seq;
  }
  void hold(const std::string& name) {
    ASSERT_TRUE(client.insist(append_of(name, "hold", {.hold = HoldChange::kHold})).ok());
  }
  void trim_and_free() {
    append(cluster.tag_on(0, "filler"), 200, 2000);
    trim(client.tail() + 1);
    cluster.run_for(20s);
  }
  SeqNum note_again(const std::vector<std::string>& also) {
    trim_and_free();
    return note(also, HoldChange::kHold);
  }
  void finalize() {
    cluster.install(this_release());
    cluster.power_cycle_all();
    ASSERT_TRUE(cluster.settle());
    cluster.run_for(2s);
    ASSERT_TRUE(client.insist(wire::FinalizeCommand{kThirdClusterVersion}).ok());
  }

  static std::string id_at(SimCluster& in, const std::string& name, SeqNum seq) {
    const Answer answer = in.engine(0).insist(Read{.tag = name, .after = seq - 1});
    return answer.records.empty() ? text(answer) : answer.records[0].id;
  }
  // Whichever replica answers.
  static void expect_id(SimCluster& in, const std::string& name, SeqNum seq, Bytes id) {
    for (const Node* down : in.nodes(Role::kStorage)) {
      down->crash();
      for (const Node* engine : in.nodes(Role::kEngine)) engine->restart();
      EXPECT_EQ(id_at(in, name, seq), id);
      down->boot();
      ASSERT_TRUE(in.settle());
    }
  }
  void expect_erased(SimCluster& in, SeqNum first) {
    EXPECT_EQ(in.engine(0).insist(Read{.tag = tag}).error, ErrorCode::kTrimmed);
    in.run_for(10s);
    expect_id(in, further, first, kErasedId);
    EXPECT_EQ(in.find_on_disks(kData), "");
  }

  Client& client = cluster.engine(0);
  const std::string tag = cluster.tag_on(0);
  const std::string further = cluster.tag_on(1);
};

struct ErasedTwin : testing::TestWithParam<Duration>, Twins {
  // The backup's State has the record's number, or else its log does.
  SeqNum back_up_first() {
    const SeqNum first = note({further});
    cluster.run_for(GetParam());
    append(cluster.tag_on(0, "filler"), GetParam() > 0s ? 300 : 1, 1);
    return first;
  }
};
INSTANTIATE_TEST_SUITE_P(Each, ErasedTwin, testing::Values(0s, 2s));

TEST_P(ErasedTwin, IsErasedInARestoreToBeforeItsTrim) {
  const SeqNum first = back_up_first();
  back_up();
  note_again({further});
  trim_and_free();
  client.erase_and_wait({tag, first});
  ASSERT_TRUE(restore(cluster));
  expect_erased(cluster, first);
}

TEST_P(ErasedTwin, IsErasedOnHostsThatLearnOfTheErasureFromAnother) {
  const SeqNum first = back_up_first();
  back_up();
  note_again({further});
  trim_and_free();
  client.erase_and_wait({tag, first});
  for (const Node* node : cluster.nodes(Role::kStorage)) node->wipe();
  ASSERT_TRUE(restore(cluster));
  expect_erased(cluster, first);
}

TEST_P(ErasedTwin, SparesTheLaterOneInARestoreToBeforeItsTrim) {
  note({further});
  const SeqNum later = note_again({further});
  cluster.run_for(GetParam());
  back_up();
  ASSERT_TRUE(client.insist(append_of(tag, "lost", {.also = {further}})).ok());
  trim_and_free();
  client.erase_and_wait({tag, later - 1});
  ASSERT_TRUE(restore(cluster));
  cluster.run_for(5s);
  for (const std::string& each : {tag, further}) expect_id(cluster, each, later, "note");
}

struct ErasedTwinOnAStandby : testing::Test, Twins {
  ErasedTwinOnAStandby() : Twins({.has_backup = true, .id_grace_records = 0}) { add_copiers(); }

  SimStandby standby{*this, {.shards = 2}};
};

TEST_F(ErasedTwinOnAStandby, IsErasedInAForcedPromotionToBeforeItsTrim) {
  const SeqNum first = note({further});
  append("orders", 1);
  ASSERT_TRUE(standby.catch_up());
  cluster.drop({.types = {storage::Pulled::kType}, .to = {copiers.begin(), copiers.end()}});
  note_again({further});
  trim_and_free();
  client.erase_and_wait({tag, first});
  for (Host* copier : copiers) copier->crash();
  const Result<backup::Goal> goal = standby.promote(true);
  ASSERT_TRUE(goal) << goal.failure().message;
  ASSERT_EQ(goal->point.state.tail(), first + 1);
  expect_erased(standby.cluster, first);
}

// Only the first has the further tag, or its hold would refuse the second.
class TwinThatAFurtherTagHolds : public testing::Test, public Twins {
 protected:
  explicit TwinThatAFurtherTagHolds(const SoftwareRelease& release = this_release())
      : Twins({.storage_nodes = 6, .release = release}) {
    hold(further);
    first = note({further});
    cluster.run_for(1s);
  }

  // The further tag's shard has then yet to copy the first one's link forward.
  void copy_the_later_one_first() {
    std::vector<Node*> away = cluster.followers(1);
    away.push_back(&cluster.primary(1));
    for (const Node* node : away) node->crash();
    later = note_again({});
    trim_and_free();
    for (const Node* node : away) node->boot();
  }
  // The later one has no link.
  void expect_only_the_first_erased() {
    for (const Address replica : cluster.state().shard(1).replicas)
      EXPECT_EQ(cluster.node_at(replica).disk().folder().file_with(kData), "");
    expect_id(cluster, further, first, kErasedId);
    expect_id(cluster, tag, later, "note");
  }

  SeqNum first;
  SeqNum later;
};

TEST_F(TwinThatAFurtherTagHolds, KeepsOutOneWithTheSameTags) {
  trim_and_free();
  const Answer answer = client.insist(append_of(tag, "note", {.data = kData, .also = {further}}));
  EXPECT_TRUE(!answer.ok() || answer.duplicate) << answer;
}

TEST_F(TwinThatAFurtherTagHolds, IsErasedWhileItsLinkIsInTheLog) {
  copy_the_later_one_first();
  client.erase_and_wait({tag, first});
  expect_only_the_first_erased();
}

struct TwinBeforeFinalizing : TwinThatAFurtherTagHolds {
  TwinBeforeFinalizing() : TwinThatAFurtherTagHolds(second_release()) {}

  void erase_after_a_backup_and_finalizing() {
    copy_the_later_one_first();
    back_up();
    finalize();
    client.erase_and_wait({tag, first});
  }
};

TEST_F(TwinBeforeFinalizing, MakesTheErasureWaitForThat) {
  copy_the_later_one_first();
  const Answer refusal = client.insist(wire::EraseCommand{tag, first});
  EXPECT_EQ(refusal.error, ErrorCode::kConflict);
  EXPECT_THAT(text(refusal), testing::HasSubstr("metalog upgrade finalize"));
  finalize();
  client.erase_and_wait({tag, first});
  expect_only_the_first_erased();
}

TEST_F(TwinBeforeFinalizing, IsRuledOutForATagThatHasLostNoRecord) {
  const std::string whole = cluster.tag_on(0, "whole");
  hold(whole);
  const SeqNum kept = client.append(whole, "kept").seq;
  trim_and_free();
  client.erase_and_wait({whole, kept - 1});
  EXPECT_THAT(cluster.state().erasures().at(1).spared, testing::SizeIs(1)) << "a plain list";
  expect_id(cluster, whole, kept, "kept");
}

TEST_F(TwinBeforeFinalizing, IsErasedInARestoreToThenOnHostsThatLackedTheErasure) {
  erase_after_a_backup_and_finalizing();
  for (const Node* node : cluster.nodes(Role::kStorage)) node->wipe();
  ASSERT_TRUE(restore(cluster));
  client.erase_and_wait({tag, first});
  EXPECT_EQ(cluster.state().version(), kSecondClusterVersion);
  expect_only_the_first_erased();
}

struct TwinThatTheLastReleaseSpared : TwinBeforeFinalizing {
  // So many hosts know of the erasure, the sequencers' first.
  void restore_with_its_list(size_t hosts) {
    erase_after_a_backup_and_finalizing();
    const State lost = cluster.state();
    Erasure plain = lost.erasures().at(1);
    plain.spared = {plain.spared.back()};
    add_later_history = [&](backup::OldMetalogs& old) {
      if (hosts == 0) return;
      --hosts;
      old.read_listed(lost.incarnations(), lost.index(), 1, {plain});
    };
    for (const Node& node : cluster.nodes()) node.wipe();
    ASSERT_TRUE(restore(cluster));
    add_later_history = nullptr;
  }
};

TEST_F(TwinThatTheLastReleaseSpared, IsErasedByTheHostsThatCarryTheErasure) {
  restore_with_its_list(SIZE_MAX);
  client.erase_and_wait({tag, first});
  ASSERT_THAT(cluster.state().erasures().at(1).spared, testing::SizeIs(1));
  expect_only_the_first_erased();
}

TEST_F(TwinThatTheLastReleaseSpared, GoesWithTheWholeTag) {
  restore_with_its_list(1);
  client.erase_and_wait({tag, client.tail()});
  ASSERT_EQ(cluster.state().erasures().count(), 2);
  expect_erased(cluster, first);
}

// That release would erase a record that its search missed.
TEST(SparedList, HasEveryDigestWhereTheLastReleaseSearches) {
  Random random(1);
  for (const uint64_t lowest : {uint64_t{0}, uint64_t{UINT32_MAX}, uint64_t{UINT32_MAX} + 1}) {
    for (std::vector<storage::SparedRecord> records{{lowest, SeqNum(UINT32_MAX), UINT32_MAX}};
         records.size() < 40; records.push_back(
             {random.next(), SeqNum(random.next() >> 8), static_cast<uint32_t>(random.next())})) {
      const Erasure erasure{.spared = storage::pack_spared(records, true)};
      EXPECT_EQ(storage::has_details(erasure), lowest > UINT32_MAX);
      EXPECT_EQ(storage::spared_through(erasure, SeqNum::max()), erasure.spared);
      for (const storage::SparedRecord& record : records)
        EXPECT_TRUE(std::ranges::binary_search(erasure.spared, record.digest));
    }
  }
}

}  // namespace
}  // namespace metalog::sim
