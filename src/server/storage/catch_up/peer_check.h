// A replica that meets a bad batch while it loads its log must cut the log there. The read may succeed later,
// and its peers may have the same trouble, so it first finds one that has all the ordered entries that would
// go.
#pragma once

#include "server/ordering/copies.h"
#include "server/storage/replica/messages.h"
#include "server/storage/replica/replica_log.h"

namespace metalog::storage {

class PeerCheck {
 public:
  PeerCheck(Context& context, const ReplicaLog& replica_log) : context_(context), replica_log_(replica_log) {}

  // Whether the log past what has been loaded may go. If not, it asks the peers in turn.
  bool may_cut(CopyState copy);
  void on_pulled(Address from, const Pulled& pulled);

 private:
  Context& context_;
  const ReplicaLog& replica_log_;
  std::map<Address, Offset> settled_;  // By each peer that could give the bad batch.
  Address peer_{};
  Time ask_at_{};
};

}  // namespace metalog::storage
