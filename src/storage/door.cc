#include "storage/door.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxEngines = 1 << 16;
constexpr Duration kIdleAfter = 10s;
constexpr Duration kSteadyGap = 3ms;

}  // namespace

void Door::pass_append(Address from, const wire::ShardAppend& append, const Message& message) {
  if (role_of(from) != Role::kRelay || role_of(append.primary) != Role::kStorage) return;
  // Engines come and go. An answer that finds no way back is only a lost message.
  if (relay_of_.size() == kMaxEngines) relay_of_.clear();
  relay_of_[append.route.engine] = from;
  env_.send(append.primary, message);
  ++passed_;
  in_use_until_ = env_.now + kIdleAfter;
  Caller& caller = callers_[from];
  const Duration gap = env_.now - std::exchange(caller.last_frame, env_.now);
  if (gap > 0s) caller.hold_until = env_.now + (gap <= kSteadyGap ? gap * 3 / 2 : Duration());
}

void Door::pass_reply(const Message& message) {
  const auto reply = message.as<wire::ShardAppendReply>();
  const auto relay = reply ? relay_of_.find(reply->route.engine) : relay_of_.end();
  if (relay != relay_of_.end()) append_message(callers_[relay->second].replies, *reply);
}

Time Door::poll() {
  Time next = kNever;
  for (auto& [relay, caller] : callers_) {
    if (caller.replies.empty()) continue;
    Buffer& stream = env_.outbox.stream_to(relay);
    if (stream.empty() && caller.last_frame < env_.now && env_.now < caller.hold_until) {
      next = std::min(next, caller.hold_until);
      continue;
    }
    stream.append(caller.replies.view());
    caller.replies.clear();
  }
  if (!in_use()) callers_.clear();
  return next;
}

}  // namespace metalog::storage
