// A connection to one engine. It makes one attempt at each request, and records it in the history.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "server/ordering/state.h"
#include "sim/cluster/calls.h"
#include "sim/cluster/evidence.h"

namespace metalog::sim {

// Filled in when the answer arrives.
using Pending = std::shared_ptr<const Answer>;

struct AppendOptions {
  std::string data;
  std::vector<std::string> also;
  std::optional<SeqNum> if_last;
  wire::HoldChange hold{};
};

inline Append append_of(std::string tag, std::string id, AppendOptions options = {}) {
  return {std::move(tag),
          {{std::move(id), std::move(options.data), std::move(options.also)}},
          options.if_last,
          {},
          options.hold};
}

class Client {
 public:
  using Callback = std::function<void(const Answer&)>;

  // An append that changes a hold needs a date, and takes that of `committed` if it has none.
  Client(World& world, Evidence& evidence, const State& committed, Host& engine);

  // `done` runs later, once.
  void start(Request request, Duration timeout, Callback done);
  Pending start(Request request, Duration timeout = kDefaultTimeout);

  // These run the world until the answer comes.
  Answer await(const Pending& pending);
  Answer call(Request request, Duration timeout = kDefaultTimeout) {
    return await(start(std::move(request), timeout));
  }
  // Repeats the request, for a good while, until it gets a final answer.
  // An error with the code `final` ends it too.
  Answer insist(const Request& request, std::optional<wire::ErrorCode> final = {});
  Answer append(std::string tag, std::string id, AppendOptions options = {}) {
    return call(append_of(std::move(tag), std::move(id), std::move(options)));
  }
  // All pages. An empty tag reads the whole log.
  Answer read(std::string tag, SeqNum after = {});
  Answer latest(std::string tag) { return call(Read{.tag = std::move(tag), .limit = 1, .backward = true}); }
  // All pages, by name.
  std::vector<wire::HeldTag> held(const std::string& prefix = "");
  // Whether no disk has the data any more.
  bool erase(const wire::EraseCommand& command);
  void erase_and_wait(const wire::EraseCommand& command);
  // Trims, and waits until the tags are forgotten.
  void forget(SeqNum before);
  SeqNum tail() { return call(Read{.limit = 0}).upto; }

  // Closes the connection. What was in flight ends with an unknown outcome.
  void disconnect();
  size_t in_flight() const { return calls_.size(); }
  std::string describe_in_flight() const;
  Host& host() { return engine_; }
  Address address() const { return socket_.address(); }

 private:
  struct Call {
    Request request;
    Callback done;
    uint64_t started = 0;
    std::string message;  // As it was sent.
  };

  void listen();
  void receive(const Message& message);
  void fail_all();
  template <class Reply>
  void take(const Reply& reply);
  template <class Reply>
  void finish(const Call& call, const Reply& reply);

  World& world_;
  Evidence& evidence_;
  const State& committed_;
  Host& engine_;
  Host& socket_;
  Address connected_to_{};
  uint64_t requests_ = 0;
  std::map<uint64_t, Call> calls_;
};

}  // namespace metalog::sim
