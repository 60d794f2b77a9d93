#include "server/ordering/connectivity.h"

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <set>

#include "common/base/backoff.h"

namespace metalog {
namespace {

constexpr Duration kFirstProbeInterval = 100ms;
constexpr unsigned kMaxProbeDoublings = 3;
// The first failure may be old news of the connection that broke.
constexpr unsigned kFailuresToComplain = 2;
constexpr unsigned kBreaksToComplain = 3;
// Nothing shows that large packets reach the peer again, so breaks are forgotten with time.
constexpr Duration kMemoryOfBreaks = 10s;
// Longer than an election, so that a change of leader doesn't have every loop dial storage nodes.
constexpr Duration kLostAfter = 2s;
constexpr Duration kAskInterval = 500ms;
// A loop without a leader asks every sequencer several times in this.
constexpr Duration kAnswerLifetime = 1s;

void add_guides(std::vector<Address>& guides, const std::vector<Member>& members, Address self) {
  for (const Member& member : members) {
    const Address node = member.address();
    if (member.role == Role::kSequencer || node == with_loop(self, 0)) continue;
    if (std::ranges::find(guides, node) == guides.end()) guides.push_back(node);
  }
}

}  // namespace

bool answer_probe(Env& env, const State& state, Address from, const Message& message) {
  const auto probe = message.as<wire::Probe>();
  if (!probe) return false;
  wire::ProbeReply reply;
  if (state.members_index() > probe->members_index && state.has(probe->seen)) {
    std::ranges::copy_if(state.members(), std::back_inserter(reply.sequencers),
                         [](const Member& member) { return member.role == Role::kSequencer; });
  }
  env.send(from, reply);
  return true;
}

Connectivity::Connectivity(Env& env, const State& state, Upstream& upstream, const std::vector<Member>& seeds,
                           Member engine, wire::SeenEntry anchored)
    : env_(env),
      state_(state),
      upstream_(upstream),
      seeds_(seeds),
      anchored_(anchored),
      next_guide_(hash64(encoded(env.self))),
      presence_{.loop = env.self, .engine = std::move(engine), .boot = env.boot, .release = env.release} {
  add_guides(guides_, seeds, env.self);
}

bool Connectivity::receive(Address from, const Message& message) {
  switch (message.type) {
    case wire::Probe::kType:
      large_probes_.note_message(from, message.type);
      return answer_probe(env_, state_, from, message);
    case wire::ProbeReply::kType:
      large_probes_.note_message(from, message.type);
      if (const auto reply = message.as<wire::ProbeReply>()) on_reply(from, *reply);
      return true;
    case wire::LargeProbe::kType:
      if (role_of(from) == Role::kStorage) env_.send(from, wire::LargeProbeReply{});
      return true;
    case wire::LargeProbeReply::kType:
      large_probes_.note_message(from, message.type);
      return true;
    case wire::NotLeading::kType:
      if (const auto state = message.as<wire::NotLeading>()) sequencers_[from] = {*state, env_.now};
      return true;
    default:
      return false;
  }
}

void Connectivity::on_reply(Address from, const wire::ProbeReply& reply) {
  if (!reply.sequencers.empty() && !upstream_.connected()) upstream_.set_rumoured(reply.sequencers);
  const auto found = doubts_.find(from);
  if (found == doubts_.end()) return;
  if (found->second.failures >= kFailuresToComplain) tell_at_ = {};
  doubts_.erase(found);
}

void Connectivity::lost(Address peer) {
  // In a large cluster, such a connection is left over from a search.
  const bool unneeded =
      upstream_.in_large_cluster() && role_of(peer) == Role::kSequencer && !upstream_.asks_sequencers();
  if (unneeded || state_.member_at(peer) == nullptr) return;
  large_probes_.lost(peer);
  const auto [found, fresh] = doubts_.try_emplace(peer, Doubt{env_.now + kFirstProbeInterval});
  Doubt& doubt = found->second;
  if (fresh) {
    probe_at_ = std::min(probe_at_, doubt.probe_at);
    note_break(peer);
  }
  if (std::exchange(doubt.probing, false) && ++doubt.failures == kFailuresToComplain) tell_at_ = {};
}

void Connectivity::note_break(Address peer) {
  const auto found = chokes_.find(peer);
  if (found == chokes_.end() || !found->second.has_repeated) return;
  Choke& choke = found->second;
  choke = {false, env_.now - choke.broke_at < kMemoryOfBreaks ? choke.breaks + 1 : 1, env_.now};
  if (choke.breaks == kBreaksToComplain) tell_at_ = {};
}

void Connectivity::on_new_members() {
  add_guides(guides_, state_.members(), env_.self);
  const auto has_left = [&](const auto& item) { return state_.member_at(item.first) == nullptr; };
  std::erase_if(doubts_, has_left);
  std::erase_if(chokes_, has_left);
  if (!upstream_.has_relays() || passes_relays_by_) doubt_storage();
}

// Whoever sends requests straight to replicas tries them all now, so that the first request isn't the test.
// A large cluster has too many for that, so there the first shard's stand for all.
void Connectivity::doubt_storage() {
  if (role_of(env_.self) == Role::kStorage) return;
  probe_at_ = {};
  if (upstream_.in_large_cluster()) {
    if (role_of(env_.self) != Role::kEngine || state_.shard_count() == 0) return;
    for (const Address replica : state_.shard(0).replicas) doubts_.try_emplace(replica);
    return;
  }
  for (const Member& member : state_.members()) {
    if (member.role != Role::kStorage) continue;
    for (uint8_t loop = 0; loop < member.loops; ++loop) doubts_.try_emplace(member.address(loop));
  }
}

void Connectivity::probe(Address loop) {
  env_.send(loop, wire::Probe{state_.members_index(),
                              state_.index() >= anchored_.index ? state_.newest() : anchored_});
}

void Connectivity::probe_doubted() {
  probe_at_ = kNever;
  for (auto& [loop, doubt] : doubts_) {
    if (env_.now >= doubt.probe_at) {
      probe(loop);
      // A probe that is still unanswered waits for a slow peer or a slow dial, and needs no quick repeat.
      const unsigned doublings = std::exchange(doubt.probing, true) ? kMaxProbeDoublings : doubt.failures;
      doubt.probe_at = env_.now + doubled(kFirstProbeInterval, doublings, kMaxProbeDoublings);
    }
    probe_at_ = std::min(probe_at_, doubt.probe_at);
  }
}

// Two followers have nothing to say to each other until one of them becomes the primary.
void Connectivity::probe_fellow_replicas() {
  probe_fellows_at_ = env_.now + wire::kPresenceInterval;
  std::set<Address> fellows;
  for (ShardId id = 0; id < state_.shard_count(); ++id) {
    const ShardState& shard = state_.shard(id);
    if (shard.has_replica(env_.self)) fellows.insert(shard.replicas.begin(), shard.replicas.end());
  }
  fellows.erase(env_.self);
  std::set<Address> doubted;
  for (const Address fellow : fellows)
    doubts_.contains(fellow) ? void(doubted.insert(fellow)) : probe(fellow);
  if (state_.version() < kThirdClusterVersion) return;
  const bool failed = large_probes_.fail();
  large_probes_.begin_round(fellows, doubted);
  if (large_probes_.fail() != failed) tell_at_ = {};
}

// A relay that answers looks for the sequencers on behalf of all its engines.
bool Connectivity::is_lost() const {
  const Time then = env_.now - kLostAfter;
  return upstream_.served_at() <= then &&
         (!upstream_.has_relays() || upstream_.relays_silent_since() <= then);
}

void Connectivity::ask_for_sequencers() {
  if (guides_.empty() || env_.now < ask_at_) return;
  ask_at_ = env_.now + kAskInterval;
  probe(guides_[next_guide_++ % guides_.size()]);
}

void Connectivity::find_unreachable_shards() {
  const auto is_unreachable = [this](Address loop) {
    return std::ranges::binary_search(presence_.unreachable, loop);
  };
  unreachable_shards_ = 0;
  std::set<Address> loops;
  for (ShardId shard = 0; !presence_.unreachable.empty() && shard < state_.shard_count(); ++shard) {
    const std::vector<Address>& replicas = state_.shard(shard).replicas;
    if (!std::ranges::all_of(replicas, is_unreachable)) continue;
    ++unreachable_shards_;
    loops.insert(replicas.begin(), replicas.end());
  }
  missed_groups_.assign(loops.begin(), loops.end());
}

void Connectivity::tell_leader() {
  // A backup has an engine's address and serves no client, so whom it can't reach must move no primary.
  if (role_of(env_.self) == Role::kEngine && presence_.engine.role != Role::kEngine) return;
  const bool passes_relays_by = upstream_.has_relays() && upstream_.gateway() == Address();
  if (!std::exchange(passes_relays_by_, passes_relays_by) && passes_relays_by) doubt_storage();
  std::set<Address> unreachable;
  for (const auto& [loop, doubt] : doubts_) {
    if (doubt.failures >= kFailuresToComplain) unreachable.insert(loop);
  }
  for (const auto& [loop, choke] : chokes_) {
    if (choke.breaks >= kBreaksToComplain && env_.now - choke.broke_at < kMemoryOfBreaks)
      unreachable.insert(loop);
  }
  if (large_probes_.fail()) unreachable.insert(env_.self);
  presence_.unreachable.assign(unreachable.begin(), unreachable.end());
  find_unreachable_shards();
  presence_.bypassed = role_of(env_.self) == Role::kEngine ? upstream_.through_relay() : !reaches_storage();
  env_.send(upstream_.current(), presence_);
  tell_at_ = env_.now + wire::kPresenceInterval;
}

// The upstream's keepalives and searches bring enough turns for asking and for repeating the presence.
Time Connectivity::poll() {
  if (env_.now >= probe_at_) probe_doubted();
  if (role_of(env_.self) == Role::kStorage && env_.now >= probe_fellows_at_) probe_fellow_replicas();
  if (is_lost()) ask_for_sequencers();
  if (env_.now >= tell_at_ && upstream_.connected()) tell_leader();
  return probe_at_;
}

std::string Connectivity::outage() const {
  if (!upstream_.asks_sequencers()) return "it hears of no leading sequencer from its relays";
  std::vector<std::string> silent;
  std::vector<std::string> learners;
  size_t answering = 0;
  bool led = false;
  for (const Member& member : state_.members().empty() ? seeds_ : state_.members()) {
    if (member.role != Role::kSequencer) continue;
    const auto heard = sequencers_.find(member.address());
    if (heard == sequencers_.end() || env_.now - heard->second.at > kAnswerLifetime) {
      silent.push_back(member.name);
      continue;
    }
    if (const std::string& obstacle = heard->second.state.obstacle; !obstacle.empty())
      return text(member.name, " can't lead: ", obstacle);
    ++answering;
    led |= heard->second.state.hears_leader;
    if (heard->second.state.learner) learners.push_back(member.name);
  }
  if (silent.empty()) return "no sequencer leads yet, though all of them answer";
  const std::string missing = "no answer from " + boost::join(silent, ", ");
  if (led) return "it can't reach the leading sequencer: " + missing;
  if (answering <= silent.size()) return "it can't reach a majority of the sequencers: " + missing;
  if (answering - learners.size() > silent.size() + learners.size())
    return "no sequencer leads yet: " + missing;
  return text("no sequencer leads: ", missing, ", and after a restart ", boost::join(learners, ", "),
              " can't vote until all sequencers are up");
}

}  // namespace metalog
