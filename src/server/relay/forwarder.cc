#include "server/relay/forwarder.h"

#include "common/actor/tenant_shares.h"

namespace metalog::relay {
namespace {

constexpr size_t kMaxWaitingFetches = 1 << 16;

}  // namespace

// After a silence the engine would begin the read afresh, and have no use for the answer that is on its way.
template <class Request>
void Forwarder::put_off(const Request& repeat) {
  if constexpr (std::is_same_v<Request, wire::Fetch>)
    env_.send(repeat.route.engine,
              wire::FetchReply{.route = repeat.route, .status = wire::FetchStatus::kQueued});
}

template <class Request>
void Forwarder::pass_request(Request request) {
  wire::Route& route = request.route;
  route.congested =
      env_.shares->marks(request.tenant, route.engine, kRequestCost, env_.tuning.tolerable_queue);
  if (!large_.admit(route.replica, request)) return put_off(request);
  ++passed_;
  env_.trace.request("relay out", route.engine, route.token, env_.now);
  env_.send(route.replica, request);
}

template <class Reply>
void Forwarder::pass_reply(const Reply& reply) {
  if (role_of(reply.route.engine) != Role::kEngine) return;
  env_.trace.request("relay back", reply.route.engine, reply.route.token, env_.now);
  env_.send(reply.route.engine, reply);
}

bool Forwarder::receive(Address from, const Message& message) {
  if (message.type == wire::ShardAppend::kType || message.type == wire::Fetch::kType) {
    on_requests(from, message);
  } else if (is_bundle(message.type)) {
    on_replies(from, message);
  } else if (const auto forward = message.as<wire::Forward>()) {
    pass_forward(from, *forward);
  } else {
    return false;
  }
  return true;
}

void Forwarder::on_requests(Address from, const Message& message) {
  if (role_of(from) != Role::kEngine) return;
  gateways_.inform(from);
  const auto is_sound = [&](const wire::Route& route) {
    return route.engine == from && role_of(route.replica) == Role::kStorage;
  };
  message.for_each<wire::ShardAppend>([&](const auto& append) {
    if (is_sound(append.route)) pass_request(append);
  });
  message.for_each<wire::Fetch>([&](const auto& fetch) {
    if (is_sound(fetch.route)) on_fetch(fetch);
  });
}

void Forwarder::on_replies(Address from, const Message& message) {
  if (role_of(from) != Role::kStorage) return;
  answered_at_[from] = env_.now;
  const auto pass = [&](const auto& reply) {
    large_.on_reply(reply);
    pass_reply(reply);
  };
  message.for_each<wire::ShardAppendReply>(pass);
  size_t congested = 0;
  message.for_each<wire::FetchReply>([&](const auto& reply) {
    congested += shows_no_room(reply) ? 1 : 0;
    pass(reply);
    merger_.on_reply(reply, [&](const auto& copy) { pass_reply(copy); });
  });
  if (message.type == wire::FetchReply::kType) gateways_.note_answers(from, message.count(), congested);
}

void Forwarder::on_fetch(const wire::Fetch& fetch) {
  if (fetch.min_through == wire::kThroughNextBarrier) {
    if (waiting_.size() == kMaxWaitingFetches) waiting_.pop_front();
    waiting_.push_back({feed_.request_barrier(), fetch, std::string(fetch.id)});
  } else if (merger_.join(fetch, env_.now)) {
    ++merged_;
  } else {
    pass_request(fetch);
  }
}

// The member of the group that answered last is the one that engines' frames go to: the gateway, or whoever
// they have taken in place of a failed one.
void Forwarder::pass_forward(Address from, const wire::Forward& forward) {
  const State& state = feed_.state();
  if (forward.from != from || role_of(from) != Role::kStorage || role_of(forward.to) != Role::kStorage ||
      forward.shard >= state.shard_count())
    return;
  Address next = forward.to;
  Time latest = Time::min();
  for (const Address replica : state.shard(forward.shard).replicas) {
    const auto found = answered_at_.find(replica);
    if (found != answered_at_.end() && found->second > latest) std::tie(next, latest) = *found;
  }
  ++forwarded_;
  env_.send(next, forward);
}

// The tail is the one that the relay's barriers give the engines in this turn.
void Forwarder::poll() {
  for (; !waiting_.empty() && waiting_.front().ticket <= feed_.passed_barrier(); waiting_.pop_front()) {
    wire::Fetch& fetch = waiting_.front().fetch;
    fetch.id = Bytes(waiting_.front().id);
    fetch.min_through = feed_.state().tail();
    on_fetch(fetch);
  }
  merger_.end_turn(env_.now);
  large_.poll();
  gateways_.poll(feed_.state());
}

void Forwarder::describe(Health& health) const {
  health.gauge("relay_avoided_gateways", "Storage loops that it has left for lack of room.",
               gateways_.avoided().size());
  health.counter("relay_requests_total", "Appends and fetches passed on to replicas.", passed_);
  health.counter("relay_merged_fetches_total", "Fetches that shared another's answer.", merged_);
  health.counter("relay_link_messages_total", "Messages about links passed on between storage loops.",
                 forwarded_);
}

}  // namespace metalog::relay
