#pragma once

#include "actor/env.h"
#include "engine/clients.h"
#include "engine/router.h"
#include "ordering/feed.h"

namespace metalog::engine {

// What every kind of request works with.
struct Context {
  const State& state() const { return feed.state(); }
  bool founded() const { return state().index() != MetaIndex(); }
  // Names the likeliest reason why a request reached its deadline.
  Refusal timed_out(const std::string& waiting_for) const {
    return {wire::ErrorCode::kUnavailable,
            feed.connected() ? text("timed out waiting for ", waiting_for)
                             : "timed out: the engine can't reach a majority of the sequencers"};
  }

  Env& env;
  Feed& feed;
  Clients& clients;
  Router& router;
};

// Requests that wait for a fence, in the order of their tickets.
class FenceQueue {
 public:
  explicit FenceQueue(Feed& feed) : feed_(feed) {}

  void add(Token token) { waiting_.push_back({feed_.request_fence(), token}); }
  // `pass` may add.
  template <class Pass>
  void drain(Pass pass) {
    size_t passed = 0;
    for (; passed < waiting_.size() && waiting_[passed].ticket <= feed_.fenced(); ++passed) {
      pass(Token{waiting_[passed].token});
    }
    waiting_.erase(waiting_.begin(), waiting_.begin() + static_cast<ptrdiff_t>(passed));
  }
  // While no fence comes, requests time out and leave their tokens behind.
  template <class T>
  void prune(Slots<T>& slots) {
    if (waiting_.size() < 2 * slots.size() + 1024) return;
    std::erase_if(waiting_, [&](const Waiting& waiting) { return slots.find(waiting.token) == nullptr; });
  }

 private:
  struct Waiting {
    FenceTicket ticket;
    Token token = 0;
  };

  Feed& feed_;
  std::vector<Waiting> waiting_;
};

}  // namespace metalog::engine
