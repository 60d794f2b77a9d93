// Keeps a second replica's tag pages warm for a failover or a move. A replica sends while it leads, and
// otherwise receives.
#pragma once

#include "server/storage/pages/page_receiver.h"
#include "server/storage/pages/page_sender.h"

namespace metalog::storage {

class PageMirror {
 public:
  PageMirror(Context& context, const ReplicaLog& replica_log)
      : context_(context), replica_log_(replica_log), receiver_(context, replica_log) {}

  // It ignores all but those of mirror_messages.h.
  void receive(Address from, const Message& message);
  void poll(bool leads);
  bool is_idle() const { return sender_ ? sender_->is_idle() : receiver_.is_idle(); }
  bool is_copying() const { return receiver_.is_copying(); }

 private:
  Context& context_;
  const ReplicaLog& replica_log_;
  std::optional<PageSender> sender_;
  PageReceiver receiver_;
};

}  // namespace metalog::storage
