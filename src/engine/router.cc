#include "engine/router.h"

#include <algorithm>

namespace metalog::engine {
namespace {

// A slow replica gets one fetch this often, and is trusted again once it answers in time.
constexpr Duration kProbation = 100ms;
// Hedges may add a tenth to the fetches, after a burst that covers the loss of a replica.
constexpr int kHedgeCost = 10;
constexpr int kHedgeBurst = 2000 * kHedgeCost;
// Beyond that a fetch is sent again only if its replica has fallen silent, or after so long that it must be
// lost.
constexpr Duration kSilence = 100ms;
constexpr Duration kAlwaysHedgeAfter = 2s;
constexpr Duration kHedgeRetry = 4ms;
constexpr Duration kLargeAnswerTime = 40ms;
constexpr size_t kLargeAnswerBytes = 256 * kKiB;

}  // namespace

Address Router::relay() const {
  return through_relays_ && feed_.upstream().through_relay() ? feed_.upstream().current() : Address();
}

Address Router::path_to(Address replica, unsigned timeouts) const {
  const Address usual = relay();
  if (usual == Address()) return replica;
  if (timeouts % 2 == 0) return usual;
  const Address spare = feed_.upstream().spare();
  return spare == Address() ? usual : spare;
}

bool Router::is_usable(Address replica) {
  if (slow_.empty()) return true;
  const auto found = slow_.find(replica);
  if (found == slow_.end()) return true;
  if (env_.now < found->second) return false;
  found->second = env_.now + kProbation;
  return true;
}

// The engines of one relay agree, so that it can merge their fetches.
uint64_t Router::hot_choice() { return relay() == Address() ? env_.random.next() : hash64(encoded(relay())); }

// The primary comes first: it never lags its shard, its caches have just seen the tag, and primaries are
// spread over the nodes already.
Address Router::choose(const ShardState& shard, const Tries& tries, bool hot) {
  const std::vector<Address>& replicas = shard.replicas;
  const auto place_of = [&](Address replica) -> size_t {
    return std::ranges::find(replicas, replica) - replicas.begin();
  };
  size_t first = 0;
  if (tries.count == 0) {
    first = hot ? hot_choice() % replicas.size() : place_of(shard.primary);
  } else {
    first = place_of(tries.replica) + (tries.answered ? 0 : 1);
  }
  // Once each has had its turn, a slow one may be the only one that can answer.
  for (size_t i = 0; i < replicas.size() && tries.count < replicas.size(); ++i) {
    const Address replica = replicas[(first + i) % replicas.size()];
    if (is_usable(replica)) return replica;
  }
  return replicas[first % replicas.size()];
}

Time Router::fetch(wire::Fetch& request, Token token, Tries& tries, bool hot) {
  const ShardState& shard = feed_.state().shard(request.shard);
  if (shard.replicas.empty()) return env_.now + kSilence;
  tries.replica = choose(shard, tries, hot);
  tries.sent_at = env_.now;
  if (tries.count == 0) tries.first_sent_at = env_.now;
  tries.answered = false;
  ++tries.count;
  // A hot tag gains a record between its fetch and its fence. The relay can put them in turn, a hop sooner.
  const bool before_fence = request.min_through == SeqNum() && request.upto == SeqNum::max();
  const bool fenced = hot && before_fence && tries.count == 1 && relay() != Address();
  if (fenced) request.min_through = wire::kThroughNextFence;
  request.route = {env_.self, tries.replica, token};
  env_.send(path_to(tries.replica, tries.timeouts), request);
  ++fetches_;
  hedge_credit_ = std::min(hedge_credit_ + 1, 0);
  const Duration transfer = request.limit_bytes > kLargeAnswerBytes ? kLargeAnswerTime : Duration();
  return retry_time(tries) + transfer + (fenced ? patience_.wait() / 2 : Duration());
}

void Router::on_reply(const wire::FetchReply& reply, Tries& tries) {
  if (reply.status == wire::FetchStatus::kUnavailable) return;
  if (hedge_credit_ < 0) heard_[reply.route.replica] = env_.now;
  const Duration took = env_.now - tries.sent_at;
  if (reply.route.replica != tries.replica) {
    if (tries.timeouts > 0) patience_.observe(patience_.wait() + took);  // The hedge was needless.
    return;
  }
  // A replica that was merely asked too early is asked again. After that the next has its turn.
  tries.answered = tries.count == 1;
  if (!slow_.empty() && took < patience_.wait()) slow_.erase(tries.replica);
  if (reply.items.size() < kLargeAnswerBytes) patience_.observe(took);
}

bool Router::is_silent(Address replica) const {
  const auto found = heard_.find(replica);
  return found == heard_.end() || env_.now - found->second >= kSilence;
}

Time Router::next_hedge_try(const Tries& tries) const {
  return env_.now + std::max(kHedgeRetry, (env_.now - tries.sent_at) / 4);
}

bool Router::may_hedge(Tries& tries) {
  slow_.try_emplace(tries.replica, env_.now + kProbation);
  const Duration waited = env_.now - tries.sent_at;
  if (hedge_credit_ < -kHedgeBurst && waited < (is_silent(tries.replica) ? kSilence : kAlwaysHedgeAfter))
    return false;
  hedge_credit_ = std::max(hedge_credit_ - kHedgeCost, -kHedgeBurst - kHedgeCost);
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
