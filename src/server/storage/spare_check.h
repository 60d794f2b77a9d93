// Asks the leader again and again whether this loop's copies are spare. A loop gives up no file and no shard
// before that, and must send no reports meanwhile.
#pragma once

#include "common/wire/admin.h"
#include "server/ordering/copies.h"
#include "server/ordering/feed.h"

namespace metalog::storage {

class SpareCheck {
 public:
  // What the leader has said.
  class Answer {
   public:
    Answer(wire::ClusterStatus status, std::string node, uint8_t loop)
        : status_(std::move(status)), node_(std::move(node)), loop_(loop) {}

    ShardId shard_count() const { return static_cast<ShardId>(status_.shards.size()); }
    bool places_here(ShardId shard) const { return own_replica(shard) != nullptr; }
    bool is_spare(ShardId shard, CopyState copy) const;
    bool has_all_replicas(ShardId shard) const;

   private:
    const wire::ReplicaStatus* own_replica(ShardId shard) const;

    wire::ClusterStatus status_;
    std::string node_;
    uint8_t loop_;
  };

  SpareCheck(Env& env, const Feed& feed) : env_(env), feed_(feed), since_(feed.state().index()) {}

  // Empty unless the reply answers this boot, and is no older than the feed's State was at the start.
  std::optional<Answer> answer_in(const wire::AdminReply& reply) const;
  // Returns when to call it again.
  Time poll();

 private:
  Env& env_;
  const Feed& feed_;
  const MetaIndex since_;
  Time ask_at_{};
};

}  // namespace metalog::storage
