// Passes trims and admin commands to the sequencers, until the leader answers.
#pragma once

#include <string>

#include "engine/context.h"
#include "wire/admin.h"

namespace metalog::engine {

class Commands {
 public:
  explicit Commands(const Context& context);

  void start(const Caller& caller, Bytes command);
  void on_reply(const wire::AdminReply& reply);
  // There may be a new leader.
  void resend();
  void drop_client(Address client);
  void poll();
  Time next_timer() const { return slots_.next_timer(); }

 private:
  struct Command {
    Token token = 0;
    Caller caller;
    std::string bytes;
  };

  void send(const Command& command);

  Context context_;
  Slots<Command> slots_;
};

}  // namespace metalog::engine
