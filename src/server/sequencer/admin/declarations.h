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

// It follows a PolicyReply from the second cluster version on.
struct WindowReply {
  static constexpr uint8_t kType = 125;
  BootId boot{};
  Duration window{};
};

// The longest that the leader's file or the metalog has.
Duration window_in_effect(const State& state, Duration own);
// For the operator. Empty unless the sequencers' files differ in it.
std::optional<std::string> window_dispute(const State& state);

class Declarations {
 public:
  // `raft` is serving.
  Declarations(Env& env, raft::Raft& raft, const Policy& own, Duration own_window)
      : env_(env), raft_(raft), own_(own), own_window_(own_window) {}

  // Declares the leader's own, and asks for those that are missing.
  void poll();
  void on_reply(Address from, const PolicyReply& reply);
  void on_reply(Address from, const WindowReply& reply);
  // False while a sequencer that answers may have restarted with a longer retention.
  bool up_to_date() const;

 private:
  bool declared(const entry::Boot& boot) const;
  bool lacks_window(const entry::Boot& boot) const;
  bool is_current(const entry::Boot& boot) const;
  bool awaited(const raft::Follower& follower) const;

  Env& env_;
  raft::Raft& raft_;
  const Policy& own_;
  const Duration own_window_;
};

}  // namespace metalog
