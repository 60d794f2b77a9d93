// Lists the held tags. Each request fetches one page from one shard, and the cursor leads through the shards.
#pragma once

#include <string>

#include "common/wire/hold.h"
#include "server/engine/context.h"
#include "server/engine/fence_queue.h"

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
    Place place;
    SeqNum fenced_tail;
    Offset fenced_length;
    Tries tries;
    // While a long tag is being counted: the page so far, which ends with that tag, and how far it is
    // counted.
    wire::HeldPage page;
    SeqNum counted;
  };

  void on_fence(List& list);
  void fetch(List& list);
  static void add_to_page(List& list, std::vector<wire::HeldTag> tags);
  void refuse(List& list, const Refusal& refusal);

  Context context_;
  Slots<List> slots_;
  FenceQueue fencing_;
};

}  // namespace metalog::engine
