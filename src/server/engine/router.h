// Decides which replica a request goes to, by which path, and whether a late one is sent again.
#pragma once

#include <map>

#include "common/actor/actor.h"
#include "server/engine/slots.h"
#include "server/ordering/feed.h"
#include "server/routing/gateway_watch.h"

namespace metalog::engine {

// A large page that is late is most likely in a queue, which another would only lengthen. So it is followed
// by a probe, a fetch of so little, and is asked for again only from a replica whose answer overtakes it.
inline constexpr uint32_t kProbeBytes = kKiB;

// The tries at one fetch.
struct Tries {
  void go_on_with(Address answerer) {
    replica = answerer;
    answer = Answer::kTooOld;
  }

  Address replica{};  // The latest one's.
  Time sent_at;
  TenantId tenant{};
  ShardId shard = 0;
  uint16_t count = 0;
  uint16_t timeouts = 0;
  enum class Answer : uint8_t { kNone, kQueued, kTooOld } answer{};  // The latest one's.
};

class Router {
 public:
  // A direct router is for fetches only, and needs no `poll`.
  enum class Path : uint8_t { kByRelay, kDirect };

  Router(Env& env, const Feed& feed, PeerHealth& peers, Path path = Path::kByRelay)
      : env_(env), feed_(feed), peers_(peers), path_(path) {}
  Router(Env& env, const Feed& feed, Rack rack) : Router(env, feed, env.peers) {
    rack_ = {rack.rank + loop_of(env.self), rack.count};
  }

  // The relay that first tries go through, or zero.
  Address relay() const { return feed_.upstream().gateway(); }
  // Where to send a message for this replica. Every second timeout tries the other relay, or none.
  Address path_to(Address replica, unsigned timeouts) {
    const Address usual = relay();
    if (usual == Address() || path_ == Path::kDirect) return replica;
    if (!missed_by_.empty() && misses(usual, replica)) return detour_to(replica, timeouts);
    if (timeouts == 0 || timeouts % 2 == 1) return usual;
    // A relay that serves well otherwise may be unable to reach this one replica, and so may all relays.
    const Upstream& upstream = feed_.upstream();
    const unsigned period = kTimeoutsForEachDirectTry * (upstream.in_large_cluster() ? 2 : 1);
    if (timeouts % period == 0 && upstream.through_relay() && upstream.connected()) {
      keep_direct_connections();
      return replica;
    }
    return upstream.spare() != Address() ? upstream.spare() : usual;
  }
  // Call it early in each turn. True if the relay has been left, so that what was sent through it may be
  // lost.
  [[nodiscard]] bool poll();
  // Behind a relay, connections to replicas are closed soon after the last call of this.
  void keep_direct_connections();

  void on_avoid(Address from, wire::AvoidGateways message);
  void on_missed(Address from, wire::MissedGroups message);
  // For each bundle of fetches' answers, as in GatewayWatch.
  void note_room(Address from, size_t answers, size_t congested) {
    if (has_own_gateways()) watch_.note_answers(from, answers, congested);
  }

  // The replica that the first copy of an append goes to: the primary, or a gateway to it.
  // A request that is late already shouldn't `probe` a suspect.
  Address entrance(ShardId shard, bool may_probe);
  void fill(wire::Route& route, Address replica, Token token) {
    route.engine = env_.self;
    route.replica = replica;
    route.token = token;
    route.sent = first_tries().timestamp;
  }
  // For a replica's answer.
  Duration timeout(unsigned timeouts) {
    return timeouts == 0 ? first_tries().timeout : peers_.timeout(Role::kStorage, timeouts);
  }

  // Fills in the route and sends. Returns when to try again.
  Time fetch(wire::Fetch& request, Token token, Tries& tries) {
    const Time retry_at = aim(request, token, tries, false);
    send(request, tries);
    return retry_at;
  }
  // The same in two steps. A `hot` tag is spread over the replicas.
  Time aim(wire::Fetch& request, Token token, Tries& tries, bool hot) {
    const bool is_plain = tries.count == 0 && !hot;
    if (is_plain && request.shard < choices_.size() && choices_[request.shard].turn == env_.now) {
      tries.replica = choices_[request.shard].replica;
    } else if (!choose(request.shard, tries, hot)) {
      request.route = {env_.self, {}, token};
      return env_.now + env_.tuning.longest_timeout;
    }
    // After a silence or a refusal the primary may be at fault, so the follower must answer by itself.
    request.may_pass = passes_ && (tries.count == 0 || tries.answer != Tries::Answer::kNone);
    if (tries.count++ == 0) peers_.earn(tries.tenant = request.tenant);
    tries.shard = request.shard;
    tries.sent_at = env_.now;
    tries.answer = Tries::Answer::kNone;
    fill(request.route, tries.replica, token);
    request.incarnation = feed_.state().incarnations().current_in_short();
    const Duration transfer = request.limit_bytes > kLargeAnswerBytes ? kLargeAnswerTime : 0s;
    if (is_plain) return env_.now + timeout(tries.timeouts) + transfer;
    // A hot tag gains a record between its fetch and its barrier. The relay can put them in turn, a hop
    // sooner.
    const bool before_barrier = request.min_through == SeqNum() && request.upto == SeqNum::max();
    const bool at_relay =
        hot && before_barrier && tries.count == 1 && path_to(tries.replica, 0) != tries.replica;
    if (at_relay) request.min_through = wire::kThroughNextBarrier;
    return retry_time(tries) + transfer + (at_relay ? peers_.timeout(Role::kRelay) / 2 : 0s);
  }
  void send(const wire::Fetch& request, const Tries& tries) {
    if (request.route.replica == Address()) return;  // The shard has no replicas yet.
    env_.trace.request("fetch sent", env_.self, request.route.token, env_.now);
    env_.send(path_to(tries.replica, tries.timeouts), request);
    ++fetches_;
  }
  // For an answer that a sound replica gives at once. A bundle's are mostly from one, and of one turn.
  void note_answer(const wire::Route& route) {
    if (route.replica == noted_.replica && route.sent.micros == noted_.sent.micros && env_.now == noted_at_)
      return;
    noted_ = route;
    noted_at_ = env_.now;
    peers_.answered(route.replica, route.sent);
  }
  // False if the reply only says that the answer will follow.
  [[nodiscard]] bool on_reply(const wire::FetchReply& reply, Tries& tries) {
    const bool queued = reply.status == wire::FetchStatus::kQueued;
    if (reply.status == wire::FetchStatus::kUnavailable) {
      // A primary that refuses is still the best bet, since only it keeps a line for its disk.
      if (reply.route.replica != feed_.state().shard(tries.shard).primary) peers_.failed(reply.route.replica);
      tries.answer = Tries::Answer::kNone;
    } else if (queued) {
      tries.replica = reply.route.replica;
      tries.answer = Tries::Answer::kQueued;
      if (tries.shard < choices_.size()) choices_[tries.shard].deep_until = env_.now + kDeepTime;
    } else if (reply.route.replica == tries.replica) {
      tries.answer = tries.count == 1 ? Tries::Answer::kTooOld : Tries::Answer::kNone;
    }
    return !queued;
  }
  // Whether a fetch that has timed out should be sent again now.
  [[nodiscard]] bool may_hedge(Tries& tries);
  // Whether to go on to another replica at once after a useless answer, and not wait for the timer.
  static bool may_hurry(const Tries& tries) { return tries.count - tries.timeouts <= kQuickTries; }
  Time retry_time(const Tries& tries) const {
    return tries.sent_at + peers_.timeout(Role::kStorage, tries.timeouts);
  }

  void describe(Health& health) const;

 private:
  static constexpr int kQuickTries = 3;
  // A direct try costs a connection, so it is rare, and in a large cluster rarer still.
  static constexpr unsigned kTimeoutsForEachDirectTry = 8;
  static constexpr Duration kLargeAnswerTime = 40ms;
  static constexpr Duration kDeepTime = 10s;
  static constexpr size_t kLargeAnswerBytes = 256 * kKiB;

  // What all first tries of a turn have in common.
  struct FirstTries {
    Time began = kNever;
    wire::Timestamp timestamp;
    Duration timeout{};
  };

  // A trusted replica that a shard's first tries go to, and that is noted as asked, in this turn.
  struct Choice {
    Time turn = kNever;
    Address replica{};
    Time deep_until;
  };

  struct Missed {
    std::vector<Address> loops;
    Time until;
  };

  // Its fetches have lately had to wait for the disk. A replica without pages would then take a read for each
  // record, which is worse than a slow one with them.
  bool is_deep(ShardId shard) const { return env_.now < choices_[shard].deep_until; }
  bool misses(Address relay, Address replica) const;
  Address detour_to(Address replica, unsigned timeouts);
  bool has_own_gateways() const { return relay_ == Address() && gateways_.any(); }
  const FirstTries& first_tries() {
    if (first_tries_.began != env_.now)
      first_tries_ = {env_.now, wire::Timestamp::of(env_.now), peers_.timeout(Role::kStorage)};
    return first_tries_;
  }
  // False if the shard has no replicas yet.
  bool choose(ShardId id, Tries& tries, bool hot);
  Address first_choice(ShardId id, const ShardState& shard, bool hot);
  Address next_choice(ShardId id, const ShardState& shard, const Tries& tries);
  void hang_up_on_replicas();

  Env& env_;
  const Feed& feed_;
  PeerHealth& peers_;
  const Path path_;
  Address relay_{};  // As of the last poll.
  MetaIndex members_index_;
  Rack rack_;
  Gateways gateways_;
  bool passes_ = false;  // Gateways may pass fetches on.
  GatewayWatch watch_{env_};
  std::map<Address, Missed> missed_by_;
  std::vector<Address> avoided_;  // By `relay_`, or else by `watch_`.
  std::vector<Choice> choices_;   // By shard.
  Time left_relay_at_;
  Time hang_up_at_ = kNever;
  FirstTries first_tries_;
  wire::Route noted_;
  Time noted_at_;
  uint64_t fetches_ = 0;
  uint64_t hedges_ = 0;
};

}  // namespace metalog::engine
