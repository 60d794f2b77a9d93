// Engines that write one key undo each other's turns. So after losing such a race, an engine passes the key's
// calls for a while to one engine of the configuration, on which all agree. That is only for speed: any
// engine can serve any call.
#pragma once

#include "server/http/route.h"

namespace metalog::http {

class Forwarder {
 public:
  explicit Forwarder(const RouteContext& context);

  void note_race(const std::string& key);
  // Passes the call on, unless this engine is to serve it. `otherwise` runs if the other engine fails and has
  // done nothing.
  bool forward(Exchange& exchange, const std::string& key, bool is_commit,
               const std::function<void()>& otherwise);

 private:
  struct Peer {
    std::string address;
    Time shunned_until{};
    Fd authorities{};
    std::optional<Sessions> sessions{};
  };

  // Null for this engine.
  Peer* choose(const std::string& key, Time now);
  void connect(Peer& peer);

  boost::asio::io_context& context_;
  const ServerOptions& options_;
  std::vector<Peer> peers_;
  std::map<std::string, Time> raced_at_;  // By key.
  Time next_pruning_{};
};

}  // namespace metalog::http
