// The leader puts every sequencer's policy into the metalog, once for each boot.
#pragma once

#include "common/actor/env.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

struct PolicyRequest {
  static constexpr uint8_t kType = 118;
};

struct PolicyReply {
  static constexpr uint8_t kType = 119;
  BootId boot{};
  Policy policy;
};

class Declarations {
 public:
  // `raft` is serving.
  Declarations(Env& env, raft::Raft& raft, const Policy& own) : env_(env), raft_(raft), own_(own) {}

  // Declares the leader's own, and asks for those that are missing.
  void poll();
  void on_reply(Address from, const PolicyReply& reply);
  // False while a sequencer that answers may have restarted with a longer retention.
  bool up_to_date() const;

 private:
  bool declared(const entry::Boot& boot) const;
  bool awaited(const raft::Follower& follower) const;

  Env& env_;
  raft::Raft& raft_;
  const Policy& own_;
};

}  // namespace metalog
