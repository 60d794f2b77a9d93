#include "server/relay/forwarder.h"

namespace metalog::relay {
namespace {

constexpr size_t kMaxWaitingFetches = 1 << 16;

}  // namespace

// After a silence the engine would begin the read afresh, and have no use for the answer that is on its way.
template <class Request>
void Forwarder::put_off(Address asker, const Request& repeat) {
  if constexpr (std::is_same_v<Request, wire::Fetch>)
    env_.send(asker, wire::FetchReply{.route = repeat.route, .status = wire::FetchStatus::kQueued});
}

template <class Request>
void Forwarder::pass_request(Request request) {
  wire::Route& route = request.route;
  route.congested = env_.marks(request.tenant, route.engine, kRequestCost);
  const bool direct = role_of(route.partner) != Role::kRelay || route.partner == env_.self;
  const Address next = direct ? route.replica : route.partner;
  if (direct) route.partner = {};
  if (!large_.admit(next, request)) return put_off(route.engine, request);
  if (!direct) route.partner = env_.self;
  ++passed_;
  env_.trace.request("relay out", route.engine, route.token, env_.now);
  env_.send(next, request);
}

template <class Reply>
void Forwarder::pass_reply(Address from, const Reply& reply) {
  if (role_of(reply.route.engine) != Role::kEngine) return;
  env_.trace.request("relay back", reply.route.engine, reply.route.token, env_.now);
  if (role_of(from) != Role::kRelay) return env_.send(reply.route.engine, reply);
  Reply through_partner = reply;
  through_partner.route.partner = from;
  env_.send(reply.route.engine, through_partner);
}

bool Forwarder::receive(Address from, const Message& message) {
  if (message.type == wire::ShardAppend::kType || message.type == wire::Fetch::kType) {
    on_requests(from, message);
  } else if (is_bundle(message.type)) {
    on_replies(from, message);
  } else if (const auto forward = message.as<wire::Forward>()) {
    pass_forward(from, *forward);
  } else if (auto avoid = message.as<wire::AvoidGateways>()) {
    if (role_of(from) == Role::kRelay && avoid->relay == from) gateways_.on_avoid(std::move(*avoid));
  } else {
    return false;
  }
  return true;
}

void Forwarder::on_requests(Address from, const Message& message) {
  if (role_of(from) != Role::kEngine && role_of(from) != Role::kRelay) return;
  gateways_.inform(from);
  if (role_of(from) == Role::kRelay) {
    // The first relay has merged its fetches, and taken their fences.
    const auto pass_on = [&](auto request) {
      if (request.route.partner != from || role_of(request.route.replica) != Role::kStorage) return;
      if (!large_.admit(request.route.replica, request)) return put_off(from, request);
      request.route.congested |= env_.marks(request.tenant, request.route.engine, kRequestCost);
      ++passed_for_relays_;
      env_.send(request.route.replica, request);
    };
    message.for_each<wire::ShardAppend>(pass_on);
    return message.for_each<wire::Fetch>(pass_on);
  }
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
  const bool from_partner = role_of(from) == Role::kRelay;
  if (!from_partner && role_of(from) != Role::kStorage) return;
  if (!from_partner) answers_[from] = {from, env_.now};
  Address noted{};
  // False if it is for another relay's engine.
  const auto pass = [&](const auto& reply) {
    const wire::Route& route = reply.route;
    large_.on_reply(reply);
    if (!from_partner && role_of(route.partner) == Role::kRelay && route.partner != env_.self)
      return env_.send(route.partner, reply), false;
    if (from_partner && std::exchange(noted, route.replica) != route.replica)
      answers_[route.replica] = {from, env_.now};
    return pass_reply(from, reply), true;
  };
  message.for_each<wire::ShardAppendReply>(pass);
  size_t congested = 0;
  message.for_each<wire::FetchReply>([&](const auto& reply) {
    congested += shows_no_room(reply) ? 1 : 0;
    if (pass(reply)) merger_.on_reply(reply, [&](const auto& copy) { pass_reply(from, copy); });
  });
  if (!from_partner && message.type == wire::FetchReply::kType)
    gateways_.note_answers(from, message.count(), congested);
}

void Forwarder::on_fetch(const wire::Fetch& fetch) {
  if (fetch.min_through == wire::kThroughNextFence) {
    if (waiting_.size() == kMaxWaitingFetches) waiting_.pop_front();
    waiting_.push_back({feed_.request_fence(), fetch, std::string(fetch.id)});
  } else if (merger_.join(fetch, env_.now)) {
    ++merged_;
  } else {
    pass_request(fetch);
  }
}

// The member of the group that answered last is the one that engines' frames go to: the gateway, or whoever
// they have taken in place of a failed one. The message goes the way that the answer came, but through no
// third relay.
void Forwarder::pass_forward(Address from, const wire::Forward& forward) {
  const State& state = feed_.state();
  const bool is_first = role_of(from) == Role::kStorage && forward.from == from;
  if ((!is_first && role_of(from) != Role::kRelay) || role_of(forward.to) != Role::kStorage ||
      forward.shard >= state.shard_count())
    return;
  Answer last{forward.to, Time::min()};
  for (const Address replica : state.shard(forward.shard).replicas) {
    const auto found = answers_.find(replica);
    if (found != answers_.end() && found->second.at > last.at && (is_first || found->second.from == replica))
      last = found->second;
  }
  ++forwarded_;
  env_.send(last.from, forward);
}

// The tail is the one that the relay's fences give the engines in this turn.
void Forwarder::poll() {
  for (; !waiting_.empty() && waiting_.front().ticket <= feed_.fenced(); waiting_.pop_front()) {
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
  health.counter("relay_partner_requests_total", "Appends and fetches passed on for other relays, in a grid.",
                 passed_for_relays_);
  health.counter("relay_merged_fetches_total", "Fetches that shared another's answer.", merged_);
  health.counter("relay_link_messages_total", "Messages about links passed on between storage loops.",
                 forwarded_);
}

}  // namespace metalog::relay
