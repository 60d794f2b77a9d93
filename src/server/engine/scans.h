// Reads of the whole log, and of its tail. Each request fills one page from a stream of the shards' records.
#pragma once

#include <vector>

#include "common/wire/scan.h"
#include "server/engine/barrier_queue.h"
#include "server/engine/query.h"
#include "server/engine/roll_call.h"
#include "server/engine/scan_streams.h"
#include "server/engine/vigil.h"

namespace metalog::engine {

class Scans {
 public:
  Scans(const Context& context, RollCall& roll_call, size_t ahead_bytes);

  void start(Caller caller, const wire::Scan& request);
  void on_reply(const wire::FetchReply& reply) { streams_.on_reply(reply); }
  void on_roll_call();
  const Caller& caller_of(Token token) { return slots_.in_slot_of(token).caller; }
  void abandon(Token token, const std::optional<Refusal>& refusal);
  void poll();
  Time next_timer() const {
    return std::min({slots_.next_timer(), streams_.next_timer(), vigil_.next_timer()});
  }
  void describe(Health& health) const;

 private:
  enum class Stage : uint8_t { kAwaitsBarrier, kWaiting, kWantsPermit, kFetching, kResting };

  struct Scan {
    Token token = 0;
    Caller caller;
    Query query;
    Selection selection;
    Stage stage{};
    RollCall::Round round = 0;  // Only if it needs its barrier for nothing but erasures.
    SeqNum snapshot;
    SeqNum end;  // The position at which the range ends.
    Token stream = 0;
    ShardId awaited = 0;        // While it rests.
    Time answer_by;             // A filter may leave too little to ever fill the page.
    size_t page_bytes = 0;      // How full to make the page.
    size_t reserved_bytes = 0;  // For the page,
    size_t stream_bytes = 0;    // and for asking the shards.
    uint32_t count = 0;         // On the page.
    Buffer page;
  };

  void pin(Scan& scan);
  void begin_or_wait(Scan& scan);
  void begin(Scan& scan);
  void advance(Scan& scan);
  // False if the scan has ended, or must wait for a permit.
  [[nodiscard]] bool make_room(Scan& scan, size_t records, size_t size_bytes);
  void on_timer(Scan& scan);
  void finish(Scan& scan);
  void wait_again(Scan& scan);
  bool meets_silence(const Scan& scan) const {
    return streams_.meets_silence(scan.selection, scan.query.after);
  }
  void review(Scan& scan);
  void end_rest(Scan& scan);
  void yield_permit(Scan& scan);
  void drop_stream(Scan& scan);
  void refuse_sleepers();
  void give_back(Buffer& page);
  void refuse(Scan& scan, const Refusal& refusal);
  void close(Scan& scan);

  Context context_;
  RollCall& roll_call_;
  Slots<Scan> slots_;
  ScanStreams streams_;
  BarrierQueue barrier_queue_;
  Vigil vigil_{context_};
  std::vector<Token> waiting_;
  SeqNum woken_at_;
  std::vector<Token> answered_;
  std::vector<Buffer> spare_pages_;

  uint64_t started_ = 0;
  uint64_t records_ = 0;
};

}  // namespace metalog::engine
