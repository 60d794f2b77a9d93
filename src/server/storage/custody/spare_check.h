// Asks the leader again and again whether this loop's copies are spare. A loop gives up no file and no shard
// before that, and must not report those shards meanwhile.
//
// First the metalog registers a boot of this loop that has reported none of them, and only later answers
// count. So of two loops that ask, the second is never told that the first has a copy, however late any
// report comes.
#pragma once

#include "common/wire/admin.h"
#include "server/ordering/copies.h"
#include "server/ordering/feed.h"

namespace metalog::storage {

// What a boot that may have reported shards is registered as, once it has stopped serving them.
inline BootId retired(BootId boot) { return BootId{hash64(encoded(boot)) | 1}; }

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

  // No shard that is in question has been reported under `boot`.
  SpareCheck(Env& env, const Feed& feed, BootId boot) : env_(env), feed_(feed), boot_(boot) {}

  // Empty unless the message answers this check, and is from after the registration.
  std::optional<Answer> answer_in(const Message& message) const;
  // Returns when to call it again.
  Time poll();

 private:
  void ask_to_register() const;
  void ask_for_status() const;

  Env& env_;
  const Feed& feed_;
  const BootId boot_;
  MetaIndex since_ = MetaIndex::max();  // An entry as of which that is registered.
  Time ask_at_{};
};

}  // namespace metalog::storage
