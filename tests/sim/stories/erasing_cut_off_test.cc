// A read with `upto` gives no data whose erasure has returned, wherever its engine is cut off.
#include "common/wire/feed.h"
#include "sim/stories/story.h"
#include "sim/stories/witnessing.h"

namespace metalog::sim {
namespace {

constexpr const char* kSecret = "a person's address";

class ErasingCutOff : public Story {
 protected:
  explicit ErasingCutOff(const ClusterOptions& options = {}) : Story(options) {
    seq = append(tag, "secret", {.data = kSecret, .also = {other_tag}});
    cluster.run_for(1s);
    for (const Read& read : reads()) EXPECT_THAT(engine(0).call(read).seqs(), ElementsAre(seq));
  }

  std::vector<Read> reads() const {
    return {Read{.tag = tag, .upto = seq}, Read{.tag = other_tag, .upto = seq}, Read{.upto = seq},
            Read{.tag = tag, .upto = seq, .limit = 1, .id = "secret"}};
  }
  void expect_refusals() {
    for (const Read& read : reads()) EXPECT_EQ(engine(0).call(read, 2s).error, ErrorCode::kUnavailable);
  }
  void cut_off(const std::vector<Host*>& island) {
    std::vector<Host*> others;
    for (const Role role : {Role::kSequencer, Role::kStorage, Role::kRelay}) {
      for (Host* host : cluster.hosts(role)) {
        if (std::ranges::count(island, host) == 0) others.push_back(host);
      }
    }
    network().partition(island, others);
  }
  void erase() { engine(1).erase({tag, seq}); }

  SeqNum seq;
};

TEST_F(ErasingCutOff, AnEngineWithOneReplicaRefuses) {
  make_primary(0, cluster.storage(1));
  cut_off({&engine(0).host(), &cluster.storage(0).host()});
  erase();
  expect_refusals();
  network().heal();
  EXPECT_EQ(engine(0).call(reads()[0]).error, ErrorCode::kTrimmed);
}

TEST_F(ErasingCutOff, AnEngineHearsOfItFromTheOneReplicaThatHasIt) {
  make_primary(0, cluster.storage(2));
  const std::vector<Host*> cut_off{&cluster.storage(0).host(), &cluster.storage(1).host()};
  network().partition({&engine(0).host()}, cluster.hosts(Role::kSequencer));
  drop_but_for_witnessing(cluster, {.from = cluster.hosts(Role::kSequencer), .to = cut_off});
  drop_but_for_witnessing(cluster, {.from = cut_off, .to = cluster.hosts(Role::kSequencer)});
  erase();
  network().partition(cut_off, cluster.hosts(Role::kSequencer));
  expect_refusals();
  cluster.storage(2).restart();
  network().partition({&cluster.storage(2).host()}, cluster.hosts(Role::kSequencer));
  expect_refusals();
}

TEST_F(ErasingCutOff, AnErasureWaitsUntilAReplicaHasIt) {
  const size_t held = cluster.drop({.types = {wire::Update::kType}, .to = cluster.hosts(Role::kStorage)});
  std::optional<Answer> answer;
  engine(1).start(wire::Command(wire::EraseCommand{tag, seq}), 5s, [&](const Answer& got) { answer = got; });
  cluster.run_for(100ms);
  ASSERT_EQ(cluster.state().erasures().count(), 1);
  EXPECT_FALSE(answer);
  network().remove_filter(held);
  cluster.run_until("the answer", [&] { return answer.has_value(); });
  EXPECT_TRUE(answer->ok());
}

TEST_F(ErasingCutOff, AnEngineThatHasMissedANewMemberRefuses) {
  network().partition({&engine(1).host()}, cluster.hosts(Role::kSequencer));
  EXPECT_THAT(engine(1).call(reads()[0]).seqs(), ElementsAre(seq));
  carry_out(cluster, wire::AddCommand{cluster.add_node(Role::kStorage).member});
  cluster.run_for(1s);
  EXPECT_EQ(engine(1).call(reads()[0], 2s).error, ErrorCode::kUnavailable);
}

class ErasingCutOffWithRelays : public ErasingCutOff {
 protected:
  ErasingCutOffWithRelays() : ErasingCutOff({.relays = 2}) {}
};

TEST_F(ErasingCutOffWithRelays, WithoutAnySequencerAllThatIsNotErasedIsStillServed) {
  engine(1).erase({"someone else", seq});
  cluster.run_for(1s);
  for (const Node* node : cluster.nodes(Role::kSequencer)) node->crash();
  for (int round = 0; round < 3; ++round, cluster.run_for(5s)) {
    for (const Read& read : reads()) EXPECT_THAT(engine(0).call(read, 1s).seqs(), ElementsAre(seq));
  }
}

}  // namespace
}  // namespace metalog::sim
