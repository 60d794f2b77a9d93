// Passes trims and admin commands to the sequencers, until the leader answers.
#pragma once

#include <deque>
#include <string>

#include "common/wire/admin.h"
#include "server/engine/barrier_queue.h"
#include "server/engine/context.h"
#include "server/engine/copy_search.h"
#include "server/engine/reads.h"

namespace metalog::engine {

class Commands {
 public:
  Commands(const Context& context, Reads& reads);

  // Call it while the request is being received, since it goes by when that arrived.
  void start(const Caller& caller, const wire::Command& command);
  void on_reply(const wire::AdminReply& reply);
  void on_check(const Check& check);
  // There may be a new leader.
  void resend();
  void abandon(Token token, const std::optional<Refusal>& refusal);
  void poll();
  Time next_timer() const { return slots_.next_timer(); }

 private:
  enum class Stage : uint8_t {
    kUnsent,
    kChecking,  // An erasure, whose tag may be a key's or a restarted workflow's.
    kPaced,     // An erasure, whose first copy has yet to be answered or to time out.
    kSent,
    kRechecking,  // An erasure that is ordered. A restart may have overlapped it.
  };

  struct Command {
    bool awaits_leader() const { return stage == Stage::kPaced || stage == Stage::kSent; }
    bool was_sent() const { return awaits_leader() || stage == Stage::kRechecking; }
    bool is_paced() const { return stage == Stage::kChecking || stage == Stage::kPaced; }

    Token token = 0;
    Caller caller;
    wire::Command body;
    MetaIndex members_index;  // As in wire::AdminRequest.
    Stage stage{};
    bool has_one_copy = false;
    uint8_t checks = 0;
    unsigned sends = 0;                  // Since the upstream last changed.
    std::optional<SeqNum> check_upto{};  // Empty for the tag's newest record.
    std::optional<CopySearch> search{};  // Once the tag is known to be no key's.
    std::string result{};                // The leader's, while it is rechecked.
  };

  void follow_members();
  void on_barrier(Command& command);
  void enqueue(Command& command);
  void begin_erasure(Command& command);
  void check_for_key(Command& command, const Check& check);
  void begin_search(Command& command, CopySearch::Scope scope);
  void check_for_copy(Command& command, const Check& check);
  void send(Command& command);
  void set_stage(Command& command, Stage stage);
  void close(Command& command);
  void answer(Command& command, Bytes result);
  void refuse(Command& command, const Refusal& refusal);

  Context context_;
  Reads& reads_;
  Slots<Command> slots_;
  BarrierQueue barrier_queue_;
  std::deque<Token> unsent_erasures_;
  std::vector<Token> to_check_;
  size_t paced_ = 0;
  MetaIndex members_index_;
  Time members_learned_at_{};
};

}  // namespace metalog::engine
