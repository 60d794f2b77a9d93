// A replica that starts without an index gets its shard's erased tags from its peers, beside its other work.
#pragma once

#include <set>

#include "server/storage/replica/context.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

class ErasedTagsCopy {
 public:
  ErasedTagsCopy(Context& context, ShardId shard, bool is_done)
      : context_(context),
        shard_(shard),
        erasures_(context.state().erasures().count()),
        is_done_(is_done || erasures_ == 0) {}

  // It has those of a peer that lacked none, or those of all its peers.
  bool is_done() const { return is_done_; }
  void on_page(Address from, const PulledErased& page);
  void poll();

 private:
  void turn_to_next_peer();

  Context& context_;
  const ShardId shard_;
  const uint64_t erasures_;  // This loop indexes the later ones itself.
  bool is_done_;
  std::set<Address> copied_;
  Address source_{};
  bool source_lacks_none_ = true;  // By all its pages so far.
  TagKey cursor_;
  uint32_t unanswered_ = 0;
  Time ask_at_{};
};

}  // namespace metalog::storage
