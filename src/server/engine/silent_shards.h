// The shards none of whose replicas answers. Permits for large pages are few, and shared by all shards, so a
// request that waits for one of these must hold none.
#pragma once

#include <map>

#include "common/actor/env.h"
#include "common/wire/shard.h"

namespace metalog::engine {

class SilentShards {
 public:
  explicit SilentShards(const Env& env) : env_(env) {}

  // A fetch is taken for lost.
  void note_timeout(ShardId shard) {
    Silence& silence = silences_.try_emplace(shard, env_.now, env_.now).first->second;
    if (!is_current(silence)) silence.began = env_.now;
    silence.confirmed = env_.now;
  }
  void note_reply(ShardId shard, const wire::FetchReply& reply) {
    if (!silences_.empty() && reply.status != wire::FetchStatus::kUnavailable) silences_.erase(shard);
  }

  // Whether `matters` says so of a silent shard.
  bool any(const auto& matters) const {
    return std::ranges::any_of(silences_, [&](const auto& entry) {
      const Silence& silence = entry.second;
      return silence.confirmed - silence.began >= kLeastSilence && is_current(silence) &&
             matters(entry.first);
    });
  }
  bool has(ShardId shard) const {
    return any([&](ShardId silent) { return silent == shard; });
  }

 private:
  static constexpr Duration kLeastSilence = 300ms;
  // A shard that nobody has asked for so long may be back.
  static constexpr Duration kMemory = 5s;

  struct Silence {
    Silence(Time first, Time last) : began(first), confirmed(last) {}

    Time began;
    Time confirmed;
  };

  bool is_current(const Silence& silence) const { return env_.now - silence.confirmed < kMemory; }

  const Env& env_;
  std::map<ShardId, Silence> silences_;
};

}  // namespace metalog::engine
