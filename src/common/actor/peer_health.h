// What a loop knows of the peers that it asks things: who is behind, how long an answer takes, and whether a
// late request may be sent again. A wrong judgement only costs time.
//
// Suspicion is relative. A peer is behind when another of its role has answered a question that was put well
// after its own oldest open one. So when all are slow, or the way to them is, nobody is suspected.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>

#include "common/actor/tuning.h"
#include "common/wire/address.h"
#include "common/wire/tenant.h"
#include "common/wire/timestamp.h"

namespace metalog {

namespace wire {

// The sender is in the middle of a message from the receiver, whose bytes keep coming.
struct Receiving {
  static constexpr uint8_t kType = 246;
};

}  // namespace wire

class PeerHealth {
 public:
  PeerHealth(const Time& now, const Tuning& tuning) : now_(now), tuning_(tuning) {}

  // For a question that a sound peer answers at once.
  void asked(Address peer);
  void answered(Address peer, wire::Timestamp asked_at);
  // Its connection broke, it refused, or it lost something.
  void failed(Address peer);
  // The way to this role has changed, so the open questions may be lost through no fault of its peers.
  void excuse(Role role);

  // For drivers. More has come of a message that `began` to arrive then. True if the peer should be sent a
  // Receiving.
  [[nodiscard]] bool on_part(Address peer, Time began);
  void on_receiving(Address peer) { peers_[peer].moved_at = now_; }
  // Whether a request that was sent to this neighbour, or its answer, may be in or behind a message that
  // is crossing a slow link. Another copy would only queue there too.
  bool is_in_transit(Address neighbour, Time sent_at) const;

  bool suspects(Address peer) const;
  // Whether to ask it now. A suspect gets one question from time to time, and is trusted again once it
  // answers that in time.
  bool admits(Address peer) const;
  size_t suspects() const;

  // How long to wait for an answer from this role. It doubles with each try that went unanswered.
  Duration timeout(Role role, unsigned failures = 0) const;
  // Each new request earns its tenant a share of a repeat.
  void earn(TenantId tenant) { budget_of(tenant).repeats += tuning_.repeats_per_request; }
  // For a request that is late, with no sign that it is lost. Repeating all of those would keep an overloaded
  // cluster overloaded.
  [[nodiscard]] bool may_repeat(TenantId tenant, Time sent_at);
  // When to ask that again, after a no.
  Time next_try(Time sent_at) const;

 private:
  struct Peer {
    Time oldest_open = kNever;  // Taking its answers to come in order.
    Time newest_asked;
    Time shunned_until;
    Time newest_answered;  // When that question was asked.
    Time moved_at;         // The last sign of a slow message, either way.
  };

  struct Answers {
    Time newest_asked;       // Of the questions that have their answers,
    Duration newest_took{};  // and how long that one took.
    Time overtaken_before;   // A question older than this should have had its answer.
    Duration mean{};
    Duration deviation{};
    Time turn;
    Duration slowest{};  // In that turn.
  };

  struct Budget {
    double repeats = 0;
    Time counted_at;
  };

  Budget& budget_of(TenantId tenant) { return budgets_[static_cast<uint64_t>(tenant) % budgets_.size()]; }
  Answers& answers_of(Role role) { return answers_[static_cast<size_t>(role) % answers_.size()]; }
  const Answers& answers_of(Role role) const { return answers_[static_cast<size_t>(role) % answers_.size()]; }
  void note_turn(Role role);
  Duration tolerable_lag(Role role) const;
  bool suspects(Address address, const Peer& peer) const;

  const Time& now_;
  const Tuning& tuning_;
  boost::unordered_flat_map<Address, Peer> peers_;
  std::array<Answers, static_cast<size_t>(Role::kClient)> answers_{};
  // Time alone refills a budget a little, so there must be few, however many tenants there are.
  std::array<Budget, 64> budgets_{};
};

}  // namespace metalog
