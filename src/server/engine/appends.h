// Appends. A primary's answer only names an epoch and offset, and is released once the metalog has ordered
// those. Whatever dies or goes unanswered is sent again: the request ID makes that safe.
#pragma once

#include <deque>
#include <vector>

#include "common/wire/hold.h"
#include "server/engine/barrier_queue.h"
#include "server/engine/context.h"
#include "server/engine/meters.h"
#include "server/engine/reads.h"
#include "server/engine/workflow_terms.h"

namespace metalog::engine {

class Appends {
 public:
  // An attempt without a date gets that of its arrival, which may be from a little before a trim that its
  // caller has waited for. If that proves too old it gets a new one, unless the attempt has been on its way
  // for so long.
  static constexpr Duration kRedatingTime = 1s;

  Appends(const Context& context, Reads& reads, Meters& meters, bool network_repeats);

  // How the client put it.
  struct Form {
    SeqNum upto;                    // For a release: as in wire::ShardAppend.
    bool dated = false;             // The date is the client's own.
    bool has_just_arrived = false;  // And without a date.
    bool has_upto = false;          // That is the client's own too.
    bool lacks_since =
        false;  // It came over HTTP with no date, so its caller's next attempt gets a later one.
  };

  void start(Address client, const wire::DatedAppend& request, Form form);
  // It goes the way of an append, and has an entry in the log but no record.
  void start(Address client, const wire::Release& request, SeqNum tail_before);
  void on_replies(const Message& message);
  void on_check(const Check& check);
  void on_entry(const Change& change);
  void on_snapshot();
  // Whatever was on its way may be lost.
  void resend_unanswered();
  void abandon(Token token, const std::optional<Refusal>& refusal);
  void poll();
  Time next_timer() const { return slots_.next_timer(); }
  size_t active() const { return slots_.size(); }
  size_t backlog() const {
    return plain_credits_.waiting() + linked_credits_.waiting() + batch_credits_.waiting();
  }
  void describe(Health& health) const;

 private:
  enum class Stage : uint8_t {
    kAwaitsBarrier,  // The engine has yet to learn of the shards, of `if_last`, or of the caller's trim
                     // point.
    kWantsCredit,
    kSent,        // Or waiting for a primary to send it to.
    kAccepted,    // Waiting for the metalog's verdict.
    kChecking,    // A strong read decides whether it conflicts.
    kConfirming,  // The ID is taken, or its workflow has ended. A barrier shows that this engine may say so.
    kConfirmingHeld,  // Its record lies below the trim point. A strong read shows whether it is still held.
    kConfirmingTrim,  // A primary has refused it as trimmed or erased. A strong read shows who has its ID.
    kCounting,        // It has its record, and its answer waits until its tenant's quota has the bytes.
    kLooking,         // A strong read shows whether the tag that it releases is a queue.
    kAsking,          // It conflicts, unless a further tag still keeps its record.
  };

  // What has come of an append so far.
  struct Progress {
    Stage stage{};
    bool impossible = false;  // `if_last` was beyond the tail.
    bool appended = false;    // One of its own kAppended answers was ordered.
    bool met_failover = false;
    bool met_stalled_link = false;
    bool resting = false;  // Its timer is a pause after an answer, and no timeout.
    wire::QuotaRoom room{};
    bool is_metered = false;  // Its bytes are pending in its tenant's Meter.
    bool duplicate = false;
    bool may_be_repeat = false;  // A further tag's shard hasn't said whether it is.
    uint8_t looks = 0;
    uint16_t asked = 0;  // So many of its further tags keep no record of it.
    uint16_t sends = 0;
    uint16_t timeouts = 0;
    ShardId shard = 0;
    Epoch epoch{};                 // Whose primary the latest copy went to,
    Time sent_at{};                // and when.
    Address gateway{};             // The one that the copy before the timeouts went through.
    Time ask_until{};              // From when it begins to ask its further tags.
    SeqNum noted_value{};          // While a queue's release appends its note.
    bool ends_afterwards = false;  // It gives up some of a queue's items, and then goes on.
  };

  // As in wire::ShardAppendReply.
  struct Answer {
    wire::AppendStatus status{};
    bool congested = false;
    SeqNum seq;
    EpochOffset epoch_offset;
    Ordinal ordinal;
    SeqNum trimmed_before;
    SeqNum forgotten_before;
  };

  struct Append : Progress {
    void keep(const wire::ShardAppendReply& reply) {
      new (&answer)
          Answer{reply.status,         reply.route.congested, reply.seq, reply.epoch_offset, reply.ordinal,
                 reply.trimmed_before, reply.forgotten_before};
    }
    RecordView first() const {
      RecordView record;
      Bytes valid = records.view();
      CHECK(take_record(valid, record));
      return record;
    }

    Token token = 0;
    Caller caller;
    Form form;
    wire::HoldChange hold{};
    WorkflowTerms terms;
    uint16_t further_tags = 0;  // With any it may have links, and then its answer waits for a cut.
    uint32_t cost = 0;
    Loan loan;
    Answer answer;
    Buffer records;
    TagKey tag;
    SeqNum since;  // As in wire::ShardAppend.
    SeqNum tail_at_start;
    Offset ordered_before;   // Its shard's length, when it was first sent.
    uint64_t compacted = 0;  // Erasures, when it got its token.
    std::optional<SeqNum> if_last;
  };

  struct Accepted {
    Token token = 0;
    EpochOffset epoch_offset;
  };

  struct Counting {
    Token token = 0;
    uint64_t report = 0;
  };

  // An append with links keeps its loan while it waits for other shards, which may be slow. It must not use
  // up the credit of those that need only their home.
  Credits& credits_for(const Append& append) {
    if (append.further_tags == 0) return plain_credits_;
    return append.further_tags <= kMaxAlsoTags ? linked_credits_ : batch_credits_;
  }
  [[gnu::noinline]] void begin_metering(Append& append, Meter& meter);
  [[gnu::noinline]] static void end_metering(Append& append, bool is_stored);
  [[gnu::noinline]] void leave_in_doubt(Append& append);
  [[gnu::noinline]] void refuse_for_quota(Append& append);
  void on_reply(const wire::ShardAppendReply& reply);
  void on_barrier(Append& append);
  void send_command(Append& append);
  void send_release(Append& append);
  void on_look(Append& append, const Check& check);
  void send_note(Append& append, Bytes items, Bytes id);
  void after_note(Append& append, std::optional<wire::ErrorCode> error);
  void after_give_up(Append& append);
  void send_instead(Append& append, const Buffer& records, wire::HoldChange hold);
  void send_anew(Append& append);
  bool may_repeat_a_trimmed_record(const Append& append, const Check& check) const;
  void begin_asking(Append& append);
  void ask(Append& append);
  void on_answer_to_question(Append& append, const wire::ShardAppendReply& reply);
  void confirm_end(Append& append);
  void start_check(const Append& append);
  void check_held(Append& append);
  void confirm(Append& append, SeqNum trimmed_before);
  void await_answer(Append& append);
  void send(Append& append);
  [[gnu::noinline]] void send_to_new_primary(Append& append);
  [[gnu::noinline]] void back_off(Append& append);
  [[gnu::noinline]] void on_refusal(Append& append, const wire::ShardAppendReply& reply);
  void wait_for_stalled_link(Append& append);
  void put_off(Append& append, ShardId awaited);
  void rest(Append& append, Duration longest);
  bool may_have_made(const Append& append, SeqNum record) const;
  void refuse_as_erased(Append& append, SeqNum record);
  void refuse_as_forgotten(Append& append);
  void on_late_release(Append& append, const wire::ShardAppendReply& reply);
  void confirm_trim(Append& append, const Check& check);
  void refuse_as_too_old(Append& append);
  void refuse_as_trimmed(Append& append, SeqNum record, SeqNum trimmed_before);
  // An answer is proof only for the copy that met it. Any other may have been taken, or may still be.
  bool has_other_copies(const Append& append) const { return append.sends > 1 || network_repeats_; }
  // Whether another copy may have made a record that is trimmed already.
  bool may_have_lost_record(const Append& append, SeqNum trimmed_before) const {
    return has_other_copies(append) && trimmed_before > append.tail_at_start + 1;
  }
  bool settle(Append& append);
  void settle_accepted(ShardId shard);
  void notice_epochs();
  void on_numbered(Append& append);
  bool is_stranded(const Append& append) const;
  void on_timer(Append& append);
  void set_timer(const Append& append, Time due);
  void acknowledge(Append& append, bool duplicate);
  [[gnu::noinline]] bool awaits_count(Append& append);
  void answer_appended(Append& append);
  void acknowledge_command(Append& append);
  [[gnu::noinline]] void refuse(Append& append, const Refusal& refusal);
  void close(Append& append);

  Context context_;
  Reads& reads_;
  Meters& meters_;
  const bool network_repeats_;
  Slots<Append> slots_;
  BarrierQueue barrier_queue_;
  Credits plain_credits_;
  Credits linked_credits_;
  Credits batch_credits_;  // For those with so many links that they wait in line at their primaries.
  std::vector<std::vector<Accepted>> accepted_;  // By shard.
  std::deque<Counting> counting_;
  std::vector<Epoch> epochs_;
  size_t accepted_count_ = 0;

  wire::ShardAppend request_;  // Reused, since clearing one costs more than filling it.
  std::string guarded_records_;

  Latencies latencies_;
  uint64_t started_ = 0;
  uint64_t duplicates_ = 0;
  uint64_t conflicts_ = 0;
  uint64_t resent_ = 0;
  uint64_t met_trim_ = 0;
};

}  // namespace metalog::engine
