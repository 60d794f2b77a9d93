#include "server/relay/relay.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "common/wire/carried.h"
#include "common/wire/erasure.h"
#include "common/wire/panel.h"
#include "common/wire/reading.h"
#include "common/wire/strain.h"
#include "common/wire/witness.h"
#include "server/ordering/feed.h"
#include "server/ordering/publisher.h"
#include "server/relay/command_proxy.h"
#include "server/relay/forwarder.h"

namespace metalog::relay {
namespace {

constexpr size_t kMaxWaitingBarriers = 1 << 16;

class Relay final : public Actor, Feed::Listener {
 public:
  Relay(Env& env, const RelayOptions& options)
      : env_(env), feed_(env, {.seeds = options.seeds}, *this), publisher_(env, feed_.state()) {}

  void receive(Address from, const Message& message) override {
    if (forwarder_.receive(from, message) || commands_.receive(from, message)) return;
    switch (message.type) {
      case wire::Report::kType:
        if (role_of(from) == Role::kStorage) reporters_.insert(from);
        [[fallthrough]];
      case wire::Room::kType:
      case wire::Warmth::kType:
      case wire::Strain::kType:
      case wire::Carried::kType:
      case wire::ReadyToForget::kType:
      case wire::HintsUp::kType:
      case wire::Disconnected::kType:
      case wire::TellBoundary::kType:
      case wire::TellReading::kType:
        if (role_of(from) == Role::kStorage || role_of(from) == Role::kRelay) feed_.pass_up(message);
        return;
      case wire::Presence::kType:
        return feed_.pass_up(message);
      case wire::AskBoundary::kType:
        if (const auto ask = message.as<wire::AskBoundary>();
            ask && role_of(from) == Role::kSequencer && role_of(ask->primary) == Role::kStorage)
          env_.send(ask->primary, message);
        return;
      case wire::AskReading::kType:
        if (const auto ask = message.as<wire::AskReading>();
            ask && role_of(from) == Role::kSequencer && role_of(ask->reader) == Role::kStorage)
          env_.send(ask->reader, message);
        return;
      case wire::Witness::kType:
        if (const auto ask = message.as<wire::Witness>();
            ask && role_of(from) == Role::kSequencer && role_of(ask->witness) == Role::kStorage)
          env_.send(ask->witness, message);
        return;
      case wire::Witnessed::kType:
        if (const auto answer = message.as<wire::Witnessed>();
            answer && from == answer->witness && role_of(answer->leader) == Role::kSequencer)
          env_.send(answer->leader, message);
        return;
      case wire::Keep::kType:
        if (const auto keep = message.as<wire::Keep>();
            keep && role_of(from) == Role::kSequencer && role_of(keep->witness) == Role::kStorage)
          env_.send(keep->witness, message);
        return;
      case wire::Kept::kType:
        if (const auto kept = message.as<wire::Kept>();
            kept && from == kept->witness && role_of(kept->leader) == Role::kSequencer)
          env_.send(kept->leader, message);
        return;
      case wire::HintsDown::kType:
        if (const auto hints = message.as<wire::HintsDown>();
            hints && hints->incarnation == feed_.state().incarnations().current_in_short())
          publisher_.add_hints(hints->hint_batches);
        return;
      case wire::BarrierRequest::kType:
        if (const auto request = message.as<wire::BarrierRequest>()) await_barrier(from, *request);
        return;
      case wire::Subscribe::kType:
        if (const auto request = message.as<wire::Subscribe>()) on_subscribe(from, *request);
        [[fallthrough]];
      default:
        if (!feed_.receive(from, message)) publisher_.receive(from, message);
    }
  }

  Time poll() override {
    forwarder_.poll();
    // A hub's barrier may come before the update that names the leader.
    if (works() && feed_.upstream().term() != Term()) {
      publisher_.serve(feed_.upstream().term(), feed_.upstream().leader());
    } else {
      publisher_.pause();
    }
    publisher_.ask_for_tags(feed_.tags_wanted());
    const Time next = publisher_.poll();
    answer_barriers();
    return std::min(next, feed_.poll());
  }

  void lost(Address peer) override {
    feed_.lost(peer);
    publisher_.lost(peer);
    forwarder_.lost(peer);
    // It follows the last report that took this way, so no such report can make the loop look alive again.
    if (reporters_.erase(peer) > 0 && feed_.upstream().in_large_cluster())
      env_.send(feed_.upstream().current(), wire::Disconnected{peer});
  }

  Tenure tenure(Address loop) const override { return feed_.state().tenure(loop); }

  void describe(Health& health) const override {
    health.problem = feed_.problem();
    if (const size_t count = feed_.unreachable_shards(); count > 0)
      health.problem =
          text("it can't connect to the replicas of ", count, " of ", feed_.state().shard_count(), " shards");
    if (feed_.connected() && feed_.state().index() > MetaIndex() &&
        feed_.state().member_at(env_.self) == nullptr)
      health.problem = "it is no member of the cluster";
    health.gauge("relay_subscribers", "Engines, storage loops and other relays that follow the metalog here.",
                 publisher_.subscribers());
    health.gauge("relay_follows_sequencers", "0 while it follows the metalog through a hub.",
                 feed_.upstream().through_relay() ? 0 : 1);
    health.gauge("relay_engines", "The engines among them.", publisher_.subscribed_engines());
    health.gauge("relay_metalog_index", "The last metalog entry that it has applied.",
                 feed_.state().index().value);
    forwarder_.describe(health);
    health.counter("relay_fence_requests_total", "Barriers that engines asked for.", barrier_requests_);
    health.counter("relay_fence_rounds_total", "Barrier rounds begun for them.", feed_.barrier_rounds());
  }

 private:
  struct WaitingBarrier {
    BarrierTicket ticket;
    Address engine{};
    wire::BarrierRequest request;
  };

  // If not, it stops serving, so that its engines look for another way.
  bool works() const { return feed_.connected() && feed_.reaches_storage(); }

  void on_entry_bytes(Bytes entry) override { publisher_.publish(entry); }
  void on_entry(const Change& change) override {
    trace_cut(env_.trace, "at relay", feed_.state(), change.advances, env_.now);
  }
  void on_snapshot() override {}

  void on_subscribe(Address from, const wire::Subscribe& request) {
    for (const ShardId shard : request.tags_of) feed_.want_tags(shard, 2 * wire::kKeepaliveInterval);
    if (role_of(from) != Role::kEngine || !feed_.connected()) return;
    env_.send(from, wire::RelayLoad{publisher_.subscribed_engines()});
    if (!feed_.missed_groups().empty()) env_.send(from, wire::MissedGroups{feed_.missed_groups()});
  }

  // The ticket is of a round that begins after this request arrived, and so after the engine's reads began.
  void await_barrier(Address engine, const wire::BarrierRequest& request) {
    ++barrier_requests_;
    if (!feed_.reaches_storage()) return;  // An answer would bring the engine back.
    if (barriers_.size() == kMaxWaitingBarriers) barriers_.pop_front();
    barriers_.push_back({feed_.request_barrier(), engine, request});
  }

  void answer_barriers() {
    for (; !barriers_.empty() && barriers_.front().ticket <= feed_.passed_barrier(); barriers_.pop_front()) {
      const WaitingBarrier& barrier = barriers_.front();
      env_.send(barrier.engine, wire::whole_barrier(barrier.request, feed_.state().index(),
                                                    feed_.state().incarnations().current()));
    }
  }

  Env& env_;
  Feed feed_;
  Publisher publisher_;
  Forwarder forwarder_{env_, feed_};
  CommandProxy commands_{env_, feed_.upstream()};
  std::deque<WaitingBarrier> barriers_;
  boost::unordered_flat_set<Address> reporters_;
  uint64_t barrier_requests_ = 0;
};

}  // namespace
}  // namespace metalog::relay

namespace metalog {

std::unique_ptr<Actor> make_relay(Env& env, const RelayOptions& options) {
  return std::make_unique<relay::Relay>(env, options);
}

}  // namespace metalog
