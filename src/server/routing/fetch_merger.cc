#include "server/routing/fetch_merger.h"

namespace metalog {
namespace {

constexpr size_t kMaxMergedFetches = 1 << 16;
// By then every engine has asked again.
constexpr Duration kLife = 500ms;

}  // namespace

bool FetchMerger::join(const Sent& sent, const wire::Fetch& fetch, Time now) {
  const Sent own(fetch);
  // One that others have joined is sent again for them, and they would get no copy of a copy.
  if (sent.question() != own.question() || joined_.size() >= kMaxMergedFetches || joined_.contains(own.key))
    return false;
  Joined& joined = joined_[sent.key];
  joined.at = now;
  joined.joiners.push_back({fetch.route, sent.timestamp});
  return true;
}

std::vector<wire::Route> FetchMerger::take_routes(const wire::FetchReply& reply) {
  const auto found = joined_.find({reply.route.engine, reply.route.token});
  std::vector<Joiner>& joiners = found->second.joiners;
  const auto is_served = [&](const Joiner& joiner) {
    return static_cast<int32_t>(reply.route.sent.micros - joiner.since.micros) >= 0;
  };
  std::vector<wire::Route> routes;
  routes.reserve(joiners.size());
  for (const Joiner& joiner : joiners) {
    if (is_served(joiner)) routes.push_back(joiner.route);
  }
  if (reply.status == wire::FetchStatus::kQueued) return routes;  // The answer will follow.
  std::erase_if(joiners, is_served);
  if (joiners.empty()) joined_.erase(found);
  return routes;
}

void FetchMerger::end_turn(Time now) {
  sent_.clear();
  if (now < expire_at_) return;
  erase_if(joined_, [&](const auto& item) { return now - item.second.at > kLife; });
  expire_at_ = now + kLife;
}

}  // namespace metalog
