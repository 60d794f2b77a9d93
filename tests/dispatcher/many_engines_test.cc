// What hundreds of engines cost the leader and the shards, by counts of messages.
#include <cstdlib>

#include "common/wire/admin.h"
#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

constexpr size_t kSeats = 3;

size_t size_from(const char* variable, size_t usual) {
  const char* value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? std::stoul(value) : usual;
}

// METALOG_ENGINES and METALOG_SHARDS make it larger. It prints its counts.
class ManyEngines : public testing::Test, protected Rig {
 protected:
  ManyEngines() : ManyEngines(size_from("METALOG_ENGINES", 20), size_from("METALOG_SHARDS", 8)) {}
  ManyEngines(size_t engines, size_t shards)
      : Rig({.seed = story_seed(1),
             .shards = static_cast<ShardId>(shards),
             .engines = engines,
             .relays = engines / 24},
            engines) {
    options.most_seats = std::clamp(engines / 4, kSeats, options.most_seats);
    may_drop_callers = true;
    cluster.network().add_filter([this](const Host& from, const Host& to, const Message& message) {
      if (role_of(from.address()) == Role::kClient) {
        ++requests_;
        loan_reads += message.body.find("$workflows/loans") != Bytes::npos ? 1 : 0;
      }
      if (message.type != wire::AdminRequest::kType || role_of(from.address()) != Role::kEngine)
        return Treatment::kDeliver;
      askers.insert(&from);
      copies += &to == &cluster.sequencer(0).host() ? 1 : 0;
      return Treatment::kDeliver;
    });
  }

  void count(const char* scene, const std::function<void()>& play) {
    askers.clear();
    requests_ = loan_reads = copies = 0;
    const Time began = cluster.world().now();
    play();
    std::cout << scene << ": " << (cluster.world().now() - began) / 1ms << " ms, " << requests_
              << " requests to engines (" << loan_reads << " for loans), " << copies
              << " commands to a sequencer from " << askers.size() << " engines"
              << std::endl;  // NOLINT(performance-avoid-endl)
  }
  void run_a_workflow(const char* id) {
    start(id);
    EXPECT_TRUE(await_end(id));
  }

  std::set<const Host*> askers;
  size_t copies = 0;
  size_t loan_reads = 0;

 private:
  size_t requests_ = 0;
};

TEST_F(ManyEngines, DispatchersBeginWithoutAskingTheLeader) {
  count("the first function", [&] {
    boot_all();
    run_a_workflow("ship/first");
  });
  EXPECT_EQ(copies, 0);
  count("those without a seat fall silent", [&] {
    start("ship/slow", {.work = 1900ms});
    EXPECT_TRUE(await_end("ship/slow"));
    start("ship/slower", {.work = 1900ms});
    EXPECT_TRUE(await_end("ship/slower"));
  });
  EXPECT_LE(loan_reads, (options.most_seats + 2) * dispatchers.size());
  count("all start again", [&] {
    for (DispatcherProcess& process : dispatchers) process.crash();
    cluster.power_cycle_all();
    boot_all();
    run_a_workflow("ship/second");
  });
  EXPECT_LE(askers.size(), options.most_seats);
  count("the leader dies", [&] {
    cluster.leader()->crash();
    run_a_workflow("ship/third");
  });
  EXPECT_LE(askers.size(), options.most_seats);
}

TEST_F(ManyEngines, ThoseThatStandByLeaveTheLeaderAloneWhileShardsAreDown) {
  boot_all();
  run_a_workflow("ship/first");
  cluster.run_for(1s);
  count("shards are down", [&] {
    cluster.storage(0).pause();
    cluster.storage(1).pause();
    cluster.storage(2).pause();
    cluster.run_for(6s + cluster.options().shards / 32 * 1200ms);
  });
  EXPECT_EQ(askers.size(), options.most_seats);
}

TEST_F(ManyEngines, ACommandIsRepeatedEverMoreRarely) {
  const size_t filter = cluster.drop({.types = {wire::AdminReply::kType}});
  Pending trim;
  count("no answer comes", [&] {
    trim = cluster.engine(0).start(Trim{SeqNum(1)}, 20s);
    cluster.run_for(8s);
  });
  EXPECT_THAT(copies, testing::AllOf(testing::Gt(4), testing::Lt(16)));
  cluster.network().remove_filter(filter);
  EXPECT_EQ(cluster.engine(0).await(trim).error, std::nullopt);
}

}  // namespace
}  // namespace metalog::sim
