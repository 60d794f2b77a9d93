#include "server/engine/waiters.h"

namespace metalog::engine {
namespace {

// Each new subscription costs its first reader a few fetches, so it outlasts the gaps between readers.
constexpr Duration kHintLease = 10s;

}  // namespace

void Waiters::expect(ShardId shard) { feed_.want_tags(shard, kHintLease); }

void Waiters::renew(Time now) {
  if (now < renew_at_) return;
  renew_at_ = now + kHintLease / 4;
  for (size_t shard = 0; shard < shards_.size(); ++shard) {
    if (!shards_[shard].tokens.empty()) expect(static_cast<ShardId>(shard));
  }
}

uint32_t Waiters::add(ShardId shard, Fingerprint fingerprint, Token token) {
  if (shard >= shards_.size()) shards_.resize(shard + 1);
  shards_[shard].seen = feed_.state().shard(shard).ordered.length;
  std::vector<Token>& group = shards_[shard].tokens[fingerprint];
  group.push_back(token);
  return static_cast<uint32_t>(group.size() - 1);
}

Token Waiters::remove(ShardId shard, Fingerprint fingerprint, uint32_t place, Token token) {
  auto& tokens = shards_[shard].tokens;
  const auto found = tokens.find(fingerprint);
  CHECK(found != tokens.end() && found->second.at(place) == token);
  std::vector<Token>& group = found->second;
  const Token moved = group[place] = group.back();
  group.pop_back();
  if (group.empty()) {
    tokens.erase(found);
  } else if (group.size() < group.capacity() / 4) {
    group.shrink_to_fit();
  }
  return moved;
}

void Waiters::on_entry(const Change& change, std::vector<Token>& woken) {
  if (shards_.empty()) return;
  for (const entry::Advance& advance : change.advances) {
    const ShardId id = advance.shard;
    if (id >= shards_.size() || shards_[id].tokens.empty()) continue;
    Shard& shard = shards_[id];
    const Offset length = feed_.state().shard(id).ordered.length;
    if (!feed_.hints().list_tags(id, std::exchange(shard.seen, length), length, fresh_)) {
      wake_all(shard, woken);
      continue;
    }
    for (const Fingerprint fingerprint : fresh_) {
      const auto found = shard.tokens.find(fingerprint);
      if (found == shard.tokens.end()) continue;
      woken.insert(woken.end(), found->second.begin(), found->second.end());
      shard.tokens.erase(found);
    }
  }
}

void Waiters::wake_all(Shard& shard, std::vector<Token>& woken) {
  for (const auto& group : shard.tokens) woken.insert(woken.end(), group.second.begin(), group.second.end());
  shard.tokens.clear();
}

void Waiters::wake_all(std::vector<Token>& woken) {
  for (Shard& shard : shards_) wake_all(shard, woken);
}

}  // namespace metalog::engine
