// Reads of the whole log, and of its tail. Sequence numbers are dense, so a scan asks the shards for one
// window of them, puts each record in its place, and knows when none is missing.
#pragma once

#include <memory>
#include <vector>

#include "engine/fence_queue.h"
#include "engine/query.h"

namespace metalog::engine {

class Scans {
 public:
  explicit Scans(const Context& context);

  void start(const Caller& caller, const wire::Read& request);
  void on_reply(const wire::FetchReply& reply);
  void abandon(Token first_token, const std::optional<Refusal>& refusal);
  void poll();
  Time next_timer() const { return std::min(slots_.next_timer(), parts_.next_timer()); }
  void describe(Health& health) const;

 private:
  enum class Stage : uint8_t { kFencing, kWaiting, kWantsPermit, kFetching, kReady };

  struct Place {
    uint32_t offset = 0;
    uint32_t size_bytes = 0;  // Zero until the record has come.
  };

  // Large, and so reused.
  struct Workspace {
    Buffer arrived;
    std::vector<Place> places;  // The window's, in the order of reading.
    Buffer page;
  };

  struct Scan {
    Token token = 0;
    Caller caller;
    Query query;
    Stage stage{};
    bool ahead = false;   // It reads the page that its client is expected to ask for next.
    Token successor = 0;  // The scan that does so for this one.
    SeqNum snapshot;
    SeqNum low;  // What is left to read is (low, high],
    SeqNum high;
    SeqNum window_low;  // and the shards are asked for this part of it.
    SeqNum window_high;
    size_t page_bytes = 0;  // How full to make the page.
    uint32_t count = 0;     // On the page.
    size_t missing = 0;     // Of the window's records.
    size_t unanswered = 0;
    std::vector<Token> parts;
    std::unique_ptr<Workspace> space;
  };

  // One shard's share of a window.
  struct Part {
    Token token = 0;
    Scan* scan = nullptr;
    ShardId shard = 0;
    uint32_t limit_bytes = 0;
    Tries tries;
  };

  void pin(Scan& scan, bool fenced);
  void begin(Scan& scan);
  void open_window(Scan& scan);
  void fetch(Part& part);
  static bool take_items(Scan& scan, Bytes items);
  void close_window(Scan& scan);
  void drop_parts(Scan& scan);
  void on_timer(Scan& scan);
  void finish(Scan& scan);
  void read_ahead(Scan& scan, SeqNum after);
  Scan* successor_of(const Scan& scan);
  bool claim_page_read_ahead(const Caller& caller, const Query& query);
  void refuse(Scan& scan, const Refusal& refusal);
  void close(Scan& scan);

  Context context_;
  Slots<Scan> slots_;
  Slots<Part> parts_;
  FenceQueue fencing_;
  std::vector<Token> waiting_;
  SeqNum woken_at_;
  std::vector<Scan*> ahead_;         // Each follows one with a permit, so there are few.
  std::vector<size_t> given_bytes_;  // By shard, in its last answer.
  std::vector<std::unique_ptr<Workspace>> spare_;
  size_t item_bytes_ = kKiB;  // As last seen.

  uint64_t started_ = 0;
  uint64_t records_ = 0;
};

}  // namespace metalog::engine
