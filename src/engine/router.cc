#include "engine/router.h"

#include <algorithm>

namespace metalog::engine {
namespace {

// A slow replica gets one fetch this often, and is trusted again once it answers in time.
constexpr Duration kProbation = 100ms;
constexpr Duration kSilence = 100ms;
// Back with a relay, an engine keeps its connections to replicas this long, for the answers on their way.
constexpr Duration kLinger = 2s;
constexpr Duration kLargeAnswerTime = 40ms;
constexpr size_t kLargeAnswerBytes = 256 * kKiB;

}  // namespace

Address Router::relay() const { return through_relays_ ? feed_.upstream().gateway() : Address(); }

bool Router::poll() {
  const Address before = std::exchange(relay_, relay());
  doors_.follow(relay_);
  if (relay_ == Address()) {
    hang_up_at_ = kNever;
  } else if (before == Address()) {
    hang_up_at_ = env_.now + kLinger;
  } else if (env_.now >= hang_up_at_) {
    hang_up_on_replicas();
  }
  if (before == Address() || before == relay_) return false;
  left_relay_at_ = env_.now;
  return true;
}

void Router::hang_up_on_replicas() {
  hang_up_at_ = kNever;
  for (const Member& member : feed_.state().members()) {
    if (member.role != Role::kStorage) continue;
    for (uint8_t loop = 0; loop < member.loops; ++loop) env_.hang_up(member.address(loop));
  }
}

// A repeat through the spare is a packet of its own each way. So while the usual relay is plainly alive, the
// replica is suspected first.
Address Router::path_to(Address replica, unsigned timeouts) const {
  const Address usual = relay();
  if (usual == Address()) return replica;
  if (timeouts == 0) return usual;
  const bool alive = env_.now - feed_.upstream().served_at() < patience_.wait() / 2;
  const Address spare = feed_.upstream().spare();
  return spare != Address() && timeouts % 2 == (alive ? 0 : 1) ? spare : usual;
}

bool Router::is_usable(Address replica) {
  if (slow_.empty()) return true;
  const auto found = slow_.find(replica);
  if (found == slow_.end()) return true;
  if (env_.now < found->second) return false;
  found->second = env_.now + kProbation;
  return true;
}

Address Router::entrance(ShardId shard) const {
  const Address door = doors_.open_door(shard, env_.now);
  return door == Address() || slow_.contains(door) ? feed_.state().shard(shard).primary : door;
}

// Without doors the primary comes first: it never lags its shard, its caches have just seen the tag, and
// primaries are spread over the nodes already. For a hot tag the engines of one relay agree on a replica, so
// that it can merge their fetches.
Address Router::usual_replica(ShardId shard, bool hot) {
  if (const Address door = doors_.open_door(shard, env_.now); door != Address()) return door;
  const ShardState& state = feed_.state().shard(shard);
  if (!hot) return state.primary;
  const uint64_t choice = relay() == Address() ? env_.random.next() : hash64(encoded(relay()));
  return state.replicas[choice % state.replicas.size()];
}

Address Router::choose(const ShardState& shard, const Tries& tries, Address usual) {
  const std::vector<Address>& replicas = shard.replicas;
  const auto place_of = [&](Address replica) -> size_t {
    return std::ranges::find(replicas, replica) - replicas.begin();
  };
  const size_t first =
      tries.count == 0 ? place_of(usual) : place_of(tries.replica) + (tries.answered ? 0 : 1);
  // Once each has had its turn, a slow one may be the only one that can answer.
  for (size_t i = 0; i < replicas.size() && tries.count < replicas.size(); ++i) {
    const Address replica = replicas[(first + i) % replicas.size()];
    if (is_usable(replica)) return replica;
  }
  return replicas[(tries.detour ? place_of(shard.primary) : first) % replicas.size()];
}

Time Router::fetch(wire::Fetch& request, Token token, Tries& tries, bool hot) {
  const ShardState& shard = feed_.state().shard(request.shard);
  if (shard.replicas.empty()) return env_.now + kSilence;
  const Address usual = tries.count == 0 ? usual_replica(request.shard, hot) : Address();
  tries.shard = request.shard;
  // A door that is slow or shut leaves its fetches to the primary, and to its line for the disk.
  if (tries.count == 0) tries.detour = !hot && (usual == shard.primary || slow_.contains(usual));
  tries.replica = choose(shard, tries, usual);
  tries.detour = tries.detour && tries.replica != shard.primary;
  tries.sent_at = env_.now;
  if (tries.count == 0) {
    tries.first_sent_at = env_.now;
    budget_.earn(env_.now);
  }
  tries.answered = false;
  ++tries.count;
  // A hot tag gains a record between its fetch and its fence. The relay can put them in turn, a hop sooner.
  const bool before_fence = request.min_through == SeqNum() && request.upto == SeqNum::max();
  const bool fenced = hot && before_fence && tries.count == 1 && relay() != Address();
  if (fenced) request.min_through = wire::kThroughNextFence;
  request.route = {env_.self, tries.replica, token};
  request.life = feed_.state().lives().current_in_short();
  env_.send(path_to(tries.replica, tries.timeouts), request);
  ++fetches_;
  const Duration transfer = request.limit_bytes > kLargeAnswerBytes ? kLargeAnswerTime : Duration();
  return retry_time(tries) + transfer + (fenced ? patience_.wait() / 2 : Duration());
}

void Router::on_reply(const wire::FetchReply& reply, Tries& tries) {
  if (reply.status == wire::FetchStatus::kUnavailable) {
    if (reply.route.replica == doors_.open_door(tries.shard, env_.now))
      doors_.shut_for_shard(tries.shard, env_.now);
    return;
  }
  if (!slow_.empty()) heard_[reply.route.replica] = env_.now;
  const Duration took = env_.now - tries.sent_at;
  if (reply.route.replica != tries.replica) {
    if (tries.timeouts > 0) patience_.observe(patience_.wait() + took);  // The hedge was needless.
    return;
  }
  if (tries.count == 1) budget_.observe(took);
  if (tries.count <= 2) newest_answered_ = std::max(newest_answered_, tries.sent_at);
  if (tries.count == 2 && tries.timeouts == 1) budget_.refund();
  // A replica that was merely asked too early is asked again. After that the next has its turn.
  tries.answered = tries.count == 1;
  if (!slow_.empty() && took < patience_.wait()) slow_.erase(tries.replica);
  if (reply.items.size() < kLargeAnswerBytes) patience_.observe(took);
}

// A replica's silence says nothing while the others are no further on: then the queue is on the way to all.
bool Router::looks_lost(const Tries& tries) const {
  if (sent_by_old_relay(tries.sent_at)) return true;
  if (env_.now - tries.sent_at < RepeatBudget::kLikelyLost || newest_answered_ <= tries.sent_at) return false;
  return is_silent(tries.replica);
}

bool Router::is_silent(Address replica) const {
  const auto heard = heard_.find(replica);
  return heard == heard_.end() || env_.now - heard->second >= kSilence;
}

Time Router::next_hedge_try(const Tries& tries) const {
  return RepeatBudget::next_try(tries.sent_at, env_.now);
}

bool Router::may_hedge(Tries& tries) {
  slow_.try_emplace(tries.replica, env_.now + kProbation);
  // Only the primary keeps a line for its disk. Few fetches take a detour to a follower that is slow too.
  const bool free = tries.detour && tries.timeouts < 2;
  if (!free && !budget_.spend(tries.sent_at, env_.now, looks_lost(tries))) return false;
  ++hedges_;
  ++tries.timeouts;
  tries.answered = false;
  return true;
}

void Router::lost(Address peer) {
  if (role_of(peer) == Role::kStorage) slow_[peer] = env_.now + kProbation;
}

void Router::describe(Health& health) const {
  health.counter("engine_fetches_total", "Fetches sent to replicas.", fetches_);
  health.counter("engine_hedges_total", "Fetches sent again because a replica was slow.", hedges_);
  health.gauge("engine_slow_replicas", "Storage loops that fetches avoid.", slow_.size());
}

}  // namespace metalog::engine
