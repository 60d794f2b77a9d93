// One boot's client connections, and the check of each request against its client's rights.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "actor/actor.h"
#include "actor/env.h"
#include "runtime/acceptor.h"

namespace metalog {

class Clients {
 public:
  // Clients that are gone are added to `lost`.
  Clients(Env& env, Workspace& space, std::vector<Address>& lost) : env_(env), space_(space), lost_(lost) {}

  void on_arrival(ClientArrival arrival, Actor& actor);
  // The poller's key is the client's address.
  void on_event(const epoll_event& event, Actor& actor);
  void send(Address to, Bytes messages);
  // While the clients' buffers together are past their bound, closes the client with the largest.
  void shed();

  size_t size() const { return clients_.size(); }
  size_t backlog_bytes(Address client) const;
  void describe(Health& health) const;

 private:
  struct Client {
    std::unique_ptr<Connection> connection;
    std::unique_ptr<Rights> rights;
    size_t held_bytes = 0;
    size_t usual_request_bytes = 0;
  };

  void receive(Address from, Client& client, Actor& actor);
  // Otherwise it has answered the request with an error.
  bool permits(Address from, const Rights& rights, const Message& request, uint64_t now_ms);
  // Watches the connection, or if anything failed, closes it.
  void settle(Address address, Client& client, Status status);

  Env& env_;
  Workspace& space_;
  std::vector<Address>& lost_;
  boost::unordered_flat_map<Address, Client> clients_;
  uint64_t arrivals_ = 0;
  size_t held_bytes_ = 0;
  uint64_t requests_ = 0;
  uint64_t denied_ = 0;
  uint64_t shed_ = 0;
};

}  // namespace metalog
