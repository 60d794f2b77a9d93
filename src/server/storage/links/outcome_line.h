// One loop's questions about the outcomes of open links. Hints that are late make every link ask at once, and
// that would make the next hints later still. So each peer has only a few questions to answer at a time.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "common/actor/env.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {

struct Context;

class OutcomeLine {
 public:
  // It expires when the question has been answered or dropped. Emptying it takes the question back.
  using Ticket = std::weak_ptr<std::optional<AskOutcome>>;

  Ticket add(Address peer, const AskOutcome& question);
  void on_answer(Address peer, Time now);
  // Call it after the replicas' turn.
  void poll(Context& context);

 private:
  struct Peer {
    std::deque<std::shared_ptr<std::optional<AskOutcome>>> waiting;
    std::deque<std::shared_ptr<std::optional<AskOutcome>>> unanswered;  // Peers answer in order.
    Time silent_since;
  };

  std::map<Address, Peer> peers_;  // Only those with questions.
};

}  // namespace metalog::storage
