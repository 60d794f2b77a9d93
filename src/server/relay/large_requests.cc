#include "server/relay/large_requests.h"

namespace metalog::relay {
namespace {

// Other messages may keep the link busy for ever, and the first copy may have been dropped beyond it.
constexpr Duration kLongestCrossing = 5s;
// Past this, further requests aren't noted, and all their copies pass.
constexpr size_t kMaxUnanswered = 1 << 16;

}  // namespace

bool LargeRequests::admit(Address next, const wire::Route& route) {
  if (unanswered_.size() >= kMaxUnanswered) return true;
  Copy& last = unanswered_[key_of(route)];
  if (last.next == next && env_.now < last.passed_at + kLongestCrossing &&
      env_.peers.is_in_transit(next, last.passed_at))
    return false;
  last = {next, env_.now};
  return true;
}

void LargeRequests::poll() {
  if (env_.now < expire_at_) return;
  erase_if(unanswered_,
           [&](const auto& item) { return env_.now >= item.second.passed_at + kLongestCrossing; });
  expire_at_ = env_.now + kLongestCrossing;
}

}  // namespace metalog::relay
