#include "server/relay/fetch_merger.h"

#include "server/relay/send_routed.h"

namespace metalog::relay {
namespace {

constexpr size_t kMaxMergedFetches = 1 << 16;
// By then every engine has asked again.
constexpr Duration kLife = 500ms;

}  // namespace

bool FetchMerger::join(const wire::Route& route, Bytes question) {
  const uint64_t hash = hash64(question, static_cast<uint64_t>(route.replica));
  const auto [at, first] = asked_.try_emplace(hash, Asked{route, questions_.size(), question.size()});
  if (first) {
    questions_.append(question);
    return false;
  }
  const Asked& asked = at->second;
  if (asked.route.replica != route.replica ||
      questions_.view().substr(asked.offset, asked.size_bytes) != question ||
      joined_.size() >= kMaxMergedFetches) {
    return false;
  }
  Joined& joined = joined_[{asked.route.engine, asked.route.token}];
  joined.at = env_.now;
  joined.routes.push_back(route);
  return true;
}

void FetchMerger::on_reply(const wire::Route& route, Bytes answer) {
  const auto found = joined_.find({route.engine, route.token});
  if (found == joined_.end()) return;
  for (const wire::Route& other : found->second.routes)
    send_routed(env_, other.engine, wire::FetchReply::kType, other, answer);
  joined_.erase(found);
}

void FetchMerger::end_turn() {
  asked_.clear();
  questions_.clear();
  if (env_.now < expire_at_) return;
  erase_if(joined_, [&](const auto& item) { return env_.now - item.second.at > kLife; });
  expire_at_ = env_.now + kLife;
}

}  // namespace metalog::relay
