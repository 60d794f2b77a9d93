// A relay's part in appends and fetches. It sorts its engines' requests into a bundle for each storage loop,
// and the answers into one for each engine. It notes only the large requests that have passed. Storage loops'
// messages about links ride with those bundles.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "server/ordering/feed.h"
#include "server/relay/large_requests.h"
#include "server/routing/fetch_merger.h"
#include "server/routing/forward.h"
#include "server/routing/gateway_watch.h"

namespace metalog::relay {

class Forwarder {
 public:
  Forwarder(Env& env, Feed& feed) : env_(env), feed_(feed) {}

  // False if the message is none of these.
  bool receive(Address from, const Message& message);
  void lost(Address peer) { answered_at_.erase(peer); }
  void poll();
  void describe(Health& health) const;

 private:
  struct WaitingFetch {
    BarrierTicket ticket;
    wire::Fetch fetch;
    std::string id;
  };

  void on_requests(Address from, const Message& message);
  void on_replies(Address from, const Message& message);
  void on_fetch(const wire::Fetch& fetch);
  void pass_forward(Address from, const wire::Forward& forward);
  template <class Request>
  void put_off(const Request& repeat);
  template <class Request>
  void pass_request(Request request);
  template <class Reply>
  void pass_reply(const Reply& reply);

  Env& env_;
  Feed& feed_;
  FetchMerger merger_;
  GatewayWatch gateways_{env_};
  LargeRequests large_{env_};
  std::deque<WaitingFetch> waiting_;                      // For a barrier.
  boost::unordered_flat_map<Address, Time> answered_at_;  // By storage loop.
  uint64_t passed_ = 0;
  uint64_t forwarded_ = 0;
  uint64_t merged_ = 0;
};

}  // namespace metalog::relay
