// Requests that were admitted but that the Throttle or an AppendQuota holds back. Their clients take turns,
// so one that has few waits for few.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "engine/clients.h"

namespace metalog::engine {

class Backlog {
 public:
  struct Request {
    Caller caller;
    uint8_t type = 0;
    std::string body;
  };

  explicit Backlog(Clients& clients) : clients_(clients) {}

  template <class T>
  void push(const Caller& caller, const T& request) {
    queues_[caller.client].push_back({caller, T::kType, encoded(request)});
    ++size_;
  }
  // Passes over the clients whose AppendQuota is full.
  std::optional<Request> pop();
  void abandon(Address client, const std::optional<Refusal>& refusal);

  bool holds(Address client) const { return size_ > 0 && queues_.contains(client); }
  size_t size() const { return size_; }

 private:
  Clients& clients_;
  std::map<Address, std::deque<Request>> queues_;  // None is empty.
  Address served_{};
  size_t size_ = 0;
};

}  // namespace metalog::engine
