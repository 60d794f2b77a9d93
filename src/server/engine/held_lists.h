// Lists the held tags. Each request gets one page of one shard, and the cursor leads through the shards.
#pragma once

#include <string>

#include "common/wire/hold.h"
#include "server/engine/barrier_queue.h"
#include "server/engine/context.h"

namespace metalog::engine {

class HeldLists {
 public:
  explicit HeldLists(const Context& context);

  void start(const Caller& caller, const wire::ListHeld& request);
  void on_reply(const wire::FetchReply& reply);
  void abandon(Token token, const std::optional<Refusal>& refusal);
  void poll();
  Time next_timer() const { return slots_.next_timer(); }

 private:
  using Place = wire::HeldPlace;

  struct List {
    Token token = 0;
    Caller caller;
    std::string prefix;
    TagKey from;                          // Where the page begins,
    Place place;                          // and its next fetch.
    std::optional<SeqNum> spared_before;  // As in wire::SparedPlace.
    SeqNum barrier_tail;
    Offset barrier_length;
    Tries tries;
    wire::HeldPage page;
    SeqNum counted;  // Unless it is zero, the page's last tag is counted only so far.
  };

  void on_barrier(List& list);
  void fetch(List& list);
  static void add_to_page(List& list, std::vector<wire::HeldTag> tags);
  // Gives where the next page begins, and drops the tags from there on. Nothing if it needs another fetch.
  std::optional<Place> end_page_of_prefix(List& list, const std::optional<TagKey>& reached) const;
  void answer(List& list, const Place& next);
  void refuse(List& list, const Refusal& refusal);

  Context context_;
  Slots<List> slots_;
  BarrierQueue barrier_queue_;
};

}  // namespace metalog::engine
