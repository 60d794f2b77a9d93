#include "server/storage/gateway.h"

#include "common/wire/client.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxEngines = 1 << 16;
constexpr size_t kMaxBacklogBytes = 6 * size_t{wire::kPageBytes};

}  // namespace

void Gateway::pass_append(Address from, const wire::ShardAppend& append) {
  if ((role_of(from) != Role::kRelay && from != append.route.engine) ||
      role_of(append.primary) != Role::kStorage)
    return;
  // Engines come and go. An answer that finds no way back is only a lost message.
  if (relay_of_.size() == kMaxEngines) relay_of_.clear();
  relay_of_[append.route.engine] = from;
  env_.send(append.primary, append);
  env_.trace.request("door", append.route.engine, append.route.token, env_.now);
  ++passed_;
}

bool Gateway::serves_rack_of(Address asker) const {
  if (role_of(asker) == Role::kRelay) return true;
  const auto way = relay_of_.find(asker);
  return way != relay_of_.end() && way->second == asker;
}

void Gateway::pass_reply(const wire::ShardAppendReply& reply) {
  const auto relay = relay_of_.find(reply.route.engine);
  if (relay != relay_of_.end()) env_.send(relay->second, reply);
}

// The route still names this loop, which is the one whose answer the engine awaits.
void Gateway::pass_fetch(Env& env, Address from, wire::Fetch fetch, Bytes id, Address primary) {
  fetch.route.partner = from;
  fetch.id = id;
  fetch.may_pass = false;
  env.send(primary, fetch);
}

void Gateway::pass_reply(wire::FetchReply reply) {
  const Address asker = std::exchange(reply.route.partner, Address());
  if (role_of(asker) != Role::kRelay && role_of(asker) != Role::kEngine) return;
  if (env_.backlog_bytes(asker) > kMaxBacklogBytes && !reply.items.empty())
    reply = {.route = reply.route, .status = wire::FetchStatus::kUnavailable};
  passed_answers_ += reply.status != wire::FetchStatus::kQueued ? 1 : 0;
  env_.send(asker, reply);
}

void Gateway::pass_forward(Address from, const wire::Forward& forward) {
  const bool is_racks = role_of(from) == Role::kRelay || role_of(from) == Role::kEngine;
  if (is_racks && role_of(forward.to) == Role::kStorage) env_.send(forward.to, forward);
}

}  // namespace metalog::storage
