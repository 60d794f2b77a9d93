// Fetches for the streams of all scans, and keeps a stream between its reader's pages, reading ahead.
#pragma once

#include "server/engine/context.h"
#include "server/engine/credits.h"
#include "server/engine/scan_stream.h"
#include "server/engine/silent_shards.h"

namespace metalog::engine {

class ScanStreams {
 public:
  ScanStreams(const Context& context, size_t ahead_bytes);

  // The memory that a stream of the records after `low` takes beside them. Even for one record, it must ask
  // every shard that has a later one.
  size_t bytes_for(const Selection& selection, SeqNum low) const;
  // Whether it would ask a shard that doesn't answer.
  bool meets_silence(const Selection& selection, SeqNum low) const;
  // The shard that the stream waits for, if that is such a one.
  std::optional<ShardId> awaited_in_vain(Token stream);
  // The stream that an earlier page left at this position, or else a new one. It is the scan's until
  // `release`.
  Token acquire(Token scan, const Caller& caller, const Selection& selection, SeqNum from);
  ScanStream& at(Token stream) { return *entry_at(stream).stream; }
  void release(Token stream, bool may_continue);
  // Whether a scan that gives its permit back may keep what its stream has and has asked for.
  [[nodiscard]] bool keep_without_permit(Token stream);
  // Asks for what the stream lacks. One that is being paged through reads ahead, by at most `most_span`. True
  // if it can move on without any answer.
  bool fetch(Token stream, uint64_t most_span);

  void on_reply(const wire::FetchReply& reply);
  // Adds the scans whose streams have had answers.
  void poll(std::vector<Token>& scans);
  Time next_timer() const;
  void describe(Health& health) const;

 private:
  struct Entry {
    Token token = 0;
    Token scan = 0;    // Zero between pages.
    Address client{};  // These two are the latest scan's.
    TenantId tenant{};
    IncarnationId incarnation{};
    uint64_t erasures = 0;  // How many there were when it began.
    bool continued = false;
    bool answered = false;  // In this turn.
    bool has_yielded = false;
    std::optional<ScanStream> stream;
  };

  // One fetch. It outlives its stream until its answer or its timer.
  struct Part {
    Token token = 0;
    Token stream = 0;
    ShardId shard = 0;
    uint64_t compacted = 0;  // Erasures, when it began.
    Tries tries;
    Loan loan;
    Token page_token = 0;  // Of its fetches, once probes have `token`.
  };

  struct Way {
    Router& router;
    PeerHealth& peers;
    Slots<Part> parts;
  };

  Entry& entry_at(Token stream);
  void read_ahead(ScanStream& stream, uint64_t most_span) const;
  void begin_fetch(Way& way, Token stream, ShardId shard);
  void send(Way& way, Part& part, bool probes = false);
  void end_fetch(Way& way, Part& part);
  void end_silence(const Part* part, Address replica);
  void on_timer(Way& way, Part& part);
  void close(Entry& entry);
  void shed();

  Context context_;
  const size_t ahead_bytes_;  // For all streams together.
  Slots<Entry> entries_;
  std::vector<Token> idle_;
  size_t continued_ = 0;
  std::vector<Token> answered_;
  std::vector<ShardId> chosen_;
  size_t item_bytes_ = kKiB;  // As last seen.

  // Megabytes of answers would hold up every engine behind the relay, and their delay would make sound
  // replicas suspects. So bulk fetches go straight to the replicas, and are judged only against each other.
  PeerHealth bulk_peers_;
  Router bulk_router_;
  Way bulk_;
  Way usual_;
  Credits credits_{context_.env, context_.clients};  // For the usual way. Permits bound the other.
  SilentShards silent_{context_.env};
  // Each shard's first bulk fetch after its last answer to any.
  boost::unordered_flat_map<ShardId, Time> bulk_silent_since_;

  uint64_t fetches_ = 0;
  uint64_t hedges_ = 0;
  uint64_t cut_short_ = 0;
};

}  // namespace metalog::engine
