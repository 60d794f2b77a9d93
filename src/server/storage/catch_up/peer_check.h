// A replica that meets a bad batch while it loads its log must cut the log there. The read may succeed later,
// and its peers may have the same trouble, so it first finds one that has all the ordered entries that would
// go.
#pragma once

#include "server/storage/replica/messages.h"
#include "server/storage/replica/replica_log.h"

namespace metalog::storage {

class PeerCheck {
 public:
  PeerCheck(Context& context, const ReplicaLog& replica_log) : context_(context), replica_log_(replica_log) {}

  // Whether the log past what has been loaded may go. If not, it asks the peers in turn.
  bool may_cut();
  void on_pulled(const Pulled& pulled);

 private:
  Context& context_;
  const ReplicaLog& replica_log_;
  Offset peer_has_;  // A peer that could give the bad batch had settled so much.
  Address peer_{};
  Time ask_at_{};
};

}  // namespace metalog::storage
