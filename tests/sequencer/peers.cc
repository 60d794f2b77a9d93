#include "sequencer/peers.h"

#include <gtest/gtest.h>

#include "common/wire/reading.h"

namespace metalog::test {
namespace {

struct Replicate {
  static constexpr uint8_t kType = 48;
  ShardId shard = 0;
  Epoch epoch;
  Offset length;
};

}  // namespace

void Subscriber::receive(Address from, const Message& message) {
  if (const auto piece = message.as<wire::SnapshotPiece>()) {
    Result<State> snapshot = State::from_snapshot(piece->piece);
    ASSERT_TRUE(snapshot.ok());
    if (snapshot->index() > state.index()) state = std::move(*snapshot);
  }
  const auto update = message.as<wire::Update>();
  if (!update) return;
  if (update->term != Term() && update->term >= term_) {
    term_ = update->term;
    leader = from;
  }
  MetaIndex index = update->first;
  for (Bytes rest = update->entries, entry; take(rest, entry); ++index) {
    if (index != state.index() + 1) continue;
    ASSERT_TRUE(state.apply(entry).ok());
  }
  if (update->newest > state.index() && from == leader) env_.send(from, wire::CatchUp{.have = state.index()});
}

Time Subscriber::poll() {
  if (env_.now < renew_at_) return renew_at_;
  for (const Member& member : state.members().empty() ? seeds_ : state.members()) {
    if (member.role == Role::kSequencer) env_.send(member.address(), wire::Subscribe{});
  }
  if (role_of(env_.self) == Role::kEngine && leader != Address()) {
    env_.send(leader, wire::Presence{env_.self, {.name = "probe", .role = Role::kEngine}});
  }
  return renew_at_ = env_.now + 100ms;
}

void FakeStore::receive(Address from, const Message& message) {
  metalog_.receive(from, message);
  knobs_.has_anchor |= metalog_.state.tail() > SeqNum();
  if (const auto ask = message.as<wire::AskSeen>())
    env_.send(from,
              wire::Seen{.asker = ask->asker, .anchored = {.index = MetaIndex(knobs_.has_anchor ? 1 : 0)}});
  play_witness(env_, from, message);
  if (const auto ask = message.as<wire::AskReading>())
    env_.send(from, wire::TellReading{ask->shard, ask->check, env_.self, env_.boot, wire::Reading::kDone});
  const auto batch = message.as<Replicate>();
  const auto found = batch ? replicas_.find(batch->shard) : replicas_.end();
  if (found == replicas_.end() || found->second.epoch != batch->epoch || knobs_.disk_full) return;
  Replica& replica = found->second;
  if (knobs_.catches_up || replica.written + 1 == batch->length) {
    replica.written = std::max(replica.written, batch->length);
  }
}

Time FakeStore::poll() {
  const State& state = metalog_.state;
  Time next = metalog_.poll();
  const bool appending = knobs_.append_every > 0s && env_.now >= append_at_;
  if (appending) append_at_ = env_.now + knobs_.append_every;
  for (ShardId shard = 0; shard < state.shard_count() && state.boot_of(env_.self) == env_.boot; ++shard) {
    if (!state.shard(shard).has_replica(env_.self)) {
      replicas_.erase(shard);
      continue;
    }
    Replica& replica = replicas_[shard];
    follow(shard, replica);
    if (appending && state.shard(shard).primary_boot == env_.boot) append(shard, replica);
    if (replica.synced_at == kNever && replica.written > replica.durable) {
      replica.syncing = replica.written;
      replica.synced_at = env_.now + knobs_.sync;
    }
    next = std::min(next, replica.synced_at);
  }
  if (env_.now >= report_at_ || reported_to_ != metalog_.leader) report();
  return std::min({next, report_at_, knobs_.append_every > 0s ? append_at_ : kNever});
}

void FakeStore::follow(ShardId shard, Replica& replica) {
  const ShardState& state = metalog_.state.shard(shard);
  if (replica.epoch != state.epoch) {
    const Offset end = state.end_of(std::exchange(replica.epoch, state.epoch));
    for (Offset* length : {&replica.written, &replica.syncing, &replica.durable})
      *length = std::min(*length, end);
    report_at_ = {};
  }
  if (knobs_.catches_up) replica.written = std::max(replica.written, state.ordered.length);
  if (env_.now < replica.synced_at) return;
  replica.durable = replica.syncing;
  replica.synced_at = kNever;
  report_at_ = {};
}

void FakeStore::append(ShardId shard, Replica& replica) {
  const ShardState& state = metalog_.state.shard(shard);
  EXPECT_GE(replica.written, state.ordered.length) << "a primary lacks ordered entries";
  if (knobs_.disk_full) return;
  replica.written += 1 + (knobs_.more_records.contains(shard) ? knobs_.more_records.at(shard) : 0);
  for (const Address other : state.replicas) {
    if (other != env_.self) env_.send(other, Replicate{shard, replica.epoch, replica.written});
  }
}

void FakeStore::report() {
  const State& state = metalog_.state;
  wire::Report report{.replica = env_.self,
                      .boot = env_.boot,
                      .replaces = state.boot_of(env_.self),
                      .applied = state.index(),
                      .leaving = leaving_,
                      .disk_full = knobs_.disk_full,
                      .disk_hangs = knobs_.disk_hangs,
                      .anchored = state.index(),
                      .incarnation = state.incarnations().current()};
  for (const auto& [shard, replica] : replicas_) {
    const Ordinal records(replica.durable.value);
    report.shards.push_back(
        {shard, replica.epoch, {replica.durable, records, records}, replica.written, knobs_.damaged});
    report.stored_bytes += records.value * kRecordBytes;
  }
  // As if it had every record, in segments of ten.
  report.kept.emplace();
  report.kept_as_of = state.index();
  const bool asked = state.policy().retention.size_bytes > 0;
  for (SeqNum before = state.trims().before; asked && before <= state.tail(); before += 10)
    report.kept->push_back({before, (state.tail() + 1 - before) * kRecordBytes});
  reported_to_ = metalog_.leader;
  if (reported_to_ != Address{}) env_.send(reported_to_, report);
  if (reported_to_ != Address{} && state.is_forgetting())
    env_.send(reported_to_,
              wire::ReadyToForget{env_.self, env_.boot, state.term(), state.coming_forgetting()});
  report_at_ = env_.now + wire::kReportInterval;
}

bool FakeStore::hand_over() {
  if (!std::exchange(leaving_, true)) report();
  return std::ranges::none_of(
      replicas_, [&](const auto& held) { return metalog_.state.shard(held.first).primary == env_.self; });
}

}  // namespace metalog::test
