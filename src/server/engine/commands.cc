#include "server/engine/commands.h"

namespace metalog::engine {
namespace {

constexpr Duration kResendInterval = 100ms;

}  // namespace

Commands::Commands(const Context& context)
    : context_(context),
      slots_(Pool::kCommands, static_cast<uint32_t>(context.env.random.next())),
      fencing_(context.feed) {}

void Commands::start(const Caller& caller, const wire::Command& command) {
  const auto* trim = std::get_if<wire::TrimCommand>(&command);
  Command& slot = slots_.acquire();
  slot = {slot.token, caller, encoded(command), trim == nullptr ? SeqNum() : trim->before};
  context_.clients.track(slot.caller, slot.token);
  if (slot.trim_before <= context_.state().tail() + 1) return send(slot);
  fencing_.add(slot.token);
  slots_.set_timer(slot, caller.deadline);
}

// A trim past the tail is never sent: one copy could be refused, and a later one meet a longer log.
void Commands::on_fence(Command& command) {
  const SeqNum tail = context_.state().tail();
  if (command.trim_before <= tail + 1) return send(command);
  refuse(command, {wire::ErrorCode::kBeyondTail,
                   text("can't trim before ", command.trim_before, ": the log ends at ", tail), tail});
}

// Only the leader answers, so there is no need to know which it is.
void Commands::send(Command& command) {
  command.sent = true;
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
    return refuse(*command, {*reply.error, std::string(reply.result), reply.seq, maybe_applied});
  }
  context_.clients.answer(command->caller, wire::Done{command->caller.request, reply.result});
  slots_.release(*command);
}

void Commands::refuse(Command& command, const Refusal& refusal) {
  context_.clients.refuse(command.caller, refusal);
  slots_.release(command);
}

void Commands::resend() {
  slots_.for_each([&](Command& command) {
    if (command.sent) send(command);
  });
}

void Commands::abandon(Token first_token, const std::optional<Refusal>& refusal) {
  Command& command = slots_.renamed_from(first_token);
  context_.clients.abandon(command.caller, refusal, command.sent);
  slots_.release(command);
}

void Commands::poll() {
  fencing_.drain(slots_, [&](Command& command) { on_fence(command); });
  slots_.fire_timers(context_.env.now, [&](Command& command) {
    if (context_.env.now < command.caller.deadline) return send(command);
    Refusal refusal = context_.timed_out("the leading sequencer");
    refusal.maybe_applied = command.sent;
    refuse(command, refusal);
  });
}

}  // namespace metalog::engine
