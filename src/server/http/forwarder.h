// Engines that write one key or queue undo each other's work. So after losing such a race, an engine passes
// its calls for a while to one engine of the configuration, on which all agree. That is only for speed: any
// engine can serve any call.
#pragma once

#include <list>

#include "server/http/route.h"

namespace metalog::http {

struct Forwarding {
  std::string key;  // Or a queue's name.
  bool stays = false;
  bool is_commit = false;
  Duration wait{};
  std::string more_parameters{};  // For the other engine, each after an ampersand.
};

class Forwarder {
 public:
  explicit Forwarder(const RouteContext& context);

  void note_race(const std::string& key);
  bool has_raced(const std::string& key) const { return raced_at_.contains(key); }
  // Passes the call on without its wait. False if this engine is to serve it. `otherwise` runs if the other
  // engine has failed and done nothing, or has no job for a call that waits. `on_jobs` sees an answer that
  // has jobs, even if its caller has gone.
  bool forward(Exchange& exchange, const Forwarding& how, const std::function<void()>& otherwise,
               const std::function<void(const client::ApiAnswer&)>& on_jobs);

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
  std::list<Sessions::Held> carriers_;    // One for each call that awaits its answer.
  std::map<std::string, Time> raced_at_;  // By key.
  Time next_pruning_{};
};

}  // namespace metalog::http
