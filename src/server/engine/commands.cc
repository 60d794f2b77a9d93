#include "server/engine/commands.h"

#include "common/base/backoff.h"
#include "common/wire/object_ids.h"

namespace metalog::engine {
namespace {

// A leader that is slow to answer must not get ever more to read, so the wait doubles.
constexpr Duration kFirstResend = 100ms;
constexpr unsigned kMaxDoublings = 3;
// A job may begin any number of erasures at once. They wait here, and not in front of the leader's reports.
constexpr size_t kMaxPaced = 64;
// A key's state is followed by one mark, which may be a tombstone. Other tags may have any number of those.
constexpr uint8_t kMaxChecks = 4;

// Such a record may follow a key's state. But any other tag may have one with such an ID too.
bool may_follow_state(const RecordView& record) {
  return std::ranges::any_of(std::array{kOperationKind, kMarkKind, kPriorityKind, kFenceKind},
                             [&](Bytes kind) { return record.id.starts_with(kind); });
}

// Only clearing a key, or finding it lost, leaves it with an empty state.
bool is_state_of(Bytes tag, const RecordView& record) {
  return record.tag == tag && record.id.starts_with(kStateKind) && !record.data.empty();
}

bool erases_nothing(const wire::EraseCommand& erase) {
  return erase.upto == SeqNum() || broken_tag_limit(erase.tag);
}

std::string advice_on(const CopySearch& search, bool is_erased) {
  const std::string doubt =
      search.unproved_by().empty()
          ? ""
          : text("the list ", search.unproved_by(), " has no seal, so the tag's owner may have made it up. ",
                 "If it names another tenant's tag, erase only the list, and repeat this. It says that ");
  if (search.is_unfinished()) {
    return text(doubt, "the workflow is being restarted as ", search.copy(),
                ". Erase that once it has begun. ",
                "If the restart was interrupted, repeat it, or stop it by appending any record to that tag");
  }
  return text(doubt, "the workflow was restarted as ", search.copy(),
              ", whose records have its data, on disk even once they are trimmed. Erase that ",
              is_erased ? "too, and repeat this erasure" : "first");
}

// The last record that the command names.
SeqNum reach_of(const wire::Command& command) {
  if (const auto* trim = std::get_if<wire::TrimCommand>(&command))
    return std::max(trim->before, SeqNum(1)) - 1;
  const auto* erase = std::get_if<wire::EraseCommand>(&command);
  return erase != nullptr ? erase->upto : SeqNum();
}

}  // namespace

Commands::Commands(const Context& context, Reads& reads)
    : context_(context),
      reads_(reads),
      slots_(Pool::kCommands, static_cast<uint32_t>(context.env.random.next())),
      barrier_queue_(context.feed) {}

void Commands::start(const Caller& caller, const wire::Command& command) {
  follow_members();
  Command& slot = slots_.acquire();
  slot = {slot.token, caller, command,
          members_learned_at_ < context_.env.arrived_after ? members_index_ : MetaIndex()};
  context_.clients.track(slot.caller, slot.token);
  slots_.set_timer(slot, caller.deadline);
  reach_of(command) <= context_.state().tail() ? enqueue(slot) : barrier_queue_.add(slot.token);
}

void Commands::follow_members() {
  const MetaIndex index = context_.state().members_index();
  if (std::exchange(members_index_, index) != index) members_learned_at_ = context_.env.read_clock();
}

// What reaches past the tail is never sent: one copy could be refused, and a later one meet a longer log.
void Commands::on_barrier(Command& command) {
  const SeqNum tail = context_.state().tail();
  const SeqNum reach = reach_of(command.body);
  if (reach <= tail) return enqueue(command);
  const std::string what = std::holds_alternative<wire::TrimCommand>(command.body)
                               ? text("trim before ", reach + 1)
                               : text("erase up to ", reach);
  refuse(command, {wire::ErrorCode::kBeyondTail, text("can't ", what, ": the log ends at ", tail), tail});
}

void Commands::enqueue(Command& command) {
  if (!std::holds_alternative<wire::EraseCommand>(command.body)) return send(command);
  unsent_erasures_.push_back(command.token);
}

void Commands::begin_erasure(Command& command) {
  const auto& erase = std::get<wire::EraseCommand>(command.body);
  if (erases_nothing(erase) || context_.state().erasures().covers(context_.hasher()(erase.tag), erase.upto))
    return send(command);
  set_stage(command, Stage::kChecking);
  command.check_upto = erase.upto;
  to_check_.push_back(command.token);
}

void Commands::on_check(const Check& check) {
  Command* command = slots_.find(check.append);
  if (command == nullptr) return;
  CHECK(command->stage == Stage::kChecking || command->stage == Stage::kRechecking);
  command->search ? check_for_copy(*command, check) : check_for_key(*command, check);
}

// A key's writers copy its state into each new record, past any `upto`. So an erasure of a key must end where
// the key was cleared.
void Commands::check_for_key(Command& command, const Check& check) {
  RecordView last;
  Bytes bytes = check.record.view();
  const bool is_kept = take_record(bytes, last);
  if (is_state_of(std::get<wire::EraseCommand>(command.body).tag, last) ||
      (may_follow_state(last) && command.checks + 1 == kMaxChecks)) {
    return refuse(command,
                  {wire::ErrorCode::kInvalid,
                   "the tag is a key of shared state, which its writers would copy into newer records. "
                   "Use `metalog erase --key`, or the `erase` of a State"});
  }
  // A trim may have taken the state only because a writer has copied it.
  const bool may_have_moved =
      !is_kept && check.last < std::max(check.kept_from, SeqNum(1)) && command.check_upto;
  if (!(is_tombstone(last) || may_follow_state(last) || may_have_moved) || ++command.checks == kMaxChecks)
    begin_search(command, CopySearch::Scope::kListAndHistory);
  command.check_upto = is_kept ? std::optional(check.last - 1) : std::nullopt;
  to_check_.push_back(command.token);
}

void Commands::begin_search(Command& command, CopySearch::Scope scope) {
  command.search.emplace(std::get<wire::EraseCommand>(command.body).tag, scope, context_);
}

void Commands::check_for_copy(Command& command, const Check& check) {
  CopySearch& search = *command.search;
  search.on_check(check);
  if (!search.is_over()) return to_check_.push_back(command.token);
  const bool is_erased = command.stage == Stage::kRechecking;
  if (search.copy().empty()) return is_erased ? answer(command, command.result) : send(command);
  refuse(command, {wire::ErrorCode::kInvalid, advice_on(search, is_erased), {}, is_erased});
}

// Only the leader answers, so there is no need to know which it is.
void Commands::send(Command& command) {
  const bool is_repeat = command.was_sent();
  const bool paced = !is_repeat && std::holds_alternative<wire::EraseCommand>(command.body);
  set_stage(command, paced ? Stage::kPaced : Stage::kSent);
  const std::string bytes = encoded(command.body);
  wire::AdminRequest request{command.token, bytes, command.members_index};
  if (!std::holds_alternative<wire::StatusCommand>(command.body))
    request.incarnation = context_.state().incarnations().current_in_short();
  // An erasure first goes to the leader alone, whose refusal then shows that nothing was erased.
  const Upstream& upstream = context_.feed.upstream();
  command.has_one_copy = paced && upstream.connected() && role_of(upstream.current()) == Role::kSequencer;
  if (command.has_one_copy) {
    context_.env.send(upstream.current(), request);
  } else {
    for (const Address sequencer : upstream.sequencers()) context_.env.send(sequencer, request);
  }
  if (const Address relay = upstream.gateway(); is_repeat && relay != Address())
    context_.env.send(relay, request);
  const Duration wait = doubled(kFirstResend, command.sends++, kMaxDoublings);
  slots_.set_timer(command, std::min(context_.env.now + wait, command.caller.deadline));
}

void Commands::set_stage(Command& command, Stage stage) {
  paced_ -= command.is_paced() ? 1 : 0;
  command.stage = stage;
  paced_ += command.is_paced() ? 1 : 0;
  CHECK(paced_ <= kMaxPaced);
}

void Commands::close(Command& command) {
  set_stage(command, Stage::kUnsent);
  slots_.release(command);
}

void Commands::on_reply(const wire::AdminReply& reply) {
  Command* command = slots_.find(reply.token);
  if (command == nullptr || command->stage == Stage::kRechecking) return;
  if (reply.error) {
    // The leader's lack of room, or an erasure's age, speaks only for the copy that met it.
    const bool maybe_applied = *reply.error == wire::ErrorCode::kUnavailable ||
                               *reply.error == wire::ErrorCode::kOverloaded ||
                               (*reply.error == wire::ErrorCode::kConflict && !command->has_one_copy);
    return refuse(*command, {*reply.error, std::string(reply.result), reply.seq, maybe_applied});
  }
  const auto* erase = std::get_if<wire::EraseCommand>(&command->body);
  if (erase == nullptr || erases_nothing(*erase)) return answer(*command, reply.result);
  // A restart that is listed after this search will see the erasure. A repeat searches too, since the first
  // call may not have got this far.
  command->result = reply.result;
  set_stage(*command, Stage::kRechecking);
  slots_.set_timer(*command, command->caller.deadline);
  begin_search(*command, CopySearch::Scope::kList);
  to_check_.push_back(command->token);
}

void Commands::answer(Command& command, Bytes result) {
  context_.clients.answer(command.caller, wire::Done{command.caller.request, result});
  close(command);
}

void Commands::refuse(Command& command, const Refusal& refusal) {
  context_.clients.refuse(command.caller, refusal);
  close(command);
}

void Commands::resend() {
  slots_.for_each([&](Command& command) {
    command.sends = 0;
    if (command.awaits_leader()) send(command);
  });
}

void Commands::abandon(Token token, const std::optional<Refusal>& refusal) {
  Command& command = slots_.in_slot_of(token);
  context_.clients.abandon(command.caller, refusal, command.was_sent());
  close(command);
}

void Commands::poll() {
  follow_members();
  barrier_queue_.drain(slots_, [&](Command& command) { on_barrier(command); });
  slots_.fire_timers(context_.env.now, [&](Command& command) {
    if (context_.env.now < command.caller.deadline) return send(command);
    const bool is_reading = command.stage == Stage::kChecking || command.stage == Stage::kRechecking;
    Refusal refusal = context_.timed_out(is_reading ? "the tag's shard" : "the leading sequencer");
    refusal.maybe_applied = command.was_sent();
    refuse(command, refusal);
  });
  for (; !unsent_erasures_.empty() && paced_ < kMaxPaced; unsent_erasures_.pop_front()) {
    if (Command* command = slots_.find(unsent_erasures_.front())) begin_erasure(*command);
  }
  for (const Token token : std::exchange(to_check_, {})) {
    const Command* command = slots_.find(token);
    if (command == nullptr) continue;
    const CopySearch::Look look =
        command->search
            ? command->search->look()
            : CopySearch::Look{std::get<wire::EraseCommand>(command->body).tag, {}, command->check_upto};
    reads_.check(token, look.tag, look.id, command->caller, look.upto);
  }
}

}  // namespace metalog::engine
