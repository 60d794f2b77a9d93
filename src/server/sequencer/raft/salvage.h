// What a sequencer's files hold beyond the log that it could recover: the sound chunks behind a damaged one.
// They may have the last copies of committed entries, and they show how long the log must be.
#pragma once

#include <map>

#include "server/ordering/entry.h"

namespace metalog::raft {

inline constexpr size_t kEnoughSalvageBytes = 256 * kKiB;

class Salvage {
 public:
  void add(MetaIndex index, Bytes entry) { entries_.emplace(index, entry); }
  void note_commit(MetaIndex commit) { commit_ = std::max(commit_, commit); }

  MetaIndex commit() const { return commit_; }
  // Whether a log that ends so lacks committed entries: it is too short, or ends in some that were replaced.
  bool proves_loss(MetaIndex last, Term last_term) const;
  // The entries that continue a log which ends with this index and hash, as many as suit one message.
  std::vector<Bytes> sequel(MetaIndex last, uint64_t last_hash) const;
  // Entries of later terms, in places that such a log has filled. Only its owner can tell if they fit.
  std::vector<Bytes> rivals(MetaIndex last, Term last_term) const;
  // The last of those after this index, as many as suit one message.
  std::vector<Bytes> newest(MetaIndex after) const;

 private:
  MetaIndex commit_;
  std::multimap<MetaIndex, std::string> entries_;
};

}  // namespace metalog::raft
