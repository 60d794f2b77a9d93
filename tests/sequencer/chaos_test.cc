// Random faults on the sequencers. The Rig checks commits and barriers throughout.
#include "sequencer/rig.h"
#include "server/sequencer/raft/messages.h"
#include "support/seeds.h"

namespace metalog::test {
namespace {

class Chaos {
 public:
  explicit Chaos(uint64_t seed)
      : rig_({.seed = seed,
              .sequencers = seed % 3 == 0 ? 5U : 3U,
              .shards = 2,
              .snapshot_every_entries = 5 + seed % 50}) {
    Random& random = rig_.world.random();
    rig_.world.network().options = {.max_delay = random.between(100us, 5ms),
                                    .loss = random.fraction() / 10,
                                    .duplication = random.fraction() / 10,
                                    .lateness = random.fraction() / 10,
                                    .max_lateness = random.between(1ms, 600ms),
                                    .missing_hints = random.fraction()};
    for (Host* sequencer : rig_.sequencers) {
      sequencer->disk().options = {.stall_chance = random.fraction() / 10};
      backups_[sequencer] = sequencer->disk().backup();
    }
    rig_.world.network().add_filter([this](const Host& from, const Host&, const Message& message) {
      const auto reply = message.as<raft::AppendEntriesReply>();
      if (reply && reply->voter && reply->durable >= rig_.highest_commit()) forgetful_.erase(from.name());
      return sim::Treatment::kDeliver;
    });
    rig_.load(10ms);
  }

  void run() {
    Random& random = rig_.world.random();
    for (int step = 0; step < 60; ++step) {
      disturb(*rig_.sequencers[random.below(rig_.sequencers.size())]);
      rig_.ask_barrier();
      rig_.world.run_for(random.between(0ms, random.chance(0.5) ? 5ms : 300ms));
    }
    rig_.world.network().heal();
    rig_.world.network().options = {};
    for (Host* sequencer : rig_.sequencers) revive(*sequencer);
    const Time healed = rig_.world.now();
    // Those that are still handing over start again as soon as they have stopped. No other may go down.
    for (; !stopping_.empty(); rig_.world.run_for(1ms)) {
      ASSERT_LE(rig_.world.now() - healed, 2s) << "a sequencer doesn't stop";
      for (Host* sequencer : rig_.sequencers) {
        if (stopping_.contains(sequencer)) revive(*sequencer);
      }
    }
    EXPECT_TRUE(rig_.orders_within(healed + 5s - rig_.world.now()));
    EXPECT_TRUE(rig_.world.run_until([&] { return rig_.all_vote(); }, 2s));
    // The cuts above may have been inherited ones, and then the leader still awaits its witnesses.
    EXPECT_TRUE(rig_.orders_within(healed + 5s - rig_.world.now()));
    EXPECT_TRUE(rig_.gets_barrier());
  }

 private:
  // A boot would hide a halt.
  static void expect_no_halt(const Host& host) { EXPECT_EQ(host.halt_reason(), std::nullopt); }

  void revive(Host& host) {
    expect_no_halt(host);
    if (!host.up()) stopping_.erase(&host);
    host.resume();
    host.boot();
  }

  void disturb(Host& host) {
    Random& random = rig_.world.random();
    switch (random.below(14)) {
      case 0:
        return host.crash();
      case 1:
        return host.power_loss();
      case 2:
        return host.pause();
      case 3:
        return rig_.world.network().isolate({&host});
      case 4:
        return rig_.world.network().block(host, *rig_.sequencers[random.below(rig_.sequencers.size())]);
      case 5:
        stopping_.insert(&host);
        return host.stop();
      case 6:
        backups_[&host] = host.disk().backup();
        return;
      case 7:
        return forget(host, backups_[&host]);
      case 8:
        return forget(host, {});
      case 9:
        return restart(*rig_.stores[random.below(rig_.stores.size())]);
      case 10:
      case 11:
        return rig_.world.network().heal();
      default:
        for (Host* sequencer : rig_.sequencers) revive(*sequencer);
    }
  }

  // Only a minority may lack what they once acknowledged.
  void forget(Host& host, const sim::Folder& disk) {
    if (!forgetful_.contains(host.name()) && forgetful_.size() >= rig_.sequencers.size() / 2) return;
    forgetful_.insert(host.name());
    expect_no_halt(host);
    stopping_.erase(&host);
    restart_with(host, disk);
  }

  Rig rig_;
  std::map<const Host*, sim::Folder> backups_;
  std::set<std::string> forgetful_;
  std::set<const Host*> stopping_;
};

// METALOG_SEEDS=FIRST,COUNT runs others.
TEST(Chaos, NoCommitIsUndoneAndNoBarrierIsStale) {
  const Seeds seeds = chosen_seeds({0, 150});
  for (uint64_t seed = seeds.first; seed < seeds.end(); ++seed) {
    Chaos(seed).run();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

TEST(Garbage, OfEveryTypeHarmsNothing) {
  Rig rig;
  rig.load();
  Random random(5);
  for (int i = 0; i < 20'000; ++i) {
    std::string body(random.below(80), '\0');
    for (char& byte : body) byte = static_cast<char>(random.chance(0.6) ? 0 : random.next());
    const Message message{static_cast<uint8_t>(64 + random.below(56)), body};
    append_message(rig.probe->env().outbox.stream_to(rig.sequencers[i % 3]->address()), message);
    if (i % 100 == 0) rig.world.run_for(1ms);
  }
  EXPECT_TRUE(rig.orders_within(50ms));
}

}  // namespace
}  // namespace metalog::test
