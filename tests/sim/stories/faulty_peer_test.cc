// A peer's messages are well formed and untrue. A node drops them, or halts and says why if it is too late.
#include "server/storage/replica/entry.h"
#include "server/storage/replica/messages.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using storage::EntryKind;

class FaultyPeer : public Story {
 protected:
  // To both followers of shard 0. Returns the batch's end.
  Offset replicate(const std::vector<storage::Entry>& entries) {
    Buffer bytes;
    for (const storage::Entry& entry : entries) append_entry(bytes, entry);
    const Batch batch{0, shard(0).epoch, shard(0).ordered.length, static_cast<uint32_t>(entries.size()),
                      bytes.view()};
    for (const Node* follower : cluster.followers(0)) {
      peer.env().introduce(follower->member);
      peer.send(follower->host().address(),
                storage::Replicate{.batch = batch, .stamp = storage::stamp_of(cluster.state())});
    }
    return batch.end();
  }

  void replicate_and_fail_over(const std::vector<storage::Entry>& entries) {
    const Offset end = replicate(entries);
    cluster.primary(0).pause();
    cluster.run_until("the batch's cut", [&] { return shard(0).ordered.length == end; });
  }

  // Its sender sends what `change` makes of the first message for which that returns true, in place of it.
  template <class T>
  void alter_first(const std::function<bool(T&)>& change) {
    network().add_filter([this, change](const Host& from, const Host& to, const Message& message) {
      std::optional<T> value = message.as<T>();
      if (altered || !value || !change(*value)) return Treatment::kDeliver;
      altered = true;
      cluster.world().scheduler().after(
          0s, [&sender = cluster.host_at(from.address()), &to, bytes = encoded(*value)] {
            sender.send(to.address(), *decode<T>(bytes));
          });
      return Treatment::kDrop;
    });
  }

  std::string halt_reasons() {
    std::string all;
    for (const Host* host : cluster.hosts(Role::kStorage)) all += host->halt_reason().value_or("");
    return all;
  }

  Host& peer = cluster.world().add_host("faulty", address_of(Role::kStorage, "faulty"));
  bool altered = false;
};

TEST_F(FaultyPeer, AnAppendWithAnotherTagsKeyIsDropped) {
  alter_first<wire::ShardAppend>([](wire::ShardAppend& request) {
    request.tag.low ^= 1;
    return true;
  });
  const SeqNum seq = append(tag, "charge");
  EXPECT_TRUE(altered);
  EXPECT_EQ(engine(0).read(tag).seqs(), std::vector{seq});
}

TEST_F(FaultyPeer, ANumberingThatEndsInsideASeqRangeHaltsTheNextPrimary) {
  const Answer appended = engine(0).await(engine(0).start(Append{tag, {{"one"}, {"two"}}}));
  ASSERT_TRUE(appended.ok());
  Buffer packed;
  const auto half = storage::pack_seq_ranges({{Ordinal(0), 1, appended.seq, 0}}, {}, packed);
  replicate_and_fail_over(
      {{.kind = EntryKind::kNumbering, .numbering = half.value_or(storage::Numbering())}});
  engine(0).start(append_of(tag, "three"));
  cluster.run_for(2s);
  EXPECT_THAT(halt_reasons(), testing::HasSubstr("disagree on its records' numbers"));
}

TEST_F(FaultyPeer, AHoldOnAnotherTagsRecordHaltsTheReplicaThatListsIt) {
  Buffer packed;
  append_record(packed, tag, "id", {}, "data");
  Bytes bytes = packed.view();
  RecordView record;
  ASSERT_TRUE(take_record(bytes, record));
  replicate_and_fail_over({{.kind = EntryKind::kHold, .hold = {wire::HoldChange::kHold, TagKey{1, 1}}},
                           {.kind = EntryKind::kRecord, .record = record}});
  engine(0).start(ListHeld{});
  cluster.run_for(2s);
  EXPECT_THAT(halt_reasons(), testing::HasSubstr("a hold without its record"));
}

TEST_F(FaultyPeer, AHoldOnAnotherTagsRecordHaltsThePrimaryThatReleasesIt) {
  const std::string bare = cluster.tag_on(0, "bare");
  Buffer packed;
  append_record(packed, tag, "id", {}, "data");
  Bytes bytes = packed.view();
  RecordView record;
  ASSERT_TRUE(take_record(bytes, record));
  const TagKey key = cluster.state().hasher(cluster.world().cluster())(bare);
  replicate_and_fail_over({{.kind = EntryKind::kHold, .hold = {wire::HoldChange::kHold, key}},
                           {.kind = EntryKind::kRecord, .record = record}});
  // One that meets the failover may be told to come again.
  for (int attempt = 0; attempt < 2; ++attempt) {
    engine(0).start(Release{bare});
    cluster.run_for(1s);
  }
  EXPECT_THAT(halt_reasons(), testing::HasSubstr("a hold without its record"));
}

TEST_F(FaultyPeer, AHeldFileThatClaimsToLackTheIdsOfKeptRecordsIsAskedForAgain) {
  append_many(tag, 100, 4000);
  trim(cluster.state().tail() + 1);
  cluster.run_for(1s);
  alter_first<storage::PulledHeld>(
      [](auto& page) { return page.holds.points.ids_lost_before = SeqNum(1 << 20), true; });
  const Node& node = *cluster.followers(0)[0];
  node.wipe();
  node.boot();
  cluster.settle();
  for (const ShardId id : {0, 1}) {
    make_primary(id, node);
    append(cluster.tag_on(id), "new");
  }
  EXPECT_TRUE(altered);
}

TEST_F(FaultyPeer, AnOutcomeThatComesBeforeItsLinkIsDropped) {
  replicate({{.kind = EntryKind::kOutcome, .outcome_entry = {.link = Offset(1)}}});
  cluster.run_for(100ms);
  EXPECT_EQ(shard(0).ordered.length, Offset());
}

TEST_F(FaultyPeer, AnAppendWithAnUnknownChangeOfAHoldIsDropped) {
  alter_first<wire::ShardAppend>([](auto& request) { return request.hold = wire::HoldChange{9}, true; });
  append(tag, "only");
  EXPECT_TRUE(altered);
  EXPECT_THAT(engine(0).held(), IsEmpty());
}

TEST_F(FaultyPeer, TheCheckOfAConflictIsRepeatedIfItsAnswerIsCalledTooLarge) {
  const SeqNum first = append(tag, "first");
  alter_first<wire::FetchReply>(
      [](auto& reply) { return reply.status = wire::FetchStatus::kTooLarge, true; });
  EXPECT_EQ(engine(1).append(tag, "late", {.if_last = SeqNum()}).seq, first);
  EXPECT_TRUE(altered);
}

TEST_F(FaultyPeer, ABarrierOfNoEntryIsAskedForAgain) {
  const size_t uninformed = cluster.drop({.types = {wire::SnapshotPiece::kType}});
  alter_first<wire::BarrierReply>([](auto& reply) { return std::exchange(reply.commit, {}) != MetaIndex(); });
  restart_engine(0);
  const Pending pending = engine(0).start(append_of(tag, "only"));
  cluster.run_for(100ms);
  network().remove_filter(uninformed);
  EXPECT_TRUE(engine(0).await(pending).ok());
  EXPECT_TRUE(altered);
}

TEST_F(FaultyPeer, AnOffsetOfNoEntryLeavesTheEnginesCacheAlone) {
  const SeqNum first = engine(0).append(tag, "one").seq;
  engine(0).append(cluster.tag_on(1), "other");
  for (int i = 0; i < 100; ++i) engine(0).latest(tag);
  std::optional<wire::ShardAppendReply> reply;
  const size_t filter = network().add_filter([&](const Host&, const Host&, const Message& message) {
    if (message.type != wire::ShardAppendReply::kType) return Treatment::kDeliver;
    reply = message.as<wire::ShardAppendReply>();
    return Treatment::kDrop;
  });
  const auto pending = engine(0).start(append_of(tag, "two"));
  cluster.run_until("the cut", [&] { return reply && shard(0).ordered.records == Ordinal(2); });
  network().remove_filter(filter);
  cluster.run_for(1ms);
  ASSERT_TRUE(reply);
  reply->epoch_offset.length = {};
  cluster.primary(0).host().send(reply->route.engine, *reply);
  const SeqNum second = engine(0).await(pending).seq;
  EXPECT_THAT(engine(0).await(engine(0).start(Read{.tag = tag})).seqs(), ElementsAre(first, second));
}

}  // namespace
}  // namespace metalog::sim
