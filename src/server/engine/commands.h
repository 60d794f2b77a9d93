// Passes trims and admin commands to the sequencers, until the leader answers.
#pragma once

#include <deque>
#include <string>

#include "common/wire/admin.h"
#include "server/engine/context.h"
#include "server/engine/fence_queue.h"

namespace metalog::engine {

class Commands {
 public:
  explicit Commands(const Context& context);

  // Call it while the request is being received, since it goes by when that arrived.
  void start(const Caller& caller, const wire::Command& command);
  void on_reply(const wire::AdminReply& reply);
  // There may be a new leader.
  void resend();
  void abandon(Token token, const std::optional<Refusal>& refusal);
  void poll();
  Time next_timer() const { return slots_.next_timer(); }

 private:
  enum class Stage : uint8_t {
    kUnsent,
    kPaced,  // An erasure, whose first copy has yet to be answered or to time out.
    kSent,
  };

  struct Command {
    Token token = 0;
    Caller caller;
    wire::Command body;
    MetaIndex members_index;  // As in wire::AdminRequest.
    Stage stage{};
  };

  void follow_members();
  void on_fence(Command& command);
  void enqueue(Command& command);
  void send(Command& command);
  void set_stage(Command& command, Stage stage);
  void close(Command& command);
  void refuse(Command& command, const Refusal& refusal);

  Context context_;
  Slots<Command> slots_;
  FenceQueue fencing_;
  std::deque<Token> unsent_erasures_;
  size_t paced_ = 0;
  MetaIndex members_index_;
  Time members_learned_at_{};
};

}  // namespace metalog::engine
