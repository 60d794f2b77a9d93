// Clients with different tokens share an engine, and lose their tokens or their connections.
#include <deque>

#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr TenantId kFlooder{1};

class Tenants : public Story {
 protected:
  explicit Tenants(size_t memory_bytes = kMiB) : Story({.engine_memory_bytes = memory_bytes}) {}

  Client& connect(TenantId tenant) {
    Client& client =
        clients_.emplace_back(cluster.world(), cluster.evidence(), cluster.state(), engine(0).host());
    engine(0).host().tenants[client.address()] = tenant;
    return client;
  }

  static Pending park(Client& client, const std::string& target) {
    return client.start(Read{.tag = target, .wait = 60s});
  }

  // Each connection asks for more than the engine can hold.
  void flood(size_t connections, const std::function<TenantId(size_t)>& tenant_of, const Read& read) {
    for (size_t i = 0; i < connections; ++i) {
      Client& client = connect(tenant_of(i));
      Pending last;
      for (int j = 0; j < 400; ++j) last = client.start(read, 60s);
      ASSERT_EQ(client.await(last).error, ErrorCode::kOverloaded);
    }
  }

  double metric(Bytes name) { return engine(0).host().metric(name); }

 private:
  std::deque<Client> clients_;
};

TEST_F(Tenants, OneThatParksReadsOnManyConnectionsLeavesRoomForOthersReads) {
  flood(20, [](size_t) { return kFlooder; }, {.tag = tag, .wait = 60s});
  std::vector<Pending> reads(20);
  for (Pending& read : reads) read = park(engine(0), other_tag);
  const SeqNum seq = engine(0).append(other_tag, "unharmed").seq;
  for (const Pending& read : reads) EXPECT_THAT(engine(0).await(read).seqs(), ElementsAre(seq));
}

TEST_F(Tenants, ManyThatParkReadsLeaveRoomForAnothersRead) {
  flood(10, [](size_t i) { return TenantId{100 + i}; }, {.tag = tag, .wait = 60s});
  const Pending read = park(engine(0), other_tag);
  const SeqNum seq = engine(0).append(other_tag, "unharmed").seq;
  EXPECT_THAT(engine(0).await(read).seqs(), ElementsAre(seq));
}

TEST_F(Tenants, NoNumberOfParkedReadsHasOtherCallsRefused) {
  flood(20, [](size_t i) { return TenantId{i}; }, {.tag = tag, .wait = 60s});
  EXPECT_TRUE(engine(0).append(other_tag, "unharmed", {.data = std::string(64 * kKiB, 'd')}).ok());
  EXPECT_TRUE(engine(0).latest(other_tag).ok());
}

TEST_F(Tenants, OneWhoseCallsAreStuckLeavesRoomForOthers) {
  append(other_tag, "first");
  const size_t filter = cluster.drop({.types = {wire::BarrierRequest::kType}});
  flood(20, [](size_t) { return kFlooder; }, {.limit = 0});
  EXPECT_TRUE(engine(0).append(other_tag, "unharmed", {.data = std::string(16 * kKiB, 'd')}).ok());
  network().remove_filter(filter);
}

TEST_F(Tenants, ARevokedClientsRequestsEndAtOnceWithTruthfulOutcomes) {
  Client& client = connect(kFlooder);
  const Pending by_tag = park(client, tag);
  const Pending of_log = park(client, "");
  const Pending bystander = park(engine(0), tag);
  cluster.run_for(100ms);
  const size_t filter = cluster.hold({.types = {wire::ShardAppend::kType}});
  const Pending sent = client.start(append_of(tag, "sent"));
  cluster.run_for(5ms);

  engine(0).host().actor()->revoke(client.address(), "the token has expired");
  engine(0).host().wake();
  for (const Pending& call : {by_tag, of_log, sent}) {
    EXPECT_EQ(client.await(call).error, ErrorCode::kUnauthenticated);
    EXPECT_EQ(call->maybe_applied, call == sent);
  }
  network().remove_filter(filter);
  append(tag, "later");
  EXPECT_FALSE(engine(0).await(bystander).records.empty());
  EXPECT_EQ(metric("engine_request_bytes"), 0);
}

TEST_F(Tenants, ThoseThatLeaveTakeOnlyTheirOwnReadsFromACrowd) {
  Random random(1);
  std::vector<Client*> leaving;
  std::vector<Pending> staying;
  for (int i = 0; i < 40; ++i) {
    Client& client = connect({});
    const bool leaves = random.chance(0.6);
    if (leaves)
      leaving.insert(leaving.begin() + static_cast<ptrdiff_t>(random.below(leaving.size() + 1)), &client);
    for (const std::string& target : {tag, tag, std::string()}) {
      const Pending read = park(client, target);
      if (!leaves) staying.push_back(read);
    }
  }
  cluster.run_for(100ms);
  for (Client* client : leaving) client->disconnect();
  cluster.run_for(100ms);
  EXPECT_EQ(metric("engine_reads_in_flight"), staying.size() / 3 * 2);
  const SeqNum seq = append(tag, "awaited");
  for (const Pending& read : staying) EXPECT_THAT(engine(0).await(read).seqs(), ElementsAre(seq));
  EXPECT_EQ(metric("engine_request_bytes"), 0);
}

class FrugalTenants : public Tenants {
 protected:
  FrugalTenants() : Tenants(16 * kMiB) {}
};

TEST_F(FrugalTenants, OneRecordWakesNoMorePagesAtOnceThanTheMemoryAllows) {
  constexpr size_t kRecordBytes = 100 * kKiB;
  std::vector<Pending> reads(400);
  for (size_t i = 0; i < reads.size(); ++i) reads[i] = park(connect(TenantId{i}), tag);
  cluster.run_for(100ms);
  append(tag, "large", {.data = std::string(kRecordBytes, 'd')});
  cluster.run_for(100ms);
  const size_t answered = std::ranges::count_if(reads, [](const Pending& read) { return read->ok(); });
  EXPECT_THAT(answered * kRecordBytes, testing::AllOf(testing::Gt(16 * kMiB), testing::Le(24 * kMiB)));
  for (const Pending& read : reads) EXPECT_TRUE(read->ok() || read->error == ErrorCode::kOverloaded) << *read;
}

class RoomyTenants : public Tenants {
 protected:
  RoomyTenants() : Tenants(256 * kMiB) {}

  // A flood and a quiet tenant append while the network holds all that up. Returns the quiet one's last.
  Pending stall_a_shard() {
    const size_t filter = cluster.hold({.types = {wire::ShardAppend::kType}});
    for (int i = 0; i < 50; ++i) {
      Client& client = connect(kFlooder);
      for (int j = 0; j < 40; ++j) flooded.push_back(client.start(append_of(tag, text(i, '/', j)), 60s));
    }
    cluster.run_for(2ms);
    Pending last;
    for (int j = 0; j < 100; ++j) last = engine(0).start(append_of(tag, text(j)), 60s);
    cluster.run_for(2ms);
    network().remove_filter(filter);
    return last;
  }

  size_t flood_that_ends_before(const Pending& last) {
    EXPECT_TRUE(engine(0).await(last).ok());
    const size_t count = std::ranges::count_if(flooded, [](const Pending& call) { return call->arrived; });
    for (const Pending& call : flooded) engine(0).await(call);
    return count;
  }

  std::vector<Pending> flooded;
};

TEST_F(RoomyTenants, TakeTurnsAtAShardHoweverManyConnectionsTheyHave) {
  for (Host* host : cluster.hosts(Role::kStorage))
    host->options.cost_by_type[wire::ShardAppend::kType] = 100us;
  const Pending last = stall_a_shard();
  network().release_held();
  EXPECT_LT(flood_that_ends_before(last), 500);
}

TEST_F(RoomyTenants, AQuietOnesLostAppendsAreRepeatedBesideAFloods) {
  const Time began = cluster.world().now();
  const Pending last = stall_a_shard();
  engine(0).await(last);
  EXPECT_LT(cluster.world().now() - began, 200ms);
  flood_that_ends_before(last);
}

TEST_F(RoomyTenants, ACrowdsPagesFillOnlyItsTenantsShareOfATurn) {
  append_many(tag, 1, 15 * kKiB);
  const Read latest{.tag = tag, .limit = 1, .backward = true};
  ASSERT_TRUE(engine(0).call(latest).ok());
  const size_t filter = cluster.drop({.types = {wire::BarrierRequest::kType}});
  std::vector<Pending> crowd;
  for (int i = 0; i < 10; ++i) {
    Client& client = connect(kFlooder);
    for (int j = 0; j < 1000; ++j) crowd.push_back(client.start(latest));
  }
  cluster.run_for(10ms);
  const Pending bystander = engine(0).start(latest);
  cluster.run_for(10ms);
  network().remove_filter(filter);
  EXPECT_TRUE(engine(0).await(bystander).ok());
  size_t refused = 0;
  for (const Pending& read : crowd) refused += engine(0).await(read).error == ErrorCode::kOverloaded ? 1 : 0;
  EXPECT_THAT(refused, testing::AllOf(testing::Gt(0), testing::Lt(crowd.size() / 2)));
}

}  // namespace
}  // namespace metalog::sim
