#include "server/relay/relay.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "server/ordering/feed.h"
#include "server/ordering/publisher.h"
#include "server/relay/fetch_merger.h"
#include "server/relay/send_routed.h"

namespace metalog::relay {
namespace {

constexpr size_t kMaxWaitingFences = 1 << 16;

class Relay final : public Actor, Feed::Listener {
 public:
  Relay(Env& env, const RelayOptions& options)
      : env_(env),
        feed_(env, {options.seeds, HintLevel::kAll}, *this),
        publisher_(env, feed_.state()),
        merger_(env) {}

  void receive(Address from, const Message& message) override {
    switch (message.type) {
      case wire::ShardAppend::kType:
        return pass_request(from, message);
      case wire::Fetch::kType:
        return asks_for_fence(message) ? hold_for_fence(from, message) : pass_request(from, message);
      case wire::ShardAppendReply::kType:
      case wire::FetchReply::kType:
        return pass_reply(from, message);
      case wire::Report::kType:
        if (role_of(from) == Role::kStorage) reporters_.insert(from);
        [[fallthrough]];
      case wire::HintsUp::kType:
      case wire::Disconnected::kType:
        if (role_of(from) == Role::kStorage || role_of(from) == Role::kRelay) feed_.pass_up(message);
        return;
      case wire::Presence::kType:
        return feed_.pass_up(message);
      case wire::HintsDown::kType:
        if (const auto hints = message.as<wire::HintsDown>()) publisher_.add_hints(hints->hint_batches);
        return;
      case wire::FenceRequest::kType:
        if (const auto request = message.as<wire::FenceRequest>()) await_fence(from, *request);
        return;
      case wire::Subscribe::kType:
        if (role_of(from) == Role::kEngine && feed_.connected())
          env_.send(from, wire::RelayLoad{publisher_.subscribed_engines()});
        [[fallthrough]];
      default:
        if (!feed_.receive(from, message)) publisher_.receive(from, message);
    }
  }

  Time poll() override {
    release_fetches();
    merger_.end_turn();
    // A hub's fence may come before the update that names the leader.
    if (feed_.connected() && feed_.upstream().term() != Term()) {
      publisher_.serve(feed_.upstream().term(), feed_.upstream().leader());
    } else {
      publisher_.pause();
    }
    publisher_.ask_for_tags(feed_.tags_wanted());
    const Time next = publisher_.poll();
    answer_fences();
    feed_.want_hints(publisher_.tags_wanted() ? HintLevel::kAll : HintLevel::kAttempts);
    return std::min(next, feed_.poll());
  }

  void lost(Address peer) override {
    feed_.lost(peer);
    publisher_.lost(peer);
    // It follows the last report that took this way, so no such report can make the loop look alive again.
    if (reporters_.erase(peer) > 0 && feed_.upstream().in_large_cluster())
      env_.send(feed_.upstream().current(), wire::Disconnected{peer});
  }

  Tenure tenure(Address loop) const override { return feed_.state().tenure(loop); }

  void describe(Health& health) const override {
    if (!feed_.connected()) health.problem = feed_.outage();
    health.gauge("relay_subscribers", "Engines, storage loops and other relays that follow the metalog here.",
                 publisher_.subscribers());
    health.gauge("relay_follows_sequencers", "0 while it follows the metalog through a hub.",
                 feed_.upstream().through_relay() ? 0 : 1);
    health.gauge("relay_engines", "The engines among them.", publisher_.subscribed_engines());
    health.gauge("relay_metalog_index", "The last metalog entry that it has applied.",
                 feed_.state().index().value);
    health.counter("relay_requests_total", "Appends and fetches passed on to replicas.", passed_);
    health.counter("relay_merged_fetches_total", "Fetches that shared another's answer.", merged_);
    health.counter("relay_fence_requests_total", "Fences that engines asked for.", fence_requests_);
    health.counter("relay_fence_rounds_total", "Fence rounds begun for them.", feed_.fence_rounds());
  }

 private:
  struct WaitingFence {
    FenceTicket ticket;
    Address engine{};
    wire::FenceRequest request;
  };

  struct WaitingFetch {
    FenceTicket ticket;
    Address engine{};
    std::string body;
  };

  void on_entry_bytes(Bytes entry) override { publisher_.publish(entry); }
  void on_entry(const Change& change) override {
    trace_cut(env_.trace, "at relay", feed_.state(), change.advances, env_.now);
  }
  void on_snapshot() override {}

  void pass_request(Address from, const Message& message) {
    Bytes rest = message.body;
    wire::Route route;
    if (!take(rest, route) || route.engine != from || role_of(route.replica) != Role::kStorage) return;
    route.congested = env_.is_congested();
    if (message.type == wire::Fetch::kType && merger_.join(route, rest)) {
      ++merged_;
      return;
    }
    ++passed_;
    env_.trace.request("relay out", route.engine, route.token, env_.now);
    send_routed(env_, route.replica, message.type, route, rest);
  }

  static bool asks_for_fence(const Message& message) {
    const auto fetch = message.as<wire::Fetch>();
    return fetch && fetch->min_through == wire::kThroughNextFence;
  }

  void hold_for_fence(Address engine, const Message& message) {
    if (fetches_.size() == kMaxWaitingFences) fetches_.pop_front();
    fetches_.push_back({feed_.request_fence(), engine, std::string(message.body)});
  }

  // The tail is the one that answer_fences gives the engines in this turn.
  void release_fetches() {
    for (; !fetches_.empty() && fetches_.front().ticket <= feed_.fenced(); fetches_.pop_front()) {
      wire::Fetch fetch = *decode<wire::Fetch>(fetches_.front().body);
      fetch.min_through = feed_.state().tail();
      pass_request(fetches_.front().engine, {wire::Fetch::kType, encoded(fetch)});
    }
  }

  void pass_reply(Address from, const Message& message) {
    Bytes rest = message.body;
    wire::Route route;
    if (!take(rest, route) || role_of(from) != Role::kStorage || role_of(route.engine) != Role::kEngine)
      return;
    env_.trace.request("relay back", route.engine, route.token, env_.now);
    env_.send(route.engine, message);
    if (message.type == wire::FetchReply::kType) merger_.on_reply(route, rest);
  }

  // The ticket is of a round that begins after this request arrived, and so after the engine's reads began.
  void await_fence(Address engine, const wire::FenceRequest& request) {
    ++fence_requests_;
    if (fences_.size() == kMaxWaitingFences) fences_.pop_front();
    fences_.push_back({feed_.request_fence(), engine, request});
  }

  void answer_fences() {
    for (; !fences_.empty() && fences_.front().ticket <= feed_.fenced(); fences_.pop_front()) {
      const WaitingFence& fence = fences_.front();
      env_.send(fence.engine, wire::FenceReply{.boot = fence.request.boot,
                                               .round = fence.request.round,
                                               .standing = wire::Standing::kRelay,
                                               .commit = feed_.state().index(),
                                               .incarnation = feed_.state().incarnations().current(),
                                               .asked = fence.request.sent});
    }
  }

  Env& env_;
  Feed feed_;
  Publisher publisher_;
  FetchMerger merger_;
  std::deque<WaitingFence> fences_;
  std::deque<WaitingFetch> fetches_;
  boost::unordered_flat_set<Address> reporters_;
  uint64_t passed_ = 0;
  uint64_t merged_ = 0;
  uint64_t fence_requests_ = 0;
};

}  // namespace
}  // namespace metalog::relay

namespace metalog {

std::unique_ptr<Actor> make_relay(Env& env, const RelayOptions& options) {
  return std::make_unique<relay::Relay>(env, options);
}

}  // namespace metalog
