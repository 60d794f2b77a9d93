// Clients' calls of the HTTP API. Its handlers run on other threads, so an engine only admits each call, has
// the driver pass it on, and carries the answer back.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "common/wire/call.h"
#include "server/engine/context.h"

namespace metalog::engine {

class Calls {
 public:
  explicit Calls(const Context& context) : context_(context) {}

  void start(Caller caller, wire::Call call);
  // A CallAnswer or an Error, from the handlers. They answer each call by its timeout.
  void on_answer(const Message& message);
  void withdraw(Address client, const wire::Withdraw& withdraw);
  void abandon_all_of(Address client, const std::optional<Refusal>& refusal);

 private:
  struct Pending {
    Caller caller;
    bool may_change_log = false;
    std::function<void()> withdraw;
  };

  void abandon(uint64_t number, const std::optional<Refusal>& refusal);
  std::optional<Pending> take(uint64_t number);

  Context context_;
  uint64_t last_number_ = 0;
  boost::unordered_flat_map<uint64_t, Pending> pending_;
  std::set<std::tuple<Address, uint64_t, uint64_t>> by_client_;  // With its number, and then ours.
};

}  // namespace metalog::engine
