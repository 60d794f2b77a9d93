// Gives barriers to nodes that reach the leader, but no majority of the sequencers.
#pragma once

#include <deque>

#include "server/ordering/barrier_quorum.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

class WholeBarriers {
 public:
  WholeBarriers(Env& env, const raft::Raft& raft) : env_(env), raft_(raft) {}

  // False if the message isn't for it. Nothing is repeated here, since the askers ask again.
  bool receive(Address from, const Message& message);
  // Begins one round for all who have asked in this turn.
  void poll();

 private:
  struct Asker {
    Address address{};
    wire::BarrierRequest request;
  };
  struct Round {
    uint64_t number = 0;
    std::vector<Asker> askers;
    BarrierQuorum quorum;
  };

  void on_reply(Address from, wire::BarrierReply reply);

  Env& env_;
  const raft::Raft& raft_;
  std::vector<Asker> waiting_;
  std::deque<Round> open_;
  uint64_t rounds_ = 0;
};

}  // namespace metalog
