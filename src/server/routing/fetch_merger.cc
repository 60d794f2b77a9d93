#include "server/routing/fetch_merger.h"

#include <tuple>

namespace metalog {
namespace {

constexpr size_t kMaxMergedFetches = 1 << 16;
// By then every engine has asked again.
constexpr Duration kLife = 500ms;

auto question_of(const wire::Fetch& fetch) {
  return std::tie(fetch.tag, fetch.after, fetch.upto, fetch.min_through, fetch.limit, fetch.limit_bytes,
                  fetch.backward, fetch.shard, fetch.incarnation, fetch.route.replica);
}

}  // namespace

bool FetchMerger::join(const wire::Fetch& fetch, Time now) {
  if (!fetch.id.empty() || fetch.lists_held || fetch.scan) return false;
  uint32_t& place = places_[(fetch.tag.high + fetch.after.value + fetch.limit) % places_.size()];
  // One that others have joined is sent again for them, and they would get no copy of a copy.
  if (place >= sent_.size() || question_of(sent_[place]) != question_of(fetch) ||
      joined_.size() >= kMaxMergedFetches || joined_.contains({fetch.route.engine, fetch.route.token})) {
    place = static_cast<uint32_t>(sent_.size());
    sent_.push_back(fetch);
    return false;
  }
  Joined& joined = joined_[{sent_[place].route.engine, sent_[place].route.token}];
  joined.at = now;
  joined.routes.push_back(fetch.route);
  return true;
}

std::vector<wire::Route> FetchMerger::take_routes(const wire::FetchReply& reply) {
  const auto found = joined_.find({reply.route.engine, reply.route.token});
  if (reply.status == wire::FetchStatus::kQueued) return found->second.routes;  // The answer will follow.
  std::vector<wire::Route> routes = std::move(found->second.routes);
  joined_.erase(found);
  return routes;
}

void FetchMerger::end_turn(Time now) {
  sent_.clear();
  if (now < expire_at_) return;
  erase_if(joined_, [&](const auto& item) { return now - item.second.at > kLife; });
  expire_at_ = now + kLife;
}

}  // namespace metalog
