// Gets what a pass over the held tags can't read on this disk from the replica's peers. Their held files
// differ from this one's, so a record is asked for by its tag and number.
#pragma once

#include <map>

#include "server/storage/replica/context.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

class Borrower {
 public:
  Borrower(Context& context, ShardId shard) : context_(context), shard_(shard) {}

  // The record's entry, or with a `seq` of zero the tag's name. It is kDamaged until a peer has sent it, and
  // the bytes then stay until `forget`.
  Lookup get(const TagKey& tag, SeqNum seq, Bytes& content);
  // Whether it was awaited.
  bool on_copy(const PulledCopy& copy);
  // No peer has sent some record for a long time. They may be down, or have dropped it after a release.
  bool has_timed_out() const;
  void forget(const TagKey& tag);
  void clear() { borrowings_.clear(); }

 private:
  struct Borrowing {
    Time first_asked_at;
    Time ask_at;
    std::string content;  // Empty until it has come.
  };

  Context& context_;
  const ShardId shard_;
  std::map<std::pair<TagKey, SeqNum>, Borrowing> borrowings_;
};

}  // namespace metalog::storage
