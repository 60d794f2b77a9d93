#include "sequencer/rig.h"

#include "server/sequencer/raft/messages.h"

namespace metalog::test {
namespace {

Member member_named(Role role, const std::string& name) { return {name, role, name + ":1"}; }

}  // namespace

Rig::Rig(RigOptions options)
    : world(options.seed),
      options_{.shards = options.shards,
               .f = options.f,
               .engines = [engines = options.engines] { return engines; },
               .policy = {options.retention, options.rebuild_after},
               .id_window = options.id_window,
               .snapshot_every_entries = options.snapshot_every_entries,
               .file_bytes = 128 * kKiB} {
  for (size_t i = 0; i < options.sequencers; ++i)
    options_.members.push_back(member_named(Role::kSequencer, text("seq", i)));
  for (size_t i = 0; i < options.stores; ++i)
    options_.members.push_back(member_named(Role::kStorage, text("store", i)));
  for (const Member& member : std::vector(options_.members)) {
    if (member.role == Role::kSequencer || !options.scripted) start(member.role, member.name);
  }
  probe = &world.add_host("probe", make_address(Role::kEngine, 1));
  metalog_.emplace(probe->env(), options_.members);
  probe->on_poll = [this] { return metalog_->poll(); };
  probe->on_receive = [this](Address from, const Message& message) {
    metalog_->receive(from, message);
    if (const auto reply = message.as<wire::BarrierReply>()) on_barrier_reply(*reply);
    if (const auto reply = message.as<wire::AdminReply>()) {
      answers_[reply->token] = {reply->error, reply->seq, std::string(reply->result)};
    }
  };
  world.network().add_filter([this](const Host&, const Host&, const Message& message) {
    watch(message);
    return sim::Treatment::kDeliver;
  });
  EXPECT_TRUE(world.run_until([&] {
    return all_vote() && state().shard_count() > 0 && (options.scripted || epochs() >= options.shards);
  }));
}

Rig::~Rig() {
  for (const Host* sequencer : sequencers) {
    if (expect_displaced && sequencer->halt_reason() == kDisplaced) continue;
    EXPECT_TRUE(expect_halts || !sequencer->halt_reason()) << sequencer->halt_reason().value_or("");
  }
}

Member Rig::start(Role role, const std::string& name) {
  Member member = member_named(role, name);
  if (role == Role::kSequencer) {
    sequencers.push_back(&world.add_host(name, member.address(), [this](Env& env) {
      SequencerOptions options = options_;
      options.policy = policies_.try_emplace(env.self, options_.policy).first->second;
      options.id_window = windows_.try_emplace(env.self, options_.id_window).first->second;
      return make_sequencer(env, options);
    }));
  } else {
    stores.push_back(&world.add_host(name, member.address(), [this](Env& env) {
      return std::make_unique<FakeStore>(env, options_.members, knobs_[env.self]);
    }));
  }
  return member;
}

Host& Rig::start_twin_of(const Host& sequencer) {
  start(Role::kSequencer, sequencer.name());
  return *sequencers.back();
}

void Rig::note_commit(MetaIndex index, uint64_t hash) {
  if (expect_halts) return;
  EXPECT_EQ(hashes_.emplace(index, hash).first->second, hash) << "two entries were committed at " << index;
}

void Rig::watch(const Message& message) {
  if (const auto reply = message.as<raft::AppendEntriesReply>())
    note_commit(reply->commit, reply->commit_hash);
  const auto update = message.as<wire::Update>();
  if (!update) return;
  MetaIndex index = update->first;
  for (Bytes rest = update->entries, entry; take(rest, entry); ++index)
    note_commit(index, header_of(entry).hash);
}

Host& Rig::host(Address address) const {
  const auto found = std::ranges::find(world.hosts(), address, &Host::address);
  CHECK(found != world.hosts().end());
  return **found;
}

void Rig::load(Duration append_every) {
  for (const Host* store : stores) knobs(*store).append_every = append_every;
}

Host* Rig::find_leader() const {
  Host* best = nullptr;
  for (Host* sequencer : sequencers) {
    if (!leads(sequencer) || sequencer->paused()) continue;
    if (best == nullptr || sequencer->metric("sequencer_term") > best->metric("sequencer_term"))
      best = sequencer;
  }
  return best;
}

Host& Rig::leader() {
  CHECK(find_leader() != nullptr || world.run_until([&] { return find_leader() != nullptr; }));
  return *find_leader();
}

std::vector<Host*> Rig::followers() {
  std::vector<Host*> others = sequencers;
  std::erase(others, &leader());
  return others;
}

bool Rig::all_vote() const { return std::ranges::all_of(sequencers, votes) && find_leader() != nullptr; }

uint64_t Rig::epochs() const {
  uint64_t sum = 0;
  for (ShardId shard = 0; shard < state().shard_count(); ++shard) sum += state().shard(shard).epoch.value;
  return sum;
}

bool Rig::orders_within(Duration limit) {
  // What is in flight now doesn't count.
  constexpr Duration kSettle = 5ms;
  world.run_for(kSettle);
  std::vector<Offset> lengths;
  lengths.reserve(state().shard_count());
  for (ShardId shard = 0; shard < state().shard_count(); ++shard)
    lengths.push_back(state().shard(shard).ordered.length);
  const auto all_advanced = [&] {
    for (size_t shard = 0; shard < lengths.size(); ++shard) {
      if (state().shard(shard).ordered.length == lengths[shard]) return false;
    }
    return true;
  };
  return world.run_until(all_advanced, limit - kSettle);
}

void Rig::ask_barrier() {
  rounds_[++token_].at_least = highest_commit();
  for (const Host* sequencer : sequencers)
    probe->send(sequencer->address(), wire::BarrierRequest{probe->env().boot, token_});
}

bool Rig::gets_barrier() {
  ask_barrier();
  return world.run_until([&] { return !rounds_.contains(token_); }, 20ms);
}

void Rig::on_barrier_reply(const wire::BarrierReply& reply) {
  const auto round = rounds_.find(reply.round);
  if (round == rounds_.end()) return;
  auto& replies = round->second.replies;
  replies[reply.voter] = reply;
  for (const auto& item : replies) {
    const wire::BarrierReply& leading = item.second;
    const size_t agree = std::ranges::count_if(leading.sequencers, [&](BootId sequencer) {
      const auto other = replies.find(sequencer);
      return other != replies.end() && other->second.authority != wire::Authority::kLearner &&
             other->second.term <= leading.term;
    });
    if (leading.authority != wire::Authority::kLeader || 2 * agree <= leading.sequencers.size()) continue;
    EXPECT_GE(leading.commit, round->second.at_least) << "a stale barrier";
    ++barriers;
    rounds_.erase(round);
    return;
  }
}

Rig::Answer Rig::command(const wire::Command& command) {
  const uint64_t token = ++token_;
  const std::string bytes = encoded(command);
  for (int attempt = 0; attempt < 100; ++attempt) {
    probe->send(leader().address(), wire::AdminRequest{token, bytes});
    if (world.run_until([&] { return answers_.contains(token); }, 100ms)) return answers_[token];
  }
  return {.error = wire::ErrorCode::kUnavailable};
}

wire::ClusterStatus Rig::status() {
  return decode<wire::ClusterStatus>(command(wire::StatusCommand{}).result).value();
}

wire::NodeStatus Rig::status_of(const std::string& name) {
  for (const wire::NodeStatus& node : status().nodes) {
    if (node.member.name == name) return node;
  }
  return {};
}

bool Rig::complete(const wire::Command& change, Duration limit) {
  for (const Time end = world.now() + limit; world.now() < end; world.run_for(50ms)) {
    const Answer answer = command(change);
    if (answer.error) return false;
    if (decode<wire::Completion>(answer.result).value().done) return true;
  }
  return false;
}

}  // namespace metalog::test
