// Stand-ins for the nodes around the sequencers.
#pragma once

#include <map>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "common/wire/connectivity.h"
#include "common/wire/feed.h"
#include "common/wire/panel.h"
#include "server/ordering/state.h"

namespace metalog::test {

// Follows the metalog from whichever sequencer serves it.
class Subscriber {
 public:
  Subscriber(Env& env, std::vector<Member> seeds) : env_(env), seeds_(std::move(seeds)) {}

  void receive(Address from, const Message& message);
  Time poll();

  State state;
  Address leader{};

 private:
  Env& env_;
  std::vector<Member> seeds_;
  Term term_;
  Time renew_at_{};
};

// A witness without a disk, which confirms whatever it is sent.
template <class Sender>
void play_witness(Sender& sender, Address from, const Message& message) {
  if (const auto keep = message.as<wire::Keep>()) {
    wire::Kept kept{keep->leader, keep->witness};
    if (!keep->entries.empty())
      kept.end = {header_of(keep->entries.back()).term, keep->first + (keep->entries.size() - 1)};
    sender.send(from, kept);
  }
  if (const auto ask = message.as<wire::AskKept>())
    sender.send(from, wire::TellKept{.asker = ask->asker, .round = ask->round, .era = ask->era});
}

// What a test may change on a FakeStore, across its boots.
struct StoreKnobs {
  Duration append_every{};  // How often a primary gives each of its shards a record. Zero for never.
  std::map<ShardId, uint64_t> more_records;  // That these shards get each time.
  Duration sync = 200us;
  bool catches_up = true;
  bool damaged = false;
  bool disk_full = false;
  bool disk_hangs = false;
  bool has_anchor =
      false;  // It sets this at its first record. The anchor then fits any metalog that isn't empty.
};

// A storage loop whose logs are only lengths, and whose disk is empty at every boot.
class FakeStore final : public Actor {
 public:
  static constexpr uint64_t kRecordBytes = 100;

  FakeStore(Env& env, const std::vector<Member>& seeds, StoreKnobs& knobs)
      : env_(env), knobs_(knobs), metalog_(env, seeds) {}

  void receive(Address from, const Message& message) override;
  Time poll() override;
  bool hand_over() override;
  void describe(Health& /*health*/) const override {}

 private:
  struct Replica {
    Epoch epoch;
    Offset written;
    Offset syncing;
    Offset durable;
    Time synced_at = kNever;
  };

  void follow(ShardId shard, Replica& replica);
  void append(ShardId shard, Replica& replica);
  void report();

  Env& env_;
  StoreKnobs& knobs_;
  Subscriber metalog_;
  std::map<ShardId, Replica> replicas_;
  Address reported_to_{};
  Time report_at_{};
  Time append_at_{};
  bool leaving_ = false;
};

}  // namespace metalog::test
