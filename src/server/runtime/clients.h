// One boot's client connections, and the check of each request against its client's rights.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>
#include <set>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "common/security/function_keys.h"
#include "server/runtime/acceptor.h"

namespace metalog {

class Clients {
 public:
  // Clients that are gone are added to `lost`.
  Clients(Env& env, Workspace& space, std::vector<Address>& lost) : env_(env), space_(space), lost_(lost) {}

  void on_arrival(ClientArrival arrival, Actor& actor);
  // The poller's key is the client's address.
  void on_event(const epoll_event& event);
  // Takes requests from the sockets that have some. Each tenant gets a bounded part of a turn.
  void read_sockets(Actor& actor);
  // Takes the requests in open inboxes. Call it in every turn, and don't wait for events while any are open.
  void look_at_inboxes(Actor& actor);
  bool has_open_inboxes() const { return !watched_.empty(); }
  // Inboxes are kept open only while the loop is so busy that it needs no waking.
  void set_busy(bool busy) { busy_ = busy; }
  // Call it once the events of the poller's last wait are handled, and the inboxes looked at.
  void note_wait() { seen_empty_at_ = std::max(seen_empty_at_, space_.poller.saw_all_since()); }
  void send(Address to, Bytes messages);
  // If the clients' buffers together are past their bound, closes the clients with the largest, of the tenant
  // that holds the most.
  void shed();
  // Closes the one that has been quiet for longest.
  void close_one_of(TenantId tenant);
  // Ends the requests of tokens that have expired or been revoked. Call it before each turn's messages.
  void review_tokens(Actor& actor);
  Time next_review() const;

  size_t size() const { return clients_.size(); }
  size_t backlog_bytes(Address client) const;
  TenantId tenant_of(Address client) const;
  Bytes token_of(Address client) const;
  bool may_read(Address client, Bytes tag) const;
  void describe(Health& health) const;

 private:
  // The clients that have shown one token.
  struct Bearers {
    std::shared_ptr<const Grant> grant;  // Null if it needs no token.
    boost::unordered_flat_set<Address> clients;
    bool unlimited = true;        // It has every right.
    bool outlasts_change = true;  // Its token is signed with the newest secret.
    std::string lapse;            // Why its token no longer holds. Empty while it does.
    uint64_t review_at_ms = 0;    // Unix time. Zero is never.
  };

  struct Tenant {
    boost::unordered_flat_set<Address> clients;
    size_t held_bytes = 0;
  };

  struct Client {
    std::unique_ptr<Connection> connection;
    std::shared_ptr<const TenantId> tenant_id;  // The acceptor counts the copies.
    Bearers* bearers = nullptr;
    Tenant* tenant = nullptr;
    size_t held_bytes = 0;
    size_t usual_request_bytes = 0;
    Time next_progress = kNever;        // Unless the client has asked for it.
    std::optional<Time> seen_empty_at;  // Set while requests may be left in its socket.
    std::optional<Time> in_line_after;  // The same, while it waits to be read.
    Time heard_at{};
    bool watched = false;
  };

  struct Watched {
    Address client{};
    std::shared_ptr<wire::Inbox> inbox;
    uint32_t empty_looks = 0;
  };

  // Clients that wait to be read. Some may have gone.
  struct Line {
    std::deque<Address> clients;
    size_t left_over = 0;  // By the last turn.
  };

  Time last_seen_empty(const Client& client) const;
  // With a limit of zero it reads only the inbox.
  void receive(Address from, Client& client, Actor& actor, size_t most_bytes);
  void answer(Address from, Client& client, const wire::AskInbox& ask);
  void open_inbox(Address address, Client& client);
  // Returns whether to look again.
  bool look_at(Watched& watched, Actor& actor);
  // Answers what is for the driver, and passes on the rest if the client's rights allow it.
  void examine(Address from, Client& client, const Message& request, Actor& actor);
  void give_keys(Address from, const Bearers& bearers, const Message& message, Actor& actor);
  // Otherwise it has answered the request with an error.
  bool permits(Address from, const Bearers& bearers, const Message& request);
  void check(Bearers& bearers, Actor& actor);
  void set_review(Bearers& bearers, uint64_t at_ms);
  // Watches the connection, or if anything failed, closes it.
  void settle(Address address, Client& client, Status status);

  Env& env_;
  Workspace& space_;
  std::vector<Address>& lost_;
  boost::unordered_flat_map<Address, Client> clients_;
  std::vector<Watched> watched_;  // Every open inbox, and some that have been closed since the last look.
  bool busy_ = false;
  std::map<const Grant*, Bearers> bearers_;  // Each of these two has a client.
  std::map<TenantId, Tenant> tenants_;
  std::map<TenantId, Line> lines_;
  std::set<std::pair<uint64_t, const Grant*>> reviews_;
  const Security* security_ = nullptr;
  uint64_t security_changes_ = 0;
  KeyPeriods key_periods_;
  Time seen_empty_at_{};  // Of all other sockets. It dates their requests.
  uint64_t arrivals_ = 0;
  size_t held_bytes_ = 0;
  uint64_t requests_ = 0;
  uint64_t inbox_requests_ = 0;
  uint64_t denied_ = 0;
  uint64_t shed_ = 0;
};

}  // namespace metalog
