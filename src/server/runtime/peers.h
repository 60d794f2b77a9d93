// One boot's connections to other loops, and the messages that wait for one.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "server/runtime/acceptor.h"
#include "server/runtime/dialer.h"
#include "server/runtime/name_check.h"

namespace metalog {

class Peers {
 public:
  // `dial` must bring its outcome to `on_dialed`, in a later turn. Peers whose connection broke or was
  // refused are added to `lost`.
  Peers(Env& env, Workspace& space, std::function<void(Dial)> dial, std::vector<Address>& lost,
        const Security* security)
      : env_(env), space_(space), dial_(std::move(dial)), lost_(lost), security_(security) {}

  void introduce(const Member& member);
  // Where the metalog has this node's name, if that is not here. Otherwise empty.
  void set_rightful_endpoint(std::string endpoint) { rightful_endpoint_ = std::move(endpoint); }
  void on_arrival(PeerArrival arrival, Actor& actor);
  void on_dialed(Address peer, Result<Dialed> outcome, Actor& actor);
  // The poller's key is the peer's address, and sometimes also the top bit.
  void on_event(const epoll_event& event, Actor& actor);
  void send(Address to, Bytes messages);
  // Not while the actor is receiving.
  void hang_up(Address peer);
  // Lets the connections outlive a secret that has been replaced. Call it in each turn.
  void review_secret();

  size_t backlog_bytes(Address peer) const;
  // Whether all that was sent lately went through rings.
  bool are_all_near() const { return env_.now > socket_used_at_ + 1s; }
  // Whether a sequencer is connected that has dialed this loop, and isn't where the loop knows its name to
  // be.
  bool hears_a_stranger() const;
  // A frame from that peer ends the sleep, and nothing else does.
  void sleep_until(Time deadline, Address ended_by);
  void describe(Health& health) const;

 private:
  struct Line {
    std::unique_ptr<Connection> connection;
    BootId boot{};
    Time since{};
    Time part_since = kNever;  // When the first of the reads came that have brought no whole message.
    bool is_strangers = false;
  };

  // Two loops that dial each other at once get two lines. Both then send on the first, which is the one
  // that the lower address opened.
  struct Peer {
    size_t sending_line() const { return lines[0].connection ? 0 : 1; }
    bool connected() const { return lines[sending_line()].connection != nullptr; }
    size_t backlog_bytes() const;

    std::array<Line, 2> lines;
    Buffer waiting;
    bool dialing = false;
    unsigned failed_dials = 0;
    Time next_dial_at{};
    Time dialed_back_since = kNever;
    std::string last_complaint;
    NameCheck name_check;
  };

  // The configuration and the metalog may disagree after a move, and either may be right.
  struct Whereabouts {
    std::string name;
    std::array<std::string, 2> endpoints;  // As last introduced, and as first.
  };

  void start_dial(Address to, Peer& peer, const Whereabouts& node);
  // True if it has turned the arrival away, because another boot of that loop is connected.
  bool turn_twin_away(PeerArrival& arrival, const Actor& actor);
  // True if it has turned the arrival away, to dial that name itself.
  bool dial_back(const wire::PeerHello& hello, const Actor& actor);
  // Halts, unless the newest metalog that either side knows gives the name to this boot.
  Failure on_name_taken(const wire::NameTaken& taken, const Actor& actor);
  void on_ping(Address from, BootId newcomer);
  void on_name_check(Address from, Peer& peer, const Message& message, Actor& actor);
  void adopt(Address address, Address opener, Line line, Actor& actor);
  Status prove_secret(Connection& connection);
  void on_key_proof(Connection& connection, const wire::KeyProof& message);
  void receive(Address from, Peer& peer, size_t line, uint32_t events, Actor& actor);
  // Watches the line, or if anything failed, closes it. That may erase `peer`.
  void settle(Address address, Peer& peer, size_t line, Status status);
  std::string name_of(Address peer) const;

  Env& env_;
  Workspace& space_;
  const std::function<void(Dial)> dial_;
  std::vector<Address>& lost_;
  const Security* const security_;  // May be null.
  uint64_t security_changes_ = 0;
  boost::unordered_flat_map<Address, std::unique_ptr<Peer>> peers_;
  std::map<Address, Whereabouts> nodes_;
  std::string rightful_endpoint_;
  BootId rival_{};      // The last other boot that was heard to claim this name,
  Time rival_since_{};  // and when it first was.
  Time socket_used_at_{};
  uint64_t messages_ = 0;
  uint64_t dropped_bytes_ = 0;
  uint64_t broken_lines_ = 0;
};

}  // namespace metalog
