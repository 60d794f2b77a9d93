// Reads by tag. The fence and the fetch travel side by side, and the answer is released once it is known to
// hold at a snapshot that the fence allows.
#pragma once

#include <string>
#include <vector>

#include "server/engine/busy_tags.h"
#include "server/engine/credits.h"
#include "server/engine/fence_queue.h"
#include "server/engine/latencies.h"
#include "server/engine/query.h"
#include "server/engine/tag_cache.h"
#include "server/engine/waiters.h"

namespace metalog::engine {

// The outcome of a strong look at a tag, on behalf of a conditional append or of a date.
struct Check {
  Token append = 0;
  SeqNum last;  // The tag's last record, kept or trimmed.
  bool has_id = false;
  SeqNum trimmed_before;  // No record below this was searched for the ID, unless it is held.
  SeqNum kept_from;       // The tag's own trim point.
};

class Reads {
 public:
  Reads(const Context& context, size_t cache_bytes);

  void start(const Caller& caller, const wire::Read& request);
  // The outcome appears in checks(), unless the deadline comes first.
  void check(Token append, const TagKey& tag, Bytes id, Time deadline);
  std::vector<Check>& checks() { return checks_; }

  void prefetch_tag(Bytes tag) { cache_.prefetch_entry(tag_key(context_.env.cluster, tag)); }
  void prefetch_slot(Token token) const { slots_.prefetch_slot(token); }
  bool has_waiters() const { return !waiters_.empty(); }
  void on_reply(const wire::FetchReply& reply);
  void on_entry(const Change& change);
  void on_snapshot();
  void abandon(Token first_token, const std::optional<Refusal>& refusal);
  void poll();
  Time next_timer() const { return woken_.empty() ? slots_.next_timer() : context_.env.now; }
  size_t backlog() const { return credits_.waiting(); }
  void describe(Health& health) const;

 private:
  enum class Stage : uint8_t {
    kFencing,   // Perhaps fetching too.
    kFetching,  // `query.least` is set from here on.
    kWantsPermit,
    kSleeping,  // Until a fingerprint matches.
    kWatching,  // Until the tail moves: with a link open, no fingerprint will tell.
    kRiding,    // Until another waiter's fetch of the same tag has fed the cache.
  };

  struct ReadState {
    Caller caller;
    Token append = 0;  // Set for a check, which has no client.
    Query query;
    TagKey tag;
    ShardId shard = 0;
    Stage stage{};
    SeqNum tail_at_start = SeqNum::max();  // Only for a read with a fence.
    Offset fenced_length;                  // Its shard's, once it has a fence.
    bool hot = false;
    bool waited = false;
    uint32_t waiter_place = 0;  // While it sleeps.
    Tries tries;
    Loan loan;
    bool fetched = false;  // Its answer came before the fence, and is best looked for in the cache.
  };

  struct Read : ReadState {
    Token token = 0;
    std::string id;
    Buffer early;  // Such an answer, encoded, if the cache couldn't take it.
    std::vector<Token> riders;
  };

  // reads.cc
  Read& open(const Caller& caller, const Query& query, const TagKey& tag, Bytes id);
  void begin(Read& read);
  void pin(Read& read, bool fenced);
  std::optional<SeqNum> snapshot_for(const Read& read, Validity& validity, SeqNum least) const;
  bool is_current(const Read& read, Validity& validity) const;
  bool cache_may_answer(Read& read);
  bool answer_from_cache(Read& read);
  void fetch(Read& read);
  void keep_for_fence(Read& read, const wire::FetchReply& reply);
  void judge(Read& read, const wire::FetchReply& reply);
  void accept(Read& read, const wire::FetchReply& reply, const Excerpt& excerpt, Validity& validity,
              SeqNum snapshot);
  void fetch_again(Read& read);
  void fetch_large_page(Read& read);
  void deliver(Read& read, const Excerpt& excerpt, Validity& validity, SeqNum snapshot);
  void on_timer(Read& read);
  void set_timer(const Read& read, Time due);
  void refuse(Read& read, const Refusal& refusal);
  void close(Read& read);

  // blocking_reads.cc
  void sleep(Read& read, Validity& validity, SeqNum snapshot);
  void stop_sleeping(const Read& read);
  void wake();
  void resume(Read& read);
  void release_riders(Read& read);
  void end_wait(Read& read);

  Context context_;
  Slots<Read> slots_;
  FenceQueue fencing_;
  Credits credits_;
  TagCache cache_;
  BusyTags busy_;
  Waiters waiters_;
  std::vector<Token> watching_;
  std::vector<Token> woken_;
  std::vector<Check> checks_;

  Latencies latencies_;
  uint64_t started_ = 0;
  uint64_t local_ = 0;
  uint64_t refetched_ = 0;
};

}  // namespace metalog::engine
