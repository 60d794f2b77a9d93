// Reads by tag. The barrier and the fetch travel side by side, and the answer is released once it is known to
// hold at a snapshot that the barrier allows. A read is looked at twice: when it comes, and when its answer
// does.
#pragma once

#include <string>
#include <vector>

#include "server/engine/barrier_queue.h"
#include "server/engine/busy_tags.h"
#include "server/engine/credits.h"
#include "server/engine/early_answers.h"
#include "server/engine/fetch_reply.h"
#include "server/engine/latencies.h"
#include "server/engine/roll_call.h"
#include "server/engine/silent_shards.h"
#include "server/engine/vigil.h"
#include "server/engine/waiters.h"
#include "server/routing/fetch_merger.h"

namespace metalog::engine {

// The outcome of a strong look at a tag, on behalf of a conditional append, a date or an erasure.
struct Check {
  Token append = 0;
  SeqNum last;  // The tag's last record, kept or trimmed.
  bool has_id = false;
  SeqNum trimmed_before;  // No record below this was searched for the ID, unless it is held.
  SeqNum kept_from;       // The tag's own trim point.
  // Only without an ID: the last record, unless it is trimmed. It has a byte of its data, or a restart's
  // names.
  Buffer record{};
  Buffer missing{};  // As in wire::Conflict, or nothing.
  SeqNum id_seq{};
};

class Reads {
 public:
  Reads(const Context& context, RollCall& roll_call, size_t early_answer_bytes);

  // `follows` makes it a wire::Follow.
  void start(Address client, const wire::Read& request, bool follows = false);
  // The outcome appears in checks(), unless the caller's deadline comes first.
  void check(Token append, Bytes tag, Bytes id, const Caller& caller, std::optional<SeqNum> upto = {});
  // The same, and it also gives the records after `known`, if they are few and none is gone.
  void check_after(SeqNum known, Token append, Bytes tag, Bytes id, const Caller& caller);
  std::vector<Check>& checks() { return checks_; }

  // Takes a bundle of replies, and passes on those that are for other kinds of request.
  void on_replies(Address from, const Message& message,
                  const std::function<void(const wire::FetchReply&)>& pass_on);
  void on_entry(const Change& change);
  void on_snapshot();
  void on_roll_call();
  const Caller& caller_of(Token token) { return slots_.in_slot_of(token).caller; }
  void abandon(Token token, const std::optional<Refusal>& refusal);
  void poll();
  Time next_timer() const {
    return woken_.empty() ? std::min(slots_.next_timer(), vigil_.next_timer()) : context_.env.now;
  }
  size_t backlog() const { return credits_.waiting(); }
  void describe(Health& health) const;

 private:
  enum class Stage : uint8_t {
    kAwaitsBarrier,  // Perhaps fetching too. Its barrier may have passed unnoticed.
    kFetching,       // `query.least` is set from here on.
    kWantsPermit,
    kSleeping,  // Until a fingerprint matches.
    kWatching,  // Until the tail moves: with a link open, no fingerprint will tell.
  };

  struct Read {
    bool is_by_id() const { return id && append == 0; }
    bool seeks_missing() const { return append != 0 && query.limit > 1; }

    Token token = 0;
    Caller caller;
    Query query;
    TagKey tag;
    Tries tries;
    Loan loan;
    BarrierTicket ticket;
    RollCall::Round round = 0;  // Only if it needs its barrier for nothing but erasures.
    SeqNum tail_at_start;       // SeqNum::max() for a read without a barrier.
    Offset barrier_length;      // Its shard's, once it has a barrier.
    uint64_t compacted = 0;     // Erasures, when it got its token.
    Token append = 0;           // Set for a check, which has no client.
    ShardId shard = 0;
    Stage stage{};
    bool hot = false;
    bool has_notes = false;  // Its tag may have other tenants' records.
    bool peeks = false;      // Its limit is 0, so it fetches a record only to tell whether there is one.
    bool follows = false;
    bool waited = false;
    bool probes = false;        // It fetches next to nothing, to learn who could give its large page.
    bool answered = false;      // Before its barrier.
    uint32_t waiter_place = 0;  // While it sleeps.
    Token page_token = 0;       // All its fetches of one large page have this, so a late answer counts too.
    std::unique_ptr<std::string> id;
    // The tag, if its key could be another's too, or can't be computed before the founding.
    std::unique_ptr<std::string> text;
  };

  // reads.cc
  void name(Read& read, Bytes tag);
  Read& make_check(Token append, Bytes tag, const Caller& caller);
  void begin(Read& read, Bytes id);
  bool has_barrier(const Read& read) const { return read.ticket <= context_.feed.passed_barrier(); }
  // False if that has ended the read.
  [[nodiscard]] bool pin(Read& read);
  [[gnu::noinline]] void on_barrier(Read& read);
  void fetch(Read& read);
  void expect(const wire::FetchReply& reply) const { slots_.prefetch_slot(reply.route.token); }
  void on_reply(const wire::FetchReply& reply);
  [[gnu::noinline]] void on_copy(const wire::FetchReply& reply) { on_reply(reply); }
  void keep_for_barrier(Read& read, const wire::FetchReply& reply);
  void take_early_answers();
  void judge(Read& read, const wire::FetchReply& reply);
  void accept(Read& read, const wire::FetchReply& reply, const Excerpt& excerpt, const Validity& validity,
              SeqNum snapshot);
  [[gnu::noinline]] void end_check(Read& read, const wire::FetchReply& reply, const Excerpt& excerpt);
  [[gnu::noinline]] void check_only_last(Read& read);
  [[gnu::noinline]] void refuse_as_trimmed(Read& read, const wire::FetchReply& reply);
  [[gnu::noinline]] void fetch_again(Read& read);
  [[gnu::noinline]] void on_small_answer(Read& read, const wire::FetchReply& reply);
  [[gnu::noinline]] void fetch_large_page(Read& read);
  [[gnu::noinline]] Token page_token_of(Read& read);
  // Answers to its earlier fetches are ignored.
  void forget_fetches(Read& read);
  [[gnu::noinline]] void fetch_afresh(Read& read);
  [[gnu::noinline]] void on_timer(Read& read);
  void set_timer(const Read& read, Time due);
  [[gnu::noinline]] void refuse(Read& read, const Refusal& refusal);
  void close(Read& read);

  // blocking_reads.cc
  void sleep(Read& read, const Validity& validity, SeqNum snapshot);
  void stop_sleeping(const Read& read);
  void wake();
  void refuse_sleepers();
  void end_wait(Read& read);

  Context context_;
  RollCall& roll_call_;
  Slots<Read> slots_;
  BarrierQueue barrier_queue_;  // Only those that have nothing else to wait for.
  EarlyAnswers early_;
  Credits credits_;
  wire::Fetch request_;  // Most of it stays the same from one to the next.
  FetchMerger merger_;
  BusyTags busy_;
  SilentShards silent_{context_.env};
  Waiters waiters_;
  Vigil vigil_{context_};
  std::vector<Token> watching_;
  std::vector<Token> woken_;
  std::vector<Check> checks_;

  Latencies latencies_;
  uint64_t started_ = 0;
  uint64_t merged_ = 0;
  uint64_t refetched_ = 0;
};

}  // namespace metalog::engine
