// Holds each client's watermark, the furthest that it had seen of the log when it connected, against the
// metalog.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "common/wire/watermark.h"
#include "server/engine/clients.h"
#include "server/ordering/feed.h"

namespace metalog::engine {

class Watermarks {
 public:
  // `turn_away` must refuse all that the client has in flight.
  Watermarks(Env& env, Feed& feed, std::function<void(Address client, const Refusal&)> turn_away)
      : env_(env), feed_(feed), turn_away_(std::move(turn_away)) {}

  void on_resume(Address client, const wire::Resume& resume);
  // Call it after each entry and snapshot, before anything is answered from them.
  void follow_incarnation() {
    const State& state = feed_.state();
    if (incarnation_ != state.incarnations().current() || name_ != state.name() ||
        is_stopped_ != state.handover().stops_log)
      on_new_incarnation();
  }
  // Call it every turn.
  void poll();
  void forget(Address client);

  // Why the client's requests can't be served, or null.
  const Refusal* refusal_for(Address client) const {
    return lost_.empty() && in_doubt_.empty() ? nullptr : find_refusal(client);
  }

 private:
  struct Watermark {
    IncarnationId incarnation{};
    SeqNum seq;
    uint32_t wishes = 0;
  };

  const Refusal* find_refusal(Address client) const;
  void on_new_incarnation();
  void judge(Address client, Watermark& watermark);
  void tell_facts(Address client, uint32_t wishes);
  void declare_lost(Address client);

  Env& env_;
  Feed& feed_;
  const std::function<void(Address, const Refusal&)> turn_away_;
  IncarnationId incarnation_{};
  uint64_t name_ = 0;        // A cluster gets it with the entry after its founding.
  bool is_stopped_ = false;  // For a handover.
  std::map<Address, Watermark> watermarks_;
  // Clients that name an incarnation which this engine doesn't know. That barrier will show whether it is
  // only behind.
  std::map<Address, BarrierTicket> in_doubt_;
  std::set<Address> lost_;  // What they have seen is no longer in the log.
};

}  // namespace metalog::engine
