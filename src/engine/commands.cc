#include "engine/commands.h"

namespace metalog::engine {
namespace {

constexpr Duration kResendInterval = 100ms;

}  // namespace

Commands::Commands(const Context& context)
    : context_(context), slots_(Pool::kCommands, static_cast<uint32_t>(context.env.random.next())) {}

void Commands::start(const Caller& caller, Bytes command) {
  Command& slot = slots_.acquire();
  slot.caller = caller;
  slot.bytes = command;
  send(slot);
}

// Only the leader answers, so there is no need to know which it is.
void Commands::send(const Command& command) {
  for (const Address sequencer : context_.feed.upstream().sequencers()) {
    context_.env.send(sequencer, wire::AdminRequest{command.token, command.bytes});
  }
  slots_.set_timer(command, std::min(context_.env.now + kResendInterval, command.caller.deadline));
}

void Commands::on_reply(const wire::AdminReply& reply) {
  Command* command = slots_.find(reply.token);
  if (command == nullptr) return;
  if (reply.error) {
    const bool maybe_applied = *reply.error == wire::ErrorCode::kUnavailable;
    context_.clients.refuse(command->caller,
                            {*reply.error, std::string(reply.result), reply.seq, maybe_applied});
  } else {
    context_.clients.answer(command->caller, wire::Done{command->caller.request, reply.result});
  }
  slots_.release(*command);
}

void Commands::resend() {
  slots_.for_each([&](const Command& command) { send(command); });
}

void Commands::drop_client(Address client) {
  slots_.for_each([&](Command& command) {
    if (command.caller.client != client) return;
    context_.clients.release(command.caller);
    slots_.release(command);
  });
}

void Commands::poll() {
  slots_.fire_timers(context_.env.now, [&](Command& command) {
    if (context_.env.now < command.caller.deadline) return send(command);
    Refusal refusal = context_.timed_out("the leading sequencer");
    refusal.maybe_applied = true;
    context_.clients.refuse(command.caller, refusal);
    slots_.release(command);
  });
}

}  // namespace metalog::engine
